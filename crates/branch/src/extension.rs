//! Installs the extension for one server, and assigns connections to its branches.

use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::SystemTime;
use std::{fs, io};

use rustix::thread::futex;
use tokio_postgres::{Client, Config, NoTls};

use crate::branch::Branch;
use crate::error::{BranchError, Result};
use crate::handover;
use crate::layout::{
    BranchMemory, Header, KILLED_PROCESS_ID, MAX_DATABASE_COUNT, MEMORY_FILE_NAME, REAL_CLOCK,
};
use crate::memory::SharedMemory;
use crate::version::ServerVersion;

/// An advisory lock's tag has 14 bits for the branch.
const MAX_BRANCH_COUNT: usize = 16_000;

/// Settings that a server with branches needs.
pub const SERVER_SETTINGS: &[(&str, &str)] = &[
    // A service's restart must end its statements, or an endless one keeps its branch busy.
    ("client_connection_check_interval", "1s"),
    // A backend that waits for a lock counts as idle after 20 ms, so a deadlock must end sooner.
    ("deadlock_timeout", "10ms"),
    // Recovery would lose the horizon, and restore discarded tuples.
    ("restart_after_crash", "off"),
    // A slot would overwrite the horizon.
    ("max_replication_slots", "0"),
    // `pg_stat_activity` would show the statements of other branches.
    ("track_activities", "off"),
];

/// The library and shared memory of one run of a server.
///
/// A method that takes the `index` of a branch panics unless it is less than `branch_count`.
pub struct Extension {
    memory: SharedMemory,
    socket_path: PathBuf,
    /// No connection has been attached with this index or a greater one.
    attached_index_limit: AtomicUsize,
}

impl Extension {
    /// Writes the library and the shared memory's socket to the empty `directory`. The server must be able to
    /// write to the directory and its files, and must have it in `unix_socket_directories`. No
    /// service may see it.
    pub fn create(
        directory: &Path,
        version: ServerVersion,
        branch_count: usize,
        server_port: u16,
    ) -> Result<Arc<Self>> {
        if branch_count > MAX_BRANCH_COUNT {
            return Err(BranchError::LimitExceeded {
                name: "branch_count",
                limit: MAX_BRANCH_COUNT,
            });
        }
        let memory = fs::write(Self::get_library_path(directory), version.get_library())
            .and_then(|()| SharedMemory::create(&directory.join(MEMORY_FILE_NAME), branch_count))
            .map_err(|source| {
                let action = format!("write the branch extension to {}", directory.display());
                BranchError::Io { action, source }
            })?;
        Ok(Arc::new(Self {
            memory,
            attached_index_limit: AtomicUsize::new(0),
            socket_path: directory.join(format!(".s.PGSQL.{server_port}")),
        }))
    }

    /// Removes the socket from which the server receives the shared memory once, as it starts.
    pub fn unlink_memory(&self) -> std::io::Result<()> {
        fs::remove_file(self.socket_path.with_file_name(MEMORY_FILE_NAME))
    }

    /// Returns the entry for `shared_preload_libraries`. `mounted_directory` is the server's path
    /// for the directory of [`Self::create`].
    pub fn get_library_path(mounted_directory: &Path) -> PathBuf {
        mounted_directory.join("branch.so")
    }

    /// Returns the environment variables of the `postgres` process. No other program can start with
    /// them.
    pub fn get_environment(mounted_directory: &Path) -> [(String, String); 1] {
        [("LD_PRELOAD".into(), Self::get_library_path(mounted_directory).display().to_string())]
    }

    /// Makes a connection that is attached with `index` use the branch `index + offset`, where
    /// `offset` is the index of its database's OID in `database_ids`, or 0.
    pub fn set_databases(&self, database_ids: &[u32]) -> Result<()> {
        let shared_ids = &self.get_header().database_ids;
        shared_ids.clear();
        for &database_id in database_ids {
            let error =
                BranchError::LimitExceeded { name: "database_ids", limit: MAX_DATABASE_COUNT };
            shared_ids.push(|id| id.store(database_id, Relaxed)).ok_or(error)?;
        }
        Ok(())
    }

    /// Opens the worker's connection to a branch, which needs a reset before its first use. `config`
    /// names a superuser and the branch's database, and its options decide the text form of values.
    pub async fn open_branch(self: &Arc<Self>, index: usize, config: &Config) -> Result<Branch> {
        let memory = self.get_branch_memory(index);
        let stream = handover::connect(&self.socket_path).await;
        let stream = stream.map_err(|error| self.describe_handover_error(error))?;
        handover::send_assignment(&stream, index, None, false)
            .map_err(|error| self.describe_handover_error(error))?;
        let (client, connection) = config.connect_raw(stream, NoTls).await?;
        tokio::spawn(connection);
        client.batch_execute("SET session_replication_role = replica").await?;
        memory.database_id.store(get_database_id(&client).await?, Relaxed);
        Branch::new(self.clone(), index, client).await
    }

