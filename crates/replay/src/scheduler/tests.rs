use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const REORDER_WINDOW: Duration = Duration::from_millis(100);
const JOB_SIZE: JobSize = JobSize { waiting: 100, executing: 500 };

/// Both the job and the outcome are the request's sequence number.
type TestScheduler = Scheduler<Sequence, Sequence>;

fn to_timestamp(milliseconds: u64) -> Timestamp {
    Timestamp(0) + Duration::from_millis(milliseconds)
}

/// Admits requests given as `(milliseconds, session)`.
fn build_scheduler(
    concurrency: usize,
    speed: Option<f64>,
    requests: &[(u64, u8)],
) -> TestScheduler {
    let gate = OrderGate::new(REORDER_WINDOW, speed);
    let mut scheduler = Scheduler::new(Timestamp(0), concurrency, gate);
    for (sequence, &(milliseconds, session)) in (0..).zip(requests) {
        scheduler.admit(to_timestamp(milliseconds), SessionId([session; 16]), JOB_SIZE, sequence);
    }
    scheduler.set_admitted_through(Timestamp::MAX);
    scheduler
}

fn start_all(scheduler: &mut TestScheduler, now: Instant) -> Vec<Sequence> {
    std::iter::from_fn(|| match scheduler.poll(now) {
        Step::Start { job, .. } => Some(job),
        Step::Wait | Step::WaitUntil(_) => None,
    })
    .collect()
}

#[test]
fn runs_one_request_per_session_and_sessions_concurrently() {
    let now = Instant::now();
    let mut scheduler = build_scheduler(2, None, &[(1, 1), (2, 1), (3, 2), (4, 3)]);
    assert_eq!(start_all(&mut scheduler, now), [0, 2]);
    scheduler.settle(0, 0, 0);
    assert_eq!(start_all(&mut scheduler, now), [1]);
    scheduler.settle(2, 2, 0);
    assert_eq!(start_all(&mut scheduler, now), [3]);
}

#[test]
fn a_request_waits_for_those_that_precede_it_by_more_than_the_reorder_window() {
    let now = Instant::now();
    let mut scheduler = build_scheduler(8, None, &[(1000, 1), (1100, 2), (1150, 3)]);
    assert_eq!(start_all(&mut scheduler, now), [0, 1]);
    scheduler.settle(0, 0, 0);
    assert_eq!(start_all(&mut scheduler, now), [2]);
}

#[test]
fn a_hung_request_slows_the_others_to_the_recorded_pace_at_most() {
    let now = Instant::now();
    let mut scheduler = build_scheduler(8, None, &[(1000, 1), (1600, 2), (1900, 3)]);
    assert_eq!(start_all(&mut scheduler, now), [0]);
    assert_eq!(scheduler.poll(now), Step::WaitUntil(now + Duration::from_millis(500)));
    assert_eq!(start_all(&mut scheduler, now + Duration::from_millis(500)), [1]);
    assert_eq!(start_all(&mut scheduler, now + Duration::from_millis(800)), [2]);
}

#[test]
fn a_paced_replay_divides_the_recorded_intervals_by_the_speed() {
    let now = Instant::now();
    let mut scheduler = build_scheduler(8, Some(4.0), &[(1000, 1), (3000, 2)]);
    assert_eq!(start_all(&mut scheduler, now), [0]);
    scheduler.settle(0, 0, 0);
    assert_eq!(scheduler.poll(now), Step::WaitUntil(now + Duration::from_millis(500)));
    assert_eq!(start_all(&mut scheduler, now + Duration::from_millis(500)), [1]);
}

#[test]
fn the_cursor_never_separates_requests_with_equal_timestamps() {
    let mut scheduler = build_scheduler(8, None, &[(1, 1), (2, 2), (2, 3)]);
    assert_eq!(start_all(&mut scheduler, Instant::now()), [0, 1, 2]);
    scheduler.settle(0, 0, 0);
    scheduler.settle(1, 1, 0);
    assert_eq!(
        scheduler.take_settled(Timestamp::MAX, usize::MAX),
        (Timestamp(to_timestamp(2).0 - 1), vec![0])
    );
    scheduler.settle(2, 2, 0);
    assert_eq!(scheduler.take_settled(Timestamp::MAX, 1), (to_timestamp(2), vec![1, 2]));
}

#[test]
fn memory_blocks_admission_and_starts_until_results_are_taken() {
    let now = Instant::now();
    let mut scheduler = build_scheduler(1, None, &[(1, 1), (2, 2)]);
    scheduler.set_byte_limit(10_000);
    assert!(scheduler.can_admit(0));
    assert_eq!(start_all(&mut scheduler, now), [0]);
    scheduler.settle(0, 0, 10_000);
    assert_eq!(start_all(&mut scheduler, now), [1]);
    assert!(!scheduler.can_admit(0));
    scheduler.take_settled(Timestamp::MAX, usize::MAX);
    assert!(scheduler.can_admit(0));
}

