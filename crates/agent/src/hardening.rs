//! Keeps the agent out of production's way, and its unmasked memory off every disk.

use std::io;
use std::time::Duration;

use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{self, DumpableBehavior, Resource, Rlimit};
use rustix::thread::{CapabilitySet, capabilities};
use shadowtee_tee::{SWAP_REMEDY, can_swap};

/// A thread at this nice value gets about a tenth of the CPU time of a competing one at 0.
const NICE_VALUE: i32 = 10;
const OOM_SCORE_ADJUSTMENT: &str = "900";
const SWAP_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Makes the process the first choice of the OOM killer, and calls [`protect_memory`].
pub fn harden_process(allow_swap: bool) -> io::Result<()> {
    if let Err(error) = std::fs::write("/proc/self/oom_score_adj", OOM_SCORE_ADJUSTMENT) {
        tracing::warn!(%error, "cannot make the agent the first choice of the OOM killer");
    }
    protect_memory(allow_swap)
}

/// Lowers the priority of the calling thread, and of those that it starts. Call it after
/// [`Agent::start`](crate::Agent::start): a clock sample is only as precise as its thread's wake-up.
pub fn lower_thread_priority(is_idle: bool) -> io::Result<()> {
    process::setpriority_process(None, process::getpriority_process(None)?.max(NICE_VALUE))?;
    if let Err(error) = crate::scheduling::set_background_policy(is_idle) {
        tracing::warn!(%error, "the agent may delay a gateway on its core by one time slice");
    }
    Ok(())
}

/// Disables core dumps, locks the process's memory, and keeps panic messages, which can quote
/// unmasked data, out of stderr.
///
/// Unless `allow_swap` is set, it fails if unmasked data could still reach swap, and ends the process
/// if that becomes possible later.
pub fn protect_memory(allow_swap: bool) -> io::Result<()> {
    process::setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    std::panic::set_hook(Box::new(|panic| {
        let location = panic.location().map(ToString::to_string);
        tracing::error!(location, "panicked; the message is withheld, as it may quote user data");
    }));
    if lock_memory() || allow_swap {
        return Ok(());
    }
    check_swap()?;
    std::thread::Builder::new().name("swap-monitor".into()).spawn(monitor_swap).map(drop)
}

fn monitor_swap() {
    loop {
        std::thread::sleep(SWAP_POLL_INTERVAL);
        if let Err(error) = check_swap() {
            tracing::error!("swap was enabled: {error}");
            shadowtee_logging::flush_streams();
            std::process::exit(2);
        }
    }
}

fn check_swap() -> io::Result<()> {
    if can_swap() {
        return Err(io::Error::other(format!(
            "this process cannot lock its memory, so unmasked data could be swapped to disk; \
             {SWAP_REMEDY}"
        )));
    }
    Ok(())
}

/// Under a finite limit, locking future mappings would make later allocations fail.
fn lock_memory() -> bool {
    let unlimited = Rlimit { current: None, maximum: None };
    let has_no_limit = process::setrlimit(Resource::Memlock, unlimited).is_ok()
        || capabilities(None).is_ok_and(|sets| sets.effective.contains(CapabilitySet::IPC_LOCK));
    let flags = MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT;
    has_no_limit && mlockall(flags).is_ok()
}
