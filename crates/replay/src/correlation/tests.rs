//! Times are milliseconds in production. A body is a form.

use shadowtee_capture::{CaptureKind, Exchange, Outcome, RecordHeader, Slot};

use super::recordings::MAX_DECODED_BYTES;
use super::*;

struct Fixture {
    correlator: Correlator,
    recordings: UncorrelatedRecordings,
    now: Instant,
}

fn mask_word(word: &str) -> String {
    word.replace("777", "999")
}

fn build_request(method: &str, body: &str) -> Request {
    Request {
        method: method.into(),
        authority: "provider.test".into(),
        target: "/send".into(),
        headers: [("content-type", "application/x-www-form-urlencoded")].into_iter().collect(),
        body: body.to_owned().into(),
        ..Request::default()
    }
}

fn build_capture(id: u8, (start, end): (u64, u64), request: Request, answer: &str) -> Capture {
    let timestamp = Timestamp(0) + Duration::from_millis(100_000 + end);
    let (id, slot, kind) = (CaptureId([id; 16]), Slot::default(), CaptureKind::UncorrelatedCall);
    let response = Response { body: answer.to_owned().into(), ..Response::default() };
    Capture {
        header: RecordHeader { timestamp, clock_error_us: 0, id, slot, kind },
        route: "/send".into(),
        latency: Duration::from_millis(end - start),
        exchange: Exchange { request, outcome: Outcome::Response(response) },
    }
}

impl Fixture {
    /// Each recording is a time, a body and an answer.
    fn new(recorded_calls: &[(u64, &str, &str)]) -> Self {
        let mut recordings = UncorrelatedRecordings::default();
        for (id, &(time, body, answer)) in (100..).zip(recorded_calls) {
            let call = build_request("POST", body);
            recordings.add_recording(build_capture(id, (time, time + 1), call, answer));
        }
        let mut correlator = Correlator::new(Duration::from_secs(5), 2);
        correlator.enable_tokens();
        Self { correlator, recordings, now: Instant::now() }
    }

    /// `exchange` is `METHOD BODY RESPONSE`. The request's ID is its index.
    fn open_request(&mut self, session: u8, interval: (u64, u64), exchange: &str) -> RequestIndex {
        let [method, body, response] = exchange.split(' ').collect::<Vec<_>>()[..] else {
            panic!()
        };
        let id = self.correlator.requests.entries.len() as u8;
        let capture = build_capture(id, interval, build_request(method, body), response);
        self.correlator.open_request(
            &capture,
            SessionId([session; 16]),
            method.len() as RouteKey,
            mask_word,
        )
    }

    fn end_request(&mut self, index: RequestIndex) {
        for &side in Side::ALL {
            self.correlator.end_request(index, side, None, self.now);
        }
    }

    /// Returns the answer, then the indexes of the owners.
    fn call_provider(&mut self, side: Side, body: &str) -> String {
        let request = &build_request("POST", body);
        let call = Call { side, request, received_at: self.now, parent: None };
        let Correlation { owners, answer } =
            self.correlator.correlate_call(&mut self.recordings, &call, mask_word);
        let answer = match answer {
            Answer::Recording(recording) => {
                String::from_utf8_lossy(&recording.exchange.outcome.response().unwrap().body).into()
            }
            answer => format!("{answer:?}"),
        };
        format!("{answer} {:?}", owners.iter().map(|id| id.0[0]).collect::<Vec<_>>())
    }

    fn call_as_candidate(&mut self, body: &str) -> String {
        self.call_provider(Side::Candidate, body)
    }
}

#[test]
fn concurrent_requests_get_their_own_recordings_by_generated_values() {
    let mut fixture = Fixture::new(&[
        (10, "customer=cus100001&order=5001", "first"),
        (11, "customer=cus100002&order=5002", "second"),
    ]);
    fixture.open_request(1, (0, 20), "POST x id=5001");
    fixture.open_request(2, (0, 20), "POST x id=5002");
    for &side in Side::ALL {
        assert_eq!(fixture.call_provider(side, "customer=cus100002&order=9000001"), "second [1]");
        assert_eq!(fixture.call_provider(side, "customer=cus100001&order=9000002"), "first [0]");
    }
}

