//! Resolves a process's specification once, and starts it any number of times.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shadowtee_config::ResourceLimits;

use crate::cgroup::Cgroup;
use crate::clock::{DeadlinePage, TreeTimers};
use crate::error::{Result, SandboxError, SetupContext};
use crate::filesystem::Filesystem;
use crate::helpers::Helper;
use crate::idle::{ProcessTable, ProcessTree};
use crate::image::Image;
use crate::namespace::Namespace;
use crate::spawner::{run_blocking, spawn_helper};
use crate::{Process, ProcessSpec, trust};

const DEFAULT_ENVIRONMENT: [(&str, &str); 3] = [
    ("HOME", "/tmp"),
    ("LANG", "C.UTF-8"),
    ("PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"),
];

/// Everything that the launcher needs.
#[derive(Serialize, Deserialize)]
pub(crate) struct LaunchRequest {
    pub(crate) program: Program,
    pub(crate) environment: BTreeMap<String, String>,
    pub(crate) working_directory: PathBuf,
    pub(crate) filesystem: Filesystem,
    pub(crate) limits: Option<ResourceLimits>,
    pub(crate) has_virtual_clock: bool,
    pub(crate) has_virtual_timers: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Program {
    Command(Vec<String>),
    Helper(Helper),
}

pub(crate) struct Launch {
    namespace: Arc<Namespace>,
    request: Arc<LaunchRequest>,
    image: Option<Arc<Image>>,
}

impl Launch {
    pub(crate) async fn prepare(namespace: Arc<Namespace>, spec: ProcessSpec) -> Result<Self> {
        run_blocking(move || Self::resolve(namespace, spec)).await
    }

    pub(crate) async fn prepare_helper(
        namespace: Arc<Namespace>,
        helper: Helper,
        mounts: Vec<PathBuf>,
    ) -> Result<Self> {
        run_blocking(move || {
            let has_virtual_timers =
                helper == Helper::Interceptor && namespace.spec.has_virtual_timers;
            let request = LaunchRequest {
                program: Program::Helper(helper),
                environment: BTreeMap::new(),
                working_directory: "/".into(),
                filesystem: Filesystem::for_helper(&namespace.spec.hidden_paths, &mounts)?,
                limits: None,
                has_virtual_clock: has_virtual_timers
                    || helper == Helper::Probe && namespace.clock.is_some(),
                has_virtual_timers,
            };
            Ok(Self { namespace, request: Arc::new(request), image: None })
        })
        .await
    }

    fn resolve(namespace: Arc<Namespace>, spec: ProcessSpec) -> Result<Self> {
        let image_directory = namespace.spec.image_directory.as_deref();
        let image =
            spec.image.as_ref().map(|path| Image::unpack(path, image_directory)).transpose()?;
        let mut filesystem = Filesystem::for_command(&namespace, &spec, image.as_ref())?;
        let ProcessSpec { mut command, mut working_directory, .. } = spec;
        let mut environment: BTreeMap<_, _> =
            DEFAULT_ENVIRONMENT.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        if let Some(image) = &image {
            environment.extend(image.get_environment());
            working_directory = working_directory.or_else(|| image.get_working_directory());
            if command.is_empty() {
                command = image.get_command();
            }
        }
        if command.is_empty() {
            let message = "`command` is empty, and no image supplies an entry point";
            return Err(SandboxError::InvalidSpec(message.into()));
        }
        environment.extend(spec.environment);
        trust::install_authority(&namespace, &mut filesystem, &mut environment);
        let request = LaunchRequest {
            program: Program::Command(command),
            environment,
            working_directory: working_directory.unwrap_or_else(|| "/".into()),
            filesystem,
            limits: spec.limits,
            has_virtual_clock: namespace.clock.is_some(),
            has_virtual_timers: spec.follows_virtual_timers && namespace.spec.has_virtual_timers,
        };
        Ok(Self { namespace, request: Arc::new(request), image: image.map(Arc::new) })
    }

    pub(crate) fn get_image_digest(&self) -> Option<String> {
        self.image.as_ref().map(|image| image.digest.clone())
    }

    /// The command line, for messages.
    pub(crate) fn format_command(&self) -> String {
        match &self.request.program {
            Program::Command(command) => command.join(" "),
            Program::Helper(helper) => helper.to_string(),
        }
    }

    pub(crate) async fn spawn(&self, stdin: Option<OwnedFd>) -> Result<Process> {
        let (launcher, control) =
            spawn_helper(&self.namespace.spec.helper_program, Helper::Launcher).await?;
        let cgroup = self.request.limits.map_or(Ok(None), Cgroup::create)?;
        let cgroup_files = cgroup.as_ref().map(Cgroup::open_files).transpose();
        let files = cgroup_files.describe("open a cgroup")?.into_iter().flatten().chain(stdin);
        let clock = self.namespace.clock.as_ref().filter(|_| self.request.has_virtual_clock);
        let deadline_page = self.request.has_virtual_timers.then(DeadlinePage::create).transpose();
        let (deadline_page, deadline_file) =
            deadline_page.describe("create the page of the next deadline")?.unzip();
        let descriptors = (self.namespace.descriptors.iter())
            .chain(clock.map(|clock| &clock.descriptor))
            .cloned()
            .chain(deadline_file.into_iter().chain(files).map(Arc::new));
        let ((), descriptors) =
            control.call((self.request.clone(), cgroup.is_some()), descriptors.collect()).await?;
        let mut descriptors = descriptors.into_iter();
        let proc_directory = descriptors.next().ok_or("the launcher sent no /proc");
        let proc_directory = Arc::new(proc_directory.describe("watch a process tree")?);
        let timers = deadline_page.map(|page| TreeTimers::new(page, &proc_directory)).transpose();
        let timers = timers.describe("open the tracer's directory in /proc")?;
        let timers = clock.zip(timers).map(|(clock, timers)| clock.timers.add_item(timers));
        let tree =
            ProcessTree::for_namespace(proc_directory.clone(), clock.is_some(), timers.clone());
        Ok(Process {
            launcher,
            stdin: None,
            fuse_device: descriptors.next(),
            table: ProcessTable::new(proc_directory),
            _timers: timers,
            is_awaited: tree.is_awaited.clone(),
            idle_watch: Some(self.namespace.idle_monitor.watch_tree(tree)),
            _image: self.image.clone(),
            _cgroup: cgroup,
        })
    }

    pub(crate) async fn spawn_with_stdin_pipe(&self) -> Result<Process> {
        let (writer, reader) = tokio::net::unix::pipe::pipe()
            .and_then(|(writer, reader)| Ok((writer, reader.into_blocking_fd()?)))
            .describe("create a pipe")?;
        let mut process = self.spawn(Some(reader)).await?;
        process.stdin = Some(writer);
        Ok(process)
    }
}
