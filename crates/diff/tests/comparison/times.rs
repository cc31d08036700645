//! The sides' times may differ only by what their virtual durations explain.

use std::time::Duration;

use crate::support::*;

/// Production has the control's value, except in the microseconds `234` of a reading. The control has waited for
/// 60 ms, and the candidate for 30 ms.
fn describe_times(control: &str, candidate: &str) -> String {
    let production = control.replace("234+", "876+");
    let virtual_latencies = [60, 30].map(Duration::from_millis);
    let sides =
        [&production, control, candidate].map(|time| respond_ok(&format!(r#"{{"at":{time}}}"#)));
    Session { virtual_latencies, ..Session::new() }.describe("POST /a", sides)
}

#[test]
fn a_time_matches_within_the_longer_duration_and_one_unit() {
    let unix_ms = CAPTURE_UNIX_MS + 977;
    let [earlier_ms, later_ms] = [unix_ms, unix_ms + 60].map(|time| time.to_string());
    for (control, candidate) in [
        (r#""2027-03-05T18:20:00.061234+01:00""#, r#""2027-03-05T18:20:00.001234+01:00""#),
        (r#""2027-03-05T18:20:00.021Z""#, r#""2027-03-05T18:19:59.991Z""#),
        (r#""2027-03-05T18:20:00Z""#, r#""2027-03-05T18:19:59Z""#),
        (r#""2027-03-05T18:20:00.000Z""#, r#""2027-03-05T18:19:59.000Z""#),
        // The clock less two years.
        (r#""2025-01-07T12:00:00Z""#, r#""2025-01-07T12:00:01Z""#),
        (r#""00:00:00.021""#, r#""23:59:59.991""#),
        (&later_ms, &earlier_ms),
    ] {
        assert_eq!(describe_times(control, candidate), "match", "{candidate}");
    }
}

#[test]
fn a_time_beyond_the_longer_duration_is_a_mismatch() {
    let unix_ms = CAPTURE_UNIX_MS + 977;
    let [earlier_ms, later_ms] = [unix_ms, unix_ms + 500].map(|time| time.to_string());
    for (control, candidate) in [
        (r#""2027-03-05T18:21:00.061234+01:00""#, r#""2027-03-05T18:20:00.091234+01:00""#),
        (r#""2027-03-05T18:20:00.561Z""#, r#""2027-03-05T18:20:00.061Z""#),
        (r#""2027-03-05T18:20:02Z""#, r#""2027-03-05T18:20:00Z""#),
        (&later_ms, &earlier_ms),
    ] {
        assert_eq!(describe_times(control, candidate), "mismatch; body.at changed", "{candidate}");
    }
}

#[test]
fn another_utc_offset_is_a_mismatch() {
    let description =
        describe_times(r#""2027-03-05T19:40:00+01:00""#, r#""2027-03-05T10:40:00-08:00""#);
    assert_eq!(description, "mismatch; body.at changed");
}

#[test]
fn production_may_have_another_utc_offset_than_both_sides() {
    let [local, utc] = [r#""2027-03-05T19:40:00+01:00""#, r#""2027-03-05T18:40:00+00:00""#];
    assert_field("at", [local, utc, utc], "match");
}

#[test]
fn a_time_in_a_row_is_exact_although_the_sides_take_a_random_path_in_different_rounds() {
    for (seconds, is_match) in [("00", true), ("40", false)] {
        let mut session = Session::new();
        for _ in 0..20 {
            let description = session.describe_service("POST /a", |execution| {
                let time = format!("2027-03-05 18:20:{}+00", execution.select("00", seconds));
                let path = ["POST /alpha", "POST /beta"][execution.random.draw_below(2)];
                write(&[("orders", "", &format!("id=1,due_at={time}"))]).with_call(path, "{}")
            });
            assert_eq!(description == "match", is_match, "{description}");
        }
    }
}

#[test]
fn a_time_that_is_not_from_the_clock_has_no_tolerance() {
    let id = CAPTURE_UNIX_MS * 1_000_000 + 77;
    for (control, candidate) in [
        (id.to_string(), (id - 77).to_string()),
        (r#""2020-01-31T23:49:59Z""#.into(), r#""2020-01-31T23:50:00Z""#.into()),
    ] {
        assert_eq!(describe_times(&control, &candidate), "mismatch; body.at changed", "{control}");
    }
}

#[test]
fn equal_waits_explain_another_second_only_if_one_has_ended() {
    for (capture_ms, is_different) in [(200, true), (990, false)] {
        let mut session = Session {
            virtual_latencies: [Duration::from_millis(30); 2],
            capture_delay: Duration::from_millis(capture_ms),
            ..Session::new()
        };
        let [earlier, later] = ["2027-01-31T23:59:59Z", "2027-02-01T00:00:00Z"];
        let sides = [earlier, earlier, later]
            .map(|time| respond_with_text("at", time).with_call("POST /tax", ""));
        let mut production =
            session.build_production(build_request("POST /a", ""), sides[0].clone());
        production.calls[0].latency = Duration::from_millis(30);
        let service = |execution: Execution| sides[execution.role as usize].clone();
        let round = session.execute_round(&production, &service, Default::default());
        assert_eq!(session.comparator.do_sides_differ(&round), is_different, "{capture_ms}");
    }
}
