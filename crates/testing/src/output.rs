//! Standard streams that cannot be written.

use std::fs::File;
use std::io::{PipeReader, Write};
use std::os::fd::OwnedFd;
use std::process::Stdio;

/// A destination whose writes fail or block.
pub struct UnwritableOutput {
    descriptor: OwnedFd,
    _reader: Option<PipeReader>,
}

impl UnwritableOutput {
    /// Returns a closed pipe, a full device and a full pipe.
    pub fn create_each_kind() -> [Self; 3] {
        let (_, closed_pipe) = std::io::pipe().unwrap();
        let full_device = File::options().write(true).open("/dev/full").unwrap();
        let (reader, mut full_pipe) = std::io::pipe().unwrap();
        let capacity = rustix::pipe::fcntl_getpipe_size(&full_pipe).unwrap();
        full_pipe.write_all(&vec![0; capacity]).unwrap();
        [
            Self { descriptor: closed_pipe.into(), _reader: None },
            Self { descriptor: full_device.into(), _reader: None },
            Self { descriptor: full_pipe.into(), _reader: Some(reader) },
        ]
    }

    /// Returns a stream for a child process.
    pub fn to_stdio(&self) -> Stdio {
        self.descriptor.try_clone().unwrap().into()
    }
}
