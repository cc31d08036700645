//! States, the horizon, split views, and changes of the shared schema.

use std::path::Path;

use shadowtee_branch::{BranchError, FallbackReason, SplitView, View};
use shadowtee_testing::run_expecting;

use crate::server::{
    ITEMS, Server, create_unprivileged_command, execute, get_fallback_reason, get_oid,
    list_bin_directories, try_execute, with_each_release,
};

const READ_AMOUNT: &str = "SELECT amount FROM items WHERE id = 1";
const INCREMENT: &str = "UPDATE items SET amount = amount + 1 WHERE id = 1";

/// Freezes every database, and sets the next transaction ID to 100 before the wraparound.
fn approach_wraparound(bin_directory: &Path, data_directory: &Path) {
    let script = r#"
        for xid in 1500000000 3000000000 4294967196; do
            for database in postgres template0 template1; do
                echo 'VACUUM FREEZE' | "$0/postgres" --single -F -D "$1" $database
            done
            truncate --size=256K "$1/pg_xact/$(printf %04X $((xid >> 20)))"
            "$0/pg_resetwal" -x $xid "$1"
        done"#;
    let mut command = create_unprivileged_command("sh");
    run_expecting(0, command.args(["-ec", script]).args([bin_directory, data_directory]));
}

#[tokio::test]
async fn every_state_of_a_batch_is_readable_across_xid_wraparound() {
    for bin_directory in list_bin_directories() {
        let prepare = |data_directory: &Path| approach_wraparound(&bin_directory, data_directory);
        let server = Server::start(&bin_directory, ITEMS, prepare).await;
        let (mut branch, service) = server.open_branch(0).await;
        let mut states = vec![server.apply("BEGIN").await];
        for _ in 0..300 {
            states.push(server.apply(&format!("SAVEPOINT s; {INCREMENT}; RELEASE s")).await);
        }
        assert_eq!([states[0].0 >> 32, states[300].0 >> 32], [0, 1]);
        let result = branch.reset(states[1].into()).await;
        assert!(matches!(result, Err(BranchError::StateUnavailable { .. })));
        execute(&server.applier, "COMMIT").await;
        execute(&server.applier, "VACUUM FREEZE items").await;
        for (amount, &state) in (10..).zip(&states) {
            branch.reset(state.into()).await.unwrap();
            assert_eq!(execute(&service, READ_AMOUNT).await, amount.to_string());
            let range = branch.get_summary().unchanged_states;
            assert_eq!(
                Vec::from_iter(states.iter().filter(|state| range.contains(state))),
                [&state]
            );
        }
    }
}

#[tokio::test]
async fn a_state_before_the_horizon_is_refused() {
    with_each_release(ITEMS, async |server| {
        let old_state = server.apply("").await;
        let (mut branch, service) = server.open_branch(0).await;
        assert_eq!(execute(&service, READ_AMOUNT).await, "10");
        let state = server.apply(INCREMENT).await;
        server.apply(&format!("SELECT shadowtee_branch.set_horizon({})", state.0)).await;
        assert_eq!(get_fallback_reason(&branch), Some(FallbackReason::StateExpired));
        assert_eq!(try_execute(&service, READ_AMOUNT).await, "ERROR 0A000");
        assert_eq!(execute(&service, "SELECT 1").await, "1");
        let result = branch.reset(old_state.into()).await;
        assert!(matches!(result, Err(BranchError::StateUnavailable { .. })));
        branch.reset(state.into()).await.unwrap();
        assert_eq!(execute(&service, READ_AMOUNT).await, "11");
        assert_eq!(get_fallback_reason(&branch), None);
    })
    .await;
}

#[tokio::test]
async fn a_split_view_ends_after_its_statements_or_at_a_write() {
    with_each_release(ITEMS, async |server| {
        let early_state = server.apply("").await;
        let state = server.apply(INCREMENT).await;
        let unrelated_state = server.apply("UPDATE items SET amount = 0 WHERE id = 2").await;
        server.apply(INCREMENT).await;
        let (mut branch, service) = server.open_branch(0).await;
        let view = View { state, split: Some(SplitView { early_state, statement_count: 2 }) };
        branch.reset(view).await.unwrap();
        execute(&service, "SET enable_seqscan = off; SELECT 1").await;
        for expected_amount in [10, 10, 11] {
            let row = service.query_one(READ_AMOUNT, &[]).await.unwrap();
            assert_eq!(row.get::<_, i32>(0), expected_amount);
        }
        let summary = branch.get_summary();
        assert_eq!(summary.statement_count, 3);
        assert_eq!(summary.read_table_ids, [get_oid(&server.applier, "items").await]);
        assert_eq!(summary.unchanged_states, state..=unrelated_state);

        branch.reset(view).await.unwrap();
        assert_eq!(execute(&service, &format!("{INCREMENT} RETURNING amount")).await, "12");
        assert_eq!(execute(&service, READ_AMOUNT).await, "12");
        assert_eq!(get_fallback_reason(&branch), None);

        branch.reset(view).await.unwrap();
        try_execute(&service, &format!("DO $$ BEGIN PERFORM FROM items; {INCREMENT}; END $$"))
            .await;
        assert_eq!(get_fallback_reason(&branch), Some(FallbackReason::InvalidSplitView));
        branch.reset(view).await.unwrap();
        execute(branch.get_client(), INCREMENT).await;
        execute(&service, READ_AMOUNT).await;
        assert_eq!(get_fallback_reason(&branch), Some(FallbackReason::InvalidSplitView));

        // No early statement reads the patched row's table.
        branch.reset(view).await.unwrap();
        execute(branch.get_client(), INCREMENT).await;
        assert_eq!(execute(&service, &format!("{INCREMENT} RETURNING amount")).await, "13");
        assert_eq!(get_fallback_reason(&branch), None);
    })
    .await;
}

#[tokio::test]
async fn ddl_makes_earlier_states_unreadable_and_shares_no_private_row() {
    with_each_release(ITEMS, async |server| {
        let (mut branch, service) = server.open_branch(0).await;
        let query = "SELECT id, amount FROM items ORDER BY id";
        for (statement, expected_rows) in [
            ("CREATE UNIQUE INDEX ON items (id)", "1,10 2,20"),
            ("CREATE INDEX CONCURRENTLY ON items (amount)", "1,10 2,20"),
            ("ALTER TABLE items ALTER amount TYPE bigint", "1,10 2,20"),
            ("ALTER TABLE items DROP CONSTRAINT items_pkey", "1,10 2,20"),
            ("TRUNCATE items", ""),
        ] {
            execute(&service, INCREMENT).await;
            let state = server.apply(statement).await;
            assert_eq!(try_execute(&service, query).await, "ERROR 0A000", "{statement}");
            assert_eq!(branch.read_transactions().await.unwrap(), []);
            assert_eq!(get_fallback_reason(&branch), Some(FallbackReason::LaterDdl));
            branch.reset(state.into()).await.unwrap();
            assert_eq!(execute(&service, query).await, expected_rows, "{statement}");
        }
        assert_eq!(try_execute(&server.applier, "VACUUM FULL items").await, "ERROR 0A000");
    })
    .await;
}
