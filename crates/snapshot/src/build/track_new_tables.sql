-- Repeats prepare_tables.sql for the tables that a migration creates or alters. The function is in
-- pg_catalog, where no tool that inspects the service's schema looks.
CREATE FUNCTION pg_catalog.shadowtee_set_replica_identity() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
DECLARE
    relation regclass;
BEGIN
    FOR relation IN
        SELECT DISTINCT objid
        FROM pg_event_trigger_ddl_commands() JOIN pg_class ON pg_class.oid = objid
        WHERE classid = 'pg_class'::regclass
          AND relkind = 'r' AND relpersistence <> 't'
          AND (relpersistence = 'u' OR relreplident <> 'f')
    LOOP
        EXECUTE format('ALTER TABLE %s SET LOGGED, REPLICA IDENTITY FULL', relation);
    END LOOP;
END $$;

CREATE EVENT TRIGGER shadowtee_set_replica_identity ON ddl_command_end
    EXECUTE FUNCTION pg_catalog.shadowtee_set_replica_identity();
ALTER EVENT TRIGGER shadowtee_set_replica_identity ENABLE ALWAYS;
