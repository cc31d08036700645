-- Undoes report_ddl.sql. Views and defaults may depend on a wrapper, so it keeps its identity and gets
-- the implementation of the function that it wraps.
DROP EVENT TRIGGER IF EXISTS shadowtee_report_ddl;
DROP EVENT TRIGGER IF EXISTS shadowtee_report_drop;
UPDATE pg_proc wrapper
SET prolang = original.prolang, prosrc = original.prosrc, proconfig = original.proconfig
FROM pg_proc original
WHERE wrapper.pronamespace = 'pg_catalog'::regnamespace
  AND (original.pronamespace, original.proname::text, original.proargtypes)
      = (wrapper.pronamespace, 'shadowtee_' || regexp_replace(wrapper.proname, '^pg_', ''),
         wrapper.proargtypes)
