-- The columns of every table, view and composite type outside the system's schemas.
SELECT attrelid AS table_oid,
       attname::text AS name,
       format_type(atttypid, atttypmod) AS type_name,
       format_type(atttypid, NULL) AS decoded_type_name,
       atttypid AS type_oid,
       atttypmod AS type_modifier,
       attgenerated <> '' AS is_generated,
       attidentity <> '' OR coalesce(pg_get_expr(adbin, adrelid) LIKE 'nextval(%', false)
           AS is_serial,
       attidentity <> '' AS is_identity,
       attnotnull AS is_required,
       attidentity = 'a' AS is_always_identity,
       coalesce(attnum = ANY (partattrs), false) AS is_partition_key,
       -- A column in a partition key, or in an expression there, depends on its table.
       relispartition AND EXISTS (
           SELECT FROM pg_partition_ancestors(own.attrelid) AS ancestor
           JOIN pg_attribute key ON key.attrelid = ancestor.relid AND key.attname = own.attname
           JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = key.attrelid
                         AND objsubid = key.attnum AND deptype = 'i') AS selects_partition,
       EXISTS (SELECT FROM pg_index
               WHERE indrelid = attrelid AND indimmediate
                 AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
                 AND CASE relreplident WHEN 'i' THEN indisreplident
                                       ELSE indisprimary AND relreplident <> 'n' END)
           AS is_replica_identity
FROM pg_attribute own
JOIN pg_class ON pg_class.oid = attrelid
JOIN pg_namespace ON pg_namespace.oid = relnamespace
LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
LEFT JOIN pg_partitioned_table ON partrelid = attrelid
WHERE attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'p', 'c', 'v', 'm', 'f')
  AND nspname !~ '^pg_' AND nspname <> 'information_schema'
ORDER BY attrelid, attnum
