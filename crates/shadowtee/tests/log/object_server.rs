//! A SeaweedFS process on a loopback address, and a client that edits its objects.

use std::fs::File;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::{Child, Command};

use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ClientOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use rustix::process::{Pid, Signal, kill_process};
use shadowtee_testing::{allocate_address, wait_until_ok};
use tempfile::TempDir;

const BUCKET: &str = "captures";
const ACCESS_KEY_ID: &str = "test-key";
const SECRET_ACCESS_KEY: &str = "test-secret";
const PORT_OPTIONS: [&str; 7] = [
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
];

pub struct ObjectServer {
    pub client: AmazonS3,
    address: SocketAddr,
    ports: [u16; 7],
    process: Option<Child>,
    directory: TempDir,
}

impl ObjectServer {
    /// Writes the server's files, and starts nothing.
    pub fn create() -> Self {
        let (directory, address) =
            (TempDir::with_prefix("shadowtee-s3-").unwrap(), allocate_address());
        let credentials =
            [serde_json::json!({"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY})];
        let identity =
            serde_json::json!({"name": "test", "credentials": credentials, "actions": ["Admin"]});
        let identities = serde_json::json!({"identities": [identity]}).to_string();
        std::fs::write(directory.path().join("s3.json"), identities).unwrap();
        let keys =
            format!("access_key_id = '{ACCESS_KEY_ID}'\nsecret_access_key = '{SECRET_ACCESS_KEY}'");
        std::fs::write(directory.path().join("keys.toml"), keys).unwrap();
        let _reservation = TcpListener::bind(address).unwrap();
        let listeners = PORT_OPTIONS.map(|_| TcpListener::bind((address.ip(), 0)).unwrap());
        #[allow(deprecated, reason = "deprecated only for lacking post-quantum key exchange")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let client = AmazonS3Builder::new()
            .with_client_options(
                ClientOptions::new().with_allow_http(true).with_no_system_certificates(true),
            )
            .with_endpoint(format!("http://{address}"))
            .with_bucket_name(BUCKET)
            .with_access_key_id(ACCESS_KEY_ID)
            .with_secret_access_key(SECRET_ACCESS_KEY)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
        Self { client: client.build().unwrap(), address, ports, process: None, directory }
    }

    /// Returns the `[storage.object_store]` section.
    pub fn format_section(&self) -> String {
        format!(
            "[storage.object_store]\nendpoint = 'http://{}'\nbucket = '{BUCKET}'\n\
             prefix = 'shadow/checkout'\ncredentials_file = '{}'\n",
            self.address,
            self.directory.path().join("keys.toml").display()
        )
    }

    /// Starts the server. Its first write, of the object `unrelated`, creates the bucket.
    pub async fn start(&mut self) {
        let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools/seaweedfs/bin/weed");
        assert!(program.exists(), "run `make test-dependencies`");
        let output = File::create(self.directory.path().join("output")).unwrap();
        let ports = PORT_OPTIONS.iter().zip(self.ports);
        let process = Command::new("setpriv")
            .args(["--pdeathsig", "KILL"])
            .arg(program)
            .args(["server", "-dir=.", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"])
            .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
            .args(["-master.peers=none", "-master.telemetry=false", "-master.volumeSizeLimitMB=64"])
            .args(["-volume.max=100", "-volume.minFreeSpace=0"])
            .args([
                format!("-ip={}", self.address.ip()),
                format!("-s3.port={}", self.address.port()),
            ])
            .args(ports.map(|(option, port)| format!("-{option}={port}")))
            .current_dir(self.directory.path())
            .stdout(output.try_clone().unwrap())
            .stderr(output)
            .spawn();
        self.process = Some(process.unwrap());
        wait_until_ok(async || {
            let result = self.client.put(&"shadow/checkout/unrelated".into(), "text".into()).await;
            result.map_err(|error| error.to_string())
        })
        .await;
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.process.as_ref().unwrap()), signal).unwrap();
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }

    /// Returns the objects of the log, in name order.
    pub async fn list_objects(&self) -> Vec<ObjectMeta> {
        let mut objects: Vec<_> = self.client.list(None).try_collect().await.unwrap();
        let count = objects.len();
        objects.retain(|object| object.location.filename() != Some("unrelated"));
        assert_eq!(objects.len() + 1, count, "the unrelated object was deleted");
        objects
    }
}

impl Drop for ObjectServer {
    fn drop(&mut self) {
        self.kill();
        // The server has no option for the location of these sockets.
        for (option, port) in PORT_OPTIONS.iter().zip(self.ports) {
            if let Some(role) = option.strip_suffix(".port.grpc") {
                let _ = std::fs::remove_file(format!("/tmp/seaweedfs-{role}-grpc-{port}.sock"));
            }
        }
    }
}
