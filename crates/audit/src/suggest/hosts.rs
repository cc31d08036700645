//! Finds the service's own hosts, and those of the providers that have presets.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_capture::Request;
use shadowtee_masking::{Direction, Policy, is_common_name, is_dictionary_name};

use super::keys::PersonalWords;
use crate::Sample;

/// A domain with a smaller share of the samples can be a customer's own.
const MIN_DOMAIN_RATIO: f64 = 0.05;

/// This many called hosts under one domain are those of customers, even if their names are in a dictionary.
const MIN_TENANT_COUNT: usize = 3;
/// A shorter label, such as `sqs`, is a provider's abbreviation.
const MIN_TENANT_LABEL_LENGTH: usize = 4;

/// The domains in which the service calls one subdomain for each customer.
pub struct TenantHosts(BTreeSet<String>);

/// Returns the first label of `authority` and `*.REST`, unless that label is a common or short name.
fn split_unknown_label(authority: &str) -> Option<(&str, String)> {
    let (label, rest) = authority.split_once('.').filter(|(_, rest)| rest.contains('.'))?;
    (label.len() >= MIN_TENANT_LABEL_LENGTH && !is_common_name(label))
        .then(|| (label, format!("*.{}", rest.to_ascii_lowercase())))
}

impl TenantHosts {
    pub fn collect(samples: &[Sample]) -> Self {
        let mut labels = BTreeMap::<_, BTreeSet<_>>::new();
        let calls = samples.iter().filter(|sample| sample.direction == Direction::Outbound);
        for (label, pattern) in
            calls.filter_map(|it| split_unknown_label(&it.exchange.request.authority))
        {
            labels.entry(pattern).or_default().insert(label);
        }
        labels.retain(|_, labels| {
            labels.len() >= MIN_TENANT_COUNT || !labels.iter().copied().all(is_dictionary_name)
        });
        Self(labels.into_keys().collect())
    }

    /// Returns the pattern `*.DOMAIN` that stands for `authority`, if that is a customer's.
    pub fn find_pattern(&self, authority: &str) -> Option<&String> {
        self.0.get(&split_unknown_label(authority)?.1)
    }

    pub fn list_patterns(&self) -> impl Iterator<Item = &String> {
        self.0.iter()
    }
}

/// A provider's preset.
pub struct Provider {
    pub name: &'static str,
    /// The preset on the provider's own hosts, and on every host.
    policies: [Policy; 2],
}

impl Provider {
    pub fn list_all() -> [Self; 2] {
        ["stripe", "twilio"].map(|name| {
            let policies = [String::new(), format!("preset_hosts.{name} = ['*']")].map(|hosts| {
                Policy::parse(&format!("presets = ['{name}']\n{hosts}")).expect("the preset exists")
            });
            Self { name, policies }
        })
    }

    /// Returns the preset's template if `sample` is a call to the provider. Behind a recorder the
    /// host is another, so the provider's SDK must then have made the call. A path shows nothing.
    pub fn find_template(&self, sample: &Sample) -> Option<String> {
        let (direction, request) = (sample.direction, &sample.exchange.request);
        let user_agent = request.headers.get("user-agent").unwrap_or_default().to_ascii_lowercase();
        let policy = &self.policies[usize::from(user_agent.starts_with(self.name.as_bytes()))];
        policy
            .is_declared(direction, request)
            .then(|| policy.get_route_template(direction, request))
    }
}

/// Iterates over the host names in `request`, without ports and addresses.
fn list_hosts(request: &Request) -> impl Iterator<Item = String> {
    let headers = ["origin", "x-forwarded-host"].map(|name| request.headers.get(name));
    let values = headers.into_iter().flatten().filter_map(|value| str::from_utf8(value).ok());
    values.chain([request.authority.as_str()]).filter_map(|value| {
        let host = value.rsplit("://").next()?.split(':').next()?.to_ascii_lowercase();
        let is_name = host.rsplit_once('.')?.1.starts_with(char::is_alphabetic)
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        is_name.then_some(host)
    })
}

/// Returns the `known_hosts` of the inbound `samples`: their usual domains, and each subdomain that
/// has no sibling. Siblings are tenants.
pub fn list_known_hosts(samples: &[Sample], personal_words: &PersonalWords) -> BTreeSet<String> {
    let inbound = samples.iter().filter(|sample| sample.direction == Direction::Inbound);
    let hosts = Vec::from_iter(inbound.flat_map(|sample| list_hosts(&sample.exchange.request)));
    let mut by_domain = BTreeMap::<&str, Vec<&String>>::new();
    for host in &hosts {
        // A short label before a country code is like the `co` of `shop.co.uk`.
        let lengths = Vec::from_iter(host.rsplit('.').map(str::len));
        let label_count = if matches!(lengths[..], [2, ..=3, _, ..]) { 3 } else { 2 };
        let start = host.rmatch_indices('.').nth(label_count - 1).map_or(0, |(index, _)| index + 1);
        by_domain.entry(&host[start..]).or_default().push(host);
    }
    let mut known_hosts = BTreeSet::new();
    for (domain, members) in by_domain {
        if (members.len() as f64) < MIN_DOMAIN_RATIO * hosts.len() as f64 {
            continue;
        }
        let is_unknown = |host: &&String| {
            let labels = host[..host.len() - domain.len()].split_terminator('.');
            !labels.clone().all(is_common_name)
        };
        let unknown_hosts = BTreeSet::from_iter(members.into_iter().filter(is_unknown));
        let only_host = unknown_hosts.first().filter(|_| unknown_hosts.len() == 1);
        let is_personal = |host: &str| personal_words.occur_in(&host[..host.len() - domain.len()]);
        known_hosts
            .extend(only_host.filter(|host| !is_personal(host)).map(|host| host.to_string()));
        known_hosts.insert(domain.into());
    }
    known_hosts
}
