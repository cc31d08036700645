//! Whole runs of a service whose state is in Redis and in several databases, with real clients.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use shadowtee_testing::run_expecting;
use tokio::runtime::Runtime;

use crate::cluster::{Cluster, build_command, wait_until};
use crate::fixture::*;
use crate::production::Production;
use crate::redis_fixture::{RedisProduction, list_server_programs};

const EMAIL: &str = "zora.quill@mail.test";
const PROFILE: &str = "HSET profile:zora.quill@mail.test name Quillfeather";
const POLICY: &str = "shared.keep = ['header.x-label', 'query.wrong', 'body.total']
    table.'*'.keep = ['id', 'price', 'payer_id', 'cents']
    redis.'profile:{email}' = {}
    redis.'cart:{owner}'.keep = ['key.owner']
    [inbound]
    'POST /profile' = {}
    'POST /add' = {}
    'POST /quote' = {}
    'POST /menu' = {}
    'POST /online' = {}
    'POST /checkout' = {}
    'POST /total' = {}
    'POST /invoice' = {}";

/// A program of `programs`, with its interpreter and its libraries.
struct Program {
    command: [PathBuf; 2],
    libraries: PathBuf,
}

fn get_program_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/database/programs").join(name)
}

fn find_python_program() -> Program {
    let libraries = get_tools_path("python");
    Program { command: [libraries.join("bin/python"), get_program_path("carts.py")], libraries }
}

fn find_node_program() -> Program {
    let node = run_expecting(0, Command::new("node").args(["--print", "process.execPath"]));
    let libraries = get_tools_path("node/node_modules");
    Program { command: [node.trim().into(), get_program_path("carts.cjs")], libraries }
}

/// Starts `program` in production, and a live run of it against itself. In a sandbox, `shadow_urls`
/// replace those of `urls`.
fn start_run(
    program: &Program,
    urls: &[(&str, String)],
    shadow_urls: &[(&str, &str)],
    settings: &str,
) -> Cluster {
    let (mut cluster, address) = (Cluster::create(), allocate_address());
    let Program { command: [interpreter, source], libraries } = program;
    let mut command = build_command(interpreter);
    command.arg(source).env("LISTEN_ADDRESS", address.to_string()).env("NODE_PATH", libraries);
    cluster.spawn("production", command.envs(urls.to_vec()));
    wait_until(|| TcpStream::connect(address).map_err(|error| error.to_string()));
    let mut settings = format!(
        "{settings}
         cluster.shard_count = 1
         compare.gate.optional_routes = ['*']
         capture.session_key.header = 'x-label'
         storage.closing_lag = '3s'
         replay = {{ candidate = 'correct', control = 'correct', call_window = '200ms' }}\n"
    );
    let mounts = Vec::from_iter(
        [source, libraries].into_iter().chain(Some(interpreter).filter(|it| it.ends_with("node"))),
    );
    for variant in ["correct", "refactored", "faulty"] {
        settings += &format!(
            "[service.{variant}]
             command = {:?}
             mounts = {mounts:?}
             port = 8080
             [service.{variant}.environment]
             LISTEN_ADDRESS = '127.0.0.1:8080'
             NODE_PATH = {libraries:?}
             VARIANT = '{variant}'\n",
            program.command
        );
        settings.extend(shadow_urls.iter().map(|(name, url)| format!("{name} = '{url}'\n")));
    }
    cluster.start(address, allocate_address(), &settings, POLICY);
    let mut command = build_command(BINARY);
    let directory = cluster.path().to_owned();
    cluster.spawn("snapshot", command.args(["snapshot", "serve"]).current_dir(directory));
    cluster.wait_for_generation(1);
    cluster.start_worker("first");
    cluster.read_output(&["run", "start"]);
    cluster
}

/// Returns `ROUTE FIELD KIND` for each difference of the newest run.
fn list_differences(cluster: &Cluster, run: &str) -> BTreeSet<String> {
    let text = cluster.read_output(&["report", "--run", run, "--format", "jsonl"]);
    let lines = Vec::from_iter(text.lines().map(|line| line.parse::<Value>().unwrap()));
    let differences = lines.iter().flat_map(|line| {
        let differences = line["differences"].as_array().into_iter().flatten();
        differences.map(|it| {
            [&line["route"], &it["field"], &it["kind"]].map(|it| it.as_str().unwrap()).join(" ")
        })
    });
    differences.collect()
}

fn assert_passes_gate(cluster: &Cluster, run: &str) {
    let output = cluster.run_command(&["report", "--run", run, "--check"]);
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
    );
}

