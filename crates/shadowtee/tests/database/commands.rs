//! `shadowtee snapshot` and `teardown` on a real cluster, run by an ordinary user.

use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::Path;
use std::process::{Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use shadowtee_cluster::Generation;
use shadowtee_config::Config;
use shadowtee_database::SnapshotStore;
use shadowtee_testing::write_fixed_key;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::fixture::*;
use crate::production::Production;

const USER_ID: u32 = 4242;
const SCHEMA: &str = "SET ROLE app; CREATE TABLE people (id serial PRIMARY KEY, name text);
                      INSERT INTO people (name) VALUES ('Zebediah')";

struct Cluster {
    production: Production,
    up: Child,
    directory: TempDir,
}

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new("setpriv");
    command.args([format!("--reuid={USER_ID}"), format!("--regid={USER_ID}")]);
    command.args(["--clear-groups", "--pdeathsig=KILL", "./shadowtee"]).args(arguments.split(' '));
    command.current_dir(directory).env_remove("SHADOWTEE_CONFIG").kill_on_drop(true);
    command
}

async fn stop_process(child: &mut Child, signal: Signal) -> Option<i32> {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
    child.wait().await.unwrap().code()
}

impl Cluster {
    /// `settings` continues `[database.snapshot]`.
    async fn start(settings: &str) -> Self {
        let production = Production::start(&find_system_programs()).await;
        production.execute(SCHEMA).await;
        let directory = TempDir::with_prefix_in("shadowtee-snapshot-", "/tmp").unwrap();
        let path = directory.path();
        chown(path, Some(USER_ID), Some(USER_ID)).unwrap();
        let status = Command::new("install").arg(BINARY).arg(path).status().await.unwrap();
        assert!(status.success());
        let config = format!(
            "log.only.address = '{}'\ncontroller.only.address = '{}'\n\
             [database]\nsource_url = '{}'\naddresses = ['{DATABASE_ADDRESS}']\n[database.snapshot]\n{settings}",
            allocate_address(),
            allocate_address(),
            production.format_url("reader"),
        );
        for (name, content) in
            [("shadowtee.toml", &*config), ("policy.toml", "table.people.keep = ['id']")]
        {
            fs::write(path.join(name), content).unwrap();
            fs::set_permissions(path.join(name), fs::Permissions::from_mode(0o644)).unwrap();
        }
        write_fixed_key(path);
        chown(path.join("masking.key"), Some(USER_ID), Some(USER_ID)).unwrap();
        let mut up = create_command(path, "up --no-run --json")
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let ready_line = BufReader::new(up.stdout.take().unwrap()).lines().next_line().await;
        assert!(ready_line.unwrap().is_some(), "`shadowtee up` failed");
        Self { production, up, directory }
    }

    async fn run_command(&self, arguments: &str) -> Output {
        create_command(self.directory.path(), arguments).output().await.unwrap()
    }

    fn spawn_command(&self, arguments: &str) -> Child {
        let stderr =
            File::options().create(true).append(true).open(self.directory.path().join("stderr"));
        create_command(self.directory.path(), arguments).stderr(stderr.unwrap()).spawn().unwrap()
    }

