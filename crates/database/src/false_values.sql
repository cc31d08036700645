-- The columns that can hold a boolean. The largest partition represents a partitioned table.
WITH RECURSIVE types (oid, base_oid) AS (
    SELECT oid, oid FROM pg_type
    WHERE oid = ANY ('{bool, int2, int4, int8, numeric, text, varchar, bpchar, json, jsonb}'::regtype[])
    UNION
    SELECT pg_type.oid, base_oid FROM pg_type JOIN types ON types.oid = typbasetype)
SELECT DISTINCT ON (root.oid, attname)
       nspname::text AS root_schema,
       root.relname::text AS root_name,
       class.oid::regclass::text AS relation,
       attname::text AS name,
       format_type(coalesce(base_oid, atttypid), NULL) AS type_name
FROM pg_class class
JOIN pg_class root ON root.oid = coalesce(pg_partition_root(class.oid), class.oid)
JOIN pg_namespace ON pg_namespace.oid = root.relnamespace
JOIN pg_attribute ON attrelid = class.oid AND attnum > 0 AND NOT attisdropped
LEFT JOIN types ON types.oid = atttypid
WHERE class.relkind = 'r' AND nspname !~ '^pg_' AND nspname <> 'information_schema'
  AND (base_oid IS NOT NULL OR atttypid = 'bool[]'::regtype)
ORDER BY root.oid, attname, class.relpages DESC, class.oid
