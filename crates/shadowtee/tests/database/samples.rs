//! What `setup` and `calibrate` read from production's tables, and which columns they would keep.

use serde_json::json;
use shadowtee_audit::{
    DatabaseSample, FindingKind, check_policy, list_candidates, read_har, suggest_policy,
};
use shadowtee_config::DatabaseConfig;
use shadowtee_masking::{Action, ColumnType, Direction, Key, Masker, Policy};
use shadowtee_testing::wait_until_ok;

use crate::fixture::find_system_programs;
use crate::production::Production;

async fn sample_schema(schema: &str) -> (Production, DatabaseSample) {
    let production = Production::start(&find_system_programs()).await;
    production.execute(schema).await;
    let source_url = Some(production.format_url("reader"));
    let config = DatabaseConfig { source_url, ..DatabaseConfig::default() };
    (production, DatabaseSample::read(&config, 100).await.unwrap())
}

#[tokio::test]
async fn a_draft_keeps_only_the_safe_columns_of_tables_without_personal_data() {
    let schema = "
        CREATE TABLE sellers (id serial, handle text, score int, date_of_birth date, password_hash text);
        INSERT INTO sellers VALUES (1, 'annlee', 7, '1980-01-01', 'x');
        CREATE TABLE deliveries (order_id int, door_code int, code text);
        INSERT INTO deliveries VALUES (1, 4711, 'bluebird');
        CREATE TABLE depots (door_code int, handle text, code text);
        INSERT INTO depots VALUES (4712, 'bobray', '4713');
        CREATE TABLE rates (code text, value int);
        INSERT INTO rates VALUES ('flat', 450);
        CREATE TABLE channel (code text, token text);
        INSERT INTO channel VALUES ('__default_channel__', 'y')";
    let (_production, database) = sample_schema(schema).await;
    let policy = Policy::parse(&suggest_policy(&[], Some(&database), &[]).await.unwrap()).unwrap();
    let masker = Masker::new(&Key::from_bytes([7; 32]), &policy);
    let is_kept = |name: &&str| {
        let (table, column) = name.split_once('.').unwrap();
        masker.create_column_masker("public", table, column, ColumnType::Integer).action()
            == Action::Keep
    };
    let columns = "sellers.handle sellers.score deliveries.door_code deliveries.code depots.door_code \
                   depots.handle depots.code rates.code rates.value channel.code channel.token";
    let kept_columns = Vec::from_iter(columns.split(' ').filter(is_kept));
    assert_eq!(kept_columns, ["rates.code", "rates.value", "channel.code"], "{}", policy.text());
}

#[tokio::test]
async fn a_draft_keeps_nothing_that_its_table_or_its_values_show_to_be_sensitive() {
    let schema = "
        CREATE SCHEMA medical;
        CREATE TABLE medical.records AS SELECT 'leukaemia' AS category;
        CREATE TABLE clinic_medicalrecord AS SELECT 'schizophrenia' AS category, now() AS created_at;
        CREATE TABLE clinic_insulinpump AS SELECT 'basal' AS mode;
        CREATE TABLE accounts_usersession AS SELECT md5('x') AS id, now() AS expires_at;
        CREATE TABLE order_shippingaddress AS SELECT 'Fife' AS state;
        CREATE TABLE orders AS SELECT 'Jowan' AS gift_from, 55971234 AS lat, point(348213, 682957) AS spot;
        CREATE TABLE trips (user_id int, position float8[], first text, total numeric);
        CREATE TABLE vouchers AS SELECT 'ZXKVBNM' AS code;
        CREATE TABLE settings AS SELECT 'smtp_pw' AS key, 'correcthorse' AS value";
    let (_production, database) = sample_schema(schema).await;
    let policy = Policy::parse(&suggest_policy(&[], Some(&database), &[]).await.unwrap()).unwrap();
    let mut kept_columns = Vec::from_iter(policy.list_kept_fields().map(|(_, keys)| keys[0]));
    kept_columns.sort_unstable();
    assert_eq!(
        kept_columns,
        ["created_at", "expires_at", "key", "total", "user_id"],
        "{}",
        policy.text()
    );
    assert!(!policy.text().contains("\ngeneralize"), "{}", policy.text());
    let policy = Policy::parse("table.'medical.records'.keep = ['category']").unwrap();
    let findings = check_policy(&policy, &[], Some(&database)).await.unwrap();
    assert!(findings.iter().any(|it| it.kind == FindingKind::KeptSensitiveData), "{findings:?}");
}

