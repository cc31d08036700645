//! What `setup` and `calibrate` read from production's tables, and which columns they would keep.

use shadowtee_audit::{DatabaseSample, FindingKind, check_policy, list_candidates, suggest_policy};
use shadowtee_config::DatabaseConfig;
use shadowtee_masking::{Action, ColumnType, Key, Masker, Policy};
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
