//! One server in a sandbox, and the worker's connections to it.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use redis::aio::MultiplexedConnection;
use redis::{AsyncConnectionConfig, Pipeline, RedisConnectionInfo};
use shadowtee_config::RedisConfig;
use shadowtee_overlay::{OwnedDirectory, Owner, PathContext};
use shadowtee_sandbox::{
    DataDirectory, DataSource, GeneratedFile, Process, ProcessSpec, Sandbox, get_sandbox_user,
};
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;

use crate::WriteOutcome;
use crate::details::read_details;
use crate::stream::{ADMIN_USER, MARKER_DATABASE_INDEX, add_own_write_marker};
use crate::stream_ids::StreamIds;
use crate::{CommandStream, Entry, ExpirySource, Key, KeyReader, RedisError, Result, Unreadable};

const PROGRAM_NAMES: [&str; 2] = ["valkey-server", "redis-server"];
/// Older releases lack `PEXPIRETIME`, and replicate relative expiries.
const MIN_MAJOR_VERSION: u32 = 7;
const DATA_PATH: &str = "/redis/data";
const CONFIG_PATH: &str = "/redis/redis.conf";
const CERTIFICATE_PATH: &str = "/redis/server.crt";
const KEY_PATH: &str = "/redis/server.key";
/// Redis and Valkey derive their hash seed from this file's first bytes. With a constant seed, all copies
/// have one order in `SCAN`, `SMEMBERS` and `HGETALL`. OpenSSL uses `getrandom(2)` instead.
const SEED_PATH: &str = "/dev/urandom";
const SEED: [u8; 64] = [1; 64];
const SOCKET_NAME: &str = "socket";
const STARTUP_TIMEOUT: Duration = Duration::from_mins(1);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How long a server may keep using an earlier reading of the wall clock.
const CLOCK_CACHE_TIME: Duration = Duration::from_millis(1);
const MAX_OUTPUT_BYTES: u64 = 4096;
/// How many keys one round trip reads or writes.
const BATCH_LENGTH: usize = 512;
const EVENTS_SETTING: &str = "notify-keyspace-events";

/// No setting can override these.
const FIXED_SETTINGS: &str = "
appendonly no
client-output-buffer-limit normal 1gb 0 0
client-output-buffer-limit replica 1gb 0 0
daemonize no
# For `detect_keyspace_events`.
enable-debug-command local
# Makes an expiry an UNLINK in the replication stream, so that a DEL is always a client's.
lazyfree-lazy-expire yes
logfile /dev/null
maxmemory-policy noeviction
protected-mode no
rdb-del-sync-files yes
repl-diskless-sync no
# The virtual clock jumps.
repl-timeout 2147483647
save ''
timeout 0
";

/// Returns the path of `config.program`, or else of the first known server in `PATH`. `name` is the
/// store's.
pub fn find_program(name: &str, config: &RedisConfig) -> Result<PathBuf> {
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let installed = std::env::split_paths(&search_path)
        .flat_map(|directory| PROGRAM_NAMES.map(|program| directory.join(program)));
    let paths = config.program.clone().map_or_else(|| installed.collect(), |path| vec![path]);
    let find_usable = |path: PathBuf| {
        // One binary is several programs, so only the directory's links are resolved.
        let path = path.parent()?.canonicalize().ok()?.join(path.file_name()?);
        let output = Command::new(&path).arg("--version").output().ok()?.stdout;
        let version = str::from_utf8(&output).ok()?.split_once(" v=")?.1.split('.').next()?;
        (version.parse::<u32>().ok()? >= MIN_MAJOR_VERSION).then_some(path)
    };
    paths.into_iter().find_map(find_usable).ok_or_else(|| {
        let (key, release) = (format!("database.redis.{name}.program"), MIN_MAJOR_VERSION);
        RedisError::Server(match &config.program {
            Some(path) => format!("{key} = {path:?} is not Redis or Valkey {release} or newer"),
            None => format!("install Redis or Valkey {release} or newer, or set {key}"),
        })
    })
}

/// Returns the value of `field` in a reply of `INFO`.
pub fn read_info_field<'a>(info: &'a str, field: &str) -> Option<&'a str> {
    info.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'))
}

/// A server at production's addresses in one sandbox. Dropping it kills the server and deletes its
/// directory.
pub struct ShadowRedis {
    _process: Process,
    connection: MultiplexedConnection,
    stream_ids: RefCell<StreamIds>,
    /// Whether a field of any hash has ever had an expiry. An older server has no command to ask.
    has_field_expiry: Cell<bool>,
    /// The value of [`EVENTS_SETTING`].
    event_classes: RefCell<String>,
    /// Gives the socket a path that fits `sockaddr_un`, however long the directory's is.
    directory_handle: File,
    directory: OwnedDirectory,
}

