//! Runs a test once per seed, each in a fresh process, because libraries keep global counters.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "test support")]

use std::ops::Range;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

const SEED_VARIABLE: &str = "SHADOWTEE_SIMULATION_SEED";
const SEED_RANGE_VARIABLE: &str = "SHADOWTEE_SIMULATION_SEEDS";
const SUMMARY_PREFIX: &str = "summary: ";

pub(crate) fn get_selected_seed() -> Option<u64> {
    std::env::var(SEED_VARIABLE).ok()?.parse().ok()
}

/// Runs `simulate` for seeds `0..seed_count`, or for `START..END` from `SHADOWTEE_SIMULATION_SEEDS`,
/// and checks that the first seed gives the same summary twice. Call it from a `#[test]` function.
///
/// # Panics
/// If a seed fails. The message has the command that repeats it.
pub fn run_seeds(seed_count: u64, simulate: impl FnOnce(u64) -> String) {
    if run_selected_seed(simulate) {
        return;
    }
    let (test_name, seeds) = (get_test_name(), get_seed_range(seed_count));
    if let Some((seed, output)) = search_seeds(&test_name, seeds.clone()) {
        panic!(
            "{output}\nseed {seed} failed; repeat it with\n  RUST_LOG=info {SEED_VARIABLE}={seed} \
             cargo test --workspace -- --exact {test_name} --nocapture"
        );
    }
    let [first, second] = [(); 2].map(|()| get_summary(&run_child(&test_name, seeds.start)));
    assert!(first.is_some(), "the child process did not run {test_name}");
    assert_eq!(first, second, "seed {} is not deterministic", seeds.start);
}

/// For a deliberately broken system: checks that some seed in `0..seed_count` fails with a message
/// that contains `expected_text`.
///
/// # Panics
/// If none does.
pub fn find_failing_seed(
    seed_count: u64,
    expected_text: &str,
    simulate: impl FnOnce(u64) -> String,
) {
    if run_selected_seed(simulate) {
        return;
    }
    let test_name = get_test_name();
    let is_caught =
        |seed| String::from_utf8_lossy(&run_child(&test_name, seed).stderr).contains(expected_text);
    assert!((0..seed_count).any(is_caught), "no seed failed with {expected_text:?}");
}

fn run_selected_seed(simulate: impl FnOnce(u64) -> String) -> bool {
    let Some(seed) = get_selected_seed() else { return false };
    let filter = tracing_subscriber::EnvFilter::builder()
        .with_default_directive(tracing::level_filters::LevelFilter::OFF.into())
        .from_env_lossy();
    let _ = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .without_time()
        .with_ansi(false)
        .try_init();
    // Tokio catches the panics of tasks, but any of them must fail the run.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        report_panic(information);
        std::process::exit(1);
    }));
    println!("{SUMMARY_PREFIX}{}", simulate(seed));
    true
}

fn get_test_name() -> String {
    std::thread::current().name().expect("the test harness names its threads").into()
}

fn get_seed_range(seed_count: u64) -> Range<u64> {
    let Ok(text) = std::env::var(SEED_RANGE_VARIABLE) else { return 0..seed_count };
    let range =
        text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.unwrap_or_else(|| panic!("{SEED_RANGE_VARIABLE} is {text:?}, expected START..END"))
}

/// Returns a failing seed and its error output.
fn search_seeds(test_name: &str, seeds: Range<u64>) -> Option<(u64, String)> {
    let (next_seed, failure) = (AtomicU64::new(seeds.start), Mutex::new(None));
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from).min(8) {
            scope.spawn(|| {
                while let seed = next_seed.fetch_add(1, Ordering::Relaxed)
                    && seed < seeds.end
                    && failure.lock().is_none()
                {
                    let output = run_child(test_name, seed);
                    if !output.status.success() {
                        *failure.lock() =
                            Some((seed, String::from_utf8_lossy(&output.stderr).into()));
                    }
                    eprintln!("seed {seed}: {}", get_summary(&output).unwrap_or("failed".into()));
                }
            });
        }
    });
    failure.into_inner()
}

fn run_child(test_name: &str, seed: u64) -> Output {
    Command::new(std::env::current_exe().expect("the test executable has a path"))
        .args(["--exact", test_name, "--nocapture", "--test-threads=2"])
        .env(SEED_VARIABLE, seed.to_string())
        .output()
        .expect("the test executable can be started")
}

fn get_summary(output: &Output) -> Option<String> {
    let text = String::from_utf8_lossy(&output.stdout);
    text.lines().find_map(|line| Some(line.split_once(SUMMARY_PREFIX)?.1.to_owned()))
}
