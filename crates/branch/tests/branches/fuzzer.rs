//! Runs the same random statements in a branch and on plain heap tables, and compares the results.
//!
//! Several connections interleave their transactions. They run one statement at a time, so a short
//! `lock_timeout` turns each wait into an error that both sides must have. Meanwhile the applier,
//! another branch and vacuum change the pages. `FUZZER_SEED` and `FUZZER_ROUND_COUNT` vary a run.

use std::collections::{BTreeMap, VecDeque};
use std::env;

use futures::future::join_all;
use rand::prelude::*;
use shadowtee_branch::{Branch, StateId};
use tokio_postgres::Client;

use crate::server::{Server, connect, execute, get_oid, try_execute, with_each_release};

const SCHEMA: &str = include_str!("fuzzer.sql");
const TABLES: [&str; 4] = ["accounts", "orders", "bookings", "events"];
const CONNECTION_COUNT: usize = 3;
const STATEMENTS_PER_ROUND: usize = 150;
const RETAINED_STATE_COUNT: usize = 40;

/// `#` becomes a random key. The error of a statement with `/* unordered */` depends on which of its
/// rows comes first, so only the presence of an error is compared.
const WRITES: &[&str] = &[
    "INSERT INTO accounts VALUES (#, #, #, 'short') RETURNING id, code",
    "INSERT INTO accounts VALUES (#, NULL, #, repeat(md5('#'), 200)) ON CONFLICT DO NOTHING RETURNING id",
    "INSERT INTO accounts VALUES (#, NULL, #), (#, NULL, #) ON CONFLICT (id)
        DO UPDATE SET balance = accounts.balance + 1 RETURNING id, balance, xmax = 0",
    "UPDATE accounts SET balance = balance + # - 5 WHERE id = # RETURNING balance, md5(note)",
    "UPDATE accounts SET note = repeat(md5('#'), 50 * #) WHERE id = # RETURNING id",
    "UPDATE accounts SET note = (SELECT note FROM accounts WHERE id = #) WHERE id = #",
    "UPDATE accounts SET code = # WHERE id = # RETURNING code",
    "UPDATE accounts SET id = # WHERE id = # RETURNING balance /* unordered */",
    "UPDATE accounts SET balance = balance + 1 WHERE balance < # /* unordered */",
    "UPDATE accounts SET balance = 7 FROM generate_series(1, 2) WHERE id = # RETURNING id",
    "DELETE FROM accounts WHERE id = # RETURNING md5(note) /* unordered */",
    "INSERT INTO orders (account_id, tags) VALUES (#, '{#,#}'), (#, '{#}') RETURNING id",
    "UPDATE orders SET account_id = #, tags = tags || # WHERE id = (SELECT max(id) - # FROM orders)",
    "DELETE FROM orders WHERE tags @> '{#}' /* unordered */",
    "INSERT INTO bookings SELECT #, int4range(start, start + 2), #, # FROM abs(#) start RETURNING id
        /* unordered */",
    "INSERT INTO bookings SELECT #, int4range(start, start + 1) FROM abs(#) start
        ON CONFLICT ON CONSTRAINT bookings_period_excl DO NOTHING RETURNING id",
    "UPDATE bookings SET rank = # WHERE id = # RETURNING period",
    "DELETE FROM bookings WHERE period @> # RETURNING id",
    "INSERT INTO events VALUES (#, # % 3, #) ON CONFLICT (id, region) DO UPDATE SET amount = 0",
    "UPDATE events SET region = # % 3, amount = amount + 1 WHERE id = # AND region = # % 3 RETURNING *",
    "WITH deleted AS (DELETE FROM events WHERE id = # RETURNING amount)
        UPDATE accounts SET balance = (SELECT count(*) FROM deleted) WHERE id = # /* unordered */",
    "MERGE INTO accounts USING abs(#) key ON id = key
        WHEN MATCHED THEN UPDATE SET balance = # WHEN NOT MATCHED THEN INSERT VALUES (key, NULL, 3)",
    "DO $$ DECLARE rows CURSOR FOR SELECT FROM accounts WHERE id = # FOR UPDATE; BEGIN
        FOR row IN rows LOOP
            UPDATE accounts SET balance = balance + 1 WHERE CURRENT OF rows;
            UPDATE accounts SET balance = balance * 2 % 20 WHERE CURRENT OF rows;
        END LOOP;
    END $$",
];
/// A `REPEATABLE READ` transaction can see two rows with one key, so no query may rely on a key's
/// uniqueness. The planner does for a join on the plain key.
const READS: &[&str] = &[
    "SELECT id, code, balance, md5(note) FROM accounts WHERE id >= # ORDER BY id DESC, 2, 3, 4",
    "SELECT count(*), min(code) FROM accounts WHERE code > #",
    "SELECT id FROM accounts WHERE balance = # ORDER BY id",
    "SELECT id, tags FROM orders WHERE tags && '{#,#}' OR account_id = # ORDER BY id, tags",
    "SELECT * FROM bookings WHERE period && int4range(#, 20) ORDER BY id, bookings",
    "SELECT * FROM events WHERE id <= # ORDER BY id, region, amount",
    "SELECT accounts.id, count(*) FROM accounts JOIN orders ON account_id = accounts.id + 0 GROUP BY 1 ORDER BY 1",
    "SELECT balance FROM accounts WHERE id = # FOR UPDATE",
    "SELECT balance FROM accounts WHERE id = # FOR NO KEY UPDATE NOWAIT",
    "SELECT balance FROM accounts WHERE id = # FOR SHARE",
    "SELECT balance FROM accounts WHERE id = # FOR KEY SHARE",
    "SELECT id FROM accounts ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED",
];
const CONTROL_STATEMENTS: &[&str] = &[
    "COMMIT; BEGIN",
    "COMMIT; BEGIN; SAVEPOINT s",
    "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s",
    "COMMIT",
    "ROLLBACK",
    "SAVEPOINT s",
    "ROLLBACK TO s",
    "RELEASE s",
    "SELECT set_config('enable_seqscan', (# < 6)::text, false),
        set_config('enable_indexscan', (# < 6)::text, false), set_config('enable_indexonlyscan', 'on', false)",
];

/// The sorted rows of each table, by its OID in the database with branches.
type Contents = BTreeMap<u32, Vec<String>>;

struct Fuzzer<'a> {
    server: &'a Server,
    random: StdRng,
    branch: Branch,
    other_branch: Branch,
    other_service: Client,
    /// Each pair has a connection to the branch, and one to the reference database.
    connections: Vec<[Client; 2]>,
    /// A connection to the reference database, with triggers disabled.
    loader: Client,
    /// Each state, with statements that load it into the reference database.
    states: VecDeque<(StateId, String)>,
    history: Vec<String>,
    /// The number of results with each SQLSTATE, and under `changes` that of reported changes.
    counts: BTreeMap<String, usize>,
}

impl Fuzzer<'_> {
    fn generate_statement(&mut self, templates: &[&str]) -> String {
        let mut statement = templates.choose(&mut self.random).unwrap().to_string();
        while statement.contains('#') {
            statement = statement.replacen('#', &self.random.random_range(0..12).to_string(), 1);
        }
        statement
    }

    async fn apply_batch(&mut self) {
        let applier = &self.server.applier;
        execute(applier, "BEGIN").await;
        for _ in 0..6 {
            let statement =
                format!("SET CONSTRAINTS ALL IMMEDIATE; {}", self.generate_statement(WRITES));
            execute(applier, "SAVEPOINT s").await;
            if try_execute(applier, &statement).await.starts_with("ERROR") {
                execute(applier, "ROLLBACK TO s").await;
            }
            let mut loading_statements = String::new();
            for table in TABLES {
                let rows =
                    execute(applier, &format!("SELECT quote_nullable(json_agg(t)) FROM {table} t"))
                        .await;
                loading_statements += &format!(
                    "DELETE FROM {table};
                    INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, {rows});"
                );
            }
            self.states.push_back((self.server.apply("RELEASE s").await, loading_statements));
        }
        execute(applier, "COMMIT").await;
    }

    async fn read_reference_contents(&self) -> Contents {
        let mut contents = Contents::new();
        for table in TABLES {
            let rows = execute(&self.loader, &format!("TABLE {table}")).await;
            let mut rows = Vec::from_iter(rows.split_whitespace().map(String::from));
            rows.sort();
            contents.insert(get_oid(&self.server.applier, table).await, rows);
        }
        contents
    }

    /// Applies the branch's reported changes to `contents`, which must then equal the reference.
    async fn check_changes(&mut self, contents: &mut Contents) {
        let format_row = |values: &[Option<String>]| {
            Vec::from_iter(values.iter().map(|value| value.as_deref().unwrap_or("NULL"))).join(",")
        };
        for change in self
            .branch
            .read_transactions()
            .await
            .unwrap()
            .iter()
            .flat_map(|transaction| &transaction.changes)
        {
            let rows = contents.get_mut(&change.table_id).unwrap();
            if !change.old_values.is_empty() {
                rows.remove(rows.binary_search(&format_row(&change.old_values)).unwrap());
            }
            if !change.new_values.is_empty() {
                rows.push(format_row(&change.new_values));
                rows.sort();
            }
            *self.counts.entry("changes".into()).or_default() += 1;
        }
        assert_eq!(self.branch.get_summary().fallback, None);
        assert_eq!(*contents, self.read_reference_contents().await, "{:#?}", self.history);
    }

    async fn compare_statement(&mut self, connection_index: usize, statement: &str) {
        let clients = self.connections[connection_index].iter();
        let mut results = join_all(clients.map(|client| try_execute(client, statement))).await;
        self.history.push(format!("{connection_index}: {statement} => {}", results[1]));
        if let Some(code) = results[1].strip_prefix("ERROR ") {
            *self.counts.entry(code.into()).or_default() += 1;
            // The heap can wait for a later version of a row that it then fails to serialize.
            let fails_sooner = results == ["ERROR 40001", "ERROR 55P03"];
            if fails_sooner || statement.contains("/* unordered */") {
                results.iter_mut().for_each(|result| result.truncate("ERROR".len()));
            }
            for client in &self.connections[connection_index] {
                if !try_execute(client, "ROLLBACK TO s").await.is_empty() {
                    execute(client, "ROLLBACK").await;
                }
            }
        }
        assert_eq!(results[0], results[1], "{:#?}", self.history);
    }

    async fn start_round(&mut self) {
        self.apply_batch().await;
        self.states.drain(..self.states.len().saturating_sub(RETAINED_STATE_COUNT));
        let StateId(horizon) = self.states[0].0;
        execute(&self.server.applier, &format!("SELECT shadowtee_branch.set_horizon({horizon})"))
            .await;
        let sequence_id = get_oid(&self.server.applier, "orders_id_seq").await;
        let (state, loading_statements) = self.states.iter().choose(&mut self.random).unwrap();
        for (branch, state) in
            [(&mut self.branch, *state), (&mut self.other_branch, StateId(horizon))]
        {
            branch.reset(state.into()).await.unwrap();
            branch.set_sequence_ranges(&[(sequence_id, 1_000_000, 1)]).unwrap();
        }
        execute(&self.loader, loading_statements).await;
        execute(&self.loader, "SELECT setval('orders_id_seq', 1000000, false)").await;
        let patch = self.generate_statement(&["", "UPDATE accounts SET balance = # WHERE id < #"]);
        execute(self.branch.get_client(), &patch).await;
        execute(&self.loader, &patch).await;
        self.history.clear();
    }

    async fn run_round(&mut self) {
        self.start_round().await;
        let mut contents = self.read_reference_contents().await;
        for _ in 0..STATEMENTS_PER_ROUND {
            let templates = *[WRITES, WRITES, READS, READS, CONTROL_STATEMENTS]
                .choose(&mut self.random)
                .unwrap();
            let statement = self.generate_statement(templates);
            let connection_index = self.random.random_range(0..CONNECTION_COUNT);
            self.compare_statement(connection_index, &statement).await;
            match self.random.random_range(0..150) {
                0 => self.apply_batch().await,
                1 => {
                    let vacuum =
                        format!("VACUUM (FREEZE, ANALYZE, TRUNCATE off) {}", TABLES.join(", "));
                    join_all(
                        [&self.server.applier, &self.loader].map(|client| execute(client, &vacuum)),
                    )
                    .await;
                }
                2..5 => self.check_changes(&mut contents).await,
                5..35 => {
                    let statement = self.generate_statement(WRITES);
                    try_execute(&self.other_service, &statement).await;
                }
                _ => {}
            }
        }
        for connection_index in 0..CONNECTION_COUNT {
            self.compare_statement(connection_index, "COMMIT").await;
        }
        assert!(!self.branch.has_open_write_transaction());
        self.check_changes(&mut contents).await;
    }
}

