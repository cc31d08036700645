use rustix::process::Signal;
use shadowtee_testing::processes::list_process_tree;
use shadowtee_testing::wait_until;

use crate::support::Demo;

/// Sends `signal` to the demo alone while it is replaying. Returns its exit code.
fn end_demo_with(signal: Signal) -> Option<i32> {
    let mut demo = Demo::start(&["--duration", "1h", "--rate", "20"]);
    demo.wait_for_progress(|progress| {
        let mut counts = progress
            .lines()
            .filter_map(|line| line.split("compared").nth(1)?.split_whitespace().next());
        counts.any(|count| count != "0")
    });
    let processes = list_process_tree(demo.process.0.id());
    let has_process = |text| processes.iter().any(|process| process.command_line.contains(text));
    assert!(
        has_process("checkout --version v2") && has_process("postgres") && has_process(" worker ")
    );

    processes[0].send_signal(signal);
    let status = wait_until("the demo exits", || demo.process.0.try_wait().unwrap());
    for process in &processes {
        wait_until(&format!("{} exits", process.command_line), || {
            process.has_exited().then_some(())
        });
    }
    let mounts = std::fs::read_to_string("/proc/self/mountinfo").unwrap();
    assert!(!mounts.contains(demo.directory.path().to_str().unwrap()), "{mounts}");
    status.code()
}

#[test]
fn interrupt_leaves_no_process_or_mount() {
    assert_eq!(end_demo_with(Signal::INT), Some(130));
}

#[test]
fn crash_leaves_no_process_or_mount() {
    assert_eq!(end_demo_with(Signal::KILL), None);
}
