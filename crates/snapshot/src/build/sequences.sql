-- Every sequence. type_limit is the largest value that all the integer columns it fills, and the
-- columns that reference those, can hold.
WITH filled_columns AS (
    SELECT objid AS sequence_oid, refobjid AS table_oid, refobjsubid::int2 AS column_number
    FROM pg_depend
    WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass
      AND deptype IN ('a', 'i')
    UNION
    SELECT refobjid, adrelid, adnum
    FROM pg_depend JOIN pg_attrdef ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid
    WHERE refclassid = 'pg_class'::regclass
), limits AS (
    SELECT sequence_oid,
           min(CASE coalesce(nullif(typbasetype, 0), atttypid)
                   WHEN 'int2'::regtype THEN 32767
                   WHEN 'int4'::regtype THEN 2147483647 END) AS type_limit
    FROM (SELECT * FROM filled_columns
          UNION
          SELECT sequence_oid, conrelid, conkey[array_position(confkey, column_number)]
          FROM filled_columns
          JOIN pg_constraint ON confrelid = table_oid AND column_number = ANY (confkey)) columns
    JOIN pg_attribute ON attrelid = table_oid AND attnum = column_number
    JOIN pg_type ON pg_type.oid = atttypid
    GROUP BY sequence_oid)
SELECT nspname::text AS schema,
       relname::text AS name,
       is_readable,
       CASE WHEN is_readable AND (relpersistence = 'p' OR NOT pg_is_in_recovery())
            THEN pg_sequence_last_value(seqrelid) END AS last_value,
       seqstart AS start_value,
       seqincrement AS increment,
       CASE WHEN seqincrement > 0 THEN least(seqmax, type_limit)
            ELSE greatest(seqmin, -type_limit) END AS end_value,
       seqcycle AS is_cyclic
FROM pg_sequence
JOIN pg_class ON pg_class.oid = seqrelid
JOIN pg_namespace ON pg_namespace.oid = relnamespace
LEFT JOIN limits ON sequence_oid = seqrelid
CROSS JOIN has_sequence_privilege(seqrelid, 'SELECT, USAGE') AS is_readable
WHERE nspname !~ '^pg_'
  AND NOT EXISTS (SELECT FROM pg_depend
                  WHERE classid = 'pg_class'::regclass AND objid = seqrelid AND deptype = 'e')
ORDER BY nspname, relname
