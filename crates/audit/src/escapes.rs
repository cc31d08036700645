//! Undoes the escapes of JSON, XML and URLs wherever they occur, whatever the surrounding format.

/// The longest character reference, `&#x10FFFF;`.
const MAX_REFERENCE_LENGTH: usize = 10;

/// Bytes without one level of escapes.
pub struct Unescaped {
    pub bytes: Vec<u8>,
    /// The end of each decoded escape, in `bytes` and in the input.
    escape_ends: Vec<[usize; 2]>,
}

impl Unescaped {
    /// Returns `None` if `input` has no escape.
    pub fn decode(input: &[u8]) -> Option<Self> {
        let (mut bytes, mut escape_ends, mut copied_length) = (Vec::new(), Vec::new(), 0);
        for index in memchr::memchr3_iter(b'\\', b'&', b'%', input) {
            if index >= copied_length
                && let Some((decoded, length)) = decode_escape(&input[index..])
            {
                bytes.extend_from_slice(&input[copied_length..index]);
                bytes.extend(decoded);
                copied_length = index + length;
                escape_ends.push([bytes.len(), copied_length]);
            }
        }
        (copied_length > 0).then(|| {
            bytes.extend_from_slice(&input[copied_length..]);
            Self { bytes, escape_ends }
        })
    }

    /// Returns the index in the input of the character at `index` of `bytes`.
    pub fn get_input_index(&self, index: usize) -> usize {
        let earlier_count = self.escape_ends.partition_point(|[end, _]| *end <= index);
        self.escape_ends[..earlier_count]
            .last()
            .map_or(index, |[end, input_end]| index - end + input_end)
    }
}

fn parse_number(digits: &[u8], radix: u32) -> Option<u32> {
    u32::from_str_radix(str::from_utf8(digits).ok()?, radix).ok()
}

/// Returns the bytes and the length of the escape that starts `input`.
fn decode_escape(input: &[u8]) -> Option<(Vec<u8>, usize)> {
    let parse_unit = |index: usize| {
        parse_number(input.get(index..index + 6)?.strip_prefix(b"\\u")?, 16).map(|it| it as u16)
    };
    let (character, length) = match input {
        [b'%', ..] => return Some((vec![parse_number(input.get(1..3)?, 16)? as u8], 3)),
        [b'\\', b'u', ..] => {
            let units = [0, 6].into_iter().map_while(parse_unit);
            let character = char::decode_utf16(units).next()?.ok()?;
            (character, 6 * character.len_utf16())
        }
        [b'\\', b't', ..] => ('\t', 2),
        [b'\\', byte @ (b'"' | b'\'' | b'/' | b'\\'), ..] => (char::from(*byte), 2),
        [b'&', ..] => {
            let length = input.iter().take(MAX_REFERENCE_LENGTH).position(|&byte| byte == b';')?;
            let character = match &input[1..length] {
                b"amp" => '&',
                b"apos" => '\'',
                b"gt" => '>',
                b"lt" => '<',
                b"quot" => '"',
                [b'#', b'x' | b'X', digits @ ..] => char::from_u32(parse_number(digits, 16)?)?,
                [b'#', digits @ ..] => char::from_u32(parse_number(digits, 10)?)?,
                _ => return None,
            };
            (character, length + 1)
        }
        _ => return None,
    };
    Some((character.to_string().into(), length))
}
