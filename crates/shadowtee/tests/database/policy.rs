//! `policy suggest` and `policy check` on a real schema.

use shadowtee_audit::{DatabaseSample, FindingKind, check_policy, read_har, suggest_policy};
use shadowtee_config::DatabaseConfig;
use shadowtee_masking::{Action, ColumnType, Direction, Key, Masker, Policy};
use shadowtee_testing::{assert_contains, remove_selector};

use crate::fixture::find_system_programs;
use crate::production::Production;

const SCHEMA: &str = r#"
    CREATE DOMAIN percentage AS int CHECK (VALUE = 50);
    CREATE TABLE customers (
        id serial PRIMARY KEY, email text UNIQUE, password_hash text, "Nick Name" char(20), tags text[]
    );
    CREATE TABLE orders (
        id bigserial PRIMARY KEY,
        buyer int REFERENCES customers,
        buyer_contact text REFERENCES customers (email),
        stage text CHECK (stage IN ('ordered', 'delivered')),
        discount percentage,
        details jsonb
    );
    INSERT INTO customers (email, password_hash, "Nick Name", tags)
        SELECT 'margaret' || n || '@example.test', 'hunter' || n, 'Margaret', '{a}'
        FROM generate_series(1, 50) AS n;
    INSERT INTO orders (buyer, buyer_contact, stage, discount, details)
        SELECT id, email, 'ordered', 50, jsonb_build_object('sku', 'A1', 'by', jsonb_build_object(email, 1))
        FROM customers;
"#;

#[tokio::test]
async fn a_draft_and_its_check_cover_the_tables_of_a_named_database() {
    let production = Production::start(&find_system_programs()).await;
    production.execute(SCHEMA).await;
    let source_url = Some(production.format_url("reader"));
    let named_databases = [("sales".into(), DatabaseConfig { source_url, ..Default::default() })];
    let config = DatabaseConfig { named_databases: named_databases.into(), ..Default::default() };
    let database = DatabaseSample::read(&config, 100).await.unwrap();
    let list_errors = async |text: &str| {
        let findings = check_policy(&Policy::parse(text).unwrap(), &[], Some(&database)).await;
        let errors = findings.unwrap().into_iter().filter(|finding| finding.kind.is_error());
        Vec::from_iter(errors.map(|error| error.message)).join("\n")
    };
    let policy = suggest_policy(&[], Some(&database), &[]).await.unwrap();
    assert_contains(&policy, "[table.\"sales:public.orders\"]");
    assert_eq!(list_errors(&policy).await, "", "{policy}");
    assert_contains(&list_errors(&remove_selector(&policy, "stage")).await, "orders_stage_check");
    assert_contains(
        &list_errors(&remove_selector(&policy, "buyer")).await,
        "sales:public.orders.buyer",
    );
}

#[tokio::test]
async fn a_suggested_policy_passes_the_check_and_each_mistake_fails_it() {
    let production = Production::start(&find_system_programs()).await;
    production.execute(SCHEMA).await;
    let config = DatabaseConfig {
        source_url: Some(production.format_url("reader")),
        ..DatabaseConfig::default()
    };
    let database = DatabaseSample::read(&config, 100).await.unwrap();
    let list_errors = async |text: &str| {
        let mut findings =
            check_policy(&Policy::parse(text).unwrap(), &[], Some(&database)).await.unwrap();
        assert!(!format!("{findings:?}").to_lowercase().contains("margaret"), "{findings:?}");
        findings.retain(|finding| finding.kind.is_error());
        findings
    };

    let policy = suggest_policy(&[], Some(&database), &[]).await.unwrap();
    assert!(
        !policy.to_lowercase().contains("margaret") && policy.contains("\"details.sku\""),
        "{policy}"
    );
    assert_eq!(list_errors(&policy).await, [], "{policy}");

    for (edited_policy, expected_kind, expected_subject) in [
        (remove_selector(&policy, "stage"), FindingKind::ViolatedConstraint, "orders_stage_check"),
        (remove_selector(&policy, "buyer"), FindingKind::BrokenJoin, "orders.buyer"),
        (
            policy.replace("\"details.sku\"", "\"details.skew\""),
            FindingKind::UnusedRule,
            "details.skew",
        ),
        (
            policy.replace("[table.\"orders\"]", "[table.\"order\"]"),
            FindingKind::UnusedRule,
            "matches no table",
        ),
    ] {
        let errors = list_errors(&edited_policy).await;
        assert!(
            errors.iter().any(
                |error| error.kind == expected_kind && error.message.contains(expected_subject)
            ),
            "{errors:?}"
        );
    }
    let errors =
        list_errors("table.customers.redact = ['email']\ntable.orders.redact = ['discount']").await;
    for subject in ["customers_email_key", "percentage"] {
        assert!(
            errors.iter().any(|error| error.kind == FindingKind::ViolatedConstraint
                && error.message.contains(subject)),
            "{errors:?}"
        );
    }
}

