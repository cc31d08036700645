//! Scopes `LISTEN` and `NOTIFY` to the branch.
//!
//! A notification passes through PostgreSQL's queue with the branch index before its payload. A
//! listening backend removes that prefix from outgoing messages, and drops other branches' messages.

use core::ffi::{CStr, c_char, c_int};
use core::slice;

use crate::connection::{self, Role};
use crate::error::require_fallback;
use crate::execution::join_execution;
use crate::layout::{BranchMemory, FallbackReason, MAX_NOTIFICATION_BYTES};
use crate::log::{Entry, Kind};
use crate::support::{Call, ProcessCell, get_arguments};
use crate::tuples::TupleId;
use crate::{pg, replica};

const PREFIX_LENGTH: usize = 4;
/// PostgreSQL refuses a payload of this length.
const PAYLOAD_LENGTH_LIMIT: usize = 8000;
const NOTIFICATION_RESPONSE: u8 = b'A';
const PARAMETER_STATUS: u8 = b'S';

static SOCKET_METHODS: ProcessCell<Option<pg::PQcommMethods>> = ProcessCell::new(None);
// SAFETY: the struct consists of optional function pointers.
static FILTER_METHODS: ProcessCell<pg::PQcommMethods> = unsafe { ProcessCell::zeroed() };

/// Returns the branch index as control characters, which every client encoding preserves.
fn get_prefix() -> [u8; PREFIX_LENGTH] {
    let get_digit = |shift: u16| 0x10 | (connection::get_branch_index() >> shift & 0xf) as u8;
    [get_digit(12), get_digit(8), get_digit(4), get_digit(0)]
}

/// Implements `pg_notify`.
pub unsafe fn send_from_function(branch: &'static BranchMemory, call: Call) -> pg::Datum {
    let get_text = |index: usize| match get_arguments(call)[index] {
        pg::NullableDatum { isnull: true, .. } => c"",
        argument => CStr::from_ptr(pg::text_to_cstring(argument.value as *const _)),
    };
    send_notification(branch, get_text(0), get_text(1));
    0
}

pub unsafe fn send_notification(branch: &'static BranchMemory, channel: &CStr, payload: &CStr) {
    // The service has already received the notifications of a patch's rows.
    if connection::get_role() == Role::Worker {
        return;
    }
    replica::refuse_command("NOTIFY");
    let length = payload.count_bytes();
    if (PAYLOAD_LENGTH_LIMIT - PREFIX_LENGTH..PAYLOAD_LENGTH_LIMIT).contains(&length) {
        let detail = format_args!("a notification payload of {length} bytes");
        require_fallback(FallbackReason::LimitExceeded, detail);
    }
    let prefix = get_prefix();
    let prefixed_payload =
        pg::psprintf(c"%.*s%s".as_ptr(), PREFIX_LENGTH as c_int, prefix.as_ptr(), payload.as_ptr());
    pg::Async_Notify(channel.as_ptr(), prefixed_payload);
    let execution = join_execution(branch);
    let bytes = &execution.log.notification_bytes;
    let offset = execution.with_lock(|| {
        let offset = bytes.as_slice().len() as u32;
        let is_stored = bytes.push_bytes(channel.to_bytes_with_nul())
            && bytes.push_bytes(payload.to_bytes_with_nul());
        is_stored.then_some(offset)
    });
    let Some(link) = offset else {
        let detail = format_args!("more than {MAX_NOTIFICATION_BYTES} bytes of notifications");
        require_fallback(FallbackReason::LimitExceeded, detail);
    };
    let entry = Entry { link, ..Entry::new(Kind::Notification, TupleId::default(), 0) };
    execution.append_entry(&entry, None);
}

pub unsafe fn install_filter() {
    if SOCKET_METHODS.get().is_none() {
        SOCKET_METHODS.set(Some(*pg::PqCommMethods));
        FILTER_METHODS
            .set(pg::PQcommMethods { putmessage: Some(put_message), ..*pg::PqCommMethods });
        pg::PqCommMethods = FILTER_METHODS.as_ptr();
    }
}

unsafe extern "C" fn put_message(
    message_type: c_char,
    body: *const c_char,
    length: usize,
) -> c_int {
    let send = SOCKET_METHODS.get().and_then(|methods| methods.putmessage);
    let send = send.expect("install_filter saves the methods");
    if message_type as u8 == PARAMETER_STATUS
        && connection::is_replica()
        && slice::from_raw_parts(body.cast::<u8>(), length) == replica::PRIMARY_STATUS
    {
        let body = replica::STANDBY_STATUS;
        return send(message_type, body.as_ptr().cast(), body.len());
    }
    if message_type as u8 != NOTIFICATION_RESPONSE {
        return send(message_type, body, length);
    }
    // The body is a process ID of 4 bytes, the channel and the payload.
    let payload_offset = 4 + CStr::from_ptr(body.add(4)).count_bytes() + 1;
    let payload = &slice::from_raw_parts(body.cast::<u8>(), length)[payload_offset..];
    let Some(payload) = payload.strip_prefix(&get_prefix()) else { return 0 };
    let message: *mut c_char = pg::palloc(length).cast();
    message.copy_from(body, payload_offset);
    message.add(payload_offset).copy_from(payload.as_ptr().cast(), payload.len());
    let result = send(message_type, message, length - PREFIX_LENGTH);
    pg::pfree(message.cast());
    result
}
