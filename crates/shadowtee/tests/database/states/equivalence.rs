//! What a branch and a private database both do.

use shadowtee_capture::{ColumnSchema, ColumnValue, TableSchema};
use shadowtee_state::{Assignment, PatchOperation, StateError};

use super::*;

test_each_source!(
    each_state_has_productions_rows_and_no_earlier_write,
    a_patch_is_read_but_not_reported,
    a_patch_swaps_unique_values_and_sets_an_identity_in_a_schema_with_a_colon,
    an_added_foreign_key_acts_on_productions_changes_but_not_on_a_patch,
    sequences_continue_from_the_offset,
    the_writes_of_a_start_stay_except_where_production_has_written,
    a_migrated_schema_follows_until_it_refuses_a_change,
    states_before_the_oldest_hold_are_skipped,
);

async fn each_state_has_productions_rows_and_no_earlier_write(source: Source) {
    let mut fixture = StateFixture::create(SHOP_SCHEMA).await;
    let server = fixture.start_server(source).await;
    let updates = ["UPDATE items SET stock = stock + 1 WHERE id = 1"; 3];
    assert_eq!(fixture.commit_scripts(&server, &updates).await, 3);
    let (writer, reader) =
        (fixture.start_executor(&server).await, fixture.start_executor(&server).await);
    reader.reset_to(2).await;
    for state in [3, 0, 2, 2, 1] {
        writer.reset_to(state).await;
        assert_eq!(writer.query(STOCK_QUERY).await, (10 + state).to_string());
        writer.query("UPDATE items SET stock = 99 WHERE id = 1; NOTIFY restocked, 'soup'").await;
        assert_eq!(writer.query(STOCK_QUERY).await, "99");
        assert_eq!(reader.query(STOCK_QUERY).await, "12");
        let commits = writer.branch.take_commits().await.unwrap();
        let [row] = &commits.transactions.concat()[..] else { panic!("{commits:?}") };
        assert_eq!(row.old_values[1], Some((10 + state).to_string()));
        let events = Vec::from_iter(commits.events.iter().map(|it| (it.operation, &*it.target)));
        assert_eq!(events, [("notify", "restocked")]);
        assert_eq!(commits.unchanged_states, state..=state);
        assert_eq!([writer.take_rows().await, reader.take_rows().await], [[], []]);
    }
    let unread = BranchSpec { state: 4, ..BranchSpec::default() };
    assert_eq!(writer.branch.reset(&unread).await, Err(StateError::StateUnavailable(4)));
    let counts = server.take_statistics().await.unwrap().connection_counts;
    assert_eq!(counts.iter().map(|it| it.count).sum::<u64>(), 2, "{counts:?}");
}

fn create_table(name: &str, columns: &[&str]) -> Arc<TableSchema> {
    let to_column = |name: &&str| ColumnSchema {
        name: (*name).into(),
        is_key: *name == "id",
        ..Default::default()
    };
    let (schema, columns) = ("public".into(), columns.iter().map(to_column).collect());
    Arc::new(TableSchema { schema, name: name.into(), columns, ..TableSchema::default() })
}

fn to_values(texts: &[&str]) -> Vec<ColumnValue> {
    texts.iter().map(|text| Some((*text).into())).collect()
}

