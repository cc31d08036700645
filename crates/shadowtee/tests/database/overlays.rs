//! PostgreSQL's own checks pass on an overlay, and a killed owner leaves nothing running.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use futures::future::join_all;
use shadowtee_config::{DatabaseConfig, OverlayBackend};
use shadowtee_database::{DatabaseImage, Programs, ShadowDatabase, Snapshot};
use shadowtee_testing::processes::{ProcessHandle, find_process, list_process_tree};
use shadowtee_testing::{run_expecting, wait_until};
use tokio_postgres::Client;

use crate::fixture::*;

/// The accounts are larger than `shared_buffers`, so most changes pass through the overlay.
const BANK: &str = "
    CREATE EXTENSION amcheck;
    SET ROLE app;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, padding char(300));
    INSERT INTO accounts SELECT id, 0, '' FROM generate_series(1, 30000) id;
    CREATE INDEX ON accounts (balance);
    CREATE TABLE transfers (id serial PRIMARY KEY)";
const TRANSFER: &str =
    "UPDATE accounts SET balance = balance + 1 WHERE id = (SELECT 1 + (random() * 29999)::int);
                        INSERT INTO transfers DEFAULT VALUES";
const CLIENT_COUNT: usize = 4;
/// Makes a test binary the process that owns an overlay. The value is the snapshot's directory.
const SNAPSHOT_VARIABLE: &str = "SHADOWTEE_TEST_SNAPSHOT";
/// Is set in a test binary that runs only one test.
const ISOLATED_VARIABLE: &str = "SHADOWTEE_TEST_ISOLATED";

fn create_config(programs: &Programs, backend: OverlayBackend) -> DatabaseConfig {
    let settings = [("shared_buffers", "1MB"), ("full_page_writes", "on")];
    DatabaseConfig {
        bin_directory: Some(programs.bin_directory.clone()),
        overlay_backend: Some(backend),
        settings: settings.map(|(name, value)| (name.into(), value.into())).into(),
        ..DatabaseConfig::default()
    }
}

/// Runs up to `limit` transfers on each of several connections, and returns how many committed.
async fn run_transfers(shadow: &Shadow, limit: usize, on_commit: impl Fn()) -> usize {
    let run = async |client: Client| {
        for count in 0..limit {
            if client.batch_execute(TRANSFER).await.is_err() {
                return count;
            }
            on_commit();
        }
        limit
    };
    let clients = join_all((0..CLIENT_COUNT).map(|_| shadow.connect())).await;
    join_all(clients.into_iter().map(run)).await.iter().sum()
}

/// Checks the heaps, the indexes, every page's checksum and the books. Returns the transfer count.
async fn check_integrity(shadow: &Shadow, programs: &Programs) -> usize {
    let mut command = shadow
        .database
        .get_first_database()
        .create_client_command(&programs.get_path("pg_amcheck"));
    let output = command.args(["--heapallindexed", "--parent-check"]).output().await.unwrap();
    assert!(
        output.status.success() && output.stdout.is_empty() && output.stderr.is_empty(),
        "{output:?}"
    );
    let query =
        "SELECT current_setting('data_checksums'), sum(checksum_failures) FROM pg_stat_database";
    assert_eq!(shadow.query(query).await, "on|0");
    let count = shadow.query("SELECT count(*) FROM transfers").await;
    assert_eq!(
        shadow.query("SELECT count(*), sum(balance) FROM accounts").await,
        format!("30000|{count}")
    );
    count.parse().unwrap()
}

