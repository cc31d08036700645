//! The action `generalize`: rounds numbers, such as coordinates, to a grid.

use std::fmt::Write;

use crate::detect::has_sensitive_value;

/// The words of well-known text, in upper case.
const GEOMETRY_WORDS: &[&str] = &[
    "",
    "LINESTRING",
    "MULTILINESTRING",
    "MULTIPOINT",
    "MULTIPOLYGON",
    "POINT",
    "POLYGON",
    "SRID",
    "N",
    "E",
    "S",
    "W",
    "Z",
];
const MAX_GEOMETRY_DEPTH: usize = 8;
/// Bounds the digits of a number that has an exponent. A grid has no effect on a larger one.
const MAX_MAGNITUDE: f64 = 1e19;

/// The distance between the values that `generalize` writes. It is positive and finite.
#[derive(Clone, Copy, Debug)]
pub struct Grid {
    step: f64,
    /// The digits of `step` after its decimal point.
    decimal_count: usize,
}

impl Grid {
    /// `text` is a number in decimal notation.
    pub fn parse(text: &str) -> Option<Self> {
        let step = text.parse().ok().filter(|step| (1e-9..=1e15).contains(step))?;
        let decimal_count = text.split_once('.').map_or(0, |(_, decimals)| decimals.len());
        Some(Self { step, decimal_count })
    }

    /// Returns the multiple of the step that is nearest to `value`, in decimal notation.
    fn format_nearest(self, value: f64) -> Option<String> {
        // The sum turns -0 into 0.
        let nearest = (value / self.step).round() * self.step + 0.0;
        (nearest.abs() <= MAX_MAGNITUDE).then(|| format!("{nearest:.*}", self.decimal_count))
    }

    /// Appends the number `literal` on the grid. An integer stays one, and so does a decimal.
    pub fn write_number(self, literal: &str, output: &mut String) -> bool {
        let Some(nearest) = literal.parse().ok().and_then(|value| self.format_nearest(value))
        else {
            return false;
        };
        let (whole, fraction) = nearest.split_once('.').unwrap_or((&nearest, ""));
        output.push_str(whole);
        match fraction.trim_end_matches('0') {
            _ if !literal.contains(['.', 'e', 'E']) => {}
            "" => output.push_str(".0"),
            digits => write!(output, ".{digits}").expect("writing to a String cannot fail"),
        }
        true
    }

    /// Appends `text` with its numbers on the grid, if it is only coordinates: `51.5,-0.12`,
    /// `(51.5,-0.12)` or `POINT(-0.12 51.5)`.
    pub fn write_coordinates(self, text: &str, output: &mut String) -> bool {
        let is_separator = |symbol: char| " ,;|()[]<>=°".contains(symbol);
        let (start, mut is_reference_system) = (output.len(), false);
        let mut write_piece = |piece: &str| {
            let item = piece.trim_end_matches(is_separator);
            let is_word = GEOMETRY_WORDS.iter().any(|word| word.eq_ignore_ascii_case(item));
            if is_word || (is_reference_system && item.parse::<u16>().is_ok()) {
                output.push_str(item);
            } else if !self.write_number(item, output) {
                return false;
            }
            is_reference_system = item.eq_ignore_ascii_case("SRID");
            output.push_str(&piece[item.len()..]);
            true
        };
        let is_valid =
            !has_sensitive_value(text) && text.split_inclusive(is_separator).all(&mut write_piece);
        if !is_valid {
            output.truncate(start);
        }
        is_valid
    }

    /// Appends a PostGIS value, which is extended well-known binary in hexadecimal.
    pub fn write_geometry(self, digits: &str, output: &mut String) -> bool {
        let Ok(mut bytes) = hex::decode(digits) else { return false };
        let mut rest = &mut bytes[..];
        let is_valid = self.round_geometry(&mut rest, 0).is_some() && rest.is_empty();
        if is_valid {
            output.push_str(&hex::encode_upper(bytes));
        }
        is_valid
    }

    fn round_geometry(self, rest: &mut &mut [u8], depth: usize) -> Option<()> {
        const HAS_Z: u32 = 1 << 31;
        const HAS_M: u32 = 1 << 30;
        const HAS_SRID: u32 = 1 << 29;
        let read_integer = |rest: &mut &mut [u8]| {
            Some(u32::from_le_bytes((&*rest.split_off_mut(..4)?).try_into().ok()?))
        };
        // PostGIS writes its host's byte order, which is little-endian.
        if *rest.split_off_first_mut()? != 1 || depth > MAX_GEOMETRY_DEPTH {
            return None;
        }
        let header = read_integer(rest)?;
        if header & HAS_SRID != 0 {
            read_integer(rest)?;
        }
        let dimension_count = 2 + u64::from((header & (HAS_Z | HAS_M)).count_ones());
        let round_points = |rest: &mut &mut [u8], point_count: u32| {
            (0..u64::from(point_count) * dimension_count).try_for_each(|_| {
                let bytes: &mut [u8; 8] = rest.split_off_mut(..8)?.try_into().ok()?;
                // An empty point has NaN.
                if let Some(nearest) = self.format_nearest(f64::from_le_bytes(*bytes)) {
                    *bytes = nearest.parse::<f64>().ok()?.to_le_bytes();
                }
                Some(())
            })
        };
        let round_line = |rest: &mut &mut [u8]| {
            let point_count = read_integer(rest)?;
            round_points(rest, point_count)
        };
        match header & !(HAS_Z | HAS_M | HAS_SRID) {
            1 => round_points(rest, 1),
            2 => round_line(rest),
            3 => (0..read_integer(rest)?).try_for_each(|_| round_line(rest)),
            4..=7 => {
                (0..read_integer(rest)?).try_for_each(|_| self.round_geometry(rest, depth + 1))
            }
            _ => None,
        }
    }
}

/// Whether `value` is coordinates, as text or a PostGIS value, in another unit than degrees.
pub fn exceeds_degrees(value: &str) -> bool {
    let round_value = |step| {
        let (grid, mut output) = (Grid { step, decimal_count: 0 }, String::new());
        _ = grid.write_geometry(value, &mut output) || grid.write_coordinates(value, &mut output);
        output
    };
    // Both grids round everything from -360 to 360 to zero.
    round_value(721.0) != round_value(1e15)
}
