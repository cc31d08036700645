//! The summary's limits, merge order and stored formats.

use std::time::Duration;

use shadowtee_capture::{CaptureId, ProducerId, SessionId, Timestamp};
use shadowtee_verdict::*;

/// Builds the comparison of the request at second `index`, with a regression in `field`.
fn build_comparison(index: u64, route: &str, field: Option<&str>) -> Comparison {
    let differences = Vec::from_iter(field.map(|field| Difference {
        channel: Channel::Response,
        field: field.into(),
        kind: DifferenceKind::Changed,
        disposition: Disposition::Regression,
        cause: None,
        production: Some("1".into()),
        control: Some("1".into()),
        candidate: Some(index.to_string()),
    }));
    let verdict = Verdict {
        capture_id: CaptureId::new(ProducerId([1; 8]), index),
        session: SessionId([2; 16]),
        timestamp: Timestamp(0) + Duration::from_secs(index),
        route: route.into(),
        kind: if field.is_some() { VerdictKind::Mismatch } else { VerdictKind::Match },
        differences,
    };
    Comparison {
        candidate: Some(Measurement { latency: Duration::from_micros(index), is_error: false }),
        noise: vec![(Channel::Response, "body.created_at".into())],
        used_rules: vec!["ignore body.debug".into()],
        // As in the stored summaries.
        stage: Stage::Concurrent,
        evidence: Some(Default::default()),
        ..verdict.into()
    }
}

fn summarize(indexes: impl Iterator<Item = u64>) -> RunSummary {
    let mut summary = RunSummary::default();
    for index in indexes {
        let comparison =
            build_comparison(index, "GET /a", (index % 7 == 0).then_some("body.total"));
        summary.add(&comparison);
        summary.add_refusal(Side::Candidate, "a.test:443", None, comparison.verdict.timestamp);
    }
    summary
}

#[test]
fn merging_parts_in_any_order_equals_adding_every_comparison() {
    let parts = [summarize(5..10), summarize(10..3000), summarize(3000..3400)];
    for order in [[0, 1, 2], [2, 0, 1], [1, 2, 0]] {
        let mut merged = RunSummary::default();
        order.iter().for_each(|&index| merged.merge(&parts[index]));
        assert_eq!(merged, summarize(5..3400));
    }
}

#[test]
fn summary_round_trips_through_postcard_and_json() {
    let summary = summarize(0..100);
    let encoded = postcard::to_stdvec(&summary).unwrap();
    assert_eq!(postcard::from_bytes::<RunSummary>(&encoded).unwrap(), summary);
    let json = serde_json::to_string(&summary).unwrap();
    assert_eq!(serde_json::from_str::<RunSummary>(&json).unwrap(), summary);
}

#[test]
fn a_rare_difference_survives_unbounded_fields_on_another_route() {
    let mut summary = RunSummary::default();
    for index in 0..20_000 {
        summary.add(&build_comparison(index, "GET /a", Some(&format!("body.key{index}"))));
    }
    summary.add(&build_comparison(20_000, "POST /b", Some("body.total")));
    assert!(summary.groups.iter().count() < 100);
    assert_eq!(summary.groups.iter().map(|group| group.occurrences.count).sum::<u64>(), 20_001);
    let rare_group = summary.groups.iter().last().unwrap();
    assert_eq!(rare_group.key.location.field, "body.total");
    assert!(rare_group.examples[0].evidence.is_some());
    assert!(summary.timeline.iter().count() <= 256);
}

#[test]
fn routes_past_the_limit_are_counted_together() {
    let mut summary = RunSummary::default();
    for index in 0..MAX_ROUTE_COUNT as u64 + 976 {
        summary.add(&build_comparison(index, &format!("GET /{index}"), Some("status")));
    }
    assert_eq!(summary.routes.len(), MAX_ROUTE_COUNT + 1);
    assert_eq!(summary.routes[OVERFLOW_KEY].verdicts.mismatches, 976);
    assert!(postcard::to_stdvec(&summary).unwrap().len() < 4 << 20);
}

#[test]
fn shards_that_see_many_routes_in_different_orders_count_each_exactly() {
    let mut merged = RunSummary::default();
    for route_indexes in [Vec::from_iter(0..3000), Vec::from_iter((0..3000).rev())] {
        let mut summary = RunSummary::default();
        for index in route_indexes {
            summary.add(&build_comparison(index, &format!("GET /{index}"), None));
        }
        merged.merge(&summary);
    }
    assert_eq!(merged.routes.len(), 3000);
    assert!(merged.routes.values().all(|route| route.verdicts.matches == 2));
    assert_eq!(merged.routes.values().filter(|route| !route.omits_details).count(), 1024);
}