#[tokio::test]
async fn a_draft_keeps_a_uuid_in_a_path_only_if_a_kept_key_column_has_it() {
    let schema = "
        CREATE TABLE basket (id uuid PRIMARY KEY, download_token uuid UNIQUE);
        CREATE TABLE accounts_usersession (id varchar(36) PRIMARY KEY);
        CREATE FUNCTION to_uuid(number int) RETURNS uuid
            RETURN ('6d92078a-8246-4ba4-ae5b-abcdefab' || number)::uuid;
        INSERT INTO basket SELECT to_uuid(1000 + n), to_uuid(2000 + n) FROM generate_series(1, 500) AS n;
        INSERT INTO accounts_usersession SELECT to_uuid(3000 + n) FROM generate_series(1, 500) AS n";
    let (_production, database) = sample_schema(schema).await;
    // The rows of these are not among the sampled ones.
    let entries = [("carts", 1400), ("downloads", 2400), ("reports", 3400)].map(|(noun, start)| {
        [0, 1, 2].map(|index| {
            let uuid = format!("6d92078a-8246-4ba4-ae5b-abcdefab{}", start + index);
            let url = format!("https://shop.test/{noun}/{uuid}");
            json!({
                "request": { "method": "GET", "url": url, "headers": [] },
                "response": { "status": 204, "headers": [], "content": {} },
            })
        })
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    serde_json::to_writer(&file, &json!({ "log": { "entries": entries.concat() } })).unwrap();
    let samples = read_har(file.path(), Direction::Inbound).unwrap();
    let policy =
        Policy::parse(&suggest_policy(&samples, Some(&database), &[]).await.unwrap()).unwrap();
    let mut kept_fields = Vec::from_iter(policy.list_kept_fields().map(|(_, keys)| keys.join(".")));
    kept_fields.sort_unstable();
    assert_eq!(kept_fields, ["id", "path.cart_id"], "{}", policy.text());
}

#[tokio::test]
async fn calibration_proposes_no_coordinate_one_time_code_or_name() {
    let schema = r#"
        CREATE TABLE orders (details jsonb, position numeric, code int, rate numeric(8, 5), segment text);
        INSERT INTO orders VALUES ('{"location": [-0.12783, 51.50741]}', 48.8584, 493817, 20.5, 'retail');
        CREATE TABLE shops (name text, handle text);
        INSERT INTO shops VALUES ('Fairweather', 'annlee');
        CREATE TABLE quotes (zone int, postal_code int, details jsonb);
        INSERT INTO quotes VALUES (94107, 94107, '{"owner": {"slug": "jane-doe"}}')"#;
    let (_production, database) = sample_schema(schema).await;
    let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::default());
    let candidates = list_candidates(&masker, &[], Some(&database));
    let mut actual = Vec::from_iter(candidates.iter().flat_map(|candidate| {
        candidate.fields.iter().map(|field| (&*field.selector, candidate.is_known_safe))
    }));
    actual.sort_unstable();
    assert_eq!(actual, [("code", false), ("handle", false), ("rate", true), ("segment", true)]);
}

#[tokio::test]
async fn a_sample_fetches_no_value_of_an_oversized_row() {
    let schema = "
        CREATE TABLE files (content text);
        ALTER TABLE files ALTER content SET STORAGE EXTERNAL;
        INSERT INTO files SELECT repeat('a', 100000) FROM generate_series(1, 10)";
    let (production, _) = sample_schema(schema).await;
    let client = production.connect().await;
    let query = "
        SELECT pg_stat_get_numscans(indexrelid) FROM pg_class JOIN pg_index ON indrelid = reltoastrelid
        WHERE relname = 'files' AND pg_stat_get_tuples_returned(pg_class.oid) > 0";
    // A session reports its statistics when it ends.
    let toast_scan_count: i64 = wait_until_ok(async || {
        let row = client.query_opt(query, &[]).await.unwrap();
        row.map(|row| row.get(0)).ok_or_else(|| "no scan of `files` is reported".into())
    })
    .await;
    // Inserting each of the 10 values searches the index for an unused OID.
    assert!(toast_scan_count <= 10, "{toast_scan_count}");
}

#[tokio::test]
async fn a_sample_ends_at_the_tables_share_of_the_byte_budget() {
    // With 200 tables, the first has about 5 MiB. Each row is compressed from 500 kB to 6 kB.
    let schema = "
        CREATE TABLE documents (details jsonb, padding bytea);
        INSERT INTO documents
            SELECT jsonb_build_object(CASE WHEN n < 30 THEN 'status' ELSE 'currency' END, 'a'),
                repeat('a', 250000)::bytea
            FROM generate_series(1, 40) AS n;
        DO $$ BEGIN
            FOR n IN 1..199 LOOP EXECUTE format('CREATE TABLE empty_%s ()', n); END LOOP;
        END $$";
    let (_production, database) = sample_schema(schema).await;
    let policy = suggest_policy(&[], Some(&database), &[]).await.unwrap();
    assert!(policy.contains("details.status") && !policy.contains("details.currency"), "{policy}");
}

/// Returns the policy that is drafted from `schema` and a `POST` of each of `requests`, and its kept fields.
async fn draft_from_requests(
    schema: &str,
    requests: &[(&str, serde_json::Value)],
) -> (String, Vec<String>) {
    let (_production, database) = sample_schema(schema).await;
    let entries = Vec::from_iter(requests.iter().map(|(path, body)| {
        let post_data = json!({"mimeType": "application/json", "text": body.to_string()});
        json!({"request": {"method": "POST", "url": format!("https://shop.test{path}"), "postData": post_data}})
    }));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, json!({"log": {"entries": entries}}).to_string()).unwrap();
    let samples = read_har(file.path(), Direction::Inbound).unwrap();
    let text = suggest_policy(&samples, Some(&database), &[]).await.unwrap();
    let policy = Policy::parse(&text).unwrap();
    let findings = check_policy(&policy, &samples, Some(&database)).await.unwrap();
    assert!(!findings.iter().any(|finding| finding.kind.is_error()), "{findings:?}");
    let mut kept_fields = Vec::from_iter(policy.list_kept_fields().map(|(_, keys)| keys.join(".")));
    kept_fields.sort_unstable();
    kept_fields.dedup();
    (text, kept_fields)
}

