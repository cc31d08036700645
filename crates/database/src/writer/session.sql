-- The rows already include the effects of triggers and foreign keys.
SET session_replication_role = replica;
-- Each statement finds its rows by key. A plan that suits a small table would outlive its growth.
SET plan_cache_mode = force_generic_plan;
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SET enable_hashjoin = off;
SET enable_mergejoin = off;
SET jit = off;
-- A trigger's NOTIFY is no effect of the service.
SET trace_notify = off;
