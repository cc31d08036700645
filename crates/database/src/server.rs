//! One PostgreSQL server in a sandbox, and the superuser's connections to it.

use std::collections::BTreeMap;
use std::fs::File;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use shadowtee_overlay::{MountSource, Overlay, Owner, PathContext};
use shadowtee_sandbox::{
    DataDirectory, DataSource, GeneratedFile, Process, ProcessSpec, Sandbox, Signal,
    get_sandbox_user,
};
use tokio::net::UnixStream;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_postgres::{AsyncMessage, Client, NoTls, Notification};

use crate::error::{DatabaseError, Result, SqlContext};
use crate::replication::ReplicationConnection;
use crate::server_log::{LINE_PREFIX, ServerLog};
use crate::spool::SpooledSocket;
use crate::standby::{PRIMARY_SOCKET_PATH, add_standby_settings};
use crate::{ConnectionCount, Programs, ServerLibrary};

/// The cluster's bootstrap superuser. It can connect only through the unix socket, which the
/// service cannot see.
pub const ADMIN_ROLE: &str = "shadowtee_admin";

/// Connection options that fix the text form of every value, and that override the timeouts and
/// search path of a role or database.
pub const TEXT_FORMAT_OPTIONS: &str = "-c DateStyle=ISO,YMD -c IntervalStyle=postgres \
    -c TimeZone=UTC -c bytea_output=hex -c extra_float_digits=3 -c lc_monetary=C \
    -c xmloption=content -c standard_conforming_strings=on -c search_path=pg_catalog \
    -c statement_timeout=0 -c lock_timeout=0 -c idle_in_transaction_session_timeout=0";
/// Connection options that override what a database sets for the superuser's sessions.
pub const ADMIN_OPTIONS: &str = "-c default_transaction_read_only=off -c synchronous_commit=on \
    -c role=none \
    -c default_transaction_isolation=read\\ committed";

/// The subdirectory of a data directory that holds the tables and indexes.
pub(crate) const RELATIONS_DIRECTORY: &str = "base";
/// A session drops the notifications that exceed this between two reads.
const MAX_NOTIFICATION_COUNT: usize = 1 << 14;
const DATA_PATH: &str = "/postgresql/data";
const SOCKET_PATH: &str = "/postgresql/socket";
const HBA_PATH: &str = "/postgresql/pg_hba.conf";
const CERTIFICATE_PATH: &str = "/postgresql/server.crt";
const KEY_PATH: &str = "/postgresql/server.key";
/// The port of a server without a listen address.
pub const DEFAULT_PORT: u16 = 5432;
const STARTUP_TIMEOUT: Duration = Duration::from_mins(10);
/// A copy of a running cluster replays the WAL that was written while it was made.
const RECOVERY_TIMEOUT: Duration = Duration::from_hours(12);
/// Makes a server recover from the start of the backup that its directory holds.
pub const BACKUP_LABEL_FILE: &str = "backup_label";
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// No setting can override these. A server that restarts by itself would hide the crash.
const FIXED_SETTINGS: [(&str, &str); 12] = [
    ("archive_mode", "off"),
    ("hba_file", HBA_PATH),
    ("lc_messages", "C"),
    ("log_destination", "stderr"),
    ("log_error_verbosity", "terse"),
    ("log_line_prefix", LINE_PREFIX),
    ("log_min_error_statement", "panic"),
    ("log_min_messages", "error"),
    ("logging_collector", "off"),
    ("max_logical_replication_workers", "0"),
    ("restart_after_crash", "off"),
    ("unix_socket_directories", SOCKET_PATH),
];

/// Returns the owner that a server's files must have.
pub fn get_file_owner() -> Owner {
    let user = get_sandbox_user();
    Owner { uid: user.uid, gid: user.gid }
}

/// Creates `data_directory` and runs `initdb` on it in `sandbox`, with data checksums.
pub async fn initialize_cluster(
    sandbox: &Sandbox,
    programs: &Programs,
    data_directory: &Path,
) -> Result<()> {
    get_file_owner().create_directory(data_directory)?;
    let arguments = ["--pgdata", DATA_PATH, "--username", ADMIN_ROLE, "--encoding=UTF8"]
        .into_iter()
        .chain(["--locale=C", "--auth=reject", "--data-checksums", "--no-sync", "--wal-segsize=8"]);
    let mut spec = create_process_spec(programs, "initdb", arguments.map(String::from));
    spec.data_directories.push(bind_directory(data_directory, DATA_PATH));
    let mut process = sandbox.spawn_process(spec).await?;
    let log = ServerLog::default();
    tokio::join!(
        ServerLog::default().collect_output(process.take_stdout()),
        log.clone().collect_output(process.take_stderr()),
    );
    match process.wait().await {
        Ok(status) if status.success() => Ok(()),
        status => Err(describe_exit("initdb", status, &log)),
    }
}

