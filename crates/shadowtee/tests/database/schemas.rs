//! A snapshot has production's schema and rows, with every unlisted value masked.

use shadowtee_audit::{DatabaseSample, FindingKind, check_policy};
use shadowtee_database::Programs;
use shadowtee_masking::{ColumnType, Policy};
use shadowtee_snapshot::{ConstraintKind, Source, ValueType, read_schema};

use crate::change_log::Followed;
use crate::fixture::*;
use crate::production::PASSWORD;

const SCHEMA: &str = include_str!("schema.sql");
const POLICY: &str = r#"
table.customers.keep = ["id", "favorite_order_id", "profile.tier"]
table.orders.keep = ["*", "token"]
table.'Billing Dept.Line "Items"'.keep = ["day", "amount"]
table.events.keep = ["kind"]
table.login_events.keep = ["kind"]
table.secured.keep = ["owner"]
table.bookings.keep = ["*"]
"#;

async fn check_snapshot_of_real_schema(programs: &Programs) {
    let fixture = Fixture::create_with_programs(programs, SCHEMA, POLICY).await;
    fixture.production.execute("CHECKPOINT").await;
    let snapshot = fixture.builder.create_snapshot().await.unwrap();
    for value in ["Zebediah", "Quixote"] {
        assert!(!find_files_containing(&fixture.production.get_data_directory(), value).is_empty());
    }
    for value in ["Zebediah", "ZEBEDIAH", "Quixote", PASSWORD, "SCRAM-SHA-256$"] {
        assert_eq!(
            find_files_containing(fixture.directory.path(), value),
            [""; 0].map(std::path::PathBuf::from),
            "{value}"
        );
    }

    let shadow = fixture.start_shadow_on(&snapshot).await;
    let (production, superuser) =
        (fixture.production.connect().await, shadow.connect_as("postgres").await.unwrap());
    for query in [
        "SELECT * FROM orders ORDER BY id",
        r#"SELECT day, amount FROM "Billing Dept"."Line ""Items""" ORDER BY day"#,
        "SELECT tableoid::regclass::text, kind FROM events ORDER BY 1",
        "SELECT count(*) FROM no_columns UNION ALL SELECT count(*) FROM cache",
        "SELECT * FROM secured, bookings",
        "SELECT id, favorite_order_id, profile ->> 'tier', array_dims(aliases), aliases[2], aliases[5], \
                (home).unit IS NULL, previous_homes[2], isempty(stay), upper_inf(visits), \
                translate(name, name, '') = '' FROM customers ORDER BY id",
        "SELECT relname, relkind, relowner::regrole, relispopulated FROM pg_class \
         WHERE oid >= 16384 AND relname !~ '^pg_toast' ORDER BY 1",
        "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE oid >= 16384 ORDER BY 1, 2",
        "SELECT datdba::regrole, datcollate, current_setting('timezone') FROM pg_database WHERE datname = 'shop'",
    ] {
        assert_eq!(
            query_text(&superuser, query).await,
            query_text(&production, query).await,
            "{query}"
        );
    }
    let catalogs = "SELECT srvname, srvoptions, (SELECT count(*) FROM pg_user_mapping), \
        (SELECT count(*) FROM pg_subscription), (SELECT count(*) FROM pg_publication) FROM pg_foreign_server";
    assert_eq!(query_text(&superuser, catalogs).await, "warehouse|NULL|0|0|0");

    // A word has the same token in a column, an array, a composite value and JSON.
    let tokenize = |text| fixture.builder.masker.tokenize_text(text);
    let query = "SELECT aliases[1], (home).tags[1], profile #>> '{friends,0,name}', \
                 attributes -> (akeys(attributes))[1], convert_from(photo, 'UTF8') FROM customers WHERE id = 1";
    assert_eq!(shadow.query(query).await, vec![tokenize("Zebediah"); 5].join("|"));
    let name = tokenize("Zebediah\t\"Q\" \\ Quixote\n");
    let query = "SELECT name, upper_name, (home).street FROM customers WHERE id = 1";
    let expected =
        format!("{name}|{}|{}", name.to_uppercase(), tokenize("1 \"Quixote\" Way, (rear)"));
    assert_eq!(shadow.query(query).await, expected);
    assert_eq!(shadow.query("SELECT count(*) FROM a_outer JOIN customers USING (name)").await, "2");

    // The service's role has its parameters, memberships, policies and triggers.
    let query = "SELECT current_setting('search_path'), pg_has_role('auditors', 'member'), owner FROM secured";
    assert_eq!(shadow.query(query).await, "\"Billing Dept\", public|t|app");
    let query = "WITH customer AS (INSERT INTO customers (name) VALUES ('a') RETURNING id) \
                 INSERT INTO orders (customer_id) SELECT id FROM customer RETURNING customer_id, id";
    assert_eq!(shadow.query(query).await, "1000000001|1400000001");
    assert_eq!(shadow.query("SELECT count(*) FROM ONLY events").await, "4");
    assert_eq!(query_text(&production, "SELECT count(*) FROM orders").await, "3");
    snapshot.verify().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_a_real_schema_on_the_system_release() {
    check_snapshot_of_real_schema(&find_system_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_a_real_schema_on_the_newest_release() {
    check_snapshot_of_real_schema(&find_newest_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn productions_timeouts_do_not_apply_to_a_snapshot() {
    let names = ["statement", "lock", "transaction", "idle_session", "idle_in_transaction_session"];
    let script =
        names.map(|name| format!("ALTER DATABASE shop SET {name}_timeout = '1h';")).concat();
    let fixture = Fixture::create_with_programs(&find_newest_programs(), &script, "").await;
    let client = Source::new(&fixture.builder.config).unwrap().connect().await.unwrap();
    for name in names {
        assert_eq!(query_text(&client, &format!("SHOW {name}_timeout")).await, "0", "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn describes_columns_and_constraints() {
    let fixture = Fixture::create(SCHEMA, "").await;
    let schema = read_schema(&fixture.builder.config).await.unwrap();
    let get_table = |name| schema.tables.iter().find(|table| table.name.name == name).unwrap();
    assert_eq!(get_table("items_odd").root_name.to_string(), "Billing Dept.Line \"Items\"");
    assert!(
        get_table("items_2026").columns[1].is_partition_key && !get_table("items_2026").has_storage
    );

    let [id, _, upper_name, _, aliases, ..] = &get_table("customers").columns[..] else { panic!() };
    assert!(id.is_serial && upper_name.is_generated);
    let element = Box::new(ValueType::Scalar(ColumnType::Text { max_length: Some(12) }));
    assert_eq!(aliases.value_type, ValueType::Array { element, delimiter: b',' });

    let constraints = get_table("orders").constraints.iter();
    let constraints: Vec<_> =
        constraints.map(|constraint| (&*constraint.columns[0], constraint.kind.clone())).collect();
    let customers = get_table("customers").name.clone();
    assert_eq!(
        constraints,
        [
            (
                "customer_id",
                ConstraintKind::ForeignKey { table: customers, columns: vec!["id".into()] }
            ),
            ("id", ConstraintKind::PrimaryKey),
            ("total", ConstraintKind::Check { expression: "(total >= (0)::numeric)".into() }),
        ]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn omits_what_depends_on_an_omitted_extension() {
    // The renamed extension stands in for pg_cron, which has a schema and a table with a policy.
    let script = "CREATE EXTENSION tsm_system_rows; CREATE SCHEMA cron; CREATE TABLE cron.job (owner text);
        ALTER EXTENSION tsm_system_rows ADD SCHEMA cron; ALTER EXTENSION tsm_system_rows ADD TABLE cron.job;
        UPDATE pg_extension SET extname = 'pg_cron' WHERE extname = 'tsm_system_rows';
        GRANT USAGE ON SCHEMA cron TO app; GRANT SELECT ON cron.job TO app;
        ALTER DEFAULT PRIVILEGES IN SCHEMA cron GRANT SELECT ON TABLES TO app;
        ALTER TABLE cron.job ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON cron.job USING (true);
        CREATE VIEW jobs AS TABLE cron.job; CREATE VIEW own_jobs AS TABLE jobs; GRANT SELECT ON own_jobs TO app;
        CREATE TABLE items AS SELECT 1 AS id; GRANT SELECT ON items TO app";
    let fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    let shadow = fixture.start_shadow().await;
    assert_eq!(shadow.query("SELECT id, to_regclass('jobs') FROM items").await, "1|NULL");
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_and_follows_tables_whose_functions_rely_on_the_search_path() {
    let script = r#"CREATE SCHEMA "Text Tools"; CREATE EXTENSION unaccent SCHEMA "Text Tools";
        GRANT USAGE ON SCHEMA "Text Tools" TO PUBLIC; SET search_path = public, "Text Tools";
        ALTER ROLE app SET search_path = public, "Text Tools"; SET ROLE app;
        CREATE FUNCTION simplify(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT unaccent($1)';
        CREATE TABLE users (id int PRIMARY KEY, name text CHECK (simplify(name) <> ''),
                            plain text GENERATED ALWAYS AS (simplify(name)) STORED);
        CREATE INDEX ON users (simplify(name)); INSERT INTO users VALUES (1, 'é')"#;
    let policy = "table.users.keep = ['id', 'name', 'plain']";
    let mut followed = Followed::start(&find_system_programs(), script, policy).await;
    let sample = DatabaseSample::read(&followed.fixture.builder.config, 10).await.unwrap();
    let findings = check_policy(&Policy::parse(policy).unwrap(), &[], Some(&sample)).await.unwrap();
    assert!(
        findings.iter().all(|finding| finding.kind != FindingKind::ViolatedConstraint),
        "{findings:?}"
    );

    let insert = r#"SET search_path = public, "Text Tools"; INSERT INTO users VALUES (2, 'ü')"#;
    let transactions = followed.commit(insert).await;
    let shadow = followed.fixture.start_shadow_on(&followed.snapshot).await;
    shadow.apply_logged(&transactions).await;
    assert_eq!(shadow.query("SELECT plain FROM users ORDER BY id").await, "e\nu");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_is_refused_what_production_refuses_it() {
    let script = "CREATE ROLE reporting LOGIN; CREATE TABLE notes (id int);
        ALTER ROLE reporting SET default_transaction_read_only = on;
        CREATE ROLE clerk LOGIN; GRANT ALL ON notes TO reporting;
        REVOKE TEMPORARY ON DATABASE shop FROM PUBLIC";
    let fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    // The source can be a replica, whose own configuration is not the service's.
    fixture.production.set_parameter("default_transaction_read_only", "on").await;
    let shadow = fixture.start_shadow().await;
    for (role, statement, expected) in [
        ("reporting", "INSERT INTO notes VALUES (1)", "read-only transaction"),
        ("clerk", "CREATE TEMPORARY TABLE scratch ()", "permission denied"),
    ] {
        let result = shadow.connect_as(role).await.unwrap().batch_execute(statement).await;
        assert_contains(&format!("{:?}", result.unwrap_err()), expected);
    }
    shadow.query("CREATE TEMPORARY TABLE scratch ()").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn has_productions_locales_and_refreshes_views_in_its_time_zone() {
    let script = "ALTER DATABASE shop SET timezone = 'Asia/Tokyo'; SET ROLE app;
        CREATE TABLE orders AS SELECT timestamptz '2026-01-01 20:00Z' AS day;
        CREATE MATERIALIZED VIEW days AS SELECT day::date FROM orders";
    let fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    let query = "TABLE days; SHOW lc_monetary; SHOW lc_numeric; SHOW lc_time";
    let expected = "2026-01-02\nC.UTF-8\nC.UTF-8\nC.UTF-8";
    assert_eq!(fixture.start_shadow().await.query(query).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_token_of_a_number_at_the_limit_of_its_type_fits_the_type() {
    let script = "SET ROLE app; CREATE TABLE limits AS
        SELECT (3.4028235e38 - step * 1e36)::real AS large_real,
               ARRAY[(step * 1e306 - 1.7976931348623157e308)::float8] AS large_doubles,
               ((step + 1) * 5e-324)::float8 AS small_double,
               (92233720368547758.07 - step)::money AS large_amount
        FROM generate_series(0, 99) step";
    let fixture = Fixture::create(script, "").await;
    let query = "SELECT count(*), count(DISTINCT large_amount),
                        count(*) FILTER (WHERE large_real = '3.4028235e38') FROM limits";
    assert_eq!(fixture.start_shadow().await.query(query).await, "100|100|0");
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_an_sql_ascii_database_with_bytes_that_are_not_utf8() {
    let mut fixture = Fixture::create("", "table.notes.keep = ['content', 'title']").await;
    let statement = "CREATE DATABASE legacy TEMPLATE template0 ENCODING SQL_ASCII LOCALE 'C'";
    fixture.production.execute(statement).await;
    let client = fixture.production.connect_to("legacy").await.unwrap();
    client
        .batch_execute(r"CREATE TABLE notes AS SELECT E'caf\351'::text AS content, 'thé' AS title, E'Z\351bediah' AS author")
        .await
        .unwrap();
    let url = fixture.production.format_url("reader").replace("/shop", "/legacy");
    fixture.builder.config.source_url = Some(url);
    let snapshot = fixture.builder.create_snapshot().await.unwrap();
    assert_eq!(find_files_containing(snapshot.directory(), "bediah").len(), 0);
    // Each value follows a header byte that has its length. The token has the 8 bytes of the name.
    let stored_row = b"\x0bcaf\xe9\x0bth\xc3\xa9\x13";
    assert!(snapshot.manifest().files.iter().any(|file| {
        let content = std::fs::read(snapshot.get_data_directory().join(&file.path)).unwrap();
        memchr::memmem::find(&content, stored_row).is_some()
    }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_credential_in_the_schema_is_masked_and_the_code_around_it_is_not() {
    let key = ["sk", "live", "4eC39HqLyjWDarjtT1zdp7dc"].join("_");
    let script = format!(
        "SET ROLE app; CREATE TABLE hooks (key text DEFAULT '{key}');
         CREATE FUNCTION format_header() RETURNS text LANGUAGE sql
             AS $$ /* it's a key */ SELECT 'password = $1, Bearer {key}' $$"
    );
    let fixture = Fixture::create(&script, "").await;
    let token = fixture.builder.masker.scrub_text(&key);
    assert_ne!(token, key);
    let query = "INSERT INTO hooks DEFAULT VALUES RETURNING key, format_header()";
    let expected = format!("{token}|password = $1, Bearer {token}");
    assert_eq!(fixture.start_shadow().await.query(query).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the schema's text is stored unmasked")]
async fn a_literal_in_the_schema_is_masked() {
    let script = "CREATE TABLE alerts (recipient text DEFAULT 'Zebediah')";
    let fixture = Fixture::create(script, "").await;
    // The catalog has the constant as a list of byte values, so this reads it back.
    let shadow = fixture.start_shadow().await;
    let default = shadow.query("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef").await;
    assert!(!default.contains("Zebediah"), "the schema's text is stored unmasked");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_constraint_over_a_cleared_boolean_or_an_interval_does_not_fail_the_snapshot() {
    let script = r#"SET ROLE app;
        CREATE TABLE prices (
            id int PRIMARY KEY, product_id int, is_superseded bool, is_wholesale bool, is_active bool,
            period int4range, duration interval CONSTRAINT is_short CHECK (duration = '30 min'),
            CONSTRAINT has_kind CHECK (is_superseded OR is_wholesale),
            CONSTRAINT one_kind UNIQUE (product_id, is_wholesale),
            CONSTRAINT no_overlap EXCLUDE USING gist (period WITH &&) WHERE (NOT is_superseded));
        CREATE UNIQUE INDEX "One ""price""" ON prices (product_id) WHERE NOT is_superseded;
        CREATE UNIQUE INDEX one_wholesale ON prices (product_id) WHERE is_wholesale AND id > 0;
        CREATE UNIQUE INDEX one_inactive ON prices (product_id) INCLUDE (is_wholesale) WHERE NOT is_active;
        ALTER TABLE prices ADD CONSTRAINT unchecked CHECK (is_superseded <> is_wholesale) NOT VALID;
        INSERT INTO prices VALUES (1, 1, true, false, false, '[1,5)', '30 min'), (2, 1, false, true, true, '[1,5)', '30 min');
        CREATE TABLE offers (id int, is_delisted bool, is_lapsed bool, CHECK (is_delisted <> is_lapsed),
                             UNIQUE (id, is_lapsed)) PARTITION BY LIST (id);
        CREATE TABLE stock (id int, is_boxed bool, CHECK (is_boxed OR id > 0));
        CREATE TABLE old_stock (LIKE stock INCLUDING ALL) INHERITS (stock);
        CREATE TABLE other_offers PARTITION OF offers DEFAULT;
        CREATE UNIQUE INDEX ON offers (id) WHERE NOT is_delisted;
        INSERT INTO offers VALUES (1, true, false), (1, false, true)"#;
    let policy = "table.'*'.keep = ['id', 'product_id', 'period']";
    let fixture = Fixture::create(script, policy).await;
    let database = DatabaseSample::read(&fixture.builder.config, 100).await.unwrap();
    let mut findings =
        check_policy(&Policy::parse(policy).unwrap(), &[], Some(&database)).await.unwrap();
    findings.retain(|finding| finding.kind != FindingKind::Unclassified);
    let kinds = Vec::from_iter(findings.iter().map(|finding| finding.kind));
    assert_eq!(kinds, [FindingKind::UnenforcedConstraint; 10], "{findings:?}");

    let shadow = fixture.start_shadow().await;
    let query = "SELECT count(*), bool_or(is_superseded OR is_wholesale) FROM prices;
        SELECT count(*), bool_or(is_delisted OR is_lapsed) FROM offers;
        SELECT indexrelid::regclass::text FROM pg_index
        WHERE indisunique AND indrelid = 'prices'::regclass ORDER BY 1";
    assert_eq!(shadow.query(query).await, "2|f\n2|f\none_inactive\none_wholesale\nprices_pkey");
    // A migration may replace a table's comment.
    let comments = ["prices", "offers", "other_offers", "stock"]
        .map(|table| format!("COMMENT ON TABLE {table} IS 'Catalog';"));
    shadow.query(&comments.concat()).await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    for table in ["prices", "offers", "old_stock"] {
        shadow.query(&format!("INSERT INTO {table} VALUES (3)")).await;
        let batch = stream.read_committed().await.unwrap();
        assert!(batch.transactions[0].changes[0].table.has_unenforced_constraint, "{table}");
    }
    let migration = r#"UPDATE prices SET product_id = 2; DROP INDEX "One ""price""";
        ALTER TABLE prices DROP CONSTRAINT is_short, DROP CONSTRAINT has_kind, DROP CONSTRAINT one_kind,
            DROP CONSTRAINT no_overlap, DROP CONSTRAINT unchecked"#;
    shadow.query(migration).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_email_address_in_the_schema_has_the_token_of_the_rows_unless_it_names_a_role() {
    let script = r#"CREATE ROLE "robot@project.iam"; SET ROLE app;
        CREATE TABLE alerts (
            recipient text DEFAULT 'ann.lee+ops@example.test' CHECK (recipient = 'ann.lee+ops@example.test'),
            sender text DEFAULT '"robot@project.iam"'::text::regrole);
        INSERT INTO alerts DEFAULT VALUES"#;
    let fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    let token = fixture.builder.masker.tokenize_text("ann.lee+ops@example.test");
    let query = "INSERT INTO alerts DEFAULT VALUES RETURNING *";
    let expected = format!("{token}|\"robot@project.iam\"");
    assert_eq!(fixture.start_shadow().await.query(query).await, expected);
}
