//! A snapshot is consistent, and is either complete or absent.

use std::fs;
use std::sync::Arc;
use std::time::SystemTime;

use shadowtee_database::Snapshot;
use shadowtee_snapshot::Source;
use tokio_util::sync::CancellationToken;

use crate::fixture::*;

/// `accounts` has one row on each page, and enough pages for two parts.
const BANK: &str = "
    SET ROLE app;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, padding text) WITH (fillfactor = 10);
    INSERT INTO accounts SELECT id, 0, repeat('x', 500) FROM generate_series(1, 17000) id;
    CREATE TABLE transfers (amount int)";
const PEOPLE: &str = "
    SET ROLE app;
    CREATE TABLE people (id serial PRIMARY KEY, country text CHECK (country IN ('Scotland')));
    INSERT INTO people (country) VALUES ('Scotland');
    CREATE TABLE audit (entry text);
    INSERT INTO audit VALUES ('created')";

/// Makes production run `script` after the transaction snapshot is taken and before any row is read.
async fn execute_during_snapshot(fixture: &mut Fixture, script: &'static str) {
    let client = Arc::new(fixture.production.connect().await);
    fixture.builder.clock = Arc::new(move || {
        let client = client.clone();
        Box::pin(async move {
            client.batch_execute(script).await.unwrap();
            Ok(SystemTime::now().into())
        })
    });
}

async fn get_snapshot_error(fixture: &Fixture) -> String {
    let error = fixture.builder.create_snapshot().await.unwrap_err().to_string();
    assert_eq!(fs::read_dir(fixture.builder.store.directory()).into_iter().flatten().count(), 0);
    error
}

