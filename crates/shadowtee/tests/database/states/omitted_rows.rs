//! A branch may omit the unlikely rows of a patch, but no execution notices that without being told.

use shadowtee_state::{Assignment, PatchOperation, UnlikelyRows};

use super::*;

const SCHEMA: &str = "SET ROLE app;
    CREATE TABLE items (id int PRIMARY KEY, note text, code text UNIQUE, label text, status text);
    CREATE INDEX ON items (lower(label));
    CREATE INDEX ON items (id) WHERE status = 'patched';
    INSERT INTO items SELECT id, 'stored', id, 'stored', 'stored' FROM generate_series(1, 100) AS id;
    CREATE TABLE sums (id int PRIMARY KEY, part int, total int GENERATED ALWAYS AS (part + 1) STORED UNIQUE);
    INSERT INTO sums VALUES (1, 1)";
/// More executions than precede the first omission.
const EXECUTION_COUNT: usize = 40;

/// Returns a spec that sets `column` of the row with `id` 1 in `table` to `value`, as an unlikely row of `group`.
async fn create_spec(
    executor: &Executor,
    group: u64,
    (table, column, value): (&str, usize, &str),
) -> BranchSpec {
    executor.reset_to(0).await;
    executor.query(&format!("DELETE FROM {table} WHERE id = 1")).await;
    let RowChange { table, old_values, .. } = executor.take_rows().await.remove(0);
    let assignments = vec![(column, Assignment::Value(Some(value.into())))];
    BranchSpec {
        patch: vec![PatchOperation::Update { table, old_values, assignments }],
        unlikely_rows: Some(UnlikelyRows { group, indexes: vec![0] }),
        ..BranchSpec::default()
    }
}

/// Returns the result of `query`, and whether that has read an omitted row.
async fn execute_query(executor: &Executor, spec: &BranchSpec, query: &str) -> (String, bool) {
    executor.branch.reset(spec).await.unwrap();
    let result = executor.query(query).await;
    executor.take_rows().await;
    (result, executor.branch.has_read_omitted_row())
}

async fn read_other_rows(executor: &Executor, spec: &BranchSpec) {
    for _ in 0..EXECUTION_COUNT {
        let result = execute_query(executor, spec, "SELECT note FROM items WHERE id = 2").await;
        assert_eq!(result, ("stored".into(), false));
    }
}

async fn start_executor(fixture: &StateFixture) -> Executor {
    let executor = fixture.start_executor(&fixture.start_server(Source::Shared).await).await;
    executor.query("SET enable_seqscan = off").await;
    executor
}

#[tokio::test]
async fn each_read_of_an_omitted_row_is_reported_and_the_repetition_has_the_row() {
    let queries = [
        ("SELECT note FROM items WHERE id = 1", "patched"),
        ("SELECT count(*) FROM items WHERE id < 3 AND note = 'patched'", "1"),
        ("SELECT count(*) FROM items WHERE note = 'patched'", "1"),
        // The row follows more rows than the branch records.
        ("SELECT id FROM items WHERE note = 'patched' ORDER BY id DESC LIMIT 1", "1"),
        ("UPDATE items SET label = note WHERE code = '1' RETURNING label", "patched"),
        (
            "INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET label = '' RETURNING note",
            "patched",
        ),
    ];
    for programs in [find_system_programs(), find_newest_programs()] {
        let fixture = StateFixture::create_with_programs(&programs, SCHEMA).await;
        let executor = start_executor(&fixture).await;
        for (group, (query, expected)) in (0..).zip(queries) {
            let spec = create_spec(&executor, group, ("items", 1, "patched")).await;
            read_other_rows(&executor, &spec).await;
            let (result, has_read_omitted_row) = execute_query(&executor, &spec, query).await;
            assert!(has_read_omitted_row && result != expected, "{query} returned {result}");
            read_other_rows(&executor, &spec).await;
            assert_eq!(execute_query(&executor, &spec, query).await, (expected.into(), false));
        }
    }
}

#[tokio::test]
async fn no_row_is_omitted_if_its_group_has_read_one_or_an_index_depends_on_the_update() {
    let fixture = StateFixture::create(SCHEMA).await;
    let executor = start_executor(&fixture).await;
    let cases = [
        (("items", 2, "patched"), "SELECT id FROM items WHERE code = 'patched'"),
        (("items", 3, "patched"), "SELECT id FROM items WHERE lower(label) = 'patched'"),
        (("items", 4, "patched"), "SELECT id FROM items WHERE status = 'patched'"),
        (("sums", 1, "6"), "SELECT id FROM sums WHERE total = 7"),
    ];
    for (group, (update, query)) in (1..).zip(cases) {
        let spec = create_spec(&executor, group, update).await;
        read_other_rows(&executor, &spec).await;
        assert_eq!(execute_query(&executor, &spec, query).await, ("1".into(), false), "{query}");
    }
    let spec = create_spec(&executor, 0, ("items", 1, "patched")).await;
    for _ in 0..2 {
        let result = execute_query(&executor, &spec, "SELECT note FROM items WHERE id = 1").await;
        assert_eq!(result, ("patched".into(), false));
        read_other_rows(&executor, &spec).await;
    }
}

#[tokio::test]
async fn an_execution_is_independent_only_of_updates_of_unindexed_columns_in_unfetched_rows() {
    let fixture = StateFixture::create(SCHEMA).await;
    let executor = start_executor(&fixture).await;
    let spec = create_spec(&executor, 0, ("items", 1, "patched")).await;
    execute_query(&executor, &spec, "SELECT id FROM items WHERE id = 2 AND note = 'other'").await;
    let is_independent = |id: &str, column| {
        let (table, mut old_values) = (spec.patch[0].table().clone(), vec![None; 5]);
        old_values[0] = Some(id.into());
        let assignments = vec![(column, Assignment::Value(None))];
        let operation = PatchOperation::Update { table, old_values, assignments };
        executor.branch.get_fetched_rows().is_independent_of(&operation)
    };
    assert_eq!(
        [("3", 1), ("2", 1), ("3", 2)].map(|it| is_independent(it.0, it.1)),
        [true, false, false]
    );
    execute_query(&executor, &spec, "SELECT count(*) FROM items WHERE id > 10").await;
    assert!(!is_independent("3", 1), "the branch has not recorded all fetched rows");
}