/// Describes a server.
pub struct ServerSpec<'a> {
    /// The release to run.
    pub programs: &'a Programs,
    /// The cluster. Its files belong to [`get_file_owner`].
    pub data_directory: &'a Path,
    /// Replaces the cluster's `base` directory.
    pub relations: Option<&'a dyn Overlay>,
    /// A directory for the unix socket. It is created if it does not exist.
    pub socket_directory: &'a Path,
    /// Where the server accepts every role except [`ADMIN_ROLE`], with any password.
    pub listen_address: Option<SocketAddr>,
    /// Server parameters.
    pub settings: BTreeMap<String, String>,
}

/// A running server. Dropping it kills the server.
pub struct Server {
    process: Process,
    connector: Connector,
    log: ServerLog,
    log_reader: Option<JoinHandle<()>>,
}

impl Server {
    /// Starts a server and waits until it accepts connections.
    pub async fn start(sandbox: &Sandbox, spec: ServerSpec<'_>) -> Result<Self> {
        Self::start_as(sandbox, spec, None, None).await
    }

    /// Like [`start`](Self::start). With `primary`, the server is its hot standby, and shares its log.
    pub async fn start_as(
        sandbox: &Sandbox,
        mut spec: ServerSpec<'_>,
        primary: Option<&Self>,
        library: Option<&ServerLibrary>,
    ) -> Result<Self> {
        if !spec.socket_directory.exists() {
            get_file_owner().create_directory(spec.socket_directory)?;
        }
        let port = spec.listen_address.map_or(DEFAULT_PORT, |address| address.port());
        let connector = Connector::open(spec.socket_directory, port)?;
        // A new PID namespace reuses the process IDs in a killed server's lock files.
        let _ = std::fs::remove_file(spec.data_directory.join("postmaster.pid"));
        let _ = std::fs::remove_file(connector.get_socket_path().with_added_extension("lock"));

        if let Some(primary) = primary {
            add_standby_settings(
                &mut spec.settings,
                primary.connector.port,
                spec.programs.major_version,
            );
            let signal_path = spec.data_directory.join("standby.signal");
            // The server opens it only to flush it, and ignores a failure.
            File::create(&signal_path).describe_path("create", &signal_path)?;
        }
        let is_backup = spec.data_directory.join(BACKUP_LABEL_FILE).exists();
        let timeout = if is_backup { RECOVERY_TIMEOUT } else { STARTUP_TIMEOUT };
        let mut process_spec = describe_server(sandbox, &spec, port, library)?;
        process_spec.data_directories.extend(primary.map(|primary| {
            bind_directory(&primary.connector.socket_directory, PRIMARY_SOCKET_PATH)
        }));
        let mut process = sandbox.spawn_process(process_spec).await?;
        if let Some(MountSource::Fuse(fuse_server)) = spec.relations.map(Overlay::get_mount_source)
            && let Some(device) = process.take_fuse_device()
        {
            fuse_server.serve(device).describe_path("serve the overlay of", spec.data_directory)?;
        }
        let log = primary.map(|primary| primary.log.clone()).unwrap_or_default();
        let log_reader = Some(tokio::spawn(log.clone().collect_output(process.take_stderr())));
        let mut server = Self { process, connector: connector.clone(), log, log_reader };
        tokio::select! {
            error = server.wait_for_exit() => return Err(error),
            result = connector.wait_until_ready(timeout) => result?,
        }
        Ok(server)
    }

    /// Connects as the superuser.
    pub fn connector(&self) -> &Connector {
        &self.connector
    }

    pub(crate) fn process(&self) -> &Process {
        &self.process
    }

    pub(crate) fn log(&self) -> &ServerLog {
        &self.log
    }

    /// Returns the connections of roles other than [`ADMIN_ROLE`] since the last call. It needs the
    /// setting `log_connections`.
    pub fn take_connection_counts(&self) -> Vec<ConnectionCount> {
        self.log.take_connection_counts()
    }

