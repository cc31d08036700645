//! A native library that a server loads before anything else.

use std::collections::BTreeMap;
use std::path::PathBuf;

use shadowtee_sandbox::{DataDirectory, DataSource, ProcessSpec};

/// A library that is both preloaded by the dynamic linker and listed in `shared_preload_libraries`.
pub struct ServerLibrary {
    /// A host directory that the server can write, and in which it has a second unix socket.
    pub directory: PathBuf,
    /// Where the server sees `directory`.
    pub mounted_directory: PathBuf,
    /// The library's path in the server's sandbox.
    pub path: PathBuf,
    /// Server parameters that override all others.
    pub settings: BTreeMap<String, String>,
}

impl ServerLibrary {
    pub(crate) fn add_settings(&self, settings: &mut BTreeMap<String, String>) {
        settings.extend(self.settings.clone());
        for (name, path) in [
            ("shared_preload_libraries", &self.path),
            ("unix_socket_directories", &self.mounted_directory),
        ] {
            let list = settings.entry(name.into()).or_default();
            let separator = if list.is_empty() { "" } else { "," };
            *list += &format!("{separator}{}", path.display());
        }
    }

    pub(crate) fn add_to_process(&self, spec: &mut ProcessSpec) {
        spec.data_directories.push(DataDirectory {
            source: DataSource::Host(self.directory.clone()),
            target: self.mounted_directory.clone(),
        });
        // The library needs the server's symbols, so no helper of the sandbox may load it.
        let other_paths = spec.environment.remove("LD_PRELOAD").unwrap_or_default();
        let variable = format!("LD_PRELOAD={} {other_paths}", self.path.display());
        spec.command.splice(..0, ["env".into(), variable]);
    }
}
