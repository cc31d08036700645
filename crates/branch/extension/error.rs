//! Raises PostgreSQL errors, and records why an execution needs a private database.

use core::fmt::{self, Write};
use core::panic::Location;
use core::ptr::null;
use core::sync::atomic::Ordering::{Relaxed, Release};

use crate::layout::FallbackReason;
use crate::{connection, libc, pg};

type SqlState = &'static [u8; 5];
pub const FEATURE_NOT_SUPPORTED: SqlState = b"0A000";
pub const READ_ONLY_SQL_TRANSACTION: SqlState = b"25006";
pub const SERIALIZATION_FAILURE: SqlState = b"40001";
pub const OBJECT_NOT_IN_PREREQUISITE_STATE: SqlState = b"55000";
pub const LOCK_NOT_AVAILABLE: SqlState = b"55P03";

/// Formatted text, truncated at a character boundary.
struct MessageBuffer {
    bytes: [u8; 256],
    length: usize,
}

impl MessageBuffer {
    fn new(message: fmt::Arguments) -> Self {
        let mut buffer = Self { bytes: [0; _], length: 0 };
        let _ = buffer.write_fmt(message);
        buffer
    }
}

impl Write for MessageBuffer {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let byte_count = text.floor_char_boundary(self.bytes.len() - self.length);
        self.bytes[self.length..][..byte_count].copy_from_slice(&text.as_bytes()[..byte_count]);
        self.length += byte_count;
        Ok(())
    }
}

#[cold]
#[track_caller]
pub unsafe fn raise_error(sql_state: SqlState, message: fmt::Arguments) -> ! {
    let buffer = MessageBuffer::new(message);
    let code = sql_state.iter().rev().fold(0, |code, digit| code << 6 | i32::from(digit - b'0'));
    let location = Location::caller();
    pg::errstart(pg::ERROR as i32, null());
    pg::errcode(code);
    pg::errmsg_internal(c"%.*s".as_ptr(), buffer.length as i32, buffer.bytes.as_ptr());
    pg::errfinish(location.file_as_c_str().as_ptr(), location.line() as i32, null());
    libc::abort()
}

/// Stores `reason` and `detail` in the connection's branch, unless it has a reason already.
#[cold]
pub fn record_fallback(reason: FallbackReason, detail: fmt::Arguments) {
    let Some(branch) = connection::get_branch() else { return };
    let buffer = MessageBuffer::new(detail);
    connection::with_lock(branch, || {
        if branch.fallback_reason.load(Relaxed) == 0 {
            branch.fallback_detail.push_bytes(&buffer.bytes[..buffer.length]);
            branch.fallback_reason.store(reason as u8, Release);
        }
    });
}

/// Records the fallback and fails the statement. The record remains if the service catches the error.
#[cold]
#[track_caller]
pub unsafe fn require_fallback(reason: FallbackReason, detail: fmt::Arguments) -> ! {
    record_fallback(reason, detail);
    raise_error(
        FEATURE_NOT_SUPPORTED,
        format_args!("not supported in a shadowtee branch: {detail}"),
    )
}

#[cfg(embedded)]
#[panic_handler]
fn handle_panic(panic: &core::panic::PanicInfo) -> ! {
    // SAFETY: only PostgreSQL calls into this crate.
    unsafe { require_fallback(FallbackReason::InternalError, format_args!("{panic}")) }
}
