-- Each check of a column's domain, including those of base domains and of an array's element type.
WITH RECURSIVE checks AS (
    SELECT contypid AS type_oid, pg_catalog.pg_get_expr(conbin, 0) AS expression
    FROM pg_catalog.pg_constraint WHERE contype = 'c' AND contypid <> 0
    UNION ALL
    SELECT pg_type.oid, expression
    FROM checks JOIN pg_catalog.pg_type ON type_oid IN (typbasetype, typelem))
SELECT nspname::text, relname::text, attname::text, expression
FROM checks
JOIN pg_catalog.pg_attribute ON atttypid = type_oid
JOIN pg_catalog.pg_class ON pg_class.oid = attrelid
JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
