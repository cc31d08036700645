-- Each relation with the unquoted schema and name of its partition root, without the system's.
SELECT root_schema.nspname::text AS root_schema, root.relname::text AS root_name,
       format('%I.%I', own_schema.nspname, own.relname) AS quoted_name,
       own.relkind::text AS kind, own.relispopulated AS is_populated,
       CASE WHEN own.relkind IN ('r', 'm') AND pg_relation_size(own.oid) > 0
            THEN pg_table_size(own.oid) ELSE 0 END AS byte_count,
       coalesce((SELECT '(' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')'
                 FROM pg_attribute
                 WHERE attrelid = own.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
                '') AS column_list
FROM pg_class own
JOIN pg_namespace own_schema ON own_schema.oid = own.relnamespace
JOIN pg_class root ON root.oid = coalesce(pg_partition_root(own.oid), own.oid)
JOIN pg_namespace root_schema ON root_schema.oid = root.relnamespace
WHERE own.relkind IN ('r', 'p', 'm', 'v', 'f', 'S') AND own.oid >= 16384
ORDER BY own.oid
