-- The stored columns of the table or partition $2 in the schema $1.
SELECT root_namespace.nspname::text AS root_schema,
       root.relname::text AS root_name,
       class.relkind = 'm' AS is_materialized_view,
       attname::text AS name,
       format_type(atttypid, NULL) AS declared_type,
       (WITH RECURSIVE chain AS (
            SELECT oid, typbasetype FROM pg_type WHERE oid = atttypid
            UNION ALL
            SELECT base.oid, base.typbasetype
            FROM pg_type base JOIN chain ON base.oid = chain.typbasetype)
        SELECT format_type(oid, NULL) FROM chain WHERE typbasetype = 0) AS base_type,
       EXISTS (SELECT FROM pg_constraint
               WHERE conrelid = class.oid AND contype = 'p' AND attnum = ANY (conkey)) AS is_key,
       EXISTS (SELECT FROM pg_constraint
               WHERE conrelid = class.oid AND contype = 'f' AND attnum = ANY (conkey))
           AS is_foreign_key,
       EXISTS (SELECT FROM pg_attribute root_attribute
               LEFT JOIN pg_attrdef ON adrelid = root.oid AND adnum = root_attribute.attnum
               WHERE root_attribute.attrelid = root.oid
                 AND root_attribute.attname = attribute.attname
                 AND (root_attribute.attidentity <> ''
                      OR pg_get_expr(adbin, adrelid)
                         ~ '\m(nextval|random|gen_random_\w+|uuid_generate_v[14]\w*|uuidv[47])\('))
           AS is_generated
FROM pg_class class
JOIN pg_namespace namespace ON namespace.oid = class.relnamespace
JOIN pg_class root ON root.oid = coalesce(pg_partition_root(class.oid), class.oid)
JOIN pg_namespace root_namespace ON root_namespace.oid = root.relnamespace
JOIN pg_attribute attribute ON attrelid = class.oid AND attnum > 0 AND NOT attisdropped
WHERE namespace.nspname = $1::text AND class.relname = $2::text
ORDER BY attnum