#[test]
fn a_shared_rare_identifier_never_yields_another_customers_answer() {
    // The first customer's recording is missing. Only the database has the customers' identifiers.
    for (own, other) in [("cus100001", "cus100002"), ("4711", "4712"), ("alice", "robert")] {
        let body = format!("customer={other}&sku=RARE12345");
        let mut fixture =
            Fixture::new(&[(10, &body, "secret"), (900, "customer=cus100003&sku=PLAIN0001", "x")]);
        fixture.open_request(1, (0, 20), "POST sku=RARE12345 ok");
        fixture.open_request(2, (0, 20), "POST sku=RARE12345 ok");
        assert_eq!(
            fixture.call_as_candidate(&format!("customer={own}&sku=RARE12345")),
            "Withheld [0, 1]"
        );
        assert_eq!(fixture.call_as_candidate(&body), "secret [0, 1]");
    }
}

#[test]
fn a_recording_that_another_request_explains_is_not_the_answer_to_a_different_customer() {
    let mut fixture = Fixture::new(&[(10, "customer=cus100002&sku=RARE12345", "secret")]);
    fixture.open_request(1, (0, 20), "POST customer=cus100001&sku=RARE12345 ok");
    fixture.open_request(2, (0, 20), "POST customer=cus100002&sku=RARE12345 ok");
    assert_eq!(fixture.call_as_candidate("customer=cus100001&sku=RARE12345"), "Missing [0]");
}

#[test]
fn a_different_phone_number_never_matches_and_a_literal_matches_its_token() {
    let mut fixture = Fixture::new(&[
        (10, "from=%2B15559990&to=%2B15550001&sku=RARE12345", "first"),
        (900, "from=%2B15559990&to=%2B15550002", "second"),
    ]);
    fixture.open_request(1, (0, 20), "POST sku=RARE12345 ok");
    assert_eq!(
        fixture.call_as_candidate("from=%2B15557770&to=%2B15550003&sku=RARE12345"),
        "Missing [0]"
    );
    assert_eq!(
        fixture.call_as_candidate("from=%2B15557770&to=%2B15550001&sku=RARE12345"),
        "first [0]"
    );
}

#[test]
fn equal_calls_with_different_answers_need_a_value_that_ties_them_to_the_request() {
    let recorded_calls = [(10, "amount=5", "tok1000001"), (11, "amount=5", "tok1000002")];
    let mut fixture = Fixture::new(&recorded_calls);
    fixture.open_request(1, (0, 20), "POST x ok");
    assert_eq!(fixture.call_as_candidate("amount=5"), "Withheld [0]");
    let mut fixture = Fixture::new(&recorded_calls);
    fixture.open_request(1, (0, 20), "POST x token=tok1000002");
    assert_eq!(fixture.call_as_candidate("amount=5"), "tok1000002 [0]");
}

#[test]
fn a_second_charge_does_not_consume_the_recording_of_the_next_order() {
    let mut fixture = Fixture::new(&[
        (10, "customer=cus100001&order=5001", "first"),
        (310, "customer=cus100001&order=5002", "second"),
    ]);
    let first = fixture.open_request(1, (0, 20), "POST x id=5001");
    // Another session was in flight at the second recording.
    fixture.open_request(2, (0, 400), "POST x ok");
    assert_eq!(fixture.call_as_candidate("customer=cus100001&order=9000001"), "first [0]");
    assert_eq!(fixture.call_as_candidate("customer=cus100001&order=9000001"), "Missing [0]");
    fixture.end_request(first);
    fixture.open_request(1, (300, 320), "POST x id=5002");
    assert_eq!(fixture.call_as_candidate("customer=cus100001&order=9000002"), "second [2]");
}