async fn a_patch_is_read_but_not_reported(source: Source) {
    let mut fixture = StateFixture::create(SHOP_SCHEMA).await;
    let trigger = "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE; END';
        CREATE TRIGGER added BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION refuse()";
    fixture.migrate_image(trigger).await;
    let executor = fixture.start_executor(&fixture.start_server(source).await).await;
    let (items, visits) =
        (create_table("items", &["id", "stock", "note"]), create_table("visits", &["path"]));
    let upsert = |texts| PatchOperation::Upsert { table: items.clone(), values: to_values(texts) };
    let update = |id, assignments| PatchOperation::Update {
        table: items.clone(),
        old_values: to_values(&[id, "0", ""]),
        assignments,
    };
    let replace = |expected: &str| {
        (2, Assignment::Replace { expected: Some(expected.into()), value: Some("replaced".into()) })
    };
    let patch = vec![
        upsert(&["2", "21", "toast"]),
        upsert(&["3", "30", "tea"]),
        update("1", vec![(1, Assignment::Increment("-4".into())), replace("soup")]),
        update("2", vec![replace("bread")]),
        update("3", vec![(2, Assignment::Value(None))]),
        update("404", vec![(2, Assignment::Value(None))]),
        PatchOperation::Delete { table: items.clone(), old_values: to_values(&["404", "0", ""]) },
        PatchOperation::Delete { table: visits.clone(), old_values: to_values(&["/"]) },
        PatchOperation::Upsert { table: visits, values: to_values(&["/cart"]) },
    ];
    let dump = "SELECT * FROM items ORDER BY 1; SELECT * FROM visits ORDER BY 1";
    for _ in 0..2 {
        let spec = BranchSpec { patch: patch.clone(), ..BranchSpec::default() };
        executor.branch.reset(&spec).await.unwrap();
        assert_eq!(executor.query(dump).await, "1|6|replaced\n2|21|toast\n3|30|NULL\n/\n/cart");
        assert_eq!(executor.take_rows().await, []);
    }
    let patch = vec![upsert(&["5", "1", ""]), upsert(&["6", "-1", ""])];
    let result = executor.branch.reset(&BranchSpec { patch, ..BranchSpec::default() }).await;
    assert!(matches!(result, Err(StateError::PatchRefused(_))), "{result:?}");
    executor.reset_to(0).await;
    assert_eq!(executor.query(dump).await, "1|10|soup\n2|20|bread\n/\n/");
}

async fn a_patch_swaps_unique_values_and_sets_an_identity_in_a_schema_with_a_colon(source: Source) {
    let mut fixture = StateFixture::create(SHOP_SCHEMA).await;
    let migration = r#"CREATE SCHEMA "shop:v2";
        CREATE TABLE "shop:v2".slots (id int PRIMARY KEY, rank int UNIQUE, target text DEFAULT 'a "b"',
            number int GENERATED ALWAYS AS IDENTITY, doubled int GENERATED ALWAYS AS (rank * 2) STORED);
        INSERT INTO "shop:v2".slots VALUES (1, 1), (2, 2)"#;
    fixture.migrate_image(migration).await;
    let executor = fixture.start_executor(&fixture.start_server(source).await).await;
    let mut table = create_table("slots", &["id", "rank", "number"]);
    Arc::make_mut(&mut table).schema = "shop:v2".into();
    let update = |id, index, value: &str| PatchOperation::Update {
        table: table.clone(),
        old_values: to_values(&[id, "0", "0"]),
        assignments: vec![(index, Assignment::Value(Some(value.into())))],
    };
    let upsert = |texts| PatchOperation::Upsert { table: table.clone(), values: to_values(texts) };
    let swap = vec![update("1", 1, "2"), update("2", 1, "1")];
    let further = [upsert(&["3", "3", "7"]), update("3", 2, "8"), update("1", 2, "9")];
    let dump = r#"SELECT id, rank, number, doubled FROM "shop:v2".slots WHERE target = 'a "b"' ORDER BY 1"#;
    for (patch, expected) in [
        (swap.clone(), "1|2|1|4\n2|1|2|2"),
        ([&swap[..], &further].concat(), "1|2|9|4\n2|1|2|2\n3|3|8|6"),
        (vec![upsert(&["2", "5", "6"])], "1|1|1|2\n2|5|6|10"),
    ] {
        executor.branch.reset(&BranchSpec { patch, ..BranchSpec::default() }).await.unwrap();
        assert_eq!(executor.query(dump).await, expected);
    }
    let spec = BranchSpec { patch: swap[..1].into(), ..BranchSpec::default() };
    let result = executor.branch.reset(&spec).await;
    assert!(matches!(result, Err(StateError::PatchRefused(_))), "{result:?}");
}

