//! The channel of rows.

use shadowtee_capture::{RowChange, RowOperation};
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
    let mut session = Session::new();
    let mut punctual = candidate;
    punctual[0].2 = "id=1000000004,status=paid,made_at=2027-01-07 12:00:00+00";
    assert_eq!(session.describe("POST /a", [&[][..], &control, &punctual].map(write)), "match");
    let sides = [&[][..], &control, &candidate].map(write);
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
fn an_added_column_matches_with_any_value() {
    for version in [1, 2] {
        let (mut session, row) = (Session::new(), format!("id=1,version={version},total=5"));
        let sides = [&[][..], &[("orders", "", "id=1,total=5")], &[("orders", "", &row)]];
        assert_eq!(session.describe("POST /a", sides.map(write)), "match");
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
fn a_difference_that_no_round_shows_is_no_mismatch() {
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

#[test]
fn an_update_of_another_row_is_a_mismatch_whatever_it_leaves() {
    assert_eq!(
        describe(
            &[("stops", "number=1,status=open", "number=1,status=done")],
            &[("stops", "number=2,status=open", "number=2,status=done")]
        ),
        "mismatch; stops.number changed"
    );
    assert_eq!(
        describe(&[("carts", "id=1,n=5", "id=9,n=5")], &[("carts", "id=2,n=5", "id=9,n=5")]),
        "mismatch; carts.id changed"
    );
}

#[test]
fn rows_that_take_each_others_keys_stay_apart() {
    let [first, second] = [("stops", "id=1,n=a", "id=2,n=a"), ("stops", "id=2,n=b", "id=3,n=b")];
    assert_eq!(describe(&[first, second], &[second, first]), "match");
    assert_eq!(
        describe(&[first, second], &[("stops", "id=1,n=a", "id=2,n=x"), second]),
        "mismatch; stops.n changed"
    );
}

#[test]
fn a_supplied_value_in_a_serial_column_is_compared() {
    assert_eq!(
        describe(&[("wallets", "", "id=7100")], &[("wallets", "", "id=7600")]),
        "mismatch; wallets.id changed"
    );
}

#[test]
fn text_is_not_a_counter() {
    assert_eq!(
        describe(
            &[("users", "id=1,zip_code=10001", "id=1,zip_code=02134")],
            &[("users", "id=1,zip_code=10001", "id=1,zip_code=2134")]
        ),
        "mismatch; users.zip_code changed"
    );
}

#[test]
fn json_null_is_not_sql_null() {
    let json_null = write(&[("users", "", "id=1,extra_json=null")]);
    let mut sql_null = json_null.clone();
    sql_null.rows[0].new_values[1] = None;
    assert_eq!(
        Session::new().describe("POST /a", [write(&[]), sql_null, json_null]),
        "mismatch; users.extra_json type_changed"
    );
}

#[test]
fn a_truncation_removes_the_rows_before_it() {
    let mut control = write(&[("offers", "", "id=1")]);
    let table = control.rows[0].table.clone();
    let mut candidate = control.clone();
    control.rows.insert(0, RowChange::without_values(table, RowOperation::Truncate));
    candidate.rows.push(control.rows[0].clone());
    assert_eq!(
        Session::new().describe("POST /a", [write(&[]), control, candidate]),
        "mismatch; offers insert missing"
    );
}

#[test]
fn a_truncation_of_a_partition_removes_only_its_own_earlier_rows() {
    for (partition_name, expected) in
        [("east", "mismatch; offers insert missing"), ("west", "match")]
    {
        let mut control = write(&[("offers", "", "id=1")]);
        let mut partition = (*control.rows[0].table).clone();
        (partition.name, partition.partition_name) = ("east".into(), Some("east".into()));
        std::sync::Arc::make_mut(&mut control.rows[0].table).partition_name =
            Some(partition_name.into());
        let mut candidate = control.clone();
        control.rows.insert(0, RowChange::without_values(partition.into(), RowOperation::Truncate));
        candidate.rows.push(control.rows[0].clone());
        assert_eq!(Session::new().describe("POST /a", [write(&[]), control, candidate]), expected);
    }
}

#[test]
fn an_equal_number_that_is_another_rows_key_is_a_wrong_reference() {
    let insert = |streets: [&str; 2], pickup_id: &str| {
        write(&[
            ("addresses", "", &format!("id=1000000001,street={}", streets[0])),
            ("addresses", "", &format!("id=1000000002,street={}", streets[1])),
            ("deliveries", "", &format!("id=1400000001,pickup_id={pickup_id}")),
        ])
    };
    for (pickup_id, expected) in
        [("1000000002", "match"), ("1000000001", "mismatch; deliveries.pickup_id changed")]
    {
        let sides = [write(&[]), insert(["a", "b"], "1000000001"), insert(["b", "a"], pickup_id)];
        assert_eq!(Session::new().describe("POST /a", sides), expected);
    }

    for (returned_offset, expected) in [(1, "match"), (0, "mismatch; body.order_id changed")] {
        let mut session = Session::new();
        let description = session.describe_service("POST /orders", |execution| {
            let [id, returned_id] =
                [1, returned_offset].map(|offset| execution.serial + execution.select(0, offset));
            respond_with_field("order_id", returned_id).with_row("orders", "", &format!("id={id}"))
        });
        assert_eq!(description, expected);
    }
}

#[test]
fn rows_that_differ_only_in_a_time_or_in_their_children_match_in_any_order() {
    for row_count in [3, 40] {
        let insert_slots = |years: Vec<u64>| {
            years.iter().zip(1_000_000_001_u64..).fold(write(&[]), |side, (year, id)| {
                side.with_row("slots", "", &format!("id={id},due_at={year}-03-01 09:00:00+00"))
            })
        };
        let insert_shipments = |skus: Vec<u64>| {
            skus.iter().zip(1_000_000_001_u64..).fold(write(&[]), |side, (sku, id)| {
                let item = format!("id={},shipment_id={id},sku={sku}", id + 400_000_000);
                side.with_row("shipments", "", &format!("id={id}")).with_row("items", "", &item)
            })
        };
        for insert in [insert_slots, insert_shipments] {
            let values = 2031..2031 + row_count;
            let sides =
                [write(&[]), insert(values.clone().collect()), insert(values.rev().collect())];
            assert_eq!(Session::new().describe("POST /a", sides), "match");
        }
    }
}

/// Inserts two addresses with the next keys from `first_key`, in the other order on the candidate.
/// `build_behavior` gets the keys of the pickup and the drop-off, which `is_swapped` exchanges there.
fn describe_references(
    first_key: u64,
    is_swapped: bool,
    build_behavior: fn([u64; 2]) -> Behavior,
) -> String {
    let rules = "[[rule]]\naction = 'unordered'\nfield = 'body.stops'";
    let mut session = Session::with_rules(rules);
    session.describe_service("POST /a", |execution| {
        let key = match execution.role {
            Role::Production => 7,
            _ => first_key + execution.serial % 1000 * 2,
        };
        let keys = execution.select([key, key + 1], [key + 1, key]);
        let references = if is_swapped { [key, key + 1] } else { keys };
        (build_behavior(references))
            .with_row("addresses", "", &format!("id={},street=a", keys[0]))
            .with_row("addresses", "", &format!("id={},street=b", keys[1]))
    })
}

#[test]
fn a_wrong_reference_is_found_with_keys_of_any_length_and_in_any_position() {
    let builders: [fn([u64; 2]) -> Behavior; 7] = [
        |[pickup, _]| write(&[("deliveries", "", &format!("pickup_id={pickup}"))]),
        |[pickup, _]| write(&[("deliveries", "", &format!(r#"plan_json={{"from":{pickup}}}"#))]),
        |[pickup, _]| respond_with_field("pickup", pickup),
        |[pickup, _]| respond_with_field("stops", format!("[3,{pickup}]")),
        |[pickup, dropoff]| {
            let stops = format!(r#"[{{"id":{pickup},"n":1}},{{"id":{dropoff},"n":2}}]"#);
            respond_with_field("stops", stops)
        },
        |[pickup, dropoff]| respond_ok(&format!(r#"{{"{pickup}":"a","{dropoff}":"b"}}"#)),
        |keys| {
            let mut calls = [(keys[0], "a"), (keys[1], "b")];
            calls.sort_unstable();
            calls.iter().fold(respond_ok("{}"), |side, (key, street)| {
                side.with_call("POST /stops", &format!("id={key}&street={street}&city={street}"))
            })
        },
    ];
    let mut failures = Vec::new();
    for (index, build_behavior) in builders.into_iter().enumerate() {
        for first_key in [16_000, 1_000_000_000] {
            for (is_swapped, expected) in [(false, "match"), (true, "mismatch")] {
                let description = describe_references(first_key, is_swapped, build_behavior);
                if !description.starts_with(expected) {
                    failures.push(format!("{index}, {first_key}, {is_swapped}: {description}"));
                }
            }
        }
    }
    assert_eq!(failures, [""; 0]);
}

#[test]
fn a_constant_that_equals_a_short_key_by_chance_matches() {
    let build_behavior = |_| respond_with_field("totals", "[16002,16004]");
    assert_eq!(describe_references(16_000, false, build_behavior), "match");
}

/// The candidate returns the other row's key only in its first round. The keys grow by `key_step` with the inputs.
fn describe_intermittent_reference(key_step: u64) -> String {
    let first_serial = std::cell::OnceCell::new();
    Session::new().describe_service("POST /a", |execution| {
        let key = match execution.role {
            Role::Production => 16_000,
            _ => 16_000 + execution.serial % 1000 * key_step,
        };
        let is_wrong = execution.select(false, execution.is_alone)
            && *first_serial.get_or_init(|| execution.serial) == execution.serial;
        let keys = execution.select([key, key + 1], [key + 1, key]);
        respond_with_field("pickup_id", if is_wrong { key } else { keys[0] })
            .with_row("addresses", "", &format!("id={},street=a", keys[0]))
            .with_row("addresses", "", &format!("id={},street=b", keys[1]))
    })
}

#[test]
fn an_intermittent_wrong_reference_to_productions_keys_is_no_constant() {
    let description = describe_intermittent_reference(0);
    assert!(!description.starts_with("match"), "{description}");
}

#[test]
fn an_intermittent_wrong_reference_to_a_sequences_keys_does_not_match() {
    assert_ne!(describe_intermittent_reference(2), "match");
}

#[test]
fn an_update_equals_a_delete_and_an_insert_in_a_table_without_a_key() {
    for (new_row, expected) in [("sku=a,n=4", "match"), ("sku=a,n=3", "mismatch; stock.n changed")]
    {
        let update = write(&[("stock", "sku=a,n=5", "sku=a,n=4")]);
        let replacement = write(&[("stock", "sku=a,n=5", ""), ("stock", "", new_row)]);
        assert_eq!(Session::new().describe("POST /a", [write(&[]), update, replacement]), expected);
    }
}
