-- The populated materialized views, each after those that it reads directly or through views.
WITH RECURSIVE dependencies (oid, dependency, depth) AS (
    SELECT oid, oid, 0 FROM pg_class WHERE relkind = 'm' AND relispopulated
    UNION
    SELECT dependencies.oid, refobjid, depth + 1
    FROM dependencies
    JOIN pg_rewrite ON ev_class = dependency AND ev_type = '1'
    JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
    WHERE refclassid = 'pg_class'::regclass AND refobjid <> dependency AND depth < 100)
SELECT oid::regclass::text FROM dependencies GROUP BY oid ORDER BY max(depth), oid
