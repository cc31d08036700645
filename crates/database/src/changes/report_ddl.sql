-- Emits a logical message for each DDL statement on an object that is not temporary, and for each call
-- of pg_notify, setval or a function that writes a large object. The functions are in pg_catalog, where no
-- tool that inspects the service's schema looks.
DO $install$ DECLARE
    statement text;
BEGIN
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

-- The message has the next value. As setval is, it is not transactional. This role's own calls have none.
EXECUTE format($sql$
    CREATE FUNCTION pg_catalog.shadowtee_report_setval(regclass, int8, bool DEFAULT true) RETURNS bool
    LANGUAGE sql SET search_path = pg_catalog AS $$
        SELECT count(pg_logical_emit_message(false, 'shadowtee_setval ' || $1::text,
                                             ($2::numeric + seqincrement * $3::int)::text)) >= 0
        FROM pg_sequence JOIN pg_class ON oid = seqrelid
        WHERE seqrelid = $1 AND relpersistence <> 't' AND session_user <> %L
    $$ $sql$, session_user);

FOR statement IN
    SELECT format($sql$
        ALTER FUNCTION %1$s RENAME TO shadowtee_%2$s;
        CREATE FUNCTION pg_catalog.%1$s RETURNS %3$s LANGUAGE sql STRICT
        AS $$ SELECT result FROM pg_catalog.shadowtee_%2$s(%4$s) AS result WHERE %5$s $$ $sql$,
        oid::regprocedure, proname, prorettype::regtype, arguments,
        CASE proname WHEN 'setval' THEN format('pg_catalog.shadowtee_report_setval(%s)', arguments)
        ELSE $$pg_catalog.pg_logical_emit_message(true, 'shadowtee_large_object', text '') IS NOT NULL$$ END)
    FROM pg_proc, LATERAL (SELECT string_agg('$' || number, ', ') AS arguments
                           FROM generate_series(1, pronargs) AS number) AS list
    WHERE pronamespace = 'pg_catalog'::regnamespace
      AND proname = ANY ('{setval, lo_creat, lo_create, lo_from_bytea, lo_import, lo_put, lo_truncate,
                           lo_truncate64, lo_unlink, lowrite}')
LOOP
    EXECUTE statement;
END LOOP;

CREATE FUNCTION pg_catalog.shadowtee_report_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog SET timezone = 'UTC' AS $$
DECLARE
    call_stack text;
    refreshed record;
    checksum text := 'unpopulated';
    objects text[];
BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    IF call_stack LIKE '%shadowtee_set_replica_identity%' OR tg_tag = 'REINDEX' THEN
        RETURN;
    ELSIF tg_tag = 'REFRESH MATERIALIZED VIEW' THEN
        IF tg_event = 'ddl_command_end' THEN
            FOR refreshed IN
                SELECT object_identity, relispopulated
                FROM pg_event_trigger_ddl_commands() JOIN pg_class ON pg_class.oid = objid
                WHERE command_tag = tg_tag
            LOOP
                IF refreshed.relispopulated THEN
                    EXECUTE format('SELECT md5(coalesce(sum(hashtextextended(ROW(source.*)::text, 0)), 0)::text)
                                    FROM %s AS source', refreshed.object_identity) INTO checksum;
                END IF;
                PERFORM pg_logical_emit_message(true, 'shadowtee_refresh ' || refreshed.object_identity, checksum);
            END LOOP;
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
