//! Reads the topics of production's Kafka cluster. It asks only for metadata, and reads no message.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use rskafka::BackoffConfig;
use rskafka::client::{ClientBuilder, Credentials, SaslConfig};
use rustls::{ClientConfig, RootCertStore};
use shadowtee_config::KafkaConfig;
use url::Url;

use crate::error::{Result, SnapshotError};

const RETRY_DURATION: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(30);

fn create_tls_config() -> Option<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    #[allow(deprecated, reason = "deprecated only for lacking post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    Some(builder.ok()?.with_root_certificates(roots).with_no_client_auth())
}

/// Returns the `HOST:PORT` of `source_url`, and a client for it.
fn parse_source_url(source_url: &str) -> Option<(String, ClientBuilder)> {
    let url = Url::parse(source_url).ok()?;
    let address = format!("{}:{}", url.host_str()?, url.port()?);
    let backoff = BackoffConfig { deadline: Some(RETRY_DURATION), ..BackoffConfig::default() };
    let builder =
        ClientBuilder::new(vec![address.clone()]).client_id("shadowtee").backoff_config(backoff);
    let builder = match url.scheme() {
        "kafka" => builder,
        "kafkas" => builder.tls_config(create_tls_config()?.into()),
        _ => return None,
    };
    let decode = |text| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
    let credentials =
        Credentials::new(decode(url.username())?, decode(url.password().unwrap_or(""))?);
    let sasl_config = match (url.password(), url.query()) {
        (None, None) if url.username().is_empty() => return Some((address, builder)),
        (Some(_), None | Some("mechanism=PLAIN")) => SaslConfig::Plain(credentials),
        (Some(_), Some("mechanism=SCRAM-SHA-256")) => SaslConfig::ScramSha256(credentials),
        (Some(_), Some("mechanism=SCRAM-SHA-512")) => SaslConfig::ScramSha512(credentials),
        _ => return None,
    };
    Some((address, builder.sasl_config(sasl_config)))
}

/// Returns the partition count of each topic of the cluster `name`: those at its `source_url`, and
/// its `topics`, which take precedence.
pub async fn read_kafka_topics(name: &str, config: &KafkaConfig) -> Result<BTreeMap<String, u16>> {
    let Some(source_url) = &config.source_url else { return Ok(config.topics.clone()) };
    let key = format!("egress.kafka.{name}.source_url");
    // The URL can hold a password, so no message quotes it.
    let (address, builder) = parse_source_url(source_url).ok_or_else(|| {
        SnapshotError::Refused(format!(
            "{key} is invalid. Its form is kafka[s]://[USER:PASSWORD@]HOST:PORT[?mechanism=NAME], \
             where NAME is PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512"
        ))
    })?;
    let list_topics = Box::pin(async { builder.build().await?.list_topics().await });
    let topics = match tokio::time::timeout(TIMEOUT, list_topics).await {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(_) => Err(format!("it sent no metadata within {TIMEOUT:?}")),
    };
    let topics = topics.map_err(|cause| SnapshotError::Connect { key, address, cause })?;
    // A topic that is being created or deleted has no partitions.
    let counts = topics.into_iter().filter(|topic| !topic.partitions.is_empty());
    let counts =
        counts.map(|topic| (topic.name, topic.partitions.len().try_into().unwrap_or(u16::MAX)));
    Ok(counts.chain(config.topics.clone()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_invalid_source_url_is_refused_without_its_password() {
        for url in [
            "user:hunter2@kafka.test:9092",
            "https://user:hunter2@kafka.test:9092",
            "kafka://user:hunter2@kafka.test",
            "kafka://hunter2@kafka.test:9092",
            "kafkas://user:hunter2@kafka.test:9092?mechanism=GSSAPI",
        ] {
            let config = KafkaConfig { source_url: Some(url.into()), ..KafkaConfig::default() };
            let message = read_kafka_topics("bus", &config).await.unwrap_err().to_string();
            assert!(message.starts_with("egress.kafka.bus.source_url is invalid"), "{message}");
            assert!(!message.contains("hunter2"));
        }
    }
}
