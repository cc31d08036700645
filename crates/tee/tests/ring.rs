//! What the agent reads, and the exactness of the counters across overload and crashes.

mod support;

use std::collections::HashSet;
use std::io::IoSlice;
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::net::{self, AddressFamily, SendFlags, SocketAddrUnix, SocketType};
use shadowtee_capture::{DropReason, Failure, Headers, Outcome, RawOrigin, SessionHash};
use shadowtee_config::DEFAULT_RING_BYTES;
use shadowtee_tee::Direction::{Inbound, Outbound};
use shadowtee_tee::{Cursor, RequestHead, Tee, TeeListener, TeeOptions};
use shadowtee_testing::processes::ChildGuard;
use shadowtee_testing::wait_until;
use support::*;

const SMALL_RING_BYTES: u64 = 64 << 10;
const SMALL_RING_CHUNK_COUNT: usize = 16;

#[test]
fn reads_back_an_interleaved_exchange_without_connection_fields() {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), SMALL_RING_BYTES);
    let headers = [
        (":path", "/a"),
        ("Host", "shop.test"),
        ("X-Customer", "42"),
        ("Connection", "close"),
        ("cookie", "a=1"),
        ("baggage", "shadowtee=forged,k=v"),
        ("cookie", "b=2"),
    ];
    let mut copy = tee.start_copy(Inbound, build_head("/a?b=%20", to_fields(&headers)));
    copy.push_request_body(&[1; 5000]);
    copy.set_response_head(201, to_fields(&[("Set-Cookie", "a"), ("set-cookie", "b")]));
    copy.push_response_body(b"early");
    copy.push_response_trailers(to_fields(&[("grpc-status", "0")]));
    copy.end_response();
    assert!(reader.read_next().is_none(), "published before the request ended");
    copy.push_request_body(&[2; 5000]);
    copy.end_request();

    let capture = reader.read_next().unwrap();
    let (request, response) =
        (&capture.exchange.request, capture.exchange.outcome.response().unwrap());
    assert_eq!(
        [&request.method, &request.authority, &request.target],
        ["POST", "shop.test", "/a?b=%20"]
    );
    let expected_headers = [("x-customer", "42"), ("baggage", "k=v"), ("cookie", "a=1; b=2")];
    assert_eq!(request.headers, Headers::from_iter(expected_headers));
    assert_eq!(request.body, [[1; 5000], [2; 5000]].concat());
    assert_eq!((response.status, &response.body[..]), (201, &b"early"[..]));
    assert_eq!(response.headers, Headers::from_iter([("set-cookie", "a"), ("set-cookie", "b")]));
    assert_eq!(response.trailers, Headers::from_iter([("grpc-status", "0")]));
    let session = SessionHash::from_key(b"42");
    assert!(capture.origin == RawOrigin::Inbound { session, call_slot: session.slot() });
    assert!(capture.started_at <= capture.responded_at);
    assert_eq!(capture.id.0[..8], reader.producer().0);
}

#[test]
fn every_length_around_a_chunk_boundary_survives() {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), SMALL_RING_BYTES);
    for length in 0..4200 {
        let body: Vec<u8> = (0..length).map(|index| (index * 7 + length) as u8).collect();
        copy_exchange(&tee, Inbound, "/", &[], &body);
        let exchange = drain_captures(&mut reader).remove(0).exchange;
        assert_eq!(exchange.request.body, body);
        assert_eq!(exchange.outcome.response().unwrap().body, body);
    }
    assert_eq!(reader.get_fill_ratio(), 0.0);
}

