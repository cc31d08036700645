use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use super::*;

const NAME: &str = "7.changes";
/// The bytes `abc` at offset 5 of block 3, in format 1.
const FRAME_BYTES: &[u8] =
    b"\x01\xfae\xd9\x9eW\xab\x19\x7f\0\0\0\x05\0\0\0\x08\0\0\0\x0c(\xb5/\xfd \x03\x19\0\0abc";
const BLOCK_BYTES: usize = FILE_BLOCK_BYTES as usize;

fn get_block(index: u64) -> BlockId {
    BlockId { file_name: NAME.into(), index }
}

fn write_bytes(store: &FileStore, index: u64, start: u32, bytes: &[u8]) -> Result<bool, FileError> {
    store.write_frames(&get_block(index), &Frames::encode(&get_block(index), start, bytes).unwrap())
}

fn read_bytes(store: &FileStore, index: u64) -> Vec<u8> {
    store.read_block(&get_block(index)).unwrap().decode().unwrap().into()
}

fn open_store(directory: &Path) -> FileStore {
    FileStore::open(directory.join("files")).unwrap()
}

#[test]
fn a_frame_of_format_1_is_valid_only_in_its_block() {
    let encoded = bytes::Bytes::from_static(FRAME_BYTES);
    let frames = Frames::parse_prefix(&get_block(3), &encoded);
    assert_eq!((frames.decode().unwrap(), frames.range), ("abc".into(), 5..8));
    assert_eq!(Frames::parse_prefix(&get_block(4), &encoded), Frames::default());
}

#[test]
fn a_write_must_continue_or_extend_the_stored_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    assert_eq!(write_bytes(&store, 0, 0, b"ab"), Ok(true));
    assert_eq!(write_bytes(&store, 0, 4, b"ef"), Ok(false));
    assert_eq!(write_bytes(&store, 0, 2, b"cd"), Ok(true));
    assert_eq!(write_bytes(&store, 0, 2, b"cd"), Ok(true));
    assert_eq!(write_bytes(&store, 0, 2, b"cdef"), Ok(false));
    let frames = store.read_block(&get_block(0)).unwrap().select_range(&(3..9));
    assert_eq!((frames.decode().unwrap(), frames.range), ("cd".into(), 2..4));
    let closed = Err(FileError::Closed(NAME.into()));
    assert_eq!(write_bytes(&store, 0, 0, b"ab\0\0ef"), closed);
    assert_eq!(write_bytes(&store, 0, 0, b"abcdef"), Ok(true));

    store
        .merge_state(NAME, FileState { length: 7, is_sealed: true, ..Default::default() })
        .unwrap();
    let store = open_store(directory.path());
    assert_eq!(write_bytes(&store, 0, 6, b"gh"), closed);
    assert_eq!(write_bytes(&store, 0, 6, b"g"), Ok(true));
    assert_eq!(read_bytes(&store, 0), b"abcdefg");
    assert!(store.merge_state("../other", FileState::default()).is_err());
}

#[test]
fn a_torn_or_corrupt_block_keeps_its_intact_prefix_and_counts_as_missing() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let remainder = vec![1; BLOCK_BYTES - 2];
    for (index, start, bytes) in
        [(0, 0, &b"ab"[..]), (0, 2, &remainder), (2, 0, b"cd"), (2, 2, b"e")]
    {
        assert_eq!(write_bytes(&store, index, start, bytes), Ok(true));
    }
    let edit_file = |name: &str, edit: fn(&mut Vec<u8>)| {
        let path = directory.path().join("files").join(NAME).join(name);
        let mut content = fs::read(&path).unwrap();
        edit(&mut content);
        fs::write(path, content).unwrap();
    };
    edit_file("0.block", |content| *content.last_mut().unwrap() ^= 1);
    edit_file("2.open", |content| _ = content.pop());

    let store = open_store(directory.path());
    assert_eq!(store.list_missing_offsets(NAME), [FILE_BLOCK_BYTES]);
    assert_eq!(read_bytes(&store, 0), b"ab");
    assert_eq!(store.list_missing_offsets(NAME), [2, FILE_BLOCK_BYTES]);
    assert_eq!([1, 2].map(|offset| store.probe_file(NAME, offset).1), [true, false]);
    assert_eq!(write_bytes(&store, 0, 2, &remainder), Ok(true));
    assert_eq!(write_bytes(&store, 2, 2, b"ef"), Ok(true));

    let store = open_store(directory.path());
    assert_eq!((read_bytes(&store, 0).len(), read_bytes(&store, 2)), (BLOCK_BYTES, b"cdef".into()));
    assert_eq!(store.list_files()[NAME].readable_length, FILE_BLOCK_BYTES);
}

#[test]
fn a_tombstone_deletes_the_blocks_and_refuses_writes_until_it_expires() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    assert_eq!(write_bytes(&store, 0, 0, b"ab"), Ok(true));
    let deleted_at = Some(SystemTime::now() - Duration::from_hours(31 * 24));
    let tombstone = FileState { deleted_at, ..FileState::default() };
    store.merge_state(NAME, tombstone).unwrap();

    let store = open_store(directory.path());
    assert_eq!(store.find_next_block(&BlockId::default()), None);
    assert_eq!(write_bytes(&store, 0, 0, b"ab"), Err(FileError::Closed(NAME.into())));
    store.remove_expired_tombstones();
    store.merge_state(NAME, tombstone).unwrap();
    assert_eq!(fs::read_dir(directory.path().join("files")).unwrap().count(), 0);
}
