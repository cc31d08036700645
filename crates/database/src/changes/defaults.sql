-- The columns of the table $1.$2 whose default is absent or one constant, and that constant as SQL.
SELECT attname, pg_get_expr(adbin, adrelid)
FROM pg_attribute
JOIN pg_class ON pg_class.oid = attrelid
JOIN pg_namespace ON pg_namespace.oid = relnamespace
JOIN pg_type ON pg_type.oid = atttypid
LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
WHERE (nspname, relname) = ($1, $2) AND attnum > 0 AND NOT attisdropped
  AND attidentity = '' AND attgenerated = '' AND typdefault IS NULL
  AND (adbin IS NULL OR adbin::text LIKE '{CONST %' OR pg_get_expr(adbin, adrelid) ~ '^[0-9]+$')
