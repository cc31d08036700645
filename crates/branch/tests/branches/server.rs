//! Starts servers with the extension, and runs statements on them.
#![allow(clippy::print_stdout, reason = "a failed test shows the release and its log")]

use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::{env, fs};

use rustix::process::{Pid, Signal};
use shadowtee_branch::{
    Branch, Extension, FallbackReason, SERVER_SETTINGS, ServerVersion, StateId,
};
use shadowtee_testing::tools::get_tools_path;
use shadowtee_testing::{run_expecting, wait_until_ok};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage};

pub const ITEMS: &str = "CREATE TABLE items (id int PRIMARY KEY, amount int);
    INSERT INTO items VALUES (1, 10), (2, 20)";
const BRANCH_COUNT: usize = 4;
const PORT: u16 = 5432;

pub fn list_bin_directories() -> Vec<PathBuf> {
    if let Some(list) = env::var_os("POSTGRES_BIN_DIRECTORIES") {
        return env::split_paths(&list).collect();
    }
    let releases = fs::read_dir("/usr/lib/postgresql").unwrap();
    let directories = releases.map(|entry| entry.unwrap().path().join("bin"));
    directories.chain([get_tools_path("postgresql/bin")]).collect()
}

/// Calls `test` with a new server of each release, in which `schema` has run before `install`.
pub async fn with_each_release(schema: &str, test: impl AsyncFn(&Server)) {
    for bin_directory in list_bin_directories() {
        test(&Server::start(&bin_directory, schema, |_| {}).await).await;
    }
}

pub struct Server {
    pub extension: Arc<Extension>,
    pub config: Config,
    /// A connection outside every branch.
    pub applier: Client,
    _process: ServerProcess,
}

struct ServerProcess {
    child: Child,
    directory: TempDir,
}

impl Drop for ServerProcess {
    fn drop(&mut self) {
        rustix::process::kill_process(Pid::from_child(&self.child), Signal::QUIT).unwrap();
        self.child.wait().unwrap();
        if std::thread::panicking() {
            let log = fs::read_to_string(self.directory.path().join("log")).unwrap();
            println!("{}", &log[log.floor_char_boundary(log.len().saturating_sub(2000))..]);
        }
    }
}

/// PostgreSQL refuses to run as root.
pub fn create_unprivileged_command(program: impl AsRef<Path>) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-user=65534", "--map-group=65534", "setpriv", "--pdeathsig=QUIT"]);
    command.arg(program.as_ref());
    command
}

impl Server {
    /// Calls `prepare` with the data directory before the server starts.
    pub async fn start(bin_directory: &Path, schema: &str, prepare: impl Fn(&Path)) -> Self {
        let directory = TempDir::new().unwrap();
        let [data_directory, branch_directory] =
            ["data", "branch"].map(|name| directory.path().join(name));
        let mut initdb = create_unprivileged_command(bin_directory.join("initdb"));
        initdb.args(["--no-sync", "--no-locale", "--encoding=UTF8", "--username=postgres"]);
        run_expecting(0, initdb.arg(&data_directory));
        prepare(&data_directory);

        let postgres_path = bin_directory.join("postgres");
        let version_output = run_expecting(0, Command::new(&postgres_path).arg("--version"));
        print!("{version_output}");
        let version = ServerVersion::parse(&version_output).unwrap();
        fs::create_dir(&branch_directory).unwrap();
        let extension = Extension::create(&branch_directory, version, BRANCH_COUNT, PORT).unwrap();
        let library_path = Extension::get_library_path(&branch_directory);
        let child = create_unprivileged_command("env")
            .args(
                Extension::get_environment(&branch_directory)
                    .map(|(name, value)| format!("{name}={value}")),
            )
            .args([&postgres_path, Path::new("-D"), &data_directory])
            .args(SERVER_SETTINGS.iter().map(|(name, value)| format!("--{name}={value}")))
            .args(["--listen_addresses=", "--fsync=off", "--autovacuum=off"])
            .args(["--max_prepared_transactions=1", "--shared_buffers=16MB"])
            .arg(format!("--port={PORT}"))
            .arg(format!("--shared_preload_libraries={}", library_path.display()))
            .arg(format!("-k{},{}", directory.path().display(), branch_directory.display()))
            .stderr(fs::File::create(directory.path().join("log")).unwrap())
            .spawn()
            .unwrap();
        let mut config = Config::new();
        config.host_path(directory.path()).port(PORT).user("postgres").options("-c TimeZone=UTC");
        let process = ServerProcess { child, directory };
        let applier = wait_until_ok(async || connect(&config).await).await;
        execute(&applier, schema).await;
        shadowtee_branch::install(&applier).await.unwrap();
        Self { extension, config, applier, _process: process }
    }

    /// Commits `statements` outside the branches, and returns the resulting state.
    pub async fn apply(&self, statements: &str) -> StateId {
        execute(&self.applier, statements).await;
        StateId(
            execute(&self.applier, "SELECT shadowtee_branch.mark_state()").await.parse().unwrap(),
        )
    }

    /// Returns the branch with `index` on the newest state, and a service's connection to it.
    pub async fn open_branch(&self, index: usize) -> (Branch, Client) {
        let mut branch = self.extension.open_branch(index, &self.config).await.unwrap();
        branch.reset(self.apply("").await.into()).await.unwrap();
        (branch, self.connect_service(index).await)
    }

    /// Returns the service's end of a TCP connection whose other end the server has.
    pub async fn attach_stream(&self, index: usize, is_replica: bool) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let server_stream = listener.accept().await.unwrap().0.into_std().unwrap();
        self.extension.attach_connection(index, server_stream.into(), is_replica).await.unwrap();
        stream
    }

    pub async fn connect_service(&self, index: usize) -> Client {
        start_session(&self.config, self.attach_stream(index, false).await).await
    }
}

pub async fn connect(config: &Config) -> Result<Client, String> {
    let (client, connection) = config.connect(NoTls).await.map_err(|error| format!("{error:?}"))?;
    tokio::spawn(connection);
    Ok(client)
}

pub async fn start_session(config: &Config, stream: TcpStream) -> Client {
    let (client, connection) = config.connect_raw(stream, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

/// Returns the rows of `statements`, with `,` between values and a space between rows.
async fn query_rows(client: &Client, statements: &str) -> Result<String, tokio_postgres::Error> {
    let messages = client.simple_query(statements).await?;
    let rows = messages.iter().filter_map(|message| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some(Vec::from_iter((0..row.len()).map(|index| row.get(index).unwrap_or("NULL"))).join(","))
    });
    Ok(Vec::from_iter(rows).join(" "))
}

/// Returns the rows of `statements`, which must succeed.
pub async fn execute(client: &Client, statements: &str) -> String {
    query_rows(client, statements).await.unwrap_or_else(|error| panic!("{statements}: {error:?}"))
}

/// Returns the rows of `statements`, or `ERROR` and the SQLSTATE.
pub async fn try_execute(client: &Client, statements: &str) -> String {
    query_rows(client, statements).await.unwrap_or_else(|error| {
        format!(
            "ERROR {}",
            error.code().unwrap_or_else(|| panic!("{statements}: {error:?}")).code()
        )
    })
}

pub fn get_fallback_reason(branch: &Branch) -> Option<FallbackReason> {
    branch.get_summary().fallback.map(|fallback| fallback.reason)
}

pub async fn get_oid(client: &Client, relation_name: &str) -> u32 {
    execute(client, &format!("SELECT '{relation_name}'::regclass::oid")).await.parse().unwrap()
}