#[tokio::test]
async fn a_branch_behaves_as_the_heap() {
    let read_variable =
        |name, default| env::var(name).map_or(default, |value| value.parse().unwrap());
    with_each_release(SCHEMA, async |server| {
        execute(&server.applier, "CREATE DATABASE reference").await;
        let mut reference_config = server.config.clone();
        let loader = connect(reference_config.dbname("reference")).await.unwrap();
        execute(&loader, &format!("{SCHEMA}; SET session_replication_role = replica")).await;
        let (branch, _) = server.open_branch(0).await;
        let (other_branch, other_service) = server.open_branch(1).await;
        let mut connections = Vec::new();
        for _ in 0..CONNECTION_COUNT {
            let pair = [server.connect_service(0).await, connect(&reference_config).await.unwrap()];
            join_all(pair.iter().map(|client| execute(client, "SET lock_timeout = 1"))).await;
            connections.push(pair);
        }
        let random = StdRng::seed_from_u64(read_variable("FUZZER_SEED", 1));
        let (states, history, counts) = Default::default();
        let mut fuzzer = Fuzzer {
            server,
            random,
            branch,
            other_branch,
            other_service,
            connections,
            loader,
            states,
            history,
            counts,
        };
        for _ in 0..read_variable("FUZZER_ROUND_COUNT", 40) {
            fuzzer.run_round().await;
        }
        println!("{:?}", fuzzer.counts);
        for name in ["changes", "21000", "23503", "23505", "23P01", "40001", "55P03"] {
            assert!(fuzzer.counts.contains_key(name), "the run had no {name}");
        }
    })
    .await;
}
