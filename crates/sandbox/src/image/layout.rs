//! Reads the documents and blobs of an OCI image layout.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use ring::digest;
use serde::Deserialize;
use serde::de::DeserializeOwned;

const MAX_DOCUMENT_BYTES: u64 = 16 << 20;
const MAX_INDEX_DEPTH: usize = 4;
const ARCHITECTURE: &str = if cfg!(target_arch = "aarch64") { "arm64" } else { "amd64" };

#[derive(Deserialize)]
pub(super) struct Descriptor {
    digest: String,
    platform: Option<Platform>,
}

#[derive(Deserialize)]
struct Platform {
    os: String,
    architecture: String,
}

#[derive(Deserialize)]
pub(super) struct Manifest {
    pub(super) config: Descriptor,
    pub(super) layers: Vec<Descriptor>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum IndexOrManifest {
    Index { manifests: Vec<Descriptor> },
    Manifest(Manifest),
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct RuntimeConfig {
    pub(super) entrypoint: Option<Vec<String>>,
    pub(super) cmd: Option<Vec<String>>,
    pub(super) env: Option<Vec<String>>,
    pub(super) working_dir: Option<PathBuf>,
}

impl Descriptor {
    /// Returns the hexadecimal SHA-256, which is safe as a file name.
    pub(super) fn get_hash(&self) -> io::Result<&str> {
        (self.digest.strip_prefix("sha256:"))
            .filter(|hash| hash.len() == 64 && hash.bytes().all(|byte| byte.is_ascii_hexdigit()))
            .ok_or_else(|| io::Error::other(format!("digest {:?} is not SHA-256", self.digest)))
    }

    fn is_for_this_host(&self) -> bool {
        (self.platform.as_ref())
            .is_none_or(|platform| platform.os == "linux" && platform.architecture == ARCHITECTURE)
    }
}

pub(super) struct Layout {
    path: PathBuf,
    /// For an archive, each member's offset and size.
    members: Option<HashMap<PathBuf, (u64, u64)>>,
}

impl Layout {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        if path.is_dir() {
            return Ok(Self { path: path.into(), members: None });
        }
        let mut members = HashMap::new();
        for entry in tar::Archive::new(File::open(path)?).entries_with_seek()? {
            let entry =
                entry.map_err(|_| io::Error::other("it is not an uncompressed tar archive"))?;
            let name = entry.path()?;
            let name = name.strip_prefix(".").unwrap_or(&name).to_owned();
            members.insert(name, (entry.raw_file_position(), entry.size()));
        }
        Ok(Self { path: path.into(), members: Some(members) })
    }

    fn open_member(&self, name: &str) -> io::Result<io::Take<File>> {
        let open = || {
            let Some(members) = &self.members else {
                return Ok(File::open(self.path.join(name))?.take(u64::MAX));
            };
            let &(offset, size) = members.get(Path::new(name)).ok_or(io::ErrorKind::NotFound)?;
            let mut file = File::open(&self.path)?;
            file.seek(SeekFrom::Start(offset))?;
            io::Result::Ok(file.take(size))
        };
        open().map_err(|error| {
            io::Error::other(format!("it is not a complete OCI layout: {name}: {error}"))
        })
    }

    pub(super) fn open_blob(&self, descriptor: &Descriptor) -> io::Result<io::Take<File>> {
        self.open_member(&format!("blobs/sha256/{}", descriptor.get_hash()?))
    }

    pub(super) fn verify_blob(&self, descriptor: &Descriptor) -> io::Result<()> {
        let mut blob = self.open_blob(descriptor)?;
        let mut context = digest::Context::new(&digest::SHA256);
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = blob.read(&mut buffer)? {
            context.update(&buffer[..length]);
        }
        if hex::encode(context.finish()) != descriptor.get_hash()? {
            return Err(io::Error::other(format!(
                "blob {} does not match its digest",
                descriptor.digest
            )));
        }
        Ok(())
    }

    fn read_document<T: DeserializeOwned>(&self, descriptor: &Descriptor) -> io::Result<T> {
        self.verify_blob(descriptor)?;
        parse_document(self.open_blob(descriptor)?)
    }

    /// Follows indexes to the only manifest for this host's platform.
    pub(super) fn read_manifest(&self) -> io::Result<Manifest> {
        let mut document = parse_document(self.open_member("index.json")?)?;
        for _ in 0..MAX_INDEX_DEPTH {
            let mut manifests = match document {
                IndexOrManifest::Manifest(manifest) => return Ok(manifest),
                IndexOrManifest::Index { manifests } => manifests,
            };
            manifests.retain(Descriptor::is_for_this_host);
            manifests.dedup_by(|left, right| left.digest == right.digest);
            let [descriptor] = &manifests[..] else {
                let count = manifests.len();
                let message =
                    format!("it has {count} images for linux/{ARCHITECTURE}; export exactly one");
                return Err(io::Error::other(message));
            };
            document = self.read_document(descriptor)?;
        }
        Err(io::Error::other(format!("its indexes are nested more than {MAX_INDEX_DEPTH} deep")))
    }

    pub(super) fn read_runtime_config(&self, manifest: &Manifest) -> io::Result<RuntimeConfig> {
        #[derive(Deserialize)]
        struct ImageConfig {
            config: Option<RuntimeConfig>,
        }
        Ok(self.read_document::<ImageConfig>(&manifest.config)?.config.unwrap_or_default())
    }
}

fn parse_document<T: DeserializeOwned>(reader: impl Read) -> io::Result<T> {
    Ok(serde_json::from_reader(io::BufReader::new(reader.take(MAX_DOCUMENT_BYTES)))?)
}
