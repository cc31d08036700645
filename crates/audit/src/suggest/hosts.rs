//! Finds the service's own hosts, and those of the providers that have presets.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_capture::Request;
use shadowtee_masking::{Direction, Policy, is_common_name, is_dictionary_name};

use super::keys::PersonalWords;
use crate::{DatabaseSample, Sample};

/// A domain with a smaller share of the samples can be a customer's own.
const MIN_DOMAIN_RATIO: f64 = 0.05;

/// This many called hosts under one domain are those of customers, even if their names are in a dictionary.
const MIN_TENANT_COUNT: usize = 3;
/// A shorter label, such as `sqs`, is a provider's abbreviation.
const MIN_TENANT_LABEL_LENGTH: usize = 4;

/// The called hosts that are customers'.
#[derive(Default)]
pub struct TenantHosts {
    /// `*.DOMAIN` for each domain in which the service calls one subdomain for each customer.
    patterns: BTreeSet<String>,
    /// The authorities in customers' own domains.
    own_domains: BTreeSet<String>,
}

/// Returns the start of the registered domain in `host`.
fn find_domain_start(host: &str) -> usize {
    // A short label before a country code is like the `co` of `shop.co.uk`.
    let lengths = Vec::from_iter(host.rsplit('.').map(str::len));
    let label_count = if matches!(lengths[..], [2, ..=3, _, ..]) { 3 } else { 2 };
    host.rmatch_indices('.').nth(label_count - 1).map_or(0, |(index, _)| index + 1)
}

/// Whether the service calls `authority` because of its data: the domain's name is not a common one, and
/// either the host is a web site's, or a client sent its URL, or a table has that.
fn is_own_domain(authority: &str, samples: &[Sample], database: Option<&DatabaseSample>) -> bool {
    let host = authority.split(':').next().unwrap_or_default();
    let (subdomain, domain) = host.split_at(find_domain_start(host));
    let has_unknown_name = domain.split_once('.').is_some_and(|(name, suffix)| {
        !is_common_name(name) && suffix.starts_with(char::is_alphabetic)
    });
    let url = format!("://{authority}/");
    let is_sent = || {
        let mut inbound = samples.iter().filter(|sample| sample.direction == Direction::Inbound);
        inbound.any(|it| memchr::memmem::find(&it.exchange.request.body, url.as_bytes()).is_some())
    };
    let is_stored = || {
        let tables = database.iter().flat_map(|database| &database.tables);
        let mut values = tables.flat_map(|table| table.values.iter().flatten().flatten());
        values.any(|value| value.starts_with("http") && value.contains(&url))
    };
    has_unknown_name && (["", "www."].contains(&subdomain) || is_sent() || is_stored())
}

/// Returns the first label of `authority` and `*.REST`, unless that label is a common or short name.
fn split_unknown_label(authority: &str) -> Option<(&str, String)> {
    let (label, rest) = authority.split_once('.').filter(|(_, rest)| rest.contains('.'))?;
    (label.len() >= MIN_TENANT_LABEL_LENGTH && !is_common_name(label))
        .then(|| (label, format!("*.{}", rest.to_ascii_lowercase())))
}

impl TenantHosts {
    pub fn collect(samples: &[Sample], database: Option<&DatabaseSample>) -> Self {
        let mut labels = BTreeMap::<_, BTreeSet<_>>::new();
        let calls = samples.iter().filter(|sample| sample.direction == Direction::Outbound);
        for (label, pattern) in
            calls.clone().filter_map(|it| split_unknown_label(&it.exchange.request.authority))
        {
            labels.entry(pattern).or_default().insert(label);
        }
        labels.retain(|_, labels| {
            labels.len() >= MIN_TENANT_COUNT || !labels.iter().copied().all(is_dictionary_name)
        });
        let providers = Provider::list_all();
        let calls =
            calls.filter(|call| providers.iter().all(|it| it.find_template(call).is_none()));
        let mut own_domains: BTreeSet<_> =
            calls.map(|call| call.exchange.request.authority.to_ascii_lowercase()).collect();
        own_domains.retain(|authority| is_own_domain(authority, samples, database));
        Self { patterns: labels.into_keys().collect(), own_domains }
    }

    /// Returns what stands for `authority` in a route, if that is a customer's: `*.DOMAIN`, or the empty
    /// text for a customer's own domain.
    pub fn find_pattern(&self, authority: &str) -> Option<&str> {
        if self.own_domains.contains(&authority.to_ascii_lowercase()) {
            return Some("");
        }
        Some(self.patterns.get(&split_unknown_label(authority)?.1)?)
    }

    pub fn list_patterns(&self) -> impl Iterator<Item = &String> {
        self.patterns.iter()
    }

    pub fn count_own_domains(&self) -> usize {
        self.own_domains.len()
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
        by_domain.entry(&host[find_domain_start(host)..]).or_default().push(host);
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
