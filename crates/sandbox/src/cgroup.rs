//! Gives each limited process tree a cgroup (v2) below this process's own.
//!
//! Whoever created this process's cgroup removes the subtree after the process has ended.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use shadowtee_config::ResourceLimits;

use crate::error::{Result, SetupContext};

const MOUNT_POINT: &str = "/sys/fs/cgroup";
const CONTROLLERS: [&str; 3] = ["memory", "cpu", "pids"];
/// What a niceness of 5 is to the default weight of 100. Niceness has no effect between cgroups.
const CPU_WEIGHT: u64 = 33;

static PARENT: LazyLock<Result<PathBuf, String>> = LazyLock::new(take_over_own_cgroup);
/// The cgroups to remove once their killed processes have ended.
static RETIRED_DIRECTORIES: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Returns the directory in which services get their cgroups, or the reason why they get none.
///
/// The first call moves this process into a subgroup, and must precede its first child process.
pub fn prepare_cgroups() -> Result<&'static Path, &'static str> {
    PARENT.as_deref().map_err(String::as_str)
}

fn take_over_own_cgroup() -> Result<PathBuf, String> {
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own_path = memberships.lines().find_map(|line| line.strip_prefix("0::"));
    let directory = PathBuf::from([MOUNT_POINT, own_path.unwrap_or_default()].concat());
    let read_file = |name| fs::read_to_string(directory.join(name)).unwrap_or_default();
    let available = read_file("cgroup.controllers");
    let is_available = |name: &&str| available.split_whitespace().any(|other| other == *name);
    if !is_available(&"memory") {
        return Err(format!("{} has no cgroup v2 memory controller", directory.display()));
    }
    // The kernel enables controllers only for a cgroup that has no process of its own.
    // In a container, the worker's parent is a PID 1 that only reaps orphans, and moves with it.
    let (process_list, own_pid) = (read_file("cgroup.procs"), std::process::id().to_string());
    let is_movable =
        |pid| pid == own_pid || (pid == "1" && std::os::unix::process::parent_id() == 1);
    if !process_list.lines().all(is_movable) {
        return Err(format!("{} has other processes", directory.display()));
    }
    let controllers: String =
        CONTROLLERS.into_iter().filter(is_available).flat_map(|name| [" +", name]).collect();
    let own_directory = directory.join("shadowtee");
    fs::create_dir(&own_directory)
        .and_then(|()| {
            process_list
                .lines()
                .try_for_each(|pid| fs::write(own_directory.join("cgroup.procs"), pid))
        })
        .and_then(|()| fs::write(directory.join("cgroup.subtree_control"), controllers))
        .map_err(|error| format!("{} is not delegated: {error}", directory.display()))?;
    Ok(directory)
}

/// The cgroup of one process tree.
pub(crate) struct Cgroup {
    directory: PathBuf,
}

impl Cgroup {
    /// Returns `None` if [`prepare_cgroups`] fails.
    pub(crate) fn create(limits: ResourceLimits) -> Result<Option<Self>> {
        static NEXT_INDEX: AtomicU64 = AtomicU64::new(0);
        let Ok(parent) = prepare_cgroups() else { return Ok(None) };
        let directory =
            parent.join(format!("service-{}", NEXT_INDEX.fetch_add(1, Ordering::Relaxed)));
        fs::create_dir(&directory).describe(format_args!("create {}", directory.display()))?;
        let cgroup = Self { directory };
        // Written files are in memory, and are charged to the cgroup.
        let total_bytes =
            limits.memory_bytes.as_u64().saturating_add(limits.scratch_bytes.as_u64());
        for (name, value) in [
            ("memory.max", total_bytes),
            ("memory.swap.max", 0),
            ("memory.oom.group", 1),
            ("cpu.weight", CPU_WEIGHT),
            ("pids.max", limits.process_count.into()),
        ] {
            // A file is absent if its controller is not delegated, or if the kernel has no swap.
            let path = cgroup.directory.join(name);
            if path.exists() {
                fs::write(&path, value.to_string())
                    .describe(format_args!("write {value} to {}", path.display()))?;
            }
        }
        Ok(Some(cgroup))
    }

    /// Opens `cgroup.procs` and `memory.events` for the launcher, which cannot open them itself.
    pub(crate) fn open_files(&self) -> io::Result<[OwnedFd; 2]> {
        let processes = File::options().write(true).open(self.directory.join("cgroup.procs"))?;
        Ok([processes.into(), File::open(self.directory.join("memory.events"))?.into()])
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        let mut directories = RETIRED_DIRECTORIES.lock();
        directories.push(std::mem::take(&mut self.directory));
        directories.retain(|directory| {
            fs::remove_dir(directory)
                .is_err_and(|error| error.kind() == io::ErrorKind::ResourceBusy)
        });
    }
}

/// Whether `memory_events`, from [`Cgroup::open_files`], shows that the tree exceeded `memory.max`.
pub(crate) fn has_exceeded_memory(memory_events: &File) -> bool {
    let events = io::read_to_string(memory_events).unwrap_or_default();
    events.lines().any(|line| line.strip_prefix("oom ").is_some_and(|count| count != "0"))
}