#[test]
fn a_route_counts_stages_rules_unreproduced_differences_and_inconclusive_fields() {
    let build = |field| build_comparison(1, "GET /a", field);
    let mut masked = build(Some("body.eta"));
    masked.verdict.kind = VerdictKind::Inconclusive(InconclusiveReason::Masking);
    let comparisons = [
        Comparison { relies_on_rule: true, ..build(None) },
        Comparison { relies_on_rule: true, stage: Stage::Session, ..build(Some("status")) },
        build(None),
        build(None),
        Comparison { stage: Stage::PointInTime, ..masked },
    ];
    let (mut part, mut summary) = (RunSummary::default(), RunSummary::default());
    comparisons.iter().for_each(|comparison| part.add(comparison));
    let stored_counts = UnreproducedCounts { candidate: 1, control: 0, both: 1 };
    part.routes.get_mut("GET /a").unwrap().unreproduced = stored_counts;
    summary.merge(&part);
    assert_eq!(summary, part);
    let route = &summary.routes["GET /a"];
    assert_eq!(route.rule_dependent_count, 1);
    assert_eq!(Vec::from_iter(route.stages.values().copied()), [3, 1, 1]);
    assert_eq!(route.unreproduced, stored_counts);
    let fields = &route.inconclusive_fields[&InconclusiveReason::Masking];
    assert_eq!(fields[&Channel::Response], [("body.eta".into(), 1)].into());
}

#[test]
fn an_expired_example_keeps_only_a_status_and_gives_way_to_a_later_one() {
    let mut summary = RunSummary::default();
    let list_values = |summary: &RunSummary| {
        let examples = summary.groups.iter().flat_map(|group| &group.examples);
        Vec::from_iter(examples.map(|example| example.candidate.clone().unwrap()))
    };
    (2..5).for_each(|index| summary.add(&build_comparison(index, "GET /a", Some("body.name"))));
    summary.add(&build_comparison(2, "GET /b", Some("status")));
    summary.expire_values(Timestamp(0) + Duration::from_secs(3));
    assert_eq!(list_values(&summary), ["4", "(expired)", "(expired)", "2"]);
    summary.add(&build_comparison(5, "GET /a", Some("body.name")));
    assert_eq!(list_values(&summary), ["4", "5", "(expired)", "2"]);
    assert_eq!(summary.groups.iter().next().unwrap().occurrences.count, 4);
}

#[test]
fn a_migration_counts_once_and_other_uncompared_effects_are_summed() {
    let (mut part, mut summary) = (RunSummary::default(), RunSummary::default());
    part.add_uncompared_effect(Side::Candidate, UncomparedKind::MigrationData, "prices", 40);
    part.add_uncompared_effect(Side::Control, UncomparedKind::UnownedRows, "outbox", 3);
    part.add_uncompared_effect(Side::Control, UncomparedKind::ServiceTraffic, "cache.test:1", 0);
    summary.merge(&part);
    summary.merge(&part);
    let expected = [
        (Side::Candidate, UncomparedKind::MigrationData, "prices", 40),
        (Side::Control, UncomparedKind::UnownedRows, "outbox", 6),
    ];
    assert_eq!(Vec::from_iter(summary.uncompared_effects.iter()), expected);
}

/// Release 0.1.0 wrote the fixture: `summarize(0..100)`, with one value in each other field.
#[test]
fn a_version_1_summary_is_migrated_whole() {
    let bytes = [include_bytes!("summary-1.postcard").as_slice(), &[7]].concat();
    let (summary, next_field): (RunSummary, u8) = postcard::from_bytes(&bytes).unwrap();
    let mut expected = summarize_with_every_field();
    expected.routes.values_mut().for_each(|route| route.stages.clear());
    assert_eq!((summary, next_field), (expected, 7));
}

#[test]
fn a_version_2_summary_is_migrated_whole() {
    let bytes = [include_bytes!("summary-2.postcard").as_slice(), &[7]].concat();
    assert_eq!(postcard::from_bytes(&bytes), Ok((summarize_with_every_field(), 7_u8)));
}

fn summarize_with_version_3_fields() -> RunSummary {
    let mut summary = summarize_with_every_field();
    summary.get_race_entry("GET /a");
    summary.costs.insert("GET /a".into(), RouteCost::default());
    summary.verdict_delays.add(Duration::from_secs(20));
    summary
}

#[test]
fn a_version_3_summary_is_migrated_whole() {
    let bytes = [include_bytes!("summary-3.postcard").as_slice(), &[7]].concat();
    assert_eq!(postcard::from_bytes(&bytes), Ok((summarize_with_version_3_fields(), 7_u8)));
}

#[test]
fn an_unknown_version_is_refused() {
    let mut bytes = postcard::to_stdvec(&summarize(0..1)).unwrap();
    let version_index = postcard::to_stdvec(&u64::MAX).unwrap().len();
    bytes[version_index] += 1;
    assert!(postcard::from_bytes::<RunSummary>(&bytes).is_err());
}

#[test]
fn quantiles_are_within_the_bucket_width() {
    let histogram = &summarize(1..100_001).routes["GET /a"].candidate.latency;
    for (quantile, expected) in [(0.5, 50_000.0), (0.99, 99_000.0)] {
        let actual = histogram.get_quantile(quantile).unwrap().as_micros() as f64;
        assert!((actual / expected - 1.0).abs() < 0.04, "quantile {quantile}: {actual}");
    }
}

fn summarize_with_every_field() -> RunSummary {
    let mut summary = summarize(0..100);
    summary.add_database_connections(Side::Control, "app@shop", 4);
    summary.add_uncompared_effect(Side::Candidate, UncomparedKind::UnownedRows, "outbox", 5);
    summary.schema_changes.insert("added column orders.tip".into());
    summary.add_image_digest(Side::Candidate, "sha256:01");
    summary
}
