-- The columns of the table $2 in the schema $1. A table without columns has one row of nulls.
SELECT relkind = 'p' AS is_partitioned,
       EXISTS (SELECT FROM pg_index WHERE indrelid = class.oid AND NOT indimmediate) AS has_deferrable_index,
       attname::text AS name,
       format_type(atttypid, atttypmod) AS declared_type,
       format_type(base.oid, -1) AS base_type,
       attgenerated <> '' AS is_computed,
       attidentity = 'a' AS is_always_identity,
       base.oid <> 'boolean'::regtype
           AND EXISTS (SELECT FROM pg_cast
                       WHERE castsource = base.oid AND casttarget = 'text'::regtype
                         AND castmethod = 'f') AS has_text_cast,
       (SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
        FROM pg_index
        CROSS JOIN unnest(indkey::int2[], indclass::oid[]) AS key (number, class)
        JOIN pg_opclass ON pg_opclass.oid = key.class
        JOIN pg_am ON pg_am.oid = opcmethod AND amname = 'btree'
        JOIN pg_amop ON amopfamily = opcfamily AND amopstrategy = 3
                    AND amoplefttype = opcintype AND amoprighttype = opcintype
        JOIN pg_operator ON pg_operator.oid = amopopr
        WHERE indrelid = class.oid AND key.number = attnum
        ORDER BY indisprimary DESC, indisunique DESC LIMIT 1) AS equality_operator,
       -- For a required column that no default or trigger fills: the value that the rows got when it was added, or else
       -- an empty one.
       CASE WHEN attnotnull AND NOT atthasdef AND attidentity = '' AND base.oid = atttypid
             AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = class.oid AND tgtype & 7 = 7)
            THEN quote_literal(coalesce(
                CASE WHEN typcategory <> 'A' AND typdelim = ',' THEN (attmissingval::text::text[])[1] END,
                CASE WHEN typname IN ('json', 'jsonb') THEN '{}' END,
                CASE typcategory
                    WHEN 'N' THEN '0' WHEN 'T' THEN '0' WHEN 'S' THEN '' WHEN 'B' THEN 'f' WHEN 'A' THEN '{}'
                    WHEN 'E' THEN (SELECT enumlabel::text FROM pg_enum WHERE enumtypid = atttypid
                                   ORDER BY enumsortorder LIMIT 1)
                END))
       END AS placeholder,
       attnotnull AND NOT atthasdef AND attidentity = '' AS is_required,
       EXISTS (SELECT FROM pg_attrdef
               WHERE (adrelid, adnum) = (class.oid, attnum) AND adbin::text NOT LIKE '{CONST %')
           AND attgenerated = '' AS has_variable_default
FROM pg_class class
JOIN pg_namespace namespace ON namespace.oid = relnamespace
LEFT JOIN pg_attribute ON attrelid = class.oid AND attnum > 0 AND NOT attisdropped
LEFT JOIN pg_type ON pg_type.oid = atttypid
LEFT JOIN LATERAL (
    WITH RECURSIVE chain AS (
        SELECT oid, typbasetype FROM pg_type WHERE oid = atttypid
        UNION ALL
        SELECT inner_type.oid, inner_type.typbasetype
        FROM pg_type inner_type JOIN chain ON inner_type.oid = chain.typbasetype)
    SELECT oid FROM chain WHERE typbasetype = 0) base ON true
WHERE nspname = $1::text AND relname = $2::text AND relkind IN ('r', 'p')
ORDER BY attnum
