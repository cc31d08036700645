-- The triggers, with their functions, of the tables $2 in the schemas $1 and of their partitions.
SELECT pg_get_triggerdef(pg_trigger.oid) || prosrc
FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
WHERE NOT tgisinternal
  AND coalesce(pg_partition_root(tgrelid), tgrelid) IN (
      SELECT to_regclass(format('%I.%I', schema, name))
      FROM unnest($1::text[], $2::text[]) AS live (schema, name))
ORDER BY 1
