//! One suite for every backend. It mounts filesystems, so it runs as root.

#[allow(dead_code, reason = "the library uses the rest")]
#[path = "../../preload/block_map.rs"]
mod block_map;
mod model;
mod mounts;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use shadowtee_config::OverlayBackend;
use shadowtee_overlay::{OverlayError, get_directory_size, open_image};

use crate::mounts::{Mounted, OWNER, Workspace};

const MIB: u64 = 1 << 20;

macro_rules! define_suite {
    ($($module:ident => $backend:expr,)*) => {$(
        mod $module {
            use super::*;

            #[test]
            fn behaves_like_a_plain_directory() {
                model::check_against_plain_directory($backend);
            }

            #[test]
            fn isolates_overlays_and_measures_their_growth() {
                check_isolation_and_size($backend);
            }

            #[test]
            fn keeps_concurrent_writes_to_shared_blocks() {
                check_concurrent_writes($backend);
            }

            #[test]
            fn lists_a_large_directory_while_it_is_emptied() {
                check_listing_during_removal($backend);
            }
        }
    )*};
}

define_suite! {
    fuse => OverlayBackend::Fuse,
    reflink => OverlayBackend::Reflink,
    copy => OverlayBackend::Copy,
}

fn open_for_writing(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

fn check_isolation_and_size(backend: OverlayBackend) {
    let workspace = Workspace::create(backend);
    let original = vec![1; 16 * MIB as usize];
    fs::write(workspace.get_base_directory().join("table"), &original).unwrap();
    let image = workspace.open_image();
    let directory = workspace.create_path();
    let first = Mounted::new(image.clone().create_overlay(&directory, OWNER).unwrap());
    let second = workspace.mount(&image);
    assert!(first.overlay.get_size().unwrap() < MIB);

    let file = open_for_writing(&first.path.join("table"));
    file.write_all_at(&vec![2; 6 * MIB as usize], 12 * MIB).unwrap();
    file.sync_all().unwrap();
    // Overwriting costs a plain copy nothing.
    let expected_size = if backend == OverlayBackend::Copy { 2 * MIB } else { 6 * MIB };
    let size = first.overlay.get_size().unwrap();
    assert!((expected_size..expected_size + MIB).contains(&size), "{size}");
    assert!(fs::read(second.path.join("table")).unwrap() == original);
    assert!(fs::read(workspace.get_base_directory().join("table")).unwrap() == original);

    drop((file, first));
    assert!(!directory.exists());
}

fn check_concurrent_writes(backend: OverlayBackend) {
    const THREAD_COUNT: u64 = 4;
    const RECORD_BYTES: u64 = 1000;
    const RECORD_COUNT: u64 = 4000;
    let workspace = Workspace::create(backend);
    let size = (RECORD_BYTES * RECORD_COUNT) as usize;
    fs::write(workspace.get_base_directory().join("table"), vec![0xff; size]).unwrap();
    let mounted = workspace.mount(&workspace.open_image());
    let create_record = |index: u64| [(index % 251) as u8; RECORD_BYTES as usize];
    std::thread::scope(|scope| {
        for first_index in 0..THREAD_COUNT {
            let file = open_for_writing(&mounted.path.join("table"));
            scope.spawn(move || {
                for index in (first_index..RECORD_COUNT).step_by(THREAD_COUNT as usize) {
                    let mut record = [0; RECORD_BYTES as usize];
                    file.read_exact_at(&mut record, index * RECORD_BYTES).unwrap();
                    assert_eq!(record, [0xff; RECORD_BYTES as usize]);
                    file.write_all_at(&create_record(index), index * RECORD_BYTES).unwrap();
                }
            });
        }
    });
    let expected: Vec<_> = (0..RECORD_COUNT).flat_map(create_record).collect();
    assert!(fs::read(mounted.path.join("table")).unwrap() == expected);
}

fn check_listing_during_removal(backend: OverlayBackend) {
    let workspace = Workspace::create(backend);
    for index in 0..3000 {
        File::create(workspace.get_base_directory().join(format!("relation-{index}"))).unwrap();
    }
    let mounted = workspace.mount(&workspace.open_image());
    let entries = fs::read_dir(&mounted.path).unwrap();
    assert_eq!(entries.map(|entry| fs::remove_file(entry.unwrap().path()).unwrap()).count(), 3000);
    assert_eq!(fs::read_dir(&mounted.path).unwrap().count(), 0);
}

#[test]
fn fuse_overlay_of_a_terabyte_stores_only_the_written_blocks() {
    let workspace = Workspace::create(OverlayBackend::Fuse);
    for index in 0..1024 {
        let segment = File::create(workspace.get_base_directory().join(index.to_string()));
        segment.unwrap().set_len(1024 * MIB).unwrap();
    }
    let mounted = workspace.mount(&workspace.open_image());
    open_for_writing(&mounted.path.join("1023")).write_all_at(b"x", 1024 * MIB - 1).unwrap();
    // The block map has 64 bytes for each file, and one page of its bitmaps has been written.
    let map_size = get_directory_size(&mounted.direct_reads.as_ref().unwrap().directories[1].0);
    let map_size = map_size.unwrap();
    assert!(map_size <= 1024 * 64 + (16 << 10), "{map_size}");
    assert!(mounted.overlay.get_size().unwrap() - map_size <= 32 << 10);
}

#[test]
fn chooses_a_backend_and_explains_an_unusable_one() {
    // No tmpfs can clone a file.
    let base = tempfile::tempdir_in("/dev/shm").unwrap();
    let base = base.path();
    fs::write(base.join("table"), "content").unwrap();
    assert_eq!(open_image(base, base, None).unwrap().backend(), OverlayBackend::Fuse);
    let error = open_image(base, base, Some(OverlayBackend::Reflink)).err().unwrap().to_string();
    assert!(
        error.starts_with("database.overlay_backend = \"reflink\" does not work here"),
        "{error}"
    );
}

#[test]
fn copy_is_refused_before_it_fills_the_disk() {
    let source = Workspace::create(OverlayBackend::Copy);
    fs::write(source.get_base_directory().join("table"), vec![1; 200 * MIB as usize]).unwrap();
    let small_filesystem = Workspace::create(OverlayBackend::Reflink);
    let directory = small_filesystem.create_path();
    let result = source.open_image().create_overlay(&directory, OWNER);
    assert!(matches!(result, Err(OverlayError::InsufficientSpace { .. })));
    assert!(!directory.exists());
}
