//! Makes a connection to a replica's address refuse what a hot standby refuses.
//!
//! PostgreSQL decides that by `RecoveryInProgress`, which is false on a state server.

use core::ffi::{CStr, c_char};

use crate::error::{
    FEATURE_NOT_SUPPORTED, OBJECT_NOT_IN_PREREQUISITE_STATE, READ_ONLY_SQL_TRANSACTION, raise_error,
};
use crate::support::{Call, get_arguments};
use crate::{connection, pg};

/// The body of the `ParameterStatus` message by which libpq recognizes a primary, and that of a standby.
pub const PRIMARY_STATUS: &[u8] = b"in_hot_standby\0off\0";
pub const STANDBY_STATUS: &[u8] = b"in_hot_standby\0on\0";

/// Fails on a replica connection. `command` is the name of the statement.
pub unsafe fn refuse_command(command: &str) {
    if connection::is_replica() {
        let message = format_args!("cannot execute {command} during recovery");
        raise_error(READ_ONLY_SQL_TRANSACTION, message);
    }
}

/// Fails on a replica connection, as a function that needs the primary's WAL does.
pub unsafe fn refuse_wal_function() {
    if connection::is_replica() {
        raise_error(OBJECT_NOT_IN_PREREQUISITE_STATE, format_args!("recovery is in progress"));
    }
}

/// Whether `name` is the setting that is on only on a standby, and the connection is a replica's.
unsafe fn is_standby_setting(name: *const c_char) -> bool {
    connection::is_replica()
        && CStr::from_ptr(name).to_bytes().eq_ignore_ascii_case(b"in_hot_standby")
}

/// Returns the result of `current_setting`, unless that is the original's.
pub unsafe fn get_setting(call: Call) -> Option<pg::Datum> {
    let name = pg::text_to_cstring(get_arguments(call)[0].value as *const _);
    is_standby_setting(name).then(|| pg::cstring_to_text(c"on".as_ptr()) as pg::Datum)
}

/// Calls `execute` for the `SHOW` in `statement`. Its column's name has been fixed before.
pub unsafe fn show_setting(statement: *mut pg::Node, execute: impl FnOnce()) {
    #[repr(C)]
    struct VariableShowStmt {
        tag: pg::NodeTag,
        name: *const c_char,
    }
    let statement = statement.cast::<VariableShowStmt>();
    let name = (*statement).name;
    if is_standby_setting(name) {
        (*statement).name = c"transaction_read_only".as_ptr();
    }
    execute();
    (*statement).name = name;
}

/// Fails if the transaction of a replica connection is serializable.
pub unsafe fn check_isolation_level() {
    if connection::is_replica() && pg::XactIsoLevel == pg::XACT_SERIALIZABLE as i32 {
        let message = format_args!("cannot use serializable mode in a hot standby");
        raise_error(FEATURE_NOT_SUPPORTED, message);
    }
}

/// Calls `execute`, and fails if that has made the transaction of a replica connection writable or serializable.
pub unsafe fn set_transaction_mode(execute: impl FnOnce()) {
    let isolation_level = pg::XactIsoLevel;
    execute();
    if connection::is_replica() && !pg::XactReadOnly {
        let message = format_args!("cannot set transaction read-write mode during recovery");
        raise_error(FEATURE_NOT_SUPPORTED, message);
    }
    if pg::XactIsoLevel != isolation_level {
        check_isolation_level();
    }
}
