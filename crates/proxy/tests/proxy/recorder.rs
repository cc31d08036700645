//! The recorder, by base URL and as a forward proxy, and TLS on both sides.

use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use shadowtee_capture::{
    CallContext, CaptureId, Failure, IneligibleReason, Outcome, RawOrigin, Scheme, Slot,
};
use shadowtee_config::{ForwardProxyConfig, KeyPairFiles};
use shadowtee_proxy::{Mode, Proxy, ProxyOptions, StartError};
use shadowtee_testing::{allocate_address, assert_contains};

use crate::harness::*;
use crate::support::wire::{PARTIAL_RESPONSE, Upstream, Wire};
use crate::support::{assert_partial_response, wait_for_capture};

fn build_recorder(url: &str) -> ProxyOptions {
    build_options(Mode::Recorder(url.parse().unwrap()))
}

/// Writes a CA and a certificate for 127.0.0.1, as an editor on Windows would save them.
pub fn write_certificates(directory: &Path, name: &str) -> [KeyPairFiles; 2] {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let leaf =
        CertificateParams::new(["127.0.0.1".into()]).unwrap().signed_by(&key, &authority).unwrap();
    let write = |suffix: &str, pem: String| {
        let path = directory.join(format!("{name}-{suffix}"));
        std::fs::write(&path, format!("\u{feff}{}", pem.replace('\n', "\r\n"))).unwrap();
        path
    };
    [("ca", authority.pem(), authority.key()), ("leaf", leaf.pem(), &key)].map(
        |(kind, pem, key)| KeyPairFiles {
            certificate_file: write(&format!("{kind}.pem"), pem),
            key_file: write(&format!("{kind}.key"), key.serialize_pem()),
        },
    )
}

/// Starts a provider that speaks TLS: a gateway in front of `upstream`.
pub fn start_tls_provider(upstream: &Upstream, files: KeyPairFiles) -> RunningProxy {
    let mut options = build_gateway(&upstream.url());
    options.config.tls = Some(files);
    RunningProxy::start(options)
}

/// Opens a tunnel to `provider`, and starts TLS in it that trusts only `authority`.
fn open_tunnel(
    recorder: &RunningProxy,
    provider: &RunningProxy,
    authority: &KeyPairFiles,
) -> Wire<StreamOwned<ClientConnection, TcpStream>> {
    let mut client = recorder.connect();
    client
        .send(&format!("CONNECT {} HTTP/1.1\r\n\r\n", provider.address))
        .expect("HTTP/1.1 200 OK\r\n\r\n");
    start_tls(client, provider, authority, &[])
}

/// Starts TLS on `client`, expecting the certificate of `server` and offering `protocols` in ALPN.
pub fn start_tls(
    client: Wire,
    server: &RunningProxy,
    authority: &KeyPairFiles,
    protocols: &[&str],
) -> Wire<StreamOwned<ClientConnection, TcpStream>> {
    let mut roots = RootCertStore::empty();
    let pem = std::fs::read(&authority.certificate_file).unwrap();
    roots.add(CertificateDer::from_pem_slice(&pem["\u{feff}".len()..]).unwrap()).unwrap();
    #[allow(deprecated, reason = "deprecated only for lacking post-quantum key exchange")]
    let builder =
        ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()));
    let mut config = builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = protocols.iter().map(|&protocol| protocol.into()).collect();
    let connection = ClientConnection::new(config.into(), ServerName::from(server.address.ip()));
    Wire(StreamOwned::new(connection.unwrap(), client.0))
}

