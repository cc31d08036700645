-- Emits a logical message for each DDL statement on an object that is not temporary, and for each call
-- of pg_notify. The functions are in pg_catalog, where no tool that inspects the service's schema looks.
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

-- The server's log has only the notifications that bypass this.
ALTER FUNCTION pg_catalog.pg_notify RENAME TO shadowtee_notify;
CREATE FUNCTION pg_catalog.pg_notify(text, text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog SET trace_notify = off AS $$
BEGIN
    PERFORM shadowtee_notify($1, $2);
    PERFORM pg_logical_emit_message(true, 'shadowtee_notify ' || $1, coalesce($2, ''));
END $$;

CREATE FUNCTION pg_catalog.shadowtee_report_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
DECLARE
    call_stack text;
    objects text[];
BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    IF call_stack LIKE '%shadowtee_set_replica_identity%' OR tg_tag = 'REINDEX' THEN
        RETURN;
    ELSIF tg_tag = 'REFRESH MATERIALIZED VIEW' THEN
        IF tg_event = 'ddl_command_end' THEN
            PERFORM pg_logical_emit_message(true, 'shadowtee_refresh ' || object_identity, text '')
            FROM pg_event_trigger_ddl_commands() WHERE command_tag = tg_tag;
        END IF;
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