const CONSTRAINED_SCHEMA: &str = r#"
    CREATE TABLE alembic_version (version_num varchar(32) PRIMARY KEY);
    CREATE TABLE django_migrations (id serial PRIMARY KEY, app text, name text, applied timestamptz);
    CREATE TABLE flyway_schema_history (version text, script text, checksum int, installed_by text);
    CREATE TABLE _prisma_migrations (id varchar(36), checksum text, migration_name text, logs text);
    CREATE TABLE customer_migrations (id serial, email text, name text);
    CREATE TYPE ancestry AS ENUM ('first', 'second');
    CREATE TABLE people (
        id serial PRIMARY KEY, api_key text UNIQUE, password_hash text UNIQUE, race ancestry,
        lupus_stage text CHECK (lupus_stage IN ('early', 'late')), age int CHECK (age >= 18 AND age < 30),
        medicare_id text, born_at timestamptz, is_pregnant boolean, created_at timestamptz,
        latitude float8, position point, longitude float8 UNIQUE
    );
    INSERT INTO people SELECT n, md5(n::text), md5(n || 'x'), 'first', 'late', 18 + n % 10, 'M' || n,
        '1980-01-01', true, now(), 51.5 + n / 1e4, point(51.5, n / 1e4), n / 1e4 FROM generate_series(1, 50) AS n;
    CREATE TABLE sessions (id text PRIMARY KEY, expires_at timestamptz);
    CREATE TABLE api_keys (id serial PRIMARY KEY);
    CREATE TABLE grants (api_key_id int REFERENCES api_keys);
    CREATE TABLE stays (id int, nights daterange, EXCLUDE USING gist (nights WITH &&));
    CREATE TABLE shifts (day date, state text, slots int[] CHECK (slots[1] < slots[2]));
    CREATE UNIQUE INDEX one_shift ON shifts (day) WHERE state <> 'cancelled';
    INSERT INTO shifts SELECT '2026-01-01', 'cancelled', ARRAY[n, n + 1] FROM generate_series(10, 60) AS n;
    CREATE TABLE events (kind text) PARTITION BY LIST (kind);
"#;

