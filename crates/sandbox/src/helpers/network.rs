//! Configures `lo`, and creates sockets inside the network namespace.

use std::fs;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::OwnedFd;

use rtnetlink::packet_route::route::{
    RouteAttribute, RouteMessage, RouteMetric, RouteProtocol, RouteScope, RouteType,
};
use rtnetlink::{AddressMessageBuilder, Handle, LinkUnspec, RouteMessageBuilder};
use shadowtee_interceptor::DECLARED_NETWORK;
use socket2::{Domain, Socket, Type};

use super::build_runtime;
use crate::control::MAX_DESCRIPTOR_COUNT;
use crate::error::{Result, SetupContext};
use crate::network_plan::{DNS_ADDRESS, INTERCEPTOR_PORT, LISTEN_BACKLOG, Routes};

/// Marks the worker's connections, which are neither intercepted nor counted.
pub(super) const WORKER_MARK: u32 = 1;
const LOOPBACK_INDEX: u32 = 1;
const LOCAL_ROUTING_TABLE: u32 = 255;

/// Brings `lo` up and makes every address local. Returns whether the kernel has IPv6.
pub(super) fn configure_loopback(routes: &Routes) -> Result<bool> {
    let has_ipv6 = fs::write("/proc/sys/net/ipv6/conf/lo/disable_ipv6", "0").is_ok();
    build_runtime()?.block_on(async {
        let (connection, handle, _) =
            rtnetlink::new_connection().describe("open a netlink socket")?;
        tokio::spawn(connection);
        add_local_routes(&handle, has_ipv6)
            .await
            .describe("configure the sandbox's loopback interface")
    })?;
    // An outgoing connection must not occupy a port before its server has bound it.
    let ports: Vec<_> = routes.keys().map(|address| address.port().to_string()).collect();
    for (name, value) in
        [("ip_unprivileged_port_start", "0"), ("ip_local_reserved_ports", &ports.join(","))]
    {
        fs::write(format!("/proc/sys/net/ipv4/{name}"), value).describe_with_fix(
            format_args!("set net.ipv4.{name} in the sandbox"),
            "In a container, leave /proc unmasked (--security-opt systempaths=unconfined)",
        )?;
    }
    Ok(has_ipv6)
}

async fn add_local_routes(handle: &Handle, has_ipv6: bool) -> Result<(), rtnetlink::Error> {
    handle.link().set(LinkUnspec::new_with_ifindex(LOOPBACK_INDEX).up().build()).execute().await?;
    // `getaddrinfo` with AI_ADDRCONFIG returns no IPv4 address unless the host has a non-loopback one.
    let address = AddressMessageBuilder::<Ipv4Addr>::new().address(DECLARED_NETWORK, 32);
    handle.address().add(address.ifindex(LOOPBACK_INDEX).build()).execute().await?;
    // The fixed source lets servers that trust only loopback clients, such as Redis, accept them.
    let builder = || RouteMessageBuilder::<Ipv4Addr>::new().pref_source(Ipv4Addr::LOCALHOST);
    let mut routes = vec![
        build_local_route(builder()),
        // These replace the kernel's own routes, which delay acknowledgements.
        build_local_route(builder().destination_prefix(Ipv4Addr::new(127, 0, 0, 0), 8)),
        build_local_route(builder().destination_prefix(Ipv4Addr::LOCALHOST, 32)),
    ];
    if has_ipv6 {
        // The kernel's route to `::1` has a metric that no other can have, so it cannot be replaced.
        let builder =
            RouteMessageBuilder::<Ipv6Addr>::new().destination_prefix(Ipv6Addr::LOCALHOST, 128);
        let builder = builder.table_id(LOCAL_ROUTING_TABLE).protocol(RouteProtocol::Kernel);
        handle.route().del(builder.build()).execute().await?;
        routes.push(build_local_route(RouteMessageBuilder::<Ipv6Addr>::new()));
    }
    for route in routes {
        handle.route().replace(route).execute().await?;
    }
    Ok(())
}

/// With delayed acknowledgements, Nagle's algorithm would hold data for 40 ms while every thread sleeps.
fn build_local_route<T>(builder: RouteMessageBuilder<T>) -> RouteMessage {
    let mut route = builder
        .output_interface(LOOPBACK_INDEX)
        .table_id(LOCAL_ROUTING_TABLE)
        .kind(RouteType::Local)
        .scope(RouteScope::Host)
        .protocol(RouteProtocol::Static)
        .build();
    route.attributes.push(RouteAttribute::Metrics(vec![RouteMetric::QuickAck(1)]));
    route
}

/// Returns the DNS socket, the DNS listener and the transparent listeners.
pub(super) fn create_interceptor_sockets(has_ipv6: bool) -> Result<Vec<OwnedFd>> {
    let create_sockets = || {
        let dns_address = SocketAddr::from((DNS_ADDRESS, 53));
        let mut sockets: Vec<OwnedFd> = vec![
            std::net::UdpSocket::bind(dns_address)?.into(),
            std::net::TcpListener::bind(dns_address)?.into(),
            create_transparent_listener(Ipv4Addr::LOCALHOST.into())?,
        ];
        if has_ipv6 {
            sockets.push(create_transparent_listener(Ipv6Addr::LOCALHOST.into())?);
        }
        io::Result::Ok(sockets)
    };
    create_sockets().describe("create the interceptor's listeners")
}

fn create_transparent_listener(host: IpAddr) -> io::Result<OwnedFd> {
    let address = SocketAddr::new(host, INTERCEPTOR_PORT);
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    if host.is_ipv4() {
        socket.set_ip_transparent_v4(true)
    } else {
        socket.set_ip_transparent_v6(true)
    }?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG.into())?;
    Ok(socket.into())
}

pub(super) fn create_client_sockets(is_ipv6: bool) -> Result<Vec<OwnedFd>> {
    let domain = if is_ipv6 { Domain::IPV6 } else { Domain::IPV4 };
    let create_socket = |_| {
        let socket = Socket::new(domain, Type::STREAM.nonblocking(), None)?;
        socket.set_mark(WORKER_MARK)?;
        socket.set_tcp_nodelay(true)?;
        Ok(socket.into())
    };
    (0..MAX_DESCRIPTOR_COUNT)
        .map(create_socket)
        .collect::<io::Result<_>>()
        .describe("create sockets in the sandbox")
}
