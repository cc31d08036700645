//! Enters a sandbox's network namespace, prepares a root directory, and starts bubblewrap in it.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, Stdio};

use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::process::{PidfdFlags, Resource, Rlimit, getpid, getrlimit, pidfd_open, setrlimit};
use rustix::thread::{
    CapabilitySet, CpuSet, LinkNameSpaceType, UnshareFlags, capabilities,
    move_into_link_name_space, sched_getaffinity,
};
use shadowtee_config::ResourceLimits;

use super::bubblewrap::{Bubblewrap, open_own_binary};
use super::host_trees::HostTrees;
use super::supervisor::Supervisor;
use super::{Helper, WorkerSocket, build_runtime, privileges, staging, syscalls};
use crate::control::{HelperReply, receive_message, send_message};
use crate::error::{Result, SandboxError, SetupContext};
use crate::launch::LaunchRequest;

/// Added to the niceness of a limited process, so that the worker gets a busy CPU first.
const NICENESS_INCREMENT: i32 = 5;
/// One process may map this much private memory beyond twice `limits.memory_bytes`. The kernel's
/// limit counts pages that are never touched too, such as most of each thread's stack.
const MAPPING_ALLOWANCE_BYTES: u64 = 1 << 30;

pub(super) fn run_launcher(worker: &WorkerSocket) -> Result<ExitCode> {
    let ((request, has_cgroup), descriptors) = worker.receive_request::<(LaunchRequest, bool)>()?;
    build_runtime()?.block_on(async {
        let (supervisor, reply_descriptors) =
            start_process(worker, &request, has_cgroup, descriptors)
                .map_err(|error| worker.send_error(error))?;
        worker.send_reply((), &reply_descriptors)?;
        // If the worker closes its FUSE device, the mount must fail instead of hanging.
        drop(reply_descriptors);
        supervisor.run().await
    })
}

/// The first process of the outer PID namespace.
enum Init {
    Bubblewrap(Bubblewrap),
    /// It starts bubblewrap itself.
    Tracer {
        binary: File,
        /// The clock page, and with virtual timers the deadline page.
        pages: Vec<OwnedFd>,
    },
}

/// Also returns the outer PID namespace's `/proc`, followed by the FUSE device if there is one.
fn start_process(
    worker: &WorkerSocket,
    request: &LaunchRequest,
    has_cgroup: bool,
    descriptors: Vec<OwnedFd>,
) -> Result<(Supervisor, Vec<OwnedFd>)> {
    let mut descriptors = descriptors.into_iter();
    let (Some(user_namespace), Some(network_namespace)) = (descriptors.next(), descriptors.next())
    else {
        return Err(SandboxError::Setup("the launcher received no namespaces".into()));
    };
    let init = match request.has_virtual_clock {
        true => Init::Tracer {
            binary: open_own_binary().describe("open the shadowtee binary")?,
            pages: descriptors.by_ref().take(1 + usize::from(request.has_virtual_timers)).collect(),
        },
        false => Init::Bubblewrap(Bubblewrap::new(request)?),
    };
    let (cgroup_processes, memory_events) =
        if has_cgroup { (descriptors.next(), descriptors.next()) } else { (None, None) };
    let stdin = descriptors.next();
    if request.limits.is_some() {
        // When the host runs out of memory, the kernel kills this tree first.
        std::fs::write("/proc/self/oom_score_adj", "1000").describe("raise oom_score_adj")?;
    }
    // Programs reopen their pipes as `/dev/stdout`, which needs permission if root created them.
    for pipe in [rustix::stdio::stdout(), rustix::stdio::stderr()]
        .into_iter()
        .chain(stdin.as_ref().map(AsFd::as_fd))
    {
        rustix::fs::fchmod(pipe, 0o666.into()).describe("set the mode of a pipe")?;
    }

    // Root opens the host's directories while it still can. Anyone else needs the namespace first.
    let is_privileged =
        capabilities(None).is_ok_and(|sets| sets.effective.contains(CapabilitySet::SYS_ADMIN));
    let trees = is_privileged.then(|| HostTrees::open(&request.filesystem, true)).transpose()?;
    privileges::drop_root()?;
    move_into_link_name_space(user_namespace.as_fd(), Some(LinkNameSpaceType::User))
        .and_then(|()| {
            move_into_link_name_space(network_namespace.as_fd(), Some(LinkNameSpaceType::Network))
        })
        .describe("enter the sandbox's namespaces")?;
    privileges::bind_to_worker(worker)?;
    syscalls::unshare_namespaces(UnshareFlags::NEWNS | UnshareFlags::NEWPID).describe_with_fix(
        "create a mount and a PID namespace",
        "Raise the sysctls user.max_mnt_namespaces and user.max_pid_namespaces",
    )?;
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
        .describe_with_fix(
            "make the mounts private",
            "In a container, allow mount in its AppArmor profile",
        )?;
    let mut trees = trees.map_or_else(|| HostTrees::open(&request.filesystem, false), Ok)?;
    let fuse_device = trees.fuse_device.take();
    let scratch_bytes = request.limits.unwrap_or_default().scratch_bytes.as_u64();
    let bindings = staging::stage_filesystem(&request.filesystem, trees, scratch_bytes)?;
    apply_limits(request.limits).describe("apply the resource limits")?;

    let spawn_init = |command| {
        spawn_init(command, request.limits, cgroup_processes, memory_events.map(Into::into))
    };
    let supervisor = match init {
        Init::Bubblewrap(bubblewrap) => {
            let (mut command, _inherited_files) =
                bubblewrap.build_command(request, &bindings, None)?;
            command.stdin(stdin.map_or_else(Stdio::null, Stdio::from));
            spawn_init(command)?
        }
        Init::Tracer { binary, pages } => {
            let (control, tracer_control) =
                UnixStream::pair().describe("create the tracer's socket")?;
            let mut command = Command::new(format!("/proc/self/fd/{}", binary.as_raw_fd()));
            command.arg0("shadowtee").args(Helper::Tracer.arguments());
            command.stdin(OwnedFd::from(tracer_control));
            let supervisor = spawn_init(command)?;
            let descriptors: Vec<_> = pages.iter().chain(&stdin).map(AsFd::as_fd).collect();
            let (reply, _) = send_message(&control, &(request, bindings), &descriptors)
                .and_then(|()| receive_message::<HelperReply<()>>(&control))
                .describe("start the tracer")?;
            reply.map_err(SandboxError::Setup)?;
            supervisor
        }
    };
    let proc_directory = File::open("/proc").describe("open the process tree's /proc")?;
    Ok((supervisor, [proc_directory.into()].into_iter().chain(fuse_device).collect()))
}

