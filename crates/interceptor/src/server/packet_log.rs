//! Reports each packet that the kernel refuses while its request is still in flight.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;

use super::Server;
use crate::protocol::ServerMessage;

/// The length of `nlmsghdr` and `nfgenmsg`.
const MESSAGE_HEADER_BYTES: usize = 20;
const ATTRIBUTE_HEADER_BYTES: usize = 4;
const NFULA_PAYLOAD: u16 = 9;
const IPPROTO_TCP: u8 = 6;
const IPPROTO_UDP: u8 = 17;

pub(super) async fn report_refused_packets(server: Arc<Server>, mut socket: pipe::Receiver) {
    let mut buffer = [0; 4096];
    loop {
        // An error means that messages were lost, which the kernel's counters make up for.
        let Ok(length) = socket.read(&mut buffer).await else { continue };
        if let Some((address, is_udp)) = find_packet(&buffer[..length]).and_then(parse_destination)
        {
            let endpoint =
                server.destinations.get_endpoint(address, &server.undeclared_names.lock());
            let destination = crate::format_packet_destination(&endpoint, is_udp);
            server.worker.report(ServerMessage::PacketRefused(destination), None).await;
        }
    }
}

/// Returns the IP packet in an NFLOG message.
fn find_packet(message: &[u8]) -> Option<&[u8]> {
    let mut attributes = message.get(MESSAGE_HEADER_BYTES..)?;
    loop {
        let [length, kind] =
            [0, 2].map(|offset| read_array(attributes, offset).map(u16::from_ne_bytes));
        let value = attributes.get(ATTRIBUTE_HEADER_BYTES..length?.into())?;
        if kind? == NFULA_PAYLOAD {
            return Some(value);
        }
        attributes = attributes.get(usize::from(length?).next_multiple_of(4)..)?;
    }
}

/// Returns the destination of a TCP or UDP packet, and whether it is UDP.
fn parse_destination(packet: &[u8]) -> Option<(SocketAddr, bool)> {
    let (host, protocol, header_length) = match packet.first()? >> 4 {
        4 => {
            (IpAddr::from(read_array::<4>(packet, 16)?), packet[9], usize::from(packet[0] & 15) * 4)
        }
        _ => (IpAddr::from(read_array::<16>(packet, 24)?), packet[6], 40),
    };
    let port = u16::from_be_bytes(read_array(packet, header_length + 2)?);
    matches!(protocol, IPPROTO_TCP | IPPROTO_UDP)
        .then_some(((host, port).into(), protocol == IPPROTO_UDP))
}

fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}
