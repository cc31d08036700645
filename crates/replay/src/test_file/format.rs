//! The encoding of a test file: one zstd frame with a size and a checksum, which holds a header line and
//! postcard. Nothing inside is compressed again, so `shadowtee scan` reads every value.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use shadowtee_capture::CaptureKind;
use zstd::zstd_safe::{self, CParameter};

use super::{TestFile, TestFileError};

/// The format version and a newline follow.
const HEADER_PREFIX: &str = "shadowtee test file ";
/// It covers the postcard encoding of [`TestFile`], including that of captures and of a snapshot's extract.
const FORMAT_VERSION: &str = "1";
/// The limit on a file, both as it is stored and after decompression.
pub(super) const MAX_FILE_BYTES: u64 = 256 << 20;
const COMPRESSION_LEVEL: i32 = 9;
const FRAME_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const WRONG_TYPE_MESSAGE: &str = "it was not written by `shadowtee export`";

/// Embeds a value as JSON, for types whose fields are optional.
pub(super) mod json_text {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(
        value: &impl Serialize,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

fn check_size(byte_count: u64, state: &str) -> Result<(), String> {
    match byte_count <= MAX_FILE_BYTES {
        true => Ok(()),
        false => Err(format!("it exceeds the limit of {} MiB {state}", MAX_FILE_BYTES >> 20)),
    }
}

fn describe_damage(cause: impl std::fmt::Display) -> String {
    format!("it is damaged: {cause}")
}

fn compress_frame(content: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    compressor.set_parameter(CParameter::ChecksumFlag(true))?;
    compressor.compress(content)
}

fn decompress_frame(frame: &[u8]) -> Result<Vec<u8>, String> {
    if !frame.starts_with(&FRAME_MAGIC) {
        return Err(WRONG_TYPE_MESSAGE.into());
    }
    let size =
        zstd_safe::get_frame_content_size(frame).map_err(|_| describe_damage("invalid header"))?;
    let size = size.ok_or(WRONG_TYPE_MESSAGE)?;
    check_size(size, "after decompression")?;
    zstd::bulk::decompress(frame, size as usize).map_err(describe_damage)
}

fn read_frame(path: &Path) -> Result<Vec<u8>, String> {
    let file = File::open(path).map_err(|error| error.to_string())?;
    check_size(file.metadata().map_err(|error| error.to_string())?.len(), "on disk")?;
    // A pipe has no size.
    let mut frame = Vec::new();
    file.take(MAX_FILE_BYTES).read_to_end(&mut frame).map_err(|error| error.to_string())?;
    Ok(frame)
}

impl TestFile {
    /// Reads and checks the file at `path`.
    pub fn read(path: &Path) -> Result<Self, TestFileError> {
        let result = read_frame(path).and_then(|frame| Self::decode(&frame));
        result.map_err(|reason| TestFileError::File { action: "read", path: path.into(), reason })
    }

    /// Replaces the file at `path`, and returns its size. After a failure, `path` is unchanged.
    pub fn write(&self, path: &Path) -> Result<u64, TestFileError> {
        let write_frame = |frame: Vec<u8>| -> std::io::Result<u64> {
            let mut file =
                tempfile::NamedTempFile::new_in(std::path::absolute(path)?.with_file_name(""))?;
            file.write_all(&frame)?;
            file.persist(path)?.sync_all()?;
            Ok(frame.len() as u64)
        };
        let result =
            self.encode().and_then(|frame| write_frame(frame).map_err(|it| it.to_string()));
        result.map_err(|reason| TestFileError::File { action: "write", path: path.into(), reason })
    }

    fn encode(&self) -> Result<Vec<u8>, String> {
        let header = format!("{HEADER_PREFIX}{FORMAT_VERSION}\n").into_bytes();
        let content = postcard::to_extend(self, header).map_err(|error| error.to_string())?;
        check_size(content.len() as u64, "before compression; export fewer sessions or tables")?;
        compress_frame(&content).map_err(|error| error.to_string())
    }

    fn decode(frame: &[u8]) -> Result<Self, String> {
        let content = decompress_frame(frame)?;
        let rest = content.strip_prefix(HEADER_PREFIX.as_bytes()).ok_or(WRONG_TYPE_MESSAGE)?;
        let (version, rest) = rest.split_at(memchr::memchr(b'\n', rest).ok_or(WRONG_TYPE_MESSAGE)?);
        if version != FORMAT_VERSION.as_bytes() {
            let version = version[..version.len().min(16)].escape_ascii();
            return Err(format!(
                "it has format version {version}, and this release reads {FORMAT_VERSION}"
            ));
        }
        let file: Self = postcard::from_bytes(&rest[1..]).map_err(describe_damage)?;
        let sessions = &file.traffic.sessions;
        let mut kinds = file.traffic.iter_requests().map(|request| request.capture.header.kind);
        if sessions.is_empty()
            || sessions.iter().any(Vec::is_empty)
            || !kinds.all(|kind| matches!(kind, CaptureKind::Inbound { .. }))
        {
            return Err(describe_damage("it has no session, or an invalid one"));
        }
        drop(kinds);
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIXTURE: &[u8] = include_bytes!("../../../../tests/formats/fixtures/version-1.shadowtee");

    fn get_error(frame: &[u8]) -> String {
        TestFile::decode(frame).err().expect("the frame is invalid")
    }

    #[test]
    fn encoding_the_fixture_again_gives_the_same_content() {
        let frame = TestFile::decode(FIXTURE).unwrap().encode().unwrap();
        assert!(decompress_frame(&frame).unwrap() == decompress_frame(FIXTURE).unwrap());
    }

    #[test]
    fn refuses_a_truncated_file_and_never_accepts_changed_content() {
        let content = decompress_frame(FIXTURE).unwrap();
        for index in (0..FIXTURE.len()).filter(|index| *index < 32 || index % 101 == 0) {
            assert!(TestFile::decode(&FIXTURE[..index]).is_err(), "length {index}");
            let mut frame = FIXTURE.to_vec();
            frame[index] ^= 1;
            assert!(decompress_frame(&frame).ok().is_none_or(|it| it == content), "index {index}");
        }
    }

    #[test]
    fn names_an_unknown_version_and_another_kind_of_file() {
        let newer = compress_frame(format!("{HEADER_PREFIX}2\n").as_bytes()).unwrap();
        assert_eq!(get_error(&newer), "it has format version 2, and this release reads 1");
        assert_eq!(get_error(&compress_frame(b"other content\n").unwrap()), WRONG_TYPE_MESSAGE);
        assert_eq!(get_error(b"[service.v1]"), WRONG_TYPE_MESSAGE);
    }
}
