//! Which exchanges are copied: leases, filters, sampling, shedding, kill switches and contexts.

mod support;

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use shadowtee_capture::{
    CallContext, DropReason, IneligibleReason, RawOrigin, SessionHash, ShardId, ShardMap,
};
use shadowtee_config::{CaptureConfig, SampleRamp, SessionKey};
use shadowtee_tee::CopyOutcome::{self, Dropped, Ineligible, Published};
use shadowtee_tee::Direction::{Inbound, Outbound};
use shadowtee_tee::{ExchangeCopy, Tee, TeeOptions, TeeReader, get_kill_switch_path};
use shadowtee_testing::wait_until;
use support::*;

const RING_BYTES: u64 = 8 << 20;

fn send_request(tee: &Tee, target: &str) -> CopyOutcome {
    copy_exchange(tee, Inbound, target, &[], b"").outcome().unwrap()
}

/// Makes a call on behalf of `request`, as a service that propagates baggage does.
fn send_call(tee: &Tee, request: &ExchangeCopy, target: &str) -> ExchangeCopy {
    let baggage = String::from_utf8(request.build_baggage(std::iter::empty())).unwrap();
    copy_exchange(tee, Outbound, target, &[("baggage", &baggage)], b"")
}

/// Returns which of 2,000 customers are copied.
fn list_copied_customers(tee: &Tee, reader: &mut TeeReader) -> BTreeSet<u32> {
    let is_copied = |customer: &u32| {
        let headers = [("x-customer", &*customer.to_string())];
        copy_exchange(tee, Inbound, "/", &headers, b"").outcome() == Some(Published)
    };
    let customers = (0..2000).filter(is_copied).collect();
    drain_captures(reader);
    customers
}

#[test]
fn nothing_is_copied_without_a_lease() {
    let mut agent = TestAgent::start();
    let tee =
        Tee::start(TeeOptions { ring_bytes: RING_BYTES, ..TeeOptions::new("test", &agent.socket) })
            .unwrap();
    assert_eq!(send_request(&tee, "/"), Dropped(DropReason::NoLease));
    let reader = agent.accept(&build_config());
    reader.set_lease_limit(2);
    let outcomes = [(); 3].map(|()| send_request(&tee, "/"));
    assert_eq!(outcomes, [Published, Published, Dropped(DropReason::NoLease)]);
    let counters = reader.read_counters().inbound;
    assert_eq!((counters.copied, counters.dropped.get(DropReason::NoLease)), (4, 2));
}

#[test]
fn route_filters_and_the_kill_switch_change_without_a_restart() {
    let (tee, reader) = TestAgent::start().start_tee(&build_config(), RING_BYTES);
    assert_eq!(send_request(&tee, "/health"), Published);
    let config = CaptureConfig {
        include_routes: vec!["POST /carts/*".into()],
        exclude_routes: vec!["/carts/{id}/events".into()],
        ..build_config()
    };
    apply_config(&reader, &config);
    let filtered = Ineligible(IneligibleReason::RouteFilter);
    let outcomes =
        ["/health", "/carts/1/events", "/carts/1"].map(|target| send_request(&tee, target));
    assert_eq!(outcomes, [filtered, filtered, Published]);
    apply_config(&reader, &CaptureConfig { enabled: false, ..config });
    assert_eq!(reader.count_untraced_drops(), 0);
    assert_eq!(send_request(&tee, "/carts/1"), Ineligible(IneligibleReason::KillSwitch));
    assert_eq!(reader.count_untraced_drops(), 1, "the request's session has a gap");
    let counters = reader.read_counters().inbound;
    assert_eq!((counters.copied, counters.ineligible.values().sum()), (2, 3));
}

