//! Real gateway processes in front of an upstream in this process.

use std::net::SocketAddr;

use shadowtee_testing::{allocate_address, wait_until_ok};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::Cluster;
use crate::traffic::build_cookie;

/// Reads a message that has no body.
async fn read_head(stream: &mut TcpStream) -> std::io::Result<Vec<u8>> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        if stream.read_buf(&mut head).await? == 0 {
            return Err(std::io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(head)
}

/// Starts an upstream, and returns the sections of `gateway-1` and `gateway-2`.
pub async fn configure_gateways() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let upstream = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                while read_head(&mut stream).await.is_ok() {
                    let _ = stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await;
                }
            });
        }
    });
    let build_section = |number| {
        format!(
            "[gateway.gateway-{number}]\nlisten = '{}'\nupstream = 'http://{upstream}'\n\
             agent = 'agent-{number}'\nproxy.thread_count = 1\n",
            allocate_address()
        )
    };
    [1, 2].map(build_section).concat()
}

pub struct Connection(TcpStream);

impl Connection {
    pub async fn open(address: SocketAddr) -> Self {
        Self(
            wait_until_ok(async || {
                TcpStream::connect(address).await.map_err(|error| error.to_string())
            })
            .await,
        )
    }

    pub async fn send_request(&mut self, number: u64) -> std::io::Result<()> {
        let cookie = build_cookie(number);
        let request = format!(
            "POST /orders/{number} HTTP/1.1\r\nhost: shop.test\r\ncookie: {cookie}\r\n\
             content-length: 0\r\n\r\n"
        );
        self.0.write_all(request.as_bytes()).await?;
        assert!(read_head(&mut self.0).await?.starts_with(b"HTTP/1.1 204"));
        Ok(())
    }
}

/// Starts `gateway-NUMBER` and its agent, waits until it copies, and returns its address.
pub async fn start_gateway(cluster: &mut Cluster, number: u32) -> SocketAddr {
    let (gateway, agent) = (format!("gateway-{number}"), format!("agent-{number}"));
    cluster.spawn(&agent);
    cluster.spawn(&gateway);
    wait_until_ok(async || {
        let status = cluster.get_status().await;
        let mut agents = status.agents.iter().map(|agent| &agent.heartbeat);
        let is_copying = agents.any(|found| found.name == agent && found.tee_count == 1);
        is_copying.then_some(()).ok_or(format!("{status:?}"))
    })
    .await;
    cluster.config.gateways[&gateway].listen
}
