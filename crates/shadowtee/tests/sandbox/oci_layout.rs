//! Writes OCI image layouts.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use sha2::{Digest, Sha256};

/// Returns the digest that names a blob with `contents`.
pub fn compute_digest(contents: &[u8]) -> String {
    format!("sha256:{:x}", Sha256::digest(contents))
}

pub fn get_blob_path(layout: &Path, digest: &str) -> PathBuf {
    layout.join("blobs").join(digest.replace(':', "/"))
}

/// Writes the directory `layout`, with a nested index as Docker's have. `layers` are tar archives.
pub fn write_layout(layout: &Path, layers: &[Vec<u8>], config: &Value) {
    std::fs::create_dir_all(layout.join("blobs/sha256")).unwrap();
    let add_blob = |contents: &[u8]| {
        let digest = compute_digest(contents);
        std::fs::write(get_blob_path(layout, &digest), contents).unwrap();
        json!({"digest": digest, "size": contents.len()})
    };
    let add_document = |document: &Value| add_blob(document.to_string().as_bytes());
    let layers: Vec<_> = layers.iter().map(|layer| add_blob(layer)).collect();
    let manifest = json!({"schemaVersion": 2, "config": add_document(config), "layers": layers});
    let attestation =
        json!({"digest": "sha256:0", "platform": {"os": "unknown", "architecture": "unknown"}});
    let inner_index =
        json!({"schemaVersion": 2, "manifests": [attestation, add_document(&manifest)]});
    let index = json!({"schemaVersion": 2, "manifests": [add_document(&inner_index)]});
    std::fs::write(layout.join("index.json"), index.to_string()).unwrap();
}
