//! Decodes a Python pickle of protocol 2 to 5 into a tree. Nothing is imported or called.
//!
//! An instance is an object with `(class)`, `(arguments)` and its attributes, so that no argument is lost.

use foldhash::HashMap;
use shadowtee_codec::MAX_DEPTH;

use super::opaque::decode_opaque;
use crate::value::Value;

/// Longer `bytes` can hold several values, so they are not one term.
const MAX_HEX_BYTES: usize = 32;
/// The bytes of a UUID, which is pickled as an integer.
const UUID_BYTES: usize = 16;
/// The most bytes of text that references may repeat, in all.
const MAX_REFERENCED_BYTES: usize = 32 << 20;

#[derive(Default)]
struct Unpickler<'a> {
    input: &'a [u8],
    /// Each value and its depth.
    stack: Vec<(Value<'a>, usize)>,
    /// The length of `stack` at each open `MARK`.
    marks: Vec<usize>,
    /// A container can be changed after it is stored here, so it is represented by its ordinal.
    memo: HashMap<usize, Value<'a>>,
    container_count: usize,
    copied_byte_count: usize,
}

fn format_hex(bytes: impl Iterator<Item = u8>) -> String {
    bytes.map(|byte| format!("{byte:02x}")).collect()
}

/// `bytes` is in little-endian two's complement. Above 64 bits, it becomes hexadecimal of a fixed width.
fn build_long(bytes: &[u8]) -> Value<'static> {
    let is_negative = bytes.last().is_some_and(|&byte| byte >= 0x80);
    let sign_byte = if is_negative { 0xff } else { 0 };
    let get_byte = |index: usize| bytes.get(index).copied().unwrap_or(sign_byte);
    if bytes.len() <= size_of::<i64>() {
        return build_number(i64::from_le_bytes(std::array::from_fn(get_byte)));
    }
    let length = bytes.iter().rposition(|&byte| byte != sign_byte).map_or(0, |index| index + 1);
    let digits = format_hex((0..length.max(UUID_BYTES)).rev().map(get_byte));
    Value::String(if is_negative { format!("-{digits}") } else { digits }.into())
}

fn build_number(number: impl ToString) -> Value<'static> {
    Value::Number(number.to_string().into())
}