#[test]
fn a_call_by_base_url_is_recorded_as_addressed_and_forwarded_without_its_context() {
    let upstream = Upstream::bind();
    let (recorder, mut reader) =
        RunningProxy::start_with_tee(build_recorder(&format!("{}/v1/", upstream.url())));
    let context = CallContext { parent: CaptureId([3; 16]), slot: Slot::from_hash(5) };
    let request =
        format!("GET /rates HTTP/1.1\r\nHost: recorder:81\r\nBaggage: a=1,{context}\r\n\r\n");
    let (mut client, mut server) = recorder.open(&upstream, &request);
    server
        .expect(&format!(
            "GET /v1/rates HTTP/1.1\r\nHost: {}\r\nbaggage: a=1\r\n\r\n",
            upstream.address
        ))
        .send(OK);
    client.expect(OK);
    let capture = reader.read_next().unwrap();
    assert!(capture.origin == RawOrigin::Call(context));
    assert_eq!(
        [capture.exchange.request.authority, capture.exchange.request.target],
        ["recorder:81", "/rates"]
    );

    // Even a GET on a pooled connection is not repeated, and no response is invented.
    client.send(GET);
    server.read_head();
    drop(server);
    assert_eq!(client.read_to_close(), "");
    assert!(upstream.listener.accept().is_err());
    assert_eq!(reader.read_next().unwrap().exchange.outcome, Outcome::Failure(Failure::Reset));
}

#[test]
fn a_call_that_the_service_abandons_or_that_cannot_connect_is_recorded_as_a_failure() {
    let upstream = Upstream::bind();
    let (recorder, mut reader) = RunningProxy::start_with_tee(build_recorder(&upstream.url()));
    let (client, mut server) = recorder.open(&upstream, POST);
    drop(client);
    server.read_to_close();
    server.send(OK);
    assert_eq!(wait_for_capture(&mut reader).exchange.outcome, Outcome::Failure(Failure::Timeout));

    let (recorder, mut reader) =
        RunningProxy::start_with_tee(build_recorder(&format!("http://{}", allocate_address())));
    assert_eq!(recorder.connect().send(POST).read_to_close(), "");
    let exchange = reader.read_next().unwrap().exchange;
    assert_eq!(
        (exchange.outcome, &exchange.request.body[..]),
        (Outcome::Failure(Failure::ConnectFailed), &b"ping"[..])
    );
}

/// Apache HttpClient 5.4 makes this offer on every plain `GET`.
#[test]
fn a_call_whose_upgrade_is_declined_is_recorded() {
    let upstream = Upstream::bind();
    let (recorder, mut reader) = RunningProxy::start_with_tee(build_recorder(&upstream.url()));
    let request =
        "GET /send HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: TLS/1.2\r\n\r\n";
    let (mut client, mut server) = recorder.open(&upstream, request);
    server.read_head();
    server.send(OK);
    client.expect(OK);
    assert_eq!(reader.read_next().unwrap().exchange.request.target, "/send");
    let counters = reader.read_counters().calls;
    assert_eq!((counters.copied, counters.ineligible.len()), (1, 0));
}

/// libcurl repeats a POST if a reused connection closes without a byte.
#[test]
fn a_failed_post_does_not_look_like_a_stale_connection() {
    let upstream = Upstream::bind();
    let recorder = RunningProxy::start(build_recorder(&upstream.url()));
    let last_response = OK.replace("\r\n\r\n", "\r\nconnection: close\r\n\r\n");
    let (mut client, mut server) = recorder.open(&upstream, POST);
    server.read_until("ping");
    server.send(&last_response);
    assert_eq!(client.read_to_close(), last_response);

    let (mut client, mut server) = recorder.open(&upstream, POST);
    server.read_until("ping");
    server.send(OK);
    client.expect(OK).send(POST);
    server.read_until("ping");
    drop(server);
    assert_eq!(client.read_to_close(), "HTTP/1.1 100 Continue\r\n\r\n");
}

