-- The parameters named in $1 that are set for the current database or for a role in it.
SELECT setdatabase <> 0 AS is_for_database,
       rolname::text AS role,
       array_agg(setting ORDER BY setting) AS settings
FROM pg_db_role_setting
CROSS JOIN unnest(setconfig) AS setting
LEFT JOIN pg_roles ON pg_roles.oid = setrole
WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  AND lower(split_part(setting, '=', 1)) = ANY ($1)
GROUP BY setdatabase, rolname
ORDER BY setdatabase, rolname
