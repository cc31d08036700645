use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use std::cell::RefCell;
use std::io::{Read, Write};

use flate2::Compression;
use flate2::read::{DeflateEncoder, GzEncoder, ZlibEncoder};
use shadowtee_capture::DropReason;
use shadowtee_masking::{Direction, MAX_BODY_BYTES, Masker};

use crate::{
    assert_body, build_exchange, create_masker, expand_template, mask_body, mask_request, tokenize,
};

const JSON: &str = "application/json";
const FORM: &str = "application/x-www-form-urlencoded";
const KEEP: &str = "shared.keep = ['body.**.id', 'body.note', 'body.order.@currency']";

fn compress(coding: &str, content: &[u8]) -> Vec<u8> {
    let (mut output, level) = (Vec::new(), Compression::fast());
    match coding {
        "gzip" => GzEncoder::new(content, level).read_to_end(&mut output).map(drop),
        "deflate" => ZlibEncoder::new(content, level).read_to_end(&mut output).map(drop),
        "raw" => DeflateEncoder::new(content, level).read_to_end(&mut output).map(drop),
        "br" => brotli::CompressorWriter::new(&mut output, 4096, 2, 22).write_all(content),
        _ => zstd::stream::copy_encode(content, &mut output, 1),
    }
    .unwrap();
    output
}

fn get_drop_reason(content_type: &str, coding: &str, body: &[u8]) -> DropReason {
    let headers = [("content-type", content_type), ("content-encoding", coding)];
    let error = mask_request("", "POST /", &headers, body).unwrap_err();
    assert!(!error.to_string().contains("Margaret"), "{error}");
    error.reason
}

#[test]
fn json_keeps_layout_and_the_text_of_kept_values() {
    let template = r#" { "z" : [ {"id":1.50E+3, "id" : "\u00e9\/"}, [«1234», -«56.70»] ],
        "a":"«Margaret»", "t":true, "n":null, "e":{}, "s":"" }"#;
    assert_body(KEEP, "application/vnd.api+json; charset=UTF-8", template);
    assert_body(KEEP, JSON, "\u{feff}\"«Margaret»\"");
    assert_body(KEEP, "application/x-ndjson", "{\"id\":1,\"a\":\"«Ann»\"}\r\n\n[«22»]\n");
}