fn describe_process(
    sandbox: &Sandbox,
    name: &str,
    config: &RedisConfig,
    program: &Path,
    directory: &Path,
) -> Result<ProcessSpec> {
    let address = sandbox.get_store_address(&RedisConfig::format_addresses_key(name));
    let address = address.expect("the sandbox has the addresses of each store");
    let mut lines =
        Vec::from_iter(config.settings.iter().map(|(key, value)| format!("{key} {value}")));
    lines.extend([
        FIXED_SETTINGS.into(),
        format!("bind {}", address.ip()),
        format!("databases {}", MARKER_DATABASE_INDEX + 1),
        format!("dir {DATA_PATH}"),
        // The fork for `SYNC` is noticed by a timer. `open_stream` restores the default.
        "hz 200".into(),
        format!("maxmemory {}", config.max_memory.as_u64()),
        format!("unixsocket {DATA_PATH}/{SOCKET_NAME}"),
        format!("user {ADMIN_USER} on nopass allkeys allchannels allcommands"),
        format!("port {}", if config.tls { 0 } else { address.port() }),
    ]);
    let mut files = vec![GeneratedFile::new(SEED_PATH, SEED)];
    if config.tls {
        let certificate = sandbox.issue_database_certificate()?;
        files.push(GeneratedFile::new(CERTIFICATE_PATH, certificate.certificate_pem));
        files.push(GeneratedFile::new(KEY_PATH, certificate.key_pem));
        lines.push(format!(
            "tls-port {}\ntls-cert-file {CERTIFICATE_PATH}\ntls-key-file {KEY_PATH}\ntls-auth-clients no",
            address.port()
        ));
    }
    files.push(GeneratedFile::new(CONFIG_PATH, lines.join("\n")));
    let prefix = program.ancestors().nth(2).filter(|prefix| !prefix.starts_with("/usr"));
    let source = DataSource::Host(directory.into());
    Ok(ProcessSpec {
        command: vec![program.to_string_lossy().into(), CONFIG_PATH.into()],
        mounts: prefix.map(PathBuf::from).into_iter().collect(),
        files,
        data_directories: vec![DataDirectory { source, target: DATA_PATH.into() }],
        ..ProcessSpec::default()
    })
}

async fn connect_socket(directory_handle: &File) -> std::io::Result<UnixStream> {
    UnixStream::connect(format!("/proc/self/fd/{}/{SOCKET_NAME}", directory_handle.as_raw_fd()))
        .await
}

async fn wait_for_socket(process: &mut Process, directory_handle: &File) -> Result<UnixStream> {
    let poll = async {
        loop {
            match connect_socket(directory_handle).await {
                Ok(socket) => return socket,
                Err(_) => tokio::time::sleep(STARTUP_POLL_INTERVAL).await,
            }
        }
    };
    let mut stderr = process.take_stderr().expect("it is taken once").take(MAX_OUTPUT_BYTES);
    let status = tokio::select! {
        result = tokio::time::timeout(STARTUP_TIMEOUT, poll) => return result.map_err(|_| {
            RedisError::Server(format!("the server did not start within {STARTUP_TIMEOUT:?}"))
        }),
        status = process.wait() => status,
    };
    let (status, mut output) =
        (status.map_or("unknown status".into(), |it| it.to_string()), Vec::new());
    let _ = stderr.read_to_end(&mut output).await;
    let output = String::from_utf8_lossy(&output);
    Err(RedisError::Server(format!("the server ended ({status}):\n{}", output.trim())))
}

impl ShadowRedis {
    /// Starts the empty server of the store `name`, with its files in `directory`, which must not exist.
    pub async fn start(
        sandbox: &Sandbox,
        name: &str,
        config: &RedisConfig,
        program: &Path,
        directory: &Path,
    ) -> Result<Self> {
        let user = get_sandbox_user();
        Owner { uid: user.uid, gid: user.gid }.create_directory(directory)?;
        let directory = OwnedDirectory::adopt(directory.into());
        let directory_handle =
            File::open(directory.path()).describe_path("open", directory.path())?;
        let spec = describe_process(sandbox, name, config, program, directory.path())?;
        let mut process = sandbox.spawn_process(spec).await?;
        let socket = wait_for_socket(&mut process, &directory_handle).await?;
        let login =
            RedisConnectionInfo::default().set_username(ADMIN_USER).set_password(ADMIN_USER);
        let options = AsyncConnectionConfig::new().set_response_timeout(None);
        let (connection, driver) =
            MultiplexedConnection::new_with_config(&login, socket, options).await?;
        tokio::spawn(driver);
        Ok(Self {
            _process: process,
            connection,
            stream_ids: RefCell::default(),
            has_field_expiry: Cell::default(),
            event_classes: RefCell::default(),
            directory_handle,
            directory,
        })
    }

