//! The channel of rows.

use shadowtee_diff::Caveat;
use shadowtee_verdict::{InconclusiveReason, VerdictKind};

use crate::support::*;

fn describe(control: &[Change], candidate: &[Change]) -> String {
    Session::new().describe("POST /a", [&[], control, candidate].map(write))
}

#[test]
fn generated_keys_times_and_statement_order_are_not_differences() {
    let control = [
        ("orders", "", "id=1000000001,status=new,made_at=2027-01-07 12:00:00+00"),
        ("lines", "", "id=1000000001,order_id=1000000001,sku=a"),
        ("lines", "", "id=1000000002,order_id=1000000001,sku=b"),
        (
            "orders",
            "id=1000000001,status=new,made_at=2027-01-07 12:00:00+00",
            "id=1000000001,status=paid,made_at=2027-01-07 12:00:00+00",
        ),
    ];
    let candidate = [
        ("orders", "", "id=1000000004,status=paid,made_at=2027-01-07 12:00:01.5+00"),
        ("lines", "", "id=1000000001,order_id=1000000004,sku=b"),
        ("lines", "", "id=1000000002,order_id=1000000004,sku=a"),
        ("locks", "", "id=1"),
        ("locks", "id=1", ""),
    ];
    // The sides' clocks differ only in the concurrent replay.
    let mut session = Session::new();
    let sides = [&[][..], &control, &candidate].map(write);
    assert_eq!(session.describe("POST /a", sides.clone()), "match");
    session.is_verified = true;
    assert_eq!(session.describe("POST /a", sides), "mismatch; orders.made_at changed");
}

#[test]
fn wrong_missing_and_extra_rows_are_mismatches() {
    let row = [("orders", "", "id=1000000001,shop_id=3,total=5")];
    assert_eq!(
        describe(&row, &[("orders", "", "id=1000000001,shop_id=3,total=6")]),
        "mismatch; orders.total changed"
    );
    assert_eq!(
        describe(&row, &[("orders", "", "id=1000000001,shop_id=4,total=5")]),
        "mismatch; orders.shop_id changed"
    );
    assert_eq!(describe(&row, &[]), "mismatch; orders insert missing");
    assert_eq!(describe(&[], &[("orders", "id=1", "")]), "mismatch; orders delete extra");
    assert_eq!(
        describe(&[("orders", "id=1,n=0", "id=1,n=1")], &[("orders", "id=2,n=0", "id=2,n=1")]),
        "mismatch; orders.id changed"
    );
}

#[test]
fn a_delete_and_an_insert_of_one_key_are_an_update() {
    let update = [("items", "id=1,n=0", "id=1,n=1")];
    let replace = |new_row| [("items", "id=1,n=0", ""), ("items", "", new_row)];
    assert_eq!(describe(&update, &replace("id=1,n=1")), "match");
    assert_eq!(describe(&replace("id=1,n=1"), &update), "match");
    assert_eq!(describe(&[], &replace("id=1,n=0")), "match");
    assert_eq!(describe(&update, &replace("id=1,n=2")), "mismatch; items.n changed");
    assert_eq!(
        describe(&update, &replace("id=2,n=1")),
        "mismatch; items insert extra; items delete extra; items update missing"
    );
}

#[test]
fn a_shared_counter_is_compared_by_its_increment() {
    let control = [("shops", "id=1,sold=10", "id=1,sold=12")];
    assert_eq!(describe(&control, &[("shops", "id=1,sold=15", "id=1,sold=17")]), "match");
    assert_eq!(
        describe(&control, &[("shops", "id=1,sold=15", "id=1,sold=16")]),
        "mismatch; shops.sold changed"
    );
}

#[test]
fn a_column_that_neither_side_wrote_is_not_compared() {
    let control = [("orders", "id=1,total=5,status=new", "id=1,total=5,status=paid")];
    assert_eq!(
        describe(&control, &[("orders", "id=1,total=6,status=new", "id=1,total=6,status=paid")]),
        "match"
    );
}

