//! The table of callbacks: the heap's, with those that read or write rows replaced.

use crate::support::{Call, ProcessCell, export_sql_function};
use crate::{maintenance, pg, row_locks, scans, writes};

// SAFETY: the struct consists of an integer and optional function pointers.
pub static HEAP: ProcessCell<pg::TableAmRoutine> = unsafe { ProcessCell::zeroed() };
// SAFETY: as above.
pub static ROUTINE: ProcessCell<pg::TableAmRoutine> = unsafe { ProcessCell::zeroed() };

/// Calls one of the heap's callbacks, all of which exist.
macro_rules! call_heap {
    ($callback:ident($($argument:expr),* $(,)?)) => {
        (*crate::access_method::HEAP.as_ptr()).$callback.unwrap_unchecked()($($argument),*)
    };
}
pub(crate) use call_heap;

pub unsafe fn initialize() {
    HEAP.set(*pg::GetHeapamTableAmRoutine());
    ROUTINE.set(pg::TableAmRoutine {
        scan_getnextslot: Some(scans::get_next_slot),
        #[cfg(not(postgres = "18"))]
        scan_bitmap_next_block: Some(scans::get_next_bitmap_block),
        scan_bitmap_next_tuple: Some(scans::get_next_bitmap_tuple),
        scan_sample_next_block: Some(scans::get_next_sample_block),
        scan_sample_next_tuple: Some(scans::get_next_sample_tuple),
        // The planner then uses a sequential scan.
        scan_set_tidrange: None,
        scan_getnextslot_tidrange: None,
        index_fetch_tuple: Some(scans::fetch_index_tuple),
        tuple_fetch_row_version: Some(scans::fetch_row_version),
        tuple_satisfies_snapshot: Some(scans::satisfies_snapshot),
        tuple_get_latest_tid: Some(scans::get_latest_tid),
        tuple_insert: Some(writes::insert_tuple),
        multi_insert: Some(writes::insert_tuples),
        tuple_insert_speculative: Some(writes::insert_speculative_tuple),
        tuple_complete_speculative: Some(writes::complete_speculative_tuple),
        tuple_update: Some(writes::update_tuple),
        tuple_delete: Some(writes::delete_tuple),
        tuple_lock: Some(row_locks::lock_tuple),
        scan_analyze_next_tuple: Some(maintenance::get_next_analyzed_tuple),
        index_build_range_scan: Some(maintenance::scan_for_index_build),
        index_validate_scan: Some(maintenance::scan_for_index_validation),
        relation_copy_for_cluster: Some(maintenance::refuse_cluster),
        relation_toast_am: Some(get_toast_access_method),
        ..HEAP.get()
    });
}

extern "C" fn get_toast_access_method(_: pg::Relation) -> pg::Oid {
    pg::HEAP_TABLE_AM_OID
}

export_sql_function!(get_routine);
unsafe fn get_routine(_: Call) -> pg::Datum {
    ROUTINE.as_ptr() as pg::Datum
}