#[tokio::test(flavor = "multi_thread")]
async fn is_consistent_across_streams_on_a_primary_and_a_standby() {
    let mut fixture = Fixture::create(BANK, KEEP_ALL_POLICY).await;
    let standby = fixture.production.start_standby().await;
    let (client, stop) = (fixture.production.connect().await, CancellationToken::new());
    let transfer = "UPDATE accounts SET balance = balance - 1 WHERE id = 1;
                    UPDATE accounts SET balance = balance + 1 WHERE id = 17000;
                    INSERT INTO transfers VALUES (1)";
    let write = async {
        while !stop.is_cancelled() {
            client.batch_execute(transfer).await.unwrap();
        }
    };
    let check_snapshots = async {
        let mut previous_count = 0;
        for source_url in [standby.format_url("reader"), fixture.production.format_url("reader")] {
            fixture.builder.config.source_url = Some(source_url);
            let shadow = fixture.start_shadow().await;
            let count: u64 = shadow.query("SELECT count(*) FROM transfers").await.parse().unwrap();
            let totals =
                shadow.query("SELECT count(*), sum(balance), max(balance) FROM accounts").await;
            assert_eq!(totals, format!("17000|0|{count}"));
            assert!(count > previous_count);
            let ids =
                shadow.query("SELECT id FROM accounts WHERE id % 17000 > 1 ORDER BY ctid").await;
            assert!(
                ids.lines().map(|id| id.parse::<u32>().unwrap()).is_sorted(),
                "the rows are reordered"
            );
            previous_count = count;
            assert_eq!(fixture.builder.progress.get_report().row_count, 17000 + count);
        }
        stop.cancel();
    };
    tokio::join!(write, check_snapshots);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_what_would_make_it_wrong_and_leaves_nothing() {
    let mut fixture = Fixture::create(PEOPLE, "table.people.keep = ['id']").await;
    let error = get_snapshot_error(&fixture).await;
    assert_contains(
        &error,
        "cannot copy public.people: new row for relation \"people\" violates check constraint",
    );
    assert!(!error.contains("Scotland"));

    fixture.builder.config.snapshot.empty_tables = vec!["public.peple".into()];
    assert_contains(&get_snapshot_error(&fixture).await, "empty_tables has \"public.peple\"");
    fixture.builder.config.snapshot.empty_tables = vec!["people".into()];
    fixture.builder.config.snapshot.continued_sequences = vec!["public.*".into()];
    execute_during_snapshot(&mut fixture, "TRUNCATE audit; INSERT INTO audit VALUES ('truncated')")
        .await;
    assert_contains(
        &get_snapshot_error(&fixture).await,
        "cannot copy public.audit: production truncated",
    );

    execute_during_snapshot(
        &mut fixture,
        "ALTER ROLE reader NOBYPASSRLS; ALTER TABLE audit ENABLE ROW LEVEL SECURITY",
    )
    .await;
    assert_contains(&get_snapshot_error(&fixture).await, "would be affected by row-level security");

    execute_during_snapshot(
        &mut fixture,
        "ALTER ROLE reader BYPASSRLS; INSERT INTO audit VALUES ('late')",
    )
    .await;
    let query = "SELECT (SELECT count(*) FROM people), (SELECT count(*) FROM audit), nextval('people_id_seq')";
    assert_eq!(fixture.start_shadow().await.query(query).await, "0|1|2");
}

#[tokio::test(flavor = "multi_thread")]
async fn cannot_write_to_production_even_as_its_superuser() {
    let mut fixture = Fixture::create(PEOPLE, "").await;
    fixture.builder.config.source_url = Some(fixture.production.format_url("postgres"));
    let client = Source::new(&fixture.builder.config).unwrap().connect().await.unwrap();
    let error = client.batch_execute("DELETE FROM public.audit").await.unwrap_err();
    assert_contains(&format!("{error:?}"), "read-only transaction");
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_schema_code_only_in_a_sandbox() {
    let host_file = tempfile::NamedTempFile::new_in("/tmp").unwrap();
    let script = format!(
        "CREATE FUNCTION sees_host() RETURNS bool IMMUTABLE LANGUAGE sql
             AS $$ SELECT (pg_stat_file('{}', true)).size IS NOT NULL $$;
         CREATE TABLE loaded (sees_host bool GENERATED ALWAYS AS (public.sees_host()) STORED);
         INSERT INTO loaded DEFAULT VALUES;
         CREATE MATERIALIZED VIEW refreshed AS SELECT sees_host();
         GRANT SELECT ON loaded, refreshed TO app",
        host_file.path().display()
    );
    let fixture = Fixture::create(&script, "").await;
    let query = "SELECT * FROM loaded, refreshed";
    assert_eq!(query_text(&fixture.production.connect().await, query).await, "t|t");
    assert_eq!(fixture.start_shadow().await.query(query).await, "f|f");
}

#[tokio::test(flavor = "multi_thread")]
async fn detects_every_kind_of_damage() {
    let fixture = Fixture::create(PEOPLE, KEEP_ALL_POLICY).await;
    let snapshot = fixture.builder.create_snapshot().await.unwrap();
    let open = || Snapshot::open(snapshot.directory());
    let path = snapshot.get_data_directory().join("global/pg_control");
    let mut content = fs::read(&path).unwrap();
    content[100] ^= 1;
    fs::write(&path, &content).unwrap();
    assert_contains(
        &open().unwrap().verify().unwrap_err().to_string(),
        "global/pg_control differs from its manifest",
    );
    fs::write(&path, &content[1..]).unwrap();
    assert_contains(
        &open().unwrap_err().to_string(),
        "global/pg_control differs from its manifest",
    );
    fs::remove_file(&path).unwrap();
    assert_contains(&open().unwrap_err().to_string(), "cannot read global/pg_control");
    let manifest_path = snapshot.directory().join("manifest.json");
    fs::write(&manifest_path, fs::read_to_string(&manifest_path).unwrap().replace("shop", "shoq"))
        .unwrap();
    assert_contains(
        &open().unwrap_err().to_string(),
        "its manifest does not match the checksum in its name",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn verifies_productions_certificate_as_sslmode_says() {
    let mut fixture = Fixture::create(PEOPLE, KEEP_ALL_POLICY).await;
    let (url, directory) =
        (fixture.production.format_url("reader"), fixture.production.get_data_directory());
    let connect = async |parameters: &str| {
        let source_url = Some(format!("{url}?{parameters}"));
        let config = shadowtee_config::DatabaseConfig { source_url, ..Default::default() };
        let client = Source::new(&config)?.connect().await?;
        anyhow::Ok(
            query_text(&client, "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()").await,
        )
    };
    assert_eq!(connect("sslmode=prefer").await.unwrap(), "f");
    connect("sslrootcert=system").await.unwrap_err();
    assert_contains(
        &connect("sslmode=require").await.unwrap_err().to_string(),
        "does not offer TLS",
    );

    let owner = shadowtee_database::get_file_owner();
    let install_certificate = |file_name: &str, host: String| {
        let identity = rcgen::generate_simple_self_signed([host]).unwrap();
        let path = directory.join(file_name);
        fs::write(&path, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
        fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
        std::os::unix::fs::chown(&path, Some(owner.uid), Some(owner.gid)).unwrap();
        path.display().to_string()
    };
    let misnamed = install_certificate("misnamed.pem", "other.test".into());
    let correct = install_certificate("correct.pem", fixture.production.address.ip().to_string());
    let use_certificate = async |path: &str| {
        for (name, value) in [("ssl_cert_file", path), ("ssl_key_file", path), ("ssl", "on")] {
            fixture.production.set_parameter(name, value).await;
        }
    };
    use_certificate(&misnamed).await;
    assert_eq!(connect("sslmode=disable").await.unwrap(), "f");
    assert_eq!(connect("sslmode=require").await.unwrap(), "t");
    assert_eq!(connect(&format!("sslmode=verify-ca&sslrootcert={misnamed}")).await.unwrap(), "t");
    assert_contains(
        &connect(&format!("sslmode=verify-full&sslrootcert={misnamed}"))
            .await
            .unwrap_err()
            .to_string(),
        "not valid for name",
    );
    assert_contains(
        &connect(&format!("sslmode=require&sslrootcert={correct}")).await.unwrap_err().to_string(),
        "invalid peer certificate",
    );
    assert_contains(
        &connect("sslmode=verify-full").await.unwrap_err().to_string(),
        "needs the parameter sslrootcert",
    );
    use_certificate(&correct).await;
    fixture.builder.config.source_url =
        Some(format!("{url}?sslmode=verify-full&sslrootcert={correct}"));
    assert_eq!(fixture.start_shadow().await.query("SELECT country FROM people").await, "Scotland");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_is_lost_once_a_shadow_database_has_read_a_corrupt_page() {
    let fixture = Fixture::create("SET ROLE app; CREATE TABLE items AS SELECT 1 AS id", "").await;
    let snapshot = fixture.builder.create_snapshot().await.unwrap();
    let (store, generation) = (&fixture.builder.store, snapshot.to_generation(None));
    let path = fixture
        .start_shadow_on(&snapshot)
        .await
        .query("SELECT pg_relation_filepath('items')")
        .await;
    let path = snapshot.get_data_directory().join(path);
    let content = std::fs::read(&path).unwrap();
    std::fs::write(&path, [&content[..8000], &[0x55; 192]].concat()).unwrap();

    let shadow = fixture.start_shadow_on(&store.get_snapshot(&generation).await.unwrap()).await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    shadow.connect().await.batch_execute("TABLE items").await.unwrap_err();
    stream.read_committed().await.unwrap_err();
    shadow.database.discard().await;
    assert!(store.get_snapshot(&generation).await.unwrap_err().is_snapshot_lost());
    std::fs::write(&path, content).unwrap();
    store.get_snapshot(&generation).await.unwrap();
}
