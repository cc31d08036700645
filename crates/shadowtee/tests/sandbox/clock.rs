//! The virtual wall clock.

use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use shadowtee_sandbox::{ProcessSpec, Sandbox, SandboxSpec};

use crate::support::*;

const DAY: Duration = Duration::from_hours(24);

async fn create_sandbox(clock_start: SystemTime, egress_toml: &str) -> Sandbox {
    let spec = SandboxSpec { clock_start: Some(clock_start), ..build_sandbox_spec(egress_toml) };
    Sandbox::create(spec).await.unwrap().0
}

#[tokio::test]
async fn every_read_and_absolute_deadline_follows_the_clock_however_the_program_is_linked() {
    let workspace = Workspace::create(User::Root);
    let source = workspace.write_file("wall_clock.c", include_str!("programs/wall_clock.c"));
    for (compiler, option) in [("gcc", "-pie"), ("gcc", "-static"), ("musl-gcc", "-static")] {
        let program = workspace.path().join(format!("{compiler}{option}"));
        let mut command = Command::new(compiler);
        command
            .args([option, "-O2", "-Wall", "-Werror", "-pthread", "-o"])
            .args([&program, &source]);
        get_successful_stdout(&command.output().unwrap());
        // Untranslated, a deadline would expire at once in the past, and never in the future.
        for start_time in [PAST_TIME, FUTURE_TIME].map(parse_time) {
            let sandbox = create_sandbox(start_time, "").await;
            let spec = ProcessSpec {
                mounts: vec![program.clone()],
                ..build_shell_spec(&format!("exec env -i {}", program.display()))
            };
            let output = get_successful_stdout(&run_process(&sandbox, spec).await);
            let [first_second, last_second] = [start_time, sandbox.read_clock()]
                .map(|time| time.duration_since(UNIX_EPOCH).unwrap().as_secs());
            for line in output.lines() {
                let value: u64 = line.rsplit(' ').next().unwrap().parse().unwrap();
                let expected_range = if line.starts_with("read") {
                    first_second..=last_second
                } else {
                    49..=u64::MAX
                };
                assert!(expected_range.contains(&value), "{program:?}: {line}");
            }
            assert_contains(&output, "wait pthread_cond_timedwait");
        }
    }
}

#[tokio::test]
async fn the_clock_steps_both_ways_and_stops_at_its_ceiling() {
    let start_time = parse_time(PAST_TIME);
    let sandbox = create_sandbox(start_time, REDIS).await;
    let script = "date +%s.%6N; redis-cli -h cache.test -p 7000 time | paste -s -d.";
    for time in [start_time + DAY, start_time - DAY, parse_time(FUTURE_TIME)] {
        let ceiling = time + Duration::from_micros(123_456);
        sandbox.set_clock(time, Some(ceiling));
        assert!((time..=ceiling).contains(&sandbox.read_clock()));
        wait_until("the clock has stopped", || (sandbox.read_clock() == ceiling).then_some(()));
        let seconds = time.duration_since(UNIX_EPOCH).unwrap().as_secs();
        let output = run_process(&sandbox, build_shell_spec(script)).await;
        assert_eq!(get_successful_stdout(&output), format!("{seconds}.123456\n").repeat(2));
    }
    sandbox.set_clock(start_time, None);
    let expected_range = start_time + Duration::from_millis(200)..start_time + DAY;
    wait_until("the clock runs", || expected_range.contains(&sandbox.read_clock()).then_some(()));
}

#[tokio::test]
async fn without_a_start_time_the_clock_is_real_and_nothing_is_traced() {
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let start_time = SystemTime::now();
    sandbox.set_clock(parse_time(PAST_TIME), None);
    assert!(sandbox.read_clock() >= start_time);
    let script = "! grep shadowtee-clock /proc/self/maps && ! date +%Y | grep 2001";
    get_successful_stdout(&run_process(&sandbox, build_shell_spec(script)).await);
}

#[tokio::test]
async fn certificates_are_valid_at_any_time() {
    let stub = "[[stub]]\nurl = 'https://flags.test/'\nbody = 'enabled'";
    for time in [PAST_TIME, FUTURE_TIME] {
        let sandbox = create_sandbox(parse_time(time), stub).await;
        let output = run_process(&sandbox, build_shell_spec("curl -sS https://flags.test/")).await;
        assert_eq!(get_successful_stdout(&output), "enabled");
    }
}
