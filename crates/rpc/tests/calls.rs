//! Clients and servers on loopback sockets.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use shadowtee_rpc::*;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

const TIMEOUT: Duration = Duration::from_secs(60);
const ECHO: Method<WithPayloads<u32>, WithPayloads<u32>> = Method::new("test.echo", &[Role::Agent]);
const COUNT: Method<(), usize> = Method::new("test.count", &[Role::Agent, Role::Worker]);

fn create_credentials() -> TempDir {
    let directory = TempDir::new().unwrap();
    write_credentials_directory(directory.path()).unwrap();
    directory
}

async fn start_server(credentials: Option<&Path>, router: Router) -> Server {
    Transport::new(Role::Log, credentials).unwrap().bind("127.0.0.1:0").await.unwrap().serve(router)
}

fn create_client(role: Role, credentials: Option<&Path>, server: &Server) -> Client {
    Transport::new(role, credentials)
        .unwrap()
        .get_client(Role::Log, &server.local_address().to_string())
}

/// Serves [`COUNT`] with `answer`, and returns the number of calls so far.
fn build_counting_router(
    answer: impl Fn(usize) -> Result<usize, Status> + Send + Sync + 'static,
) -> (Router, Arc<AtomicUsize>) {
    let (mut router, call_count) = (Router::new(), Arc::new(AtomicUsize::new(0)));
    router.add_with_state(COUNT, &call_count, move |call_count, ()| {
        std::future::ready(answer(call_count.fetch_add(1, Ordering::SeqCst)))
    });
    router.add(ECHO, |request, _| async { Ok(request) });
    (router, call_count)
}

