//! The destinations that exist inside the sandbox.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::{Endpoint, InvalidValue, KafkaConfig, Origin, ServiceConfig, SmtpConfig};

/// `[egress]`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EgressConfig {
    /// The origins that the service calls in production, such as `https://api.stripe.com`. Calls
    /// to them are answered from recordings. Every other destination is refused.
    pub origins: Vec<String>,
    /// The URLs of the forward proxies that the service uses in production. Those in the
    /// service's `HTTPS_PROXY`, `HTTP_PROXY` and `ALL_PROXY` need not be listed.
    pub proxies: Vec<String>,
    /// Further paths in the sandbox at which the service expects trusted certificates as PEM.
    pub ca_bundle_paths: Vec<PathBuf>,
    /// `[[egress.stub]]`. The first stub that matches a call answers it.
    #[serde(rename = "stub")]
    pub stubs: Vec<Stub>,
    /// `[egress.service.NAME]`: disposable dependencies that run inside every sandbox.
    #[serde(rename = "service")]
    pub services: BTreeMap<String, ServiceConfig>,
    /// `[egress.kafka.NAME]`: the Kafka clusters whose published messages are compared.
    #[serde(rename = "kafka", skip_serializing_if = "BTreeMap::is_empty")]
    pub kafka_clusters: BTreeMap<String, KafkaConfig>,
    /// `[egress.smtp.NAME]`: the mail servers whose submitted email is compared.
    #[serde(rename = "smtp", skip_serializing_if = "BTreeMap::is_empty")]
    pub smtp_servers: BTreeMap<String, SmtpConfig>,
}

/// `[[egress.stub]]`: a fixed answer to a call that production never recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stub {
    /// The method. Default: any.
    pub method: Option<String>,
    /// An origin and a path template. The origin need not be in `egress.origins`.
    pub url: String,
    /// The response's status.
    #[serde(default = "get_default_status")]
    pub status: u16,
    /// The response's header fields.
    #[serde(default)]
    pub headers: BTreeMap<String, String>,
    /// The response's body.
    #[serde(default)]
    pub body: String,
    /// Whether its calls are only counted, and not compared. Default: whether it receives OTLP.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub telemetry: Option<bool>,
    /// A protocol whose paths below `url` it serves, with that protocol's own responses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub preset: Option<StubPreset>,
}

/// The paths to which OTLP/HTTP exports.
pub const OTLP_HTTP_PATHS: [&str; 3] = ["/v1/logs", "/v1/metrics", "/v1/traces"];

/// `egress.stub.preset`
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StubPreset {
    /// An OpenTelemetry collector, over HTTP or gRPC.
    Otlp,
}

fn get_default_status() -> u16 {
    200
}

pub(crate) fn validate_addresses(key: &str, addresses: &[String]) -> Result<(), InvalidValue> {
    InvalidValue::check(
        !addresses.is_empty()
            && addresses.iter().all(|address| Endpoint::parse(address, None).is_some()),
        format_args!("{key}.addresses"),
        addresses,
        "it must list at least one HOST:PORT",
    )
}

impl EgressConfig {
    /// Whether a sandbox has a Kafka or SMTP sink.
    pub fn has_message_sink(&self) -> bool {
        !self.kafka_clusters.is_empty() || !self.smtp_servers.is_empty()
    }

    /// Checks what the types cannot express.
    pub fn validate(&self) -> Result<(), InvalidValue> {
        for (key, urls) in [("egress.origins", &self.origins), ("egress.proxies", &self.proxies)] {
            for url in urls {
                let requirement = "it must be http://HOST[:PORT] or https://HOST[:PORT]";
                InvalidValue::check(Origin::parse(url).is_some(), key, url, requirement)?;
            }
        }
        for path in &self.ca_bundle_paths {
            let key = "egress.ca_bundle_paths";
            InvalidValue::check(path.is_absolute(), key, path, "it must be an absolute path")?;
        }
        for (index, stub) in self.stubs.iter().enumerate() {
            stub.validate(&format!("egress.stub[{index}]"))?;
        }
        for (name, service) in &self.services {
            service.validate(&format!("egress.service.{name}"))?;
        }
        for (name, cluster) in &self.kafka_clusters {
            cluster.validate(&format!("egress.kafka.{name}"))?;
        }
        for (name, server) in &self.smtp_servers {
            server.validate(&format!("egress.smtp.{name}"))?;
        }
        Ok(())
    }
}

impl Stub {
    /// Returns `telemetry`, or its default.
    pub fn is_telemetry(&self) -> bool {
        let path = Origin::split_url(&self.url).map_or("", |(_, path)| path);
        (self.telemetry)
            .unwrap_or(self.preset == Some(StubPreset::Otlp) || OTLP_HTTP_PATHS.contains(&path))
    }

    fn validate(&self, key: &str) -> Result<(), InvalidValue> {
        let has_own_response = self.status != get_default_status()
            || !self.headers.is_empty()
            || !self.body.is_empty();
        InvalidValue::check(
            self.preset.is_none() || !has_own_response,
            format_args!("{key}.preset"),
            "otlp",
            "a stub with a preset has no status, headers or body",
        )?;
        InvalidValue::check(
            Origin::split_url(&self.url).is_some_and(|(_, path)| !path.contains('?')),
            format_args!("{key}.url"),
            &self.url,
            "it must be an http or https URL without a query",
        )?;
        InvalidValue::check(
            (200..600).contains(&self.status),
            format_args!("{key}.status"),
            self.status,
            "it must be from 200 to 599",
        )?;
        for (name, value) in &self.headers {
            InvalidValue::check(
                http::HeaderName::try_from(name).is_ok()
                    && http::HeaderValue::try_from(value).is_ok(),
                format_args!("{key}.headers.{name}"),
                value,
                "it must be a valid HTTP header field",
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_invalid_value_is_named_with_its_key() {
        let service = "[service.cache]\ncommand = ['redis-server']";
        for (text, expected) in [
            ("origins = ['pay.test']".into(), "`egress.origins` has the value \"pay.test\""),
            ("ca_bundle_paths = ['ca.pem']".into(), "`egress.ca_bundle_paths`"),
            ("stub = [{ url = 'http://a.test/b?c=1' }]".into(), "`egress.stub[0].url`"),
            ("stub = [{ url = 'http://a.test', status = 100 }]".into(), "`egress.stub[0].status`"),
            (
                "stub = [{ url = 'http://a.test', headers.a = \"b\\nc\" }]".into(),
                "`egress.stub[0].headers.a`",
            ),
            ("smtp.mail.addresses = ['mail.test']".into(), "`egress.smtp.mail.addresses`"),
            (
                "stub = [{ url = 'http://a.test', preset = 'otlp', body = '{}' }]".into(),
                "`egress.stub[0].preset`",
            ),
            ("kafka.bus.addresses = []".into(), "`egress.kafka.bus.addresses`"),
            ("kafka.bus.addresses = ['bus.test']".into(), "`egress.kafka.bus.addresses`"),
            (
                "kafka.bus = { addresses = ['bus.test:9092'], partition_count = 0 }".into(),
                "`egress.kafka.bus.partition_count`",
            ),
            (service.to_owned(), "`egress.service.cache.port` has the value 0"),
            (
                format!("{service}\nport = 1\naddresses = ['cache.test']"),
                "`egress.service.cache.addresses`",
            ),
            (
                format!("{service}\nport = 1\nlimits.memory_bytes = 512"),
                "`egress.service.cache.limits.memory_bytes`",
            ),
        ] {
            let message =
                toml::from_str::<EgressConfig>(&text).unwrap().validate().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
