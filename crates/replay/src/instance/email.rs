//! Presents an email as a store write: its envelope, and its decoded headers and MIME parts.

use std::borrow::Cow;

use bytes::Bytes;
use mailparse::{
    DispositionType, MailAddrList, MailHeader, MailParseError, ParsedMail, addrparse,
    addrparse_header,
};
use shadowtee_diff::{StoreWrite, WriteValue};
use shadowtee_interceptor::Email;
use xxhash_rust::xxh3::xxh3_64;

/// Headers that describe the transport, the encoding or the client library.
const SKIPPED_HEADERS: [&str; 8] = [
    "content-transfer-encoding",
    "date",
    "dkim-signature",
    "message-id",
    "mime-version",
    "received",
    "user-agent",
    "x-mailer",
];
/// Headers whose parsed content is compared, as `structure` and as a part's `parameters`.
const PARSED_HEADERS: [&str; 2] = ["content-disposition", "content-type"];
const ADDRESS_HEADERS: [&str; 6] = ["bcc", "cc", "from", "reply-to", "sender", "to"];
/// Each line can be a header or a part, so this bounds the memory of a parsed message.
const MAX_LINE_COUNT: usize = 500_000;

type Parts = Vec<(Cow<'static, str>, WriteValue)>;

fn build_text(text: impl Into<String>) -> WriteValue {
    WriteValue::Verbatim(Bytes::from(text.into()))
}

/// Whether `header` has addresses only inside encoded words, where they are text (RFC 2047, section 5).
fn has_encoded_address(header: &MailHeader) -> bool {
    let count_addresses = |list: Result<MailAddrList, _>| list.map_or(0, |it| it.count_addrs());
    count_addresses(addrparse_header(header))
        < count_addresses(addrparse(&header.get_value())).min(1)
}

/// Returns the raw value of `header` without its quoted strings.
fn remove_quoted_text(header: &MailHeader) -> Vec<u8> {
    let (mut text, mut is_quoted, mut bytes) = (Vec::new(), false, header.get_value_raw().iter());
    while let Some(&byte) = bytes.next() {
        match byte {
            b'\\' if is_quoted => _ = bytes.next(),
            b'"' => is_quoted = !is_quoted,
            _ => text.extend((!is_quoted).then_some(byte)),
        }
    }
    text
}

/// Whether `text`, which has no quoted strings, is a list of `address_count` addresses whose names need no quotes
/// (RFC 5322, section 3.2.3). The parser also accepts other names, which clients read differently.
fn is_plain_list(text: &[u8], address_count: usize) -> bool {
    let mut entries = text.split(|&byte| byte == b',');
    entries.clone().count() == address_count
        && entries.all(|entry| {
            let name = &entry[..entry.iter().rposition(|&byte| byte == b'<').unwrap_or(0)];
            !name.iter().any(|byte| b"()<>[]:;@\\".contains(byte))
        })
}

/// Returns the addresses of `header` in one spelling, or else its text. A mark follows if a client would read other ones.
fn format_addresses(header: &MailHeader) -> String {
    let (value, unquoted) = (header.get_value(), remove_quoted_text(header));
    match addrparse_header(header) {
        _ if has_encoded_address(header) => {
            format!("{} (no address outside the encoded words)", value.trim())
        }
        Ok(list) if is_plain_list(&unquoted, list.count_addrs()) => list.to_string(),
        _ if unquoted.contains(&b',') => format!("{} (a comma outside quotes)", value.trim()),
        _ => value.trim().into(),
    }
}

fn build_headers(headers: &[MailHeader]) -> WriteValue {
    let names = headers.iter().map(|header| (header.get_key().to_ascii_lowercase(), header));
    let compared = names
        .filter(|(name, _)| !SKIPPED_HEADERS.iter().chain(&PARSED_HEADERS).any(|it| it == name));
    let values = compared.map(|(name, header)| {
        let mut value = match ADDRESS_HEADERS.contains(&&*name) {
            true => format_addresses(header),
            false => header.get_value().trim().into(),
        };
        // Only UTF-8 may occur outside an encoded word (RFC 6532).
        if str::from_utf8(header.get_value_raw()).is_err() {
            value.push_str(" (not UTF-8)");
        }
        (name, build_text(value))
    });
    WriteValue::Headers(values.collect())
}

/// Returns the media types of `part`, such as `multipart/alternative(text/plain, text/html)`.
fn format_structure(part: &ParsedMail) -> String {
    match &Vec::from_iter(part.subparts.iter().map(format_structure))[..] {
        [] => part.ctype.mimetype.clone(),
        subparts => format!("{}({})", part.ctype.mimetype, subparts.join(", ")),
    }
}

/// Returns the content of `part` without its transfer encoding. A body with a charset is converted to UTF-8.
/// The recipient saves an attachment's bytes.
fn build_content(part: &ParsedMail, is_body: bool) -> Result<WriteValue, MailParseError> {
    let media_type = &part.ctype.mimetype;
    let is_text = is_body && part.ctype.params.contains_key("charset");
    let bytes = if is_text { part.get_body()?.into_bytes() } else { part.get_body_raw()? };
    // The transfer encoding decides a body's line terminators, and whether the last line has one.
    let bytes = match str::from_utf8(&bytes) {
        Ok(text) if is_body => text.replace("\r\n", "\n").trim_end_matches('\n').into(),
        _ => bytes,
    };
    Ok(match &**media_type {
        "text/plain" => WriteValue::Verbatim(bytes.into()),
        _ => WriteValue::from_content(Some(media_type.clone()), bytes.into()),
    })
}

fn decode_message(content: &[u8]) -> Result<Parts, MailParseError> {
    if content.iter().filter(|&&byte| byte == b'\n').count() > MAX_LINE_COUNT {
        return Err(MailParseError::Generic("the message exceeds MAX_LINE_COUNT"));
    }
    let message = mailparse::parse_mail(content)?;
    let mut parts: Parts = vec![
        ("headers".into(), build_headers(&message.headers)),
        ("structure".into(), build_text(format_structure(&message))),
    ];
    let mut attachments = Vec::new();
    for part in message.parts().filter(|part| part.subparts.is_empty()) {
        let disposition = part.get_content_disposition();
        let is_inline = disposition.disposition == DispositionType::Inline;
        let body_name = [("text/plain", "text"), ("text/html", "html")]
            .into_iter()
            .find_map(|(media_type, name)| (part.ctype.mimetype == media_type).then_some(name))
            .filter(|name| is_inline && parts.iter().all(|(other, _)| other != name));
        let parameters = (part.ctype.params.iter().chain(&disposition.params))
            .filter(|(name, _)| *name != "charset")
            .map(|(name, value)| (name.clone(), build_text(value)));
        // Text without a charset is US-ASCII, by RFC 2046.
        let charset = match part.ctype.params.get("charset") {
            Some(_) if body_name.is_some() => None,
            _ if !part.ctype.mimetype.starts_with("text/") || part.get_body_raw()?.is_ascii() => {
                None
            }
            charset => Some(charset.map_or("us-ascii".into(), |it| it.to_ascii_lowercase())),
        };
        let parameters = parameters.chain(charset.map(|it| ("charset".into(), build_text(it))));
        let own_headers = if std::ptr::eq(part, &message) { &[] } else { &part.headers[..] };
        let mut members = vec![
            ("content".into(), build_content(part, body_name.is_some())?),
            ("headers".into(), build_headers(own_headers)),
            ("parameters".into(), WriteValue::Map(parameters.collect())),
        ];
        match body_name {
            Some(name) => parts.push((name.into(), WriteValue::Map(members))),
            None => {
                let disposition = if is_inline { "inline" } else { "attachment" };
                members.push(("disposition".into(), build_text(disposition)));
                attachments.push(WriteValue::Map(members));
            }
        }
    }
    parts.push(("attachments".into(), WriteValue::List(attachments)));
    Ok(parts)
}

pub(super) fn build_email_write(mut email: Email) -> StoreWrite {
    let mut parts = decode_message(&email.content)
        .unwrap_or_else(|_| vec![("undecodable".into(), WriteValue::Verbatim(email.content))]);
    email.recipients.sort();
    let order_group = xxh3_64(email.recipients.join("\n").as_bytes());
    let recipients = email.recipients.into_iter().map(build_text);
    email.parameters.sort();
    let parameters = email.parameters.into_iter().map(build_text);
    let login =
        email.credential_hash.map_or("anonymous".into(), |hash| format!("user {hash:016x}"));
    parts.extend([
        ("parameters".into(), WriteValue::List(parameters.collect())),
        ("sender".into(), build_text(email.sender)),
        ("recipients".into(), WriteValue::List(recipients.collect())),
        ("transport".into(), build_text(if email.is_encrypted { "tls" } else { "plaintext" })),
        ("login".into(), build_text(login)),
    ]);
    StoreWrite {
        source: email.server_name,
        operation: "send".into(),
        target: "email".into(),
        key: None,
        order_group,
        parts,
        is_no_op: false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE: &str = "Subject: =?utf-8?q?Gr=C3=BC=C3=9Fe?=\r\nDate: 1\r\n\
        Content-Type: multipart/mixed; boundary=a\r\n\r\n\
        --a\r\nContent-Type: text/plain; charset=utf-8\r\n\r\nTotal: 12 £\r\n\
        --a\r\nContent-Type: application/pdf\r\n\
        Content-Disposition: attachment; filename=a.pdf\r\n\r\nPDF\r\n--a--\r\n";

    #[test]
    fn an_attachment_is_compared_by_its_bytes_and_charset() {
        let decode_attachment = |charset: &str, content: &str| {
            let head =
                format!("Content-Type: text/csv{charset}\r\nContent-Disposition: attachment");
            decode_message(format!("{head}\r\n\r\n{content}").as_bytes()).unwrap()
        };
        let expected = decode_attachment("; charset=utf-8", "\u{feff}Café");
        assert_eq!(decode_attachment("; charset=UTF-8", "\u{feff}Café"), expected);
        assert_ne!(decode_attachment("; charset=utf-8", "Café"), expected);
        assert_ne!(decode_attachment("", "\u{feff}Café"), expected);
        assert_eq!(decode_attachment("", "Tea"), decode_attachment("; charset=utf-8", "Tea"));
    }

    #[test]
    fn an_address_inside_an_encoded_word_is_no_address() {
        let decode_sender =
            |value| decode_message(format!("From: {value}\r\n\r\n").as_bytes()).unwrap();
        let expected = decode_sender("=?utf-8?q?Caf=C3=A9?= <a@a.test>");
        assert_eq!(decode_sender("=?UTF-8?B?Q2Fmw6k=?= <a@a.test>"), expected);
        assert_ne!(decode_sender("=?utf-8?q?Caf=C3=A9_=3Ca=40a=2Etest=3E?="), expected);
    }

    #[test]
    fn headers_are_compared_as_a_client_reads_them() {
        let decode_header = |line: &[u8]| decode_message(&[line, b"\r\n\r\n"].concat()).unwrap();
        let cases: [(&[u8], &[u8], _); 7] = [
            (b"To: \"[A] B\" <a@a.test>", b"To: [A] B <a@a.test>", false),
            (b"From: Big Shop <a@a.test>", b"From: \"Big Shop\" <a@a.test>", true),
            (b"To: a@a.test, b@a.test", b"To: <a@a.test>,<b@a.test>", true),
            (b"From: \"A, B\" <a@a.test>", b"From: =?utf-8?q?A=2C_B?= <a@a.test>", true),
            (b"From: \"A, B\" <a@a.test>", b"From: A, B <a@a.test>", false),
            (b"From: Big Shop <a@a.test>", b"From: Shop <a@a.test>", false),
            (b"Subject: =?utf-8?q?Caf=C3=A9?=", b"Subject: Caf\xe9", false),
        ];
        for (left, right, is_equal) in cases {
            let name = right.escape_ascii();
            assert_eq!(decode_header(left) == decode_header(right), is_equal, "{name}");
        }
    }

    #[test]
    fn only_the_decoded_content_of_a_message_counts() {
        let expected = decode_message(MESSAGE.as_bytes()).unwrap();
        let latin_text =
            "latin1\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\nTotal: 1=\r\n2 =A3";
        for (old, new, is_equal) in [
            ("Subject: =?utf-8?q?Gr=C3=BC=C3=9Fe?=", "SUBJECT:\r\n =?UTF-8?B?R3LDvMOfZQ==?=", true),
            ("Date: 1", "Message-ID: <1@a.test>", true),
            ("a\r\n\r\n--a\r\n", "\"a\"\r\n\r\nA preamble\r\n--a\r\n", true),
            ("utf-8\r\n\r\nTotal: 12 £", latin_text, true),
            ("\r\nPDF", "Content-Transfer-Encoding: base64\r\n\r\nUERG", true),
            ("charset=utf-8", "charset=latin1", false),
            ("; charset=utf-8", "", false),
            ("Date: 1", "Reply-To: a@a.test", false),
            ("mixed", "alternative", false),
            ("12 £", "13 £", false),
            ("a.pdf", "b.pdf", false),
            ("attachment", "inline", false),
            ("\nPDF", "\nPDX", false),
        ] {
            assert!(MESSAGE.contains(old), "{old}");
            let actual = decode_message(MESSAGE.replace(old, new).as_bytes()).unwrap();
            assert_eq!(actual == expected, is_equal, "{new}: {actual:?}");
        }
    }
}
