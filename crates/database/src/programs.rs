//! Finds PostgreSQL's programs.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::error::{DatabaseError, Result};

/// Each holds one directory per release: Debian's layout, and the PGDG packages' for Red Hat.
const RELEASE_DIRECTORIES: [(&str, &str); 2] = [("/usr/lib/postgresql", ""), ("/usr", "pgsql-")];
const REQUIRED_PROGRAMS: [&str; 4] = ["postgres", "initdb", "pg_dump", "pg_restore"];

/// One installed release of PostgreSQL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Programs {
    /// The directory of `postgres`, `initdb` and the client programs.
    pub bin_directory: PathBuf,
    /// For example 15.
    pub major_version: u32,
}

impl Programs {
    /// Returns the path of the program called `name`.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.bin_directory.join(name)
    }

    /// Returns the host directories that a sandbox needs besides `/usr`.
    pub fn get_mounts(&self) -> Vec<PathBuf> {
        let prefix = self.bin_directory.parent().filter(|prefix| !prefix.starts_with("/usr"));
        prefix.map(PathBuf::from).into_iter().collect()
    }

    /// Returns the output of `postgres --version`. It blocks.
    pub fn read_version(&self) -> std::io::Result<String> {
        read_version(&self.get_path("postgres"))
    }

    fn inspect(bin_directory: &Path) -> Option<Self> {
        if !REQUIRED_PROGRAMS.iter().all(|name| bin_directory.join(name).is_file()) {
            return None;
        }
        let postgres_path = bin_directory.join("postgres").canonicalize().ok()?;
        let major_version = parse_major_version(&read_version(&postgres_path).ok()?)?;
        Some(Self { bin_directory: postgres_path.parent()?.into(), major_version })
    }
}

fn read_version(postgres_path: &Path) -> std::io::Result<String> {
    let output = Command::new(postgres_path).arg("--version").output()?;
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

/// Finds a release of PostgreSQL in `bin_directory`, or else in the usual directories and `PATH`.
///
/// It returns the oldest one whose major version is in `major_versions`, or without that
/// requirement the newest one.
pub fn find_programs(
    bin_directory: Option<&Path>,
    major_versions: Option<RangeInclusive<u32>>,
) -> Result<Programs> {
    let directories = bin_directory.map_or_else(list_usual_directories, |path| vec![path.into()]);
    let mut releases: Vec<_> =
        directories.iter().filter_map(|directory| Programs::inspect(directory)).collect();
    releases.sort_by_key(|release| release.major_version);
    let selected = match &major_versions {
        Some(versions) => releases.iter().find(|release| versions.contains(&release.major_version)),
        None => releases.last(),
    };
    selected.cloned().ok_or_else(|| {
        let requirement = match major_versions {
            Some(versions) if versions.start() == versions.end() => {
                format!("PostgreSQL {}", versions.start())
            }
            Some(versions) => format!("PostgreSQL {} or newer", versions.start()),
            None => "PostgreSQL".into(),
        };
        let found =
            releases.last().map(|release| format!(" (found release {})", release.major_version));
        let found = found.unwrap_or_default();
        DatabaseError::MissingPrograms(match bin_directory {
            Some(path) => format!(
                "database.bin_directory = {path:?} does not hold the programs {} of \
                 {requirement}{found}",
                REQUIRED_PROGRAMS.join(", ")
            ),
            None => format!(
                "{requirement} is not installed{found}. Install its server package, or set \
                 database.bin_directory"
            ),
        })
    })
}

fn list_usual_directories() -> Vec<PathBuf> {
    let release_directories = RELEASE_DIRECTORIES.iter().flat_map(|(parent, name_prefix)| {
        let entries = std::fs::read_dir(parent).into_iter().flatten().flatten();
        entries
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(*name_prefix))
            .map(|entry| entry.path().join("bin"))
    });
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    release_directories.chain(std::env::split_paths(&search_path)).collect()
}

/// Parses output such as `postgres (PostgreSQL) 15.18 (Debian 15.18-0+deb12u1)`.
fn parse_major_version(version_output: &str) -> Option<u32> {
    let version = version_output.split_whitespace().nth(2)?;
    version.split(|character: char| !character.is_ascii_digit()).next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_released_and_beta_versions() {
        assert_eq!(parse_major_version("postgres (PostgreSQL) 15.18 (Debian 15.18-0)"), Some(15));
        assert_eq!(parse_major_version("postgres (PostgreSQL) 19beta1\n"), Some(19));
        assert_eq!(parse_major_version(""), None);
    }

    #[test]
    fn names_the_key_of_a_directory_without_programs() {
        let message = find_programs(Some(Path::new("/missing")), Some(15..=15)).unwrap_err();
        assert!(message.to_string().starts_with("database.bin_directory = \"/missing\""));
    }
}