#[test]
fn copies_bodies_of_exactly_the_limit_while_other_copies_are_open() {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), DEFAULT_RING_BYTES);
    let open_copies: Vec<_> =
        (0..1000).map(|_| tee.start_copy(Inbound, build_head("/", to_fields(&[])))).collect();
    let body = vec![7; (8 << 20) + 1];
    // Together these exceed the ring, so each must have returned its chunks.
    for _ in 0..10 {
        let mut copy = tee.start_copy(Inbound, build_head("/upload", to_fields(&[])));
        body.chunks(1 << 20).for_each(|part| copy.push_request_body(part));
        assert!(!copy.is_active());
    }
    copy_exchange(&tee, Inbound, "/", &[], &body[1..]);
    for _ in 0..10 {
        let capture = reader.read_next().unwrap();
        assert!(capture.is_oversized && capture.exchange.request.body.is_empty());
        assert_eq!(capture.exchange.request.target, "/upload");
    }
    assert!(reader.read_next().unwrap().exchange.request.body == body[1..]);
    drop(open_copies);
    assert_eq!(reader.read_counters().inbound.dropped.get(DropReason::Aborted), 1000);
}

#[test]
fn a_body_can_exceed_the_limit_before_the_request_head_is_set() {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), DEFAULT_RING_BYTES);
    let body = vec![7; 10 << 20];
    // Together these exceed the ring, so each must have returned its chunks.
    for part_bytes in [1 << 20, body.len()].repeat(10) {
        let build_upload = || build_head("/upload", to_fields(&[]));
        let mut copy = tee.start_copy_without_head(Inbound, &build_upload());
        body.chunks(part_bytes).for_each(|part| copy.push_request_body(part));
        copy.end_request();
        copy.set_request_head(build_upload());
        assert_eq!(copy.outcome(), Some(shadowtee_tee::CopyOutcome::Published));
        let capture = reader.read_next().unwrap();
        assert!(capture.is_oversized && capture.exchange.request.body.is_empty());
        assert_eq!(capture.exchange.request.target, "/upload");
    }
}

#[test]
fn stalled_exchanges_do_not_keep_others_out_of_the_ring() {
    // Uploads of several chunks, and long polls of one.
    for (stalled_bytes, stalled_count) in [(15_000, 4), (0, SMALL_RING_CHUNK_COUNT)] {
        let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), SMALL_RING_BYTES);
        let start_stalled_copy = |index: usize| {
            let mut copy = tee.start_copy(Inbound, build_head("/stalled", to_fields(&[])));
            copy.push_request_body(&vec![index as u8; stalled_bytes]);
            copy
        };
        let stalled_copies: Vec<_> = (0..stalled_count).map(start_stalled_copy).collect();
        assert!(stalled_copies.iter().all(|copy| copy.is_active()));
        wait_until("the ring has room", || {
            copy_exchange(&tee, Inbound, "/other", &[], &[0xff; 7000]);
            reader.read_next()
        });
        let other_drop_count = reader.read_counters().inbound.dropped.get(DropReason::RingFull);

        // An evicted copy must not write to, or free, chunks that others now use.
        reader.release(reader.cursor());
        copy_exchange(&tee, Inbound, "/other", &[], &[0xff; 7000]);
        for mut copy in stalled_copies {
            copy.end_request();
            copy.set_response_head(204, to_fields(&[]));
            copy.end_response();
        }
        let bodies: Vec<_> =
            drain_captures(&mut reader).into_iter().map(|it| it.exchange.request.body).collect();
        assert_eq!(bodies[0], [0xff; 7000][..]);
        assert_eq!(bodies.len() - 1, stalled_count * 3 / 4);
        assert!(bodies[1..].iter().all(|body| body.iter().all(|&byte| byte == body[0])));
        let drop_count = reader.read_counters().inbound.dropped.get(DropReason::RingFull);
        assert_eq!(drop_count - other_drop_count, stalled_count as u64 / 4);
        (0..100).for_each(|_| drop(copy_exchange(&tee, Inbound, "/", &[], b"")));
        assert_eq!(drain_captures(&mut reader).len(), SMALL_RING_CHUNK_COUNT);
    }
}

