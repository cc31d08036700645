//! Points the clock symbols of a process's vDSO at the payload, before the process runs.
//!
//! Every runtime finds these functions through the vDSO's symbol table, whether it is linked
//! statically or dynamically. No instruction of the kernel's image changes.

use std::fs::{self, File};
use std::io;
use std::mem::offset_of;
use std::os::unix::fs::FileExt;

use nix::unistd::Pid;
use object::NativeEndian;
use object::elf::{FileHeader64, PT_LOAD, ProgramHeader64, SHT_DYNSYM, Sym64};
use object::read::elf::{FileHeader, ProgramHeader, Sym};

use super::payload::*;
use super::tracee::write_words;

const REPLACED_FUNCTIONS: [(&str, usize); 3] = [
    ("clock_gettime", CLOCK_GETTIME_ENTRY),
    ("gettimeofday", GETTIMEOFDAY_ENTRY),
    ("time", TIME_ENTRY),
];

/// The changes to the image, which is the same in every 64-bit process. Offsets are from its start.
pub(super) struct VdsoPatch {
    payload_words: Vec<u64>,
    payload_offset: u64,
    kernel_function_offset: u64,
    /// `(offset, value)`
    replaced_fields: Vec<(u64, u64)>,
}

impl VdsoPatch {
    /// `page_path` is the path of the clock page in the sandbox.
    pub(super) fn new(
        page_path: &str,
        virtual_clocks: &[i32],
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let image = &read_own_image()?[..];
        let get_offset = |item: *const u8| item.addr() - image.as_ptr().addr();
        let header = FileHeader64::<NativeEndian>::parse(image)?;
        let segment = (header.program_headers(NativeEndian, image)?.iter())
            .find(|segment| segment.p_type(NativeEndian) == PT_LOAD)
            .filter(|segment| segment.p_vaddr(NativeEndian) == 0)
            .ok_or("it has no PT_LOAD segment at address 0")?;
        // The bytes after the segment are section headers and padding, which no loader reads.
        let payload_offset = (image.len() - PAYLOAD_BYTES) as u64;
        if segment.p_filesz(NativeEndian) > payload_offset {
            return Err(format!("it has fewer than {PAYLOAD_BYTES} unused bytes").into());
        }
        // rustix rejects a symbol outside the segment, so the segment grows over the payload.
        let segment_offset = get_offset(std::ptr::from_ref(segment).cast());
        let mut replaced_fields = vec![
            (segment_offset + offset_of!(ProgramHeader64<NativeEndian>, p_filesz), image.len()),
            (segment_offset + offset_of!(ProgramHeader64<NativeEndian>, p_memsz), image.len()),
        ];
        let symbols =
            header.sections(NativeEndian, image)?.symbols(NativeEndian, image, SHT_DYNSYM)?;
        let mut kernel_function_offset = None;
        for symbol in symbols.iter() {
            let name = str::from_utf8(symbol.name(NativeEndian, symbols.strings())?)?;
            let name = name.trim_start_matches("__vdso_");
            let Some(&(_, entry)) = REPLACED_FUNCTIONS.iter().find(|(other, _)| *other == name)
            else {
                continue;
            };
            if entry == CLOCK_GETTIME_ENTRY {
                kernel_function_offset = Some(symbol.st_value(NativeEndian));
            }
            let symbol_offset = get_offset(std::ptr::from_ref(symbol).cast());
            let field_offset = symbol_offset + offset_of!(Sym64<NativeEndian>, st_value);
            replaced_fields.push((field_offset, payload_offset as usize + entry));
        }
        let mut payload = PAYLOAD;
        payload[CLOCK_MASK_SLOT..PATH_SLOT]
            .copy_from_slice(&build_clock_mask(virtual_clocks).to_ne_bytes());
        payload[PATH_SLOT..MAP_PAGE_ENTRY - 1][..page_path.len()]
            .copy_from_slice(page_path.as_bytes());
        Ok(Self {
            payload_words: payload.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect(),
            payload_offset,
            kernel_function_offset: kernel_function_offset.ok_or("it has no clock_gettime")?,
            replaced_fields: (replaced_fields.into_iter())
                .map(|(offset, value)| (offset as u64, value as u64))
                .collect(),
        })
    }

    /// Patches a process that is stopped at the end of `execve`, and returns the payload's address.
    pub(super) fn apply(&self, pid: Pid) -> io::Result<u64> {
        let base = find_image_address(&format!("/proc/{pid}/auxv"))?;
        let mut payload_words = self.payload_words.clone();
        payload_words[KERNEL_FUNCTION_SLOT / size_of::<u64>()] = base + self.kernel_function_offset;
        write_words(pid, base + self.payload_offset, &payload_words)?;
        for &(offset, value) in &self.replaced_fields {
            write_words(pid, base + offset, &[value])?;
        }
        Ok(base + self.payload_offset)
    }
}

fn find_image_address(auxiliary_vector_path: &str) -> io::Result<u64> {
    let bytes = fs::read(auxiliary_vector_path)?;
    let entries = bytes.as_chunks::<8>().0.as_chunks::<2>().0.iter();
    (entries.map(|entry| entry.map(u64::from_ne_bytes)))
        .find_map(|[key, value]| (key == libc::AT_SYSINFO_EHDR).then_some(value))
        .ok_or_else(|| io::Error::other("the process has no vDSO"))
}

fn read_own_image() -> io::Result<Vec<u8>> {
    let find_address_range = |mappings: &str| {
        let line = mappings.lines().find(|line| line.ends_with("[vdso]"))?;
        let mut addresses = line.split(['-', ' ']).map(|text| u64::from_str_radix(text, 16).ok());
        Some((addresses.next()??, addresses.next()??))
    };
    let (start, end) = find_address_range(&String::from_utf8_lossy(&fs::read("/proc/self/maps")?))
        .ok_or_else(|| io::Error::other("the kernel maps no vDSO"))?;
    let mut image = vec![0; (end - start) as usize];
    File::open("/proc/self/mem")?.read_exact_at(&mut image, start)?;
    Ok(image)
}