fn spawn_init(
    mut command: Command,
    limits: Option<ResourceLimits>,
    cgroup_processes: Option<OwnedFd>,
    memory_events: Option<File>,
) -> Result<Supervisor> {
    if let Some(limits) = limits {
        // The supervisor keeps its priority and its CPUs, so that the command cannot starve it.
        let cpus =
            limits.cpu_count.map(select_cpus).transpose().describe("read the CPU affinity")?;
        syscalls::start_with_low_priority(&mut command, NICENESS_INCREMENT, cpus);
    }
    if let Some(cgroup_processes) = cgroup_processes {
        syscalls::start_in_cgroup(&mut command, cgroup_processes);
    }
    // The command is PID 1 of an outer namespace, so its death kills the tree at any stage of set-up.
    let own_pidfd = pidfd_open(getpid(), PidfdFlags::empty()).describe("open a pidfd")?;
    syscalls::start_as_init(&mut command, own_pidfd);
    Supervisor::spawn(command, limits, memory_events)
}

fn apply_limits(limits: Option<ResourceLimits>) -> rustix::io::Result<()> {
    let lower_limit = |resource, value: u64| {
        let value = Some(value.min(getrlimit(resource).maximum.unwrap_or(u64::MAX)));
        setrlimit(resource, Rlimit { current: value, maximum: value })
    };
    // A limit of 1 also stops the kernel from piping a core dump to a program on the host.
    lower_limit(Resource::Core, 1)?;
    let Some(limits) = limits else { return Ok(()) };
    lower_limit(Resource::Nproc, limits.process_count.into())?;
    let mapped_bytes = limits.memory_bytes.as_u64().saturating_mul(2);
    lower_limit(Resource::Data, mapped_bytes.saturating_add(MAPPING_ALLOWANCE_BYTES))
}

fn select_cpus(cpu_count: u16) -> rustix::io::Result<CpuSet> {
    let allowed_set = sched_getaffinity(None)?;
    let allowed_cpus: Vec<_> =
        (0..CpuSet::MAX_CPU).filter(|&cpu| allowed_set.is_set(cpu)).collect();
    // The offset spreads sandboxes over the CPUs.
    let offset = std::process::id() as usize % allowed_cpus.len();
    let mut set = CpuSet::new();
    allowed_cpus.iter().cycle().skip(offset).take(cpu_count.into()).for_each(|&cpu| set.set(cpu));
    Ok(set)
}