async fn an_added_foreign_key_acts_on_productions_changes_but_not_on_a_patch(source: Source) {
    let mut fixture = StateFixture::create(SHOP_SCHEMA).await;
    let migration = "CREATE TABLE tags (id int PRIMARY KEY,
            owner_id int REFERENCES items ON DELETE CASCADE ON UPDATE CASCADE,
            other_id int REFERENCES items ON DELETE SET NULL ON UPDATE SET NULL);
        INSERT INTO tags VALUES (1, 1, 2), (2, 2, 1)";
    fixture.migrate_image(migration).await;
    let server = fixture.start_server(source).await;
    let scripts = [
        "UPDATE items SET stock = 3",
        "UPDATE items SET id = 5 WHERE id = 1",
        "DELETE FROM items WHERE id = 2",
    ];
    fixture.commit_scripts(&server, &scripts).await;
    let (executor, dump) = (fixture.start_executor(&server).await, "SELECT * FROM tags ORDER BY 1");
    for (state, expected) in [(2, "1|5|2\n2|2|NULL"), (3, "1|5|NULL"), (1, "1|1|2\n2|2|1")] {
        executor.reset_to(state).await;
        assert_eq!(executor.query(dump).await, expected, "state {state}");
    }
    let (table, old_values) = (create_table("items", &["id"]), to_values(&["2"]));
    let patch = vec![PatchOperation::Delete { table, old_values }];
    executor.branch.reset(&BranchSpec { patch, ..BranchSpec::default() }).await.unwrap();
    assert_eq!(executor.query(dump).await, "1|1|2\n2|2|1");
}

async fn sequences_continue_from_the_offset(source: Source) {
    let fixture = StateFixture::create(SHOP_SCHEMA).await;
    let executor = fixture.start_executor(&fixture.start_server(source).await).await;
    let mut first_ids = Vec::new();
    for sequence_offset in [0, 500, 0] {
        executor.branch.reset(&BranchSpec { sequence_offset, ..Default::default() }).await.unwrap();
        executor.query("INSERT INTO orders VALUES (DEFAULT, 1), (DEFAULT, 1), (7, 1)").await;
        let commits = executor.branch.take_commits().await.unwrap();
        assert_eq!(commits.drawn_sequence_count, 2);
        let rows = commits.transactions.concat();
        let flags = Vec::from_iter(rows.iter().map(|row| row.table.columns[0].is_sequence_value));
        assert_eq!(flags, [true, true, false]);
        first_ids.push(rows[0].new_values[0].as_ref().unwrap().parse::<i64>().unwrap());
    }
    assert!(first_ids[0] >= 1_000_000_000, "{first_ids:?}");
    assert_eq!(first_ids[1..], [first_ids[0] + 500, first_ids[0]]);
}

async fn the_writes_of_a_start_stay_except_where_production_has_written(source: Source) {
    let mut fixture = StateFixture::create(SHOP_SCHEMA).await;
    let server = fixture.start_server(source).await;
    let executor = fixture.start_executor(&server).await;
    executor.branch.begin_startup().await.unwrap();
    let startup = "INSERT INTO items VALUES (3, 30, 'own'); DELETE FROM items WHERE id = 2;
        UPDATE items SET stock = 0, note = 'own' WHERE id = 1; INSERT INTO orders VALUES (DEFAULT, 1)";
    executor.query(startup).await;
    assert_eq!(executor.take_rows().await.len(), 4);
    let script = "INSERT INTO items VALUES (3, 30, 'tea'); UPDATE items SET stock = stock + 1";
    fixture.commit_scripts(&server, &[script]).await;
    let query = "INSERT INTO orders VALUES (DEFAULT, 1); SELECT count(*) FROM orders; TABLE items ORDER BY 1";
    let initial_rows = "2\n1|0|own\n3|30|own";
    for (state, expected) in
        [(0, initial_rows), (1, "2\n1|11|own\n2|21|bread\n3|31|tea"), (0, initial_rows)]
    {
        executor.reset_to(state).await;
        assert_eq!(executor.query(query).await, expected);
        assert_eq!(executor.take_rows().await.len(), 1);
    }
    executor.branch.begin_startup().await.unwrap();
    executor.reset_to(0).await;
    assert_eq!(executor.query(query).await, "1\n1|10|soup\n2|20|bread");
}

