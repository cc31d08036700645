-- A checksum of the functions, views, policies and enums with the OIDs $1, whose changes are not in the stream. It is of
-- their content if $2, and otherwise of the transactions that have written them, which costs less.
SELECT coalesce(sum(hashtextextended(CASE WHEN $2 THEN content ELSE writer_id END, 0)), 0)::text FROM (
    SELECT xmin::text, pg_proc::text FROM pg_proc WHERE oid = ANY ($1)
    UNION ALL
    SELECT xmin::text, pg_rewrite::text FROM pg_rewrite WHERE ev_class = ANY ($1)
    UNION ALL
    SELECT xmin::text, pg_policy::text FROM pg_policy WHERE oid = ANY ($1)
    UNION ALL
    SELECT xmin::text, pg_enum::text FROM pg_enum WHERE enumtypid = ANY ($1)) AS objects (writer_id, content)
