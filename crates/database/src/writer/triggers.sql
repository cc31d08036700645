-- The enabled triggers of tables, without the copies on partitions and those of constraints.
SELECT nspname::text AS schema,
       relname::text AS table_name,
       tgname::text AS name,
       tgenabled <> 'O' AS fires_on_replica,
       tginitdeferred AS is_deferred,
       pg_get_triggerdef(pg_trigger.oid) AS definition
FROM pg_trigger
JOIN pg_class ON pg_class.oid = tgrelid
JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND NOT tgisinternal
  AND tgenabled IN ('O', 'A')
  AND NOT EXISTS (SELECT FROM pg_depend
                  WHERE classid = 'pg_trigger'::regclass AND objid = pg_trigger.oid
                    AND deptype IN ('P', 'e'))
ORDER BY 1, 2, 3
