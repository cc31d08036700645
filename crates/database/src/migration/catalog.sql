-- One row for each object of the service's schema. `CatalogObject` describes the columns.
WITH namespace AS (
    SELECT oid, nspname, nspowner, nspacl, CASE nspname WHEN 'public' THEN '' ELSE nspname || '.' END AS prefix
    FROM pg_namespace
    WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'
), extension_member AS (
    SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
), relation AS (
    SELECT class.*, prefix, prefix || relname AS path,
           CASE relkind WHEN 'v' THEN 'view ' WHEN 'm' THEN 'materialized view '
                        WHEN 'S' THEN 'sequence ' WHEN 'c' THEN 'composite type '
                        ELSE 'table ' END || prefix || relname AS name
    FROM pg_class class JOIN namespace ON namespace.oid = relnamespace
    WHERE relkind NOT IN ('i', 'I', 't')
      AND ('pg_class'::regclass::oid, class.oid) NOT IN (SELECT * FROM extension_member)
), attribute AS (
    SELECT pg_attribute.*, relation.name AS relation_name, relkind,
           'column ' || path || '.' || attname AS name
    FROM pg_attribute JOIN relation ON relation.oid = attrelid
    WHERE attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'p', 'f', 'c')
), type AS (
    SELECT pg_type.*, 'type ' || prefix || typname AS name
    FROM pg_type JOIN namespace ON namespace.oid = typnamespace
    WHERE typtype IN ('d', 'e', 'r')
      AND ('pg_type'::regclass::oid, pg_type.oid) NOT IN (SELECT * FROM extension_member)
), routine AS (
    SELECT pg_proc.*, 'function ' || prefix || proname || '(' || oidvectortypes(proargtypes) || ')' AS name
    FROM pg_proc JOIN namespace ON namespace.oid = pronamespace
    WHERE ('pg_proc'::regclass::oid, pg_proc.oid) NOT IN (SELECT * FROM extension_member)
), other_object (classid, objid, definition) AS (
    SELECT tableoid, oid, to_jsonb(pg_cast) FROM pg_cast WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, to_jsonb(pg_collation) FROM pg_collation WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, to_jsonb(pg_conversion) FROM pg_conversion WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, to_jsonb(pg_default_acl) FROM pg_default_acl
    UNION ALL SELECT tableoid, oid, to_jsonb(pg_foreign_server) FROM pg_foreign_server
    UNION ALL SELECT tableoid, oid, to_jsonb(pg_opclass) FROM pg_opclass WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, to_jsonb(pg_operator) FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, to_jsonb(pg_publication) FROM pg_publication
    UNION ALL SELECT tableoid, oid, to_jsonb(pg_publication_rel) FROM pg_publication_rel
    UNION ALL SELECT tableoid, oid, to_jsonb(pg_ts_dict) FROM pg_ts_dict WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, to_jsonb(pg_ts_config) || jsonb_build_object('mappings', ARRAY(
                  SELECT (maptokentype, mapdict)::text FROM pg_ts_config_map
                  WHERE mapcfg = pg_ts_config.oid ORDER BY maptokentype, mapseqno))
              FROM pg_ts_config
), access_list (name, owner, entries) AS (
    SELECT name, relowner,
           coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
    FROM relation
    UNION ALL SELECT name, NULL, attacl FROM attribute
    UNION ALL SELECT name, typowner, coalesce(typacl, acldefault('T', typowner)) FROM type
    UNION ALL SELECT name, proowner, coalesce(proacl, acldefault('f', proowner)) FROM routine
    UNION ALL SELECT 'schema ' || nspname, nspowner, coalesce(nspacl, acldefault('n', nspowner))
              FROM namespace
    UNION ALL SELECT 'database ' || datname, datdba, coalesce(datacl, acldefault('d', datdba))
              FROM pg_database
), object (name, parent, definition, identity, storage, restricted_columns) AS (
    SELECT 'schema ' || nspname, NULL::text, nspowner::text, NULL::text, NULL::text, NULL::text[]
    FROM namespace
  UNION ALL
    SELECT 'extension ' || extname, NULL, extversion, NULL, NULL, NULL FROM pg_extension
  UNION ALL
    SELECT name,
           -- A sequence is in its owner's schema. Here and below, a subquery of `attribute` would scan it.
           (SELECT 'column ' || relation.prefix
                   || (SELECT relname FROM pg_class
                       WHERE oid = refobjid AND relkind IN ('r', 'p', 'f')
                         AND (refclassid, refobjid) NOT IN (SELECT * FROM extension_member))
                   || '.' || (SELECT attname FROM pg_attribute
                              WHERE attrelid = refobjid AND attnum = refobjsubid)
            FROM pg_depend
            WHERE relation.relkind = 'S' AND classid = 'pg_class'::regclass
              AND objid = relation.oid AND deptype IN ('a', 'i') AND refobjsubid > 0 LIMIT 1),
           concat_ws(' ', relowner, relrowsecurity, relforcerowsecurity,
                     pg_get_expr(relpartbound, oid),
                     (SELECT array_agg(inhparent ORDER BY inhseqno) FROM pg_inherits
                      WHERE inhrelid = relation.oid),
                     (SELECT (seqtypid, seqincrement, seqmin, seqmax, seqcycle)::text
                      FROM pg_sequence WHERE seqrelid = relation.oid),
                     relispopulated, CASE relkind WHEN 'v' THEN reloptions END,
                     CASE WHEN relkind IN ('v', 'm') THEN md5(pg_get_viewdef(oid)) END),
           CASE WHEN relkind IN ('r', 'p', 'S') THEN oid::text END,
           CASE WHEN relkind IN ('r', 'S') THEN relfilenode::text END,
           NULL
    FROM relation
  UNION ALL
    SELECT name, relation_name,
           concat_ws(' ', format_type(atttypid, atttypmod),
                     (SELECT 'COLLATE ' || collname FROM pg_collation
                      WHERE oid = attcollation AND collname <> 'default'),
                     CASE WHEN attnotnull THEN 'NOT NULL' END,
                     CASE attidentity WHEN 'd' THEN 'IDENTITY' WHEN 'a' THEN 'ALWAYS IDENTITY' END,
                     CASE WHEN attgenerated <> '' THEN 'GENERATED' END,
                     'DEFAULT ' || pg_get_expr(adbin, adrelid)),
           attnum::text, NULL,
           CASE WHEN attnotnull AND adbin IS NULL AND attidentity = '' THEN '{}'::text[] END
    FROM attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
  UNION ALL
    SELECT 'constraint ' || conname || ' on ' || coalesce(relation.name, type.name),
           coalesce(relation.name, type.name),
           -- A foreign key is enforced by internal triggers, which can be disabled.
           concat(pg_get_constraintdef(pg_constraint.oid),
                  (SELECT string_agg(tgenabled::text, '' ORDER BY tgenabled) FROM pg_trigger
                   WHERE tgconstraint = pg_constraint.oid AND tgenabled <> 'O')),
           NULL, NULL,
           ARRAY(SELECT 'column ' || path || '.' || attname FROM pg_attribute
                 WHERE attrelid = conrelid AND attnum > 0
                   -- `conkey` has 0 for an expression of an exclusion constraint.
                   AND (attnum = ANY (conkey) OR contype = 'x' AND attnum IN (
                       SELECT refobjsubid FROM pg_depend
                       WHERE classid = 'pg_class'::regclass AND objid = conindid AND refobjid = conrelid)))
    FROM pg_constraint LEFT JOIN relation ON relation.oid = conrelid
                       LEFT JOIN type ON type.oid = contypid
    WHERE contype NOT IN ('n', 't') AND coalesce(relation.name, type.name) IS NOT NULL
  UNION ALL
    SELECT CASE WHEN indisunique THEN 'unique ' ELSE '' END || 'index ' || prefix || index.relname,
           relation.name, pg_get_indexdef(indexrelid) || indisvalid, NULL, NULL,
           CASE WHEN indisunique THEN ARRAY(
               SELECT 'column ' || path || '.' || (SELECT attname FROM pg_attribute
                                                   WHERE attrelid = indrelid AND attnum = refobjsubid)
               FROM pg_depend
               WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refobjsubid > 0
                 AND relation.relkind <> 'm') END
    FROM pg_index JOIN relation ON relation.oid = indrelid
                  JOIN pg_class index ON index.oid = indexrelid
    WHERE indexrelid NOT IN (SELECT conindid FROM pg_constraint WHERE contype IN ('p', 'u', 'x'))
  UNION ALL
    SELECT 'trigger ' || tgname || ' on ' || name, name,
           pg_get_triggerdef(pg_trigger.oid) || tgenabled::text, NULL, NULL, '{}'
    FROM pg_trigger JOIN relation ON relation.oid = tgrelid WHERE NOT tgisinternal
  UNION ALL
    SELECT 'rule ' || rulename || ' on ' || name, name,
           pg_get_ruledef(pg_rewrite.oid) || ev_enabled::text, NULL, NULL, '{}'
    FROM pg_rewrite JOIN relation ON relation.oid = ev_class WHERE rulename <> '_RETURN'
  UNION ALL
    SELECT 'policy ' || polname || ' on ' || name, name,
           (polcmd, polpermissive, polroles, pg_get_expr(polqual, polrelid),
            pg_get_expr(polwithcheck, polrelid))::text, NULL, NULL, '{}'
    FROM pg_policy JOIN relation ON relation.oid = polrelid
  UNION ALL
    SELECT 'privilege ' || privilege_type || ' of '
               || CASE grantee WHEN 0 THEN 'PUBLIC' WHEN owner THEN 'the owner'
                               ELSE pg_get_userbyid(grantee)::text END
               || ' on ' || name,
           name, '', NULL, NULL, NULL
    FROM access_list, aclexplode(nullif(entries, '{}'))
  UNION ALL
    SELECT 'membership of ' || pg_get_userbyid(member) || ' in role ' || pg_get_userbyid(roleid),
           'role ' || pg_get_userbyid(member),
           concat_ws(' ', bool_or(admin_option), bool_or((options ->> 'inherit_option')::bool),
                     bool_or((options ->> 'set_option')::bool)), NULL, NULL, NULL
    FROM pg_auth_members, to_jsonb(pg_auth_members) AS options GROUP BY member, roleid
  UNION ALL
    SELECT name, NULL, concat_ws(' ', typtype, typbasetype, typtypmod, typnotnull, typdefault),
           NULL, NULL, NULL
    FROM type
  UNION ALL
    SELECT 'value ' || enumlabel || ' of ' || name, name, '', NULL, NULL, NULL
    FROM pg_enum JOIN type ON type.oid = enumtypid
  UNION ALL
    SELECT name, NULL,
           proowner || CASE prokind WHEN 'a' THEN '' ELSE md5(pg_get_functiondef(oid)) END,
           NULL, NULL, NULL
    FROM routine
  UNION ALL
    SELECT identified.type || ' ' || identified.identity, NULL, (definition - 'oid')::text, NULL, NULL, NULL
    FROM other_object, pg_identify_object(classid, objid, 0) AS identified
    WHERE (classid, objid) NOT IN (SELECT * FROM extension_member)
  UNION ALL
    SELECT 'event trigger ' || evtname, NULL, (evtevent, evtfoid, evtenabled, evttags)::text,
           NULL, NULL, '{}'
    FROM pg_event_trigger
  UNION ALL
    SELECT 'role ' || rolname, NULL,
           (rolsuper, rolinherit, rolcanlogin, rolbypassrls, rolconnlimit, rolvaliduntil)::text,
           NULL, NULL, NULL
    FROM pg_roles
  UNION ALL
    SELECT 'database ' || datname, NULL, (datallowconn, datconnlimit)::text, oid::text, NULL, NULL
    FROM pg_database
  UNION ALL
    SELECT concat_ws(' of ', 'setting ' || split_part(setting, '=', 1), 'role ' || rolname,
                     'database ' || datname),
           'role ' || rolname, setting, NULL, NULL, '{}'
    FROM pg_db_role_setting LEFT JOIN pg_roles ON pg_roles.oid = setrole
                            LEFT JOIN pg_database ON pg_database.oid = setdatabase,
         unnest(setconfig) setting
)
SELECT object.*, sign(seqincrement)::bigint * pg_sequence_last_value(seqrelid) AS sequence_position
FROM object LEFT JOIN relation ON relation.name = object.name AND relkind = 'S'
            LEFT JOIN pg_sequence ON seqrelid = relation.oid