async fn get_call_error(client: &Client) -> String {
    let error = client.call(COUNT, &(), TIMEOUT).await.unwrap_err();
    assert!(!error.may_have_executed(), "{error}");
    error.to_string()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_of_every_size_get_their_own_responses() {
    let directory = create_credentials();
    for credentials in [None, Some(directory.path())] {
        let server = start_server(credentials, build_counting_router(Ok).0).await;
        let client = create_client(Role::Agent, credentials, &server);
        let lengths = (0..200).map(|it| it * it).chain([20 << 20, MAX_MESSAGE_BYTES - 100]);
        join_all(lengths.zip(0..).map(async |(length, header)| {
            let payloads = vec![vec![header as u8; length].into(), Bytes::new(), "end".into()];
            let request = WithPayloads { header, payloads };
            assert!(client.call(ECHO, &request, TIMEOUT).await.unwrap() == request);
        }))
        .await;

        let request = WithPayloads { header: 0, payloads: vec![vec![0; MAX_MESSAGE_BYTES].into()] };
        let error = client.call(ECHO, &request, TIMEOUT).await.unwrap_err();
        assert!(matches!(error, CallError::InvalidRequest { .. }), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_are_dispatched_in_order() {
    let server = start_server(None, build_counting_router(Ok).0).await;
    let (client, mut calls) = (create_client(Role::Agent, None, &server), Vec::new());
    for _ in 0..5000 {
        calls.push(client.start_call(COUNT, &(), TIMEOUT).await.unwrap());
    }
    for (index, call) in calls.into_iter().enumerate() {
        assert_eq!(call.receive_response().await.unwrap(), index);
    }
}

#[tokio::test]
async fn server_stops_reading_at_its_byte_limit_and_resumes() {
    let (mut router, gate) = (Router::new(), Arc::new(Semaphore::new(0)));
    let started_count = Arc::new(AtomicUsize::new(0));
    router.add_with_state(
        ECHO,
        &(gate.clone(), started_count.clone()),
        |(gate, count), _| async move {
            count.fetch_add(1, Ordering::SeqCst);
            let _ = gate.acquire().await;
            Ok(WithPayloads::default())
        },
    );
    let server = start_server(None, router).await;
    let (client, mut calls) = (create_client(Role::Agent, None, &server), Vec::new());
    let request = WithPayloads { header: 0, payloads: vec![vec![0; 4 << 20].into()] };
    while let Ok(call) =
        tokio::time::timeout(Duration::from_secs(1), client.start_call(ECHO, &request, TIMEOUT))
            .await
    {
        calls.push(call.unwrap());
        assert!(calls.len() < 40, "the queues are unbounded");
    }
    assert!(started_count.load(Ordering::SeqCst) <= MAX_MESSAGE_BYTES / (4 << 20));
    gate.close();
    for call in calls {
        call.receive_response().await.unwrap();
    }
}

#[tokio::test]
async fn methods_check_the_role() {
    let directory = create_credentials();
    let server = start_server(Some(directory.path()), build_counting_router(Ok).0).await;
    let worker = create_client(Role::Worker, Some(directory.path()), &server);
    assert_eq!(worker.call(COUNT, &(), TIMEOUT).await.unwrap(), 0);
    let error = worker.call(ECHO, &WithPayloads::default(), TIMEOUT).await.unwrap_err();
    assert_eq!(error.to_string(), "permission denied: the role worker may not call test.echo");
}

#[tokio::test]
async fn certificate_must_prove_the_claimed_role_in_this_cluster() {
    let (directory, other_directory) = (create_credentials(), create_credentials());
    let (router, call_count) = build_counting_router(Ok);
    let server = start_server(Some(directory.path()), router).await;
    let address = server.local_address().to_string();
    assert!(
        get_call_error(&create_client(Role::Agent, None, &server))
            .await
            .contains("only the peer has credentials")
    );

    // A client that trusts this server, with a certificate from another cluster.
    std::fs::copy(directory.path().join("ca.pem"), other_directory.path().join("ca.pem")).unwrap();
    get_call_error(&create_client(Role::Agent, Some(other_directory.path()), &server)).await;

    let load_as = |role, certificate_role| {
        let credentials = Credentials::load(directory.path(), certificate_role).unwrap();
        Transport::with_network(role, Some(credentials), Arc::new(TcpNetwork))
    };
    get_call_error(&load_as(Role::Worker, Role::Admin).get_client(Role::Log, &address)).await;
    let message =
        get_call_error(&load_as(Role::Agent, Role::Agent).get_client(Role::Controller, &address))
            .await;
    assert!(message.contains("the peer has the role log, expected controller"), "{message}");
    assert_eq!(call_count.load(Ordering::SeqCst), 0);

    let listener = load_as(Role::Log, Role::Agent).bind("127.0.0.1:0").await.unwrap();
    let server = listener.serve(build_counting_router(Ok).0);
    let message =
        get_call_error(&create_client(Role::Agent, Some(directory.path()), &server)).await;
    assert!(message.contains("invalid peer certificate"), "{message}");
}

#[tokio::test]
async fn an_authority_is_replaced_one_node_at_a_time() {
    let directories = [create_credentials(), create_credentials()];
    let [old_path, new_path] = directories.each_ref().map(|directory| directory.path());
    let [old_authority, new_authority] =
        [old_path, new_path].map(|path| std::fs::read_to_string(path.join("ca.pem")).unwrap());
    for path in [old_path, new_path] {
        std::fs::write(path.join("ca.pem"), format!("{old_authority}{new_authority}")).unwrap();
    }
    for (server_path, client_path) in [(old_path, new_path), (new_path, old_path)] {
        let server = start_server(Some(server_path), build_counting_router(Ok).0).await;
        let client = create_client(Role::Agent, Some(client_path), &server);
        client.call(COUNT, &(), TIMEOUT).await.unwrap();
    }
    std::fs::write(new_path.join("ca.pem"), new_authority).unwrap();
    let server = start_server(Some(new_path), build_counting_router(Ok).0).await;
    get_call_error(&create_client(Role::Agent, Some(old_path), &server)).await;
}

#[test]
fn credentials_are_private_never_overwritten_and_tolerate_editors() {
    let directory = create_credentials();
    let path = directory.path().join("agent.pem");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let text = std::fs::read_to_string(&path).unwrap();
    assert!(write_credentials_directory(directory.path()).is_err());
    assert_eq!(std::fs::read_to_string(&path).unwrap(), text);

    std::fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    Credentials::load(directory.path(), Role::Agent).unwrap();
    std::fs::rename(&path, directory.path().join("admin.pem")).unwrap();
    let get_error = |role| Credentials::load(directory.path(), role).err().unwrap().to_string();
    assert!(
        get_error(Role::Admin).contains("admin.pem: the certificate is not for the role admin")
    );
    assert!(get_error(Role::Agent).contains("agent.pem"));
}

#[tokio::test]
async fn a_server_of_an_earlier_release_is_refused() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            _ = stream.write_all(&[&b"STRP\x01\0"[..], &[Role::Log as u8, 0]].concat()).await;
            _ = stream.read_to_end(&mut Vec::new()).await;
        }
    });
    let client = Transport::new(Role::Admin, None).unwrap().get_client(Role::Log, &address);
    let error = get_call_error(&client).await;
    assert!(error.contains("another release (protocol version 1,"), "{error}");
}

#[tokio::test]
async fn only_loopback_is_bound_without_credentials() {
    for address in ["0.0.0.0:0", "[::]:0"] {
        let result = Transport::new(Role::Log, None).unwrap().bind(address).await;
        assert!(matches!(result, Err(BindError::NotLoopback { .. })));
    }
}

#[tokio::test]
async fn invalid_input_closes_only_its_own_connection() {
    let server = start_server(None, build_counting_router(Ok).0).await;
    let oversized_frame = [&b"STRP\x01\0\0\0"[..], &[0xff; 16]].concat();
    for input in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"STRP\x63\0\0\0", &oversized_frame] {
        let mut stream = TcpStream::connect(server.local_address()).await.unwrap();
        stream.write_all(input).await.unwrap();
        let _ = tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut Vec::new())).await.unwrap();
    }
    let client = create_client(Role::Agent, None, &server);
    for name in ["test.absent", "test.count"] {
        let error = client.call(Method::<u8, ()>::new(name, &[]), &1, TIMEOUT).await.unwrap_err();
        assert!(matches!(error, CallError::Status(Status::Rejected(_))), "{error}");
    }
    assert_eq!(client.call(COUNT, &(), TIMEOUT).await.unwrap(), 0);
}