#[test]
fn the_local_kill_switch_works_without_the_agent() {
    let mut agent = TestAgent::start();
    let (tee, reader) = agent.start_tee(&build_config(), RING_BYTES);
    drop((reader, agent.listener));
    let wait_for_outcome = |expected| {
        wait_until("the outcome", || (send_request(&tee, "/") == expected).then_some(()))
    };
    std::fs::write(get_kill_switch_path(&agent.socket), "").unwrap();
    wait_for_outcome(Ineligible(IneligibleReason::KillSwitch));
    std::fs::remove_file(get_kill_switch_path(&agent.socket)).unwrap();
    wait_for_outcome(Published);
}

#[test]
fn gateways_agree_on_the_sessions_that_they_sample_and_shed() {
    let config = CaptureConfig { sample_ratio: 0.5, ..build_config() };
    let [sampled, lightly_shed, heavily_shed] = [1.0, 0.5, 0.2].map(|keep_ratio| {
        let (tee, mut reader) = TestAgent::start().start_tee(&config, RING_BYTES);
        reader.set_keep_ratios([keep_ratio]);
        let customers = list_copied_customers(&tee, &mut reader);
        assert!((customers.len() as f64 - 1000.0 * keep_ratio).abs() < 60.0, "{}", customers.len());
        let counters = reader.read_counters().inbound;
        assert_eq!(counters.copied, counters.read + counters.dropped.get(DropReason::SessionShed));
        assert_eq!(counters.copied + counters.ineligible[&IneligibleReason::Sampling], 2000);
        customers
    });
    assert!(heavily_shed.is_subset(&lightly_shed) && lightly_shed.is_subset(&sampled));
}

#[test]
fn each_shard_has_its_own_shed_threshold() {
    let (tee, reader) = TestAgent::start().start_tee(&build_config(), RING_BYTES);
    reader.set_keep_ratios([1.0, 0.0, 1.0]);
    for customer in (0..100).map(|index| index.to_string()) {
        let copy = copy_exchange(&tee, Inbound, "/", &[("x-customer", &customer)], b"");
        let slot = SessionHash::from_key(customer.as_bytes()).slot();
        let is_shed = ShardMap { shard_count: 3 }.get_shard(slot) == ShardId(1);
        let expected = if is_shed { Dropped(DropReason::SessionShed) } else { Published };
        assert_eq!(copy.outcome(), Some(expected), "customer {customer}");
    }
}

#[test]
fn a_ramp_adds_sessions_and_removes_none() {
    let ramp = SampleRamp {
        start: SystemTime::now(),
        duration: Duration::from_secs(1),
        initial_ratio: 0.0,
    };
    let config = CaptureConfig { sample_ramp: Some(ramp.clone()), ..build_config() };
    assert_eq!(config.get_sample_ratio(ramp.start - ramp.duration), 0.0);
    assert_eq!(config.get_sample_ratio(ramp.start + ramp.duration / 4), 0.25);
    let (tee, mut reader) = TestAgent::start().start_tee(&config, RING_BYTES);
    let mut previous_customers = BTreeSet::new();
    wait_until("the end of the ramp", || {
        let customers = list_copied_customers(&tee, &mut reader);
        assert!(previous_customers.is_subset(&customers));
        previous_customers = customers;
        (previous_customers.len() == 2000).then_some(())
    });
}

