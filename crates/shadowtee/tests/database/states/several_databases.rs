//! Three databases on two servers, whose changes are merged into one series of states.

use shadowtee_config::DatabaseConfig;
use shadowtee_database::Snapshot;
use shadowtee_snapshot::Generator;
use tokio_postgres::NoTls;

use super::*;
use crate::production::Production;

const SCHEMA: &str = "SET ROLE app; CREATE TABLE levels (id int PRIMARY KEY, level int);
    INSERT INTO levels VALUES (1, 0)";
const LEDGER_KEY: &str = "database.postgresql.ledger.addresses";
const LEDGER_ADDRESS: &str = "ledger.shop.test:6432";

test_each_source!(every_server_shows_the_same_series_of_states);

struct Databases {
    fixture: Fixture,
    second_server: Production,
    generator: Generator,
    snapshot: Snapshot,
    /// Of the unnamed database, of `billing` on the same server, and of `ledger`.
    clients: [Client; 3],
}

impl Databases {
    async fn start() -> Self {
        let mut fixture = Fixture::create(SCHEMA, KEEP_ALL_POLICY).await;
        let (first, second) =
            (&fixture.production, Production::start(&find_system_programs()).await);
        first.execute("CREATE DATABASE billing OWNER app").await;
        for server in [first, &second] {
            server.set_parameter("max_slot_wal_keep_size", "1GB").await;
        }
        let clients = [
            first.connect().await,
            first.connect_to("billing").await.unwrap(),
            second.connect().await,
        ];
        for client in &clients[1..] {
            client.batch_execute(SCHEMA).await.unwrap();
        }
        for (name, url, address) in [
            ("billing", first.format_url("reader").replace("/shop", "/billing"), DATABASE_ADDRESS),
            ("ledger", second.format_url("reader"), LEDGER_ADDRESS),
        ] {
            let addresses = vec![address.into()];
            let config = DatabaseConfig { source_url: Some(url), addresses, ..Default::default() };
            fixture.builder.config.named_databases.insert(name.into(), config);
        }
        let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
        let snapshot = generator.create_snapshot().await.unwrap();
        Self { fixture, second_server: second, generator, snapshot, clients }
    }

