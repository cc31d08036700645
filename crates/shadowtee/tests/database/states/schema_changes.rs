//! The change log continues across production's ordinary changes of its schema.

use shadowtee_snapshot::Generator;

use super::*;

const SCHEMA: &str = "SET ROLE app;
    CREATE TABLE items (id int PRIMARY KEY, stock int, note text);
    CREATE INDEX by_note ON items (note);
    CREATE TABLE events (id int PRIMARY KEY, label text) PARTITION BY RANGE (id);
    CREATE INDEX by_label ON events (label);
    CREATE TABLE first PARTITION OF events FOR VALUES FROM (0) TO (10);
    CREATE TABLE second PARTITION OF events FOR VALUES FROM (10) TO (20);
    CREATE TABLE drafts (id serial PRIMARY KEY);
    INSERT INTO items VALUES (1, 10, 'soup'); INSERT INTO events VALUES (1, 'a'), (2, 'b'), (11, 'c')";
const POLICY: &str = "table.'*'.keep = ['id', 'stock', 'label', 'item_id']";
/// Each is committed while the follower does not read, so that it finds a later catalog than its stream has.
const CHANGES: [&str; 9] = [
    "CREATE TABLE third PARTITION OF events FOR VALUES FROM (20) TO (30);
     INSERT INTO events VALUES (3, 'd'), (21, 'e')",
    "CREATE INDEX by_stock ON items (stock); DROP INDEX by_note; UPDATE items SET stock = 9",
    "CREATE TYPE size AS ENUM ('small'); CREATE TABLE orders (id serial PRIMARY KEY, item_id int REFERENCES items, size size);
     INSERT INTO orders (item_id) VALUES (1); UPDATE items SET stock = 8",
    "INSERT INTO items VALUES (2, 20, 'Quixote'); ALTER TABLE items ADD buyer text NOT NULL DEFAULT 'Qui' || 'xote';
     ALTER TABLE items ALTER buyer SET DEFAULT 'nobody'; INSERT INTO items VALUES (3, 30, NULL, 'Quixote')",
    "UPDATE items SET stock = 7 WHERE id = 1; ALTER TABLE items DROP note; INSERT INTO items VALUES (4, 40)",
    "ALTER TABLE events ADD weight int; UPDATE events SET label = 'f', weight = 5 WHERE id = 21",
    "INSERT INTO drafts DEFAULT VALUES; DROP TABLE drafts, first",
    "ALTER TABLE events DETACH PARTITION second; INSERT INTO events VALUES (22, 'g')",
    "DROP TABLE second; CREATE TABLE scratch AS SELECT 1 AS id; DROP TABLE scratch",
];
const ROWS_QUERY: &str =
    "SELECT id, stock FROM items ORDER BY id; SELECT id, label FROM events ORDER BY id";
const IDENTIFIER_QUERY: &str = "SELECT system_identifier FROM pg_control_system()";
const SCHEMA_QUERY: &str = "
    SELECT relname, relkind, relowner::regrole, relreplident, relispartition, pg_get_expr(relpartbound, oid)
    FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1;
    SELECT table_name, column_name, data_type, is_nullable, column_default FROM information_schema.columns
    WHERE table_schema = 'public' ORDER BY table_name, ordinal_position;
    SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1, 2;
    SELECT count(*) FROM pg_index WHERE NOT indisvalid;
    TABLE items ORDER BY id; TABLE events ORDER BY id; TABLE orders ORDER BY id";

