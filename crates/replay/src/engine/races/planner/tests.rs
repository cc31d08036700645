use super::*;

impl Sample for Features {
    fn get_features(&self) -> &Features {
        self
    }
}

fn create_features(route: RouteKey, session: u64, interval: Range<u64>) -> Features {
    Features {
        route,
        slot: Slot::from_hash(session),
        interval: Timestamp(interval.start)..Timestamp(interval.end),
        conflict_hashes: Vec::new(),
        word_hashes: Vec::new(),
        row_word_hashes: Vec::new(),
        write_shape: 0,
        status: 200,
        input_hashes: Vec::new(),
        byte_count: 100,
    }
}

#[test]
fn only_requests_that_can_overlap_are_a_pair() {
    let cases = [
        ("one route, two sessions", create_features(1, 2, 20..30), true),
        ("one session, in sequence", create_features(1, 1, 20..30), false),
        ("one session, overlapped", create_features(1, 1, 5..30), true),
        ("two routes, in sequence", create_features(2, 2, 20..30), false),
        ("two routes, overlapped", create_features(2, 2, 5..30), true),
        (
            "two routes, one row",
            Features { conflict_hashes: vec![7], ..create_features(2, 2, 20..30) },
            true,
        ),
    ];
    for (name, features, expected) in cases {
        let mut planner = Planner::new(CheckCounter::default());
        planner.add_sample(Features { conflict_hashes: vec![7], ..create_features(1, 1, 0..10) });
        assert_eq!(planner.add_sample(features).len(), usize::from(expected), "{name}");
    }
}

#[test]
fn the_partner_is_the_most_different_request() {
    let (mut planner, mut plans) = (Planner::new(CheckCounter::default()), Vec::new());
    for (session, input_hash) in [(0, 1), (1, 2), (2, 1), (3, 1)] {
        let input_hashes = vec![input_hash];
        plans = planner.add_sample(Features { input_hashes, ..create_features(1, session, 0..1) });
    }
    assert_eq!(plans[0].samples.each_ref().map(|it| it.slot), [1, 3].map(Slot::from_hash));
}

#[test]
fn checks_and_memory_are_bounded() {
    let (mut planner, mut counts) = (Planner::new(CheckCounter::default()), [0, 0]);
    for index in 0..20_100 {
        let features = create_features(index % 20, index % 4001, index..index + 10);
        for plan in planner.add_sample(features) {
            let [left, right] = plan.get_routes();
            counts[usize::from(left != right)] += 1;
        }
    }
    // Each route has 1,004 pairs, which reach seven powers of 3.
    assert_eq!(counts, [20 * 7, 8 + 20_100 / 200]);
    assert_eq!(planner.samples.len(), MAX_SAMPLE_COUNT);
    planner.add_sample(Features { byte_count: MAX_SAMPLE_BYTES, ..create_features(99, 0, 0..1) });
    assert_eq!((planner.samples.len(), planner.samples_by_route.len()), (1, 1));
}

#[test]
fn trials_are_a_small_share_of_many_requests_even_if_each_check_of_two_routes_is_long() {
    let (mut planner, mut total_count, mut max_simultaneous_count) =
        (Planner::new(CheckCounter::default()), 0, 0);
    for index in 0..100_000 {
        for plan in planner.add_sample(create_features(index % 20, index % 4001, index..index + 10))
        {
            let simultaneous_count = plan.count_simultaneous_trials() as u64;
            let trial_count = if plan.is_mixed() { 100 } else { 3 + simultaneous_count };
            planner.record_trials(&plan, trial_count);
            total_count += trial_count;
            max_simultaneous_count = max_simultaneous_count.max(simultaneous_count);
        }
    }
    assert!(total_count < 4000, "{total_count}");
    assert_eq!(max_simultaneous_count, 27);
}

#[test]
fn the_first_refused_claim_is_checked_with_the_request_that_got_its_row() {
    let mut planner = Planner::new(CheckCounter::default());
    for session in 0..100 {
        let (word_hashes, row_word_hashes) = (vec![session], vec![session]);
        let features = create_features(1, session, session..session + 1);
        planner.add_sample(Features { word_hashes, row_word_hashes, write_shape: 1, ..features });
    }
    let features = create_features(1, 100, 100..101);
    let plans = planner.add_sample(Features { word_hashes: vec![97], status: 409, ..features });
    let slots = Vec::from_iter(plans.iter().map(|it| it.samples.each_ref().map(|it| it.slot)));
    assert_eq!(slots, [[97, 100].map(Slot::from_hash)]);
}
