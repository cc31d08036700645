//! The channel of rows.

use crate::support::*;

/// `(table, old row, new row)`
type Change<'a> = (&'a str, &'a str, &'a str);

fn write(changes: &[Change]) -> Behavior {
    changes.iter().fold(respond_ok("{}"), |side, (table, old_row, new_row)| {
        side.with_row(table, old_row, new_row)
    })
}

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
    assert_eq!(describe(&control, &candidate), "match");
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
fn nothing_is_blamed_on_the_candidate_after_the_sides_got_different_answers() {
    let sides = |payment| ["id=1,payment=pi_a", payment].map(|row| write(&[("orders", "", row)]));
    let mut session = Session::new();
    session.caveats.unequal_answers = true;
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
fn rows_are_not_blamed_on_the_candidate_if_they_are_ambiguous_or_the_control_failed() {
    let row = || write(&[("orders", "", "id=1")]);
    let mut session = Session::new();
    assert_eq!(
        session.describe("POST /a", [write(&[]), row(), row().with_ambiguous_row()]),
        "match"
    );
    assert_eq!(
        session.describe("POST /a", [write(&[]), write(&[]), row().with_ambiguous_row()]),
        "ambiguous_rows; orders insert extra (unattributed)"
    );
    assert_eq!(
        Session::new().describe("POST /a", [write(&[]), respond(500, "{}"), row()]),
        "control_differs; orders insert extra (unattributed)"
    );
}

#[test]
fn an_ambiguous_row_excuses_only_its_table_and_references() {
    let describe = |order| {
        let control = write(&[("orders", "", "id=1,login_id=7,total=5")]);
        let candidate =
            write(&[("orders", "", order), ("logins", "", "id=8")]).with_ambiguous_row();
        Session::new().describe("POST /a", [write(&[]), control, candidate])
    };
    assert_eq!(
        describe("id=1,login_id=7,total=6"),
        "mismatch; orders.total changed; logins insert extra (unattributed)"
    );
    assert_eq!(
        describe("id=1,login_id=8,total=5"),
        "ambiguous_rows; logins insert extra (unattributed); orders.login_id changed (unattributed)"
    );
}

#[test]
fn password_hashes_with_different_salts_are_generated() {
    let control = [(
        "users",
        "",
        "id=1,password=pbkdf2_sha256$1000$x8Kq2LmZ0pWv$7RtYB4nH9sDf1GjU6cEa+q7T/z3XoP5w=",
    )];
    let candidate = [(
        "users",
        "",
        "id=1,password=pbkdf2_sha256$1000$Li0MbVq7Tz3X$oP5wx8K/q2LmZ0pWv7RtYB4nH9sDf1Gj=",
    )];
    assert_eq!(describe(&control, &candidate), "match");
    assert_eq!(
        describe(&control, &[("users", "", "id=1,password=Redacted-0000")]),
        "mismatch; users.password changed"
    );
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
fn a_value_that_a_concurrent_write_explains_is_no_mismatch() {
    let describe = |concurrent: &[Change], control: Behavior, candidate: Behavior| {
        let mut session = Session::new();
        session.concurrent_rows = write(concurrent).rows;
        let description = session.describe("POST /a", [control.clone(), control, candidate]);
        description.split(';').next().unwrap().to_owned()
    };
    let sales = [("items", "id=1,n=10", "id=1,n=9"), ("items", "id=1,n=9", "id=1,n=8")];
    let two_items = [sales[0], ("items", "id=2,n=9", "id=2,n=8")];
    let sellout = [("items", "id=1,is_left=true", "id=1,is_left=false")];
    for (concurrent, values, expected) in [
        (&sales[..], ["10", "8"], "replay_race"),
        (&sales, ["\"9 left\"", "\"8 left\""], "replay_race"),
        (&sellout, ["true", "false"], "replay_race"),
        (&sales, ["8", "7"], "mismatch"),
        (&two_items, ["10", "8"], "mismatch"),
        (&[], ["10", "8"], "mismatch"),
    ] {
        let [control, candidate] = values.map(|value| respond_ok(&format!("{{\"n\":{value}}}")));
        assert_eq!(describe(concurrent, control, candidate), expected, "{values:?}");
    }
    let [control, candidate] =
        ["id=1,n=9", "id=1,n=8"].map(|row| write(&[("items", "id=1,n=10", row)]));
    assert_eq!(describe(&sales, control, candidate), "mismatch");
    // A status, or a value in a row, is excused only if the request updated the same row.
    for (own_sale, expected) in [(sales[1], "replay_race"), (two_items[1], "mismatch")] {
        assert_eq!(describe(&sales[..1], write(&[own_sale]), respond(409, "{}")), expected);
        let [control, candidate] =
            ["id=7,n=9", "id=7,n=10"].map(|entry| write(&[own_sale, ("ledger", "", entry)]));
        assert_eq!(describe(&sales[..1], control, candidate), expected);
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
    let uuids = ["0b1f6f0e-5c1a-4d0b-9a53-0c6a1d2e3f41", "7d9e2a44-8b3c-4f6e-b1d7-5e4f3a2b1c90"];
    for keys in [uuids, ["01J9ZK3V7Q8M2X5T4B6N1C0D9E", "01HB7W2R5Y3P8K6F9G4S1A0ZXM"]] {
        // Each side writes `changes` with its own key.
        let describe = |changes: &[Change]| {
            let [control, candidate] = keys.map(|key| {
                changes.iter().fold(respond_ok("{}"), |side, (table, old_row, new_row)| {
                    side.with_row(table, &old_row.replace('?', key), &new_row.replace('?', key))
                })
            });
            Session::new().describe("POST /a", [write(&[]), control, candidate])
        };
        let line = ("lines", "", "id=1000000001,item_id=?");
        assert_eq!(describe(&[("items", "", "id=?"), line]), "match");
        assert_eq!(describe(&[line]), "control_differs; lines.item_id changed (unattributed)");
        for change in [("items", "id=?,n=0", "id=?,n=1"), ("items", "id=?", "")] {
            assert_eq!(describe(&[change]), "control_differs; items.id changed (unattributed)");
        }
    }
}