    /// Starts reporting the writes from now on.
    pub async fn open_stream(&self) -> Result<CommandStream> {
        let connect = async || {
            let result = connect_socket(&self.directory_handle).await;
            result.describe_path("connect to the socket in", self.directory.path())
        };
        let (replica, monitor) = (connect().await?, connect().await?);
        let stream = CommandStream::open(self.connection.clone(), replica, monitor).await?;
        self.run_pipeline::<()>(redis::pipe().cmd("CONFIG").arg(&["SET", "hz", "10"])).await?;
        Ok(stream)
    }

    async fn run_pipeline<T: redis::FromRedisValue>(&self, pipeline: &Pipeline) -> Result<T> {
        Ok(pipeline.query_async(&mut self.connection.clone()).await?)
    }

    /// Finds out whether the settings or a client have enabled keyspace events. If so, the server from now on removes
    /// an expired key only when a command uses it.
    pub async fn detect_keyspace_events(&self) -> Result<()> {
        let ((_, classes),): ((String, String),) =
            self.run_pipeline(redis::pipe().cmd("CONFIG").arg(("GET", EVENTS_SETTING))).await?;
        self.event_classes.replace(classes);
        if self.has_keyspace_events() {
            self.run_pipeline::<()>(redis::pipe().cmd("DEBUG").arg(("SET-ACTIVE-EXPIRE", 0)))
                .await?;
        }
        Ok(())
    }

    /// Returns the result of the last `detect_keyspace_events`.
    pub fn has_keyspace_events(&self) -> bool {
        !self.event_classes.borrow().is_empty()
    }

    /// Replaces each key with its entry, or deletes it. Neither the stream nor an event reports that. An entry
    /// that has expired on the sandbox's clock deletes its key.
    pub async fn write_entries<E: AsRef<Entry>>(
        &self,
        entries: impl Iterator<Item = Result<(Key, Option<E>)>>,
    ) -> Result<()> {
        let mut entries = entries.peekable();
        while entries.peek().is_some() {
            let (mut pipeline, mut database_index) = (redis::pipe(), None);
            add_own_write_marker(pipeline.atomic());
            let set_events = |pipeline: &mut Pipeline, classes: &str| {
                if self.has_keyspace_events() {
                    pipeline.cmd("CONFIG").arg(("SET", EVENTS_SETTING, classes));
                }
            };
            set_events(&mut pipeline, "");
            for result in entries.by_ref().take(BATCH_LENGTH) {
                let (key, entry) = result?;
                if database_index.replace(key.database_index) != Some(key.database_index) {
                    pipeline.cmd("SELECT").arg(key.database_index);
                }
                pipeline.cmd("DEL").arg(&key.name[..]);
                let Some(entry) = entry.as_ref().map(E::as_ref) else { continue };
                entry.add_commands(&key.name, &mut pipeline);
                self.has_field_expiry.update(|has| has || !entry.field_expiries.is_empty());
                let mut stream_ids = self.stream_ids.borrow_mut();
                if let Some(id) = stream_ids.find_higher_id(&key, entry) {
                    pipeline.cmd("XSETID").arg(&key.name[..]).arg(id);
                }
                stream_ids.add_entry(&key, entry);
            }
            set_events(&mut pipeline, &self.event_classes.borrow());
            self.run_pipeline::<()>(&pipeline).await?;
        }
        Ok(())
    }

    /// Returns the entry of each of `keys`, or `None` for a key that does not exist.
    pub async fn read_entries(
        &self,
        keys: &[Key],
    ) -> Result<Vec<Result<Option<Entry>, Unreadable>>> {
        let mut entries = Vec::new();
        let databases = keys.chunk_by(|left, right| left.database_index == right.database_index);
        for batch in databases.flat_map(|keys| keys.chunks(BATCH_LENGTH)) {
            let mut reader = KeyReader {
                connection: self.connection.clone(),
                database_index: batch[0].database_index,
                expiry_source: ExpirySource::Server,
                rate_limiter: None,
            };
            let names = Vec::from_iter(batch.iter().map(|key| key.name.clone()));
            entries.extend(reader.read_entries(&names).await?);
        }
        for (key, entry) in keys.iter().zip(&mut entries) {
            if let Ok(Some(entry)) = entry {
                let mut connection = self.connection.clone();
                read_details(&mut connection, (key, entry), self.has_field_expiry.get()).await?;
                self.stream_ids.borrow_mut().add_entry(key, entry);
            }
        }
        Ok(entries)
    }

