//! State servers: branches and private databases, in real sandboxes.

mod branches;
mod containment;
mod equivalence;
mod omitted_rows;
mod schema_changes;
mod several_databases;

use std::sync::Arc;
use std::time::SystemTime;

use shadowtee_capture::{RowChange, Timestamp};
use shadowtee_database::{DatabaseImage, Programs};
use shadowtee_sandbox::{CertificateAuthority, Sandbox, SandboxSpec};
use shadowtee_state::{
    Branch, BranchSpec, ChangeHistory, Coverage, State, StateServer, StateServerSpec,
};
use tokio_postgres::Client;

use crate::change_log::Followed;
use crate::fixture::*;

const SHOP_SCHEMA: &str = "SET ROLE app;
    CREATE TABLE items (id int PRIMARY KEY, stock int CHECK (stock >= 0), note text);
    CREATE TABLE orders (id serial PRIMARY KEY, item_id int REFERENCES items);
    CREATE TABLE visits (path text);
    ALTER TABLE visits REPLICA IDENTITY FULL;
    INSERT INTO items VALUES (1, 10, 'soup'), (2, 20, 'bread');
    INSERT INTO visits VALUES ('/'), ('/')";
const REPLICA_KEY: &str = "database.replica_addresses";
const STOCK_QUERY: &str = "SELECT stock FROM items WHERE id = 1";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Shared,
    Private,
}

/// Runs `$check` once for each source of states.
macro_rules! test_each_source {
    ($($check:ident),* $(,)?) => {$(
        mod $check {
            #[tokio::test]
            async fn in_a_branch() {
                super::$check(super::Source::Shared).await;
            }

            #[tokio::test]
            async fn in_a_private_database() {
                super::$check(super::Source::Private).await;
            }
        }
    )*};
}
use test_each_source;

fn get_time() -> Timestamp {
    SystemTime::now().into()
}

async fn wait_for_first_state(server: &StateServer, expected: State) {
    wait_until_ok(async || match server.read_history(ChangeHistory::first_state) {
        state if state == expected => Ok(()),
        state => Err(format!("the first state is {state}, not {expected}")),
    })
    .await;
}

fn create_sandbox_spec() -> SandboxSpec {
    let store_addresses =
        [("database.addresses", DATABASE_ADDRESS), (REPLICA_KEY, "replica.shop.test:6432")]
            .map(|(key, address)| (key.into(), vec![address.into()]))
            .into();
    SandboxSpec {
        helper_program: BINARY.into(),
        store_addresses,
        authority: Some(CertificateAuthority::generate().unwrap()),
        ..SandboxSpec::default()
    }
}

/// A followed production, and the image of its generation.
struct StateFixture {
    followed: Followed,
    image: DatabaseImage,
    sandbox_spec: SandboxSpec,
}

impl StateFixture {
    async fn create(script: &str) -> Self {
        Self::create_with_programs(&find_system_programs(), script).await
    }

    async fn create_with_programs(programs: &Programs, script: &str) -> Self {
        let followed = Followed::start(programs, script, KEEP_ALL_POLICY).await;
        let image = followed.fixture.open_image(&followed.snapshot).await;
        Self { followed, image, sandbox_spec: create_sandbox_spec() }
    }

    async fn migrate_image(&mut self, script: &str) {
        let shadow = Shadow::start(&self.image, self.followed.fixture.directory.path()).await;
        let observer =
            shadowtee_database::MigrationObserver::start(&shadow.database).await.unwrap();
        shadow.connect().await.batch_execute(script).await.unwrap();
        self.image = shadow.database.freeze_migration(observer).await.unwrap();
    }

    fn create_spec(&self) -> StateServerSpec {
        let Followed { fixture, snapshot, .. } = &self.followed;
        let (store, generation) = (fixture.builder.store.clone(), snapshot.to_generation(None));
        let image = self.image.clone();
        StateServerSpec {
            image: image.clone(),
            sandbox: self.sandbox_spec.clone(),
            directory: fixture.directory.path().join(format!("state-{}", rand::random::<u64>())),
            generation_timestamp: generation.timestamp,
            change_log: Some(Arc::new(move || {
                Ok(store.open_change_log_reader(&generation)?.with_schema_of(&image))
            })),
        }
    }

    async fn start_server(&self, source: Source) -> StateServer {
        match source {
            Source::Shared => StateServer::start(self.create_spec()).await.unwrap(),
            Source::Private => {
                StateServer::start_without_branches(self.create_spec()).await.unwrap()
            }
        }
    }

    /// Commits each of `scripts` in production, and returns the state after the last.
    async fn commit_scripts(&mut self, server: &StateServer, scripts: &[&str]) -> State {
        for script in scripts {
            self.followed.production.batch_execute(script).await.unwrap();
        }
        let time = get_time();
        self.followed.read_through_now().await.unwrap();
        assert_eq!(server.wait_for_history(time).await, Ok(Coverage::Complete));
        server.read_history(ChangeHistory::last_state)
    }

    async fn start_executor(&self, server: &StateServer) -> Executor {
        Executor::start(server, self.sandbox_spec.clone()).await
    }
}

/// A sandbox with a branch, and a service's connection to that.
struct Executor {
    branch: Branch,
    client: Client,
    sandbox: Sandbox,
}

impl Executor {
    async fn start(server: &StateServer, spec: SandboxSpec) -> Self {
        let sandbox = Sandbox::create(spec).await.unwrap().0;
        let branch = server.open_branch(&sandbox).await.unwrap();
        let client = connect_in_sandbox(&sandbox, "app").await.unwrap();
        Self { branch, client, sandbox }
    }

    async fn reset_to(&self, state: State) {
        self.branch.reset(&BranchSpec { state, ..BranchSpec::default() }).await.unwrap();
    }

    async fn query(&self, query: &str) -> String {
        query_text(&self.client, query).await
    }

    async fn take_rows(&self) -> Vec<RowChange> {
        let commits = self.branch.take_commits().await.unwrap();
        assert_eq!(commits.unsupported, None);
        commits.transactions.concat()
    }
}
