-- Statements that recreate the current database. $1 is the name of the target's own superuser.
-- to_jsonb reads the columns that only some releases have.
SELECT format('CREATE DATABASE %I TEMPLATE template0 OWNER %s', datname, datdba::regrole)
           AS create_statement,
       format('ENCODING %L LC_COLLATE %L LC_CTYPE %L %s',
              pg_encoding_to_char(encoding), datcollate, datctype,
              CASE fields ->> 'datlocprovider'
                  WHEN 'i' THEN format('LOCALE_PROVIDER icu ICU_LOCALE %L',
                                       coalesce(fields ->> 'datlocale', fields ->> 'daticulocale'))
                  WHEN 'b' THEN format('LOCALE_PROVIDER builtin BUILTIN_LOCALE %L',
                                       fields ->> 'datlocale')
              END) AS locale_clause,
       -- A database without an ACL has the default privileges.
       CASE WHEN datacl IS NULL THEN ''
            ELSE format('REVOKE ALL ON DATABASE %I FROM PUBLIC, %s;', datname, datdba::regrole) END ||
       (SELECT coalesce(string_agg(
                   format('GRANT %s ON DATABASE %I TO %s;', privilege_type, datname,
                          CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END),
                   ''), '')
        FROM aclexplode(datacl)) AS grant_statements,
       (SELECT coalesce(string_agg(
                   format('CREATE SERVER %1$I FOREIGN DATA WRAPPER %2$I;
                           ALTER SERVER %1$I OWNER TO %3$s;', srvname, fdwname, srvowner::regrole),
                   ''), '')
        FROM pg_foreign_server server
        JOIN pg_foreign_data_wrapper wrapper ON wrapper.oid = srvfdw
        WHERE NOT EXISTS (SELECT FROM pg_depend
                          WHERE classid = 'pg_foreign_server'::regclass
                            AND objid = server.oid AND deptype = 'e'))
           AS foreign_server_statements,
       EXISTS (SELECT FROM pg_roles WHERE rolname = $1::text) AS has_admin_role,
       EXISTS (SELECT FROM pg_largeobject_metadata) AS has_large_objects
FROM pg_database, to_jsonb(pg_database) AS fields
WHERE datname = current_database()
