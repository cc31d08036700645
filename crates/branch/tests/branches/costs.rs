//! The counts of statements and rows.

use std::time::Duration;

use crate::server::{Server, execute, with_each_release};

const SCHEMA: &str = "CREATE TABLE items (id int PRIMARY KEY, name text);
    INSERT INTO items SELECT generate_series(1, 50)";

async fn list_costs(server: &Server) -> Vec<(String, u64, u64)> {
    while server.extension.has_busy_backend(0) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let costs = server.extension.list_statement_costs(0);
    costs.map(|cost| (cost.text, cost.execution_count, cost.row_count)).collect()
}

#[tokio::test]
async fn only_the_statements_and_visible_rows_of_the_service_are_counted() {
    with_each_release(SCHEMA, async |server| {
        let (mut branch, service) = server.open_branch(0).await;
        let (_other_branch, other_service) = server.open_branch(1).await;
        execute(&other_service, "INSERT INTO items SELECT generate_series(51, 60)").await;
        execute(branch.get_client(), "DELETE FROM items WHERE id = 50").await;
        execute(&service, "SET enable_seqscan = off; SELECT FROM pg_class").await;
        execute(&service, "SELECT name FROM items WHERE id = 1").await;
        service.query("SELECT name FROM items WHERE id = $1", &[&2]).await.unwrap();
        execute(&service, "SELECT FROM items WHERE name = 'a'").await;
        let expected = [
            ("SELECT name FROM items WHERE id = ?".into(), 2, 2),
            ("SELECT FROM items WHERE name = ?".into(), 1, 49),
        ];
        assert_eq!(list_costs(server).await, expected);
        execute(&service, "DELETE FROM items WHERE id = 0").await;
        let flags = server.extension.list_statement_costs(0).map(|cost| cost.may_write);
        assert_eq!(Vec::from_iter(flags), [false, false, true]);
        branch.reset(server.apply("DELETE FROM items").await.into()).await.unwrap();
        assert_eq!(list_costs(server).await, []);
    })
    .await;
}

#[tokio::test]
async fn the_text_of_a_statement_has_no_value() {
    let long_select = format!("SELECT {}id FROM items", "id, ".repeat(200));
    let abbreviated_select = format!("{}... FROM items", &long_select[..80]);
    let cases = [
        (
            "/* a /* nested */ secret */ SELECT  'it''s',\n\"id\" -- secret\nFROM items",
            "SELECT ?, \"id\" FROM items",
        ),
        (
            r"SELECT E'\'secret', '\' a, $$sec'ret$$ b, $t$ $$secret $t$ c, TRUE d FROM items t1",
            "SELECT ? a, ? b, ? c, ? d FROM items t1",
        ),
        ("SELECT FROM items WHERE id IN (-1, 2.5e3,.5)", "SELECT FROM items WHERE id IN (?)"),
        ("INSERT INTO items VALUES (70, 'é'), (71, ''),(72, '')", "INSERT INTO items VALUES (?)"),
        (&long_select, &abbreviated_select),
    ];
    with_each_release(SCHEMA, async |server| {
        let (_branch, service) = server.open_branch(0).await;
        for (statement, expected) in cases {
            execute(&service, statement).await;
            assert_eq!(list_costs(server).await.last().unwrap().0, expected);
        }
    })
    .await;
}
