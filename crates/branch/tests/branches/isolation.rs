//! A service, although a superuser, can neither read nor change anything outside its branch.

use shadowtee_branch::FallbackReason::{
    UnsupportedFunction, UnsupportedRelation, UnsupportedStatement,
};

use crate::server::{ITEMS, execute, get_fallback_reason, try_execute, with_each_release};

#[tokio::test]
async fn what_a_branch_cannot_do_is_refused_with_its_reason() {
    let schema = format!(
        "{ITEMS};
        CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY, name text);
        CREATE EXTENSION pageinspect;
        CREATE FUNCTION read_file(text) RETURNS text LANGUAGE internal STABLE AS 'pg_read_file_all'"
    );
    with_each_release(&schema, async |server| {
        let state = server.apply("").await;
        let (mut branch, service) = server.open_branch(0).await;
        for (statement, reason) in [
            ("CREATE TEMPORARY TABLE copies (id int)", UnsupportedStatement),
            ("CREATE TABLE IF NOT EXISTS copies (id int)", UnsupportedStatement),
            ("CREATE INDEX IF NOT EXISTS amounts ON items (amount)", UnsupportedStatement),
            ("CREATE EXTENSION IF NOT EXISTS dblink", UnsupportedStatement),
            ("EXPLAIN ANALYZE CREATE TABLE copies AS SELECT 1", UnsupportedStatement),
            ("ALTER SYSTEM SET work_mem = 100", UnsupportedStatement),
            ("BEGIN; LOCK items", UnsupportedStatement),
            ("BEGIN; PREPARE TRANSACTION 'name'", UnsupportedStatement),
            ("SELECT FROM items TABLESAMPLE SYSTEM (100)", UnsupportedStatement),
            ("COPY items TO PROGRAM 'true'", UnsupportedStatement),
            ("COPY tickets (name) FROM STDIN", UnsupportedStatement),
            ("SELECT shadowtee_branch.mark_state()", UnsupportedFunction),
            ("SELECT shadowtee_branch.set_horizon(1)", UnsupportedFunction),
            ("SELECT shadowtee_branch.read_transactions(0)", UnsupportedFunction),
            ("SELECT setval('tickets_id_seq', 5)", UnsupportedFunction),
            ("SELECT lo_create(0)", UnsupportedFunction),
            ("SELECT pg_terminate_backend(pg_backend_pid())", UnsupportedFunction),
            ("SELECT pg_logical_emit_message(true, 'prefix', 'text')", UnsupportedFunction),
            ("SELECT FROM pg_ls_dir('.')", UnsupportedFunction),
            ("SELECT read_file('PG_VERSION')", UnsupportedFunction),
            ("SELECT get_raw_page('items', 0)", UnsupportedFunction),
            ("UPDATE pg_class SET relam = 2 WHERE relname = 'items'", UnsupportedRelation),
            ("COPY pg_description FROM STDIN", UnsupportedRelation),
            ("TABLE tickets_id_seq", UnsupportedRelation),
        ] {
            branch.reset(state.into()).await.unwrap();
            assert_eq!(try_execute(&service, statement).await, "ERROR 0A000", "{statement}");
            assert_eq!(get_fallback_reason(&branch), Some(reason), "{statement}");
            execute(&service, "ROLLBACK").await;
        }
        branch.reset(state.into()).await.unwrap();
        let statements_without_effect = "CREATE TABLE IF NOT EXISTS items (id serial PRIMARY KEY);
            CREATE INDEX IF NOT EXISTS items_pkey ON items (id);
            CREATE SCHEMA IF NOT EXISTS public;
            CREATE EXTENSION IF NOT EXISTS plpgsql;
            SELECT random(), gen_random_uuid(), txid_current(), pg_total_relation_size('items');
            TABLE information_schema.columns; TABLE pg_settings; TABLE pg_stat_user_tables";
        execute(&service, statements_without_effect).await;
        assert_eq!(get_fallback_reason(&branch), None);
        execute(&service, "DO $$ BEGIN TRUNCATE items; EXCEPTION WHEN OTHERS THEN END $$").await;
        assert_eq!(branch.get_summary().fallback.unwrap().detail, "TRUNCATE TABLE");
    })
    .await;
}

#[tokio::test]
async fn no_plan_or_view_reveals_another_branch() {
    with_each_release(ITEMS, async |server| {
        let (_branch, service) = server.open_branch(0).await;
        let (_other_branch, other_service) = server.open_branch(1).await;
        execute(&service, "DELETE FROM items WHERE id = 1; INSERT INTO items VALUES (3), (4)")
            .await;
        execute(&other_service, "INSERT INTO items SELECT generate_series(3, 5000)").await;
        execute(&server.applier, "VACUUM ANALYZE items").await;
        for settings in [
            "SET enable_indexonlyscan = on; SET enable_seqscan = off; SET enable_bitmapscan = off",
            "SET enable_seqscan = off; SET enable_indexscan = off",
            "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0;
            SET min_parallel_table_scan_size = 0; SET parallel_leader_participation = off;
            SET enable_indexscan = off; SET enable_bitmapscan = off",
        ] {
            let query = format!("RESET ALL; {settings}; SELECT count(*) FROM items WHERE id > 0");
            assert_eq!(execute(&service, &query).await, "3", "{settings}");
            assert_eq!(execute(&server.applier, &query).await, "2", "{settings}");
        }
        let queries = "SELECT count(*) FROM items WHERE ctid > '(1,1)';
            SELECT count(*) FROM items WHERE ctid = '(2,1)';
            SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'INSERT%';
            SELECT histogram_bounds FROM pg_stats WHERE tablename = 'items' AND attname = 'id'";
        assert_eq!(execute(&service, queries).await, "0 0 0 {1,2}");
    })
    .await;
}