#[tokio::test]
async fn a_draft_satisfies_the_constraints_and_keeps_history_but_nothing_personal() {
    let production = Production::start(&find_system_programs()).await;
    production.execute(CONSTRAINED_SCHEMA).await;
    let source_url = Some(production.format_url("reader"));
    let config = DatabaseConfig { source_url, ..DatabaseConfig::default() };
    let database = DatabaseSample::read(&config, 100).await.unwrap();
    let list_errors = async |policy: &Policy| {
        let findings = check_policy(policy, &[], Some(&database)).await.unwrap();
        Vec::from_iter(findings.into_iter().filter(|it| it.kind.is_error()).map(|it| it.message))
    };

    let policy = Policy::parse(&suggest_policy(&[], Some(&database), &[]).await.unwrap()).unwrap();
    assert_eq!(list_errors(&policy).await, [""; 0], "{}", policy.text());
    let masker = Masker::new(&Key::from_bytes([7; 32]), &policy);
    for (expected, columns) in [
        (
            Action::Keep,
            "alembic_version.version_num django_migrations.app django_migrations.name \
             flyway_schema_history.script flyway_schema_history.checksum people.created_at \
             _prisma_migrations.migration_name sessions.expires_at stays.nights api_keys.id",
        ),
        (Action::Generalize, "people.latitude people.position"),
        (
            Action::Tokenize,
            "customer_migrations.name flyway_schema_history.installed_by people.api_key people.race \
             people.password_hash people.medicare_id people.born_at people.longitude sessions.id",
        ),
        (Action::Redact, "people.lupus_stage people.age people.is_pregnant"),
    ] {
        for (table, column) in columns.split_whitespace().filter_map(|name| name.split_once('.')) {
            let masker = masker.create_column_masker("public", table, column, ColumnType::Integer);
            assert_eq!(masker.action(), expected, "{table}.{column} in {}", policy.text());
        }
    }

    let errors = list_errors(&Policy::parse("table.people.keep = ['race']").unwrap()).await;
    for subject in ["stays_nights_excl", "one_shift", "shifts_slots_check", "events.kind", "`race`"]
    {
        assert!(errors.iter().any(|error| error.contains(subject)), "{subject}: {errors:?}");
    }
}

#[tokio::test]
async fn a_draft_keeps_a_number_in_a_path_that_is_in_the_range_of_its_tables_key() {
    let production = Production::start(&find_system_programs()).await;
    for table in ["orders", "shop_category", "shop_orderitem", "gift_cards", "codes"] {
        let statements = format!(
            "CREATE TABLE {table} (id bigserial PRIMARY KEY);
             INSERT INTO {table} VALUES (1), (2), (20000000);"
        );
        production.execute(&statements).await;
    }
    let source_url = Some(production.format_url("reader"));
    let config = DatabaseConfig { source_url, ..Default::default() };
    let database = DatabaseSample::read(&config, 2).await.unwrap();
    let har_file = tempfile::NamedTempFile::new().unwrap();
    for (path, expected_template) in [
        ("posts/149990", "posts/{post_id}"),
        ("orders/10009990", "orders/{order_id}"),
        ("categories/10149990", "categories/{categorie_id}"),
        ("order-items/10149990", "order-items/{order_item_id}"),
        ("gift-cards/7012345678901234", "gift-cards/{segment2}"),
        ("gift-cards/70123456", "gift-cards/{segment2}"),
        ("codes/483920", "codes/{segment2}"),
        ("postcodes/90210", "postcodes/{segment2}"),
    ] {
        let request =
            serde_json::json!({"method": "GET", "url": format!("https://shop.test/{path}")});
        let archive = serde_json::json!({"log": {"entries": [{"request": request}]}});
        std::fs::write(&har_file, archive.to_string()).unwrap();
        let samples = read_har(har_file.path(), Direction::Inbound).unwrap();
        let policy = suggest_policy(&samples, Some(&database), &[]).await.unwrap();
        assert_contains(&policy, expected_template);
    }
}

/// Returns the draft for `schema` and one request to `path`.
async fn draft_for_request(schema: &str, path: &str) -> String {
    let production = Production::start(&find_system_programs()).await;
    production.execute(schema).await;
    let source_url = Some(production.format_url("reader"));
    let config = DatabaseConfig { source_url, ..Default::default() };
    let database = DatabaseSample::read(&config, 100).await.unwrap();
    let request = serde_json::json!({"method": "GET", "url": format!("https://shop.test/{path}")});
    let har_file = tempfile::NamedTempFile::new().unwrap();
    let archive = serde_json::json!({"log": {"entries": [{"request": request}]}});
    std::fs::write(&har_file, archive.to_string()).unwrap();
    let samples = read_har(har_file.path(), Direction::Inbound).unwrap();
    suggest_policy(&samples, Some(&database), &[]).await.unwrap()
}

