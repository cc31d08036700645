//! The addresses that hostnames have inside a sandbox.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use shadowtee_config::Endpoint;

/// The /16 whose addresses stand for declared hostnames. RFC 2544 reserves it for benchmarks.
pub const DECLARED_NETWORK: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
/// The /16 whose addresses stand for all other hostnames.
pub const UNDECLARED_NETWORK: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 0);
const MAX_UNDECLARED_NAME_COUNT: u32 = 16_384;

fn get_address(network: Ipv4Addr, index: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(network.to_bits() + 1 + index)
}

/// What the configuration declares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destinations {
    hosts: BTreeMap<String, Ipv4Addr>,
    /// The endpoints of the declared origins and of the stubs.
    pub origins: BTreeSet<Endpoint>,
    /// The endpoints of forward proxies.
    pub proxies: BTreeSet<Endpoint>,
    /// The Kafka clusters.
    pub kafka_clusters: Vec<KafkaCluster>,
    /// The mail servers.
    pub smtp_servers: Vec<SmtpServer>,
}

/// One address of a mail server for which the server stands in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SmtpServer {
    /// Its name in the configuration.
    pub name: String,
    /// The address.
    pub endpoint: Endpoint,
    /// Whether a connection starts with TLS.
    pub has_implicit_tls: bool,
}

/// A Kafka cluster for which the server stands in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KafkaCluster {
    /// Its name in the configuration.
    pub name: String,
    /// Its bootstrap addresses.
    pub endpoints: BTreeSet<Endpoint>,
    /// The one that clients are told to use.
    pub advertised_endpoint: Endpoint,
    /// The partition count of each of production's topics.
    pub topics: BTreeMap<String, u16>,
    /// How many partitions every other topic has.
    pub partition_count: u8,
}

impl KafkaCluster {
    pub(crate) fn has_endpoint(&self, endpoint: &Endpoint) -> bool {
        contains_endpoint(&self.endpoints, endpoint)
    }
}

impl Default for Destinations {
    fn default() -> Self {
        Self {
            hosts: BTreeMap::from([("localhost".into(), Ipv4Addr::LOCALHOST)]),
            origins: BTreeSet::new(),
            proxies: BTreeSet::new(),
            kafka_clusters: Vec::new(),
            smtp_servers: Vec::new(),
        }
    }
}

impl Destinations {
    /// Returns the address of `endpoint`, and assigns one to a hostname that has none.
    pub fn assign_address(&mut self, endpoint: &Endpoint) -> SocketAddr {
        let address = endpoint.host.parse().unwrap_or_else(|_| {
            let next_address = get_address(DECLARED_NETWORK, self.hosts.len() as u32);
            IpAddr::V4(*self.hosts.entry(endpoint.host.clone()).or_insert(next_address))
        });
        SocketAddr::new(address, endpoint.port)
    }

    /// The declared hostnames and their addresses.
    pub fn hosts(&self) -> &BTreeMap<String, Ipv4Addr> {
        &self.hosts
    }

    /// Returns `address` with the hostname that it stands for, if any.
    pub fn get_endpoint(&self, address: SocketAddr, names: &UndeclaredNames) -> Endpoint {
        let mut endpoint = Endpoint::from(address);
        if let IpAddr::V4(address) = address.ip().to_canonical()
            && !address.is_loopback()
        {
            let declared_name = self.hosts.iter().find(|host| *host.1 == address);
            if let Some(name) = declared_name.map(|host| host.0).or(names.names.get(&address)) {
                endpoint.host.clone_from(name);
            }
        }
        endpoint
    }

    pub(crate) fn is_origin(&self, endpoint: &Endpoint) -> bool {
        contains_endpoint(&self.origins, endpoint)
    }

    pub(crate) fn find_smtp_server(&self, endpoint: &Endpoint) -> Option<&SmtpServer> {
        self.smtp_servers.iter().find(|server| is_same_endpoint(&server.endpoint, endpoint))
    }

    pub(crate) fn is_proxy(&self, endpoint: &Endpoint) -> bool {
        contains_endpoint(&self.proxies, endpoint)
    }
}

/// Treats `localhost` and the loopback addresses as one host.
fn is_same_endpoint(left: &Endpoint, right: &Endpoint) -> bool {
    let is_loopback = |host: &str| ["localhost", "127.0.0.1", "::1"].contains(&host);
    left.port == right.port
        && (left.host == right.host || is_loopback(&left.host) && is_loopback(&right.host))
}

fn contains_endpoint(endpoints: &BTreeSet<Endpoint>, endpoint: &Endpoint) -> bool {
    endpoints.iter().any(|other| is_same_endpoint(other, endpoint))
}

/// The most recent undeclared hostnames that a sandbox looked up.
#[derive(Default)]
pub struct UndeclaredNames {
    names: HashMap<Ipv4Addr, String>,
    addresses: HashMap<String, Ipv4Addr>,
    next_index: u32,
}

impl UndeclaredNames {
    pub(crate) fn get_address(&self, name: &str) -> Option<Ipv4Addr> {
        self.addresses.get(name).copied()
    }

    /// Assigns the next address to `name`. Equal sequences of names give equal tables, which keeps
    /// the worker's copy equal to the server's.
    pub(crate) fn assign_address(&mut self, name: String) -> Ipv4Addr {
        let address = get_address(UNDECLARED_NETWORK, self.next_index);
        self.next_index = (self.next_index + 1) % MAX_UNDECLARED_NAME_COUNT;
        if let Some(evicted_name) = self.names.insert(address, name.clone()) {
            self.addresses.remove(&evicted_name);
        }
        self.addresses.insert(name, address);
        address
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hostname_has_one_address_that_maps_back_to_it() {
        let mut destinations = Destinations::default();
        let endpoints = ["pay.test:443", "sms.test:443", "pay.test:80", "192.0.2.1:80"]
            .map(|text| Endpoint::parse(text, None).unwrap());
        let addresses = endpoints.each_ref().map(|endpoint| destinations.assign_address(endpoint));
        assert_eq!(addresses[0].ip(), addresses[2].ip());
        let names = UndeclaredNames::default();
        assert_eq!(addresses.map(|address| destinations.get_endpoint(address, &names)), endpoints);
    }

    #[test]
    fn undeclared_names_are_bounded() {
        let mut names = UndeclaredNames::default();
        for index in 0..=MAX_UNDECLARED_NAME_COUNT {
            names.assign_address(format!("host{index}.test"));
        }
        assert_eq!(names.addresses.len(), MAX_UNDECLARED_NAME_COUNT as usize);
        assert_eq!(names.get_address("host0.test"), None);
        assert!(names.get_address("host1.test").is_some());
    }
}
