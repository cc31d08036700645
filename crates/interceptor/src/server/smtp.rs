//! The server side of SMTP submission (RFC 5321, 3207 and 4954). It reports each email and relays none.

use std::collections::BTreeSet;
use std::io;

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::smtp_login::{hash_credential, list_challenges};
use super::worker_link::{BytePermit, WorkerLink};
use crate::protocol::ServerMessage;
use crate::{Email, RefusalReason};

const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// RFC 4954 requires 12,288 bytes for a line of `AUTH`.
const MAX_COMMAND_BYTES: usize = 16 << 10;
const MAX_RECIPIENT_COUNT: usize = 10_000;
/// RFC 5321 allows 256 bytes for a path.
const MAX_PATH_BYTES: usize = 1024;
/// The parameters that describe how the client transmits the message.
const TRANSPORT_PARAMETERS: [&str; 3] = ["BODY", "SIZE", "SMTPUTF8"];
pub(super) const GREETING: &[u8] = b"220 shadowtee ESMTP\r\n";
const OK: &str = "250 2.0.0 OK";
const BAD_SEQUENCE: &str = "503 5.5.1 Bad sequence of commands";
const BAD_ARGUMENT: &str = "501 5.5.4 Invalid argument";

/// Why a session ended.
pub(super) enum SessionEnd {
    Closed,
    /// The client starts a TLS handshake, after which it begins a new session.
    TlsRequested,
    Refused(RefusalReason),
}

/// The commands of one connection after the greeting, before or inside TLS.
pub(super) struct SmtpSession<'a, S> {
    stream: &'a mut S,
    worker: &'a WorkerLink,
    server_name: &'a str,
    is_encrypted: bool,
    credential_hash: Option<u64>,
    sender: Option<String>,
    recipients: Vec<String>,
    parameters: Vec<String>,
}

/// Returns the parameters in `text` in one order and spelling (RFC 3461), without the `TRANSPORT_PARAMETERS`.
fn normalize_parameters(text: &str) -> String {
    let parameters = text.split_ascii_whitespace().filter_map(|parameter| {
        let (name, value) = parameter.split_once('=').unwrap_or((parameter, ""));
        let (name, mut value) = (name.to_ascii_uppercase(), value.to_owned());
        if matches!(&*name, "NOTIFY" | "RET") {
            let keywords = BTreeSet::from_iter(value.split(',').map(str::to_ascii_uppercase));
            value = Vec::from_iter(keywords).join(",");
        }
        (!TRANSPORT_PARAMETERS.contains(&&*name)).then(|| format!("{name}={value}"))
    });
    Vec::from_iter(BTreeSet::from_iter(parameters)).join(" ")
}

/// Returns the address and the parameters in `argument`, which is `KEYWORD<ADDRESS>` and optional parameters.
fn parse_path<'a>(argument: &'a str, keyword: &str) -> Option<(&'a str, String)> {
    let (prefix, path) = argument.split_at_checked(keyword.len())?;
    let path = path.trim_start().strip_prefix('<')?;
    // A quoted local part can contain `>`, and a parameter cannot contain a quote before one.
    let quoted_length = if path.starts_with('"') { path.rfind("\"@")? } else { 0 };
    let length = quoted_length + path[quoted_length..].find('>')?;
    let (address, parameters) = (&path[..length], &path[length + 1..]);
    (prefix.eq_ignore_ascii_case(keyword) && length.max(parameters.len()) <= MAX_PATH_BYTES)
        .then(|| (address, normalize_parameters(parameters)))
}

impl<'a, S: AsyncBufRead + AsyncWrite + Unpin> SmtpSession<'a, S> {
    pub(super) fn new(
        stream: &'a mut S,
        worker: &'a WorkerLink,
        server_name: &'a str,
        is_encrypted: bool,
    ) -> Self {
        let (sender, recipients) = (None, Vec::new());
        Self {
            stream,
            worker,
            server_name,
            is_encrypted,
            credential_hash: None,
            parameters: Vec::new(),
            sender,
            recipients,
        }
    }