#[tokio::test]
async fn a_draft_gives_a_segment_a_field_and_a_column_with_the_same_values_one_action() {
    // The rows of `marguerite` and of the gift card are not among the sampled ones.
    let schema = "
        CREATE TABLE shop_item (id serial PRIMARY KEY);
        INSERT INTO shop_item SELECT generate_series(1, 3);
        CREATE TABLE users (handle text UNIQUE, email text);
        INSERT INTO users SELECT 'user' || n FROM generate_series(1, 200) AS n;
        INSERT INTO users VALUES ('marguerite');
        CREATE TABLE venues (slug text UNIQUE);
        INSERT INTO venues VALUES ('riverside');
        CREATE TABLE gift_cards (id serial PRIMARY KEY, pin text UNIQUE);
        INSERT INTO gift_cards (pin) SELECT 9000 - n FROM generate_series(1, 5000) AS n";
    let requests = [
        ("/quotes", json!({"item": 2, "items": [1, 3], "venue": "riverside", "shelf": 2})),
        ("/returns", json!({"shop_item": 4})),
        ("/marguerite/feed", json!({})),
        ("/riverside/program", json!({})),
        ("/gift-cards/4711", json!({})),
    ];
    let (policy, kept_fields) = draft_from_requests(schema, &requests).await;
    assert!(!policy.contains("marguerite") && !policy.contains("riverside"), "{policy}");
    let expected =
        ["id", "path.segment1", "request.item", "request.items", "request.venue", "slug"];
    assert_eq!(kept_fields, expected, "{policy}");
    let policy = Policy::parse(&policy).unwrap();
    let mut sections = policy.list_kept_fields().map(|(section, _)| section);
    assert!(!sections.any(|section| section.contains("feed")), "{}", policy.text());
}

#[tokio::test]
async fn a_draft_ignores_an_applications_prefix_and_keeps_no_province_or_later_password() {
    let schema = "
        CREATE TABLE tixbase_event (id serial PRIMARY KEY, slug text, admission boolean);
        CREATE TABLE tixbase_event_settings (event_id int REFERENCES tixbase_event, key text, value text);
        CREATE TABLE tixbase_order (email text, status text, attention boolean, tax_value numeric);
        CREATE TABLE tixbase_position (email text, city text, state text);
        CREATE TABLE tixbase_condition (user_id int, type text);
        INSERT INTO tixbase_event VALUES (1, 'spring', true);
        INSERT INTO tixbase_event_settings VALUES (1, 'name_scheme', 'given_family');
        INSERT INTO tixbase_order VALUES ('a@example.test', 'p', true, 3.03);
        CREATE TABLE delivery_gizmo (user_id int, kind text);
        INSERT INTO delivery_gizmo VALUES (1, 'NativeDeliveryGizmo');
        INSERT INTO tixbase_condition VALUES (1, 'lupus')";
    let (policy, kept_fields) = draft_from_requests(schema, &[]).await;
    let expected = "admission event_id id key kind slug status tax_value user_id";
    assert_eq!(kept_fields.join(" "), expected, "{policy}");
    // A setting can be a password, so it is masked. Once somebody keeps it, only words are stored.
    let policy = policy
        .replace("[decision.value]\naction = \"tokenize\"", "[decision.value]\naction = \"keep\"");
    let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(&policy).unwrap());
    let text_type = ColumnType::Text { max_length: None };
    let mut masker =
        masker.create_column_masker("public", "tixbase_event_settings", "value", text_type);
    let is_stored = |value: &str| {
        let mut output = String::new();
        masker.mask_value(value, &mut output).unwrap();
        output == value
    };
    assert_eq!(
        ["given_family", "calendar", "hunter2xq", "483920"].map(is_stored),
        [true, true, false, false]
    );
}
