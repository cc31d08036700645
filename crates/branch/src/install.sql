-- Production's event triggers must not see these statements.
SET LOCAL session_replication_role = replica;
SET LOCAL search_path = pg_catalog;
SET LOCAL allow_system_table_mods = on;

DO $$
DECLARE
    library_path text := substring(current_setting('shared_preload_libraries') FROM '/[^,"]*/branch\.so|/branch\.so');
    definition record;
BEGIN
    IF EXISTS (SELECT FROM pg_am WHERE amname = 'shadowtee_branch') THEN
        RETURN;
    END IF;
    IF library_path IS NULL THEN
        RAISE 'shared_preload_libraries = ''%'' lacks branch.so', current_setting('shared_preload_libraries');
    END IF;
    CREATE SCHEMA shadowtee_branch;
    FOR definition IN
        SELECT * FROM (VALUES
            ('get_routine', 'internal', 'table_am_handler'),
            ('mark_state', '', 'bigint'),
            ('set_horizon', 'state bigint', 'void'),
            ('set_time', 'microseconds bigint', 'bigint'),
            ('get_lock_offset', '', 'integer'),
            ('report_transaction', '', 'void'),
            ('read_transactions', 'first_entry_index integer', 'bytea'),
            ('read_watched_rows', 'first_read_index integer', 'bytea')
        ) AS definitions (name, parameters, result_type)
    LOOP
        EXECUTE format(
            'CREATE FUNCTION shadowtee_branch.%s(%s) RETURNS %s LANGUAGE c STRICT AS %L, %L',
            definition.name, definition.parameters, definition.result_type, library_path,
            'shadowtee_' || definition.name
        );
    END LOOP;
    CREATE ACCESS METHOD shadowtee_branch TYPE TABLE HANDLER shadowtee_branch.get_routine;
    -- A branch sees only its own advisory locks, with PostgreSQL's tags.
    EXECUTE format(
        $view$CREATE OR REPLACE VIEW pg_catalog.pg_locks AS SELECT %s
              FROM pg_lock_status() AS locks, shadowtee_branch.get_lock_offset() AS lock_offset
              WHERE locktype <> 'advisory' OR lock_offset IN (0, objsubid / 4 * 4)$view$,
        (SELECT string_agg(CASE attname
                    WHEN 'objsubid' THEN $column$CASE locktype WHEN 'advisory' THEN objsubid - lock_offset
                                                 ELSE objsubid END::smallint AS objsubid$column$
                    ELSE quote_ident(attname) END, ', ' ORDER BY attnum)
         FROM pg_attribute WHERE attrelid = 'pg_locks'::regclass AND attnum > 0)
    );
END
$$;

-- The storage format is the heap's, so no table is rewritten. A branch refuses any other table.
UPDATE pg_class SET relam = (SELECT oid FROM pg_am WHERE amname = 'shadowtee_branch')
WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relpersistence <> 't'
    AND relam = (SELECT oid FROM pg_am WHERE amname = 'heap');
