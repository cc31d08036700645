//! What callers ask for.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use shadowtee_config::{Config, DatabaseConfig, EgressConfig, ResourceLimits, ServiceConfig};
use shadowtee_interceptor::CertificateAuthority;

/// Describes a sandbox. The default has no reachable destination.
#[derive(Clone, Debug)]
pub struct SandboxSpec {
    /// The `shadowtee` binary. Default: the running one.
    pub helper_program: PathBuf,
    /// The origins, stubs and sandbox services.
    pub egress: EgressConfig,
    /// Each `HOST:PORT` of production's stores, by the configuration key that lists it. Those of one key
    /// lead to [`Sandbox::get_store_address`](crate::Sandbox::get_store_address).
    pub store_addresses: BTreeMap<String, Vec<String>>,
    /// The service that will run here, for its port, addresses and proxy settings. With one,
    /// undeclared hostnames resolve to the interceptor, so that their refusal can be attributed to
    /// a request. Without one, they do not resolve.
    pub service: Option<ServiceConfig>,
    /// Host paths that do not exist in the sandbox, even inside a mount.
    pub hidden_paths: Vec<PathBuf>,
    /// Where images are unpacked and kept. Default: a temporary directory for each process.
    pub image_directory: Option<PathBuf>,
    /// The time at which the sandbox's virtual wall clock starts. Without it, processes see the real
    /// clock and are not traced.
    pub clock_start: Option<SystemTime>,
    /// Whether the monotonic clocks and the timers of each [`Service`](crate::Service) and of the
    /// interceptor are virtual too. It needs `clock_start`. They run at real speed until
    /// [`Sandbox::freeze_time`](crate::Sandbox::freeze_time).
    ///
    /// Waiting then costs no real time, but each timed wait stops its thread twice, so turn it on only
    /// to step through time. See `journal/virtual-timers.md`.
    pub has_virtual_timers: bool,
    /// The authority that the sandbox's processes trust. Default: a new one.
    pub authority: Option<CertificateAuthority>,
}

impl Default for SandboxSpec {
    fn default() -> Self {
        Self {
            helper_program: "/proc/self/exe".into(),
            egress: EgressConfig::default(),
            store_addresses: BTreeMap::new(),
            service: None,
            hidden_paths: Vec::new(),
            image_directory: None,
            clock_start: None,
            has_virtual_timers: false,
            authority: None,
        }
    }
}

impl SandboxSpec {
    /// Takes the destinations from `config`, and hides its keys, credentials and data, and the file
    /// at `config_path`, which may hold production's database password.
    pub fn from_config(config: &Config, config_path: &Path) -> Self {
        let cluster = &config.cluster;
        let secret_paths = [config_path, &config.masking.key_file, &cluster.data_directory];
        let proxies = (config.gateways.values().map(|gateway| &gateway.proxy))
            .chain(config.recorders.values().map(|recorder| &recorder.proxy));
        let proxy_keys = (proxies
            .flat_map(|proxy| proxy.tls.iter().chain(&proxy.upstream_identity)))
        .chain(
            config.recorders.values().flat_map(|recorder| &recorder.forward.certificate_authority),
        )
        .map(|files| files.key_file.clone());
        Self {
            egress: config.egress.clone(),
            store_addresses: config
                .database
                .iter()
                .flat_map(DatabaseConfig::list_addresses)
                .collect(),
            hidden_paths: secret_paths
                .into_iter()
                .map(PathBuf::from)
                .chain(cluster.credentials_directory.clone())
                .chain(proxy_keys)
                .collect(),
            ..Self::default()
        }
    }
}

/// Describes a process. It runs as uid 1000, `shadowtee`, on a writable root that is discarded when
/// it ends.
#[derive(Clone, Debug, Default)]
pub struct ProcessSpec {
    /// The program and its arguments. With `image`, the default is the image's entry point.
    pub command: Vec<String>,
    /// An OCI image layout or archive. Without it, the root has the host's `/usr`.
    pub image: Option<PathBuf>,
    /// Added to `PATH`, `HOME`, `LANG` and the variables that make clients trust the sandbox's CA.
    pub environment: BTreeMap<String, String>,
    /// Default: the image's, or `/`.
    pub working_directory: Option<PathBuf>,
    /// Host directories and regular files that appear at the same path. Writes never reach the host.
    pub mounts: Vec<PathBuf>,
    /// Small read-only files.
    pub files: Vec<GeneratedFile>,
    /// Directories whose writes do reach their source, mounted in order. Never give one to the
    /// candidate: a unix socket or FIFO in it would lead to the host.
    pub data_directories: Vec<DataDirectory>,
    /// Without limits, only the default `scratch_bytes` applies.
    pub limits: Option<ResourceLimits>,
    /// If false, standard input is empty.
    pub pipes_stdin: bool,
    /// Whether [`SandboxSpec::has_virtual_timers`] applies to it. Otherwise only its wall clock is virtual.
    pub follows_virtual_timers: bool,
}

impl From<&ServiceConfig> for ProcessSpec {
    fn from(config: &ServiceConfig) -> Self {
        Self {
            command: config.command.clone(),
            image: config.image.clone(),
            environment: config.environment.clone(),
            working_directory: config.working_directory.clone(),
            mounts: config.mounts.clone(),
            limits: Some(config.limits),
            follows_virtual_timers: true,
            ..Self::default()
        }
    }
}

/// A file with mode 0600 that the process owns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GeneratedFile {
    /// The absolute path in the sandbox.
    pub path: PathBuf,
    /// The content.
    pub contents: Vec<u8>,
}

impl GeneratedFile {
    /// Creates the description.
    pub fn new(path: impl Into<PathBuf>, contents: impl Into<Vec<u8>>) -> Self {
        Self { path: path.into(), contents: contents.into() }
    }
}

/// A writable directory that only one process tree sees.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DataDirectory {
    /// What backs it.
    pub source: DataSource,
    /// The absolute path in the sandbox.
    pub target: PathBuf,
}

/// What backs a [`DataDirectory`]. Its files must belong to
/// [`get_sandbox_user`](crate::get_sandbox_user).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DataSource {
    /// A host directory. The sandbox user needs no access to its parents.
    Host(PathBuf),
    /// A host directory that the process can only read.
    ReadOnlyHost(PathBuf),
    /// A FUSE mount that exists only in the process's mount namespace. The caller serves it on
    /// [`Process::take_fuse_device`](crate::Process::take_fuse_device). At most one per process.
    Fuse,
}