#[test]
fn evictions_that_race_with_writers_corrupt_no_copy_and_lose_no_chunk() {
    const RING_CHUNK_COUNT: usize = 64;
    const COPIES_PER_THREAD: usize = 15;
    let (tee, mut reader) =
        TestAgent::start().start_tee(&build_config(), 4096 * RING_CHUNK_COUNT as u64);
    let run = |byte: u8| {
        let start = |_| tee.start_copy(Inbound, build_head("/", to_fields(&[])));
        let mut copies: Vec<_> = (0..COPIES_PER_THREAD).map(start).collect();
        for _ in 0..300 {
            copies.iter_mut().for_each(|copy| copy.push_request_body(&[byte]));
            thread::sleep(Duration::from_millis(3));
        }
        copies
    };
    let copies: Vec<_> = thread::scope(|scope| {
        let threads = [0, 1, 2, 3].map(|byte| scope.spawn(move || run(byte)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    wait_until("an eviction", || {
        let probes: Vec<_> =
            (0..5).map(|_| tee.start_copy(Inbound, build_head("/", to_fields(&[])))).collect();
        probes.iter().all(|probe| probe.is_active()).then_some(())
    });
    for mut copy in copies {
        copy.end_request();
        copy.fail(Failure::Reset);
    }
    let captures = drain_captures(&mut reader);
    assert!((1..4 * COPIES_PER_THREAD).contains(&captures.len()), "{}", captures.len());
    for body in captures.into_iter().map(|capture| capture.exchange.request.body) {
        assert_eq!(body, vec![body[0]; 300]);
    }
    (0..100).for_each(|_| drop(copy_exchange(&tee, Inbound, "/", &[], b"")));
    assert_eq!(drain_captures(&mut reader).len(), RING_CHUNK_COUNT);
}

#[test]
fn a_slow_body_moves_the_stamp_toward_the_end_of_the_exchange() {
    const MAX_AGE: Duration = Duration::from_millis(10);
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), SMALL_RING_BYTES);
    reader.set_max_stamp_age(MAX_AGE);
    let mut copy = tee.start_copy(Outbound, build_head("/", to_fields(&[])));
    copy.end_request();
    copy.set_response_head(200, to_fields(&[]));
    thread::sleep(MAX_AGE * 5);
    let earliest_end = shadowtee_tee::read_monotonic_clock().0;
    copy.fail(Failure::Reset);
    let end_times = earliest_end..=shadowtee_tee::read_monotonic_clock().0;
    let capture = reader.read_next().unwrap();
    assert!(end_times.contains(&(capture.responded_at.0 + MAX_AGE.as_nanos() as u64)));
    let Outcome::Partial(partial) = capture.exchange.outcome else { panic!("it is not partial") };
    assert!(partial.body_duration <= MAX_AGE);
}

#[test]
fn a_slow_body_of_a_call_has_its_interval_although_the_stamp_moves() {
    const BODY_DURATION: Duration = Duration::from_millis(110);
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), SMALL_RING_BYTES);
    reader.set_max_stamp_age(Duration::ZERO);
    let mut copy = tee.start_copy(Outbound, build_head("/", to_fields(&[])));
    copy.end_request();
    copy.set_response_head(200, to_fields(&[]));
    thread::sleep(BODY_DURATION);
    copy.end_response();
    let interval = reader.read_next().unwrap().body_interval.unwrap();
    assert!(interval.end - interval.start >= BODY_DURATION);
}

#[test]
fn a_pause_in_the_body_of_a_call_has_its_position() {
    const PAUSE: Duration = Duration::from_millis(110);
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), SMALL_RING_BYTES);
    let mut copy = tee.start_copy(Outbound, build_head("/", to_fields(&[])));
    copy.end_request();
    copy.set_response_head(200, to_fields(&[]));
    let started_at = std::time::Instant::now();
    copy.push_response_body(b"a");
    thread::sleep(PAUSE);
    copy.push_response_body(b"bcd");
    copy.end_response();
    let (elapsed, capture) = (started_at.elapsed(), reader.read_next().unwrap());
    let pause = capture.body_pause.unwrap();
    assert!(pause.duration >= PAUSE, "{pause:?}");
    // A descheduled thread can make another pause longer.
    assert!(pause.position == 250 || pause.duration > elapsed || elapsed >= 2 * PAUSE, "{pause:?}");
    assert_eq!(capture.exchange.outcome.response().unwrap().headers.iter().count(), 0);
}

