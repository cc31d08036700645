//! Makes a connection to a replica's address refuse what a hot standby refuses.
//!
//! PostgreSQL decides that by `RecoveryInProgress`, which is false on a state server.

use crate::error::{FEATURE_NOT_SUPPORTED, READ_ONLY_SQL_TRANSACTION, raise_error};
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
