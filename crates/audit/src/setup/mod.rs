//! Proposes the keys of `shadowtee.toml` that a sample of traffic shows.

mod session;

use std::collections::BTreeSet;

pub use session::link_sessions;
use shadowtee_capture::Scheme;
use shadowtee_config::{Config, Origin};
use shadowtee_masking::Direction;
use toml_edit::{Array, DocumentMut, InlineTable, Value};

use crate::editing::{append_to_list, get_table};
use crate::suggest::{TenantHosts, find_jwt_algorithm, find_variable};
use crate::{DatabaseSample, Sample};

/// Adds what `config` lacks to its `document`, and returns one sentence for each addition or gap.
pub fn complete_config(
    config: &Config,
    samples: &[Sample],
    database: Option<&DatabaseSample>,
    document: &mut DocumentMut,
) -> Vec<String> {
    let mut notes = Vec::new();
    if config.capture.session_key.is_empty() {
        notes.extend(add_session_key(samples, document));
    }
    let declared =
        Vec::from_iter(config.egress.origins.iter().filter_map(|url| Origin::parse(url)));
    let is_new = |url: &String| Origin::parse(url).is_some_and(|it| !declared.contains(&it));
    let tenant_hosts = TenantHosts::collect(samples, database);
    notes.extend(tenant_hosts.list_patterns().map(|pattern| {
        format!("The hosts {pattern} look like customers', so egress.origins has only those that a service's environment names. Add each that is a provider's")
    }));
    if let count @ 1.. = tenant_hosts.count_own_domains() {
        notes.push(format!("{count} called hosts look like customers' own domains, so egress.origins has only those that a service's environment names. Add each that is a provider's"));
    }
    for url in list_origins(config, samples, &tenant_hosts).into_iter().filter(is_new) {
        append_to_list(get_table(document, &["egress"]), "origins", &url, "");
        notes.push(format!("egress.origins has {url}"));
    }
    let jwt = &config.replay.jwt;
    let has_jwt_key = jwt.secret_variable.is_some()
        || jwt.public_key_variable.is_some()
        || !jwt.jwks_urls.is_empty();
    if let Some(algorithm) = find_jwt_algorithm(samples).filter(|_| !has_jwt_key) {
        notes.push(add_jwt_key(config, &algorithm, document));
    }
    notes
}

/// Sets `capture.session_key` in `document`, and returns one sentence for each of its sources.
fn add_session_key(samples: &[Sample], document: &mut DocumentMut) -> Vec<String> {
    let choices = session::choose_session_keys(samples);
    let sources = Vec::from_iter(
        choices.iter().map(|it| InlineTable::from_iter([(it.kind, Value::from(&it.name))])),
    );
    let notes = choices.iter().zip(&sources).map(|(choice, source)| {
        let (count, percentage) = (choice.session_count, choice.coverage * 100.0);
        format!("capture.session_key has {source}: {count} sessions, in {percentage:.0}% of the requests")
    });
    let notes = notes.collect();
    get_table(document, &["capture"])["session_key"] = match &sources[..] {
        [] => {
            return vec![
                "No cookie, header or claim identifies a session, so each request is one".into(),
            ];
        }
        [source] => toml_edit::value(source.clone()),
        _ => toml_edit::value(Array::from_iter(sources)),
    };
    notes
}

fn list_origins(
    config: &Config,
    samples: &[Sample],
    tenant_hosts: &TenantHosts,
) -> BTreeSet<String> {
    let calls = samples.iter().filter(|sample| sample.direction == Direction::Outbound);
    let format_origin = |sample: &Sample| {
        let request = &sample.exchange.request;
        let scheme = if request.scheme == Scheme::Https { "https" } else { "http" };
        format!("{scheme}://{}", request.authority.to_ascii_lowercase())
    };
    // A service has a provider's host from its settings, and a customer's from its data.
    let is_provider = |sample: &&Sample| {
        let authority = &sample.exchange.request.authority;
        let mut settings =
            config.services.values().flat_map(|service| service.environment.values());
        tenant_hosts.find_pattern(authority).is_none() || settings.any(|it| it.contains(authority))
    };
    calls.filter(is_provider).map(format_origin).collect()
}

fn is_jwks_url(text: &str) -> bool {
    text.contains("jwks") && ["http://", "https://"].iter().any(|scheme| text.starts_with(scheme))
}

/// Sets the key of `[replay.jwt]` that the services' environment suggests for `algorithm`.
fn add_jwt_key(config: &Config, algorithm: &str, document: &mut DocumentMut) -> String {
    let mut environment = config.services.values().flat_map(|service| &service.environment);
    let variables = list_variables(config);
    let setting = if algorithm.starts_with("HS") {
        find_variable(&variables, &["jwt", "token", "auth"], "secret")
            .map(|name| ("secret_variable", Value::from(name)))
    } else if let Some((_, url)) = environment.find(|(_, value)| is_jwks_url(value)) {
        Some(("jwks_urls", Array::from_iter([url]).into()))
    } else {
        find_variable(&variables, &["jwt"], "public")
            .map(|name| ("public_key_variable", Value::from(name)))
    };
    let Some((key, value)) = setting else {
        return "Requests carry JSON Web Tokens. Set a key of [replay.jwt] by hand, or the service will refuse them".into();
    };
    let note = format!("replay.jwt.{key} = {value}");
    get_table(document, &["replay", "jwt"])[key] = toml_edit::value(value);
    note
}

/// Lists the names of the services' environment variables.
pub fn list_variables(config: &Config) -> Vec<String> {
    let names = config.services.values().flat_map(|service| service.environment.keys().cloned());
    Vec::from_iter(BTreeSet::from_iter(names))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_no_jwks_url() {
        let values = ["/etc/shop/jwks.json", "https://login.shop.test/jwks.json"];
        assert_eq!(values.map(is_jwks_url), [false, true]);
    }
}
