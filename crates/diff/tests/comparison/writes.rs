//! Writes to stores other than the database.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use shadowtee_diff::{StoreWrite, WriteValue};

use crate::support::*;

fn to_value(bytes: impl AsRef<[u8]>) -> WriteValue {
    Bytes::copy_from_slice(bytes.as_ref()).into()
}

fn build_message(topic: &str, key: &str, value: impl AsRef<[u8]>) -> StoreWrite {
    StoreWrite {
        order_group: 0,
        is_no_op: false,
        source: "bus".into(),
        operation: "produce".into(),
        target: topic.into(),
        key: Some(key.to_owned().into()),
        parts: vec![("value".into(), to_value(value))],
    }
}

fn publish(writes: &[StoreWrite]) -> Behavior {
    let mut behavior = respond_ok("{}");
    behavior.writes = writes.into();
    behavior
}

fn describe_writes(rules: &str, control: &[StoreWrite], candidate: &[StoreWrite]) -> String {
    Session::with_rules(rules).describe("POST /a", [control, control, candidate].map(publish))
}

#[test]
fn a_wrong_missing_or_extra_write_is_a_mismatch_that_names_its_field() {
    let paid = || build_message("orders", "7", r#"{"total":5,"state":"paid"}"#);
    for (candidate, expected) in [
        (vec![build_message("orders", "7", r#"{"state": "paid", "total": 5.0}"#)], "match"),
        (
            vec![build_message("orders", "7", r#"{"total":6,"state":"paid"}"#)],
            "mismatch; bus produce orders value.total changed",
        ),
        (vec![StoreWrite { key: None, ..paid() }], "mismatch; bus produce orders key missing"),
        (vec![], "mismatch; bus produce orders missing"),
        (vec![paid(), paid()], "mismatch; bus produce orders extra"),
        (
            vec![StoreWrite { target: "orders.v2".into(), ..paid() }],
            "mismatch; bus produce orders missing; bus produce orders.v2 extra",
        ),
    ] {
        assert_eq!(describe_writes("", &[paid()], &candidate), expected);
    }
}

#[test]
fn the_fields_of_a_hash_with_random_names_are_paired_by_their_values() {
    for (last_task, expected) in [("mail", "match"), ("print", "mismatch")] {
        let mut session = Session::new();
        for _ in 0..8 {
            let description = session.describe_service("POST /a", |execution| {
                let tasks = ["notify", "charge", "invoice", execution.select("mail", last_task)];
                let fields = (0..).zip(tasks).map(|(index, task)| {
                    (
                        execution.random.fork(index).draw_uuid(),
                        to_value(format!(r#"{{"task":"{task}"}}"#)),
                    )
                });
                let parts = vec![("fields".into(), WriteValue::Map(fields.collect()))];
                publish(&[StoreWrite { parts, ..build_message("unacked", "unacked", "") }])
            });
            assert_eq!(description.split(';').next(), Some(expected), "{description}");
        }
    }
}

#[test]
fn a_binary_value_is_compared_by_field_if_a_codec_reads_it() {
    for (control, candidate, field) in [
        (&b"\x0a\x02ab\x10\x05"[..], &b"\x0a\x02ab\x10\x06"[..], "value.f2"),
        (b"\x81\xa1n\x05", b"\x81\xa1n\x06", "value.n"),
        (b"\x00\xff\x05", b"\x00\xfe\x05", "value"),
        (b"a b", b"a  b", "value"),
    ] {
        let [control, candidate] =
            [control, candidate].map(|value| [build_message("t", "7", value)]);
        let expected = format!("mismatch; bus produce t {field} changed");
        assert_eq!(describe_writes("", &control, &candidate), expected);
    }
}

#[test]
fn the_same_tree_in_another_wire_format_is_a_mismatch() {
    let double = [&b"\x0a\x09\x11"[..], &5_f64.to_le_bytes()].concat();
    for (control, candidate) in [
        (&b"\x0a\x02\x10\x05"[..], &double[..]),
        (br#"{"n":5}"#, b"\x81\xa1n\x05"),
        (b"[5]", b"\x91\x05"),
        (b"\x81\xa1n\x05", b"\x80\x04}\x8c\x01nK\x05s."),
    ] {
        let [control, candidate] =
            [control, candidate].map(|value| [build_message("t", "7", value)]);
        let description = describe_writes("", &control, &candidate);
        assert!(description.starts_with("mismatch; bus produce t value"), "{description}");
    }
    let [control, candidate] =
        [r#"{"a":1,"b":2}"#, r#"{"b":2,"a":1}"#].map(|key| [build_message("t", key, "{}")]);
    assert_eq!(describe_writes("", &control, &candidate), "mismatch; bus produce t key changed");
}

/// Returns `content` as a zlib stream with one stored block.
fn wrap_in_zlib(content: &[u8]) -> Vec<u8> {
    let (low, high) = content.iter().fold((1, 0), |(low, high): (u32, u32), &byte| {
        let low = (low + u32::from(byte)) % 65521;
        (low, (high + low) % 65521)
    });
    let length = content.len() as u16;
    let lengths = [length, !length].map(u16::to_le_bytes).concat();
    [b"\x78\x01\x01", &lengths[..], content, &(high << 16 | low).to_be_bytes()].concat()
}

#[test]
fn a_random_identifier_in_a_binary_value_hides_no_wrong_number_beside_it() {
    type Encoder = fn(&str, u8) -> Vec<u8>;
    let encoders: [(Encoder, &str); 5] = [
        (|id, count| [b"\x02\x48", id.as_bytes(), &[2 * count]].concat(), "bytes2"),
        (
            |id, count| [b"\x02\x40", id.replace('-', "").as_bytes(), &[2 * count]].concat(),
            "bytes2",
        ),
        (
            |id, count| {
                let id = u128::from_str_radix(&id.replace('-', ""), 16).unwrap().to_le_bytes();
                [&b"\x80\x04}(\x8c\x01i\x8a\x11"[..], &id, b"\0\x8c\x01nK", &[count], b"u."]
                    .concat()
            },
            "n",
        ),
        (
            |id, count| wrap_in_zlib(format!(r#"{{"i":"{id}","n":{count}}}"#).as_bytes()),
            "(deflate).n",
        ),
        (
            |id, count| {
                let body = BASE64_STANDARD.encode(format!(r#"[{{"i":"{id}","n":{count}}}]"#));
                format!(r#"{{"body":"{body}"}}"#).into()
            },
            "body.(base64)[].n",
        ),
    ];
    for (encode, field) in encoders {
        let mismatch = format!("mismatch; bus produce t value.{field} changed");
        for (count, expected) in [(24, "match"), (25, &mismatch)] {
            let service = |execution: Execution| {
                let value =
                    encode(&execution.random.fork(0).draw_uuid(), execution.select(24, count));
                publish(&[build_message("t", "1", value)])
            };
            let mut session = Session::new();
            for _ in 0..20 {
                assert_eq!(session.describe_service("POST /a", service), expected, "{field}");
            }
        }
    }
}

#[test]
fn an_avro_record_of_printable_bytes_is_not_one_term() {
    let service = |execution: Execution| {
        let record = format!("H{}{}", execution.random.fork(0).draw_uuid(), execution.select(0, 2));
        let value = WriteValue::from_content(Some("avro/binary".into()), record.into());
        publish(&[StoreWrite {
            parts: vec![("value".into(), value)],
            ..build_message("t", "1", "")
        }])
    };
    let description = Session::new().describe_service("POST /a", service);
    assert_eq!(description, "mismatch; bus produce t value.bytes2 changed");
}

#[test]
fn random_bytes_in_an_unknown_encoding_are_no_match() {
    let service = |execution: Execution| {
        let id = execution.random.fork(0).draw_uuid().replace('-', "");
        let id = u128::from_str_radix(&id, 16).unwrap().to_le_bytes();
        publish(&[build_message("t", "1", [&[0][..], &id, &[execution.select(24, 25)]].concat())])
    };
    let mut session = Session::new();
    for _ in 0..20 {
        let description = session.describe_service("POST /a", service);
        assert!(description.starts_with("nondeterministic"), "{description}");
    }
}

#[test]
fn order_counts_only_among_the_writes_to_one_entry() {
    let [created, paid, other] = [("7", "created"), ("7", "paid"), ("8", "paid")]
        .map(|(key, value)| move || build_message("orders", key, value));
    let control = [created(), paid(), other()];
    assert_eq!(describe_writes("", &control, &[other(), created(), paid()]), "match");
    let reordered = [paid(), created(), other()];
    assert_eq!(describe_writes("", &control, &reordered), "mismatch; bus produce orders reordered");
    let rule = "[[rule]]\naction = 'unordered'\nfield = 'bus produce orders'";
    assert_eq!(describe_writes(rule, &control, &reordered), "match");
}

#[test]
fn generated_values_and_trace_headers_are_noise_and_hide_no_wrong_value() {
    for (total, expected) in
        [(5, "match"), (6, "mismatch; bus produce cart:{} value.total changed")]
    {
        let service = |execution: Execution| {
            let [cart, event, trace] =
                [0, 1, 2].map(|index| execution.random.fork(index).draw_uuid());
            let (time, total) = (execution.format_time(), execution.select(5, total));
            let value = format!(r#"{{"event":"{event}","at":"{time}","total":{total}}}"#);
            let mut message =
                build_message(&format!("cart:{cart}"), &execution.serial.to_string(), value);
            let headers = execution.select(vec![], vec![("traceparent".into(), to_value(trace))]);
            message.parts.push(("headers".into(), WriteValue::Headers(headers)));
            let opaque_value = [b"\x00\xff", event.as_bytes(), b"\x02"].concat();
            publish(&[message, build_message("audit", "1", opaque_value)])
        };
        let mut session = Session::new();
        for _ in 0..20 {
            assert_eq!(session.describe_service("POST /a", service), expected);
        }
    }
}

#[test]
fn a_rule_covers_a_field_inside_a_write() {
    let [control, candidate] = [1, 2].map(|n| [build_message("t", "7", format!(r#"{{"n":{n}}}"#))]);
    let rule = "[[rule]]\naction = 'ignore'\nfield = 'bus produce * value.n'";
    assert_eq!(describe_writes(rule, &control, &candidate), "match");
}

#[test]
fn a_control_that_failed_does_not_show_that_no_message_is_missing() {
    let sides = [respond_ok("{}"), respond(500, "{}"), respond_ok("{}")];
    let description = Session::with_only_message_sink().describe("POST /a", sides);
    assert!(description.starts_with("unverified_rows"), "{description}");
}

#[test]
fn a_personal_value_that_the_candidate_publishes_is_not_stored() {
    let [control, candidate] = ["nobody", "morag.quill@example.test"]
        .map(|name| publish(&[build_message("t", name, format!(r#"{{"to":"{name}"}}"#))]));
    let comparison =
        Session::with_policy("").compare("POST /a", [control.clone(), control, candidate]);
    let text = format!("{comparison:?}");
    assert!(text.contains("value.to") && text.contains("write: bus produce t"), "{text}");
    assert!(!text.contains("morag"), "{text}");
}

#[test]
fn a_random_key_is_paired_although_its_template_has_a_prefix_by_chance() {
    const BASE64: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    // A correct candidate has `prefix` in one execution of the last request, and a wrong one in all.
    for (prefix, random_length, expected) in [
        ("session:add_", 28, "match"),
        ("session:Xq_y_", 27, "match"),
        ("session:admin_", 32, "mismatch"),
        ("cookies:add_", 28, "mismatch"),
    ] {
        let mut session = Session::new();
        let mut compare = |is_last: bool| {
            let execution_count = std::cell::Cell::new(0);
            session.describe_service("POST /logins", |execution| {
                let is_candidate =
                    is_last && execution.role == Role::Candidate && execution.is_alone;
                execution_count.update(|count| count + u32::from(is_candidate));
                let has_prefix =
                    is_candidate && (expected != "match" || execution_count.get() == 1);
                let (prefix, length) =
                    if has_prefix { (prefix, random_length) } else { ("session:", 32) };
                let key = [prefix, &execution.random.draw_text(BASE64, length)].concat();
                publish(&[build_message(&[prefix, "{}"].concat(), &key, "7")])
            })
        };
        (0..20).for_each(|_| assert_eq!(compare(false), "match"));
        assert_eq!(compare(true).split(';').next(), Some(expected), "{prefix}");
    }
}

#[test]
fn the_ids_of_a_stream_entry_may_differ_by_the_error_of_the_servers_clocks() {
    let build_write = |part: &'static str, id: &str| {
        let entry = WriteValue::Map(vec![("id".into(), to_value(id))]);
        let parts = vec![(part.into(), WriteValue::List(vec![entry]))];
        [StoreWrite { parts, ..build_message("events", "events", "") }]
    };
    let format_id =
        |delay_ms: u64, sequence: u64| format!("{}-{sequence}", CAPTURE_UNIX_MS + delay_ms);
    for (part, control, candidate, is_equal) in [
        ("added", format_id(500, 0), format_id(501, 0), true),
        ("added", format_id(500, 3), format_id(501, 0), true),
        ("added", format_id(501, 1), format_id(501, 0), true),
        ("added", format_id(500, 0), format_id(503, 0), false),
        ("added", "7-0".into(), "8-0".into(), false),
        ("removed", format_id(500, 0), format_id(500, 1), false),
        ("removed", format_id(500, 0), format_id(501, 0), false),
    ] {
        let verdict =
            describe_writes("", &build_write(part, &control), &build_write(part, &candidate));
        assert_eq!(verdict == "match", is_equal, "{control} and {candidate}: {verdict}");
    }
}

#[test]
fn the_partition_of_a_message_counts_if_it_has_a_key() {
    for (has_key, expected) in
        [(true, "mismatch; bus produce orders partition changed"), (false, "match")]
    {
        let mut control = build_message("orders", "7", "paid");
        control.key.take_if(|_| !has_key);
        let candidate = StoreWrite { order_group: 3, ..control.clone() };
        assert_eq!(describe_writes("", &[control], &[candidate]), expected);
    }
}
