-- What changes a table's values without a row change and without a trace in a dump: a column that is
-- dropped and added again has a new number, and a conversion to its own type has a new xmin. The
-- follower sees the rows of such a conversion as duplicate keys, unless the key is converted or absent.
SELECT coalesce(string_agg(
           concat_ws(' ', attrelid, attnum,
                     CASE WHEN coalesce(attnum = ANY (indkey), true) THEN attribute.xmin END),
           ',' ORDER BY attrelid, attnum), '')
FROM pg_attribute attribute
JOIN pg_class ON pg_class.oid = attrelid
LEFT JOIN pg_index ON indrelid = attrelid AND indimmediate
                  AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
WHERE attrelid = ANY ($1) AND attnum > 0 AND NOT attisdropped
