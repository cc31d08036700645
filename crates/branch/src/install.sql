-- Production's event triggers must not see these statements.
SET LOCAL session_replication_role = replica;
SET LOCAL search_path = pg_catalog;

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
END
$$;

-- The storage format is the heap's, so no table is rewritten. A branch refuses any other table.
UPDATE pg_class SET relam = (SELECT oid FROM pg_am WHERE amname = 'shadowtee_branch')
WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relpersistence <> 't'
    AND relam = (SELECT oid FROM pg_am WHERE amname = 'heap');