#[test]
fn calls_share_the_fate_of_their_request_unless_they_are_context_free() {
    let config = CaptureConfig { context_free_routes: vec!["/token".into()], ..build_config() };
    let (tee, mut reader) = TestAgent::start().start_tee(&config, RING_BYTES);
    let request = copy_exchange(&tee, Inbound, "/", &[("x-customer", "1")], b"");
    let call = send_call(&tee, &request, "/charges");
    let baggage = request.build_baggage([&b"shadowtee=forged, a=1"[..], b"b=2"].into_iter());
    assert_eq!(call.build_baggage([&baggage[..]].into_iter()), b"a=1,b=2");
    copy_exchange(&tee, Outbound, "/charges", &[], b"");
    let captures = drain_captures(&mut reader);
    let context = CallContext { parent: captures[0].id, slot: SessionHash::from_key(b"1").slot() };
    assert_eq!(CallContext::from_baggage(&baggage), Some(context));
    assert!(captures[1].origin == RawOrigin::Call(context));
    assert!(captures[2].origin == RawOrigin::UncorrelatedCall);

    reader.set_keep_ratios([0.0]);
    let shed_request = copy_exchange(&tee, Inbound, "/", &[], b"");
    assert_eq!(
        send_call(&tee, &shed_request, "/charges").outcome(),
        Some(Dropped(DropReason::SessionShed))
    );
    apply_config(&reader, &CaptureConfig { sample_ratio: 0.0, ..config });
    let unsampled_request = copy_exchange(&tee, Inbound, "/", &[], b"");
    let outcome = send_call(&tee, &unsampled_request, "/charges").outcome();
    assert_eq!(outcome, Some(Ineligible(IneligibleReason::Sampling)));
    send_call(&tee, &unsampled_request, "/token");
    assert!(reader.read_next().unwrap().origin == RawOrigin::ContextFreeCall);
    assert_eq!(reader.read_counters().calls.copied, 4);
}

#[test]
fn the_first_source_that_a_request_has_identifies_its_session() {
    let [user_cookie, visitor_cookie] =
        ["user", "visitor"].map(|name| SessionKey::Cookie(name.into()));
    let session_key = vec![SessionKey::Header("x-key".into()), user_cookie, visitor_cookie];
    let config = CaptureConfig { session_key, ..build_config() };
    let (tee, mut reader) = TestAgent::start().start_tee(&config, RING_BYTES);
    for (headers, expected_key) in [
        (&[("cookie", "visitor=1")][..], "1"),
        (&[("cookie", "visitor=1; user=2")], "2"),
        (&[("cookie", "user=2"), ("x-key", "3")], "3"),
        (&[("x-key", "3"), ("set-cookie", "user=4")], "3"),
        (&[("cookie", "user=2"), ("set-cookie", "visitor=5")], "2"),
        (&[("set-cookie", "user=6"), ("set-cookie", "visitor=7")], "6"),
    ] {
        copy_exchange(&tee, Inbound, "/", headers, b"");
        let origin = drain_captures(&mut reader)[0].origin;
        let expected = SessionHash::from_key(expected_key.as_bytes());
        let is_expected =
            matches!(origin, RawOrigin::Inbound { session, .. } if session == expected);
        assert!(is_expected, "{headers:?}");
    }
}

#[test]
fn a_request_that_creates_the_cookie_is_sampled_with_its_session() {
    let session_key = vec![SessionKey::Cookie("sid".into())];
    let config = CaptureConfig { session_key, sample_ratio: 0.5, ..build_config() };
    let (tee, mut reader) = TestAgent::start().start_tee(&config, RING_BYTES);
    for index in 0..200 {
        let cookie = format!("sid={index}");
        let first = copy_exchange(&tee, Inbound, "/", &[("set-cookie", &cookie)], b"");
        let second = copy_exchange(&tee, Inbound, "/", &[("cookie", &cookie)], b"");
        assert_eq!(first.outcome(), second.outcome());
        if let Some(capture) = drain_captures(&mut reader).first() {
            let context =
                CallContext::from_baggage(&first.build_baggage(std::iter::empty())).unwrap();
            let session = SessionHash::from_key(index.to_string().as_bytes());
            assert!(capture.origin == RawOrigin::Inbound { session, call_slot: context.slot });
        }
    }
    let counters = reader.read_counters().inbound;
    assert_eq!(counters.copied, counters.read);
    assert_eq!(counters.copied + counters.ineligible[&IneligibleReason::Sampling], 400);
    assert!((150..250).contains(&counters.copied));
}