#[test]
fn an_added_column_is_a_note_and_no_mismatch() {
    let sides =
        [&[][..], &[("orders", "", "id=1,total=5")], &[("orders", "", "id=1,version=2,total=5")]];
    let comparison = Session::new().compare("POST /a", sides.map(write));
    assert_eq!(comparison.verdict.kind.as_str(), "match");
    assert_eq!(comparison.schema_changes, ["added column orders.version"]);
}

#[test]
fn an_added_column_needs_a_lane_only_if_it_lacks_its_default() {
    for (version, is_screened_match) in [(1, true), (2, false)] {
        let (mut session, row) = (Session::new(), format!("id=1,version={version},total=5"));
        let sides = [&[][..], &[("orders", "", "id=1,total=5")], &[("orders", "", &row)]];
        session.compare("POST /a", sides.map(write));
        assert_eq!(session.is_screened_match, is_screened_match);
    }
}

#[test]
fn nothing_is_blamed_on_the_candidate_after_the_sides_got_different_answers() {
    let sides = |payment| ["id=1,payment=pi_a", payment].map(|row| write(&[("orders", "", row)]));
    let mut session = Session::new();
    session.caveats.push(Caveat::Unequal(InconclusiveReason::AmbiguousCall));
    for (payment, expected) in
        [("id=1,payment=pi_a", "match"), ("id=1,payment=pi_b", "inconclusive")]
    {
        let [control, candidate] = sides(payment);
        assert_eq!(
            session.compare("POST /a", [write(&[]), control, candidate]).verdict.kind.as_str(),
            expected
        );
    }
    let [control, candidate] = sides("id=1,payment=pi_b");
    assert_eq!(
        Session::new().compare("POST /a", [write(&[]), control, candidate]).verdict.kind.as_str(),
        "mismatch"
    );
}

#[test]
fn rows_are_not_blamed_on_the_candidate_if_the_control_failed() {
    let sides = [write(&[]), respond(500, "{}"), write(&[("orders", "", "id=1")])];
    let verdict = Session::new().compare("POST /a", sides).verdict;
    assert_eq!(verdict.kind, VerdictKind::Inconclusive(InconclusiveReason::UnverifiedRows));
}

#[test]
fn an_extra_row_excuses_neither_its_table_nor_references_to_it() {
    let describe = |order| {
        describe(
            &[("orders", "", "id=1,login_id=7,total=5")],
            &[("orders", "", order), ("logins", "", "id=8")],
        )
    };
    assert_eq!(
        describe("id=1,login_id=7,total=6"),
        "mismatch; logins insert extra; orders.total changed"
    );
    assert_eq!(
        describe("id=1,login_id=8,total=5"),
        "mismatch; logins insert extra; orders.login_id changed"
    );
}

#[test]
fn password_hashes_with_different_salts_are_generated() {
    for (candidate, expected) in
        [(None, "match"), (Some("Redacted-0000"), "mismatch; users.password changed")]
    {
        let description = Session::new().describe_service("POST /a", |execution| {
            let salt = execution.random.draw_text(ALPHANUMERIC, 12);
            let hash = execution.random.fork(1).draw_text(BASE64, 43);
            let password = format!("pbkdf2_sha256$1000${salt}${hash}=");
            let password = execution.select(None, candidate).unwrap_or(&password);
            write(&[("users", "", &format!("id=1,password={password}"))])
        });
        assert_eq!(description, expected);
    }
}

#[test]
fn a_thousand_rows_inserted_in_another_order_under_a_generated_parent_match() {
    let insert = |parent_id: u64, skus: Vec<u64>| {
        let side = write(&[("orders", "", &format!("id={parent_id}"))]);
        skus.iter().zip(parent_id..).fold(side, |side, (sku, id)| {
            side.with_row("lines", "", &format!("id={id},order_id={parent_id},sku={sku}"))
        })
    };
    let sides = [
        write(&[]),
        insert(1_000_000_001, (0..1000).collect()),
        insert(1_000_000_005, (0..1000).rev().collect()),
    ];
    assert_eq!(Session::new().describe("POST /a", sides), "match");
}

