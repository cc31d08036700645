-- The foreign keys that change their rows when a referenced row is deleted or updated, without the copies on
-- partitions. Each has as a literal the statement for one of those events, in which $1 is the old row and $2 the new one.
SELECT root_namespace.nspname::text AS schema,
       root.relname::text AS table_name,
       columns.names AS column_names,
       format('shadowtee_%s_%s', lower(event.name), pg_constraint.oid) AS trigger_name,
       format('%I.%I', parent_namespace.nspname, parent.relname) AS referenced_table,
       event.name AS event,
       quote_literal(CASE WHEN event.name = 'DELETE' AND event.action = 'c'
            THEN format('DELETE FROM %I.%I WHERE %s', child_namespace.nspname, child.relname, columns.lookup)
            ELSE format('UPDATE %I.%I SET %s WHERE %s', child_namespace.nspname, child.relname,
                        columns.assignments, columns.lookup)
                 || CASE event.name WHEN 'UPDATE' THEN format(' AND (%s)', columns.is_changed) ELSE '' END
       END) AS statement
FROM pg_constraint
JOIN pg_class child ON child.oid = conrelid
JOIN pg_namespace child_namespace ON child_namespace.oid = child.relnamespace
JOIN pg_class root ON root.oid = coalesce(pg_partition_root(conrelid), conrelid)
JOIN pg_namespace root_namespace ON root_namespace.oid = root.relnamespace
JOIN pg_class parent ON parent.oid = confrelid
JOIN pg_namespace parent_namespace ON parent_namespace.oid = parent.relnamespace
CROSS JOIN LATERAL (VALUES ('DELETE', confdeltype), ('UPDATE', confupdtype)) AS event (name, action)
CROSS JOIN LATERAL (
    SELECT array_agg(own.attname::text) AS names,
           string_agg(format('%I = ($1).%I', own.attname, referenced.attname), ' AND ') AS lookup,
           string_agg(format('($1).%1$I IS DISTINCT FROM ($2).%1$I', referenced.attname), ' OR ') AS is_changed,
           string_agg(format('%I = %s', own.attname,
                             CASE event.action WHEN 'c' THEN format('($2).%I', referenced.attname)
                                               WHEN 'n' THEN 'NULL' ELSE 'DEFAULT' END), ', ')
               -- From release 15 on, `ON DELETE SET NULL` can name its columns.
               FILTER (WHERE event.name = 'UPDATE'
                          OR jsonb_typeof(to_jsonb(pg_constraint) -> 'confdelsetcols') IS DISTINCT FROM 'array'
                          OR to_jsonb(pg_constraint) -> 'confdelsetcols' @> to_jsonb(own.attnum)) AS assignments
    FROM unnest(conkey, confkey) AS pair (own_number, referenced_number)
    JOIN pg_attribute own ON (own.attrelid, own.attnum) = (conrelid, own_number)
    JOIN pg_attribute referenced ON (referenced.attrelid, referenced.attnum) = (confrelid, referenced_number)
) AS columns
WHERE contype = 'f' AND conparentid = 0 AND child.relpersistence <> 't' AND event.action IN ('c', 'n', 'd')
ORDER BY pg_constraint.oid, event.name
