-- Logical decoding skips unlogged tables, and reports old values only under REPLICA IDENTITY FULL.
DO $$
DECLARE
    relation regclass;
BEGIN
    FOR relation IN SELECT oid FROM pg_class WHERE relkind = 'r' AND oid >= 16384 LOOP
        EXECUTE format('ALTER TABLE %s SET LOGGED, REPLICA IDENTITY FULL', relation);
        COMMIT;
    END LOOP;
END $$;
