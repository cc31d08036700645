//! Searches stored data for values that masking should have removed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use aho_corasick::AhoCorasick;
use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD};
use rustix::fs::{SeekFrom, seek};
use serde::Serialize;
use shadowtee_capture::Capture;
use shadowtee_database::Snapshot;
use shadowtee_masking::{Masker, find_unmasked_values};

use crate::escapes::Unescaped;
use crate::{AuditError, read_text};

const CHUNK_BYTES: u64 = 1 << 20;
/// Each chunk is searched with this much of its neighbors. It exceeds every pattern.
const CONTEXT_BYTES: usize = 16 << 10;
/// Shorter values occur in tokens and binary data by chance.
const VALUE_LENGTHS: std::ops::RangeInclusive<usize> = 4..=2048;
const MIN_ENCODED_LENGTH: usize = 8;
/// A URL in JSON in a JSON string has this many levels of escapes.
const MAX_ESCAPE_DEPTH: usize = 3;
/// The WHATWG labels of the usual charsets other than Unicode's.
const LEGACY_CHARSETS: &str = "big5 euc-jp euc-kr gbk iso-8859-2 iso-8859-5 iso-8859-7 iso-8859-15 \
    koi8-r shift_jis windows-874 windows-1250 windows-1251 windows-1252 windows-1253 windows-1254 \
    windows-1255 windows-1256 windows-1257";
/// The error of the zstd decoder when a frame is followed by other data.
const NO_FRAME_MESSAGE: &str = "Unknown frame descriptor";
const MAX_LEAK_COUNT: usize = 1000;

/// The occurrences of one value, or one kind of value, in one file or record.
#[derive(Debug, Serialize)]
pub struct Leak {
    /// The file, capture or run.
    pub location: String,
    /// The kind of value, or its line in the list. Never the value.
    pub description: String,
    /// The offset of the first occurrence, after decompression.
    pub offset: u64,
    /// The number of occurrences.
    pub count: u64,
}

/// Finds listed values in any of their usual encodings, and values that cannot be tokens.
pub struct Scanner {
    searcher: AhoCorasick,
    /// For each pattern of `searcher`, the line of its value.
    line_numbers: Vec<usize>,
    masker: Option<Masker>,
    /// False in a snapshot's files. A page has no delimiters, so a value's length can look like a
    /// digit of its neighbor. [`Scanner::scan_snapshots`] reads the same rows as text.
    detects_cards: bool,
    leaks: BTreeMap<(String, String), Leak>,
    /// The bytes searched so far.
    pub byte_count: u64,
    /// The occurrences found so far. Only the first 1,000 locations are listed.
    pub leak_count: u64,
}

impl Scanner {
    /// `values_file` has one value per line. Without `masker`, only listed cards are found.
    pub fn new(values_file: Option<&Path>, masker: Option<Masker>) -> Result<Self, AuditError> {
        let to_error = |message| AuditError::Invalid {
            path: values_file.unwrap_or(Path::new("")).into(),
            message,
        };
        let mut patterns = BTreeMap::new();
        let text = values_file.map(read_text).transpose()?.unwrap_or_default();
        for (line_number, value) in
            (1..).zip(text.lines().map(str::trim)).filter(|(_, value)| !value.is_empty())
        {
            if !VALUE_LENGTHS.contains(&value.len()) || value.contains('\r') {
                return Err(to_error(format!(
                    "line {line_number} must be one value of {VALUE_LENGTHS:?} bytes, ended by LF or CRLF"
                )));
            }
            patterns.extend(
                list_encodings(value)
                    .into_iter()
                    .map(|pattern| (pattern.to_ascii_lowercase(), line_number)),
            );
        }
        if values_file.is_some() && patterns.is_empty() {
            return Err(to_error("the file lists no value".into()));
        }
        let searcher = AhoCorasick::builder().ascii_case_insensitive(true).build(patterns.keys());
        let searcher = searcher.map_err(|error| to_error(error.to_string()))?;
        Ok(Self {
            searcher,
            line_numbers: patterns.into_values().collect(),
            masker,
            detects_cards: true,
            leaks: BTreeMap::new(),
            byte_count: 0,
            leak_count: 0,
        })
    }

