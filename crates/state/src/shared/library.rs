//! Prepares the extension's files and settings for one server, and tests them.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shadowtee_branch::{
    BranchError, Extension, SERVER_SETTINGS, ServerVersion, install, run_self_test,
};
use shadowtee_database::{
    DEFAULT_PORT, DatabaseError, Programs, Server, ServerLibrary, ServerSpec, create_admin_config,
    get_file_owner, initialize_cluster,
};
use shadowtee_overlay::OwnedDirectory;
use shadowtee_sandbox::Sandbox;

use crate::StateError;
use crate::error::Result;

const MOUNTED_DIRECTORY: &str = "/postgresql/branch";
/// 128 executors with pools of 20, and the worker's own connections.
const MIN_CONNECTION_LIMIT: u32 = 3000;
/// Nothing decodes or recovers this server's WAL.
const SETTINGS: [(&str, &str); 7] = [
    ("log_min_messages", "error"),
    // No branch holds predicate locks, and their tables are sized for `max_connections`.
    ("max_pred_locks_per_transaction", "10"),
    ("max_wal_senders", "0"),
    ("synchronous_commit", "off"),
    ("trace_notify", "off"),
    ("wal_level", "minimal"),
    // A tuple gets its hint bits only once its commit has been flushed.
    ("wal_writer_delay", "10ms"),
];

pub(super) struct Library {
    pub extension: Arc<Extension>,
    pub spec: ServerLibrary,
    /// Gives the server's socket a path that fits `sockaddr_un`, however long the directory's is.
    pub directory_handle: File,
}

impl Library {
    /// Creates `directory`. It blocks.
    pub fn create(
        programs: &Programs,
        directory: PathBuf,
        branch_count: usize,
        port: u16,
    ) -> Result<Self> {
        let version = ServerVersion::parse(&programs.read_version()?).map_err(to_unsupported)?;
        let owner = get_file_owner();
        owner.create_directory(&directory)?;
        let directory_handle = File::open(&directory)?;
        let short_path = format!("/proc/self/fd/{}", directory_handle.as_raw_fd());
        let extension = Extension::create(short_path.as_ref(), version, branch_count, port)?;
        for entry in std::fs::read_dir(&directory)? {
            std::os::unix::fs::chown(entry?.path(), Some(owner.uid), Some(owner.gid))?;
        }
        let settings = SETTINGS.iter().chain(SERVER_SETTINGS);
        let spec = ServerLibrary {
            directory,
            mounted_directory: MOUNTED_DIRECTORY.into(),
            path: Extension::get_library_path(MOUNTED_DIRECTORY.as_ref()),
            settings: settings.map(|&(name, value)| (name.into(), value.into())).collect(),
        };
        Ok(Self { extension, spec, directory_handle })
    }

    /// The limit in `image_settings` is meant for one executor.
    pub fn raise_connection_limit(&mut self, image_settings: &BTreeMap<String, String>) {
        let limit = image_settings.get("max_connections").and_then(|limit| limit.parse().ok());
        let limit = MIN_CONNECTION_LIMIT.max(limit.unwrap_or(0));
        self.spec.settings.insert("max_connections".into(), limit.to_string());
    }
}

pub(super) fn to_unsupported(error: BranchError) -> StateError {
    StateError::Unsupported(StateError::from(error).to_string())
}

/// A server that names the library when it fails to start cannot load it.
pub(super) fn convert_startup_error(error: DatabaseError) -> StateError {
    match &error {
        DatabaseError::Program { output, .. } if output.contains("/branch.so") => {
            StateError::Unsupported(error.to_string())
        }
        _ => error.into(),
    }
}

/// Runs the self-test on a new cluster of `programs` in `sandbox`. `directory` must not exist, and is
/// deleted afterwards. Fails with [`StateError::Unsupported`] if that release cannot have branches.
pub async fn check_branch_support(
    sandbox: &Sandbox,
    programs: &Programs,
    directory: &Path,
) -> Result<()> {
    let directory = OwnedDirectory::create(directory)?;
    let [library_directory, data_directory, socket_directory] =
        ["library", "data", "socket"].map(|name| directory.path().join(name));
    let library = Library::create(programs, library_directory, 1, DEFAULT_PORT)?;
    initialize_cluster(sandbox, programs, &data_directory).await?;
    let spec = ServerSpec {
        programs,
        data_directory: &data_directory,
        relations: None,
        socket_directory: &socket_directory,
        listen_address: None,
        settings: [("fsync".into(), "off".into())].into(),
    };
    let server = Server::start_as(sandbox, spec, None, Some(&library.spec)).await;
    let mut server = server.map_err(convert_startup_error)?;
    let client = server.connector().connect("postgres").await?;
    let test = async {
        install(&client).await?;
        run_self_test(&library.extension, &client, &create_admin_config("postgres")).await
    };
    let result = test.await;
    server.kill().await;
    result.map_err(to_unsupported)
}
