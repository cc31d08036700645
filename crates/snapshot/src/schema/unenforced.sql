-- Check, foreign key, unique and exclusion constraints and unique indexes, each with the statements that create its
-- placeholder. The placeholder has the same name, so that a migration can drop it.
-- A child table's own copy of an inherited check outlasts the parent's, so it is dropped too.
WITH RECURSIVE descendants (root_oid, table_oid, depth) AS (
    SELECT oid, oid, 0 FROM unnest($1::oid[]) AS oid
    UNION ALL
    SELECT root_oid, inhrelid, depth + 1 FROM descendants JOIN pg_inherits ON inhparent = table_oid),
constraints AS (
    SELECT oid, conrelid, conname, contype, conkey, conindid,
           (SELECT string_agg(format('ALTER TABLE %s DROP CONSTRAINT IF EXISTS %I; ',
                                     (pg_identify_object('pg_class'::regclass, table_oid, 0)).identity, conname),
                              '' ORDER BY depth)
            FROM descendants WHERE root_oid = conrelid)
           || format('ALTER TABLE %s ADD CONSTRAINT %I CHECK (true)',
                     (pg_identify_object('pg_class'::regclass, conrelid, 0)).identity, conname) AS statement
    FROM pg_constraint
    WHERE conrelid = ANY ($1) AND (contype IN ('u', 'x') OR (contype IN ('c', 'f') AND coninhcount = 0)))
SELECT conrelid AS table_oid,
       oid,
       conname::text AS name,
       ARRAY(SELECT attname::text FROM pg_attribute
             WHERE attrelid = conrelid AND attnum = ANY (conkey) AND contype = 'c' ORDER BY attnum) AS columns,
       false AS is_unique,
       NULL AS predicate,
       statement AS constraint_statement,
       NULL AS index_statement
FROM constraints
WHERE contype IN ('c', 'f')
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
LEFT JOIN constraints ON conindid = indexrelid AND contype <> 'f'
WHERE (indisunique OR indisexclusion) AND indisvalid AND NOT indisprimary AND indrelid = ANY ($1)
