-- Every type. inner_oid is a domain's base type, an array's element, a range's subtype or a
-- composite's relation. to_jsonb reads a column that older releases lack.
WITH ranges AS MATERIALIZED (
    SELECT rngtypid AS oid, rngsubtype FROM pg_range
    UNION ALL
    SELECT (to_jsonb(pg_range) ->> 'rngmultitypid')::oid, rngsubtype FROM pg_range)
SELECT pg_type.oid,
       typname::text AS name,
       CASE WHEN typtype = 'b' AND typoutput = 'array_out'::regproc THEN 'a'
            ELSE typtype::text END AS kind,
       CASE typtype WHEN 'd' THEN typbasetype
                    WHEN 'c' THEN typrelid
                    ELSE coalesce(rngsubtype, typelem) END AS inner_oid,
       typtypmod AS inner_modifier,
       typdelim AS delimiter,
       CASE typtype WHEN 'e' THEN ARRAY(SELECT enumlabel::text FROM pg_enum
                                        WHERE enumtypid = pg_type.oid ORDER BY enumsortorder)
       END AS labels
FROM pg_type LEFT JOIN ranges USING (oid)
