//! The crates depend on each other only as `docs/architecture.md` allows.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// Each crate, and crates that it must not link, even indirectly.
const FORBIDDEN_DEPENDENCIES: [(&str, &[&str]); 7] = [
    // The user path has no key and no connection to the cluster.
    ("proxy", &["masking", "rpc"]),
    ("envoy-module", &["masking", "rpc"]),
    // Nor does the code that runs in a sandbox or serves its files.
    ("sandbox", &["masking", "rpc"]),
    ("overlay", &["masking", "rpc"]),
    // Only the tee's side has unmasked captures, and only `snapshot` connects to production's database.
    ("controller", &["tee", "snapshot"]),
    ("web", &["tee", "snapshot"]),
    ("replay", &["snapshot"]),
];

fn get_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

/// Returns the workspace's crates that the crate `name` links, directly or not.
fn list_dependencies(name: &str) -> BTreeSet<String> {
    let manifest = fs::read_to_string(get_path(&format!("crates/{name}/Cargo.toml"))).unwrap();
    let manifest: toml::Table = manifest.parse().unwrap();
    let tables = manifest.get("dependencies").and_then(toml::Value::as_table).into_iter();
    let direct = tables.flatten().filter_map(|(key, _)| key.strip_prefix("shadowtee-"));
    direct.flat_map(|name| list_dependencies(name).into_iter().chain([name.into()])).collect()
}

#[test]
fn dependencies_point_to_earlier_rows_of_the_crate_table() {
    let page = fs::read_to_string(get_path("docs/architecture.md")).unwrap();
    let rows = page.lines().skip_while(|line| !line.starts_with("| Crate |"));
    let cells = rows.map_while(|row| row.split('|').nth(1));
    let mut earlier_names = BTreeSet::new();
    for name in cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)) {
        let later_names = &list_dependencies(name) - &earlier_names;
        assert!(later_names.is_empty(), "{name} depends on {later_names:?}");
        earlier_names.insert(name.to_owned());
    }
    assert!(earlier_names.contains("shadowtee"), "{earlier_names:?}");
}

#[test]
fn no_crate_links_what_it_must_not_know() {
    for (name, forbidden_names) in FORBIDDEN_DEPENDENCIES {
        let dependencies = list_dependencies(name);
        for forbidden_name in forbidden_names {
            assert!(!dependencies.contains(*forbidden_name), "{name} links {forbidden_name}");
        }
    }
}
