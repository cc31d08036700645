-- Statements that create production's roles and memberships, without passwords or limits.
SELECT statement FROM (
    SELECT 1 AS step,
           format('CREATE ROLE %I %sSUPERUSER %sINHERIT %sCREATEROLE %sCREATEDB %sLOGIN %sBYPASSRLS;',
                  rolname,
                  CASE WHEN NOT rolsuper THEN 'NO' END,
                  CASE WHEN NOT rolinherit THEN 'NO' END,
                  CASE WHEN NOT rolcreaterole THEN 'NO' END,
                  CASE WHEN NOT rolcreatedb THEN 'NO' END,
                  CASE WHEN NOT rolcanlogin THEN 'NO' END,
                  CASE WHEN NOT rolbypassrls THEN 'NO' END) AS statement
    FROM pg_roles WHERE rolname !~ '^pg_'
    UNION ALL
    -- From release 16, a membership has options of its own and can be granted several times.
    SELECT 2,
           format('GRANT %s TO %s %s;', roleid::regrole, member::regrole,
                  CASE WHEN bool_or(options ? 'set_option')
                       THEN format('WITH ADMIN %s, INHERIT %s, SET %s',
                                   bool_or(admin_option)::text,
                                   bool_or((options ->> 'inherit_option')::bool)::text,
                                   bool_or((options ->> 'set_option')::bool)::text)
                       WHEN bool_or(admin_option) THEN 'WITH ADMIN OPTION' END)
    FROM pg_auth_members, to_jsonb(pg_auth_members) AS options
    WHERE pg_get_userbyid(member) !~ '^pg_'
    GROUP BY roleid, member
) statements
ORDER BY step, statement
