//! Maps the file that the worker shares with the server.
#![allow(unsafe_code)]

use std::fs::File;
use std::path::Path;
use std::{io, slice};

use memmap2::{Advice, MmapRaw};

use crate::layout::{BranchMemory, Header};

pub(crate) struct SharedMemory {
    mapping: MmapRaw,
    branch_count: usize,
}

impl SharedMemory {
    /// Creates a sparse file at `path`, which must not exist.
    pub fn create(path: &Path, branch_count: usize) -> io::Result<Self> {
        let file = File::create_new(path)?;
        file.set_len((size_of::<Header>() + branch_count * size_of::<BranchMemory>()) as u64)?;
        let mapping = MmapRaw::map_raw(&file)?;
        // Readahead would fill the page cache with the file's holes.
        mapping.advise(Advice::Random)?;
        Ok(Self { mapping, branch_count })
    }

    pub fn get_header(&self) -> &Header {
        // SAFETY: the mapping is page-aligned and starts with a `Header`, which consists of atomic
        // integers, so other processes may store any value in it.
        unsafe { &*self.mapping.as_ptr().cast() }
    }

    pub fn get_branches(&self) -> &[BranchMemory] {
        // SAFETY: as above. The header is followed by `branch_count` values of the same alignment.
        unsafe {
            let first_branch = self.mapping.as_ptr().add(size_of::<Header>()).cast();
            slice::from_raw_parts(first_branch, self.branch_count)
        }
    }
}
