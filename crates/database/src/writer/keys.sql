-- The sets of columns that identify one row of the table $2 in the schema $1 at every moment,
-- starting with the primary key.
SELECT array_agg(attname::text ORDER BY position)
FROM pg_index
JOIN pg_class ON pg_class.oid = indrelid
JOIN pg_namespace ON pg_namespace.oid = relnamespace
CROSS JOIN unnest((indkey::int2[])[0:indnkeyatts - 1]) WITH ORDINALITY AS key (number, position)
LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = key.number
WHERE nspname = $1::text AND relname = $2::text
  AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL
GROUP BY indexrelid, indisprimary
HAVING bool_and(coalesce(attnotnull, false))
ORDER BY indisprimary DESC, indexrelid