    async fn read_json(&self, expected_status: i32, arguments: &str) -> Value {
        let output = self.run_command(&format!("{arguments} --json")).await;
        assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    async fn read_error(&self, arguments: &str) -> String {
        let output = self.run_command(arguments).await;
        assert_eq!(output.status.code(), Some(2), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    async fn list_generations(&self) -> Vec<Generation> {
        serde_json::from_value(self.read_json(0, "snapshot list").await).unwrap()
    }

    async fn wait_for_generation(&self, id: u64) -> Generation {
        wait_until_ok(async || {
            let generation =
                self.list_generations().await.into_iter().find(|generation| generation.id.0 >= id);
            generation
                .ok_or_else(|| fs::read_to_string(self.directory.path().join("stderr")).unwrap())
        })
        .await
    }

    fn count_store_entries(&self) -> usize {
        fs::read_dir(self.directory.path().join("data/snapshots")).unwrap().count()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn creates_verifies_and_removes_generations_and_never_registers_an_interrupted_one() {
    let cluster = Cluster::start("").await;
    let client = cluster.production.connect().await;
    let observer = cluster.production.connect().await;
    client.batch_execute("BEGIN; LOCK people").await.unwrap();
    for (signal, expected_status, expected_entry_count) in
        [(Signal::INT, Some(2), 0), (Signal::KILL, None, 1)]
    {
        query_text(&observer, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'reader'").await;
        let mut create = cluster.spawn_command("snapshot create");
        let query = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted";
        wait_until_ok(async || {
            (query_text(&observer, query).await == "t").then_some(()).ok_or("not blocked".into())
        })
        .await;
        assert_eq!(stop_process(&mut create, signal).await, expected_status);
        assert_eq!(
            (cluster.count_store_entries(), cluster.list_generations().await.len()),
            (expected_entry_count, 0)
        );
    }
    client.batch_execute("COMMIT").await.unwrap();

    let result = cluster.read_json(0, "snapshot create").await;
    assert_eq!((&result["generation"]["id"], &result["row_count"]), (&1.into(), &1.into()));
    assert_eq!(cluster.count_store_entries(), 1);
    assert_eq!(find_files_containing(&cluster.directory.path().join("data"), "Zebediah").len(), 0);
    assert_eq!(cluster.read_json(0, "snapshot verify").await[0]["problem"], Value::Null);
    fs::write(cluster.list_generations().await[0].directory.join("data/PG_VERSION"), "99\n")
        .unwrap();
    assert_contains(
        &cluster.read_json(1, "snapshot verify").await[0]["problem"].to_string(),
        "PG_VERSION differs",
    );

    let directory = cluster.list_generations().await[0].directory.clone();
    let moved_directory = cluster.directory.path().join("moved");
    fs::rename(&directory, &moved_directory).unwrap();
    assert_contains(&cluster.read_json(1, "snapshot verify").await.to_string(), "is missing");
    fs::rename(moved_directory, directory).unwrap();

    assert_contains(&cluster.read_error("snapshot remove 2").await, "there is no generation 2");
    cluster.read_json(0, "snapshot remove 1").await;
    assert_eq!((cluster.count_store_entries(), cluster.list_generations().await.len()), (0, 0));

    fs::remove_file(cluster.directory.path().join("masking.key")).unwrap();
    assert!(cluster.run_command("key generate masking.key").await.status.success());
    assert_contains(
        &cluster.read_error("snapshot create").await,
        "masking.key\" gives the fingerprint",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_scheduled_generations_from_a_follower_until_teardown() {
    let mut cluster = Cluster::start(&format!(
        "method = 'follow'\ninterval = '2s'\naddress = '{}'",
        allocate_address()
    ))
    .await;
    assert_contains(
        &cluster.read_error("snapshot serve").await,
        "max_slot_wal_keep_size is not set",
    );
    cluster.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
    let mut serve = cluster.spawn_command("snapshot serve");
    cluster.wait_for_generation(1).await;
    assert_contains(
        &cluster.read_error("snapshot serve").await,
        "another `snapshot serve` holds it",
    );

    // The node goes on after a crash, and after a schema change.
    stop_process(&mut serve, Signal::KILL).await;
    let id = cluster.list_generations().await.last().unwrap().id.0;
    let mut serve = cluster.spawn_command("snapshot serve");
    let id = cluster.wait_for_generation(id + 1).await.id.0;
    cluster
        .production
        .execute(
            "ALTER TABLE people ADD nickname text; INSERT INTO people VALUES (2, 'a', 'Quixote')",
        )
        .await;
    let id = cluster.list_generations().await.last().unwrap().id.0.max(id);
    let generation = cluster.wait_for_generation(id + 2).await;

    let mut config = Config::load(&cluster.directory.path().join("shadowtee.toml")).unwrap();
    config.cluster.data_directory = cluster.directory.path().join("other-machine");
    let snapshot = SnapshotStore::new(&config).get_snapshot(&generation).await.unwrap();
    let image = shadowtee_database::DatabaseImage::open(
        &snapshot,
        config.database.as_ref().unwrap(),
        &config.cluster.data_directory,
    )
    .await;
    let shadow = Shadow::start(&image.unwrap(), &config.cluster.data_directory).await;
    assert_eq!(
        shadow
            .query("SELECT length(nickname), nickname = 'Quixote' FROM people WHERE id = 2")
            .await,
        "7|f"
    );

    // A stop during a cut drops the slot itself. A crash always leaves it to `teardown`.
    let (production, query) =
        (cluster.production.connect().await, "SELECT slot_name FROM pg_replication_slots");
    assert_contains(&cluster.read_error("teardown --yes").await, "stop them first");
    stop_process(&mut serve, Signal::KILL).await;
    assert_eq!(stop_process(&mut cluster.up, Signal::TERM).await, Some(0));
    assert_eq!(query_text(&production, query).await, "shadowtee");
    // The slot is found with a file that has another name for it, and not without `[database]`.
    let path = cluster.directory.path().join("shadowtee.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(&path, config.split_once("[database]").unwrap().0).unwrap();
    assert_contains(
        &cluster.read_error("teardown --yes").await,
        "may still have the replication slot",
    );
    fs::write(&path, format!("{config}\nslot_name = 'other'")).unwrap();
    let result = cluster.read_json(0, "teardown --yes").await;
    assert_contains(&result.to_string(), r#""production's replication slot""#);
    assert_eq!(query_text(&production, query).await, "");
    assert!(!cluster.directory.path().join("data/snapshots").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn scan_finds_the_compressed_and_binary_values_of_a_snapshot() {
    // The repeated syllable makes each compressor replace a part of the name with a reference.
    let script = "CREATE TABLE notes (id bigint, inline text, external text COMPRESSION lz4);
        INSERT INTO notes SELECT 48213977551, repeat('Zebediah ', 500) || 'ZebediahQuixote',
            string_agg(md5(n::text) || repeat(' Marine Terrace', 9), '') || ' Marine TerraceEnd'
        FROM generate_series(1, 500) n;
        CREATE MATERIALIZED VIEW unpopulated AS SELECT 1 WITH NO DATA";
    let fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    let snapshot = fixture.builder.create_snapshot().await.unwrap();
    let values = ["48213977551", "ZebediahQuixote", "Marine TerraceEnd"];
    for value in values {
        assert_eq!(find_files_containing(snapshot.directory(), value).len(), 0, "{value}");
    }
    fs::write(fixture.directory.path().join("values"), values.join("\n")).unwrap();

    let mut command = Command::new(BINARY);
    command.args(["scan", "--json", "--values", "values", "snapshots"]);
    let output = command.current_dir(&fixture.directory).output().await.unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&result["snapshot_count"], &result["leak_count"]), (&1.into(), &3.into()));
    for leak in result["leaks"].as_array().unwrap() {
        assert_contains(leak["location"].as_str().unwrap(), "table public.notes from row 1");
    }
    snapshot.verify().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn up_follows_production_from_its_first_generation_once_doctor_has_no_objection() {
    let mut cluster = Cluster::start("").await;
    let read_check = async |cluster: &Cluster| {
        let output = cluster.run_command("doctor --json").await;
        let checks: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
        let find_check = |name| checks.iter().find(|check| check["name"] == name).unwrap().clone();
        for check in ["branches", "virtual timers"].map(find_check) {
            assert_eq!(check["outcome"], "ok", "{check}");
        }
        find_check("change log")
    };
    let check = read_check(&cluster).await;
    assert_eq!(check["outcome"], "warning");
    assert_contains(check["detail"].as_str().unwrap(), "max_slot_wal_keep_size is not set");
    cluster.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
    assert_eq!(read_check(&cluster).await["outcome"], "ok");

    // An earlier generation, which has no change log, does not count.
    cluster.read_json(0, "snapshot create").await;
    stop_process(&mut cluster.up, Signal::TERM).await;
    let path = cluster.directory.path().join("shadowtee.toml");
    let service = "replay = { candidate = 'v2', control = 'v2' }\nservice.v2 = { command = ['sleep', 'inf'], port = 8080 }\nworker.only = {}\n";
    fs::write(&path, service.to_owned() + &fs::read_to_string(&path).unwrap()).unwrap();
    let mut command = create_command(cluster.directory.path(), "up --json");
    cluster.up = command.stdout(Stdio::piped()).spawn().unwrap();
    let ready_line = BufReader::new(cluster.up.stdout.take().unwrap()).lines().next_line().await;
    assert!(ready_line.unwrap().is_some(), "`shadowtee up` failed");

    let [_, generation] = &cluster.list_generations().await[..] else {
        panic!("expected two generations")
    };
    cluster.production.execute("INSERT INTO people (name) VALUES ('Quixote')").await;
    let store = SnapshotStore::new(&Config::load(&path).unwrap());
    let mut reader = store.open_change_log_reader(generation).unwrap();
    let transaction = wait_until_ok(async || {
        let mut batch = reader.read_batch().await.unwrap();
        assert!(!batch.has_ended);
        batch.transactions.pop().ok_or("the log is empty".into())
    })
    .await;
    assert_eq!(transaction.changes[0].row.new_values[0].as_deref(), Some("2"));
    stop_process(&mut cluster.up, Signal::TERM).await;
}