/// Returns what `policy` stores for `value` in the text column `name`, which is `TABLE.COLUMN`.
fn mask_text_column(policy: &str, name: &str, value: &str) -> String {
    let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(policy).unwrap());
    let ((table, column), mut output) = (name.split_once('.').unwrap(), String::new());
    let column_type = ColumnType::Text { max_length: None };
    let mut masker = masker.create_column_masker("public", table, column, column_type);
    masker.mask_value(value, &mut output).unwrap();
    output
}

#[tokio::test]
async fn a_draft_keeps_what_a_framework_computes_with() {
    let schema = "CREATE TABLE pages (id serial, path text UNIQUE, depth int, numchild int);
        INSERT INTO pages VALUES (1, '0001', 1, 12), (2, '000100010002', 3, 0);
        CREATE TABLE files (path text, depth int);
        INSERT INTO files VALUES ('4821', 1);
        CREATE TABLE issues (repo_id bigint);
        INSERT INTO issues VALUES (17);
        CREATE TABLE secrets (repo_id bigint, holder_id bigint);
        CREATE TABLE gizmo_grants (user_id int, collection text UNIQUE, topic text);
        INSERT INTO gizmo_grants VALUES (1, 'gizmo_grants', 'gizmo_grants');
        CREATE TABLE gizmo_drafts (gizmo_collection text REFERENCES gizmo_grants (collection));";
    let policy = draft_for_request(schema, "health").await;
    for (name, value, is_kept) in [
        ("pages.path", "000100010002", true),
        ("pages.numchild", "12", true),
        ("files.path", "4821", false),
        ("issues.repo_id", "17", true),
        ("secrets.holder_id", "4821", false),
        ("gizmo_grants.collection", "gizmo_grants", true),
        ("gizmo_grants.topic", "gizmo_grants", false),
    ] {
        assert_eq!(mask_text_column(&policy, name, value) == value, is_kept, "{name}: {policy}");
    }
}

#[tokio::test]
async fn a_draft_judges_a_path_segment_by_the_table_that_precedes_it() {
    let schema = "CREATE TABLE doors (id serial PRIMARY KEY); INSERT INTO doors VALUES (1), (2000);
        CREATE TABLE gizmos (id serial PRIMARY KEY); INSERT INTO gizmos VALUES (1), (9000);";
    for (path, expected) in [
        ("doors/4821", "doors/{segment2}"),
        ("doors/1821", "doors/{door_id}"),
        ("doors/info", "doors/info"),
        ("user/gizmos", "user/gizmos"),
        ("user/baker", "user/{segment2}"),
    ] {
        assert_contains(&draft_for_request(schema, path).await, &format!("GET /{expected}"));
    }
}

#[tokio::test]
async fn a_draft_masks_a_foreign_key_as_the_long_key_that_it_references() {
    let schema = "CREATE TABLE orders (id bigint PRIMARY KEY);
        INSERT INTO orders VALUES (4000000000001111);
        CREATE TABLE refunds (id serial PRIMARY KEY, purchase bigint REFERENCES orders);";
    let policy = draft_for_request(schema, "health").await;
    let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(&policy).unwrap());
    for (table, column) in [("orders", "id"), ("refunds", "purchase")] {
        let mut output = String::new();
        let mut masker = masker.create_column_masker("public", table, column, ColumnType::Integer);
        masker.mask_value("4242424242424242", &mut output).unwrap();
        assert_eq!(output, "4242424242424242", "{policy}");
    }
}

#[tokio::test]
async fn a_draft_keeps_a_key_after_the_singular_name_of_its_table() {
    let schema = "CREATE TABLE product (id serial PRIMARY KEY); INSERT INTO product VALUES (7);";
    let policy = Policy::parse(&draft_for_request(schema, "product/7").await).unwrap();
    let expected = ("inbound.\"GET /product/{product_id}\"", vec!["path", "product_id"]);
    assert!(policy.list_kept_fields().any(|field| field == expected), "{}", policy.text());
}