    pub(crate) fn find_storage_failure(&self) -> Option<String> {
        self.log.find_storage_failure()
    }

    /// Waits until the server has ended, and describes how. Cancel safe.
    pub async fn wait_for_exit(&mut self) -> DatabaseError {
        let status = self.process.wait().await;
        if let Some(log_reader) = &mut self.log_reader {
            let _ = log_reader.await;
            self.log_reader = None;
        }
        describe_exit("postgres", status, &self.log)
    }

    /// Shuts the server down with a checkpoint, so that its next start needs no recovery.
    pub async fn stop(&mut self) -> Result<()> {
        let _ = self.process.send_signal(Signal::INT);
        match self.process.wait().await {
            Ok(status) if status.success() => Ok(()),
            _ => Err(self.wait_for_exit().await),
        }
    }

    /// Kills every process of the server and waits until they have ended.
    pub async fn kill(&mut self) {
        let _ = self.process.kill().await;
    }
}

fn describe_server(
    sandbox: &Sandbox,
    spec: &ServerSpec<'_>,
    port: u16,
    library: Option<&ServerLibrary>,
) -> Result<ProcessSpec> {
    let hba_rules = format!(
        "local all,replication all trust\nhost all {ADMIN_ROLE} all reject\nhost all all all trust\n"
    );
    let mut files = vec![GeneratedFile::new(HBA_PATH, hba_rules)];
    let mut settings = spec.settings.clone();
    let mut set = |name: &str, value: &str| settings.insert(name.into(), value.into());
    for (name, value) in FIXED_SETTINGS {
        set(name, value);
    }
    set("port", &port.to_string());
    let listen_ip = spec.listen_address.map(|address| address.ip().to_string());
    set("listen_addresses", &listen_ip.unwrap_or_default());
    if spec.listen_address.is_some() {
        let certificate = sandbox.issue_database_certificate()?;
        files.push(GeneratedFile::new(CERTIFICATE_PATH, certificate.certificate_pem));
        files.push(GeneratedFile::new(KEY_PATH, certificate.key_pem));
        // A service's restart must end its statements. Earlier releases lack this setting.
        if spec.programs.major_version >= 14 {
            set("client_connection_check_interval", "1s");
        }
        // Logical decoding omits notifications.
        set("trace_notify", "on");
        set("log_min_messages", "debug1");
        set("ssl", "on");
        set("ssl_cert_file", CERTIFICATE_PATH);
        set("ssl_key_file", KEY_PATH);
    }
    if let Some(library) = library {
        library.add_settings(&mut settings);
    }
    let arguments = settings.iter().map(|(name, value)| format!("--{name}={value}"));
    let arguments = ["-D".into(), DATA_PATH.into()].into_iter().chain(arguments);
    let mut data_directories = vec![
        bind_directory(spec.data_directory, DATA_PATH),
        bind_directory(spec.socket_directory, SOCKET_PATH),
    ];
    let mut environment = BTreeMap::new();
    let target = Path::new(DATA_PATH).join(RELATIONS_DIRECTORY);
    match spec.relations.map(Overlay::get_mount_source) {
        None => {}
        Some(MountSource::Directory(path)) => data_directories.push(bind_directory(path, target)),
        Some(MountSource::Fuse(server)) => {
            let result = server.enable_direct_reads(&target);
            let direct_reads =
                result.describe_path("create the block map for", spec.data_directory)?;
            data_directories.push(DataDirectory { source: DataSource::Fuse, target });
            data_directories.extend(direct_reads.directories.map(|(source, target)| {
                DataDirectory { source: DataSource::ReadOnlyHost(source), target }
            }));
            files.push(GeneratedFile::new(direct_reads.library.0, direct_reads.library.1));
            environment.extend(direct_reads.environment);
        }
    }
    let process_spec = create_process_spec(spec.programs, "postgres", arguments);
    let mut process_spec = ProcessSpec { files, data_directories, environment, ..process_spec };
    if let Some(library) = library {
        library.add_to_process(&mut process_spec);
    }
    Ok(process_spec)
}

fn create_process_spec(
    programs: &Programs,
    name: &str,
    arguments: impl Iterator<Item = String>,
) -> ProcessSpec {
    let program = programs.get_path(name).to_string_lossy().into_owned();
    let command = std::iter::once(program).chain(arguments).collect();
    ProcessSpec { command, mounts: programs.get_mounts(), ..ProcessSpec::default() }
}