    /// Returns the names of the keys in each of `commands`, by the server's own table of commands.
    pub async fn list_key_names(&self, commands: &[crate::Command]) -> Result<Vec<Vec<Bytes>>> {
        let mut names = Vec::new();
        for batch in commands.chunks(BATCH_LENGTH) {
            let mut pipeline = redis::pipe();
            for command in batch {
                let sets_expiry = command.outcome != Some(WriteOutcome::NoOp)
                    && command.find_field_expiry().is_some();
                self.has_field_expiry.update(|has| has || sets_expiry);
                pipeline.ignore_errors().cmd("COMMAND").arg("GETKEYS").arg(&command.name);
                command.arguments.iter().for_each(|argument| _ = pipeline.arg(&argument[..]));
            }
            // A command without keys gets an error.
            let replies: Vec<redis::RedisResult<Vec<Bytes>>> = self.run_pipeline(&pipeline).await?;
            names.extend(replies.into_iter().map(Result::unwrap_or_default));
        }
        Ok(names)
    }

    /// Waits until the server has noticed a step of the clock of `sandbox`. Valkey 9.1 reads the wall
    /// clock once per millisecond, and adds monotonic time in between.
    pub async fn wait_for_clock(&self, sandbox: &Sandbox) -> Result<()> {
        let earliest = sandbox.read_clock();
        let ((seconds, microseconds),): ((u64, u32),) =
            self.run_pipeline(redis::pipe().cmd("TIME")).await?;
        let time = UNIX_EPOCH + Duration::new(seconds, microseconds * 1000);
        if !(earliest - CLOCK_CACHE_TIME..=sandbox.read_clock() + CLOCK_CACHE_TIME).contains(&time)
        {
            tokio::time::sleep(CLOCK_CACHE_TIME).await;
        }
        Ok(())
    }

    /// Whether a client has sent `MULTI`, and not yet `EXEC` or `DISCARD`.
    pub async fn has_open_transaction(&self) -> Result<bool> {
        let (clients,): (String,) =
            self.run_pipeline(redis::pipe().cmd("CLIENT").arg("LIST")).await?;
        Ok(clients.split(' ').any(|field| field.starts_with("flags=") && field.contains('x')))
    }

    /// Ends the blocking commands of the clients at `addresses` as their timeouts would, and lets the server end
    /// those whose deadlines the clock of `sandbox` has passed.
    pub async fn unblock_clients(&self, sandbox: &Sandbox, addresses: &[String]) -> Result<()> {
        self.wait_for_clock(sandbox).await?;
        let (clients,): (String,) =
            self.run_pipeline(redis::pipe().cmd("CLIENT").arg("LIST")).await?;
        for line in clients.lines() {
            let find_field = |name| line.split(' ').find_map(|field| field.strip_prefix(name));
            if let Some((id, address)) = find_field("id=").zip(find_field("addr="))
                && addresses.iter().any(|it| it == address)
            {
                self.run_pipeline::<()>(redis::pipe().cmd("CLIENT").arg(&["UNBLOCK", id])).await?;
            }
        }
        Ok(())
    }

    /// Makes every write wait, the worker's too, or lets them continue.
    pub async fn pause_writes(&self, is_paused: bool) -> Result<()> {
        // The timeout is in milliseconds of the virtual clock.
        let arguments =
            if is_paused { &["PAUSE", "1000000000", "WRITE"][..] } else { &["UNPAUSE"] };
        self.run_pipeline(redis::pipe().cmd("CLIENT").arg(arguments)).await
    }

    /// Makes the server accept new connections on `port` instead of its former one. `config` is the one of its start.
    pub async fn set_port(&self, config: &RedisConfig, port: u16) -> Result<()> {
        let setting = if config.tls { "tls-port" } else { "port" };
        self.run_pipeline(redis::pipe().cmd("CONFIG").arg(("SET", setting, port))).await
    }

    /// Returns the bytes that count toward `max_memory`.
    pub async fn get_used_memory(&self) -> Result<u64> {
        let (info,): (String,) = self.run_pipeline(redis::pipe().cmd("INFO").arg("memory")).await?;
        Ok(read_info_field(&info, "used_memory").and_then(|text| text.parse().ok()).unwrap_or(0))
    }
}
