-- Whether the table $2 of the schema $1, or one of which it is a partition, has the comment $3.
SELECT EXISTS (
    SELECT FROM pg_class
    JOIN pg_namespace ON pg_namespace.oid = relnamespace
    JOIN pg_description ON classoid = 'pg_class'::regclass
                       AND objoid IN (pg_class.oid, pg_partition_root(pg_class.oid))
    WHERE nspname = $1 AND relname = $2 AND description = $3)
