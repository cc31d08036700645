//! MessagePack. An integer key is its digits, a timestamp is RFC 3339, and binary data and other
//! extensions are strings.

use std::fmt::Write;

use jiter::Jiter;
use rmp::Marker;
use rmp::encode::{self, ByteBuf};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::json::{
    STRUCTURE_ERROR, check_size, parse_bytes, read_integer, read_number, write_bytes,
    write_integer, write_string,
};
use crate::{BodyCodec, CodecError, increment_depth};

const SYNTAX_ERROR: CodecError = CodecError::Invalid("MessagePack");
const KEY_ERROR: CodecError = CodecError::Invalid("MessagePack: a key is no string or integer");
const TIMESTAMP_TYPE: i8 = -1;
const TIMESTAMP_SECONDS_BIT_COUNT: u32 = 34;

type Result<T> = std::result::Result<T, CodecError>;

pub struct MessagePack;

/// A scalar, or the head of a container.
enum Token<'b> {
    Nil,
    Boolean(bool),
    Integer(i128),
    Float32(f32),
    Float64(f64),
    String(&'b [u8]),
    Binary(&'b [u8]),
    Timestamp(OffsetDateTime),
    Extension(i8, &'b [u8]),
    Array(usize),
    Map(usize),
}

/// The bytes that have not been read.
struct Reader<'b>(&'b [u8]);

fn parse_unsigned(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

impl<'b> Reader<'b> {
    fn read_bytes(&mut self, length: usize) -> Result<&'b [u8]> {
        self.0.split_off(..length).ok_or(SYNTAX_ERROR)
    }

    fn read_unsigned(&mut self, size: usize) -> Result<u64> {
        self.read_bytes(size).map(parse_unsigned)
    }

    fn read_length(&mut self, size: usize) -> Result<usize> {
        Ok(self.read_unsigned(size)? as usize)
    }

    fn read_sized_bytes(&mut self, length_size: usize) -> Result<&'b [u8]> {
        let length = self.read_length(length_size)?;
        self.read_bytes(length)
    }

    fn read_extension(&mut self, length: usize) -> Result<Token<'b>> {
        let (type_id, data) = (self.read_unsigned(1)? as i8, self.read_bytes(length)?);
        let (seconds, nanoseconds) = match (type_id, length) {
            (TIMESTAMP_TYPE, 4 | 8) => {
                let (value, shift) = (parse_unsigned(data), TIMESTAMP_SECONDS_BIT_COUNT);
                ((value & ((1 << shift) - 1)) as i64, value >> shift)
            }
            (TIMESTAMP_TYPE, 12) => (parse_unsigned(&data[4..]) as i64, parse_unsigned(&data[..4])),
            _ => return Ok(Token::Extension(type_id, data)),
        };
        let time = OffsetDateTime::from_unix_timestamp(seconds)
            .and_then(|time| time.replace_nanosecond(nanoseconds as u32));
        time.map(Token::Timestamp).map_err(|_| SYNTAX_ERROR)
    }

    #[inline(always)]
    fn read_token(&mut self) -> Result<Token<'b>> {
        let byte = *self.0.split_off_first().ok_or(SYNTAX_ERROR)?;
        // The markers of one family are consecutive, and each doubles the size of the one before.
        let get_size = |first: Marker| 1 << (byte - first.to_u8());
        Ok(match Marker::from_u8(byte) {
            Marker::Null => Token::Nil,
            Marker::True => Token::Boolean(true),
            Marker::False => Token::Boolean(false),
            Marker::FixPos(value) => Token::Integer(value.into()),
            Marker::FixNeg(value) => Token::Integer(value.into()),
            Marker::U8 | Marker::U16 | Marker::U32 | Marker::U64 => {
                Token::Integer(self.read_unsigned(get_size(Marker::U8))?.into())
            }
            Marker::I8 | Marker::I16 | Marker::I32 | Marker::I64 => {
                let size = get_size(Marker::I8);
                let shift = 64 - 8 * size;
                Token::Integer(((self.read_unsigned(size)? << shift) as i64 >> shift).into())
            }
            Marker::F32 => Token::Float32(f32::from_bits(self.read_unsigned(4)? as u32)),
            Marker::F64 => Token::Float64(f64::from_bits(self.read_unsigned(8)?)),
            Marker::FixStr(length) => Token::String(self.read_bytes(length.into())?),
            Marker::Str8 | Marker::Str16 | Marker::Str32 => {
                Token::String(self.read_sized_bytes(get_size(Marker::Str8))?)
            }
            Marker::Bin8 | Marker::Bin16 | Marker::Bin32 => {
                Token::Binary(self.read_sized_bytes(get_size(Marker::Bin8))?)
            }
            Marker::FixArray(length) => Token::Array(length.into()),
            Marker::Array16 | Marker::Array32 => {
                Token::Array(self.read_length(2 * get_size(Marker::Array16))?)
            }
            Marker::FixMap(length) => Token::Map(length.into()),
            Marker::Map16 | Marker::Map32 => {
                Token::Map(self.read_length(2 * get_size(Marker::Map16))?)
            }
            Marker::FixExt1
            | Marker::FixExt2
            | Marker::FixExt4
            | Marker::FixExt8
            | Marker::FixExt16 => self.read_extension(get_size(Marker::FixExt1))?,
            Marker::Ext8 | Marker::Ext16 | Marker::Ext32 => {
                let length = self.read_length(get_size(Marker::Ext8))?;
                self.read_extension(length)?
            }
            Marker::Reserved => return Err(SYNTAX_ERROR),
        })
    }

    fn decode_value(&mut self, depth: usize, json: &mut String) -> Result<()> {
        match self.read_token()? {
            Token::Nil => json.push_str("null"),
            Token::Boolean(value) => json.push_str(if value { "true" } else { "false" }),
            Token::Integer(value @ 0..) => write_integer(value as u64, json),
            Token::Integer(value) => write_integer(value as i64, json),
            Token::Float32(value) => write_float(value, value.is_finite(), json),
            Token::Float64(value) => write_float(value, value.is_finite(), json),
            Token::String(bytes) => write_text(bytes, json)?,
            Token::Binary(bytes) | Token::Extension(_, bytes) => write_bytes(bytes, json),
            Token::Timestamp(time) => {
                write_string(&time.format(&Rfc3339).map_err(|_| SYNTAX_ERROR)?, json)
            }
            Token::Array(length) => {
                json.push('[');
                for index in 0..length {
                    json.extend((index > 0).then_some(','));
                    self.decode_value(increment_depth(depth)?, json)?;
                }
                json.push(']');
            }
            Token::Map(length) => {
                json.push('{');
                for index in 0..length {
                    json.extend((index > 0).then_some(','));
                    match self.read_token()? {
                        Token::String(bytes) => write_text(bytes, json)?,
                        Token::Integer(value) => write_string(&value.to_string(), json),
                        _ => return Err(KEY_ERROR),
                    }
                    json.push(':');
                    self.decode_value(increment_depth(depth)?, json)?;
                }
                json.push('}');
            }
        }
        check_size(json)
    }

    fn encode_value(&mut self, depth: usize, json: &mut Jiter, output: &mut ByteBuf) -> Result<()> {
        // Writing to a `ByteBuf` cannot fail.
        match self.read_token()? {
            Token::Nil => _ = (json.next_null()?, encode::write_nil(output)),
            Token::Boolean(_) => _ = encode::write_bool(output, json.next_bool()?),
            Token::Integer(_) => encode_integer(read_integer(json)?, output),
            Token::Float32(value) => {
                _ = encode::write_f32(output, read_float(value, value.is_finite(), json)?)
            }
            Token::Float64(value) => {
                _ = encode::write_f64(output, read_float(value, value.is_finite(), json)?)
            }
            Token::String(_) => _ = encode::write_str(output, json.next_str()?),
            Token::Binary(bytes) => {
                _ = encode::write_bin(output, &parse_bytes(bytes, json.next_str()?))
            }
            Token::Extension(type_id, bytes) => {
                encode_extension(type_id, &parse_bytes(bytes, json.next_str()?), output)
            }
            Token::Timestamp(_) => {
                // A redacted time is not a time.
                let time = OffsetDateTime::parse(json.next_str()?, &Rfc3339);
                encode_timestamp(time.unwrap_or(OffsetDateTime::UNIX_EPOCH), output);
            }
            Token::Array(length) => {
                _ = encode::write_array_len(output, length as u32);
                let mut next = json.next_array()?;
                for _ in 0..length {
                    next.ok_or(STRUCTURE_ERROR)?;
                    self.encode_value(increment_depth(depth)?, json, output)?;
                    next = json.array_step()?;
                }
            }
            Token::Map(length) => {
                _ = encode::write_map_len(output, length as u32);
                let mut next_key = json.next_object()?;
                for _ in 0..length {
                    let key = next_key.ok_or(STRUCTURE_ERROR)?;
                    match self.read_token()? {
                        Token::Integer(_) => {
                            encode_integer(key.parse().map_err(|_| STRUCTURE_ERROR)?, output)
                        }
                        _ => _ = encode::write_str(output, key),
                    }
                    self.encode_value(increment_depth(depth)?, json, output)?;
                    next_key = json.next_key()?;
                }
            }
        }
        Ok(())
    }
}