    pub(super) async fn serve(mut self) -> SessionEnd {
        loop {
            match self.handle_command().await {
                Ok(None) => {}
                Ok(Some(end)) => return end,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    self.send_reply("500 5.5.2 The line is too long, or no SMTP command").await;
                    return SessionEnd::Refused(RefusalReason::InvalidSmtpCommand);
                }
                Err(_) => return SessionEnd::Closed,
            }
        }
    }

    /// Ignores a failure, since a client that has disconnected may have pipelined further commands.
    async fn send_reply(&mut self, reply: &str) {
        _ = self.stream.write_all(format!("{reply}\r\n").as_bytes()).await;
        _ = self.stream.flush().await;
    }

    /// Returns the next line with its terminator, or its first `MAX_COMMAND_BYTES` bytes.
    async fn read_chunk(&mut self) -> io::Result<Vec<u8>> {
        let mut chunk = Vec::new();
        (&mut *self.stream).take(MAX_COMMAND_BYTES as u64).read_until(b'\n', &mut chunk).await?;
        let is_complete = chunk.ends_with(b"\n") || chunk.len() == MAX_COMMAND_BYTES;
        is_complete.then_some(chunk).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    async fn read_line(&mut self) -> io::Result<String> {
        // The client of another protocol, such as TLS, may never send a line feed.
        let is_binary = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
        if self.stream.fill_buf().await?.first().is_some_and(is_binary) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let line = self.read_chunk().await?;
        let line = line.strip_suffix(b"\n").ok_or(io::ErrorKind::InvalidData)?;
        Ok(String::from_utf8_lossy(line).trim_end().into())
    }

    async fn handle_command(&mut self) -> io::Result<Option<SessionEnd>> {
        let line = self.read_line().await?;
        let (verb, argument) = line.split_once(' ').unwrap_or((&line, ""));
        let verb = verb.to_ascii_uppercase();
        if matches!(&*verb, "EHLO" | "HELO" | "RSET") {
            (self.sender, self.recipients) = (None, Vec::new());
        }
        let (reply, end) = match &*verb {
            "EHLO" => (&*self.list_extensions(), None),
            "HELO" => ("250 shadowtee", None),
            "RSET" | "NOOP" => (OK, None),
            "VRFY" => ("252 2.0.0 Not verified", None),
            "STARTTLS" if self.is_encrypted => (BAD_SEQUENCE, None),
            "STARTTLS" => ("220 2.0.0 Ready to start TLS", Some(SessionEnd::TlsRequested)),
            "AUTH" => (self.authenticate(argument).await?, None),
            "MAIL" => (self.set_sender(argument), None),
            "RCPT" => (self.add_recipient(argument), None),
            "DATA" if self.recipients.is_empty() => (BAD_SEQUENCE, None),
            "DATA" if self.receive_email().await? => (OK, None),
            "DATA" => (
                "552 5.3.4 The message is too large",
                Some(SessionEnd::Refused(RefusalReason::EmailTooLarge)),
            ),
            "QUIT" => ("221 2.0.0 Closing the connection", Some(SessionEnd::Closed)),
            "HELP" | "EXPN" | "" => ("502 5.5.1 Not implemented", None),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        self.send_reply(reply).await;
        if matches!(end, Some(SessionEnd::Closed)) {
            // Java's client reports a missing `close_notify` as an error.
            _ = self.stream.shutdown().await;
        }
        Ok(end)
    }

    fn list_extensions(&self) -> String {
        let start_tls = if self.is_encrypted { "" } else { "250-STARTTLS\r\n" };
        format!(
            "250-shadowtee\r\n{start_tls}250-SIZE\r\n250-8BITMIME\r\n250-SMTPUTF8\r\n250-PIPELINING\r\n\
             250-ENHANCEDSTATUSCODES\r\n250-DSN\r\n250 AUTH PLAIN LOGIN CRAM-MD5 XOAUTH2 OAUTHBEARER"
        )
    }

    /// Accepts any credentials.
    async fn authenticate(&mut self, argument: &str) -> io::Result<&'static str> {
        let mut words = argument.split_ascii_whitespace();
        let mechanism = words.next().unwrap_or_default().to_ascii_uppercase();
        let Some(challenges) = list_challenges(&mechanism) else {
            return Ok("504 5.5.4 Unsupported mechanism");
        };
        let mut responses = Vec::from_iter(words.next().map(String::from));
        for challenge in &challenges[responses.len()..] {
            self.send_reply(&format!("334 {challenge}")).await;
            match self.read_line().await? {
                response if response == "*" => return Ok("501 5.7.0 Authentication cancelled"),
                response => responses.push(response),
            }
        }
        self.credential_hash = Some(hash_credential(&mechanism, &responses));
        Ok("235 2.7.0 Authentication succeeded")
    }

    fn set_sender(&mut self, argument: &str) -> &'static str {
        if self.sender.is_some() {
            return BAD_SEQUENCE;
        }
        let Some((address, parameters)) = parse_path(argument, "FROM:") else {
            return BAD_ARGUMENT;
        };
        self.sender = Some(address.into());
        self.parameters = Vec::from_iter((!parameters.is_empty()).then_some(parameters));
        OK
    }

    fn add_recipient(&mut self, argument: &str) -> &'static str {
        match parse_path(argument, "TO:").filter(|(address, _)| !address.is_empty()) {
            _ if self.sender.is_none() => BAD_SEQUENCE,
            _ if self.recipients.len() == MAX_RECIPIENT_COUNT => "452 4.5.3 Too many recipients",
            None => BAD_ARGUMENT,
            Some((address, parameters)) => {
                self.parameters
                    .extend((!parameters.is_empty()).then(|| format!("{address} {parameters}")));
                self.recipients.push(address.into());
                OK
            }
        }
    }

    /// Reads the message, and reports it. Returns false if it is too large.
    async fn receive_email(&mut self) -> io::Result<bool> {
        self.send_reply("354 End the message with <CRLF>.<CRLF>").await;
        let Some((content, permit)) = self.read_message().await? else { return Ok(false) };
        let email = Email {
            server_name: self.server_name.into(),
            sender: self.sender.take().unwrap_or_default(),
            recipients: std::mem::take(&mut self.recipients),
            is_encrypted: self.is_encrypted,
            credential_hash: self.credential_hash,
            parameters: std::mem::take(&mut self.parameters),
            content: content.into(),
        };
        self.worker.report(ServerMessage::EmailSent(email), Some(permit)).await;
        Ok(true)
    }

    /// Reads up to `<CRLF>.<CRLF>`, and removes the dot that a client adds to a line that starts with one.
    async fn read_message(&mut self) -> io::Result<Option<(Vec<u8>, BytePermit)>> {
        let mut message = self.worker.try_reserve_body_bytes(0).map(|permit| (Vec::new(), permit));
        let mut last_bytes = *b"\r\n";
        loop {
            let chunk = self.read_chunk().await?;
            let content = match &chunk[..] {
                b".\r\n" if last_bytes == *b"\r\n" => return Ok(message),
                [b'.', rest @ ..] if last_bytes[1] == b'\n' => rest,
                content => content,
            };
            last_bytes = chunk.last_chunk().copied().unwrap_or([last_bytes[1], chunk[0]]);
            message = message.and_then(|(mut bytes, mut permit)| {
                permit.merge(self.worker.try_reserve_body_bytes(content.len())?);
                bytes.extend_from_slice(content);
                (bytes.len() <= MAX_MESSAGE_BYTES).then_some((bytes, permit))
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use tokio::io::BufReader;

    use super::*;
    use crate::{InterceptorEvent, InterceptorEvents};

    const ENVELOPE: &str = "MAIL FROM:<a@a.test>\r\nRCPT TO:<b@b.test>\r\nDATA\r\n";

    /// Returns the code of each reply to `input`, the reported emails, and the refusal.
    async fn run_session(input: &str) -> (String, Vec<Email>, Option<RefusalReason>) {
        let (server_end, worker_end) = UnixStream::pair().unwrap();
        let worker = WorkerLink::start(server_end).unwrap();
        let mut events = InterceptorEvents::new(worker_end, Default::default()).unwrap();
        let mut output = Vec::new();
        let mut stream = BufReader::new(tokio::io::join(input.as_bytes(), &mut output));
        let end = SmtpSession::new(&mut stream, &worker, "mail", false).serve().await;
        worker.report(ServerMessage::PacketRefused("end".into()), None).await;
        let mut emails = Vec::new();
        while let Some(InterceptorEvent::EmailSent(email)) = events.receive().await {
            emails.push(email);
        }
        let last_lines = str::from_utf8(&output).unwrap().lines().filter(|line| &line[3..4] == " ");
        let codes = Vec::from_iter(last_lines.map(|line| &line[..3])).join(" ");
        (codes, emails, if let SessionEnd::Refused(reason) = end { Some(reason) } else { None })
    }

    #[tokio::test]
    async fn a_pipelined_email_is_reported_without_its_added_dots() {
        let long_line = "x".repeat(MAX_COMMAND_BYTES - 1);
        let (codes, emails, refusal) = run_session(&format!(
            "ehlo a\r\nAUTH LOGIN\r\ndQ==\r\ncA==\r\nMAIL FROM:<x@a.test>\r\nRSET\r\n\
             mail from: <> SIZE=9 ret=hdrs\r\nRCPT TO:<\"b>c\"@b.test> NOTIFY=success,DELAY\r\nDATA\r\n\
             ..a\r\n{long_line}x.\r\n{long_line}\r\n.\r\nQUIT\r\n"
        ))
        .await;
        assert_eq!((&*codes, refusal), ("250 334 334 235 250 250 250 250 354 250 221", None));
        let [email] = &emails[..] else { panic!("{} emails", emails.len()) };
        let expected_hash = hash_credential("PLAIN", &["AHUAcA==".into()]);
        assert_eq!((&*email.sender, email.credential_hash), ("", Some(expected_hash)));
        assert_eq!(email.parameters, ["RET=HDRS", "\"b>c\"@b.test NOTIFY=DELAY,SUCCESS"]);
        assert_eq!(email.recipients, ["\"b>c\"@b.test"]);
        assert!(email.content == format!(".a\r\n{long_line}x.\r\n{long_line}\r\n"));
    }

    #[tokio::test]
    async fn an_invalid_or_incomplete_transaction_sends_no_email() {
        let large_message = format!("{ENVELOPE}{}\r\n.\r\n", "x".repeat(MAX_MESSAGE_BYTES));
        let invalid_command = Some(RefusalReason::InvalidSmtpCommand);
        for (input, expected_codes, expected_refusal) in [
            ("RCPT TO:<b@b.test>\r\nDATA\r\nMAIL FROM:a\r\n", "503 503 501", None),
            ("AUTH PLAIN\r\n*\r\nAUTH NTLM\r\n", "334 501 504", None),
            (&format!("{ENVELOPE}a\n.\r\nb\r\n"), "250 250 354", None),
            (&large_message, "250 250 354 552", Some(RefusalReason::EmailTooLarge)),
            ("GET / HTTP/1.1\r\n", "500", invalid_command),
            ("\x16\x03\x01", "500", invalid_command),
            (&"x".repeat(MAX_COMMAND_BYTES), "500", invalid_command),
        ] {
            let (codes, emails, refusal) = run_session(input).await;
            assert_eq!((&*codes, emails.len(), refusal), (expected_codes, 0, expected_refusal));
        }
    }
}
