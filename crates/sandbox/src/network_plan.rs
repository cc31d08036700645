//! Derives the addresses inside a sandbox from the configuration.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use shadowtee_config::{Endpoint, KafkaConfig, Origin, ServiceConfig, SmtpConfig};
use shadowtee_interceptor::{Destinations, KafkaCluster, SmtpServer};

use crate::SandboxSpec;
use crate::error::{Result, SandboxError};

/// The interceptor's DNS server, which `/etc/resolv.conf` names.
pub(crate) const DNS_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 53);
/// The port of the interceptor's transparent listeners. Clients cannot connect to it directly.
pub(crate) const INTERCEPTOR_PORT: u16 = 1;
pub(crate) const LISTEN_BACKLOG: u16 = 4096;
const PROXY_VARIABLES: [&str; 3] = ["ALL_PROXY", "HTTP_PROXY", "HTTPS_PROXY"];

/// Where TCP connections to an address go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Target {
    Interceptor,
    /// A process in the sandbox that listens on this address.
    Listener(SocketAddr),
}

pub(crate) type Routes = BTreeMap<SocketAddr, Target>;

#[derive(Default)]
pub(crate) struct NetworkPlan {
    pub(crate) destinations: Destinations,
    pub(crate) routes: Routes,
    /// Where each store listens, by the configuration key of its addresses.
    pub(crate) store_addresses: BTreeMap<String, SocketAddr>,
    pub(crate) database_hosts: Vec<String>,
    /// The configuration key that claimed each address.
    owners: BTreeMap<SocketAddr, String>,
}

impl NetworkPlan {
    pub(crate) fn new(spec: &SandboxSpec) -> Result<Self> {
        spec.egress.validate().map_err(|error| SandboxError::InvalidSpec(error.to_string()))?;
        let mut plan = Self::default();
        for (key, addresses) in &spec.store_addresses {
            plan.add_store(key, addresses)?;
        }
        for (name, service) in &spec.egress.services {
            plan.add_service(&format!("egress.service.{name}"), service)?;
        }
        if let Some(service) = &spec.service {
            plan.add_service("the service's port or addresses", service)?;
        }
        for (name, cluster) in &spec.egress.kafka_clusters {
            plan.add_kafka_cluster(name, cluster)?;
        }
        for (name, server) in &spec.egress.smtp_servers {
            plan.add_smtp_server(name, server)?;
        }
        let origin_urls =
            spec.egress.origins.iter().chain(spec.egress.stubs.iter().map(|stub| &stub.url));
        for (origin, _) in origin_urls.filter_map(|url| Origin::split_url(url)) {
            plan.add_route("egress", &origin.endpoint, Target::Interceptor)?;
            plan.destinations.origins.insert(origin.endpoint);
        }
        let proxy_variables =
            (spec.service.iter().flat_map(ServiceConfig::iter_environments).flatten())
                .filter(|(name, _)| PROXY_VARIABLES.contains(&name.to_ascii_uppercase().as_str()));
        let proxy_urls = spec.egress.proxies.iter().chain(proxy_variables.map(|(_, url)| url));
        for endpoint in proxy_urls.filter_map(|url| parse_proxy_url(url)) {
            plan.add_route("egress", &endpoint, Target::Interceptor)?;
            plan.destinations.proxies.insert(endpoint);
        }
        Ok(plan)
    }

    /// Makes all of `addresses` lead to the first.
    fn add_store(&mut self, key: &str, addresses: &[String]) -> Result<()> {
        for address in addresses {
            let endpoint = parse_endpoint(key, address)?;
            let address = self.destinations.assign_address(&endpoint);
            let listen_address = *self.store_addresses.entry(key.into()).or_insert(address);
            self.add_route(key, &endpoint, Target::Listener(listen_address))?;
            self.database_hosts.push(endpoint.host);
        }
        Ok(())
    }

