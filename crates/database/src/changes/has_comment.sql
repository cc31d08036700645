-- Whether the table $2 of the schema $1 or an ancestor has the comment $3, or a constraint or an index
-- that has it.
WITH RECURSIVE tables (oid) AS (
    SELECT pg_class.oid FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE nspname = $1 AND relname = $2
    UNION
    SELECT inhparent FROM pg_inherits JOIN tables ON tables.oid = inhrelid)
SELECT EXISTS (
    SELECT FROM tables, LATERAL (
        SELECT 'pg_class'::regclass, tables.oid
        UNION ALL
        SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = tables.oid
        UNION ALL
        SELECT 'pg_constraint'::regclass, oid FROM pg_constraint WHERE conrelid = tables.oid
    ) objects (class_oid, object_oid)
    JOIN pg_description ON (classoid, objoid) = (class_oid, object_oid)
    WHERE description = $3)
