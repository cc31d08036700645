-- Stored rows may violate a constraint that is NOT VALID, so it must be absent while they are loaded.
SELECT coalesce(string_agg(format('ALTER %s DROP CONSTRAINT %I;', owner, conname), ''), '') AS drop_script,
       coalesce(string_agg(format('ALTER %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %4$s IS %5$L;',
                                  owner, conname, pg_get_constraintdef(oid), regexp_replace(owner, '^TABLE ', ''),
                                  obj_description(oid, 'pg_constraint')), ''), '') AS create_script
FROM pg_constraint,
     concat(CASE conrelid WHEN 0 THEN 'DOMAIN ' || contypid::regtype ELSE 'TABLE ' || conrelid::regclass END) AS owner
WHERE contype IN ('c', 'n') AND NOT convalidated AND coninhcount = 0