/// Checks a branch of the first generation after each change, and then the next generation.
async fn check_schema_changes(programs: &Programs, source: Source) {
    let followed = Followed::start(programs, SCHEMA, POLICY).await;
    let image = followed.fixture.open_image(&followed.snapshot).await;
    let mut fixture = StateFixture { followed, image, sandbox_spec: create_sandbox_spec() };
    let server = fixture.start_server(source).await;
    let _hold = server.hold_history(Timestamp(0)).unwrap();
    let executor = fixture.start_executor(&server).await;
    for change in CHANGES {
        let state = fixture.commit_scripts(&server, &[&format!("SET ROLE app; {change}")]).await;
        executor.reset_to(state).await;
        let expected = query_text(&fixture.followed.production, ROWS_QUERY).await;
        assert_eq!(executor.query(ROWS_QUERY).await, expected, "{change}");
    }
    let Followed { fixture, generator, snapshot, .. } = &mut fixture.followed;
    assert!(generator.has_new_schema() && !generator.has_diverged());
    let (next, copy) = (generator.create_snapshot().await, fixture.builder.create_snapshot().await);
    let [first, next, copy] = [
        fixture.start_shadow_on(snapshot).await,
        fixture.start_shadow_on(&next.unwrap()).await,
        fixture.start_shadow_on(&copy.unwrap()).await,
    ];
    assert_eq!(next.query(SCHEMA_QUERY).await, copy.query(SCHEMA_QUERY).await);
    assert_eq!(next.query(IDENTIFIER_QUERY).await, first.query(IDENTIFIER_QUERY).await);
    assert!(!generator.has_new_schema());
    assert_eq!(find_files_containing(fixture.builder.store.directory(), "Quixote").len(), 0);
}

#[tokio::test]
async fn a_branch_follows_them() {
    check_schema_changes(&find_system_programs(), Source::Shared).await;
}

#[tokio::test]
async fn a_private_database_follows_them_on_the_newest_release() {
    check_schema_changes(&find_newest_programs(), Source::Private).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partition_that_is_added_while_the_node_is_stopped_needs_no_generation() {
    let mut followed = Followed::start(&find_system_programs(), SCHEMA, POLICY).await;
    followed.generator.stop().await.unwrap();
    followed.production.batch_execute(CHANGES[0]).await.unwrap();
    followed.generator = Generator::start(followed.fixture.builder.clone()).await.unwrap();
    assert_eq!(followed.read_through_now().await.unwrap()[0].changes.len(), 2);
    assert!(!followed.generator.has_new_schema());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_would_lose_rows_or_values_ends_the_log() {
    let mut followed = Followed::start(&find_system_programs(), SCHEMA, POLICY).await;
    for change in [
        "ALTER TABLE items RENAME note TO remark; UPDATE items SET stock = 1",
        "ALTER TABLE items ADD code float DEFAULT random()",
        "BEGIN; CREATE TABLE reused (id int PRIMARY KEY); INSERT INTO reused VALUES (1); COMMIT;
         DROP TABLE reused; CREATE TABLE reused (id int PRIMARY KEY)",
    ] {
        followed.production.batch_execute(change).await.unwrap();
        assert_eq!(followed.read_through_now().await, None, "{change}");
        crate::divergence::reload_follower(&mut followed).await;
    }

    // No generation has the new table, so only the next one needs a reload.
    let change =
        "SET ROLE app; CREATE TABLE staged (id int PRIMARY KEY); INSERT INTO staged VALUES (1);
        ALTER TABLE staged RENAME TO final";
    assert_eq!(followed.commit(change).await, []);
    crate::divergence::reload_follower(&mut followed).await;
    let shadow = followed.fixture.start_shadow_on(&followed.snapshot).await;
    assert_eq!(shadow.query("TABLE final").await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_is_filled_under_a_dropped_name_and_renamed_keeps_its_rows() {
    let mut followed = Followed::start(&find_system_programs(), SCHEMA, POLICY).await;
    for (index, separator) in ["", "COMMIT; BEGIN;"].into_iter().enumerate() {
        let staging = "SET ROLE app; CREATE TABLE staged (id int PRIMARY KEY); INSERT INTO staged VALUES (1);";
        assert_eq!(followed.commit(&format!("{staging} DROP TABLE staged")).await, []);
        let change = format!(
            "BEGIN; {staging} {separator} ALTER TABLE staged RENAME TO final_{index}; COMMIT"
        );
        assert_eq!(followed.commit(&change).await, []);
        crate::divergence::reload_follower(&mut followed).await;
        let shadow = followed.fixture.start_shadow_on(&followed.snapshot).await;
        assert_eq!(shadow.query(&format!("TABLE final_{index}")).await, "1", "{change}");
    }
}
