-- The columns of the table $1.$2 that a sequence fills, with that sequence. A partition has its root's.
SELECT attname::text, seqrelid, seqincrement, seqstart
FROM pg_attribute
LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
JOIN pg_sequence ON seqrelid IN (
    SELECT refobjid FROM pg_depend
    WHERE classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid
      AND refclassid = 'pg_class'::regclass
    UNION ALL
    SELECT objid FROM pg_depend
    WHERE refclassid = 'pg_class'::regclass AND (refobjid, refobjsubid) = (attrelid, attnum)
      AND classid = 'pg_class'::regclass AND deptype = 'i')
WHERE attrelid = to_regclass(format('%I.%I', $1::text, $2::text))