#[test]
fn a_sole_gateway_samples_and_copies_a_session_whole_across_rotations_of_its_cookie() {
    let config = CaptureConfig {
        session_key: vec![SessionKey::Cookie("sid".into())],
        sample_ratio: 0.5,
        exclude_routes: vec!["/excluded".into()],
        ..build_config()
    };
    let (tee, mut reader) = TestAgent::start().start_tee(&config, RING_BYTES);
    reader.set_sole_gateway(true);
    let mut sampled_count = 0;
    for index in 0..100 {
        let cookies = ["guest", "user", "admin"].map(|role| format!("sid={role}{index}"));
        let [guest, user, admin] = cookies.each_ref().map(String::as_str);
        for (target, headers) in [
            ("/", &[("set-cookie", guest)][..]),
            ("/", &[("cookie", guest), ("set-cookie", user)]),
            ("/", &[("cookie", user), ("set-cookie", user)]),
            ("/excluded", &[("cookie", user), ("set-cookie", admin)]),
            ("/", &[("cookie", admin)]),
        ] {
            copy_exchange(&tee, Inbound, target, headers, b"");
        }
        let expected = SessionHash::from_key(format!("guest{index}").as_bytes());
        let captures = drain_captures(&mut reader);
        assert!(matches!(captures.len(), 0 | 4), "{} captures", captures.len());
        assert!(captures.iter().all(
            |capture| matches!(capture.origin, RawOrigin::Inbound { session, .. } if session == expected)
        ));
        sampled_count += captures.len() / 4;
    }
    assert!((30..70).contains(&sampled_count), "{sampled_count}");
}

#[test]
fn a_drop_names_its_session_until_the_queue_is_full() {
    let (tee, reader) = TestAgent::start().start_tee(&build_config(), 64 << 10);
    let send = |customer, body: &[u8]| {
        copy_exchange(&tee, Inbound, "/", &[("x-customer", customer)], body).outcome().unwrap()
    };
    assert_eq!(send("saved", b""), Published);
    assert_eq!(send("large", &[0; 64 << 10]), Dropped(DropReason::RingFull));
    reader.set_lease_limit(0);
    assert_eq!(send("unleased", b""), Dropped(DropReason::NoLease));
    reader.set_lease_limit(u64::MAX);
    reader.set_keep_ratios([0.0]);
    assert_eq!(send_request(&tee, "/without-session"), Dropped(DropReason::SessionShed));
    assert_eq!(send("shed", b""), Dropped(DropReason::SessionShed));
    let sessions = (0..).map_while(|position| Some(reader.get_dropped_request(position)?.session));
    assert!(
        sessions.eq(["large", "unleased", "shed"].map(|key| SessionHash::from_key(key.as_bytes())))
    );
    assert_eq!(reader.count_untraced_drops(), 0);

    reader.release_dropped_requests(3);
    (0..16_384 + 5).for_each(|_| _ = send("shed", b""));
    assert_eq!(reader.count_untraced_drops(), 5);
}

fn build_cookie_config(sample_ratio: f64) -> CaptureConfig {
    let session_key = vec![SessionKey::Cookie("sid".into())];
    CaptureConfig { session_key, sample_ratio, ..build_config() }
}