    /// Searches the regular files at or under `root`, except `excluded_file`, and returns their
    /// number. It decompresses gzip and zstd files, and follows no link below `root`.
    pub fn scan_path(
        &mut self,
        root: &Path,
        excluded_file: Option<&Path>,
    ) -> Result<u64, AuditError> {
        let excluded_file = excluded_file.and_then(|path| path.canonicalize().ok());
        let mut file_count = 0;
        let mut snapshot_directory = None;
        for entry in walkdir::WalkDir::new(root).sort_by_file_name() {
            if let Ok(entry) = &entry {
                let outer =
                    snapshot_directory.take().filter(|it: &PathBuf| entry.path().starts_with(it));
                snapshot_directory =
                    outer.or_else(|| Snapshot::is_at(entry.path()).then(|| entry.path().into()));
            }
            self.detects_cards = snapshot_directory.is_none();
            let (path, result) = match entry {
                Ok(entry)
                    if !entry.file_type().is_file()
                        || entry.path().canonicalize().ok() == excluded_file =>
                {
                    continue;
                }
                Ok(entry) => (entry.path().to_owned(), self.scan_file(entry.path())),
                Err(error) => (error.path().unwrap_or(root).to_owned(), Err(error.into())),
            };
            match result {
                Ok(()) => file_count += 1,
                // A running cluster deletes files.
                Err(error) if error.kind() == io::ErrorKind::NotFound && path != root => {}
                Err(source) => return Err(AuditError::Read { path, source }),
            }
        }
        self.detects_cards = true;
        Ok(file_count)
    }

    fn scan_file(&mut self, path: &Path) -> io::Result<()> {
        let mut file = BufReader::new(File::open(path)?);
        let location = path.display().to_string();
        match file.fill_buf()? {
            [0x1f, 0x8b, 8, ..] => {
                self.scan_stream(&location, 0, flate2::bufread::MultiGzDecoder::new(file))
            }
            [0x28, 0xb5, 0x2f, 0xfd, ..] => {
                match self.scan_stream(&location, 0, zstd::Decoder::with_buffer(&mut file)?) {
                    // A tiered object continues with sections that are no frames.
                    Err(error) if error.to_string() == NO_FRAME_MESSAGE => {
                        self.scan_stream(&location, 0, file)
                    }
                    result => result,
                }
            }
            _ => self.scan_extents(&location, file.into_inner()),
        }
    }

    /// Searches `file` without its holes. A state server has files with gigabytes of them.
    fn scan_extents(&mut self, location: &str, mut file: File) -> io::Result<()> {
        let mut end = 0;
        loop {
            let start = match seek(&file, SeekFrom::Data(end)) {
                Err(rustix::io::Errno::NXIO) => return Ok(()),
                result => result?,
            };
            // A running cluster truncates files.
            end = seek(&file, SeekFrom::Hole(start)).unwrap_or(u64::MAX >> 1);
            file.seek(io::SeekFrom::Start(start))?;
            // The last byte of a value in UTF-16 can be in the hole.
            self.scan_stream(location, start, (&file).take(end - start + 1))?;
        }
    }

    fn scan_stream(
        &mut self,
        location: &str,
        mut window_offset: u64,
        mut input: impl Read,
    ) -> io::Result<()> {
        let (mut window, mut start) = (Vec::new(), 0);
        loop {
            let result = input.by_ref().take(CHUNK_BYTES).read_to_end(&mut window);
            if !result.as_ref().is_ok_and(|&byte_count| byte_count as u64 == CHUNK_BYTES) {
                self.scan_window(location, &window, start..window.len(), window_offset);
                return result.map(drop);
            }
            self.scan_window(location, &window, start..window.len() - CONTEXT_BYTES, window_offset);
            window_offset += window.drain(..window.len() - 2 * CONTEXT_BYTES).len() as u64;
            start = CONTEXT_BYTES;
        }
    }

    /// Searches every part of a saved capture.
    pub fn scan_capture(&mut self, capture: &Capture) {
        let request = &capture.exchange.request;
        let mut parts =
            vec![request.authority.as_bytes(), request.target.as_bytes(), &request.body];
        let response = capture.exchange.outcome.received_response();
        parts.extend(response.map(|response| &response.body[..]));
        let header_lists =
            response.into_iter().flat_map(|response| [&response.headers, &response.trailers]);
        let fields = header_lists.chain([&request.headers]).flat_map(|headers| headers.iter());
        parts.extend(fields.flat_map(|(name, value)| [name.as_bytes(), value]));
        self.scan_bytes(
            &format!("capture {} ({})", capture.header.id, capture.route),
            &parts.join(&b'\n'),
        );
    }

