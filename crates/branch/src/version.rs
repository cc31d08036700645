//! Selects the embedded library for a server's release.

use crate::error::{BranchError, Result};

macro_rules! embed_releases {
    ($(($major:literal, $minor:literal)),*) => {
        [$(($major, $minor, include_bytes!(concat!(env!("OUT_DIR"), "/branch", $major, ".so")))),*]
    };
}

/// Each major version, its oldest supported minor release, and its library. In older minor releases,
/// a bitmap scan can skip the access method.
static RELEASES: [(u32, u32, &[u8]); 5] =
    embed_releases![(14, 18), (15, 13), (16, 9), (17, 5), (18, 0)];

/// A release of PostgreSQL that supports branches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerVersion {
    release_index: usize,
}

impl ServerVersion {
    /// Parses the output of `postgres --version`. Fails if that release is not supported.
    pub fn parse(version_output: &str) -> Result<Self> {
        let find_release = || {
            let (major, minor) = version_output.split_whitespace().nth(2)?.split_once('.')?;
            let (major, minor): (u32, u32) = (major.parse().ok()?, minor.parse().ok()?);
            RELEASES.iter().position(|release| major == release.0 && minor >= release.1)
        };
        let version = find_release().map(|release_index| Self { release_index });
        version.ok_or_else(|| BranchError::UnsupportedVersion(version_output.trim().into()))
    }

    pub(crate) fn get_library(self) -> &'static [u8] {
        RELEASES[self.release_index].2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_supported_releases() {
        let parse = |version| ServerVersion::parse(&format!("postgres (PostgreSQL) {version}\n"));
        for version in ["14.18", "15.18 (Debian 15.18-0+deb12u1)", "16.10", "18.0"] {
            assert!(parse(version).unwrap().get_library().starts_with(b"\x7fELF"));
        }
        for version in ["13.20", "16.8", "18beta1", "19.0"] {
            assert!(parse(version).unwrap_err().to_string().contains(version));
        }
    }
}
