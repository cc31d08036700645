-- Key and check constraints, and the unique indexes that belong to no constraint.
WITH constraints AS (
    SELECT oid, conrelid, conname, contype::text, conkey, confrelid, confkey,
           pg_get_expr(conbin, conrelid) AS expression
    FROM pg_constraint
    WHERE conrelid <> 0 AND contype IN ('p', 'u', 'f', 'c') AND conparentid = 0
    UNION ALL
    SELECT indexrelid, indrelid, relname, 'u', (indkey::int2[])[0:indnkeyatts - 1], 0, NULL, NULL
    FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
    WHERE indisunique AND NOT relispartition
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype <> 'f'))
SELECT constraints.oid,
       conrelid AS table_oid,
       conname::text AS name,
       contype AS kind,
       expression,
       ARRAY(SELECT attname::text
             FROM unnest(conkey) WITH ORDINALITY AS key (attnum, position)
             JOIN pg_attribute USING (attnum)
             WHERE attrelid = conrelid ORDER BY position) AS columns,
       nspname::text AS referenced_schema,
       relname::text AS referenced_name,
       ARRAY(SELECT attname::text
             FROM unnest(confkey) WITH ORDINALITY AS key (attnum, position)
             JOIN pg_attribute USING (attnum)
             WHERE attrelid = confrelid ORDER BY position) AS referenced_columns
FROM constraints
LEFT JOIN pg_class ON pg_class.oid = confrelid
LEFT JOIN pg_namespace ON pg_namespace.oid = relnamespace
ORDER BY conrelid, conname