#[test]
fn a_key_that_resembles_the_expected_one_gets_its_own_rule() {
    let expected_keys = r#"{"id":1,"id":2,"id":3},"#.repeat(3);
    let others = r#"{"id":4,"ids":«55555»,"id":6,"i":«77777»,"id":8,"«id»\"":«99999»}"#;
    let padding = " ".repeat(40);
    assert_body(KEEP, JSON, &format!("[{expected_keys}{others}{padding}]"));
    let template =
        format!(r#"[{{"note":"a"}},{{"note":"b"}},{{"x":{{"note":"«Ann»"}}}}{padding}]"#);
    assert_body(KEEP, JSON, &template);
}

#[test]
fn json_escapes_do_not_hide_a_value() {
    let masked =
        mask_body(KEEP, JSON, r#"{"a":"\u004dargaret\n\"x\"","note":"ann\u0040example.test"}"#);
    let expected =
        serde_json::json!({"a": tokenize("Margaret\n\"x\""), "note": tokenize("ann@example.test")});
    assert_eq!(serde_json::from_str::<serde_json::Value>(&masked).unwrap(), expected);
}

#[test]
fn a_lone_surrogate_stays_and_the_text_around_it_is_masked() {
    for template in [
        r#"{"a":"«Margaret» \ud83d","b":"\udc8a«Ann»\\\ud83d\n«Lee»"}"#,
        r#"{"note":"cut \ud83d","x":{"note":"«Ann»\ud83d"},"«Ann Lee»\ud83d":null}"#,
        r#"{"note":"\ud83d «ann@example.test»","s":"{\"a\":\"«Ann»\\ud83d\"}"}"#,
    ] {
        assert_body(KEEP, JSON, template);
    }
    let masked = mask_body("", JSON, r#""\ud83d\ud83d\udc8a""#);
    assert_eq!(masked, format!(r#""\ud83d{}""#, tokenize("💊")));
    assert_eq!(get_drop_reason(JSON, "", br#""\ud83d\x""#), DropReason::Undecodable);
}

#[test]
fn detectors_apply_to_keys_and_kept_numbers() {
    assert_body(
        KEEP,
        JSON,
        r#"{"«ann@example.test»" : {"id":«4111111111111111»}, "«+447700900123»":null}"#,
    );
    assert_body(
        "shared.tokenize_keys = ['body.by_name']",
        JSON,
        r#"{"by_name":{"«Margaret»":{"age":«41»}}}"#,
    );
}

#[test]
fn keep_does_not_extend_below_a_leaf() {
    assert_body(KEEP, JSON, r#"{"note":{"text":"«Margaret»"},"id":[1,2]}"#);
    assert_body(
        KEEP,
        JSON,
        r#"{"note":"{\"id\":7,\"inner\":\"{\\\"name\\\":\\\"«Margaret»\\\"}\"}"}"#,
    );
    assert_body(KEEP, JSON, r#"{"text":"{\"«name»\": «Margaret»"}"#);
}

#[test]
fn redacts_listed_fields_and_unlisted_secrets() {
    let policy = "shared = { redact = ['body.card'], redact_as = { 'body.pin' = 'a\"b' } }";
    let body = r#"{"card":{"n":[41115,"x"],"ok":true},"pin":"1","newPassword":"hunter2","CVC":"737","cvv":9021}"#;
    let expected = r#"{"card":{"n":[0,"Redacted-0000"],"ok":false},"pin":"a\"b","newPassword":"Redacted-0000","CVC":"111","cvv":1111}"#;
    assert_eq!(mask_body(policy, JSON, body), expected);
}

#[test]
fn forms_keep_their_encoding() {
    assert_body(
        KEEP,
        FORM,
        "a%5B0%5D%5Bid%5D=7&b.id=8&n=«Ann»+«Lee»%20«Jr»&«Margaret»&e=&«ann»%40«example».test=«1»",
    );
    assert_body(KEEP, FORM, "j=%7B%22id%22%3A7%2C%22n%22%3A%22«Ann»%22%7D&ok=true");
    assert_body(KEEP, FORM, r#"{"id":7,"a":"«Margaret»=«x»"}"#);
    let masked = mask_body("", FORM, "n=M%C3%BCller&l=M%FCller");
    let (utf8, latin1) = masked[2..].split_once("&l=").unwrap();
    assert_eq!(
        percent_encoding::percent_decode_str(utf8).decode_utf8().unwrap(),
        tokenize("Müller")
    );
    assert_eq!(
        percent_encoding::percent_decode_str(latin1).map(char::from).collect::<String>(),
        tokenize("Müller")
    );
}

#[test]
fn xml_masks_text_attributes_comments_and_instructions() {
    let template = r#"<?xml version="1.0"?><?«note» «Ann»?><s:order xmlns:s="urn:shop" currency="GBP" by='«Ann» &amp; «co»'>
        <id>7</id><name>«Margaret»</name >«tail»<!-- «Margaret» --><e a="«1»"/></s:order>"#;
    assert_body(KEEP, "application/soap+xml", template);
    let masked = mask_body("", "text/xml", "<a>Mar&#x67;a<![CDATA[ret <3]]></a>");
    assert_eq!(masked, expand_template("<a>«Margaret» &lt;«3»</a>").1);
}

#[test]
fn multipart_masks_parts_file_names_and_nested_bodies() {
    let template = "--B\r\nContent-Disposition: form-data; name=\"id\"\r\n\r\n7\r\n\
        --B\r\nContent-Disposition: form-data; name=\"f\"; filename=\"«Margaret»; «cv».json\"\r\n\
        Content-Type: application/json\r\nX-By: «Ann»\r\n\r\n{\"id\":8,\"n\":\"«Ann»\"}\r\n\
        --B\r\nContent-Type: multipart/mixed; boundary=C\r\n\r\n--C\r\n\r\n«Lee»\r\n--C--\r\n\r\n--B--\r\n";
    let content_type = "multipart/form-data; boundary=\"B\"";
    assert_body(KEEP, content_type, template);
    let (body, expected) = expand_template(template);
    assert_eq!(mask_body(KEEP, content_type, &format!("Margaret\r\n{body}Margaret")), expected);

    let upload = "--B\r\nContent-Disposition: form-data; name=photo\r\nContent-Type: image/png\r\n\r\nMargaret\r\n--B--\r\n";
    assert_eq!(get_drop_reason(content_type, "", upload.as_bytes()), DropReason::Undecodable);
    assert_eq!(
        mask_body("shared.redact = ['body.photo']", content_type, upload),
        upload.replace("Margaret", "Redacted-0000")
    );
}

#[test]
fn removes_every_content_coding_and_fixes_the_length() {
    let (body, expected) = expand_template(r#"{"name":"«Margaret»"}"#);
    let body = body.as_bytes();
    for (coding, encoded) in [
        ("GZIP", compress("gzip", body)),
        ("gzip", [compress("gzip", &body[..12]), compress("gzip", &body[12..])].concat()),
        ("deflate", compress("deflate", body)),
        ("deflate", compress("raw", body)),
        ("br", compress("br", body)),
        ("zstd", compress("zstd", body)),
        ("gzip, identity, br", compress("br", &compress("gzip", body))),
    ] {
        let headers =
            [("content-type", JSON), ("content-encoding", coding), ("content-length", "1")];
        let masked = mask_request("", "POST /", &headers, &encoded).unwrap();
        assert_eq!(masked.body, expected, "{coding}");
        assert_eq!(masked.headers.get("content-encoding"), None);
        assert_eq!(masked.headers.get("content-length"), Some(&b"19"[..]));
        assert_eq!(
            get_drop_reason("text/plain", coding, &encoded[..encoded.len() - 6]),
            DropReason::Undecodable,
            "{coding}"
        );
    }
}

#[test]
fn a_value_has_the_same_token_in_every_charset() {
    for (charset, text) in [
        ("iso-8859-1", "Müller"),
        ("koi8-r", "Иван"),
        ("shift_jis", "東京都港区六本木"),
        ("utf-16be", "Müller"),
    ] {
        let body = match charset {
            "utf-16be" => text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            _ => encoding_rs::Encoding::for_label(charset.as_bytes())
                .unwrap()
                .encode(text)
                .0
                .to_vec(),
        };
        let content_type = format!("text/plain; charset={charset}");
        let masked = mask_request("", "POST /", &[("content-type", &content_type)], &body).unwrap();
        let label = &masked.headers.get("content-type").unwrap()["text/plain; charset=".len()..];
        assert_eq!(
            encoding_rs::Encoding::for_label(label).unwrap().decode(&masked.body).0,
            tokenize(text)
        );
    }
}

#[test]
fn drops_what_it_cannot_decode() {
    for (content_type, coding, body) in [
        (JSON, "", &b"{\"a\":\"Margaret"[..]),
        (JSON, "", b"{} Margaret"),
        (JSON, "", b"\"Margaret\xff\""),
        (JSON, "compress", b"{}"),
        ("text/plain; charset=Margaret", "", b"a"),
        ("text/plain", "", b"M\0a\0r\0"),
        ("application/x-protobuf", "", b"Margaret"),
        ("text/xml", "", b"<a>Margaret</b>"),
        ("text/xml", "", b"<a>Margaret"),
        ("text/xml", "", b"<?xml2 encoding='latin1'?><a>\xe9</a>"),
        ("text/xml", "", b"<!DOCTYPE a [<!ENTITY n 'Margaret'>]><a>&n;</a>"),
        ("multipart/mixed; boundary=B", "", b"--B\r\n\r\nMargaret"),
    ] {
        assert_eq!(get_drop_reason(content_type, coding, body), DropReason::Undecodable);
    }
}

#[test]
fn refuses_bodies_past_the_limits() {
    let nest = |open: &str, close: &str, depth| open.repeat(depth) + &close.repeat(depth);
    assert_body("", JSON, &nest("[", "]", 200));
    let oversized = vec![b' '; MAX_BODY_BYTES + 1];
    for (content_type, coding, body) in [
        (JSON, "", nest("[", "]", 100_000).into_bytes()),
        ("text/xml", "", nest("<a>", "</a>", 100_000).into_bytes()),
        ("text/plain", "", format!("%{}41", "25".repeat(1000)).into_bytes()),
        (JSON, "gzip", compress("gzip", &oversized)),
        (JSON, "br", compress("br", &oversized)),
        (JSON, "zstd", compress("zstd", &oversized[..9 << 20])),
        (JSON, "", oversized),
    ] {
        assert_eq!(get_drop_reason(content_type, coding, &body), DropReason::MaskingLimit);
    }
}

const FIELD_VALUE: &str = "(([a-zA-Z]{1,9}|[0-9]{1,17}|[0-9a-f]{32}|20[0-9]{2}-0[1-9]-1[0-9]|\
    0770[0-9] [0-9]{6}|4242 4242 4242 4242|sk_live_[a-z0-9]{12})[ _-]{0,2}){0,5}";

/// Frequent words, in each context that makes one part of a longer span.
const PROSE: &str = "((ann|Ann|ANN|a|true|deadbeef|eyJhbGciOi|eyebrows|sk|AIza|[a-c]{2,3}|x{11,17}|[a-zA-Z]{1,13}|\
    é|💊|7|7700900123|5\\.5|_live_abcdefghijklmnop|-9a4d-4e6f-8b2a-1c3d5e7f9a0b|\\.e30\\.c2ln)\
    ( | | | |, |\\.|'|\\+|-|_|\n| {60,70}|’|)){0,60}(@b\\.test)?";

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 500, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
    })]

    /// A masker remembers the tokens of words, and `tokenize` does not.
    #[test]
    fn cached_words_get_the_tokens_that_they_have_alone(texts in prop::collection::vec(PROSE, 1..6)) {
        thread_local!(static MASKER: RefCell<Masker> = RefCell::new(create_masker("")));
        let body = serde_json::to_vec(&texts).unwrap();
        let exchange = build_exchange("POST /", &[("content-type", JSON)], &body);
        let expected = serde_json::to_vec(&Vec::from_iter(texts.iter().map(|text| tokenize(text)))).unwrap();
        for _ in 0..2 {
            let masked = MASKER.with_borrow_mut(|masker| masker.mask_exchange(Direction::Inbound, &exchange));
            prop_assert_eq!(&masked.unwrap().request.body[..], &expected[..]);
        }
    }

    /// Forms and XML compute the tokens of many fields together.
    #[test]
    fn every_field_gets_the_token_that_it_has_alone(values in prop::collection::vec(FIELD_VALUE, 1..30)) {
        let build_form = |value: &String| format!("a={}", value.replace(' ', "+"));
        let build_xml = |value: &String| format!("<a b='{value}'>{value}</a>");
        let tokens: Vec<_> = values.iter().map(|value| tokenize(value)).collect();
        let [form, expected] = [&values, &tokens].map(|all| all.iter().map(build_form).collect::<Vec<_>>().join("&"));
        prop_assert_eq!(mask_body("", "application/x-www-form-urlencoded", &form), expected);
        let [xml, expected] = [&values, &tokens].map(|all| all.iter().map(build_xml).collect::<String>());
        prop_assert_eq!(mask_body("", "text/xml", &xml), expected);
    }
}

#[test]
fn utf8_with_the_label_of_a_single_byte_charset_is_masked_as_utf8() {
    assert_body("", "application/json; charset=ISO-8859-1", r#"["«דוד כהן»","«Ольга»"]"#);
    let encode_form = |name: &str| {
        form_urlencoded::Serializer::new(String::new()).append_pair("a", name).finish()
    };
    let (form, expected) = (encode_form("דוד"), encode_form(&tokenize("דוד")));
    let content_type = "application/x-www-form-urlencoded";
    assert_eq!(mask_body("", &format!("{content_type}; charset=ISO-8859-1"), &form), expected);
    // The text ends in half of a character.
    assert!(mask_body("", content_type, &format!("{form}%D7")).starts_with(&expected));
}

#[test]
fn a_single_byte_body_with_some_utf8_sequences_is_masked() {
    let mask_text = |charset: &str, body: &[u8]| {
        let content_type = format!("text/plain; charset={charset}");
        mask_request("", "POST /", &[("content-type", &content_type)], body).unwrap().body
    };
    let encoding = encoding_rs::WINDOWS_1251;
    let masked = mask_text("windows-1251", &encoding.encode("Ліс").0);
    let token = tokenize("Ліс");
    assert!(masked == token.as_bytes() || encoding.decode(&masked).0 == token);
    for charset in ["iso-8859-1", "windows-1251"] {
        let masked = mask_text(charset, &["דוד כהן ".as_bytes(), b"\xa7"].concat());
        assert_eq!(masked, tokenize("דוד כהן §").as_bytes(), "{charset}");
    }
}

#[test]
fn a_large_array_without_a_query_key_is_no_graphql_batch() {
    let object = r#"{"a":null,"b":null,"c":null,"d":null,"e":null}"#;
    let objects = vec![object; 53_000].join(",");
    let template = format!(r#"[{{"a":"«jquery»","b":"«query»"}},{objects}]"#);
    assert_body("", "application/json", &template);
}

#[test]
fn detectors_read_hexadecimal_with_a_prefix() {
    let digits = hex::encode("morwenna@example.com");
    for template in [format!(r#"{{"a":"«0x{digits}»"}}"#), format!(r#"{{"a":"\\«x{digits}»"}}"#)]
    {
        assert_body("shared.keep = ['body.a']", "application/json", &template);
    }
}

#[test]
fn a_form_becomes_utf8_if_its_charset_lacks_a_character_of_a_token() {
    let content_type = "application/x-www-form-urlencoded; charset=windows-1250";
    let body = b"name=Ma%B3gorzata+%AFuk+Gra%BFyna+%8Cl%B9zak&city=%A3%F3d%9F";
    let policy = "shared.keep = ['body.city']";
    let masked = mask_request(policy, "POST /", &[("content-type", content_type)], body).unwrap();
    assert!(masked.headers.get("content-type").unwrap().ends_with(b"utf-8"));
    let values = Vec::from_iter(form_urlencoded::parse(&masked.body).map(|(_, value)| value));
    assert_eq!(values, [&*tokenize("Małgorzata Żuk Grażyna Ślązak"), "Łódź"]);
}

#[test]
fn a_short_utf8_name_in_a_body_with_a_single_byte_label_is_tokenized() {
    for (charset, name) in [("iso-8859-15", "李"), ("iso-8859-2", "דן"), ("windows-1250", "李明")]
    {
        let headers = [("content-type", &*format!("text/plain; charset={charset}"))];
        let body = [name.as_bytes(), b" \xa7"].concat();
        let masked = mask_request("", "POST /", &headers, &body).unwrap();
        assert!(masked.body.starts_with(tokenize(name).as_bytes()), "{name} in {charset}");
    }
}

#[test]
fn decodes_the_aws_chunked_coding() {
    let body =
        b"3;chunk-signature=0a\r\n[1,\r\n2\r\n2]\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n";
    assert_eq!(*shadowtee_masking::decode_content(body, "aws-chunked").unwrap(), *b"[1,2]");
    assert!(shadowtee_masking::decode_content(&body[..30], "aws-chunked").is_err());
}
