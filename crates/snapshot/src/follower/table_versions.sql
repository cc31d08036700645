-- What the decoded changes of each of the tables $1 depend on without describing it, and whether this
-- query sees each of the 32-bit transaction IDs $2.
SELECT tables.oid,
       tables.oid::regclass::text AS quoted_name,
       class.xmin::text::oid AS writer_id,
       class.relfilenode AS file_node,
       CASE WHEN relkind = 'p' OR relhassubclass THEN (
           SELECT concat_ws(' ', sum(inhrelid::int8), sum(pg_inherits.xmin::text::int8))
           FROM pg_inherits WHERE inhparent = class.oid) END AS children,
       (WITH RECURSIVE parts (owner_oid, number, type_oid) AS (
            SELECT attrelid, attnum, atttypid
            FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND atttypid >= 16384
            UNION
            SELECT pg_type.oid, part.* FROM parts JOIN pg_type ON pg_type.oid = parts.type_oid, LATERAL (
                SELECT attnum, atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
                UNION ALL
                SELECT 0::int2, refobjid FROM pg_depend
                WHERE classid = 'pg_type'::regclass AND objid = pg_type.oid
                  AND refclassid = 'pg_type'::regclass) part)
        SELECT string_agg(parts::text, '' ORDER BY parts) FROM parts) AS types,
       CASE WHEN relkind = 'r' AND NOT EXISTS (
                SELECT FROM pg_index
                WHERE indrelid = class.oid AND indimmediate AND (indisprimary OR indisreplident))
            THEN reltoastrelid END AS keyless_toast_oid,
       (SELECT bool_and(txid_visible_in_snapshot(
                   next_id + ((id::int8 - next_id + 2147483648) & 4294967295) - 2147483648, snapshot))
        FROM txid_current_snapshot() AS snapshot, txid_snapshot_xmax(snapshot) AS next_id,
             unnest($2::oid[]) AS id) IS NOT FALSE AS is_current
FROM unnest($1::oid[]) AS tables (oid) LEFT JOIN pg_class class ON class.oid = tables.oid
