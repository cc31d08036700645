//! The change stream reports exactly what a service commits.

use std::time::Duration;

use shadowtee_capture::RowChange;
use shadowtee_database::{ChangeStream, ConnectionCount, Programs};
use shadowtee_sandbox::ProcessSpec;

use crate::fixture::*;

const SCHEMA: &str = r#"
SET ROLE app;
CREATE DOMAIN flag AS bool;
CREATE TABLE carts (id serial PRIMARY KEY, is_open flag, note text);
ALTER TABLE carts ALTER note SET STORAGE EXTERNAL;
CREATE TABLE "Odd ]: ""Table" ("a[b]:c" text[], cart_id int REFERENCES carts, bits varbit, at timestamptz);
CREATE TABLE parts (day int PRIMARY KEY) PARTITION BY RANGE (day);
CREATE TABLE parts_low PARTITION OF parts DEFAULT;
CREATE UNLOGGED TABLE cache (key text);
INSERT INTO carts VALUES (1, true, repeat('x ', 5000));
"#;

fn format_change(change: &RowChange) -> String {
    let format_row = |values: &[Option<String>]| {
        let values = values.iter().map(|value| match value.as_deref() {
            Some(text) if text.len() > 100 => format!("<{}>", text.len()),
            text => text.unwrap_or("NULL").into(),
        });
        values.collect::<Vec<_>>().join("|")
    };
    let RowChange { table, operation, old_values, new_values } = change;
    format!(
        "{operation:?} {} ({}) ({})",
        table.name,
        format_row(old_values),
        format_row(new_values)
    )
}

/// Returns one string for each transaction.
async fn read_transactions(stream: &mut ChangeStream) -> Vec<String> {
    let batch = stream.read_committed().await.unwrap();
    assert!(batch.is_caught_up);
    let transactions = batch.transactions.iter();
    transactions
        .map(|transaction| {
            transaction.changes.iter().map(format_change).collect::<Vec<_>>().join("; ")
        })
        .collect()
}

