//! Applies random operations to an overlay and to a plain directory, and compares the results.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU8;

use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestRunner};
use rustix::fs::{FallocateFlags, fallocate};
use shadowtee_config::OverlayBackend;
use shadowtee_overlay::{CopyMethod, OwnedDirectory, copy_directory};
use walkdir::WalkDir;

use crate::block_map::{BLOCK_BYTES, find_base_path};
use crate::mounts::{Mounted, OWNER, Workspace};

const BASE_FILES: [(&str, u64); 4] =
    [("a", 5 * BLOCK_BYTES), ("b", 3 * BLOCK_BYTES + 100), ("d/a", 17), ("d/b", 0)];
const PATHS: [&str; 10] = ["a", "a", "b", "c", "d", "d/a", "d/b", "e", "e/a", "d/e"];
const HANDLE_COUNT: usize = 3;

#[derive(Clone, Debug)]
enum Operation {
    Open { handle: usize, path: &'static str, truncates: bool },
    Write { handle: usize, offset: u64, length: u64, seed: u8 },
    Read { handle: usize, offset: u64, length: u64 },
    Truncate { handle: usize, size: u64 },
    Allocate { handle: usize, offset: u64, length: u64 },
    Append { path: &'static str, length: u64 },
    CreateDirectory(&'static str),
    RemoveFile(&'static str),
    RemoveDirectory(&'static str),
    Rename(&'static str, &'static str),
}

#[derive(Clone, Debug)]
enum Step {
    Apply(Operation),
    /// Continues on a new overlay of the frozen one.
    Freeze,
}

/// Mostly at or beside a block boundary.
fn generate_position(block_count: u64) -> impl Strategy<Value = u64> {
    let offset = prop_oneof![Just(0), Just(1), Just(BLOCK_BYTES - 1), 0..BLOCK_BYTES];
    (0..block_count, offset).prop_map(|(block, offset)| block * BLOCK_BYTES + offset)
}

fn generate_step() -> impl Strategy<Value = Step> {
    let (path, handle) = (|| prop::sample::select(&PATHS[..]), || 0..HANDLE_COUNT);
    let range = || (handle(), generate_position(8), generate_position(3));
    let operation = prop_oneof![
        4 => (handle(), path(), prop::bool::weighted(0.1)).prop_map(|(handle, path, truncates)| Operation::Open { handle, path, truncates }),
        8 => (range(), any::<u8>()).prop_map(|((handle, offset, length), seed)| Operation::Write { handle, offset, length, seed }),
        4 => range().prop_map(|(handle, offset, length)| Operation::Read { handle, offset, length }),
        4 => (handle(), generate_position(7)).prop_map(|(handle, size)| Operation::Truncate { handle, size }),
        1 => range().prop_map(|(handle, offset, length)| Operation::Allocate { handle, offset, length }),
        1 => (path(), generate_position(2)).prop_map(|(path, length)| Operation::Append { path, length }),
        1 => path().prop_map(Operation::CreateDirectory),
        1 => path().prop_map(Operation::RemoveFile),
        1 => path().prop_map(Operation::RemoveDirectory),
        2 => (path(), path()).prop_map(|(source, target)| Operation::Rename(source, target)),
    ];
    prop_oneof![30 => operation.prop_map(Step::Apply), 1 => Just(Step::Freeze)]
}

/// No byte is zero, so data and holes differ.
fn create_data(length: u64, seed: u8) -> Vec<u8> {
    (0..length).map(|index| ((index + u64::from(seed)) % 251) as u8 + 1).collect()
}

/// A process that has files open below `root`.
struct Client {
    root: PathBuf,
    handles: [Option<File>; HANDLE_COUNT],
}

impl Client {
    fn new(root: &Path) -> Self {
        let open = |path| File::options().read(true).write(true).open(root.join(path)).ok();
        Self { root: root.into(), handles: ["a", "b", "a"].map(open) }
    }

    /// Returns the bytes read and the lengths of the open files.
    fn apply_operation(&mut self, operation: &Operation) -> io::Result<(Vec<u8>, Vec<u64>)> {
        let get_file = |handle: usize| self.handles[handle].as_ref().ok_or(io::ErrorKind::NotFound);
        let mut data = Vec::new();
        match *operation {
            Operation::Open { handle, path, truncates } => {
                let mut options = File::options();
                options.read(true).write(true).create(true).truncate(truncates);
                self.handles[handle] = Some(options.open(self.root.join(path))?);
            }
            Operation::Write { handle, offset, length, seed } => {
                get_file(handle)?.write_all_at(&create_data(length, seed), offset)?
            }
            Operation::Read { handle, offset, length } => {
                data.resize(length as usize, 0);
                let read_length = get_file(handle)?.read_at(&mut data, offset)?;
                data.truncate(read_length);
            }
            Operation::Truncate { handle, size } => get_file(handle)?.set_len(size)?,
            Operation::Allocate { handle, offset, length } => {
                fallocate(get_file(handle)?, FallocateFlags::empty(), offset, length)?
            }
            Operation::Append { path, length } => File::options()
                .append(true)
                .open(self.root.join(path))?
                .write_all(&create_data(length, 0))?,
            Operation::CreateDirectory(path) => fs::create_dir(self.root.join(path))?,
            Operation::RemoveFile(path) => fs::remove_file(self.root.join(path))?,
            Operation::RemoveDirectory(path) => fs::remove_dir(self.root.join(path))?,
            Operation::Rename(source, target) => {
                fs::rename(self.root.join(source), self.root.join(target))?
            }
        }
        Ok((
            data,
            self.handles.iter().flatten().map(|file| file.metadata().unwrap().len()).collect(),
        ))
    }
}

/// Returns each file's content, and `None` for each directory.
fn read_tree(root: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let entries = WalkDir::new(root).min_depth(1).into_iter().map(Result::unwrap);
    let describe = |entry: walkdir::DirEntry| {
        let content = entry.file_type().is_file().then(|| fs::read(entry.path()).unwrap());
        (entry.path().strip_prefix(root).unwrap().to_owned(), content)
    };
    entries.map(describe).collect()
}

/// Compares each range of an open file that the block map sends to the base with the model's file.
/// Returns the number of such ranges.
fn check_direct_reads(mounted: &Mounted, [model, client]: &[Client; 2]) -> usize {
    let Some(direct_reads) = &mounted.direct_reads else { return 0 };
    let [(base_directory, base_target), (map_directory, _)] = &direct_reads.directories;
    let map = fs::read(map_directory.join("blocks")).unwrap();
    let map: Vec<_> = map.into_iter().map(AtomicU8::new).collect();
    let mut direct_count = 0;
    for (expected, file) in model.handles.iter().flatten().zip(client.handles.iter().flatten()) {
        let inode = file.metadata().unwrap().ino();
        for offset in (0..12).map(|index| index * BLOCK_BYTES / 2) {
            let Some(path) = find_base_path(&map, inode, offset..offset + BLOCK_BYTES) else {
                continue;
            };
            let path = Path::new(CStr::from_bytes_until_nul(&path).unwrap().to_str().unwrap());
            let base = File::open(base_directory.join(path.strip_prefix(base_target).unwrap()));
            let read_block = |file: &File| {
                let mut block = vec![0; BLOCK_BYTES as usize];
                file.read_exact_at(&mut block, offset).map(|()| block).unwrap()
            };
            assert!(read_block(&base.unwrap()) == read_block(expected), "{path:?} at {offset}");
            direct_count += 1;
        }
    }
    direct_count
}

fn check_steps(workspace: &Workspace, steps: Vec<Step>) -> Result<(), TestCaseError> {
    let scratch = OwnedDirectory::create(&workspace.create_path()).unwrap();
    let model_root = scratch.path().join("model");
    copy_directory(&workspace.get_base_directory(), &model_root, &[], CopyMethod::Copy, OWNER)
        .unwrap();
    let (image, directory) = (workspace.open_image(), scratch.path().join("overlay"));
    let mut mounted = Mounted::new(image.create_overlay(&directory, OWNER).unwrap());
    let mut frozen_images = Vec::new();
    let mut clients = [Client::new(&model_root), Client::new(&mounted.path)];
    // 9 ranges of `a` for each of two handles, and 5 of `b`.
    let expected_count = if mounted.direct_reads.is_some() { 23 } else { 0 };
    prop_assert_eq!(check_direct_reads(&mounted, &clients), expected_count);
    for (index, step) in steps.iter().enumerate() {
        if let Step::Apply(operation) = step {
            let [expected, actual] = clients
                .each_mut()
                .map(|client| client.apply_operation(operation).map_err(|error| error.kind()));
            prop_assert!(expected == actual, "step {index} differs: {step:?}");
            check_direct_reads(&mounted, &clients);
            continue;
        }
        drop(clients);
        let (overlay, next_directory) = (mounted.unmount(), scratch.path().join(index.to_string()));
        let image = overlay.freeze().unwrap();
        frozen_images.push((image.clone(), read_tree(&model_root)));
        mounted = Mounted::new(image.create_overlay(&next_directory, OWNER).unwrap());
        clients = [Client::new(&model_root), Client::new(&mounted.path)];
        check_direct_reads(&mounted, &clients);
    }
    prop_assert!(read_tree(&model_root) == read_tree(&mounted.path), "the final trees differ");
    for (image, expected) in frozen_images {
        prop_assert!(
            read_tree(&workspace.mount(&image).path) == expected,
            "a frozen image changed"
        );
    }
    Ok(())
}

pub fn check_against_plain_directory(backend: OverlayBackend) {
    let workspace = Workspace::create(backend);
    let base_directory = workspace.get_base_directory();
    fs::create_dir(base_directory.join("d")).unwrap();
    for (seed, (path, length)) in (100..).zip(BASE_FILES) {
        fs::write(base_directory.join(path), create_data(length, seed)).unwrap();
    }
    let original_base = read_tree(&base_directory);
    let config =
        Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() };
    let steps = prop::collection::vec(generate_step(), 1..80);
    TestRunner::new(config).run(&steps, |steps| check_steps(&workspace, steps)).unwrap();
    assert!(read_tree(&base_directory) == original_base);
}
