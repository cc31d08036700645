-- The statements that add a default partition wherever one is missing, in the tables $2 of the schemas $1.
SELECT 'SET session_replication_role = replica;' || coalesce(string_agg(format(
           'CREATE TABLE %s.shadowtee_default_%s PARTITION OF %s DEFAULT;',
           parent.relnamespace::regnamespace, parent.oid, parent.oid::regclass), ''), '')
FROM pg_partitioned_table
JOIN pg_class parent ON parent.oid = partrelid
JOIN pg_class root ON root.oid = pg_partition_root(partrelid)
JOIN pg_namespace ON pg_namespace.oid = root.relnamespace
WHERE partdefid = 0 AND partstrat <> 'h'
  AND (nspname::text, root.relname::text) IN (SELECT * FROM unnest($1::text[], $2::text[]))
