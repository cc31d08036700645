//! Protocol Buffers maps that were read without a schema.

use crate::support::*;

/// The entries of a `google.protobuf.Struct`, whose values have different fields.
const ENTRIES: [&str; 5] = [
    r#""f1":{"f1":"color","f2":{"f3":"green"}}"#,
    r#""f1":{"f1":"count","f2":{"f2_fixed64":3.5}}"#,
    r#""f1":{"f1":"kind","f2":{"f3":"basic"}}"#,
    r#""f1":{"f1":"size","f2":{"f5":{"f1":{"f1":"unit","f2":{"f3":"meter"}}}}}"#,
    r#""f1":{"f1":"tags","f2":{"f6":{"f1":{"f3":"red"},"f1":{"f3":"blue"}}}}"#,
];

fn format_message(entries: impl IntoIterator<Item = &'static str>) -> String {
    format!(r#"{{{},"f2":"end"}}"#, Vec::from_iter(entries).join(","))
}

#[test]
fn entries_in_a_random_order_are_compared_by_their_keys() {
    for (old_text, new_text, expected) in [
        ("", "", "match"),
        ("green", "brown", "mismatch; body.f1.f2.f3 changed"),
        (&*format!("{},", ENTRIES[1]), "", "mismatch; body.f1 missing"),
    ] {
        for mut session in [Session::new(), Session::with_policy("[inbound.'POST /a']")] {
            for _ in 0..8 {
                let description = session.describe_service("POST /a", |execution| {
                    let mut entries = Vec::from_iter((0..).zip(ENTRIES));
                    entries.sort_by_key(|entry| execution.process.fork(entry.0).0);
                    let body = format_message(entries.into_iter().map(|entry| entry.1));
                    respond_ok(execution.select(&body, &body.replace(old_text, new_text)))
                });
                assert_eq!(description, expected);
                session.state = Default::default();
            }
        }
    }
}

#[test]
fn the_order_of_a_list_that_looks_like_a_map_is_compared() {
    let [sorted, reversed] = [format_message(ENTRIES), format_message(ENTRIES.into_iter().rev())];
    let sides = [&*sorted, &sorted, &reversed].map(respond_ok);
    assert_eq!(Session::new().describe("POST /a", sides), "mismatch; body.f1[] reordered");
}
