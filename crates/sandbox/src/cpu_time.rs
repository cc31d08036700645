//! Measures the CPU time of process trees with the kernel's clock of each process.
//!
//! Such a clock includes the threads that have ended, and reading it is one system call. Listing the
//! processes takes many, so the list is reused, and a process that it lacks is not measured.

use std::fs;
use std::time::Duration;

use nix::time::ClockId;
use nix::unistd::Pid;

/// The processes are listed for each of this many first measurements, and then once in so many.
const INITIAL_LISTING_COUNT: u64 = 4;
const LISTING_INTERVAL: u64 = 64;

#[derive(Default)]
pub(crate) struct CpuMeter {
    launcher_ids: Vec<u32>,
    /// Each clock has its value at the last `start`.
    clocks: Vec<(ClockId, Duration)>,
    start_count: u64,
}

fn list_children(process_id: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    String::from_iter(lists).split_whitespace().filter_map(|id| id.parse().ok()).collect()
}

fn read_clock(clock: ClockId) -> Option<Duration> {
    clock.now().ok().map(Into::into)
}

impl CpuMeter {
    pub fn new(launcher_ids: Vec<u32>) -> Self {
        Self { launcher_ids, ..Self::default() }
    }

    /// Omits each launcher and its child, which is the tracer or bubblewrap.
    fn list_clocks(&self) -> Vec<(ClockId, Duration)> {
        let helper_ids = self.launcher_ids.iter().copied().flat_map(list_children);
        let (mut pending_ids, mut clocks) =
            (Vec::from_iter(helper_ids.flat_map(list_children)), Vec::new());
        while let Some(id) = pending_ids.pop() {
            let children = list_children(id);
            let is_bubblewrap = !children.is_empty()
                && fs::read(format!("/proc/{id}/comm")).is_ok_and(|name| name == b"bwrap\n");
            pending_ids.extend(children);
            let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(id as i32)).ok();
            clocks.extend(clock.filter(|_| !is_bubblewrap).map(|clock| (clock, Duration::ZERO)));
        }
        clocks
    }

    /// Returns false if a process has ended.
    fn record_start_times(&mut self) -> bool {
        let count = self.clocks.len();
        self.clocks.retain_mut(|(clock, start)| read_clock(*clock).map(|it| *start = it).is_some());
        self.clocks.len() == count
    }

    pub fn start(&mut self) {
        self.start_count += 1;
        if self.start_count <= INITIAL_LISTING_COUNT
            || self.start_count.is_multiple_of(LISTING_INTERVAL)
            || !self.record_start_times()
        {
            self.clocks = self.list_clocks();
            self.record_start_times();
        }
    }

    /// Returns the time since `start`, or `None` if no process is known or one has ended.
    pub fn measure(&self) -> Option<Duration> {
        let times = self.clocks.iter().map(|&(clock, start)| read_clock(clock)?.checked_sub(start));
        times.sum::<Option<_>>().filter(|_| !self.clocks.is_empty())
    }
}