impl<'a> Unpickler<'a> {
    fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.input.split_off(..N)?.try_into().ok()
    }

    /// Reads an unsigned little-endian integer of `width` bytes.
    fn read_unsigned(&mut self, width: usize) -> Option<usize> {
        let bytes = self.input.split_off(..width)?.iter().rev();
        Some(bytes.fold(0, |sum, &byte| sum << 8 | usize::from(byte)))
    }

    /// Reads a length of `width` bytes, and that many bytes.
    fn read_bytes(&mut self, width: usize) -> Option<&'a [u8]> {
        let length = self.read_unsigned(width)?;
        self.input.split_off(..length)
    }

    fn read_line(&mut self) -> Option<&'a str> {
        let line = self.input.split_off(..=memchr::memchr(b'\n', self.input)?)?;
        Some(str::from_utf8(line).ok()?.trim_end())
    }

    /// Pops `count` values, or else those above the last mark. Also returns their container's depth.
    fn pop_values(&mut self, count: Option<usize>) -> Option<(Vec<Value<'a>>, usize)> {
        let start = match count {
            Some(count) => self.stack.len().checked_sub(count)?,
            None => self.marks.pop().filter(|&start| start <= self.stack.len())?,
        };
        let depth = 1 + self.stack[start..].iter().map(|item| item.1).max().unwrap_or(0);
        let values = self.stack.drain(start..).map(|item| item.0).collect();
        (depth < MAX_DEPTH).then_some((values, depth))
    }

    fn store_reference(&mut self, index: usize) -> Option<()> {
        let value = match &self.stack.last()?.0 {
            Value::Array(_) | Value::Object(_) => {
                self.container_count += 1;
                Value::String(format!("(reference {})", self.container_count).into())
            }
            value => value.clone(),
        };
        self.count_copy(&value)?;
        self.memo.insert(index, value);
        Some(())
    }

    fn count_copy(&mut self, value: &Value) -> Option<()> {
        self.copied_byte_count += value.as_text().map_or(0, str::len);
        (self.copied_byte_count <= MAX_REFERENCED_BYTES).then_some(())
    }

    /// Adds the values of `APPEND`, `SETITEM`, `ADDITEMS` or `BUILD` to the container below them.
    fn extend_container(&mut self, opcode: u8) -> Option<()> {
        let count = match opcode {
            b'a' | b'b' => Some(1),
            b's' => Some(2),
            _ => None,
        };
        let (mut values, depth) = self.pop_values(count)?;
        let (container, container_depth) = self.stack.last_mut()?;
        *container_depth = depth.max(*container_depth);
        match (opcode, container) {
            (b'a' | b'e', Value::Array(elements)) => elements.extend(values),
            // Each process has another order for a set.
            (0x90, Value::Array(elements)) => {
                elements.extend(values);
                elements.sort_by_cached_key(Value::compute_hash);
            }
            (b's' | b'u', Value::Object(members)) => {
                let mut values = values.into_iter();
                while let Some(key) = values.next() {
                    let key =
                        if let Value::String(key) = key { key } else { key.to_string().into() };
                    members.push((key, values.next()?));
                }
            }
            (b'b', Value::Object(members)) => match values.pop()? {
                Value::Object(attributes) => members.extend(attributes),
                state => members.push(("(state)".into(), state)),
            },
            _ => return None,
        }
        Some(())
    }

    /// Executes an `opcode` that creates a value from those on the stack.
    fn combine_values(&mut self, opcode: u8) -> Option<(Value<'a>, usize)> {
        let count = match opcode {
            b't' | 0x91 => None,
            0x85..=0x87 => Some(usize::from(opcode - 0x84)),
            _ => Some(2),
        };
        let (mut values, depth) = self.pop_values(count)?;
        let value = match opcode {
            0x93 => Value::String([values[0].as_text()?, values[1].as_text()?].join(".").into()),
            b'R' | 0x81 => {
                let names = ["(class)", "(arguments)"].map(Into::into);
                Value::Object(names.into_iter().zip(values).collect())
            }
            0x91 => {
                values.sort_by_cached_key(Value::compute_hash);
                Value::Array(values)
            }
            _ => Value::Array(values),
        };
        Some((value, depth))
    }

    /// Executes an `opcode` that creates a value from its own argument.
    fn read_value(&mut self, opcode: u8) -> Option<Value<'a>> {
        let width = if matches!(opcode, b'X' | b'B' | b'j') { 4 } else { 1 };
        Some(match opcode {
            b'N' => Value::Null,
            0x88 | 0x89 => Value::Bool(opcode == 0x88),
            b'K' => build_number(self.read_unsigned(1)?),
            b'M' => build_number(self.read_unsigned(2)?),
            b'J' => build_number(i32::from_le_bytes(self.read_array()?)),
            b'G' => build_number(f64::from_be_bytes(self.read_array()?)),
            0x8a => build_long(self.read_bytes(1)?),
            0x8c | b'X' => Value::String(str::from_utf8(self.read_bytes(width)?).ok()?.into()),
            b'C' | b'B' => match self.read_bytes(width)? {
                bytes if bytes.len() > MAX_HEX_BYTES => decode_opaque(bytes),
                bytes => Value::String(format!("#{}", format_hex(bytes.iter().copied())).into()),
            },
            b'c' => Value::String([self.read_line()?, self.read_line()?].join(".").into()),
            b']' | b')' | 0x8f => Value::Array(Vec::new()),
            b'}' => Value::Object(Vec::new()),
            b'h' | b'j' => {
                let index = self.read_unsigned(width)?;
                let value = self.memo.get(&index)?.clone();
                self.count_copy(&value).map(|()| value)?
            }
            _ => return None,
        })
    }

    fn execute_opcode(&mut self, opcode: u8) -> Option<()> {
        match opcode {
            // `FRAME`
            0x95 => _ = self.read_array::<8>()?,
            b'(' => self.marks.push(self.stack.len()),
            0x94 => self.store_reference(self.memo.len())?,
            b'q' | b'r' => {
                let index = self.read_unsigned(if opcode == b'q' { 1 } else { 4 })?;
                self.store_reference(index)?;
            }
            b'a' | b'e' | b's' | b'u' | b'b' | 0x90 => self.extend_container(opcode)?,
            b't' | b'R' | 0x81 | 0x85..=0x87 | 0x91 | 0x93 => {
                let item = self.combine_values(opcode)?;
                self.stack.push(item);
            }
            _ => {
                let value = self.read_value(opcode)?;
                self.stack.push((value, 1));
            }
        }
        Some(())
    }
}

