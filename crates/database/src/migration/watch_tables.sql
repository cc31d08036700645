-- A shadow database keeps its tables logged and at REPLICA IDENTITY FULL, so the catalog never shows such a change.
-- Event triggers fire in the order of their names, and this one precedes the one that undoes the change.
CREATE FUNCTION pg_catalog.shadowtee_report_table_changes() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
BEGIN
    PERFORM pg_logical_emit_message(true, 'shadowtee_table',
                concat(CASE relpersistence WHEN 'u' THEN 'persistence' ELSE 'replica identity' END,
                       ' of table ', nullif(nspname, 'public') || '.', relname))
    FROM pg_event_trigger_ddl_commands() JOIN pg_class ON pg_class.oid = objid
                                         JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE classid = 'pg_class'::regclass AND relkind = 'r' AND relpersistence <> 't'
      AND (relpersistence = 'u' OR relreplident <> 'f');
END $$;

CREATE EVENT TRIGGER shadowtee_report_table_changes ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
    EXECUTE FUNCTION pg_catalog.shadowtee_report_table_changes();
ALTER EVENT TRIGGER shadowtee_report_table_changes ENABLE ALWAYS;