#[test]
fn an_idempotent_call_looks_stale_only_if_the_provider_sent_nothing() {
    const DELETE: &str = "DELETE / HTTP/1.1\r\nHost: a\r\n\r\n";
    const CONTINUE: &str = "HTTP/1.1 100 Continue\r\n\r\n";
    for (response, expected) in
        [("", ""), ("HTTP/1.1 200 OK\r\ncontent-", CONTINUE), ("SSH-2.0\r\n\r\n", CONTINUE)]
    {
        let upstream = Upstream::bind();
        let recorder = RunningProxy::start(build_recorder(&upstream.url()));
        let (mut client, mut server) = recorder.open(&upstream, DELETE);
        server.read_head();
        server.send(OK);
        client.expect(OK).send(DELETE);
        server.read_head();
        server.send(response);
        drop(server);
        assert_eq!(client.read_to_close(), expected, "{response:?}");
    }
}

#[test]
fn a_recorder_keeps_no_http10_connection() {
    let upstream = Upstream::bind();
    let recorder = RunningProxy::start(build_recorder(&upstream.url()));
    let request = POST.replace("HTTP/1.1", "HTTP/1.0\r\nConnection: keep-alive");
    let (mut client, mut server) = recorder.open(&upstream, &request);
    server.read_until("ping");
    server.send(OK);
    assert_contains(&client.read_head(), "connection: close");
    assert_eq!(client.read_to_close(), "pong");
}

