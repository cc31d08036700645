//! Detects that this virtual machine was restored from a snapshot, with its memory.
//!
//! Nothing inside the guest differs from a pause then, so the hypervisor must tell. It does so through
//! the VMClock device, whose layout is `struct vmclock_abi` in Linux's `vmclock-abi.h`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Buf;

const DEVICE_PATH: &str = "/dev/vmclock0";
const MAGIC: &[u8] = b"VCLK";
const FLAGS_OFFSET: usize = 24;
const COUNTER_OFFSET: usize = 104;
const COUNTER_PRESENT_FLAG: u64 = 1 << 8;

/// The generation counter of this virtual machine, which changes whenever it is loaded from a snapshot.
pub struct VmGeneration {
    device: File,
    pub(crate) initial_counter: u64,
}

impl VmGeneration {
    /// Reads the counter. Fails if the hypervisor or the kernel provides none to this process.
    pub fn open() -> io::Result<Self> {
        let result = File::open(DEVICE_PATH)
            .and_then(|device| Ok(Self { initial_counter: read_counter(&device)?, device }));
        result.map_err(|error| io::Error::new(error.kind(), format!("{DEVICE_PATH}: {error}")))
    }

    /// Whether the counter has changed since [`VmGeneration::open`], or can no longer be read.
    pub(crate) fn has_changed(&self) -> bool {
        read_counter(&self.device).ok() != Some(self.initial_counter)
    }
}

fn read_counter(device: &File) -> io::Result<u64> {
    // The driver repeats a read that overlaps an update.
    let mut bytes = [0; COUNTER_OFFSET + size_of::<u64>()];
    device.read_exact_at(&mut bytes, 0)?;
    let read_field = |offset: usize| (&bytes[offset..]).get_u64_le();
    if !bytes.starts_with(MAGIC) || read_field(FLAGS_OFFSET) & COUNTER_PRESENT_FLAG == 0 {
        return Err(io::Error::other("the hypervisor provides no vm_generation_counter"));
    }
    Ok(read_field(COUNTER_OFFSET))
}