#[tokio::test]
async fn timeouts_and_lost_connections_are_unknown_outcomes() {
    let (mut router, started) = (Router::new(), Arc::new(Semaphore::new(0)));
    router.add_with_state(COUNT, &started, |started, ()| {
        started.add_permits(1);
        std::future::pending()
    });
    let server = start_server(None, router).await;
    let client = create_client(Role::Agent, None, &server);
    let call = client.start_call(COUNT, &(), TIMEOUT).await.unwrap();
    started.acquire().await.unwrap().forget();
    let error = client.call(COUNT, &(), Duration::from_millis(20)).await.unwrap_err();
    assert!(matches!(error, CallError::Timeout { .. }) && error.may_have_executed(), "{error}");
    server.shutdown().await;
    let error = call.receive_response().await.unwrap_err();
    assert!(
        matches!(error, CallError::ConnectionLost { .. }) && error.may_have_executed(),
        "{error}"
    );
}

#[tokio::test]
async fn leader_client_escapes_stale_redirects_and_repeats_only_idempotent_calls() {
    let answer =
        |index| if index < 2 { Err(Status::OutcomeUnknown("deposed".into())) } else { Ok(index) };
    let (router, call_count) = build_counting_router(answer);
    let leader = start_server(None, router).await;
    let failed =
        start_server(None, build_counting_router(|_| Err(Status::Unavailable("down".into()))).0)
            .await;
    let leader_address = Some(failed.local_address().to_string());
    let redirect = move |_| Err(Status::NotLeader { leader_address: leader_address.clone() });
    let stale = start_server(None, build_counting_router(redirect).0).await;

    let transport = Transport::new(Role::Agent, None).unwrap();
    let addresses = [&failed, &stale, &leader].map(|server| server.local_address().to_string());
    let client = LeaderClient::new(&transport, Role::Log, addresses).with_attempt_timeout(TIMEOUT);
    assert!(client.call(COUNT, &(), TIMEOUT).await.unwrap_err().may_have_executed());
    assert_eq!(call_count.load(Ordering::SeqCst), 1);
    assert_eq!(client.call(COUNT.idempotent(), &(), TIMEOUT).await.unwrap(), 2);
}

#[tokio::test]
async fn silence_timeout_does_not_resend_to_a_slow_server() {
    let (mut router, call_count) = (Router::new(), Arc::new(AtomicUsize::new(0)));
    router.add_with_state(COUNT, &call_count, |call_count, ()| async move {
        let index = call_count.fetch_add(1, Ordering::SeqCst);
        tokio::time::sleep(Duration::from_secs(5)).await;
        Ok(index)
    });
    let server = start_server(None, router).await;
    let transport = Transport::new(Role::Agent, None).unwrap();
    let client = LeaderClient::new(&transport, Role::Log, [server.local_address().to_string()]);
    let client = client.with_silence_timeout(Duration::from_secs(4));
    assert_eq!(client.call(COUNT.idempotent(), &(), TIMEOUT).await.unwrap(), 0);
}

#[tokio::test]
async fn a_server_that_is_already_silent_gets_no_further_request() {
    let server = start_server(None, build_counting_router(Ok).0).await;
    let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let transport = Transport::new(Role::Agent, None).unwrap();
    let client =
        LeaderClient::new(&transport, Role::Log, [relay.local_addr().unwrap().to_string()]);
    let mut upstream = TcpStream::connect(server.local_address()).await.unwrap();
    let mut downstream = None;
    let forward = async {
        let stream = downstream.insert(relay.accept().await.unwrap().0);
        tokio::io::copy_bidirectional(stream, &mut upstream).await
    };
    tokio::select! {
        result = forward => panic!("the relay ended: {result:?}"),
        result = client.call(COUNT, &(), TIMEOUT) => assert_eq!(result.unwrap(), 0),
    }
    // The connection stays open, and nothing is forwarded any more.
    let client = client.with_silence_timeout(Duration::from_millis(600));
    tokio::time::sleep(Duration::from_millis(600)).await;
    let error = client.call_once(COUNT, &(), TIMEOUT).await.unwrap_err();
    assert!(error.is_transient() && !error.may_have_executed(), "{error}");
}

/// S8 in `journal/open-bugs.md`.
#[test]
#[should_panic(expected = "ca.pem is valid until the year 4096")]
fn a_certificate_expires() {
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;

    let directory = tempfile::tempdir().unwrap();
    let credentials_directory = directory.path().join("credentials");
    shadowtee_rpc::write_credentials_directory(&credentials_directory).unwrap();
    let certificate = CertificateDer::from_pem_file(credentials_directory.join("ca.pem")).unwrap();
    let never_expires = String::from_utf8_lossy(&certificate).contains("40960101000000Z");
    assert!(!never_expires, "ca.pem is valid until the year 4096");
}
