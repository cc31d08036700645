//! Advisory locks whose tags include the branch, so that they conflict only within it.

use core::ffi::c_int;

use crate::support::{Call, export_sql_function, get_arguments};
use crate::{connection, pg};

#[derive(Clone, Copy)]
pub enum Operation {
    Lock,
    TryLock,
    LockInTransaction,
    TryLockInTransaction,
    Unlock,
}

export_sql_function!(get_lock_offset);
/// Returns what the connection's advisory locks have in `objsubid` besides their number of keys. `install.sql` makes
/// `pg_locks` subtract it.
unsafe fn get_lock_offset(_: Call) -> pg::Datum {
    connection::get_branch().map_or(0, |_| compute_lock_offset().into())
}

fn compute_lock_offset() -> u16 {
    (connection::get_branch_index() + 1) * 4
}

pub unsafe fn change_lock(call: Call, operation: Operation, mode: u32) -> pg::Datum {
    let keys = get_arguments(call);
    let (high_key, low_key) = match keys {
        [key] => (key.value >> 32, key.value),
        _ => (keys[0].value, keys[1].value),
    };
    let tag = pg::LOCKTAG {
        locktag_field1: pg::MyDatabaseId,
        locktag_field2: high_key as u32,
        locktag_field3: low_key as u32,
        // PostgreSQL stores only the number of keys here.
        locktag_field4: compute_lock_offset() + keys.len() as u16,
        locktag_type: pg::LOCKTAG_ADVISORY as u8,
        locktag_lockmethodid: pg::USER_LOCKMETHOD as u8,
    };
    let (is_session_lock, should_wait) = match operation {
        Operation::Lock => (true, true),
        Operation::TryLock => (true, false),
        Operation::LockInTransaction => (false, true),
        Operation::TryLockInTransaction => (false, false),
        Operation::Unlock => return pg::LockRelease(&tag, mode as c_int, true).into(),
    };
    let result = pg::LockAcquire(&tag, mode as c_int, is_session_lock, !should_wait);
    (result != pg::LOCKACQUIRE_NOT_AVAIL).into()
}
