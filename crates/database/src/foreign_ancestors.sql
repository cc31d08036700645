-- Each table with a foreign partition or child at any depth, and the names of itself and its local descendants.
WITH RECURSIVE ancestors (oid) AS (
    SELECT inhparent FROM pg_inherits JOIN pg_class ON pg_class.oid = inhrelid WHERE relkind = 'f'
    UNION
    SELECT inhparent FROM pg_inherits JOIN ancestors ON ancestors.oid = inhrelid),
descendants (ancestor, oid) AS (
    SELECT oid, oid FROM ancestors
    UNION
    SELECT ancestor, inhrelid FROM pg_inherits JOIN descendants ON descendants.oid = inhparent)
SELECT ancestor AS oid, array_agg(format('%I.%I', nspname, relname) ORDER BY pg_class.oid) AS local_relations
FROM descendants
JOIN pg_class ON pg_class.oid = descendants.oid AND relkind <> 'f'
JOIN pg_namespace ON pg_namespace.oid = relnamespace
GROUP BY ancestor