#[test]
fn an_omitted_late_call_leaves_its_recording_unused_and_tied_to_its_request() {
    let mut fixture = Fixture::new(&[
        (70, "to=%2B15550001&text=track+tok1000001", "first"),
        (370, "to=%2B15550001&text=track+tok1000002", "second"),
    ]);
    let indexes = [((0, 20), "POST x tok1000001"), ((300, 320), "POST x tok1000002")]
        .map(|(interval, exchange)| fixture.open_request(1, interval, exchange));
    for (index, body) in indexes.into_iter().zip(["tok9000001", "tok9000002"]) {
        let response = Response { body: body.into(), ..Response::default() };
        fixture.correlator.end_request(index, Side::Candidate, Some(&response), fixture.now);
    }
    assert_eq!(fixture.call_as_candidate("to=%2B15550001&text=track+tok9000002"), "second [1]");
    let count_unused = |index| {
        fixture.correlator.find_unused_recordings(&fixture.recordings, index, Side::Candidate).len()
    };
    assert_eq!(indexes.map(count_unused), [1, 0]);
}

#[test]
fn a_nonce_is_accepted_once_other_recordings_have_shown_it() {
    let bodies: Vec<_> = (0..6)
        .map(|index| format!("customer=cus10000{index}&sku=SKU0000{index}&nonce=n0nce{index}"))
        .collect();
    let recorded_calls: Vec<_> = bodies.iter().map(|body| (10, &**body, "ok")).collect();
    let mut fixture = Fixture::new(&recorded_calls);
    fixture.open_request(1, (0, 20), "POST x ok");
    let mut call_provider = |customer: u8, sku: u8| {
        fixture.call_as_candidate(&format!(
            "customer=cus10000{customer}&sku=SKU0000{sku}&nonce=fresh0"
        ))
    };
    let answers = [(0, 0), (1, 1), (2, 2), (3, 3), (9, 4)]
        .map(|(customer, sku)| call_provider(customer, sku));
    assert_eq!(answers, ["Withheld [0]", "Withheld [0]", "Withheld [0]", "ok [0]", "Withheld [0]"]);
}

#[test]
fn a_call_without_a_recording_belongs_to_every_request_that_may_have_made_it() {
    let mut fixture = Fixture::new(&[]);
    let indexes = ["POST source=web ok", "POST source=referral ok", "GET x ok"]
        .iter()
        .zip(1..)
        .map(|(exchange, session)| fixture.open_request(session, (0, 20), exchange))
        .collect::<Vec<_>>();
    assert_eq!(fixture.call_as_candidate("code=referral"), "Missing [1]");
    assert_eq!(fixture.call_as_candidate("ping=1"), "Missing [0, 1, 2]");
    indexes.into_iter().for_each(|index| fixture.end_request(index));
    assert_eq!(fixture.call_as_candidate("ping=1"), "Missing [0, 1]");
    // A call while no request can have made it shows that the destination is a background job's.
    fixture.now += Duration::from_secs(1);
    assert_eq!(fixture.call_as_candidate("ping=1"), "Missing []");
    fixture.open_request(4, (1000, 1020), "POST x ok");
    assert_eq!(fixture.call_as_candidate("ping=1"), "Missing []");
    let request = &Request { target: "/charge".into(), ..build_request("POST", "") };
    let call = Call { side: Side::Candidate, request, received_at: fixture.now, parent: None };
    assert_eq!(fixture.correlator.find_owners(&call), [CaptureId([3; 16])]);
}

#[test]
fn the_recordings_are_bounded_and_report_what_was_evicted() {
    let body = "x".repeat(MAX_DECODED_BYTES / 3);
    let mut fixture = Fixture::new(&[0, 10, 20, 30].map(|time| (time, &*body, "ok")));
    assert_eq!(fixture.recordings.routes[0].entries.len(), 2);
    assert_eq!(fixture.recordings.evicted_through(), Timestamp(0) + Duration::from_millis(100_011));
    fixture.recordings.remove_through(Timestamp::MAX);
    assert!(fixture.recordings.routes.is_empty());
}

#[test]
fn the_oldest_start_covers_a_slow_request_until_it_is_closed() {
    let mut fixture = Fixture::new(&[]);
    let indexes = [(50, 60), (10, 70), (75, 80)]
        .map(|interval| fixture.open_request(1, interval, "POST a b"));
    let oldest_starts = indexes.map(|index| {
        fixture.correlator.close_request(index);
        fixture.correlator.get_oldest_start().map(|start| start.0 / 1_000_000 - 100_000)
    });
    assert_eq!(oldest_starts, [Some(10), Some(75), None]);
}