#[tokio::test]
async fn a_draft_masks_a_setting_that_is_a_dictionary_word() {
    let schema = "CREATE TABLE settings (name text PRIMARY KEY, value text);
        INSERT INTO settings VALUES ('theme', 'dark'), ('mode', 'strict'), ('relay', 'sunshine');";
    let policy = draft_for_request(schema, "health").await;
    assert_contains(&policy, "[decision.value]\naction = \"tokenize\"");
    assert_contains(&policy, "types.word = [\"value\"]");
}

#[tokio::test]
async fn a_draft_tokenizes_a_slug_that_spells_a_name_of_its_row() {
    for (row, expected) in [
        ("'Margit Valdorsen', 'margit-valdorsen'", Action::Tokenize),
        ("'Garden Tools', 'garden-tools'", Action::Keep),
    ] {
        let schema = format!(
            "CREATE TABLE listings (name text, slug text); INSERT INTO listings VALUES ({row});"
        );
        let policy = draft_for_request(&schema, "health").await;
        let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(&policy).unwrap());
        let masker = masker.create_column_masker("public", "listings", "slug", ColumnType::Integer);
        assert_eq!(masker.action(), expected, "{policy}");
    }
}

#[tokio::test]
async fn a_draft_gives_no_type_that_refuses_a_sampled_value() {
    let permissions = ["ReadCatalog"; 20].join(",");
    let schema =
        format!("CREATE TABLE role (permissions text); INSERT INTO role VALUES ('{permissions}');");
    let policy = draft_for_request(&schema, "health").await;
    let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(&policy).unwrap());
    let (column_type, mut output) = (ColumnType::Text { max_length: None }, String::new());
    let mut masker = masker.create_column_masker("public", "role", "permissions", column_type);
    masker.mask_value(&permissions, &mut output).unwrap();
    assert_eq!(output, permissions, "{policy}");
}

#[tokio::test]
async fn a_draft_names_no_key_that_a_personal_column_has_as_a_value() {
    let schema = r#"CREATE TABLE users (handle text UNIQUE, last_name text);
        INSERT INTO users VALUES ('jkowalski', 'Fabric');
        CREATE TABLE posts (reactions jsonb);
        INSERT INTO posts SELECT '{"jkowalski": 1, "fabric": 2}' FROM generate_series(1, 9);"#;
    let policy = draft_for_request(schema, "health").await;
    assert!(!policy.contains("jkowalski") && policy.contains("reactions.fabric"), "{policy}");
}

#[tokio::test]
async fn a_draft_has_no_rule_for_a_generated_column_with_a_value_of_a_path() {
    let schema = "CREATE TABLE pages (title text, slug text GENERATED ALWAYS AS (lower(title)) STORED UNIQUE);
        INSERT INTO pages VALUES ('Margaret-Lee');";
    let policy = draft_for_request(schema, "pages/margaret-lee").await;
    assert!(!policy.contains("\"slug\"") && !policy.contains("margaret"), "{policy}");
}

#[tokio::test]
async fn a_draft_tokenizes_a_name_in_a_kept_column_that_has_become_text() {
    let schema = "CREATE TYPE stage AS ENUM ('new', 'paid');
        CREATE TABLE orders (id serial, item_id uuid, created_at date, is_paid bool, status stage);";
    let policy = draft_for_request(schema, "health").await;
    for (column, value) in [
        ("id", "17"),
        ("item_id", "6d92078a-8246-4ba4-ae5b-76104861e7dc"),
        ("created_at", "2026-01-31 12:00:00+00"),
        ("is_paid", "true"),
        ("status", "paid"),
    ] {
        let name = format!("orders.{column}");
        let is_kept = [value, "jkowalski"].map(|it| mask_text_column(&policy, &name, it) == it);
        assert_eq!(is_kept, [true, false], "{column}: {policy}");
    }
}