/// Returns `None` if `bytes` is no pickle, has a rare opcode or exceeds a limit.
pub(super) fn decode_pickle(bytes: &[u8]) -> Option<Value<'_>> {
    let [0x80, 2..=5, input @ .., b'.'] = bytes else { return None };
    let mut unpickler = Unpickler { input, ..Unpickler::default() };
    while let Some(&opcode) = unpickler.input.split_off_first() {
        unpickler.execute_opcode(opcode)?;
    }
    <[_; 1]>::try_from(unpickler.stack).ok().map(|[(value, _)]| value)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// `{"id": UUID(int=2**127 + 7), "total": Decimal("1.5"), "items": [("id", -300, 2.5, None)]}`
    const PICKLES: [&[u8]; 2] = [
        b"\x80\x02}q\x00(X\x02\x00\x00\x00idq\x01cuuid\x0aUUID\x0aq\x02)\x81q\x03}q\x04X\x03\x00\
          \x00\x00intq\x05\x8a\x11\x07\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\
          \x80\x00sbX\x05\x00\x00\x00totalq\x06cdecimal\x0aDecimal\x0aq\x07X\x03\x00\x00\x001\
          .5q\x08\x85q\x09Rq\x0aX\x05\x00\x00\x00itemsq\x0b]q\x0c(h\x01J\xd4\xfe\xff\xffG@\x04\
          \x00\x00\x00\x00\x00\x00Ntq\x0dau.",
        b"\x80\x04\x95\x81\x00\x00\x00\x00\x00\x00\x00}\x94(\x8c\x02id\x94\x8c\x04uuid\x94\x8c\
          \x04UUID\x94\x93\x94)\x81\x94}\x94\x8c\x03int\x94\x8a\x11\x07\x00\x00\x00\x00\x00\x00\
          \x00\x00\x00\x00\x00\x00\x00\x00\x80\x00sb\x8c\x05total\x94\x8c\x07decimal\x94\x8c\x07\
          Decimal\x94\x93\x94\x8c\x031.5\x94\x85\x94R\x94\x8c\x05items\x94]\x94(h\x01J\xd4\xfe\
          \xff\xffG@\x04\x00\x00\x00\x00\x00\x00Nt\x94au.",
    ];

    #[test]
    fn an_instance_has_its_class_arguments_and_attributes() {
        let expected = concat!(
            r#"{"id":{"(class)":"uuid.UUID","(arguments)":[],"int":"80000000000000000000000000000007"},"#,
            r#""total":{"(class)":"decimal.Decimal","(arguments)":["1.5"]},"#,
            r#""items":[["id",-300,2.5,null]]}"#
        );
        for pickle in PICKLES {
            assert_eq!(decode_pickle(pickle).unwrap().to_string(), expected);
        }
    }

    #[test]
    fn deep_nesting_and_repeated_long_references_are_refused() {
        let text = [&b"X\0\0\x10\0"[..], &[b'a'; 1 << 20], b"\x94"].concat();
        let references = [b"(", &text[..], &b"h\0".repeat(64), b"t"].concat();
        for body in [[&b"N"[..], &[0x85; 100_000]].concat(), references] {
            assert_eq!(decode_pickle(&[b"\x80\x04", &body[..], b"."].concat()), None);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_damaged_pickle_causes_no_panic(changes in any::<[(prop::sample::Index, u8); 2]>()) {
            for mut pickle in PICKLES.map(Vec::from) {
                changes.iter().for_each(|(index, byte)| *index.get_mut(&mut pickle) = *byte);
                decode_pickle(&pickle);
            }
        }
    }
}
