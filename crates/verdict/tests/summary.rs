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
    for index in 0..2000 {
        summary.add(&build_comparison(index, &format!("GET /{index}"), Some("status")));
    }
    assert_eq!(summary.routes.len(), 1025);
    assert_eq!(summary.routes[OVERFLOW_KEY].verdicts.mismatches, 976);
}

#[test]
fn quantiles_are_within_the_bucket_width() {
    let histogram = &summarize(1..100_001).routes["GET /a"].candidate.latency;
    for (quantile, expected) in [(0.5, 50_000.0), (0.99, 99_000.0)] {
        let actual = histogram.get_quantile(quantile).unwrap().as_micros() as f64;
        assert!((actual / expected - 1.0).abs() < 0.04, "quantile {quantile}: {actual}");
    }
}