async fn a_migrated_schema_follows_until_it_refuses_a_change(source: Source) {
    let mut fixture = StateFixture::create(SHOP_SCHEMA).await;
    let migration = "ALTER TABLE items ADD tier text DEFAULT 'basic', ADD CHECK (stock < 100);
        CREATE TABLE audit (id serial PRIMARY KEY, item_id int);
        CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO audit (item_id) VALUES (NEW.id); RETURN NULL; END';
        CREATE TRIGGER added AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION record()";
    fixture.migrate_image(migration).await;
    let server = fixture.start_server(source).await;
    let scripts = [
        "INSERT INTO items VALUES (3, 30)",
        "INSERT INTO items VALUES (4, 40)",
        "INSERT INTO items VALUES (5, 500)",
        "INSERT INTO items VALUES (6, 60)",
    ];
    fixture.commit_scripts(&server, &scripts).await;
    let executor = fixture.start_executor(&server).await;
    let result = executor.branch.reset(&BranchSpec { state: 4, ..BranchSpec::default() }).await;
    assert!(matches!(result, Err(StateError::ChangeRefused { index: 2, .. })), "{result:?}");
    let query = "INSERT INTO items VALUES (9, 9, '', 'own');
        SELECT item_id, tier FROM audit JOIN items ON items.id = item_id ORDER BY 1";
    for (state, expected) in [(2, "3|basic\n4|basic\n9|own"), (0, "9|own"), (1, "3|basic\n9|own")] {
        executor.reset_to(state).await;
        assert_eq!(executor.query(query).await, expected);
        assert_eq!(executor.take_rows().await.len(), 2);
    }
}

async fn states_before_the_oldest_hold_are_skipped(source: Source) {
    let mut fixture = StateFixture::create(SHOP_SCHEMA).await;
    let (start_time, update) = (get_time(), "UPDATE items SET stock = stock + 1 WHERE id = 1");
    let updates = format!("DO $$ BEGIN FOR i IN 1..3000 LOOP {update}; COMMIT; END LOOP; END $$");
    fixture.followed.commit(&updates).await;
    let server = fixture.start_server(source).await;
    let hold = server.hold_history(get_time()).unwrap();
    assert_eq!(fixture.commit_scripts(&server, &[update; 2]).await, 3002);
    assert!(server.hold_history(start_time).is_none());
    let executor = fixture.start_executor(&server).await;
    assert_eq!(executor.query(STOCK_QUERY).await, "3010");
    executor.reset_to(3002).await;
    assert_eq!(executor.query(STOCK_QUERY).await, "3012");
    hold.advance(get_time());
    wait_for_first_state(&server, 3002).await;
    let removed = BranchSpec { state: 3001, ..BranchSpec::default() };
    assert_eq!(executor.branch.reset(&removed).await, Err(StateError::StateUnavailable(3001)));
}

#[tokio::test]
async fn a_refused_change_makes_only_its_table_stale() {
    let mut fixture = StateFixture::create(SHOP_SCHEMA).await;
    fixture
        .migrate_image(
            "ALTER TABLE items ADD CHECK (stock < 100); ALTER TABLE visits RENAME TO views",
        )
        .await;
    // The applier keeps no state of this transaction.
    fixture
        .followed
        .commit("INSERT INTO orders VALUES (1, 1); INSERT INTO visits VALUES ('/cart')")
        .await;
    let server = fixture.start_server(Source::Shared).await;
    let _hold = server.hold_history(get_time()).unwrap();
    let scripts = [
        "INSERT INTO items VALUES (3, 30); INSERT INTO visits VALUES ('/')",
        "INSERT INTO orders VALUES (2, 3); INSERT INTO items VALUES (4, 400)",
        "INSERT INTO items VALUES (5, 50); INSERT INTO orders VALUES (3, 5)",
    ];
    assert_eq!(fixture.commit_scripts(&server, &scripts).await, 4);
    let executor = fixture.start_executor(&server).await;
    let query = "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM items)";
    let stale_tables = [("visits", 0, true), ("items", 2, false)];
    for (state, expected, stale_count) in [(4, "3|3", 2), (2, "1|3", 1), (3, "2|3", 2)] {
        executor.reset_to(state).await;
        assert_eq!(executor.query(query).await, expected);
        let actual = executor.branch.list_stale_tables();
        let actual = actual.iter().map(|it| (&*it.table.name, it.index, it.may_have_moved));
        assert_eq!(Vec::from_iter(actual), stale_tables[..stale_count]);
    }
}
