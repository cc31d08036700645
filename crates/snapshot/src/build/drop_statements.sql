-- For each object, by the OID of its catalog and its own: the statement that drops it, and the one that resets its
-- grants. A partition's index or constraint has an empty statement, since it is dropped with its parent's.
-- restriction_id is present if the object can refuse a row that the follower applies and does not identify rows.
-- It changes when the object is created again, unless that is one of several for a partitioned table.
SELECT class.tableoid AS catalog_oid,
       class.oid,
       CASE WHEN relkind IN ('i', 'I') AND relispartition THEN ''
            WHEN relkind IN ('i', 'I') THEN format('DROP INDEX IF EXISTS %s;', name)
            WHEN relkind = 'v' THEN format('DROP VIEW IF EXISTS %s CASCADE;', name)
            WHEN relkind = 'm' THEN format('DROP MATERIALIZED VIEW IF EXISTS %s CASCADE;', name)
            WHEN relkind = 'S' THEN format('DROP SEQUENCE IF EXISTS %s;', name) END AS drop_statement,
       format('UPDATE pg_class SET relacl = NULL WHERE oid = to_regclass(%L);', name) AS reset_statement,
       CASE WHEN NOT indisunique OR indisreplident OR indexrelid IS NULL THEN NULL
            WHEN relkind = 'I' OR relispartition THEN 0 ELSE class.oid END AS restriction_id
FROM pg_class class
JOIN pg_namespace ON pg_namespace.oid = relnamespace
LEFT JOIN pg_index ON indexrelid = class.oid
CROSS JOIN format('%I.%I', nspname, relname) AS name
WHERE class.oid >= 16384
UNION ALL
SELECT own.tableoid, own.oid,
       CASE WHEN contype = 'p' THEN NULL
            WHEN conparentid <> 0 THEN ''
            ELSE format('ALTER TABLE %s DROP CONSTRAINT IF EXISTS %I;', conrelid::regclass, conname) END,
       NULL,
       CASE WHEN contype = 'p' OR contype = 'u' AND indisreplident THEN NULL
            WHEN contype <> 'f' AND (relkind = 'p' OR conparentid <> 0) THEN 0 ELSE own.oid END
FROM pg_constraint own
JOIN pg_class ON pg_class.oid = conrelid
LEFT JOIN pg_index ON indexrelid = conindid
WHERE own.oid >= 16384
UNION ALL
SELECT own.tableoid, own.oid, format('ALTER TABLE ONLY %s ALTER %I DROP DEFAULT;', adrelid::regclass, attname),
       NULL, NULL
FROM pg_attrdef own JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
UNION ALL
SELECT tableoid, oid, format('DROP TRIGGER IF EXISTS %I ON %s;', tgname, tgrelid::regclass), NULL, NULL
FROM pg_trigger WHERE NOT tgisinternal
UNION ALL
SELECT tableoid, oid, format('DROP POLICY IF EXISTS %I ON %s;', polname, polrelid::regclass), NULL, NULL
FROM pg_policy
UNION ALL
SELECT tableoid, oid, format('DROP STATISTICS IF EXISTS %s.%I;', stxnamespace::regnamespace, stxname), NULL, NULL
FROM pg_statistic_ext
UNION ALL
SELECT tableoid, oid, format('DROP ROUTINE IF EXISTS %s;', oid::regprocedure),
       format('UPDATE pg_proc SET proacl = NULL WHERE oid = to_regprocedure(%L);', oid::regprocedure), NULL
FROM pg_proc WHERE oid >= 16384
UNION ALL
SELECT tableoid, oid, format('DROP TYPE IF EXISTS %s;', oid::regtype), NULL, NULL
FROM pg_type WHERE oid >= 16384 AND typtype IN ('d', 'e')
UNION ALL
SELECT tableoid, oid, format('DROP SCHEMA IF EXISTS %I;', nspname),
       format('UPDATE pg_namespace SET nspacl = NULL WHERE nspname = %L;', nspname), NULL
FROM pg_namespace WHERE oid >= 16384 AND nspname <> 'public'
