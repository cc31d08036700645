//! Replaces built-in functions whose result or effect belongs to the branch.
//!
//! The server finds a built-in function in `fmgr_builtins` before it consults the catalog, so the
//! replacements are written to that table. Outside a branch, each has the original's result, except
//! for the applier's clock.

use core::ptr::{from_mut, slice_from_raw_parts_mut};

use crate::advisory_locks::{self, Operation};
use crate::support::{Call, ProcessCell, to_str};
use crate::{clock, connection, libc, notifications, pg, replica, sequences};

/// `$original` evaluates `$body` with the call's arguments. If that also takes the branch's memory, it does so only
/// in a branch.
macro_rules! replace {
    (pg::$original:ident, |$branch:pat_param, $call:pat_param| $body:expr) => {
        replace!(pg::$original, |call| {
            let Some($branch) = connection::get_branch() else { return pg::$original(call) };
            let $call = call;
            $body
        })
    };
    (pg::$original:ident, |$call:ident| $body:expr) => {{
        unsafe extern "C" fn call_replacement($call: Call) -> pg::Datum {
            $body
        }
        find_entries(stringify!($original))
            .for_each(|entry| (*entry).func = Some(call_replacement));
    }};
}

/// Each of the functions `$symbol` first evaluates `$check`, whose value replaces its result unless that is `None`.
macro_rules! intercept {
    ([$($symbol:ident),*], $check:expr) => {$({
        static ORIGINAL: ProcessCell<pg::PGFunction> = ProcessCell::new(None);
        unsafe extern "C" fn call_replacement(call: Call) -> pg::Datum {
            let check: fn(Call) -> Option<pg::Datum> = $check;
            check(call).unwrap_or_else(|| ORIGINAL.get().expect("it has been replaced")(call))
        }
        ORIGINAL.set(find_entries(stringify!($symbol)).next().and_then(|entry| (*entry).func));
        find_entries(stringify!($symbol)).for_each(|entry| (*entry).func = Some(call_replacement));
    })*};
}

/// The parser converts literals such as `'now'` and `'today'` before any hook runs.
macro_rules! replace_time_input {
    ($(pg::$original:ident),*) => {$(
        replace!(pg::$original, |_, call| {
            clock::set_transaction_time();
            pg::$original(call)
        });
    )*};
}

macro_rules! replace_advisory_locks {
    ($($operation:ident, pg::$mode:ident: $(pg::$original:ident),*;)*) => {$($(
        replace!(pg::$original, |_, call| {
            advisory_locks::change_lock(call, Operation::$operation, pg::$mode)
        });
    )*)*};
}

unsafe fn get_table() -> *mut [pg::FmgrBuiltin] {
    let first_entry = (&raw const pg::fmgr_builtins).cast::<pg::FmgrBuiltin>().cast_mut();
    // The compiler must not conclude from the declaration that the table is constant.
    slice_from_raw_parts_mut(core::hint::black_box(first_entry), pg::fmgr_nbuiltins as usize)
}

unsafe fn set_table_protection(protection: i32) {
    let table = get_table();
    let start = table.addr() & !(libc::getpagesize() as usize - 1);
    let length = table.addr() + size_of_val(&*table) - start;
    assert!(libc::mprotect(start, length, protection) == 0, "mprotect of fmgr_builtins failed");
}

/// Returns the table's entries for the C function `symbol`.
pub unsafe fn find_entries(symbol: &str) -> impl Iterator<Item = *mut pg::FmgrBuiltin> {
    (*get_table()).iter_mut().filter(move |entry| to_str(entry.funcName) == symbol).map(from_mut)
}

pub unsafe fn initialize() {
    set_table_protection(libc::PROT_READ | libc::PROT_WRITE);
    replace!(pg::statement_timestamp, |call| clock::get_time(call, pg::statement_timestamp));
    replace!(pg::clock_timestamp, |call| clock::get_time(call, pg::clock_timestamp));
    replace!(pg::timeofday, |_, call| clock::format_time_of_day(call));
    replace_time_input!(
        pg::timestamptz_in,
        pg::timestamp_in,
        pg::date_in,
        pg::time_in,
        pg::timetz_in
    );
    replace!(pg::nextval_oid, |branch, call| sequences::draw_value(branch, call));
    replace!(pg::currval_oid, |_, call| sequences::get_current_value(call));
    replace!(pg::lastval, |_, call| sequences::get_last_value(call));
    replace!(pg::pg_notify, |branch, call| notifications::send_from_function(branch, call));
    replace!(pg::pg_is_in_recovery, |_, _| connection::is_replica().into());
    replace_advisory_locks! {
        Lock, pg::ExclusiveLock: pg::pg_advisory_lock_int8, pg::pg_advisory_lock_int4;
        Lock, pg::ShareLock: pg::pg_advisory_lock_shared_int8, pg::pg_advisory_lock_shared_int4;
        TryLock, pg::ExclusiveLock: pg::pg_try_advisory_lock_int8, pg::pg_try_advisory_lock_int4;
        TryLock, pg::ShareLock:
            pg::pg_try_advisory_lock_shared_int8, pg::pg_try_advisory_lock_shared_int4;
        LockInTransaction, pg::ExclusiveLock:
            pg::pg_advisory_xact_lock_int8, pg::pg_advisory_xact_lock_int4;
        LockInTransaction, pg::ShareLock:
            pg::pg_advisory_xact_lock_shared_int8, pg::pg_advisory_xact_lock_shared_int4;
        TryLockInTransaction, pg::ExclusiveLock:
            pg::pg_try_advisory_xact_lock_int8, pg::pg_try_advisory_xact_lock_int4;
        TryLockInTransaction, pg::ShareLock:
            pg::pg_try_advisory_xact_lock_shared_int8, pg::pg_try_advisory_xact_lock_shared_int4;
        Unlock, pg::ExclusiveLock: pg::pg_advisory_unlock_int8, pg::pg_advisory_unlock_int4;
        Unlock, pg::ShareLock:
            pg::pg_advisory_unlock_shared_int8, pg::pg_advisory_unlock_shared_int4;
    }
    intercept!([pg_current_xact_id], |_| {
        replica::refuse_command("pg_current_xact_id()");
        None
    });
    intercept!(
        [
            pg_current_wal_flush_lsn,
            pg_current_wal_insert_lsn,
            pg_current_wal_lsn,
            pg_walfile_name,
            pg_walfile_name_offset
        ],
        |_| {
            replica::refuse_wal_function();
            None
        }
    );
    intercept!([show_config_by_name, show_config_by_name_missing_ok], |call| replica::get_setting(
        call
    ));
    set_table_protection(libc::PROT_READ);
}