    fn add_service(&mut self, key: &str, service: &ServiceConfig) -> Result<()> {
        let names = service.processes.keys().map(|name| format!("process.{name} of {key}"));
        for (key, process) in [key.into()].into_iter().chain(names).zip(service.list_processes()) {
            let Some(port) = process.port else { continue };
            let listen_address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            let target = Target::Listener(listen_address);
            self.add_route(&key, &listen_address.into(), target)?;
            for address in &process.addresses {
                self.add_route(&key, &parse_endpoint(&key, address)?, target)?;
            }
        }
        Ok(())
    }

    fn add_kafka_cluster(&mut self, name: &str, config: &KafkaConfig) -> Result<()> {
        let (key, mut endpoints) = (format!("egress.kafka.{name}"), Vec::new());
        for address in &config.addresses {
            let endpoint = parse_endpoint(&key, address)?;
            self.add_route(&key, &endpoint, Target::Interceptor)?;
            endpoints.push(endpoint);
        }
        self.destinations.kafka_clusters.push(KafkaCluster {
            name: name.into(),
            advertised_endpoint: endpoints[0].clone(),
            endpoints: endpoints.into_iter().collect(),
            topics: config.topics.clone(),
            partition_count: config.partition_count,
        });
        Ok(())
    }

    fn add_smtp_server(&mut self, name: &str, config: &SmtpConfig) -> Result<()> {
        let key = format!("egress.smtp.{name}");
        for address in &config.addresses {
            let endpoint = parse_endpoint(&key, address)?;
            self.add_route(&key, &endpoint, Target::Interceptor)?;
            let has_implicit_tls = config.implicit_tls_ports.contains(&endpoint.port);
            self.destinations.smtp_servers.push(SmtpServer {
                name: name.into(),
                endpoint,
                has_implicit_tls,
            });
        }
        Ok(())
    }

    fn add_route(&mut self, key: &str, endpoint: &Endpoint, target: Target) -> Result<()> {
        let address = self.destinations.assign_address(endpoint);
        let owner = self.owners.entry(address).or_insert_with(|| key.into());
        let problem = match target {
            _ if owner != key => format!("{owner} names it too"),
            Target::Listener(listener) if listener.is_ipv4() != address.is_ipv4() => {
                format!("it cannot lead to {listener}, which is of another address family")
            }
            Target::Listener(listener) if [INTERCEPTOR_PORT, 53].contains(&listener.port()) => {
                "the interceptor listens on that port".into()
            }
            _ => {
                self.routes.insert(address, target);
                return Ok(());
            }
        };
        Err(SandboxError::InvalidSpec(format!("{key} names {endpoint}, but {problem}")))
    }
}

fn parse_endpoint(key: &str, text: &str) -> Result<Endpoint> {
    Endpoint::parse(text, None).ok_or_else(|| {
        SandboxError::InvalidSpec(format!("{key} has the value {text:?}, but it must be HOST:PORT"))
    })
}

/// Clients accept `[SCHEME://][USER:PASSWORD@]HOST[:PORT][/]`.
fn parse_proxy_url(url: &str) -> Option<Endpoint> {
    let (scheme, rest) = url.split_once("://").unwrap_or(("http", url));
    let authority = rest.rsplit('@').next()?;
    Some(Origin::split_url(&format!("{scheme}://{authority}"))?.0.endpoint)
}

#[cfg(test)]
mod tests {
    use shadowtee_config::EgressConfig;

    use super::*;

    #[test]
    fn rejects_an_address_with_two_owners() {
        let spec = SandboxSpec {
            egress: EgressConfig {
                origins: vec!["http://localhost:5432".into()],
                ..Default::default()
            },
            store_addresses: [("database.addresses".into(), vec!["127.0.0.1:5432".into()])].into(),
            ..SandboxSpec::default()
        };
        let message = NetworkPlan::new(&spec).err().unwrap().to_string();
        assert_eq!(message, "egress names localhost:5432, but database.addresses names it too");
    }

    #[test]
    fn parses_the_proxy_urls_that_clients_accept() {
        for url in
            ["proxy.test:3128", "http://user:p@ss@proxy.test:3128/", "https://proxy.test:3128"]
        {
            assert_eq!(parse_proxy_url(url).unwrap().to_string(), "proxy.test:3128");
        }
        assert_eq!(parse_proxy_url(""), None);
    }
}
