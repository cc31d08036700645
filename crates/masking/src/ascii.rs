//! Classes of ASCII bytes in a table. A test of several ranges compiles to unpredictable branches.

pub const DIGIT: u8 = 1;
pub const ALPHANUMERIC: u8 = 2;
/// Alphanumeric, `_` or `-`.
pub const IDENTIFIER: u8 = 4;
/// The punctuation of an email address, an escape, a label or a password hash.
pub const MARKER: u8 = 8;

/// Returns the classes of `byte`, as a set of bits.
#[inline(always)]
pub fn get_byte_class(byte: u8) -> u8 {
    static CLASSES: [u8; 256] = {
        let (mut classes, mut byte) = ([0; 256], 0_u8);
        while byte < 0x80 {
            classes[byte as usize] = match byte {
                b'0'..=b'9' => DIGIT | ALPHANUMERIC | IDENTIFIER,
                b'a'..=b'z' | b'A'..=b'Z' => ALPHANUMERIC | IDENTIFIER,
                b'_' | b'-' => IDENTIFIER,
                b'@' | b'%' | b'&' | b'\\' | b'=' | b':' | b'$' => MARKER,
                _ => 0,
            };
            byte += 1;
        }
        classes
    };
    CLASSES[usize::from(byte)]
}
