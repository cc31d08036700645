# Comparing email

## Problem

A service's SMTP connections were refused. A web shop that sends its confirmation by email either failed in the sandbox, or ran a mail
server as an `egress.service`, whose bytes were only counted.

## Options

| Question | Options | Choice |
|---|---|---|
| Where | A mail server in each sandbox, or a sink in the interceptor | The interceptor, as for Kafka. It has no code that dials out, so it cannot relay, and it reports an email before the client gets its `250`. |
| Implicit TLS | Wait briefly for a ClientHello, or configure the ports | The ports. An SMTP server speaks first, so a wait would delay every plain connection and would be a race under load. |
| MIME | `mail-parser` 1.1, or `mailparse` 0.20 | `mailparse`. The first needs Rust 1.98, and the second has a limit on nesting. |
| Commands | `smtp-proto`, or a small parser | A small parser. The sink needs only a verb and one address. |
| Order | Compare it among all emails, or among those to the same recipients | The same recipients. `StoreWrite::order_group` expresses that without making the recipients a second compared field. |

The transport and the login are compared, since a candidate that drops `STARTTLS` or `AUTH` works against the sink and fails in production.
`Date` and `Message-ID` are skipped instead of being learned as noise, since every client generates them.