#[test]
fn a_session_has_a_gap_if_it_lacks_the_request_that_set_its_cookie() {
    let config =
        CaptureConfig { max_body_bytes: "4 B".parse().unwrap(), ..build_cookie_config(1.0) };
    let (tee, mut reader) = TestAgent::start().start_tee(&config, RING_BYTES);
    let mut position = 0;
    let mut assert_gaps = |reader: &mut TeeReader, cookies: [&str; 2], body, expected: &[&str]| {
        let [old_cookie, new_cookie] = cookies.map(|value| format!("sid={value}"));
        let headers = [("cookie", &*old_cookie), ("set-cookie", &*new_cookie)];
        copy_exchange(&tee, Inbound, "/", &headers, body);
        let gaps =
            Vec::from_iter((position..).map_while(|index| reader.get_dropped_request(index)));
        position += gaps.len() as u64;
        let expected = expected.iter().map(|value| SessionHash::from_key(value.as_bytes()));
        assert!(gaps.iter().map(|gap| gap.session).eq(expected), "{cookies:?}");
        assert_eq!(reader.count_untraced_drops(), 0);
    };
    assert_gaps(&mut reader, ["", "guest"], b"", &[]);
    assert_gaps(&mut reader, ["guest", "guest"], b"", &[]);
    // The capture links the two sessions.
    assert_gaps(&mut reader, ["guest", "member"], b"", &[]);
    assert_gaps(&mut reader, ["", "oversized"], b"oversized", &["oversized"]);
    reader.set_sole_gateway(true);
    // The continued session has no gap. The new cookie starts its own only in another tee.
    assert_gaps(&mut reader, ["continued", "continuation"], b"", &["continuation"]);
    reader.set_sole_gateway(false);
    assert_gaps(&mut reader, ["continuation", "continuation"], b"", &["continued"]);
    reader.set_lease_limit(0);
    assert_gaps(&mut reader, ["old", "new"], b"", &["old", "new"]);
}

#[test]
fn continued_cookies_do_not_overflow_the_drop_queue() {
    let config =
        CaptureConfig { exclude_routes: vec!["/excluded".into()], ..build_cookie_config(1.0) };
    let (tee, reader) = TestAgent::start().start_tee(&config, RING_BYTES);
    reader.set_sole_gateway(true);
    for index in 0..17_000 {
        let [old_cookie, new_cookie] = ["old", "new"].map(|age| format!("sid={age}{index}"));
        copy_exchange(
            &tee,
            Inbound,
            "/excluded",
            &[("cookie", &old_cookie), ("set-cookie", &new_cookie)],
            b"",
        );
    }
    assert_eq!(reader.count_untraced_drops(), 0);
}

#[test]
fn a_request_without_the_cookie_has_no_calls_copied_if_nothing_is_sampled() {
    let (tee, _reader) = TestAgent::start().start_tee(&build_cookie_config(0.0), RING_BYTES);
    let request = copy_exchange(&tee, Inbound, "/", &[], b"");
    let outcome = send_call(&tee, &request, "/charges").outcome();
    assert_eq!(outcome, Some(Ineligible(IneligibleReason::Sampling)));
}

/// Makes a call for `request`, whose response then makes it ineligible.
fn assert_call_shares_fate(tee: &Tee, mut request: ExchangeCopy, status: u16, cookie: &str) {
    let call = send_call(tee, &request, "/charges");
    request.set_response_head(status, to_fields(&[("set-cookie", cookie)]));
    assert!(matches!(request.outcome(), Some(Ineligible(_))));
    assert_eq!(call.outcome(), request.outcome(), "the call is copied");
}

/// CONNECT-25: the call precedes the cookie that decides whether its request is sampled.
#[test]
#[should_panic(expected = "the call is copied")]
fn a_request_that_creates_an_unsampled_session_has_no_calls_copied() {
    let (tee, _reader) = TestAgent::start().start_tee(&build_cookie_config(1e-9), RING_BYTES);
    let request = tee.start_copy(Inbound, build_head("/", to_fields(&[])));
    assert_call_shares_fate(&tee, request, 200, "sid=1");
}

/// REVIEW-6: the call precedes the response that accepts the offer.
#[test]
#[should_panic(expected = "the call is copied")]
fn a_request_whose_offer_of_tls_is_accepted_has_no_calls_copied() {
    let (tee, _reader) = TestAgent::start().start_tee(&build_config(), RING_BYTES);
    let mut head = build_head("/", to_fields(&[("upgrade", "TLS/1.2")]));
    head.is_upgrade = true;
    assert_call_shares_fate(&tee, tee.start_copy(Inbound, head), 101, "");
}
