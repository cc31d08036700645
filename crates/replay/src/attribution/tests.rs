use std::rc::Rc;
use std::sync::Arc;

use shadowtee_capture::{ColumnSchema, RowOperation, TableSchema};

use super::*;

const CALL_WINDOW: Duration = Duration::from_secs(5);

type Session = Rc<Box<WriteHistory>>;

/// Takes times in milliseconds since its creation.
struct Fixture {
    attribution: Attribution,
    origin: Instant,
}

impl Fixture {
    fn new() -> Self {
        Self { attribution: Attribution::new(CALL_WINDOW, Rc::default()), origin: Instant::now() }
    }

    fn to_instant(&self, milliseconds: u64) -> Instant {
        self.origin + Duration::from_millis(milliseconds)
    }

    /// Adds a request that both sides answer with `response_body`.
    fn add_request(
        &mut self,
        session: &Session,
        (sent_at, responded_at): (u64, u64),
        request_line: &str,
        response_body: &'static str,
    ) -> WindowId {
        let (method, target) = request_line.split_once(' ').unwrap();
        let id = self.attribution.open_window(WindowSpec {
            sent_at: self.to_instant(sent_at),
            route: method.len() as RouteKey,
            is_safe_method: method == "GET",
            session: session.clone(),
        });
        let request = Request { target: target.into(), ..Request::default() };
        let response = Response { body: response_body.into(), ..Response::default() };
        for &side in Side::ALL {
            self.attribution.add_request(id, side, &request);
            self.attribution.end_request(id, side, Some(&response), self.to_instant(responded_at));
        }
        id
    }

    /// Commits one row, and returns whether it belongs to a request.
    fn commit_row(&mut self, side: Side, committed_at: u64, table: &str, key: &str) -> bool {
        let column = ColumnSchema { is_key: true, ..ColumnSchema::default() };
        let table = TableSchema { name: table.into(), columns: vec![column], ..Default::default() };
        let change = RowChange {
            table: Arc::new(table),
            operation: RowOperation::Insert,
            old_values: Vec::new(),
            new_values: vec![Some(key.into())],
        };
        let transactions = [(self.to_instant(committed_at), vec![change])];
        self.attribution.add_transactions(side, transactions, None).is_empty()
    }

    /// Returns the keys that each side wrote, separated by `|`, and `?` if they are ambiguous.
    fn close_window(&mut self, id: WindowId) -> String {
        let attributed = self.attribution.close_window(id);
        let get_key = |row: &RowChange| row.new_values[0].clone().unwrap();
        let keys =
            attributed.rows.map(|rows| rows.iter().map(get_key).collect::<Vec<_>>().join(","));
        keys.join("|") + if attributed.ambiguous_tables.is_empty() { "" } else { "?" }
    }
}

#[test]
fn concurrent_requests_get_the_rows_whose_keys_they_contain() {
    let mut fixture = Fixture::new();
    let first = fixture.add_request(&Session::default(), (0, 10), "POST /carts", "{id:5003}");
    let second = fixture.add_request(&Session::default(), (1, 9), "POST /carts/5004", "");
    fixture.commit_row(Side::Candidate, 4, "carts", "5004");
    fixture.commit_row(Side::Candidate, 5, "carts", "5003");
    assert_eq!(fixture.close_window(second), "5004|");
    assert_eq!(fixture.close_window(first), "5003|");
}

#[test]
fn a_tie_makes_every_contender_ambiguous_and_gives_each_one_row() {
    let mut fixture = Fixture::new();
    let first = fixture.add_request(&Session::default(), (0, 10), "POST /likes", "");
    let second = fixture.add_request(&Session::default(), (1, 9), "POST /likes", "");
    let earlier = fixture.add_request(&Session::default(), (2, 3), "POST /likes", "");
    fixture.commit_row(Side::Candidate, 5, "likes", "777001");
    fixture.commit_row(Side::Candidate, 6, "likes", "777002");
    assert_eq!(fixture.close_window(first), "777002|?");
    assert_eq!(fixture.close_window(second), "777001|?");
    assert_eq!(fixture.close_window(earlier), "|");
}

