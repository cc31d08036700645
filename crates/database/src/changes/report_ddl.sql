-- Emits a logical message for each DDL statement on an object that is not temporary. The functions are
-- in pg_catalog, where no tool that inspects the service's schema looks.
DO $install$ BEGIN
IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'shadowtee_report_ddl') THEN
    RETURN;
END IF;

-- A transactional message is decoded in commit order, and its commit flushes the WAL even if the
-- service turned synchronous_commit off.
CREATE FUNCTION pg_catalog.shadowtee_emit_barrier(prefix text, content text, log_line text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_catalog.pg_logical_emit_message(true, prefix, content);
    RAISE LOG '%', log_line;
END $$;
REVOKE ALL ON FUNCTION pg_catalog.shadowtee_emit_barrier FROM PUBLIC;

CREATE FUNCTION pg_catalog.shadowtee_report_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
DECLARE
    call_stack text;
    objects text[];
BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    IF call_stack LIKE '%shadowtee_set_replica_identity%'
       OR tg_tag IN ('REFRESH MATERIALIZED VIEW', 'REINDEX') THEN
        RETURN;
    ELSIF tg_event = 'ddl_command_end' THEN
        objects := ARRAY(SELECT object_identity FROM pg_event_trigger_ddl_commands()
                         WHERE schema_name IS DISTINCT FROM 'pg_temp'
                         ORDER BY command_tag = tg_tag DESC LIMIT 1);
    ELSIF tg_tag LIKE 'DROP %' THEN
        objects := ARRAY(SELECT object_identity FROM pg_event_trigger_dropped_objects()
                         WHERE original AND NOT is_temporary);
    END IF;
    PERFORM pg_logical_emit_message(
        true, 'shadowtee_ddl', convert_to(concat_ws(' ', tg_tag, object), 'UTF8'))
    FROM unnest(objects) object;
END $$;

CREATE EVENT TRIGGER shadowtee_report_drop ON sql_drop
    EXECUTE FUNCTION pg_catalog.shadowtee_report_ddl();
ALTER EVENT TRIGGER shadowtee_report_drop ENABLE ALWAYS;
CREATE EVENT TRIGGER shadowtee_report_ddl ON ddl_command_end
    EXECUTE FUNCTION pg_catalog.shadowtee_report_ddl();
ALTER EVENT TRIGGER shadowtee_report_ddl ENABLE ALWAYS;
END $install$