#[test]
fn equal_children_are_paired_through_their_generated_parents() {
    let control = [
        ("orders", "", "id=1000000001,n=a"),
        ("orders", "", "id=1000000002,n=b"),
        ("lines", "", "order_id=1000000001"),
        ("lines", "", "order_id=1000000002"),
    ];
    let candidate = [
        ("orders", "", "id=1000000002,n=b"),
        ("orders", "", "id=1000000003,n=a"),
        ("lines", "", "order_id=1000000002"),
        ("lines", "", "order_id=1000000003"),
    ];
    assert_eq!(describe(&control, &candidate), "match");
}

#[test]
fn a_difference_that_appears_only_among_other_requests_is_no_mismatch() {
    let sale = |count| write(&[("items", "id=1,n=10", count)]);
    for (reference, deviating) in [
        (respond_with_field("n", 10), respond_with_field("n", 8)),
        (respond_with_text("n", "9 left"), respond_with_text("n", "8 left")),
        (respond_with_field("n", true), respond_with_field("n", false)),
        (sale("id=1,n=9"), sale("id=1,n=8")),
        (sale("id=1,n=9"), respond(409, "{}")),
    ] {
        for (is_persistent, expected) in [(false, "match"), (true, "mismatch")] {
            let comparison = Session::new().compare_service("POST /a", |execution| {
                let is_deviating = is_persistent || !execution.is_alone;
                execution
                    .select(&reference, if is_deviating { &deviating } else { &reference })
                    .clone()
            });
            assert_eq!(comparison.verdict.kind.as_str(), expected);
        }
    }
}

#[test]
fn a_transaction_past_the_size_limit_never_matches_and_its_cut_is_no_difference() {
    let rows = [("items", "id=1,n=0", "id=1,n=1"), ("items", "id=2,n=0", "id=2,n=1")];
    let describe =
        |control, candidate| Session::new().describe("POST /a", [write(&[]), control, candidate]);
    let write_cut = |count: usize| write(&rows[..count]).with_omitted_rows();
    assert_eq!(describe(write_cut(2), write_cut(2)), "unverified_rows");
    assert_eq!(describe(write_cut(1), write_cut(2)), "unverified_rows");
    assert_eq!(describe(write(&rows), write_cut(1)), "unverified_rows");
    assert_eq!(describe(write(&rows[..1]), write_cut(2)), "mismatch; items update extra");
    assert_eq!(describe(write_cut(2), write(&rows[..1])), "mismatch; items update missing");
}

#[test]
fn another_existing_row_is_not_noise_because_its_key_is_random() {
    let generators: [fn(Random) -> String; 2] =
        [Random::draw_uuid, |random| random.draw_text(CROCKFORD, 26)];
    for draw_key in generators {
        // Each side writes `changes` with a new key, or with its own existing one.
        let describe = |changes: &[Change], is_new: bool| {
            Session::new().describe_service("POST /a", |execution| {
                let existing = Random(execution.select(1, 2));
                let key = draw_key(if is_new { execution.random } else { existing });
                changes.iter().fold(respond_ok("{}"), |side, (table, old_row, new_row)| {
                    side.with_row(table, &old_row.replace('?', &key), &new_row.replace('?', &key))
                })
            })
        };
        let line = ("lines", "", "id=1000000001,item_id=?");
        assert_eq!(describe(&[("items", "", "id=?"), line], true), "match");
        assert_eq!(describe(&[line], false), "mismatch; lines.item_id changed");
        for change in [("items", "id=?,n=0", "id=?,n=1"), ("items", "id=?", "")] {
            assert_eq!(describe(&[change], false), "mismatch; items.id changed");
        }
    }
}