#[test]
fn a_route_that_made_the_same_write_alone_wins_a_tie() {
    let mut fixture = Fixture::new();
    let alone = fixture.add_request(&Session::default(), (0, 10), "POST /likes", "");
    let reader = fixture.add_request(&Session::default(), (20, 30), "GET /likes", "");
    let writer = fixture.add_request(&Session::default(), (21, 29), "POST /likes", "");
    fixture.commit_row(Side::Candidate, 5, "likes", "777001");
    fixture.commit_row(Side::Candidate, 25, "likes", "777002");
    assert_eq!(fixture.close_window(alone), "777001|");
    assert_eq!(fixture.close_window(reader), "|");
    assert_eq!(fixture.close_window(writer), "777002|");
}

#[test]
fn a_key_that_the_session_wrote_earlier_identifies_it() {
    let mut fixture = Fixture::new();
    let session = Session::default();
    let login = fixture.add_request(&session, (0, 10), "POST /login", "");
    fixture.commit_row(Side::Candidate, 5, "users", "880017");
    assert_eq!(fixture.close_window(login), "880017|");
    let other = fixture.add_request(&Session::default(), (60_000, 60_010), "POST /likes", "");
    let own = fixture.add_request(&session, (60_001, 60_009), "POST /likes", "");
    fixture.commit_row(Side::Candidate, 60_005, "likes", "880017");
    assert_eq!(fixture.close_window(other), "|");
    assert_eq!(fixture.close_window(own), "880017|");
}

#[test]
fn a_write_after_the_response_belongs_to_its_request_within_the_call_window() {
    let mut fixture = Fixture::new();
    let checkout = fixture.add_request(&Session::default(), (0, 10), "POST /orders", "{id:5003}");
    let unrelated = fixture.add_request(&Session::default(), (90, 110), "POST /carts", "");
    assert!(fixture.commit_row(Side::Candidate, 100, "receipts", "5003"));
    assert!(!fixture.commit_row(Side::Candidate, 5011, "receipts", "5003"));
    assert_eq!(fixture.close_window(checkout), "5003|");
    assert_eq!(fixture.close_window(unrelated), "|");
}

#[test]
fn a_late_write_that_overlaps_the_next_request_on_one_side_is_no_difference() {
    let mut fixture = Fixture::new();
    let session = Session::default();
    let checkout = fixture.add_request(&session, (0, 10), "POST /orders", "{id:5003}");
    let lookup = fixture.add_request(&session, (11, 20), "GET /orders/5003", "");
    fixture.commit_row(Side::Candidate, 15, "receipts", "5003");
    fixture.commit_row(Side::Control, 25, "receipts", "5003");
    assert_eq!(fixture.close_window(checkout), "5003|5003");
    assert_eq!(fixture.close_window(lookup), "|");
}

#[test]
fn a_background_job_is_not_attributed_to_a_request_that_it_overlaps() {
    let mut fixture = Fixture::new();
    let request = fixture.add_request(&Session::default(), (100, 110), "GET /menu", "");
    assert!(!fixture.commit_row(Side::Candidate, 5, "heartbeats", "1"));
    assert!(!fixture.commit_row(Side::Candidate, 105, "heartbeats", "2"));
    assert_eq!(fixture.close_window(request), "|");
}

#[test]
fn attribution_waits_for_the_responses_of_the_contenders() {
    let mut fixture = Fixture::new();
    let id = fixture.attribution.open_window(WindowSpec {
        sent_at: fixture.to_instant(0),
        route: 0,
        is_safe_method: false,
        session: Session::default(),
    });
    fixture.commit_row(Side::Candidate, 5, "carts", "5003");
    let read_through = Some(fixture.to_instant(50));
    fixture.attribution.add_transactions(Side::Candidate, [], read_through);
    let attributed_through = fixture.attribution.get_attributed_through(Side::Candidate);
    assert_eq!(attributed_through, Some(fixture.to_instant(5)));
    fixture.attribution.end_request(id, Side::Candidate, None, fixture.to_instant(60));
    fixture.attribution.add_transactions(Side::Candidate, [], read_through);
    assert_eq!(fixture.attribution.get_attributed_through(Side::Candidate), read_through);
}
