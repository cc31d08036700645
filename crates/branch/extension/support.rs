//! Equivalents of PostgreSQL's macros and inline functions, which bindings cannot contain.

use core::cell::Cell;
use core::ffi::{CStr, c_char};
use core::ops::Deref;
use core::slice;

use crate::pg;

pub type Call = *mut pg::FunctionCallInfoBaseData;

/// A global variable of one server process.
pub struct ProcessCell<T>(Cell<T>);

// SAFETY: a server process has one thread.
unsafe impl<T> Sync for ProcessCell<T> {}

impl<T> ProcessCell<T> {
    pub const fn new(value: T) -> Self {
        Self(Cell::new(value))
    }

    /// All zeros must be a valid `T`.
    pub const unsafe fn zeroed() -> Self {
        Self::new(core::mem::zeroed())
    }
}

impl<T> Deref for ProcessCell<T> {
    type Target = Cell<T>;

    fn deref(&self) -> &Cell<T> {
        &self.0
    }
}

/// Exports `$name`, an `unsafe fn(Call) -> Datum`, as `shadowtee_$name` for `CREATE FUNCTION`.
macro_rules! export_sql_function {
    ($name:ident) => {
        const _: () = {
            #[unsafe(export_name = concat!("pg_finfo_shadowtee_", stringify!($name)))]
            extern "C" fn get_function_info() -> &'static pg::Pg_finfo_record {
                &pg::Pg_finfo_record { api_version: 1 }
            }

            #[unsafe(export_name = concat!("shadowtee_", stringify!($name)))]
            unsafe extern "C" fn call_function(call: Call) -> pg::Datum {
                $name(call)
            }
        };
    };
}
pub(crate) use export_sql_function;

pub unsafe fn get_arguments<'a>(call: Call) -> &'a [pg::NullableDatum] {
    slice::from_raw_parts((&raw const (*call).args).cast(), (*call).nargs as usize)
}

pub unsafe fn get_cells<'a>(list: *const pg::List) -> &'a [pg::ListCell] {
    list.as_ref().map_or(&[], |list| slice::from_raw_parts(list.elements, list.length as usize))
}

/// Returns `text` for a message or a comparison, or a placeholder if it is null or not UTF-8.
pub unsafe fn to_str<'a>(text: *const c_char) -> &'a str {
    if text.is_null() { "?" } else { CStr::from_ptr(text).to_str().unwrap_or("?") }
}

/// Calls `read` with the fixed part of the catalog row `tuple`, which it releases. Returns `None`
/// if `tuple` is null.
pub unsafe fn read_cached_row<Row, T>(
    tuple: *mut pg::HeapTupleData,
    read: impl FnOnce(&Row) -> T,
) -> Option<T> {
    let header: *mut pg::HeapTupleHeaderData = tuple.as_ref()?.t_data;
    let result = read(&*header.byte_add((*header).t_hoff.into()).cast());
    pg::ReleaseSysCache(tuple);
    Some(result)
}

/// Returns the 64-bit ID of `xid`, which is less than 2^31 away from `reference`.
pub fn widen_xid(xid: pg::TransactionId, reference: u64) -> u64 {
    reference.saturating_add_signed((xid.wrapping_sub(reference as u32) as i32).into())
}

/// Returns the 64-bit ID that the next transaction will get.
pub unsafe fn get_next_xid() -> u64 {
    pg::ReadNextFullTransactionId().value
}

/// Returns the first 32-bit ID that `state` does not contain. IDs 0 to 2 are never assigned.
pub fn to_xid(state: u64) -> pg::TransactionId {
    (state as u32).max(3)
}
