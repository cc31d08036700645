//! Stand-ins for images: valid files of the same type and dimensions, in one color.

use std::io::Read;

use crc_fast::CrcAlgorithm;
use flate2::Compression;
use flate2::write::ZlibEncoder;
use imagesize::ImageType;

use crate::CodecError;

/// The pixels of such a PNG take 8 MiB before compression.
const MAX_PIXEL_COUNT: usize = 64 << 20;
const SIZE_ERROR: CodecError = CodecError::OverLimit("64 megapixels, or 65,535 pixels on a side");
const TYPE_ERROR: CodecError = CodecError::Invalid("PNG, JPEG, GIF or WebP image");

/// A replacement for an image.
#[derive(Debug, PartialEq, Eq)]
pub struct StandIn {
    /// The file.
    pub bytes: Vec<u8>,
    /// Its size before compression, which is what it cost to generate.
    pub generated_byte_count: usize,
}

/// Whether `content` starts like an image that has a stand-in.
pub fn is_image(content: &[u8]) -> bool {
    imagesize::image_type(content).is_ok()
}

/// Returns the stand-in for `image`. It has nothing of `image` but the type and the dimensions, and
/// has `comment`, which can keep the stand-ins of different images distinct.
pub fn create_stand_in(image: &[u8], comment: &[u8; 16]) -> Result<StandIn, CodecError> {
    let image_type = imagesize::image_type(image).map_err(|_| TYPE_ERROR)?;
    let size = imagesize::blob_size(image).map_err(|_| TYPE_ERROR)?;
    let [Ok(width), Ok(height)] = [size.width, size.height].map(u16::try_from) else {
        return Err(SIZE_ERROR);
    };
    let pixel_count = size.width * size.height;
    let bytes = match image_type {
        _ if pixel_count == 0 => return Err(TYPE_ERROR),
        _ if pixel_count > MAX_PIXEL_COUNT => return Err(SIZE_ERROR),
        ImageType::Png => create_png(width, height, comment),
        ImageType::Jpeg => create_jpeg(width, height, comment),
        ImageType::Gif => create_gif(width, height, comment),
        ImageType::Webp if width.max(height) <= 1 << 14 => create_webp(width, height, comment),
        _ => return Err(TYPE_ERROR),
    };
    let is_compressed = image_type == ImageType::Png;
    let generated_byte_count =
        if is_compressed { count_png_bytes(width, height) } else { bytes.len() };
    Ok(StandIn { bytes, generated_byte_count })
}

/// Each row starts with its filter type.
fn count_png_bytes(width: u16, height: u16) -> usize {
    (usize::from(width.div_ceil(8)) + 1) * usize::from(height)
}

/// Grayscale with one bit for each pixel.
fn create_png(width: u16, height: u16, comment: &[u8]) -> Vec<u8> {
    let byte_count = count_png_bytes(width, height) as u64;
    let mut encoder = ZlibEncoder::new(Vec::new(), Compression::fast());
    let pixels = std::io::copy(&mut std::io::repeat(0).take(byte_count), &mut encoder)
        .and_then(|_| encoder.finish())
        .expect("compression in memory cannot fail");
    let [width, height] = [width, height].map(|side| u32::from(side).to_be_bytes());
    let mut png = b"\x89PNG\r\n\x1a\n".to_vec();
    for chunk in [
        [&b"IHDR"[..], &width, &height, &[1, 0, 0, 0, 0]].concat(),
        [b"tEXtComment\0", comment].concat(),
        [b"IDAT", &pixels[..]].concat(),
        b"IEND".to_vec(),
    ] {
        png.extend((chunk.len() as u32 - 4).to_be_bytes());
        png.extend(&chunk);
        png.extend((crc_fast::checksum(CrcAlgorithm::Crc32IsoHdlc, &chunk) as u32).to_be_bytes());
    }
    png
}

/// Baseline grayscale. Each Huffman table has one code, a zero bit: for no change of brightness,
/// and for the end of a block.
fn create_jpeg(width: u16, height: u16, comment: &[u8]) -> Vec<u8> {
    let build_huffman_table = |class: u8| [&[class << 4, 1][..], &[0; 16]].concat();
    let mut jpeg = vec![0xff, 0xd8];
    for (marker, content) in [
        (0xe0, b"JFIF\0\x01\x01\0\0\x01\0\x01\0\0".to_vec()),
        (0xfe, comment.to_vec()),
        (0xdb, [&[0][..], &[1; 64]].concat()),
        (0xc0, [&[8][..], &height.to_be_bytes(), &width.to_be_bytes(), &[1, 1, 0x11, 0]].concat()),
        (0xc4, build_huffman_table(0)),
        (0xc4, build_huffman_table(1)),
        (0xda, vec![1, 1, 0, 0, 63, 0]),
    ] {
        jpeg.extend([0xff, marker]);
        jpeg.extend((content.len() as u16 + 2).to_be_bytes());
        jpeg.extend(content);
    }
    let bit_count = 2 * usize::from(width.div_ceil(8)) * usize::from(height.div_ceil(8));
    jpeg.resize(jpeg.len() + bit_count / 8, 0);
    jpeg.extend((bit_count % 8 > 0).then(|| 0xff_u8 >> (bit_count % 8)));
    jpeg.extend([0xff, 0xd9]);
    jpeg
}

/// A canvas with two colors, and a frame of one pixel.
fn create_gif(width: u16, height: u16, comment: &[u8]) -> Vec<u8> {
    [
        &b"GIF89a"[..],
        &width.to_le_bytes(),
        &height.to_le_bytes(),
        &[0x80, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff],
        &[0x21, 0xfe, comment.len() as u8],
        comment,
        &[0, 0x2c, 0, 0, 0, 0, 1, 0, 1, 0, 0, 2, 2, 0x44, 1, 0, 0x3b],
    ]
    .concat()
}

/// Lossless. Each of the five prefix codes has one symbol, so that a pixel takes no bits.
fn create_webp(width: u16, height: u16, comment: &[u8]) -> Vec<u8> {
    const ZERO_CODE: u64 = 0b0001;
    const OPAQUE_CODE: u64 = 0xff << 3 | 0b101;
    let dimensions = u32::from(width - 1) | u32::from(height - 1) << 14;
    // No transform, color cache or meta codes; then green, red, blue, alpha and distance.
    let codes = ZERO_CODE << 3 | ZERO_CODE << 7 | ZERO_CODE << 11 | OPAQUE_CODE << 15;
    let codes = codes | ZERO_CODE << 26;
    let bitstream = [&[0x2f][..], &dimensions.to_le_bytes(), &codes.to_le_bytes()[..7]].concat();
    let build_chunk = |name: &[u8], content: &[u8]| {
        [name, &(content.len() as u32).to_le_bytes(), content].concat()
    };
    let chunks = [&b"WEBP"[..], &build_chunk(b"VP8L", &bitstream), &build_chunk(b"note", comment)];
    build_chunk(b"RIFF", &chunks.concat())
}