/// `url` leads to the copy, which `settings` configures.
fn check_redis_run(program: &Program, server: &Path, url: &str, settings: &str) {
    const ONLINE_COUNT: usize = 40;
    let runtime = Runtime::new().unwrap();
    let production = runtime.block_on(RedisProduction::start(server, PROFILE));
    let settings = format!(
        "database.redis.cache = {{ source_url = '{}', addresses = ['cache.test:6379'], program = {server:?}, {settings} }}",
        production.format_source_url()
    );
    let urls = [("REDIS_URL", format!("redis://{}", production.address))];
    let cluster = start_run(program, &urls, &[("REDIS_URL", url)], &settings);
    cluster.post("profile", &[&format!("/profile?email={EMAIL}")]);
    cluster.post("miss", &["/menu"]);
    // The faulty variant differs only on what the other session has cached.
    cluster.post("hit", &["/menu"]);
    cluster.post("add", &["/add", "/add"]);
    cluster.post("checkout", &["/add", "/checkout"]);
    cluster.post("quote", &["/quote", "/quote"]);
    // The wrong time to live is within `clock_tolerance` of the right one.
    cluster.post("user7", &["/online"; ONLINE_COUNT]);
    let list_others = |run| {
        let mut verdicts = cluster.wait_for_verdicts(run, 9 + ONLINE_COUNT);
        verdicts.retain(|verdict| !verdict.ends_with(" match"));
        verdicts
    };
    assert_eq!(list_others("1"), [""; 0]);
    cluster.read_output(&["run", "stop", "--wait"]);
    assert_passes_gate(&cluster, "1");
    assert_eq!(
        find_files_containing(&cluster.path().join("data"), "Quillfeather"),
        Vec::<PathBuf>::new()
    );

    cluster.replay_again("refactored");
    assert_eq!(list_others("2"), [""; 0]);
    assert_passes_gate(&cluster, "2");

    cluster.replay_again("faulty");
    let expected = ["profile mismatch", "hit mismatch", "add mismatch", "checkout mismatch"];
    assert_eq!(list_others("3"), [&expected[..], &["user7 mismatch"; ONLINE_COUNT]].concat());
    let expected = [
        "POST /add cache write cart:{owner} fields.quantity changed",
        "POST /checkout cache write cart:{owner} missing",
        "POST /menu body.total changed",
        "POST /profile cache write views:profile extra",
        "POST /online cache write online:{} ttl_ms changed",
    ];
    assert_eq!(list_differences(&cluster, "3"), expected.map(String::from).into());
}

#[test]
fn the_writes_of_redis_py_to_redis_are_compared() {
    let [redis, _] = list_server_programs();
    let settings = "settings.requirepass = 'secret'";
    check_redis_run(&find_python_program(), &redis, "redis://:secret@cache.test:6379", settings);
}

#[test]
fn the_writes_of_ioredis_to_valkey_over_tls_are_compared() {
    let [_, valkey] = list_server_programs();
    check_redis_run(&find_node_program(), &valkey, "rediss://cache.test:6379", "tls = true");
}

/// `shop` is followed. `billing` is on its server, and `ledger` on another.
#[test]
fn a_request_gets_several_databases_and_the_redis_keys_of_its_session() {
    let (runtime, programs) = (Runtime::new().unwrap(), find_system_programs());
    let (first, second, redis) = runtime.block_on(async {
        let (first, second) =
            tokio::join!(Production::start(&programs), Production::start(&programs));
        first.set_parameter("max_slot_wal_keep_size", "1GB").await;
        first.execute("CREATE DATABASE billing OWNER app").await;
        first.execute("SET ROLE app; CREATE TABLE items (id int PRIMARY KEY, price int)").await;
        for (client, id) in
            [(first.connect_to("billing").await.unwrap(), 3), (second.connect().await, 4)]
        {
            let script = format!(
                "SET ROLE app;
                 CREATE TABLE payers (id int PRIMARY KEY, email text);
                 CREATE TABLE entries (id serial PRIMARY KEY, payer_id int, cents int);
                 INSERT INTO payers VALUES ({id}, '{EMAIL}')"
            );
            client.batch_execute(&script).await.unwrap();
        }
        (first, second, RedisProduction::start(&list_server_programs()[0], "").await)
    });
    let format_billing_url = |role| first.format_url(role).replace("/shop", "/billing");
    let settings = format!(
        "database.source_url = '{}'
         database.addresses = ['first.test:5432']
         database.snapshot.method = 'follow'
         database.postgresql.billing = {{ source_url = '{}', addresses = ['first.test:5432'] }}
         database.postgresql.ledger = {{ source_url = '{}', addresses = ['second.test:5432'] }}
         database.redis.cache.addresses = ['cache.test:6379']",
        first.format_url("reader"),
        format_billing_url("reader"),
        second.format_url("reader"),
    );
    let urls = [
        ("SHOP_URL", first.format_url("app")),
        ("BILLING_URL", format_billing_url("app")),
        ("LEDGER_URL", second.format_url("app")),
        ("REDIS_URL", format!("redis://{}", redis.address)),
    ];
    let shadow_urls = [
        ("SHOP_URL", "postgresql://app@first.test/shop"),
        ("BILLING_URL", "postgresql://app@first.test/billing"),
        ("LEDGER_URL", "postgresql://app@second.test/shop"),
        ("REDIS_URL", "redis://cache.test"),
    ];
    let cluster = start_run(&find_python_program(), &urls, &shadow_urls, &settings);
    // Only the change log has this row.
    runtime.block_on(first.execute("INSERT INTO items VALUES (1, 100)"));
    cluster.post("total", &["/total"]);
    // The faulty variant differs only if the cart exists.
    cluster.post("add", &["/add", "/add"]);
    for database in ["billing", "ledger", "neither"] {
        cluster.post(database, &[&format!("/invoice?email={EMAIL}&wrong={database}")]);
    }
    let expected =
        ["total match", "add match", "add match", "billing match", "ledger match", "neither match"];
    assert_eq!(cluster.wait_for_verdicts("1", 6), expected);
    cluster.read_output(&["run", "stop", "--wait"]);
    assert_passes_gate(&cluster, "1");

    cluster.replay_again("faulty");
    let expected = [
        "total match",
        "add match",
        "add mismatch",
        "billing mismatch",
        "ledger mismatch",
        "neither match",
    ];
    assert_eq!(cluster.wait_for_verdicts("2", 6), expected);
    let expected = [
        "POST /add cache write cart:{owner} fields.quantity changed",
        "POST /invoice billing:public.entries.cents changed",
        "POST /invoice ledger:public.entries.cents changed",
    ];
    assert_eq!(list_differences(&cluster, "2"), expected.map(String::from).into());
    assert_eq!(
        find_files_containing(&cluster.path().join("data/snapshots"), "zora.quill"),
        Vec::<PathBuf>::new()
    );
}
