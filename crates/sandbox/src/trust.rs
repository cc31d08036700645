//! Makes TLS clients trust the sandbox's certificate authority, and nothing else.

use std::collections::BTreeMap;
use std::path::Path;

use ring::digest;
use walkdir::WalkDir;

use crate::GeneratedFile;
use crate::filesystem::{Filesystem, Mount};
use crate::namespace::Namespace;

/// The root certificate, as PEM, in every sandboxed process.
pub const CA_CERTIFICATE_PATH: &str = "/run/shadowtee/ca.pem";
const JAVA_STORE_PATH: &str = "/run/shadowtee/cacerts";
const JAVA_STORE_PASSWORD: &str = "changeit";

const BUNDLE_VARIABLES: [&str; 8] = [
    "AWS_CA_BUNDLE",
    "CURL_CA_BUNDLE",
    "GRPC_DEFAULT_SSL_ROOTS_FILE_PATH",
    "HTTPLIB2_CA_CERTS",
    "NODE_EXTRA_CA_CERTS",
    "PGSSLROOTCERT",
    "REQUESTS_CA_BUNDLE",
    "SSL_CERT_FILE",
];
/// The names under which distributions and SDKs ship PEM bundles.
const BUNDLE_NAMES: [&str; 6] = [
    "ca-bundle.crt",
    "ca-certificates.crt",
    "cacert.pem",
    "cacerts.txt",
    "roots.pem",
    "tls-ca-bundle.pem",
];
/// Where pip, gem and npm install system-wide packages. Searching all of `/usr` takes seconds.
const SYSTEM_PACKAGE_DIRECTORY: &str = "local/lib";
const SYSTEM_PACKAGE_DEPTH: usize = 5;
/// The PostgreSQL JDBC driver reads this file under `$HOME` and ignores `PGSSLROOTCERT`.
const POSTGRES_ROOT_PATH: &str = "/tmp/.postgresql/root.crt";

pub(crate) fn install_authority(
    namespace: &Namespace,
    filesystem: &mut Filesystem,
    environment: &mut BTreeMap<String, String>,
) {
    let pem = namespace.authority.certificate_pem().as_bytes();
    let java_store = build_java_key_store(namespace.authority.certificate_der());
    for mount in &mut filesystem.mounts {
        replace_bundles(mount, pem, &java_store);
    }
    let mut files = vec![
        GeneratedFile::new(CA_CERTIFICATE_PATH, pem),
        GeneratedFile::new(JAVA_STORE_PATH, java_store.clone()),
    ];
    let is_mounted =
        |path: &Path| filesystem.mounts.iter().any(|mount| path.starts_with(&mount.target));
    let system_files = [
        GeneratedFile::new("/etc/ssl/certs/ca-certificates.crt", pem),
        GeneratedFile::new("/etc/ssl/certs/java/cacerts", java_store),
    ];
    files.extend(system_files.into_iter().filter(|file| !is_mounted(&file.path)));
    files.push(GeneratedFile::new(POSTGRES_ROOT_PATH, pem));
    files.extend(
        namespace.spec.egress.ca_bundle_paths.iter().map(|path| GeneratedFile::new(path, pem)),
    );
    filesystem.files.extend(files);

    // Production's values name bundles that could not verify anything here, so they are replaced.
    environment.extend(BUNDLE_VARIABLES.map(|name| (name.into(), CA_CERTIFICATE_PATH.into())));
    let java_options = environment.entry("JAVA_TOOL_OPTIONS".into()).or_default();
    *java_options = format!(
        "{java_options} -Djavax.net.ssl.trustStore={JAVA_STORE_PATH} \
         -Djavax.net.ssl.trustStorePassword={JAVA_STORE_PASSWORD}"
    )
    .trim_start()
    .into();
}

/// Replaces the bundles that no environment variable overrides, such as that of Stripe's SDKs.
fn replace_bundles(mount: &mut Mount, pem: &[u8], java_store: &[u8]) {
    let walk = if mount.is_declared {
        WalkDir::new(&mount.source)
    } else {
        WalkDir::new(mount.source.join(SYSTEM_PACKAGE_DIRECTORY))
            .max_depth(SYSTEM_PACKAGE_DEPTH)
            .follow_root_links(false)
    };
    let get_relative_path =
        |path: &Path| path.strip_prefix(&mount.source).unwrap_or(path).to_owned();
    let hidden_paths: Vec<_> =
        mount.hidden_paths.iter().map(|path| mount.source.join(path)).collect();
    let entries = walk.min_depth(1).into_iter().filter_entry(|entry| {
        entry.file_name() != ".git"
            && !hidden_paths.iter().any(|path| entry.path().starts_with(path))
    });
    for entry in entries.flatten().filter(|entry| entry.file_type().is_file()) {
        let contents = match entry.file_name().to_str() {
            Some("cacerts") => java_store,
            Some(name) if BUNDLE_NAMES.contains(&name) => pem,
            _ => continue,
        };
        mount.replaced_files.push(GeneratedFile::new(get_relative_path(entry.path()), contents));
    }
}

/// Encodes a JKS file with one trusted certificate. Every Java release reads this format.
fn build_java_key_store(certificate_der: &[u8]) -> Vec<u8> {
    const MAGIC: u32 = 0xfeed_feed;
    const FORMAT_VERSION: u32 = 2;
    const ENTRY_COUNT: u32 = 1;
    const TRUSTED_CERTIFICATE_TAG: u32 = 2;
    const DIGEST_SALT: &[u8] = b"Mighty Aphrodite";
    let encode_text = |text: &str| [&(text.len() as u16).to_be_bytes(), text.as_bytes()].concat();
    let creation_time = 0_u64.to_be_bytes();
    let mut store = [
        [MAGIC, FORMAT_VERSION, ENTRY_COUNT, TRUSTED_CERTIFICATE_TAG]
            .map(u32::to_be_bytes)
            .as_flattened(),
        &encode_text("shadowtee"),
        &creation_time,
        &encode_text("X.509"),
        &(certificate_der.len() as u32).to_be_bytes(),
        certificate_der,
    ]
    .concat();
    let password: Vec<u8> = JAVA_STORE_PASSWORD.encode_utf16().flat_map(u16::to_be_bytes).collect();
    let digest_input = [&password, DIGEST_SALT, &store].concat();
    store.extend(digest::digest(&digest::SHA1_FOR_LEGACY_USE_ONLY, &digest_input).as_ref());
    store
}
