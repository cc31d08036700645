//! The inputs of one execution of a request, from which a simulated service computes its behavior.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The timestamp of every capture.
pub const CAPTURE_TIME: &str = "2027-01-07T12:00:00Z";
pub const CAPTURE_UNIX_MS: u64 = 1_799_323_200_000;

pub const DIGITS: &str = "0123456789";
pub const HEX: &str = "0123456789abcdef";
pub const CROCKFORD: &str = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
pub const ALPHANUMERIC: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
pub const BASE64: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
pub const BASE64_URL: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Production,
    Control,
    Candidate,
}

/// A seed. Every draw is a pure function of it, so independent draws need [`Self::fork`].
#[derive(Clone, Copy, Debug)]
pub struct Random(pub u64);

impl Random {
    pub fn fork(self, index: u64) -> Self {
        Self(xxh3_64_with_seed(&[self.0, index].map(u64::to_le_bytes).concat(), 1))
    }

    pub fn draw_below(self, limit: usize) -> usize {
        (self.fork(u64::MAX).0 % limit as u64) as usize
    }

    pub fn draw_text(self, alphabet: &str, length: u64) -> String {
        let draw_index = |index| self.fork(u64::MAX).fork(index).draw_below(alphabet.len());
        (0..length).map(|index| char::from(alphabet.as_bytes()[draw_index(index)])).collect()
    }

    pub fn draw_uuid(self) -> String {
        let hex = self.draw_text(HEX, 30);
        format!("{}-{}-4{}-9{}-{}", &hex[..8], &hex[8..12], &hex[12..15], &hex[15..18], &hex[18..])
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Execution {
    pub role: Role,
    /// Whether it belongs to a round, and not to `Session::get_learned_executions`.
    pub is_alone: bool,
    /// The next value of a sequence. Rounds with equal inputs have equal ones on both sides.
    pub serial: u64,
    /// The time, less than a minute after [`CAPTURE_TIME`]. It is equal where the serial is.
    pub unix_ms: u64,
    /// Differs in every execution.
    pub random: Random,
    /// Is constant until the process restarts.
    pub process: Random,
}

impl Execution {
    /// Returns `candidate` on the candidate, and `reference` in production and on the control.
    pub fn select<T>(self, reference: T, candidate: T) -> T {
        if self.role == Role::Candidate { candidate } else { reference }
    }

    pub fn format_time(self) -> String {
        let (seconds, milliseconds) = (self.unix_ms / 1000 % 60, self.unix_ms % 1000);
        format!("2027-01-07T12:00:{seconds:02}.{milliseconds:03}Z")
    }
}
