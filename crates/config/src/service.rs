//! A program that runs in the sandbox.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::{Endpoint, InvalidValue};

/// `[service.NAME]` and `[egress.service.NAME]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServiceConfig {
    /// The `[service.NAME]` that supplies each key which this section lacks. [`Config::load`](crate::Config::load)
    /// applies it.
    #[serde(skip_serializing)]
    pub extends: Option<String>,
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
    /// to `port`. The first is the `Host` of the readiness probe.
    pub addresses: Vec<String>,
    /// A path that answers `GET` with a 2xx status when the service is ready. Without it, the
    /// service is ready when `port` accepts a connection.
    pub readiness_path: Option<String>,
    /// How long the migration may run, and how long the service may take to become ready.
    #[serde(with = "humantime_serde")]
    pub startup_timeout: Duration,
    /// `[service.NAME.limits]`
    pub limits: ResourceLimits,
    /// `[service.NAME.process.NAME]`
    #[serde(rename = "process", skip_serializing_if = "BTreeMap::is_empty")]
    pub processes: BTreeMap<String, ProcessConfig>,
}

/// A further process of a service, such as a queue worker. It has the service's `mounts`,
/// `startup_timeout` and `limits`, and starts and ends with its `command`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProcessConfig {
    /// The program and its arguments. With its own `image`, the default is that image's entry point.
    pub command: Vec<String>,
    /// Default: the service's.
    pub image: Option<PathBuf>,
    /// Added to the service's `environment`.
    pub environment: BTreeMap<String, String>,
    /// Default: the service's, unless the process has its own `image`.
    pub working_directory: Option<PathBuf>,
    /// The TCP port on which it listens, if any.
    pub port: Option<u16>,
    /// Each `HOST:PORT` that leads to `port`.
    pub addresses: Vec<String>,
    /// A path that answers `GET` on `port` with a 2xx status when the process is ready.
    pub readiness_path: Option<String>,
    /// Text that the process prints when it is ready.
    pub readiness_output: Option<String>,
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
            extends: None,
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
            processes: BTreeMap::new(),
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
        let process_paths = (self.processes.values_mut())
            .flat_map(|process| process.working_directory.iter_mut().chain(&mut process.image));
        let paths = self.mounts.iter_mut().chain(&mut self.working_directory);
        paths.chain(&mut self.image).chain(process_paths)
    }

    /// Iterates over the service's `environment` and that of each declared process.
    pub fn iter_environments(&self) -> impl Iterator<Item = &BTreeMap<String, String>> {
        [&self.environment].into_iter().chain(self.processes.values().map(|it| &it.environment))
    }

    /// The mutable form of [`Self::iter_environments`].
    pub fn iter_environments_mut(&mut self) -> impl Iterator<Item = &mut BTreeMap<String, String>> {
        let environments = self.processes.values_mut().map(|it| &mut it.environment);
        [&mut self.environment].into_iter().chain(environments)
    }

    /// Returns the process of `command`, then the declared ones with the values that they inherit.
    pub fn list_processes(&self) -> Vec<ProcessConfig> {
        let declared_processes = self.processes.values().map(|process| {
            let mut process = process.clone();
            process.environment =
                self.environment.clone().into_iter().chain(process.environment).collect();
            if process.image.is_none() {
                process.image.clone_from(&self.image);
                process.working_directory =
                    process.working_directory.or_else(|| self.working_directory.clone());
            }
            process
        });
        [self.describe_main_process()].into_iter().chain(declared_processes).collect()
    }

    fn describe_main_process(&self) -> ProcessConfig {
        ProcessConfig {
            command: self.command.clone(),
            image: self.image.clone(),
            environment: self.environment.clone(),
            working_directory: self.working_directory.clone(),
            port: Some(self.port),
            addresses: self.addresses.clone(),
            readiness_path: self.readiness_path.clone(),
            readiness_output: None,
        }
    }

    pub(crate) fn validate(&self, key: &str) -> Result<(), InvalidValue> {
        let check = |is_valid, name: &str, value: &dyn std::fmt::Debug, requirement: &str| {
            InvalidValue::check(is_valid, format_args!("{key}.{name}"), value, requirement)
        };
        let requirement = "only a [service.NAME] section can extend another";
        check(self.extends.is_none(), "extends", &self.extends, requirement)?;
        self.describe_main_process().validate(key)?;
        let mut ports = BTreeSet::from([self.port]);
        for (name, process) in &self.processes {
            process.validate(&format!("{key}.process.{name}"))?;
            if let Some(port) = process.port {
                let requirement = "another process of the service has that port";
                check(ports.insert(port), &format!("process.{name}.port"), &port, requirement)?;
            }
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

impl ProcessConfig {
    fn validate(&self, key: &str) -> Result<(), InvalidValue> {
        let check = |is_valid, name: &str, value: &dyn std::fmt::Debug, requirement: &str| {
            InvalidValue::check(is_valid, format_args!("{key}.{name}"), value, requirement)
        };
        let has_program = !self.command.is_empty() || self.image.is_some();
        let requirement = "it must name a program unless `image` is set";
        check(has_program, "command", &self.command, requirement)?;
        check(self.port != Some(0), "port", &0, "it must be set to the service's TCP port")?;
        for address in &self.addresses {
            let is_endpoint = Endpoint::parse(address, None).is_some();
            check(is_endpoint, "addresses", address, "it must be HOST:PORT")?;
            check(self.port.is_some(), "addresses", address, "`port` is not set")?;
        }
        if let Some(path) = &self.readiness_path {
            let is_path = path.starts_with('/') && path.parse::<http::Uri>().is_ok();
            check(is_path, "readiness_path", path, "it must be a URL path that starts with /")?;
            check(self.port.is_some(), "readiness_path", path, "`port` is not set")?;
        }
        for (name, value) in &self.environment {
            let is_valid = !name.is_empty() && !name.contains(['=', '\0']) && !value.contains('\0');
            check(is_valid, "environment", name, "a name must have no = and a value no NUL")?;
        }
        Ok(())
    }
}