#[test]
fn a_response_head_is_forwarded_if_an_invalid_chunk_arrives_in_the_same_read() {
    let upstream = Upstream::bind();
    let response = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\n{\r\n";
    for options in [build_recorder(&upstream.url()), build_gateway(&upstream.url())] {
        let proxy = RunningProxy::start(options);
        let (mut client, mut server) = proxy.open(&upstream, POST);
        server.read_until("ping");
        server.send(&format!("{response}HTTP/1.1 500 Internal Server Error\r\n\r\n"));
        assert_eq!(client.read_to_close(), response);
    }
}

#[test]
fn a_call_that_either_side_closes_after_the_response_head_keeps_what_arrived() {
    let upstream = Upstream::bind();
    let (recorder, mut reader) = RunningProxy::start_with_tee(build_recorder(&upstream.url()));
    for failure in [Failure::Timeout, Failure::Reset] {
        let (mut client, mut server) = recorder.open(&upstream, POST);
        server.read_until("ping");
        server.send(PARTIAL_RESPONSE);
        client.read_until("start");
        drop(if failure == Failure::Timeout { client } else { server });
        assert_partial_response(wait_for_capture(&mut reader), failure);
    }
}

#[test]
fn a_forward_proxy_relays_only_to_allowed_hosts() {
    let upstream = Upstream::bind();
    let forward =
        ForwardProxyConfig { allowed_hosts: vec!["127.0.0.1".into()], ..Default::default() };
    let (recorder, mut reader) =
        RunningProxy::start_with_tee(build_options(Mode::ForwardRecorder(forward)));
    let request = format!(
        "GET {}/a?b HTTP/1.1\r\nHost: x\r\nProxy-Authorization: secret\r\n\r\n",
        upstream.url()
    );
    let (mut client, mut server) = recorder.open(&upstream, &request);
    server.expect(&format!("GET /a?b HTTP/1.1\r\nHost: {}\r\n\r\n", upstream.address)).send(OK);
    client.expect(OK);
    assert_eq!(
        reader.read_next().unwrap().exchange.request.authority,
        upstream.address.to_string()
    );

    let other_name = format!("localhost:{}", upstream.address.port());
    for line in [format!("GET http://{other_name}/"), format!("CONNECT {other_name}")] {
        let response =
            recorder.connect().send(&format!("{line} HTTP/1.1\r\nHost: x\r\n\r\n")).read_to_close();
        assert_contains(&response, "HTTP/1.1 403");
    }
    assert_contains(&recorder.connect().send(GET).read_to_close(), "HTTP_PROXY");
    let open_relay = ProxyOptions {
        listen: "0.0.0.0:0".parse().unwrap(),
        ..build_options(Mode::ForwardRecorder(Default::default()))
    };
    assert!(matches!(Proxy::bind(open_relay), Err(StartError::OpenRelay(_))));
}

#[test]
fn https_is_recorded_with_a_trusted_ca_and_tunneled_without_one() {
    let (directory, upstream) = (tempfile::tempdir().unwrap(), Upstream::bind());
    let [provider_authority, provider_files] = write_certificates(directory.path(), "provider");
    let [recorder_authority, _] = write_certificates(directory.path(), "recorder");
    let provider = start_tls_provider(&upstream, provider_files);
    let forward = ForwardProxyConfig {
        certificate_authority: Some(recorder_authority.clone()),
        ..Default::default()
    };
    let mut options = build_options(Mode::ForwardRecorder(forward.clone()));
    options.config.upstream_ca_file = Some(provider_authority.certificate_file.clone());
    let (recorder, mut reader) = RunningProxy::start_with_tee(options);
    let mut client = open_tunnel(&recorder, &provider, &recorder_authority);
    client.send(POST);
    let mut server = upstream.accept();
    server.expect(POST).send(OK);
    // A second exchange shows the provider's proxy that other clients can reuse `server`.
    client.expect(OK).send(POST);
    server.expect(POST).send(OK);
    client.expect(OK);
    let request = reader.read_next().unwrap().exchange.request;
    assert_eq!((request.scheme, &request.body[..]), (Scheme::Https, &b"ping"[..]));

    let exempting = ForwardProxyConfig { tunnel_hosts: vec!["*.0.0.1".into()], ..forward };
    for forward in [ForwardProxyConfig::default(), exempting] {
        let (recorder, reader) =
            RunningProxy::start_with_tee(build_options(Mode::ForwardRecorder(forward)));
        let mut client = open_tunnel(&recorder, &provider, &provider_authority);
        client.send(POST);
        server.expect(POST).send(OK);
        client.expect(OK);
        assert_eq!(reader.read_counters().calls.ineligible[&IneligibleReason::Upgrade], 1);
    }
}

#[test]
fn an_upstream_with_an_untrusted_certificate_gets_no_request() {
    let (directory, upstream) = (tempfile::tempdir().unwrap(), Upstream::bind());
    let [authority, files] = write_certificates(directory.path(), "provider");
    let provider = start_tls_provider(&upstream, files.clone());
    let recorder = RunningProxy::start(build_recorder(&format!("https://{}", provider.address)));
    assert_eq!(recorder.connect().send(POST).read_to_close(), "");
    assert!(upstream.listener.accept().is_err());

    let mut options = build_gateway(&upstream.url());
    options.config.tls = Some(KeyPairFiles { key_file: authority.key_file, ..files });
    assert_contains(&Proxy::bind(options).err().unwrap().to_string(), "provider-ca.key");
}

#[test]
fn a_ca_whose_name_repeats_an_attribute_issues_valid_certificates() {
    let (directory, upstream) = (tempfile::tempdir().unwrap(), Upstream::bind());
    let [certificate_file, key_file] = ["ca.pem", "ca.key"].map(|name| directory.path().join(name));
    let mut command = std::process::Command::new("openssl");
    command.args("req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split(' '));
    command.args(["-subj", "/DC=test/DC=shop/CN=recorder", "-keyout"]).arg(&key_file);
    let pem = command.output().unwrap().stdout;
    std::fs::write(&certificate_file, ["\u{feff}".as_bytes(), &pem].concat()).unwrap();
    let authority = KeyPairFiles { certificate_file, key_file };
    let forward =
        ForwardProxyConfig { certificate_authority: Some(authority.clone()), ..Default::default() };
    let recorder = RunningProxy::start(build_options(Mode::ForwardRecorder(forward)));
    let provider = RunningProxy::start(build_gateway(&upstream.url()));
    open_tunnel(&recorder, &provider, &authority).send("INVALID\r\n\r\n").expect("HTTP/1.1 400");
}
