//! Many readers of one slow leader, on an in-memory network and a virtual clock.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use shadowtee_capture::{SlotRange, Timestamp};
use shadowtee_rpc::{Acceptor, Network, Role, Router, Server, Stream, Transport};
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep, timeout};

use super::client::parse_config;
use crate::protocol::{self, PageHeader, RecordPage};
use crate::{LogClient, TimeRange};

const ADDRESS: &str = "127.0.0.1:1";
const STEP_DURATION: Duration = Duration::from_millis(100);

struct MemoryNetwork(mpsc::Sender<Box<dyn Stream>>);
struct MemoryAcceptor(Mutex<mpsc::Receiver<Box<dyn Stream>>>);

impl Network for MemoryNetwork {
    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        let (client, server) = tokio::io::duplex(1 << 16);
        self.0.try_send(Box::new(server)).unwrap();
        Box::pin(async { Ok(Box::new(client) as Box<dyn Stream>) })
    }
}

impl Acceptor for MemoryAcceptor {
    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, SocketAddr)>> {
        Box::pin(async {
            Ok((self.0.lock().await.recv().await.unwrap(), ADDRESS.parse().unwrap()))
        })
    }
}

/// Starts a leader whose reads take turns for `step_count` steps each, as they do at its read cache.
/// Returns its client and the number of reads that it has begun.
fn start_leader(step_count: usize) -> (Server, LogClient, Arc<AtomicUsize>) {
    let (read_count, disk) = (Arc::new(AtomicUsize::new(0)), Arc::new(Mutex::new(())));
    let mut router = Router::new();
    let state = (read_count.clone(), disk);
    router.add_with_state(
        protocol::READ,
        &state,
        move |(read_count, disk), (_, request)| async move {
            read_count.fetch_add(1, Ordering::Relaxed);
            for _ in 0..step_count {
                let _guard = disk.lock().await;
                sleep(STEP_DURATION).await;
            }
            let through = Timestamp(request.range.after.0 + 1);
            let (headers, session_gaps, shard_gaps, purged_through) = Default::default();
            let (closed, now) = (through, through);
            let header = PageHeader {
                headers,
                session_gaps,
                shard_gaps,
                through,
                closed,
                now,
                purged_through,
            };
            Ok(RecordPage { header, payloads: Vec::new() })
        },
    );
    let (sender, receiver) = mpsc::channel(1);
    let network = Arc::new(MemoryNetwork(sender));
    let acceptor = Box::new(MemoryAcceptor(receiver.into()));
    let transport = Transport::with_network(Role::Log, None, network.clone());
    let server = transport.wrap_acceptor(acceptor, ADDRESS.parse().unwrap()).serve(router);
    let config = parse_config(&format!("cluster.shard_count = 1\nlog.log-1.address = '{ADDRESS}'"));
    let client = LogClient::new(&Transport::with_network(Role::Worker, None, network), &config);
    (server, client, read_count)
}

#[tokio::test(start_paused = true)]
async fn readers_of_a_slow_leader_stop_repeating_their_reads() {
    const READER_COUNT: u16 = 24;
    const PAGE_COUNT: usize = 10;
    // One page for every reader takes 12 s, which is above the client's timeout.
    let (_server, client, read_count) = start_leader(5);
    let readers = SlotRange::ALL.split(READER_COUNT).map(async |slots| {
        let mut reader = client.create_reader(slots, TimeRange::ALL);
        for _ in 0..PAGE_COUNT {
            while let Err(error) = reader.read_chunk().await {
                assert!(error.is_transient(), "{error}");
            }
        }
    });
    timeout(Duration::from_secs(150), join_all(readers)).await.expect("the reads took over 150 s");
    let max_read_count = usize::from(READER_COUNT) * (PAGE_COUNT + 1);
    assert!(read_count.load(Ordering::Relaxed) <= max_read_count, "{read_count:?} reads");
}

#[tokio::test(start_paused = true)]
async fn the_first_read_of_a_leader_that_never_answers_fails_at_the_timeout() {
    let ((_server, client, _), start) = (start_leader(usize::MAX), Instant::now());
    let result = client.create_reader(SlotRange::ALL, TimeRange::ALL).read_chunk().await;
    assert!(result.unwrap_err().is_transient());
    assert_eq!(start.elapsed().as_secs(), 10);
}
