//! Answers every DNS query locally. Nothing is forwarded.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use shadowtee_config::Endpoint;
use simple_dns::rdata::RData;
use simple_dns::{CLASS, Packet, PacketFlag, QTYPE, RCODE, ResourceRecord, TYPE};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};

use super::Server;
use crate::RefusalReason;
use crate::protocol::ServerMessage;

const TTL_SECONDS: u32 = 30;
const MAX_QUERY_BYTES: usize = 4096;

pub(super) async fn serve_udp(server: &Arc<Server>, socket: UdpSocket) -> io::Error {
    let mut buffer = [0; MAX_QUERY_BYTES];
    loop {
        let (length, client) = match socket.recv_from(&mut buffer).await {
            Ok(received) => received,
            Err(error) => return error,
        };
        if let Some(reply) = answer_query(server, &buffer[..length]).await {
            let _ = socket.send_to(&reply, client).await;
        }
    }
}

pub(super) async fn serve_tcp(server: Arc<Server>, mut stream: TcpStream) -> io::Result<()> {
    loop {
        let mut query = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut query).await?;
        let reply = answer_query(&server, &query).await.ok_or(io::ErrorKind::InvalidData)?;
        stream.write_all(&[&(reply.len() as u16).to_be_bytes(), &reply[..]].concat()).await?;
    }
}

/// A name that resolves has one A record. Other types get an empty answer, which resolvers treat
/// differently from a missing name.
async fn answer_query(server: &Arc<Server>, query: &[u8]) -> Option<Vec<u8>> {
    let query = Packet::parse(query).ok()?;
    let question = query.questions.first()?.clone();
    let mut reply = Packet::new_reply(query.id());
    reply.set_flags(
        PacketFlag::AUTHORITATIVE_ANSWER
            | PacketFlag::RECURSION_DESIRED
            | PacketFlag::RECURSION_AVAILABLE,
    );
    let name = Endpoint::normalize_hostname(&question.qname.to_string())
        .filter(|name| !name.ends_with(".arpa"));
    let is_address_query = question.qtype == QTYPE::TYPE(TYPE::A);
    match resolve_name(server, name.as_deref()).await {
        Some(address) if is_address_query => {
            let (name, data) = (question.qname.clone(), RData::A(address.into()));
            reply.answers.push(ResourceRecord::new(name, CLASS::IN, TTL_SECONDS, data));
        }
        // A client that finds no such record makes no connection that could be refused.
        Some(_) if matches!(question.qtype, QTYPE::TYPE(TYPE::SRV | TYPE::MX)) => {
            let labels = name.iter().flat_map(|name| name.split('.'));
            let host = Vec::from_iter(labels.skip_while(|label| label.starts_with('_'))).join(".");
            if !server.destinations.hosts().contains_key(&host) {
                server.worker.report_refusal(host, RefusalReason::UndeclaredDestination).await;
            }
        }
        Some(_) => {}
        None => {
            *reply.rcode_mut() = RCODE::NameError;
            // One lookup sends an A and an AAAA query, and is counted once.
            if let Some(name) = name.filter(|_| question.qtype != QTYPE::TYPE(TYPE::AAAA)) {
                server.worker.report_refusal(name, RefusalReason::UndeclaredDestination).await;
            }
        }
    }
    reply.questions.push(question);
    reply.build_bytes_vec_compressed().ok()
}

async fn resolve_name(server: &Server, name: Option<&str>) -> Option<Ipv4Addr> {
    let name = name?;
    if let Some(&address) = server.destinations.hosts().get(name) {
        return Some(address);
    }
    if !server.resolves_undeclared_names {
        return None;
    }
    let address = {
        let mut names = server.undeclared_names.lock();
        if let Some(address) = names.get_address(name) {
            return Some(address);
        }
        names.assign_address(name.into())
    };
    server.worker.report(ServerMessage::NameAssigned(name.into()), None).await;
    Some(address)
}