async fn check_migration_and_load(programs: &Programs) {
    let fixture = Fixture::create_with_programs(programs, BANK, KEEP_ALL_POLICY).await;
    let (snapshot, directory) =
        (fixture.builder.create_snapshot().await.unwrap(), fixture.directory.path());
    for backend in [OverlayBackend::Fuse, OverlayBackend::Copy] {
        let image = DatabaseImage::open(&snapshot, &create_config(programs, backend), directory)
            .await
            .unwrap();
        let migration = Shadow::start(&image, directory).await;
        assert!(migration.database.get_size().await.unwrap() < 50 << 20);
        assert_eq!(run_transfers(&migration, 50, || ()).await, 200);
        migration
            .query("ALTER TABLE transfers ALTER id TYPE bigint; CREATE TABLE migrated AS SELECT 1")
            .await;
        let migrated_image = migration.database.freeze().await.unwrap();
        drop(image);

        let [busy, idle] = [
            Shadow::start(&migrated_image, directory).await,
            Shadow::start(&migrated_image, directory).await,
        ];
        assert_eq!(run_transfers(&busy, 200, || ()).await, 800);
        for statement in [
            "INSERT INTO accounts SELECT id, 0, '' FROM generate_series(30001, 35000) id",
            "DELETE FROM accounts WHERE id > 30000",
            "VACUUM accounts",
            "CREATE INDEX CONCURRENTLY ON accounts (padding, id)",
            "VACUUM FULL transfers",
            "SET work_mem = '64kB'; SELECT count(*) FROM (SELECT DISTINCT padding || id FROM accounts) spilled",
            "DROP TABLE migrated",
        ] {
            busy.query(statement).await;
        }
        let superuser = busy.connect_as("postgres").await.unwrap();
        query_text(&superuser, "CREATE DATABASE cloned STRATEGY FILE_COPY").await;
        query_text(&superuser, "DROP DATABASE cloned").await;
        assert_eq!(check_integrity(&busy, programs).await, 1000);
        assert!(busy.database.get_size().await.unwrap() > idle.database.get_size().await.unwrap());
        assert_eq!(check_integrity(&idle, programs).await, 200);
        assert_eq!(idle.query("TABLE migrated").await, "1");

        drop(migrated_image);
        for shadow in [busy, idle] {
            shadow.database.discard().await;
            assert!(!shadow.directory.exists());
        }
        assert!(!migration.directory.exists());
    }
    snapshot.verify().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_migration_and_load_on_the_system_release() {
    check_migration_and_load(&find_system_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survives_migration_and_load_on_the_newest_release() {
    check_migration_and_load(&find_newest_programs()).await;
}

async fn start_in_directory(snapshot: &Snapshot, programs: &Programs) -> Shadow {
    let parent_directory = snapshot.directory().ancestors().nth(2).unwrap();
    let config = create_config(programs, OverlayBackend::Fuse);
    let image = DatabaseImage::open(snapshot, &config, parent_directory).await.unwrap();
    let (sandbox, directory) = (create_sandbox().await, parent_directory.join("killed"));
    let database = ShadowDatabase::start(&sandbox, &image, &directory).await;
    Shadow { database: database.unwrap(), sandbox, directory }
}

/// Serves an overlay under load, and prints a line for each commit, until it is killed.
async fn run_overlay_owner(snapshot_directory: &Path, programs: &Programs) {
    let shadow = start_in_directory(&Snapshot::open(snapshot_directory).unwrap(), programs).await;
    let superuser = shadow.connect_as("postgres").await.unwrap();
    let checkpoint = async {
        while superuser.batch_execute("CHECKPOINT; SELECT pg_sleep(0.05)").await.is_ok() {}
    };
    tokio::join!(run_transfers(&shadow, usize::MAX, || println!("\ncommitted")), checkpoint);
    println!("\ndisconnected");
    std::future::pending().await
}

async fn check_kills(programs: &Programs, test_name: &str) {
    if let Some(snapshot_directory) = std::env::var_os(SNAPSHOT_VARIABLE) {
        return run_overlay_owner(snapshot_directory.as_ref(), programs).await;
    }
    let fixture = Fixture::create_with_programs(programs, BANK, KEEP_ALL_POLICY).await;
    let snapshot = fixture.builder.create_snapshot().await.unwrap();
    for kills_postgres_first in [true, false] {
        let mut owner = Command::new("setpriv")
            .args(["--pdeathsig", "KILL"])
            .arg(std::env::current_exe().unwrap())
            .args(["--exact", test_name, "--nocapture"])
            .env(SNAPSHOT_VARIABLE, snapshot.directory())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(owner.stdout.take().unwrap()).lines().map(Result::unwrap);
        let is_commit = |line: &String| line == "committed";
        assert_eq!(lines.by_ref().filter(is_commit).take(1000).count(), 1000);
        let processes = list_process_tree(owner.id());
        let postmaster =
            find_process(owner.id(), programs.get_path("postgres").to_str().unwrap()).unwrap();
        let read_mounts = |pid| std::fs::read_to_string(format!("/proc/{pid}/mounts")).unwrap();
        assert_contains(&read_mounts(postmaster.pid), "/postgresql/data/base fuse");
        assert!(!read_mounts(owner.id()).contains("shadowtee "));
        if kills_postgres_first {
            postmaster.send_signal(rustix::process::Signal::KILL);
            assert!(lines.any(|line| line == "disconnected"));
        }
        owner.kill().unwrap();
        owner.wait().unwrap();
        // The mount exists only in the namespaces of these processes.
        wait_until("the sandbox has ended", || {
            processes.iter().all(ProcessHandle::has_exited).then_some(())
        });
        std::fs::remove_dir_all(fixture.directory.path().join("killed")).unwrap();
    }
    snapshot.verify().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kill_leaves_no_mount_and_an_intact_snapshot_on_the_system_release() {
    check_kills(
        &find_system_programs(),
        "overlays::a_kill_leaves_no_mount_and_an_intact_snapshot_on_the_system_release",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kill_leaves_no_mount_and_an_intact_snapshot_on_the_newest_release() {
    check_kills(
        &find_newest_programs(),
        "overlays::a_kill_leaves_no_mount_and_an_intact_snapshot_on_the_newest_release",
    )
    .await;
}

/// Returns how many bytes this process's FUSE threads have read from files and devices.
fn count_served_bytes() -> u64 {
    let tasks = std::fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path());
    let read_file = |path: std::path::PathBuf| std::fs::read_to_string(path).unwrap_or_default();
    let threads = tasks.filter(|task| read_file(task.join("comm")).starts_with("fuser-"));
    let read_count = |text: String| {
        text.split_whitespace().nth(1).map_or(0, |count| count.parse::<u64>().unwrap())
    };
    threads.map(|task| read_count(read_file(task.join("io")))).sum()
}

async fn check_direct_reads(programs: &Programs) {
    let fixture = Fixture::create_with_programs(programs, BANK, KEEP_ALL_POLICY).await;
    let (snapshot, directory) =
        (fixture.builder.create_snapshot().await.unwrap(), fixture.directory.path());
    let config = create_config(programs, OverlayBackend::Fuse);
    let image = DatabaseImage::open(&snapshot, &config, directory).await.unwrap();
    let shadow = Shadow::start(&image, directory).await;
    let measure_scan = async |expected_sum: &str| {
        let before = count_served_bytes();
        assert_eq!(
            shadow.query("SELECT sum(balance + length(padding)) FROM accounts").await,
            expected_sum
        );
        count_served_bytes() - before
    };
    // The table has 10 MB.
    let served_bytes = measure_scan("0").await;
    assert!(served_bytes < 1 << 20, "{served_bytes}");
    shadow.query("UPDATE accounts SET balance = 1").await;
    let served_bytes = measure_scan("30000").await;
    assert!(served_bytes > 8 << 20, "{served_bytes}");

    let superuser = shadow.connect_as("postgres").await.unwrap();
    let result = superuser.batch_execute("COPY (SELECT 1) TO '/overlay/base/new'").await;
    assert_contains(result.unwrap_err().as_db_error().unwrap().message(), "Read-only file system");
    shadow.database.discard().await;
    wait_until("the FUSE threads have ended", || (count_served_bytes() == 0).then_some(()));
    snapshot.verify().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_unchanged_pages_without_fuse_requests() {
    // The counters of other tests' FUSE threads would interfere.
    if std::env::var_os(ISOLATED_VARIABLE).is_none() {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "overlays::reads_unchanged_pages_without_fuse_requests"]);
        let output = run_expecting(0, command.env(ISOLATED_VARIABLE, "1"));
        return assert_contains(&output, "1 passed");
    }
    check_direct_reads(&find_system_programs()).await;
    check_direct_reads(&find_newest_programs()).await;
}