    /// Passes a service's `connection`, from which nothing has been read, to the server. With
    /// `is_replica`, its transactions are read-only and `pg_is_in_recovery()` is true.
    pub async fn attach_connection(
        &self,
        index: usize,
        connection: OwnedFd,
        is_replica: bool,
    ) -> Result<()> {
        self.attached_index_limit.fetch_max(index + 1, SeqCst);
        let pending_connection = PendingConnection::new(self.get_branch_memory(index));
        handover::connect(&self.socket_path)
            .await
            .and_then(|stream| {
                handover::send_assignment(&stream, index, Some(connection.as_fd()), is_replica)
            })
            .map_err(|error| self.describe_handover_error(error))?;
        // The postmaster decrements the count.
        std::mem::forget(pending_connection);
        Ok(())
    }

    /// Returns the server's process IDs for the connections that were attached with `index`.
    pub fn list_backend_ids(&self, index: usize) -> Vec<u32> {
        let backends = self.get_branch_memory(index).backends.as_slice().iter();
        let ids = backends.map(|backend| backend.process_id.load(SeqCst));
        ids.filter(|id| ![0, KILLED_PROCESS_ID].contains(id)).collect()
    }

    /// Returns whether the postmaster has ended, or the process of an attached connection has ended abruptly.
    /// It does so before a client can notice that, and makes no system call.
    pub fn has_killed_process(&self) -> bool {
        let branches = &self.memory.get_branches()[..self.attached_index_limit.load(SeqCst)];
        let backends = branches.iter().flat_map(|branch| branch.backends.as_slice());
        let mut ids = backends.map(|it| &it.process_id).chain([&self.get_header().postmaster_id]);
        ids.any(|id| id.load(SeqCst) == KILLED_PROCESS_ID)
    }

    /// Returns whether a connection that was attached with `index` is starting or working. One that
    /// waits for its client or for a lock of its own branch is not, until the kernel next runs it.
    pub fn has_busy_backend(&self, index: usize) -> bool {
        let memory = self.get_branch_memory(index);
        memory.pending_connection_count.load(SeqCst) != 0
            || memory.backends.as_slice().iter().any(|backend| backend.is_busy.load(SeqCst) != 0)
    }

    /// [`Branch::set_clock`], for while the branch is borrowed.
    pub fn set_clock(&self, index: usize, time: Option<SystemTime>) {
        let clock = time.map_or(REAL_CLOCK, |time| {
            let duration = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            (duration.as_micros() as i64).max(REAL_CLOCK + 1)
        });
        self.get_branch_memory(index).clock.store(clock, SeqCst);
    }

    /// Makes a frozen clock advance by 1 ms with each reading, until the next [`Self::set_clock`].
    pub fn start_clock(&self, index: usize) {
        let clock = &self.get_branch_memory(index).clock;
        clock.store(-clock.load(SeqCst).abs(), SeqCst);
    }

    /// [`Branch::has_open_write_transaction`], for while the branch is borrowed.
    pub fn has_open_write_transaction(&self, index: usize) -> bool {
        self.get_branch_memory(index).open_write_count.load(SeqCst) != 0
    }

    /// Counts the transactions since the last reset that had written or locked rows when their client disconnected.
    pub fn count_abandoned_writes(&self, index: usize) -> u32 {
        self.get_branch_memory(index).abandoned_write_count.load(SeqCst)
    }

    /// Holds each of the service's statements that follows the first `limit` since the last reset. A held
    /// statement has its snapshot, and its backend is not busy. `None` releases all.
    pub fn set_statement_limit(&self, index: usize, limit: Option<u32>) {
        let word = &self.get_branch_memory(index).first_held_number;
        let number = limit.map_or(0, |limit| limit + 1);
        if word.swap(number, SeqCst) != number {
            futex::wake(word, futex::Flags::empty(), i32::MAX as u32).expect("the word is mapped");
        }
    }

    /// Returns how many statements have begun since the last reset, the held ones included.
    pub fn get_statement_count(&self, index: usize) -> u32 {
        self.get_branch_memory(index).statement_count.load(SeqCst)
    }

    pub(crate) fn get_header(&self) -> &Header {
        self.memory.get_header()
    }

    pub(crate) fn get_branch_memory(&self, index: usize) -> &BranchMemory {
        &self.memory.get_branches()[index]
    }

    fn describe_handover_error(&self, source: io::Error) -> BranchError {
        BranchError::Io { action: format!("connect to {}", self.socket_path.display()), source }
    }
}

/// Counts a connection as pending until it is dropped.
struct PendingConnection<'a>(&'a BranchMemory);

impl<'a> PendingConnection<'a> {
    fn new(memory: &'a BranchMemory) -> Self {
        memory.pending_connection_count.fetch_add(1, SeqCst);
        Self(memory)
    }
}

impl Drop for PendingConnection<'_> {
    fn drop(&mut self) {
        self.0.pending_connection_count.fetch_sub(1, SeqCst);
    }
}

/// Creates the extension's objects in the database of `client`, and gives branches to every table.
/// `client` is a superuser outside any branch. Repeat it after creating a table.
pub async fn install(client: &Client) -> Result<()> {
    Ok(client.batch_execute(include_str!("install.sql")).await?)
}

pub(crate) async fn get_database_id(client: &Client) -> Result<u32> {
    let query = "SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()";
    Ok(client.query_one(query, &[]).await?.get(0))
}
