-- Functions in constraints, indexes and triggers often name things without their schema. This puts
-- every schema on the search path, starting with those that the database and its roles configure.
SELECT set_config('search_path', concat_ws(', ',
    'pg_catalog',
    (SELECT string_agg(nullif(substr(setting, length('search_path=') + 1), ''), ', '
                       ORDER BY setrole DESC)
     FROM pg_db_role_setting, unnest(setconfig) AS setting
     WHERE setting LIKE 'search\_path=%'),
    (SELECT string_agg(quote_ident(nspname), ', ' ORDER BY nspname <> 'public', nspname)
     FROM pg_namespace
     WHERE nspname !~ '^pg_' AND nspname <> 'information_schema')), false)