    /// Searches `bytes`, which came from `location`.
    pub fn scan_bytes(&mut self, location: &str, bytes: &[u8]) {
        self.scan_window(location, bytes, 0..bytes.len(), 0);
    }

    /// Returns the start and the line number of each listed value in `bytes`, behind up to
    /// `escape_depth` levels of escapes.
    fn find_listed_values(&self, bytes: &[u8], escape_depth: usize) -> BTreeSet<(usize, usize)> {
        let matches = self.searcher.find_iter(bytes);
        let mut found = BTreeSet::from_iter(
            matches.map(|it| (it.start(), self.line_numbers[it.pattern().as_usize()])),
        );
        if escape_depth > 0
            && !self.line_numbers.is_empty()
            && let Some(unescaped) = Unescaped::decode(bytes)
        {
            let inner = self.find_listed_values(&unescaped.bytes, escape_depth - 1).into_iter();
            found.extend(
                inner.map(|(start, line_number)| (unescaped.get_input_index(start), line_number)),
            );
        }
        found
    }

    /// Records the matches in `window` that start in `range`.
    fn scan_window(
        &mut self,
        location: &str,
        window: &[u8],
        range: std::ops::Range<usize>,
        window_offset: u64,
    ) {
        self.byte_count += range.len() as u64;
        let listed = self.find_listed_values(window, MAX_ESCAPE_DEPTH).into_iter();
        let listed =
            listed.map(|(start, line_number)| (start, format!("the value on line {line_number}")));
        let ascii: String =
            window.iter().map(|&byte| if byte.is_ascii() { byte.into() } else { '\0' }).collect();
        let detected =
            find_unmasked_values(&ascii, self.masker.as_ref().filter(|_| self.detects_cards))
                .map(|(found, kind)| (found.start, kind.to_owned()));
        for (start, description) in
            listed.chain(detected).filter(|(start, _)| range.contains(start))
        {
            self.leak_count += 1;
            let key = (location.to_owned(), description.clone());
            if self.leaks.len() < MAX_LEAK_COUNT || self.leaks.contains_key(&key) {
                let leak = Leak {
                    location: location.into(),
                    description,
                    offset: window_offset + start as u64,
                    count: 0,
                };
                self.leaks.entry(key).or_insert(leak).count += 1;
            }
        }
    }

    /// Lists what was found, by location.
    pub fn list_leaks(&self) -> Vec<&Leak> {
        self.leaks.values().collect()
    }
}

/// Returns `value` as text, forms, legacy charsets, UTF-16, hexadecimal and base64 write it, without escapes.
fn list_encodings(value: &str) -> Vec<Vec<u8>> {
    let texts = [value.into(), value.to_uppercase(), value.to_lowercase(), value.replace(' ', "+")];
    let mut derived = vec![
        hex::encode(value).into_bytes(),
        value.encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ];
    let charsets = LEGACY_CHARSETS
        .split_whitespace()
        .filter_map(|label| encoding_rs::Encoding::for_label(label.as_bytes()));
    let encoded = charsets.flat_map(|charset| texts.iter().map(|text| charset.encode(text)));
    derived.extend(
        encoded.filter(|(.., has_errors)| !has_errors).map(|(bytes, ..)| bytes.into_owned()),
    );
    if !value.contains(char::is_alphabetic) {
        derived.push(value.bytes().filter(u8::is_ascii_digit).collect());
    }
    // Base64 has one form for each of the three alignments. Whole groups do not depend on context.
    for aligned in
        (0..3).map(|skipped| value.as_bytes()[skipped..].as_chunks::<3>().0.as_flattened())
    {
        derived.extend(
            [STANDARD_NO_PAD.encode(aligned), URL_SAFE_NO_PAD.encode(aligned)]
                .map(String::into_bytes),
        );
    }
    derived.retain(|pattern| pattern.len() >= MIN_ENCODED_LENGTH);
    derived.extend(texts.map(String::into_bytes));
    derived
}
