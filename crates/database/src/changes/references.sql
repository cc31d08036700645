-- The columns of the table $1.$2 that are part of a foreign key, each with the referenced table.
SELECT DISTINCT ON (attname) attname::text, referenced.relname::text
FROM pg_constraint
JOIN pg_class ON pg_class.oid = conrelid
JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace
JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
JOIN pg_class referenced ON referenced.oid = coalesce(pg_partition_root(confrelid), confrelid)
WHERE (nspname, pg_class.relname) = ($1, $2) AND contype = 'f'
ORDER BY attname, cardinality(conkey), conname