#[test]
fn concurrent_threads_lose_no_count_and_no_chunk() {
    const THREAD_COUNT: u8 = 8;
    const COPY_COUNT: usize = 20_000;
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), SMALL_RING_BYTES);
    let mut ids = HashSet::new();
    thread::scope(|scope| {
        let run = |byte: u8| {
            for index in 0..COPY_COUNT {
                let body = vec![byte; index * 37 % 5000];
                copy_exchange(&tee, Inbound, &format!("{byte}-{}", body.len()), &[], &body);
                thread::yield_now();
            }
        };
        let threads: Vec<_> =
            (0..THREAD_COUNT).map(|byte| scope.spawn(move || run(byte))).collect();
        let mut is_running = true;
        while is_running {
            is_running = !threads.iter().all(|thread| thread.is_finished());
            for capture in drain_captures(&mut reader) {
                let request = capture.exchange.request;
                let (byte, length) = request.target.split_once('-').unwrap();
                assert!(request.body == vec![byte.parse::<u8>().unwrap(); length.parse().unwrap()]);
                assert!(ids.insert(capture.id));
            }
        }
    });
    let counters = reader.read_counters().inbound;
    assert_eq!(counters.copied, u64::from(THREAD_COUNT) * COPY_COUNT as u64);
    assert_eq!(counters.read, ids.len() as u64);
    assert_eq!(counters.copied, counters.read + counters.dropped.get(DropReason::RingFull));
    (0..100).for_each(|_| drop(copy_exchange(&tee, Inbound, "/", &[], b"")));
    assert_eq!(reader.get_fill_ratio(), 1.0);
    assert_eq!(drain_captures(&mut reader).len(), SMALL_RING_CHUNK_COUNT);
}

#[test]
fn a_restarted_agent_resumes_at_its_committed_cursor() {
    let mut agent = TestAgent::start();
    let (tee, mut reader) = agent.start_tee(&build_config(), SMALL_RING_BYTES);
    for target in ["/committed", "/read", "/unread"] {
        copy_exchange(&tee, Inbound, target, &[], b"");
    }
    reader.read_next().unwrap();
    reader.map_agent_region().unwrap()[..40].copy_from_slice(&reader.cursor().to_bytes());
    reader.read_next().unwrap();
    let producer = reader.producer();
    drop((reader, agent.listener));
    copy_exchange(&tee, Inbound, "/without-agent", &[], b"");

    // Another test's child process may hold the old socket between its fork and its exec.
    agent.listener = wait_until("the socket", || TeeListener::bind(&agent.socket).ok());
    let mut reader = agent.accept(&build_config());
    assert_eq!(reader.producer(), producer);
    let region = reader.map_agent_region().unwrap();
    reader.seek(Cursor::from_bytes(region[..40].try_into().unwrap()));
    let targets: Vec<_> =
        drain_captures(&mut reader).into_iter().map(|each| each.exchange.request.target).collect();
    assert_eq!(targets, ["/read", "/unread", "/without-agent"]);
    let counters = reader.read_counters().inbound;
    assert_eq!((counters.copied, counters.read), (4, 4));
}