#[test]
fn the_oldest_request_starts_although_later_ones_hold_all_memory() {
    let now = Instant::now();
    let mut scheduler = build_scheduler(8, None, &[(1, 1), (2, 1), (3, 2), (4, 3)]);
    scheduler.set_byte_limit(JOB_SIZE.executing * 2);
    assert_eq!(start_all(&mut scheduler, now), [0, 2]);
    scheduler.release_session(0);
    scheduler.release_session(2);
    assert_eq!(start_all(&mut scheduler, now), [1]);
    scheduler.release_session(1);
    assert!(start_all(&mut scheduler, now).is_empty());
}

#[test]
fn executing_requests_count_toward_the_byte_limit() {
    let now = Instant::now();
    let mut scheduler = build_scheduler(8, None, &[(1, 1), (2, 2), (3, 3)]);
    scheduler.set_byte_limit(JOB_SIZE.executing * 2);
    assert_eq!(start_all(&mut scheduler, now), [0, 1]);
    scheduler.settle(0, 0, 0);
    assert_eq!(start_all(&mut scheduler, now), [2]);
}

/// Starts every request that can start. Returns those whose session is a bottleneck.
fn find_bottlenecks(scheduler: &mut TestScheduler, now: Instant) -> Vec<Sequence> {
    let steps = std::iter::from_fn(|| match scheduler.poll(now) {
        Step::Start { job, is_bottleneck, .. } => Some(is_bottleneck.then_some(job)),
        Step::Wait | Step::WaitUntil(_) => None,
    });
    steps.flatten().collect()
}

#[test]
fn a_session_that_trails_the_others_is_a_bottleneck() {
    let now = Instant::now();
    let mut scheduler = build_scheduler(8, None, &[(1000, 1), (1001, 1), (4000, 2)]);
    assert_eq!(find_bottlenecks(&mut scheduler, now), [0; 0]);
    assert_eq!(start_all(&mut scheduler, now + Duration::from_secs(3)), [2]);
    scheduler.settle(0, 0, 0);
    assert_eq!(find_bottlenecks(&mut scheduler, now + Duration::from_secs(3)), [1]);
}

#[test]
fn a_session_whose_queue_blocks_the_reader_is_a_bottleneck() {
    let now = Instant::now();
    let hot_requests = std::iter::repeat_n((1, 1), 100);
    let requests: Vec<_> = hot_requests.chain([(2, 2), (3, 2)]).collect();
    for (byte_limit, expected) in [(usize::MAX, &[][..]), (100_000, &[1])] {
        let mut scheduler = build_scheduler(8, None, &requests);
        scheduler.set_byte_limit(byte_limit);
        assert_eq!(start_all(&mut scheduler, now), [0, 100]);
        scheduler.settle(100, 100, 0);
        assert_eq!(find_bottlenecks(&mut scheduler, now), [0; 0]);
        scheduler.settle(0, 0, 0);
        assert_eq!(find_bottlenecks(&mut scheduler, now), expected);
    }
}

/// Completes requests in a random order, and checks session order and the cursor at every step.
#[test]
fn every_request_is_committed_once_and_in_session_order() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut requests: Vec<(u64, u8)> =
            (0..200).map(|_| (rng.random_range(1..600), rng.random_range(0..12))).collect();
        requests.sort_by_key(|request| request.0);
        let mut scheduler = build_scheduler(rng.random_range(1..8), None, &requests);
        let mut executing = Vec::new();
        let mut is_executed = vec![false; requests.len()];
        let mut committed = Vec::new();
        let mut now = Instant::now();
        while committed.len() < requests.len() {
            now += Duration::from_millis(rng.random_range(0..20));
            for sequence in start_all(&mut scheduler, now) {
                let index = sequence as usize;
                let is_in_order = (0..index).all(|earlier| {
                    is_executed[earlier] || requests[earlier].1 != requests[index].1
                });
                assert!(is_in_order, "seed {seed}: request {sequence} overtook its session");
                executing.push(sequence);
            }
            if !executing.is_empty() && rng.random() {
                let sequence = executing.swap_remove(rng.random_range(0..executing.len()));
                is_executed[sequence as usize] = true;
                scheduler.settle(sequence, sequence, rng.random_range(0..1000));
            }
            let (cursor, outcomes) =
                scheduler.take_settled(Timestamp::MAX, rng.random_range(1..5000));
            committed.extend(outcomes);
            let covered_count =
                requests.partition_point(|request| to_timestamp(request.0) <= cursor);
            assert_eq!(committed, Vec::from_iter(0..covered_count as Sequence), "seed {seed}");
        }
        assert_eq!(scheduler.byte_count(), 0, "seed {seed}");
    }
}

#[test]
fn releases_the_capacity_of_a_backlog() {
    let mut scheduler = build_scheduler(1, None, &[(1, 1); 10_000]);
    while let [sequence] = start_all(&mut scheduler, Instant::now())[..] {
        scheduler.settle(sequence, sequence, 0);
    }
    assert_eq!(scheduler.take_settled(Timestamp::MAX, usize::MAX).1.len(), 10_000);
    assert_eq!(scheduler.entries.capacity(), MIN_ENTRY_CAPACITY);
}
