-- Exclusion constraints, and the unique indexes that have an expression or a predicate.
SELECT nspname::text AS schema_name,
       owner.relname::text AS table_name,
       index.relname::text AS name,
       indisexclusion AS is_exclusion,
       pg_get_expr(indpred, indrelid) AS predicate,
       ARRAY(SELECT pg_get_indexdef(indexrelid, position, false)
             FROM generate_series(1, indnkeyatts) AS position ORDER BY position) AS elements,
       -- Every column that it reads.
       ARRAY(SELECT attname::text
             FROM pg_attribute
             WHERE attrelid = indrelid
               AND (attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
                    OR attnum IN (SELECT refobjsubid FROM pg_depend
                                  WHERE classid = 'pg_class'::regclass AND objid = indexrelid
                                    AND refobjid = indrelid))
             ORDER BY attnum) AS columns,
       -- The columns that an exclusion constraint compares with `=`.
       ARRAY(SELECT attname::text
             FROM pg_constraint
             CROSS JOIN unnest(conkey, conexclop) AS element (attnum, operator)
             JOIN pg_attribute USING (attnum)
             JOIN pg_operator ON pg_operator.oid = operator
             WHERE conindid = indexrelid AND attrelid = indrelid AND oprname = '=') AS equal_columns
FROM pg_index
JOIN pg_class AS index ON index.oid = indexrelid
JOIN pg_class AS owner ON owner.oid = coalesce(pg_partition_root(indrelid), indrelid)
JOIN pg_namespace ON pg_namespace.oid = owner.relnamespace
WHERE (indisexclusion OR (indisunique AND (indexprs IS NOT NULL OR indpred IS NOT NULL)))
  AND NOT index.relispartition
