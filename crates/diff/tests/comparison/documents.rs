//! Values are exact, and formatting is not a difference.

use shadowtee_config::CompareConfig;
use shadowtee_diff::{DecodeError, Document, Format, compare_documents};

fn list_fields(format: Format, left: &str, right: &str) -> Vec<String> {
    let [left, right] =
        [left, right].map(|body| Document::decode(format, body.as_bytes()).unwrap());
    let differences = compare_documents(&CompareConfig::default(), "", &left, &right, None);
    differences.into_iter().map(|difference| difference.field).collect()
}

#[test]
fn formatting_is_not_a_difference() {
    for (format, left, right) in [
        (
            Format::Json,
            r#"{"a":1,"b":[true,null]}"#,
            "\u{feff}{ \"b\": [true, null],\r\n \"a\": 1 }\r\n",
        ),
        (Format::Json, r#"["é/😀"]"#, r#"["\u00e9\/\ud83d\ude00"]"#),
        (Format::Json, "[1, 100, 0, 0.5, 1e400]", "[1.0, 1E2, -0.0, 5e-1, 10e399]"),
        (Format::JsonLines, "{\"a\":1}\n[2]", "{ \"a\": 1 }\r\n[2]\n\n"),
        (Format::Form, "a=x+y&b=%41", "b=A&a=x%20y\n"),
        (
            Format::Xml,
            r#"<a xmlns="u" x="1" y='2'><b>&lt;</b><c/></a>"#,
            "<?xml version='1.0'?>\n<p:a y='2' x='1' xmlns:p='u'>\n <!-- note --><p:b><![CDATA[<]]></p:b><p:c></p:c></p:a>",
        ),
        (Format::Html, "<p>a b</p><br>", "<p>\n  a\n  b\n</p>\n<br>\n"),
        (Format::Text, "a\nb", "a \r\nb\r\n"),
        (
            Format::Multipart,
            "--x\r\nA: b; name=\"n\"\r\n\r\n1\r\n--x--",
            "--yy\r\nA: b; name=\"n\"\r\n\r\n1\r\n--yy--\r\n",
        ),
    ] {
        assert_eq!(list_fields(format, left, right), [""; 0], "{left} {right}");
    }
}

#[test]
fn values_are_exact() {
    for (format, left, right, field) in [
        (Format::Json, "[9007199254740993]", "[9007199254740992]", "body[]"),
        (Format::Json, "0.1", "0.10000000000000000001", "body"),
        (Format::Json, "[1]", "[\"1\"]", "body[]"),
        (Format::Json, "[\"1\"]", "[\"1.0\"]", "body[]"),
        (Format::Json, "[1,2]", "[2,1]", "body[]"),
        (Format::Json, "[]", "{}", "body"),
        (Format::Json, r#"{"a":null}"#, "{}", "body.a"),
        (Format::Json, r#"{"a":1}"#, r#"{"a":1,"a":2}"#, "body.a"),
        (Format::Json, r#"{"1":true}"#, r#"{"2":true}"#, "body.{key}"),
        (Format::Json, r#"{"id":1}"#, r#"{"id":1000000001}"#, "body.id"),
        (
            Format::Json,
            r#"{"at":"2027-01-07T12:00:00Z"}"#,
            r#"{"at":"2027-01-07T12:00:01Z"}"#,
            "body.at",
        ),
        (Format::Json, r#"{"duration_ms":5}"#, r#"{"duration_ms":6}"#, "body.duration_ms"),
        (Format::Json, r#"{"etag":"a"}"#, r#"{"etag":"b"}"#, "body.etag"),
        (Format::Json, r#"["a b"]"#, r#"["a  b"]"#, "body[]"),
        (Format::Form, "a=1&a=2", "a=2&a=1", "body.a"),
        (Format::Form, "a=%FF", "a=%FE", "body.a"),
        (Format::Xml, "<a><b x='1'/></a>", "<a><b x='2'/></a>", "body.a.b.@x"),
        (Format::Xml, "<a><b/><c/></a>", "<a><c/><b/></a>", "body.a[]"),
        (Format::Xml, "<a><b/><c/><b/></a>", "<a><c/><b/></a>", "body.a.b"),
        (Format::Xml, "<a xmlns:p='u' p:x='1'/>", "<a x='1'/>", "body.a.@x.(xmlns)"),
        (Format::Text, "a\t\t\nb", "a\nb", "body[]"),
        (Format::Text, "a\t", "a", "body[]"),
        // 10 as a varint and as `fixed32`.
        (Format::Protobuf, "\x08\x0a", "\x0d\x0a\0\0\0", "body.f1.(wire type)"),
        (Format::Xml, "<a xmlns='u'/>", "<a xmlns='v'/>", "body.a.@xmlns"),
        (
            Format::Multipart,
            "--x\r\nA: b; name=\"n\"\r\n\r\n1\r\n--x--",
            "--x\r\nA: b; name=\"n\"\r\n\r\n2\r\n--x--",
            "body.n.content",
        ),
    ] {
        assert_eq!(list_fields(format, left, right), [field], "{left} {right}");
    }
}

#[test]
fn invalid_and_too_deep_documents_are_refused() {
    for body in ["{", "[1,]", "01", "NaN", "{} {}"] {
        assert!(
            matches!(Document::decode(Format::Json, body.as_bytes()), Err(DecodeError::Json(_))),
            "{body}"
        );
    }
    assert!(matches!(Document::decode(Format::Xml, b"<a><b></a>"), Err(DecodeError::Xml(_))));
    for (format, opening) in [(Format::Json, "["), (Format::Xml, "<a>")] {
        assert!(matches!(
            Document::decode(format, opening.repeat(100_000).as_bytes()),
            Err(DecodeError::TooDeep)
        ));
    }
}
