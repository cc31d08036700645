//! A copy of a tee's counters in a file, in a directory beside the agent's socket.
//!
//! The shared memory ends with the last process that holds it. The file lets a later agent count
//! the requests of a tee that exited while no agent was running. See `journal/ledger.md`.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use shadowtee_capture::ProducerId;

use crate::TeeCounters;
use crate::log_event::log_event;

const EXTENSION: &str = "v1";
const DIRECTORY_MODE: u32 = 0o770;
const MAX_FILE_BYTES: u64 = 64 << 10;

/// The content of a counter file, as JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CounterRecord {
    /// The tee process.
    pub producer: ProducerId,
    /// The tee's name.
    pub name: String,
    /// When the tee started.
    pub started_at: SystemTime,
    /// At most 50 ms old while the tee runs.
    pub counters: TeeCounters,
    /// Whether the tee wrote `counters` at its exit, so that they are exact.
    pub is_final: bool,
}

fn get_path(agent_socket: &Path, producer: ProducerId) -> PathBuf {
    get_directory(agent_socket).join(format!("{producer}.{EXTENSION}"))
}

fn get_directory(agent_socket: &Path) -> PathBuf {
    agent_socket.with_extension("counters")
}

/// Creates the directory in which every user of the agent's group may write a counter file.
pub(crate) fn create_counter_directory(agent_socket: &Path) -> io::Result<()> {
    let directory = get_directory(agent_socket);
    fs::create_dir_all(&directory)?;
    fs::set_permissions(directory, Permissions::from_mode(DIRECTORY_MODE))
}

fn read_record(mut file: &File) -> Option<CounterRecord> {
    file.rewind().ok()?;
    serde_json::from_reader(io::BufReader::new(file.take(MAX_FILE_BYTES))).ok()
}

/// The tee's end. It holds a lock on the file, which the kernel releases at the tee's exit.
pub(crate) struct CounterWriter {
    path: PathBuf,
    record: CounterRecord,
    file: Option<File>,
    /// A shorter record is padded to this length, so that one write replaces the previous one.
    length: usize,
    has_failed: bool,
}

impl CounterWriter {
    pub fn new(agent_socket: &Path, producer: ProducerId, name: &str) -> Self {
        let record = CounterRecord {
            producer,
            name: name.into(),
            started_at: SystemTime::now(),
            counters: TeeCounters::default(),
            is_final: false,
        };
        let path = get_path(agent_socket, producer);
        Self { path, record, file: None, length: 0, has_failed: false }
    }

    /// Writes `counters` if they have changed, or if the last write failed.
    pub fn update(&mut self, counters: TeeCounters, is_final: bool) {
        if self.length > 0 && !self.has_failed && !is_final && counters == self.record.counters {
            return;
        }
        (self.record.counters, self.record.is_final) = (counters, is_final);
        let result = self.write_record();
        if let (Err(error), false) = (&result, self.has_failed) {
            log_event!(
                warn,
                path = %self.path.display(), %error,
                "cannot write the counter file; an exit without an agent would lose the counters"
            );
        }
        self.has_failed = result.is_err();
    }

    fn write_record(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => absent.insert(create_locked_file(&self.path)?),
        };
        let mut json = serde_json::to_vec(&self.record)?;
        self.length = self.length.max(json.len());
        json.resize(self.length, b' ');
        file.write_all_at(&json, 0)
    }
}

fn create_locked_file(path: &Path) -> io::Result<File> {
    // A directory below another user's could be one that the agent must create and own.
    let owner_id = path.ancestors().find_map(|ancestor| Some(ancestor.metadata().ok()?.uid()));
    if let Some(directory) = path.parent()
        && owner_id == Some(rustix::process::geteuid().as_raw())
    {
        fs::create_dir_all(directory)?;
    }
    let file = File::create(path)?;
    file.lock()?;
    Ok(file)
}

/// The counter file of a tee that is running or has exited.
pub struct CounterFile {
    /// The content.
    pub record: CounterRecord,
    file: File,
}

impl CounterFile {
    /// Returns the readable counter files of the agent at `agent_socket`.
    pub fn list(agent_socket: &Path) -> Vec<Self> {
        let entries = fs::read_dir(get_directory(agent_socket)).into_iter().flatten().flatten();
        let files = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_file()));
        let open = |path: PathBuf| {
            let file = File::open(&path).ok()?;
            let record = read_record(&file)?;
            (path == get_path(agent_socket, record.producer)).then_some(Self { record, file })
        };
        files.map(|entry| entry.path()).filter_map(open).collect()
    }

    /// Returns the file with the tee's last counters, if the tee has exited and no other
    /// `CounterFile` has claimed it.
    pub fn claim(mut self) -> Option<Self> {
        self.file.try_lock().ok()?;
        self.record = read_record(&self.file)?;
        Some(self)
    }

    /// Removes the file of `producer`. Its tee does not create it again.
    pub fn remove(agent_socket: &Path, producer: ProducerId) {
        let path = get_path(agent_socket, producer);
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(path = %path.display(), %error, "cannot remove a counter file");
        }
    }
}