fn bind_directory(source: &Path, target: impl Into<PathBuf>) -> DataDirectory {
    DataDirectory { source: DataSource::Host(source.into()), target: target.into() }
}

fn describe_exit(
    program: &'static str,
    status: std::io::Result<ExitStatus>,
    log: &ServerLog,
) -> DatabaseError {
    let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
    let outcome = format!("ended ({status})");
    DatabaseError::Program { program, outcome, output: log.get_last_lines() }
}

/// Returns the superuser's connection parameters for `database`, without an address.
pub fn create_admin_config(database: &str) -> tokio_postgres::Config {
    let mut config = tokio_postgres::Config::new();
    config.user(ADMIN_ROLE).dbname(database);
    config.options(format!("{TEXT_FORMAT_OPTIONS} {ADMIN_OPTIONS}"));
    config
}

/// Opens superuser connections to one server through its unix socket.
#[derive(Clone)]
pub struct Connector {
    socket_directory: PathBuf,
    /// Gives the socket a path that fits `sockaddr_un`, however long the directory's is.
    socket_directory_handle: Arc<File>,
    port: u16,
}

impl Connector {
    fn open(socket_directory: &Path, port: u16) -> Result<Self> {
        let handle = File::open(socket_directory).describe_path("open", socket_directory)?;
        let socket_directory_handle = Arc::new(handle);
        Ok(Self { socket_directory: socket_directory.into(), socket_directory_handle, port })
    }

    fn get_socket_path(&self) -> PathBuf {
        let descriptor = self.socket_directory_handle.as_raw_fd();
        format!("/proc/self/fd/{descriptor}/.s.PGSQL.{}", self.port).into()
    }

    async fn connect_socket(&self) -> Result<UnixStream> {
        let stream = UnixStream::connect(self.get_socket_path()).await;
        Ok(stream.describe_path("connect to the socket in", &self.socket_directory)?)
    }

    async fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let deadline = tokio::time::Instant::now() + timeout;
        loop {
            match self.connect("template1").await {
                Ok(_) => return Ok(()),
                Err(error) if tokio::time::Instant::now() > deadline => return Err(error),
                Err(_) => tokio::time::sleep(STARTUP_POLL_INTERVAL).await,
            }
        }
    }

    /// Connects to `database` with [`TEXT_FORMAT_OPTIONS`].
    pub async fn connect(&self, database: &str) -> Result<Client> {
        Ok(self.connect_for_notifications(database).await?.0)
    }

    /// Like [`connect`](Self::connect), and also returns the notifications that the session gets.
    pub(crate) async fn connect_for_notifications(
        &self,
        database: &str,
    ) -> Result<(Client, mpsc::Receiver<Notification>)> {
        let config = create_admin_config(database);
        let result = config.connect_raw(self.connect_socket().await?, NoTls).await;
        let (client, mut connection) = result.describe_sql("connect to the sandboxed database")?;
        let (sender, receiver) = mpsc::channel(MAX_NOTIFICATION_COUNT);
        tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await
            {
                if let AsyncMessage::Notification(notification) = message {
                    let _ = sender.try_send(notification);
                }
            }
        });
        Ok((client, receiver))
    }

    pub(crate) async fn connect_for_replication(
        &self,
        database: &str,
    ) -> Result<ReplicationConnection> {
        let file = tempfile::tempfile_in(&self.socket_directory);
        let file = file.describe_path("create a file in", &self.socket_directory)?;
        let stream = Box::new(SpooledSocket::new(self.connect_socket().await?, file));
        ReplicationConnection::connect(stream, ADMIN_ROLE, None, database, "").await
    }

    /// Returns a command that runs the client program at `path` on the host, connected to
    /// `database`. The program must not change its working directory.
    pub fn create_client_command(&self, path: &Path, database: &str) -> tokio::process::Command {
        let mut command = tokio::process::Command::new(path);
        command
            .env_clear()
            .current_dir(&self.socket_directory)
            .envs([("PGHOST", "/proc/self/cwd"), ("PGUSER", ADMIN_ROLE), ("PGDATABASE", database)])
            .env("PGPORT", self.port.to_string())
            .env("PGOPTIONS", ADMIN_OPTIONS)
            .kill_on_drop(true);
        command
    }
}
