//! Builds the `bwrap` command that enters the inner namespaces and runs the program.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use seccompiler::BpfProgram;

use super::staging::Bindings;
use super::{Helper, find_program, seccomp};
use crate::error::{Result, SandboxError, SetupContext};
use crate::filesystem::{HOSTNAME, INNER_ID};
use crate::get_sandbox_user;
use crate::launch::{LaunchRequest, Program};

/// Earlier releases follow symbolic links out of the new root during set-up (CVE-2026-87766).
const MIN_VERSION: [u32; 2] = [0, 12];
const PACKAGE: &str = "bubblewrap 0.12 or later";
const ISOLATION_OPTIONS: [&str; 11] = [
    "--unshare-user",
    "--disable-userns",
    "--unshare-pid",
    "--unshare-ipc",
    "--unshare-uts",
    "--unshare-cgroup",
    "--cap-drop",
    "ALL",
    "--die-with-parent",
    "--new-session",
    "--clearenv",
];

pub(super) struct Bubblewrap {
    program: PathBuf,
    /// This binary, if the program is a helper.
    helper_binary: Option<File>,
}

/// What a tree on the virtual clock needs.
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
pub(super) struct TracingFiles {
    /// bubblewrap's reaper keeps it open, and each new program maps it through `/proc/1/fd`.
    pub(super) clock_page: OwnedFd,
    /// bubblewrap does nothing until this pipe's other end is closed.
    pub(super) start_pipe: OwnedFd,
    pub(super) filter: BpfProgram,
}

impl Bubblewrap {
    /// Call it before giving up root and before creating the PID namespace.
    pub(super) fn new(request: &LaunchRequest) -> Result<Self> {
        let program = find_program("bwrap", PACKAGE)?;
        let mut helper_binary = None;
        if let Program::Helper(helper) = request.program {
            helper_binary = Some(open_own_binary().describe("open the shadowtee binary")?);
            // Every sandbox starts with a probe, so one check covers all its processes.
            if helper == Helper::Probe {
                check_version(&program)?;
            }
        }
        Ok(Self { program, helper_binary })
    }

    /// Also returns the files that the command inherits, which must stay open until it is spawned.
    pub(super) fn build_command(
        self,
        request: &LaunchRequest,
        bindings: &Bindings,
        tracing_files: Option<TracingFiles>,
    ) -> Result<(Command, Vec<File>)> {
        let mut options = Options::default();
        let inner_id = INNER_ID.to_string();
        options.add(ISOLATION_OPTIONS);
        options.add(["--uid", &inner_id, "--gid", &inner_id, "--hostname", HOSTNAME]);
        options.add([OsStr::new("--bind"), bindings.root.as_ref(), "/".as_ref()]);
        options.add(["--proc", "/proc", "--dev", "/dev", "--dir", "/tmp", "--dir", "/var/tmp"]);
        for (link, target) in &request.filesystem.symlinks {
            options.add([OsStr::new("--symlink"), target.as_ref(), link.as_ref()]);
        }
        for binding in &bindings.others {
            let option = if binding.is_writable { "--bind" } else { "--ro-bind" };
            options.add([OsStr::new(option), binding.source.as_ref(), binding.target.as_ref()]);
        }
        // `/dev` is a tmpfs without a size limit.
        options.add(["--remount-ro", "/dev"]);
        options.add([OsStr::new("--chdir"), request.working_directory.as_ref()]);
        for (name, value) in &request.environment {
            options.add(["--setenv", name, value]);
        }
        let mut files = Vec::new();
        let mut filters =
            seccomp::build_filters(request).describe("compile the seccomp filters")?;
        let mut command = Command::new(self.program);
        if let Some(TracingFiles { clock_page, start_pipe, filter }) = tracing_files {
            command.arg("--args").arg(start_pipe.as_raw_fd().to_string());
            options.add(["--sync-fd", &clock_page.as_raw_fd().to_string()]);
            files.extend([clock_page, start_pipe].map(File::from));
            filters.push(filter);
        }
        for filter in filters.iter().map(seccomp::encode_filter) {
            let file = create_memory_file(&filter[..]).describe("store a seccomp filter")?;
            options.add(["--add-seccomp-fd", &file.as_raw_fd().to_string()]);
            files.push(file);
        }
        if options.has_nul_byte {
            return Err(SandboxError::InvalidSpec(
                "a path or an environment variable contains NUL".into(),
            ));
        }

        // Options go through a file, so that `ps` shows no environment.
        let options_file =
            create_memory_file(&options.encoded[..]).describe("store bwrap's options")?;
        command.env_clear().arg("--args").arg(options_file.as_raw_fd().to_string());
        files.push(options_file);
        match &request.program {
            Program::Command(arguments) => command.arg("--").args(arguments),
            Program::Helper(helper) => {
                let paths = self
                    .helper_binary
                    .iter()
                    .map(|file| format!("/proc/self/fd/{}", file.as_raw_fd()));
                command.args(["--argv0", "shadowtee", "--"]).args(paths).args(helper.arguments())
            }
        };
        files.extend(self.helper_binary);
        for file in &files {
            fcntl_setfd(file, FdFlags::empty()).describe("pass a file to bwrap")?;
        }
        Ok((command, files))
    }
}

/// NUL-terminated arguments.
#[derive(Default)]
struct Options {
    encoded: Vec<u8>,
    has_nul_byte: bool,
}

impl Options {
    fn add(&mut self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) {
        for argument in arguments {
            let bytes = argument.as_ref().as_bytes();
            self.has_nul_byte |= bytes.contains(&0);
            self.encoded.extend_from_slice(bytes);
            self.encoded.push(0);
        }
    }
}

fn check_version(program: &std::path::Path) -> Result<()> {
    let output = Command::new(program).arg("--version").output().describe("run bwrap")?;
    let text = String::from_utf8_lossy(&output.stdout);
    let version: Vec<u32> =
        text.split([' ', '.', '\n']).filter_map(|part| part.parse().ok()).collect();
    if version[..] < MIN_VERSION[..] {
        return Err(SandboxError::Setup(format!(
            "{} is {}. Install {PACKAGE}",
            program.display(),
            text.trim()
        )));
    }
    Ok(())
}

/// A descriptor still works after the binary is replaced on disk, and needs no access to its
/// directory. A binary that only its owner may execute is copied.
pub(super) fn open_own_binary() -> io::Result<File> {
    let binary = File::open("/proc/self/exe")?;
    let metadata = binary.metadata()?;
    if metadata.uid() == get_sandbox_user().uid || metadata.mode() & 0o005 == 0o005 {
        return Ok(binary);
    }
    create_memory_file(binary)
}

pub(super) fn create_memory_file(mut contents: impl io::Read) -> io::Result<File> {
    let mut file = File::from(memfd_create("shadowtee", MemfdFlags::CLOEXEC)?);
    io::copy(&mut contents, &mut file)?;
    file.rewind()?;
    Ok(file)
}
