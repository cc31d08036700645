-- Check, unique and exclusion constraints and unique indexes, each with the statements that create its
-- placeholder. The placeholder has the same name, so that a migration can drop it.
WITH constraints AS (
    SELECT oid, conrelid, conname, contype, conkey, conindid,
           format('ALTER TABLE %s DROP CONSTRAINT IF EXISTS %2$I, ADD CONSTRAINT %2$I CHECK (true)',
                  (pg_identify_object('pg_class'::regclass, conrelid, 0)).identity, conname) AS statement
    FROM pg_constraint
    WHERE conrelid = ANY ($1) AND (contype IN ('u', 'x') OR (contype = 'c' AND coninhcount = 0)))
SELECT conrelid AS table_oid,
       oid,
       conname::text AS name,
       ARRAY(SELECT attname::text FROM pg_attribute
             WHERE attrelid = conrelid AND attnum = ANY (conkey) ORDER BY attnum) AS columns,
       false AS is_unique,
       NULL AS predicate,
       statement AS constraint_statement,
       NULL AS index_statement
FROM constraints
WHERE contype = 'c'
UNION ALL
SELECT indrelid,
       coalesce(constraints.oid, indexrelid),
       relname::text,
       ARRAY(SELECT attname::text FROM pg_attribute
             WHERE attrelid = indrelid
               AND (attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
                    OR concat(indexprs, indpred) LIKE format('%%:varattno %s %%', attnum))
             ORDER BY attnum),
       NOT indisexclusion,
       pg_get_expr(indpred, indrelid),
       statement,
       regexp_replace(pg_get_indexdef(indexrelid), '^CREATE (UNIQUE )?INDEX (("[^"]*")+|[^" ]+)',
                      CASE WHEN statement IS NULL THEN E'CREATE INDEX \\2' ELSE 'CREATE INDEX' END)
FROM pg_index
JOIN pg_class ON pg_class.oid = indexrelid
LEFT JOIN constraints ON conindid = indexrelid
WHERE (indisunique OR indisexclusion) AND indisvalid AND NOT indisprimary AND indrelid = ANY ($1)
