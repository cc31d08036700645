-- Tables, partitioned tables and partitions, except those of the system and of extensions.
SELECT class.oid,
       namespace.nspname::text AS schema,
       class.relname::text AS name,
       root_namespace.nspname::text AS root_schema,
       root.relname::text AS root_name,
       coalesce(ancestors.schemas, '{}') AS ancestor_schemas,
       coalesce(ancestors.names, '{}') AS ancestor_names,
       class.relkind = 'r' AS has_storage,
       class.relfilenode AS file_node,
       class.relnatts::int::oid AS attribute_count,
       (SELECT xmin::text::oid FROM pg_type WHERE oid = class.reltype) AS name_writer_id,
       class.relpersistence = 'u' AS is_unlogged,
       class.relreplident = 'f'
           OR EXISTS (SELECT FROM pg_index
                      WHERE indrelid = class.oid AND indimmediate
                        AND CASE class.relreplident WHEN 'd' THEN indisprimary
                                                    WHEN 'i' THEN indisreplident END)
           AS has_replica_identity,
       EXISTS (SELECT FROM pg_trigger
               WHERE tgrelid IN (class.oid, root.oid) AND tgenabled IN ('A', 'R'))
           OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = root.oid AND ev_enabled IN ('A', 'R'))
           AS has_replica_trigger
FROM pg_class class
JOIN pg_namespace namespace ON namespace.oid = class.relnamespace
JOIN pg_class root ON root.oid = coalesce(pg_partition_root(class.oid), class.oid)
JOIN pg_namespace root_namespace ON root_namespace.oid = root.relnamespace
LEFT JOIN (WITH RECURSIVE ancestor (child_oid, parent_oid, distance) AS (
               SELECT inhrelid, inhparent, 1 FROM pg_inherits
               JOIN pg_class child ON child.oid = inhrelid AND NOT child.relispartition
               UNION
               SELECT child_oid, inhparent, distance + 1 FROM ancestor JOIN pg_inherits ON inhrelid = parent_oid)
           SELECT child_oid,
                  array_agg(nspname::text ORDER BY distance, nspname, relname) AS schemas,
                  array_agg(relname::text ORDER BY distance, nspname, relname) AS names
           FROM ancestor
           JOIN pg_class parent ON parent.oid = parent_oid
           JOIN pg_namespace ON pg_namespace.oid = parent.relnamespace
           GROUP BY child_oid) ancestors ON ancestors.child_oid = class.oid
WHERE class.relkind IN ('r', 'p')
  AND namespace.nspname !~ '^pg_' AND namespace.nspname <> 'information_schema'
  AND NOT EXISTS (SELECT FROM pg_depend
                  WHERE classid = 'pg_class'::regclass AND objid = class.oid AND deptype = 'e')
ORDER BY namespace.nspname, class.relname
