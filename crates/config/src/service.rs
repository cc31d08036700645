//! A program that runs in the sandbox.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::{Endpoint, InvalidValue};

/// `[service.NAME]` and `[egress.service.NAME]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServiceConfig {
    /// The program and its arguments. With `image`, the default is the image's entry point.
    pub command: Vec<String>,
    /// An OCI image layout or a tar archive of one, used as the root instead of the host's `/usr`.
    pub image: Option<PathBuf>,
    /// A command that runs to completion in the sandbox before `command` first starts.
    pub migration_command: Vec<String>,
    /// The whole environment. Nothing is inherited.
    pub environment: BTreeMap<String, String>,
    /// Host directories and files that appear at the same path in the sandbox. Writes never reach
    /// the host.
    pub mounts: Vec<PathBuf>,
    /// The working directory, which must be in a mount or in the image.
    pub working_directory: Option<PathBuf>,
    /// The TCP port on which the service listens, on 127.0.0.1 or on all addresses. Required.
    pub port: u16,
    /// Each `HOST:PORT` at which this service is reached in production. In the sandbox they lead
    /// to `port`.
    pub addresses: Vec<String>,
    /// A path that answers `GET` with a 2xx status when the service is ready. Without it, the
    /// service is ready when `port` accepts a connection.
    pub readiness_path: Option<String>,
    /// How long the migration may run, and how long the service may take to become ready.
    #[serde(with = "humantime_serde")]
    pub startup_timeout: Duration,
    /// `[service.NAME.limits]`
    pub limits: ResourceLimits,
}

/// What one sandboxed process tree may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ResourceLimits {
    /// The number of CPUs that it may run on. Default: all, at a lower priority than the worker.
    pub cpu_count: Option<u16>,
    /// It is killed when its anonymous and shared memory exceed this size.
    #[serde(serialize_with = "crate::size::serialize_exactly")]
    pub memory_bytes: ByteSize,
    /// It cannot start a process or thread while the sandbox has this many.
    pub process_count: u32,
    /// The total size of the files that it writes, which are kept in memory.
    #[serde(serialize_with = "crate::size::serialize_exactly")]
    pub scratch_bytes: ByteSize,
}

impl Default for ServiceConfig {
    fn default() -> Self {
        Self {
            command: Vec::new(),
            image: None,
            migration_command: Vec::new(),
            environment: BTreeMap::new(),
            mounts: Vec::new(),
            working_directory: None,
            port: 0,
            addresses: Vec::new(),
            readiness_path: None,
            startup_timeout: Duration::from_secs(60),
            limits: ResourceLimits::default(),
        }
    }
}

impl Default for ResourceLimits {
    fn default() -> Self {
        Self {
            cpu_count: None,
            memory_bytes: ByteSize::gib(4),
            process_count: 4096,
            scratch_bytes: ByteSize::gib(1),
        }
    }
}

impl ServiceConfig {
    pub(crate) fn host_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.mounts.iter_mut().chain(&mut self.working_directory).chain(&mut self.image)
    }

    pub(crate) fn validate(&self, key: &str) -> Result<(), InvalidValue> {
        let check = |is_valid, name: &str, value: &dyn std::fmt::Debug, requirement: &str| {
            InvalidValue::check(is_valid, format_args!("{key}.{name}"), value, requirement)
        };
        let has_program = !self.command.is_empty() || self.image.is_some();
        check(
            has_program,
            "command",
            &self.command,
            "it must name a program unless `image` is set",
        )?;
        check(self.port != 0, "port", &self.port, "it must be set to the service's TCP port")?;
        for address in &self.addresses {
            let is_endpoint = Endpoint::parse(address, None).is_some();
            check(is_endpoint, "addresses", address, "it must be HOST:PORT")?;
        }
        if let Some(path) = &self.readiness_path {
            let is_path = path.starts_with('/') && path.parse::<http::Uri>().is_ok();
            check(is_path, "readiness_path", path, "it must be a URL path that starts with /")?;
        }
        for (name, value) in &self.environment {
            let is_valid = !name.is_empty() && !name.contains(['=', '\0']) && !value.contains('\0');
            check(is_valid, "environment", name, "a name must have no = and a value no NUL")?;
        }
        let ResourceLimits { cpu_count, memory_bytes, process_count, scratch_bytes } = self.limits;
        check(cpu_count != Some(0), "limits.cpu_count", &0, "it must be at least 1")?;
        check(
            process_count >= 32,
            "limits.process_count",
            &process_count,
            "it must be at least 32",
        )?;
        for (name, size) in [("memory_bytes", memory_bytes), ("scratch_bytes", scratch_bytes)] {
            let name = format!("limits.{name}");
            check(size >= ByteSize::mib(1), &name, &size, "it must be at least 1 MiB")?;
        }
        Ok(())
    }
}