    /// Sets the level of the database at each of `indexes` to its position in them, counted from 1.
    async fn set_levels(&self, indexes: &[usize]) {
        for (level, &index) in (1..).zip(indexes) {
            let script = format!("UPDATE levels SET level = {level}");
            self.clients[index].batch_execute(&script).await.unwrap();
            // The servers' clocks are related with an error.
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    }

    /// Returns the schemas of the transactions after `self.snapshot` so far, or `None` if the log ends.
    async fn read_schemas(&mut self) -> Option<Vec<String>> {
        let names = [None, Some("billing".into()), Some("ledger".into())];
        let (store, now) = (&self.fixture.builder.store, get_time());
        let mut reader =
            store.open_merged_reader(&self.snapshot.to_generation(None), &names).unwrap();
        let mut schemas = Vec::new();
        let read = wait_until_ok(async || {
            let batch = reader.read_batch().await.unwrap();
            schemas
                .extend(batch.transactions.iter().map(|it| it.changes[0].row.table.schema.clone()));
            let is_complete = batch.complete_through >= now;
            (is_complete || batch.has_ended).then_some(is_complete).ok_or(format!("{batch:?}"))
        });
        self.generator.follow_during(read).await.then_some(schemas)
    }

    /// Returns the system identifier of each cluster of `self.snapshot`. A reload changes it.
    fn list_cluster_identifiers(&self) -> [Vec<u8>; 2] {
        [self.snapshot.get_data_directory(), self.snapshot.get_store_path("ledger")].map(
            |directory| std::fs::read(directory.join("global/pg_control")).unwrap()[..8].to_vec(),
        )
    }
}

async fn every_server_shows_the_same_series_of_states(source: Source) {
    let mut databases = Databases::start().await;
    let indexes = [0, 2, 1, 1, 0, 2, 2, 1, 0];
    databases.set_levels(&indexes).await;
    let time = get_time();
    databases.read_schemas().await.unwrap();
    let Databases { fixture, snapshot, .. } = &databases;
    let mut sandbox_spec = create_sandbox_spec();
    sandbox_spec.store_addresses.insert(LEDGER_KEY.into(), vec![LEDGER_ADDRESS.into()]);
    let sandbox = Sandbox::create(sandbox_spec.clone()).await.unwrap().0;
    let (mut servers, mut clients) = (Vec::new(), Vec::new());
    for configs in fixture.builder.config.list_servers() {
        let image =
            DatabaseImage::open(snapshot, &configs[0], fixture.directory.path()).await.unwrap();
        let (store, generation) = (fixture.builder.store.clone(), snapshot.to_generation(None));
        let names = image.list_followed_names();
        let spec = StateServerSpec {
            image,
            sandbox: sandbox_spec.clone(),
            directory: fixture.directory.path().join(format!("state-{}", servers.len())),
            generation_timestamp: generation.timestamp,
            change_log: Some(Arc::new(move || store.open_merged_reader(&generation, &names))),
        };
        let server = match source {
            Source::Shared => StateServer::start(spec).await.unwrap(),
            Source::Private => StateServer::start_without_branches(spec).await.unwrap(),
        };
        let hold = server.hold_history(Timestamp(0)).unwrap();
        assert_eq!(server.wait_for_history(time).await, Ok(Coverage::Complete));
        servers.push((server.open_branch(&sandbox).await.unwrap(), hold));
    }
    for (key, name) in
        [("database.addresses", "shop"), ("database.addresses", "billing"), (LEDGER_KEY, "shop")]
    {
        let stream = sandbox.connect(sandbox.get_store_address(key).unwrap()).await.unwrap();
        let mut config = tokio_postgres::Config::new();
        config.user("app").password("any password").dbname(name);
        let (client, connection) = config.connect_raw(stream, NoTls).await.unwrap();
        tokio::spawn(connection);
        clients.push(client);
    }
    for state in [9, 0, 4, 3, 7, 2, 8] {
        for (branch, _) in &servers {
            branch.reset(&BranchSpec { state, ..BranchSpec::default() }).await.unwrap();
        }
        for (index, client) in clients.iter().enumerate() {
            let expected =
                indexes[..state].iter().rposition(|&it| it == index).map_or(0, |it| it + 1);
            let level = query_text(client, "SELECT level FROM levels").await;
            assert_eq!(level, expected.to_string(), "database {index} in state {state}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_logs_continue_across_a_restart_and_a_cut_and_only_a_diverged_server_is_loaded_again() {
    let mut databases = Databases::start().await;
    let identifiers = databases.list_cluster_identifiers();
    databases.set_levels(&[2, 1]).await;
    databases.generator.stop().await.unwrap();
    databases.generator = Generator::start(databases.fixture.builder.clone()).await.unwrap();
    databases.generator.create_snapshot().await.unwrap();
    databases.set_levels(&[0, 2]).await;
    let expected = ["ledger:public", "billing:public", "public", "ledger:public"];
    assert_eq!(databases.read_schemas().await.unwrap(), expected);

    let migration = "ALTER TABLE levels ALTER level TYPE bigint; UPDATE levels SET level = 7";
    databases.second_server.execute(migration).await;
    assert_eq!(databases.read_schemas().await, None);
    assert_contains(databases.generator.describe_divergence().unwrap(), "in ledger,");
    databases.snapshot = databases.generator.create_snapshot().await.unwrap();
    let new_identifiers = databases.list_cluster_identifiers();
    assert_eq!([0, 1].map(|index| identifiers[index] == new_identifiers[index]), [true, false]);
    databases.set_levels(&[2, 0]).await;
    assert_eq!(databases.read_schemas().await.unwrap(), ["ledger:public", "public"]);

    let query = "SELECT slot_name FROM pg_replication_slots ORDER BY 1";
    assert_eq!(query_text(&databases.clients[0], query).await, "shadowtee\nshadowtee_billing");
    assert_eq!(query_text(&databases.clients[2], query).await, "shadowtee_ledger");
}