fn write_text(bytes: &[u8], json: &mut String) -> Result<()> {
    write_string(str::from_utf8(bytes).map_err(|_| SYNTAX_ERROR)?, json);
    Ok(())
}

/// JSON has no NaN and no infinity, so they are strings, which [`read_float`] ignores.
fn write_float(value: impl std::fmt::Debug, is_finite: bool, json: &mut String) {
    let quote = if is_finite { "" } else { "\"" };
    write!(json, "{quote}{value:?}{quote}").expect("writing to a String cannot fail");
}

fn read_float<T: std::str::FromStr>(original: T, is_finite: bool, json: &mut Jiter) -> Result<T> {
    if is_finite { read_number(json) } else { Ok(json.next_skip().map(|()| original)?) }
}

fn encode_integer(value: i128, output: &mut ByteBuf) {
    match value {
        0.. => _ = encode::write_uint(output, value.try_into().unwrap_or(u64::MAX)),
        _ => _ = encode::write_sint(output, value.try_into().unwrap_or(i64::MIN)),
    }
}

fn encode_extension(type_id: i8, data: &[u8], output: &mut ByteBuf) {
    _ = encode::write_ext_meta(output, data.len() as u32, type_id);
    output.as_mut_vec().extend_from_slice(data);
}

/// Uses the shortest of the three forms.
fn encode_timestamp(time: OffsetDateTime, output: &mut ByteBuf) {
    let (seconds, nanoseconds) = (time.unix_timestamp(), time.nanosecond());
    let packed = u64::from(nanoseconds) << TIMESTAMP_SECONDS_BIT_COUNT | seconds as u64;
    let data = match (seconds >> TIMESTAMP_SECONDS_BIT_COUNT, u32::try_from(packed)) {
        (0, Ok(seconds)) => seconds.to_be_bytes().to_vec(),
        (0, Err(_)) => packed.to_be_bytes().to_vec(),
        _ => [&nanoseconds.to_be_bytes()[..], &seconds.to_be_bytes()].concat(),
    };
    encode_extension(TIMESTAMP_TYPE, &data, output);
}

impl BodyCodec for MessagePack {
    fn decode(&self, body: &[u8]) -> Result<String> {
        let (mut reader, mut json) = (Reader(body), String::with_capacity(2 * body.len()));
        reader.decode_value(0, &mut json)?;
        reader.0.is_empty().then_some(json).ok_or(SYNTAX_ERROR)
    }

    fn encode(&self, body: &[u8], json: &str) -> Result<Vec<u8>> {
        let (mut json, mut output) =
            (Jiter::new(json.as_bytes()), ByteBuf::with_capacity(body.len() + 16));
        Reader(body).encode_value(0, &mut json, &mut output)?;
        json.finish()?;
        Ok(output.into_vec())
    }
}