async fn check_decoding(programs: &Programs) {
    let fixture = Fixture::create_with_programs(programs, SCHEMA, KEEP_ALL_POLICY).await;
    let shadow = fixture.start_shadow().await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let (client, open_client) = (shadow.connect().await, shadow.connect().await);
    open_client.batch_execute("BEGIN; INSERT INTO cache VALUES ('late')").await.unwrap();
    for (statement, expected) in [
        (
            "UPDATE carts SET is_open = false",
            &["Update carts (1|true|<10000>) (1|false|<10000>)"][..],
        ),
        ("BEGIN; DELETE FROM carts; ROLLBACK", &[]),
        (
            r#"INSERT INTO "Odd ]: ""Table" VALUES (ARRAY[E'it''s\n new-tuple: x'], NULL, '101', '2027-01-01 09:00+09');
               SAVEPOINT s; DELETE FROM carts; ROLLBACK TO s; DELETE FROM "Odd ]: ""Table"; COMMIT"#,
            &[
                "Insert Odd ]: \"Table () ({\"it's\n new-tuple: x\"}|NULL|101|2027-01-01 00:00:00+00); \
               Delete Odd ]: \"Table ({\"it's\n new-tuple: x\"}|NULL|101|2027-01-01 00:00:00+00) ()",
            ],
        ),
        (
            "SET LOCAL synchronous_commit = off; INSERT INTO parts VALUES (5); TRUNCATE parts",
            &["Insert parts () (5); Truncate parts () ()"],
        ),
        ("TRUNCATE parts_low", &["Truncate parts_low () ()"]),
        (
            "CREATE TABLE added (a int); INSERT INTO added VALUES (NULL); UPDATE added SET a = 1;
             ALTER TABLE added ADD b text DEFAULT 'null'; UPDATE added SET a = 2",
            &["Insert added () (NULL); Update added (NULL) (1); Update added (1|null) (2|null)"],
        ),
        (
            "CREATE UNLOGGED TABLE counters (a int); INSERT INTO counters VALUES (1);
             ALTER TABLE added SET UNLOGGED; DELETE FROM added",
            &["Insert counters () (1); Delete added (2|null) ()"],
        ),
        (
            "CREATE TABLE files (content oid); INSERT INTO files VALUES (NULL);
             UPDATE files SET content = lo_from_bytea(90001, 'a')",
            &["Insert files () (NULL); Omitted pg_largeobject () (); Update files (NULL) (90001)"],
        ),
        ("SELECT lo_put(90001, 1, 'b')", &["Omitted pg_largeobject () ()"]),
        ("SELECT lowrite(lo_open(90001, 131072), 'c')", &["Omitted pg_largeobject () ()"]),
        ("SELECT lo_get(90001)", &[]),
        ("UPDATE files SET content = content", &["Update files (90001) (90001)"]),
        ("CREATE TABLE brief AS SELECT 1 AS a; DROP TABLE brief", &["Insert brief () (1)"]),
    ] {
        client.batch_execute(&format!("BEGIN; {statement}; COMMIT")).await.unwrap();
        assert_eq!(read_transactions(&mut stream).await, expected, "{statement}");
    }

    open_client.batch_execute(r#"INSERT INTO carts DEFAULT VALUES; INSERT INTO "Odd ]: ""Table" DEFAULT VALUES; COMMIT"#).await.unwrap();
    let batch = stream.read_committed().await.unwrap();
    let [transaction] = &batch.transactions[..] else { panic!("{batch:?}") };
    assert!(batch.is_caught_up);
    let columns = transaction.changes.iter().flat_map(|change| &change.table.columns);
    let columns: Vec<_> = columns
        .map(|column| {
            (&*column.type_name, column.is_key, column.is_foreign_key, column.is_generated)
        })
        .collect();
    assert_eq!(
        columns[..6],
        [
            ("text", false, false, false),
            ("integer", true, false, true),
            ("boolean", false, false, false),
            ("text", false, false, false),
            ("text[]", false, false, false),
            ("integer", false, true, false),
        ]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn decodes_changes_on_the_system_release() {
    check_decoding(&find_system_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn decodes_changes_on_the_newest_release() {
    check_decoding(&find_newest_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn decodes_changes_of_a_database_that_is_not_utf8() {
    for (encoding, [first, second]) in [("LATIN1", ["é", "è"]), ("SQL_ASCII", [r"\xe9", r"\xe8"])]
    {
        let script = format!(
            "UPDATE pg_database SET encoding = pg_char_to_encoding('{encoding}'), datcollate = 'C',
             datctype = 'C' WHERE datname = 'shop'"
        );
        let fixture = Fixture::create(&script, KEEP_ALL_POLICY).await;
        fixture.production.execute("SET ROLE app; CREATE TABLE cafés (name text)").await;
        let shadow = fixture.start_shadow().await;
        assert_eq!(shadow.query("SHOW server_encoding").await, encoding);
        let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
        shadow.query(r"INSERT INTO cafés VALUES (E'\xe9'), (E'\xe8')").await;
        let expected = format!("Insert cafés () ({first}); Insert cafés () ({second})");
        assert_eq!(read_transactions(&mut stream).await, [expected]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_and_oversized_reads_lose_nothing_uncounted() {
    let fixture = Fixture::create(SCHEMA, KEEP_ALL_POLICY).await;
    let mut shadow = fixture.start_shadow().await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let client = shadow.connect().await;
    let mut days = Vec::new();
    for day in 0..300 {
        client.execute("INSERT INTO parts VALUES ($1)", &[&day]).await.unwrap();
        let mut read = Box::pin(stream.read_committed());
        for _ in 0..day % 20 {
            if let std::task::Poll::Ready(batch) = futures::poll!(&mut read) {
                days.extend(batch.unwrap().transactions);
                break;
            }
            std::thread::sleep(Duration::from_micros(50));
        }
    }
    days.extend(stream.read_committed().await.unwrap().transactions);
    let days = days.iter().map(|transaction| transaction.changes[0].new_values[0].clone().unwrap());
    assert!(days.eq((0..300).map(|day| day.to_string())));

    client
        .batch_execute("INSERT INTO cache SELECT repeat('x', 1 << 20) FROM generate_series(1, 20)")
        .await
        .unwrap();
    client.batch_execute("DELETE FROM parts WHERE day = 0").await.unwrap();
    let batch = stream.read_committed().await.unwrap();
    let [transaction] = &batch.transactions[..] else { panic!() };
    let mut expected_changes = vec!["Insert cache () (<1048576>)"; 16];
    expected_changes.push("Omitted cache () ()");
    assert_eq!(Vec::from_iter(transaction.changes.iter().map(format_change)), expected_changes);
    assert!(!batch.is_caught_up);
    assert_eq!(read_transactions(&mut stream).await, ["Delete parts (0) ()"]);

    // A full lock table is no failure of the host.
    let statement =
        "SELECT count(pg_advisory_xact_lock(n)::text) FROM generate_series(1, 5000000) n";
    assert_contains(
        &format!("{:?}", client.batch_execute(statement).await),
        "out of shared memory",
    );
    // The server sends the error before it releases the locks.
    query_text(&client, "SELECT").await;
    stream.read_committed().await.unwrap();

    // A crashed backend ends the server, and the stream says so.
    let superuser = shadow.connect_as("postgres").await.unwrap();
    superuser.batch_execute("COPY (SELECT) TO PROGRAM 'kill -9 $PPID'").await.unwrap_err();
    assert_contains(&shadow.database.wait_for_exit().await.to_string(), "terminated by signal 9");
    stream.read_committed().await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn accepts_productions_connection_url_with_tls() {
    let fixture = Fixture::create(SCHEMA, KEEP_ALL_POLICY).await;
    let shadow = fixture.start_shadow().await;
    let run_psql = async |role: &str| {
        let psql = fixture.production.programs.get_path("psql").display().to_string();
        let url = format!(
            "postgresql://{role}:wrong@{DATABASE_ADDRESS}/shop?sslmode=verify-full&sslrootcert={}",
            shadowtee_sandbox::CA_CERTIFICATE_PATH
        );
        let command = vec![psql, url, "--quiet".into(), "--command=DELETE FROM carts".into()];
        let process =
            shadow.sandbox.spawn_process(ProcessSpec { command, ..ProcessSpec::default() }).await;
        process.unwrap().wait().await.unwrap().success()
    };
    assert!(!run_psql(shadowtee_database::ADMIN_ROLE).await);
    assert!(run_psql("app").await);
    let counts = wait_until_ok(async || {
        Some(shadow.database.take_connection_counts())
            .filter(|counts| !counts.is_empty())
            .ok_or("no connection".into())
    })
    .await;
    assert_eq!(counts, [ConnectionCount { role: "app".into(), database: "shop".into(), count: 1 }]);
    assert_eq!(shadow.query("SELECT count(*) FROM carts").await, "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn fails_after_the_host_has_made_a_statement_fail() {
    let fixture = Fixture::create(SCHEMA, KEEP_ALL_POLICY).await;
    let snapshot = fixture.builder.create_snapshot().await.unwrap();
    for (statement, expected) in [
        ("COPY (SELECT repeat('x', 100000)) TO '/dev/full'", "No space left on device"),
        ("INSERT INTO parts VALUES (1)", "file \"base/"),
    ] {
        let shadow = fixture.start_shadow_on(&snapshot).await;
        let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
        let client = shadow.connect_as("postgres").await.unwrap();
        // The service's own errors say nothing about the host, whatever they quote.
        for own_error in
            ["INSERT INTO carts VALUES (1)", "SELECT (repeat('x', 5000) || E'\\n53100| a')::int"]
        {
            client.batch_execute(own_error).await.unwrap_err();
        }
        stream.read_committed().await.unwrap();
        std::fs::remove_dir_all(shadow.directory.join("overlay")).unwrap();
        client.batch_execute(statement).await.unwrap_err();
        for _ in 0..2 {
            assert_contains(&stream.read_committed().await.unwrap_err().to_string(), expected);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_is_built_concurrently_while_nobody_reads_the_stream() {
    // A column's default makes the WAL sender take a snapshot, for which the index waits.
    let script = "SET ROLE app; CREATE TABLE items (id serial, note text);
        INSERT INTO items SELECT id, repeat('x', 500) FROM generate_series(1, 3000) id";
    let fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    let shadow = fixture.start_shadow().await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    for _ in 0..2 {
        shadow.query("UPDATE items SET id = -id").await;
        shadow.query("SELECT pg_sleep(0.05)").await;
        let create = shadow.query("CREATE INDEX CONCURRENTLY ON items (id)");
        tokio::time::timeout(std::time::Duration::from_secs(30), create)
            .await
            .expect("it deadlocked");
        let rows = crate::row_writer::read_rows(&mut stream).await;
        assert_eq!(rows.len(), 3000);
    }
}

#[tokio::test]
async fn only_a_value_that_its_sequence_produced_is_marked_as_one() {
    let schema = "SET ROLE app; CREATE TABLE wallets (id bigint GENERATED BY DEFAULT AS IDENTITY, \
                  number serial)";
    let fixture = Fixture::create(schema, KEEP_ALL_POLICY).await;
    let shadow = fixture.start_shadow().await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let client = shadow.connect().await;
    for (values, expected) in [
        ("7100, 7600", [false, false]),
        ("DEFAULT, DEFAULT", [true, true]),
        ("DEFAULT, 7600", [true, false]),
        (
            "5000000000, nextval('wallets_number_seq') * 0 + nextval('wallets_number_seq')",
            [false, true],
        ),
    ] {
        client.batch_execute(&format!("INSERT INTO wallets VALUES ({values})")).await.unwrap();
        let batch = stream.read_committed().await.unwrap();
        let columns = &batch.transactions[0].changes[0].table.columns;
        assert_eq!([0, 1].map(|index| columns[index].is_sequence_value), expected, "{values}");
    }
}

async fn check_events(programs: &Programs) {
    let script = "SET ROLE app; CREATE MATERIALIZED VIEW totals AS SELECT 1 AS id; CREATE UNIQUE INDEX ON totals (id);
        CREATE SEQUENCE numbers";
    let fixture = Fixture::create_with_programs(programs, script, KEEP_ALL_POLICY).await;
    let shadow = fixture.start_shadow().await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let client = shadow.connect().await;
    let checksum = client.query_one("SELECT md5(hashtextextended('(1)', 0)::text)", &[]).await;
    let refresh = format!("refresh public.totals {}", checksum.unwrap().get::<_, &str>(0));
    for (statement, expected) in [
        (
            "SELECT pg_notify('paid', id) FROM unnest('{7,7,8}'::text[]) id",
            &["notify paid 7", "notify paid 8"][..],
        ),
        ("BEGIN; NOTIFY lost; SELECT pg_notify('lost', NULL); ROLLBACK", &[]),
        ("NOTIFY shipped, '7'", &["notify shipped 7"]),
        ("SELECT pg_notify('shipped', '8')", &["notify shipped 8"]),
        (
            r#"NOTIFY shipped, '9'; NOTIFY "New One"; SELECT pg_notify('shipped', '10')"#,
            &["notify shipped 10", "notify shipped 9", "notify New One "],
        ),
        ("SELECT setval('numbers', 40)", &["setval public.numbers 41"]),
        ("BEGIN; SELECT setval('numbers', 41, false); ROLLBACK", &["setval public.numbers 41"]),
        ("SELECT nextval('numbers')", &[]),
        ("SELECT pg_logical_emit_message(true, 'outbox', text 'a')", &["message outbox a"]),
        ("SELECT pg_logical_emit_message(false, 'outbox', text 'b')", &["message outbox b"]),
        ("REFRESH MATERIALIZED VIEW totals", &[&refresh]),
        ("REFRESH MATERIALIZED VIEW CONCURRENTLY totals", &[&refresh]),
        ("REFRESH MATERIALIZED VIEW totals WITH NO DATA", &["refresh public.totals unpopulated"]),
    ] {
        query_text(&client, statement).await;
        let batch = stream.read_committed().await.unwrap();
        let events = batch.events.iter().map(|event| {
            format!(
                "{} {} {}",
                event.operation,
                event.target,
                event.payload.as_deref().unwrap_or("-")
            )
        });
        assert_eq!(Vec::from_iter(events), expected, "{statement}");
        assert_eq!(batch.transactions, [], "{statement}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_notifications_messages_and_refreshes_on_the_system_release() {
    check_events(&find_system_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_notifications_messages_and_refreshes_on_the_newest_release() {
    check_events(&find_newest_programs()).await;
}