#[test]
fn counters_reconcile_after_the_tee_process_is_killed() {
    const SOCKET_VARIABLE: &str = "SHADOWTEE_TEST_AGENT_SOCKET";
    if let Some(socket) = std::env::var_os(SOCKET_VARIABLE) {
        let tee =
            Tee::start(TeeOptions { ring_bytes: 1 << 20, ..TeeOptions::new("child", socket) })
                .unwrap();
        wait_until("a lease", || tee.is_ready().then_some(()));
        let _open_copy = tee.start_copy(Inbound, build_head("/", to_fields(&[])));
        let run = || loop {
            copy_exchange(&tee, Inbound, "/", &[], &[1; 3000]);
        };
        thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(run))));
    }
    for _ in 0..10 {
        let mut agent = TestAgent::start();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("counters_reconcile_after").env(SOCKET_VARIABLE, &agent.socket);
        let child = ChildGuard(command.stdout(std::process::Stdio::null()).spawn().unwrap());
        let mut reader = agent.accept(&build_config());
        let mut read_count = 0;
        wait_until("captures", || {
            read_count += drain_captures(&mut reader).len();
            (read_count > 300).then_some(())
        });
        assert!(!reader.poll_exit());
        drop(child);
        wait_until("the exit", || reader.poll_exit().then_some(()));
        read_count += drain_captures(&mut reader).len();
        assert!(reader.is_finished());
        let counters = reader.read_counters().inbound;
        assert_eq!(counters.read, read_count as u64);
        // The open copy, and at most one for each thread.
        assert!((1..=4).contains(&counters.dropped.get(DropReason::Aborted)), "{counters:?}");
        assert_eq!(counters.copied, counters.read + counters.dropped.total());
    }
}

#[test]
fn a_panic_or_an_undecodable_request_costs_one_copy() {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), SMALL_RING_BYTES);
    let panicking = || to_fields(&[("a", "b")]).inspect(|_| panic!("planted"));
    assert!(!tee.start_copy(Inbound, build_head("/", panicking())).is_active());
    tee.start_copy(Inbound, build_head("/", to_fields(&[]))).set_response_head(200, panicking());
    let mut copy = tee
        .start_copy(Inbound, RequestHead { target: b"/\xff", ..build_head("/", to_fields(&[])) });
    copy.end_request();
    copy.fail(Failure::Reset);
    copy_exchange(&tee, Inbound, "/", &[], b"");
    assert_eq!(drain_captures(&mut reader).len(), 1);
    let counters = reader.read_counters().inbound;
    let dropped: Vec<_> = counters.dropped.iter().collect();
    assert_eq!(
        (counters.copied, dropped),
        (4, vec![(DropReason::TeePanic, 2), (DropReason::Undecodable, 1)])
    );
}

#[test]
fn a_failure_is_saved_only_if_replaying_it_is_faithful() {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), SMALL_RING_BYTES);
    let cases = [
        (Inbound, Some(Failure::Timeout), Some(Failure::Timeout)),
        (Inbound, Some(Failure::ConnectFailed), None),
        (Inbound, None, None),
        (Outbound, Some(Failure::ConnectFailed), Some(Failure::ConnectFailed)),
        (Outbound, None, Some(Failure::Timeout)),
    ];
    for (direction, failure, expected) in cases {
        let mut copy = tee.start_copy(direction, build_head("/", to_fields(&[])));
        copy.end_request();
        match failure {
            Some(failure) => copy.fail(failure),
            None => copy.cancel(),
        }
        let outcome = reader.read_next().map(|capture| capture.exchange.outcome);
        assert_eq!(outcome, expected.map(Outcome::Failure), "{direction:?} {failure:?}");
    }
}

#[test]
fn the_agent_skips_a_tee_of_another_layout_version() {
    let mut agent = TestAgent::start();
    let socket = net::socket(AddressFamily::UNIX, SocketType::SEQPACKET, None).unwrap();
    net::connect(&socket, &SocketAddrUnix::new(&agent.socket).unwrap()).unwrap();
    let message = [IoSlice::new(&[99, 0, 0, 0, 1, 0, 0, 0])];
    net::sendmsg(&socket, &message, &mut Default::default(), SendFlags::empty()).unwrap();
    assert!(agent.listener.accept().unwrap().is_none());
    assert_eq!(agent.start_tee(&build_config(), SMALL_RING_BYTES).1.name(), "test");
}

#[test]
fn a_socket_path_may_be_long_but_has_one_agent() {
    let mut agent = TestAgent::start();
    agent.socket = agent.directory.path().join("d".repeat(200)).join("tee.sock");
    agent.listener = TeeListener::bind(&agent.socket).unwrap();
    let error = TeeListener::bind(&agent.socket).err().unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse);
    assert!(agent.start_tee(&build_config(), SMALL_RING_BYTES).0.is_ready());
}
