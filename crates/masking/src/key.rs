//! The masking key and its file.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use zeroize::Zeroizing;

const KEY_LENGTH: usize = 32;
/// Starts a key file and names its format version.
const FILE_PREFIX: &str = "shadowtee-key-v1:";
const CHECKSUM_LENGTH: usize = 4;

/// The secret from which every token derives. It does not print, and is erased on drop.
#[derive(Clone)]
pub struct Key(Zeroizing<[u8; KEY_LENGTH]>);

/// A key file that cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// The file cannot be read.
    #[error("cannot read the key file {}; `shadowtee key generate` creates one", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// The file exists or cannot be written.
    #[error("cannot create the key file {}", path.display())]
    Write {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// The file has another format or a wrong checksum.
    #[error("{} is damaged or was not written by `shadowtee key generate`", path.display())]
    Invalid {
        /// The file.
        path: PathBuf,
    },
}

impl Key {
    /// Draws a key from the operating system's random number generator.
    pub fn generate() -> Self {
        let mut bytes = Zeroizing::new([0; KEY_LENGTH]);
        getrandom::fill(bytes.as_mut()).expect("getrandom(2) cannot fail for 32 bytes");
        Self(bytes)
    }

    /// Adopts `bytes` as a key.
    pub fn from_bytes(bytes: [u8; KEY_LENGTH]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    /// Reads the key file at `path`.
    pub fn load(path: &Path) -> Result<Self, KeyError> {
        let content =
            std::fs::read(path).map_err(|source| KeyError::Read { path: path.into(), source })?;
        Self::decode(&Zeroizing::new(content)).ok_or(KeyError::Invalid { path: path.into() })
    }

    /// Writes the key to a new file that only its owner can read. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), KeyError> {
        let digits = Zeroizing::new(hex::encode(&self.0[..]));
        let write_file = || {
            let mut file =
                OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
            writeln!(file, "{FILE_PREFIX}{}:{}", *digits, self.compute_checksum())?;
            file.sync_all()
        };
        write_file().map_err(|source| KeyError::Write { path: path.into(), source })
    }

    /// Derives an independent key for `purpose`.
    pub(crate) fn derive_subkey(&self, purpose: &str) -> [u8; KEY_LENGTH] {
        blake3::derive_key(purpose, &self.0[..])
    }

    fn compute_checksum(&self) -> String {
        hex::encode(&self.derive_subkey("shadowtee key file checksum")[..CHECKSUM_LENGTH])
    }

    fn decode(content: &[u8]) -> Option<Self> {
        let line = str::from_utf8(content).ok()?.trim_start_matches('\u{feff}').trim();
        let (digits, checksum) = line.strip_prefix(FILE_PREFIX)?.split_once(':')?;
        let mut key = Self::from_bytes([0; KEY_LENGTH]);
        hex::decode_to_slice(digits, &mut key.0[..]).ok()?;
        (key.compute_checksum() == checksum).then_some(key)
    }
}

impl std::fmt::Debug for Key {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Key(..)")
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn key_file_is_private_and_is_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("masking.key");
        let key = Key::generate();
        key.save(&path).unwrap();
        assert!(matches!(Key::generate().save(&path), Err(KeyError::Write { .. })));
        assert_eq!(Key::load(&path).unwrap().0, key.0);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }

    #[test]
    fn accepts_crlf_and_a_byte_order_mark_but_no_changed_digit() {
        let key = Key::from_bytes([0x11; KEY_LENGTH]);
        let line = format!("{FILE_PREFIX}{}:{}", "11".repeat(KEY_LENGTH), key.compute_checksum());
        assert_eq!(Key::decode(format!("\u{feff}{line}\r\n").as_bytes()).unwrap().0, key.0);
        assert!(Key::decode(line.replacen("11", "12", 1).as_bytes()).is_none());
    }
}
