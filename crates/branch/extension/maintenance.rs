//! Keeps private tuples out of statistics, new indexes and rewritten tables.

use core::ffi::c_void;

use crate::access_method::{ROUTINE, call_heap};
use crate::error::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::pg;
use crate::support::{ProcessCell, to_str};
use crate::tuples::{get_slot_tuple, is_private, with_tuple};

/// The table whose `rd_tableam` is temporarily the heap's, and the subtransaction that set it.
static INDEX_BUILD: ProcessCell<Option<(pg::Relation, pg::SubTransactionId)>> =
    ProcessCell::new(None);

/// Ends an index build that began in `subtransaction_id` or a later one.
pub unsafe fn end_index_build(subtransaction_id: pg::SubTransactionId) {
    if let Some((table, build_id)) = INDEX_BUILD.get()
        && build_id >= subtransaction_id
    {
        (*table).rd_tableam = ROUTINE.as_ptr();
        INDEX_BUILD.set(None);
    }
}

/// The heap's index build refuses a table of another access method.
unsafe fn with_heap_routine<T>(table: pg::Relation, build: impl FnOnce() -> T) -> T {
    assert!(INDEX_BUILD.get().is_none(), "index builds are nested");
    INDEX_BUILD.set(Some((table, pg::GetCurrentSubTransactionId())));
    (*table).rd_tableam = pg::GetHeapamTableAmRoutine();
    let result = build();
    end_index_build(0);
    result
}

struct BuildTarget {
    table: pg::Relation,
    callback: pg::IndexBuildCallback,
    state: *mut c_void,
}

/// The branches that have private tuples are on earlier states, and so cannot use the new index.
unsafe extern "C" fn index_shared_tuple(
    index: pg::Relation,
    tid: pg::ItemPointer,
    values: *mut pg::Datum,
    nulls: *mut bool,
    is_alive: bool,
    target: *mut c_void,
) {
    let target = &*target.cast::<BuildTarget>();
    if with_tuple(target.table, *tid, |tuple, _| is_private(tuple)) != Some(true)
        && let Some(callback) = target.callback
    {
        callback(index, tid, values, nulls, is_alive, target.state);
    }
}

pub unsafe extern "C" fn scan_for_index_build(
    table: pg::Relation,
    index: pg::Relation,
    index_info: *mut pg::IndexInfo,
    allow_sync: bool,
    any_visible: bool,
    progress: bool,
    first_block: pg::BlockNumber,
    block_count: pg::BlockNumber,
    callback: pg::IndexBuildCallback,
    state: *mut c_void,
    scan: pg::TableScanDesc,
) -> f64 {
    let mut target = BuildTarget { table, callback, state };
    // With `any_visible`, an existing BRIN index summarizes a range, and must cover private tuples.
    let (callback, state): (pg::IndexBuildCallback, _) = match any_visible {
        true => (callback, state),
        false => (Some(index_shared_tuple), (&raw mut target).cast()),
    };
    with_heap_routine(table, || {
        call_heap!(index_build_range_scan(
            table,
            index,
            index_info,
            allow_sync,
            any_visible,
            progress,
            first_block,
            block_count,
            callback,
            state,
            scan
        ))
    })
}

pub unsafe extern "C" fn scan_for_index_validation(
    table: pg::Relation,
    index: pg::Relation,
    info: *mut pg::IndexInfo,
    snapshot: pg::Snapshot,
    state: *mut pg::ValidateIndexState,
) {
    with_heap_routine(table, || {
        call_heap!(index_validate_scan(table, index, info, snapshot, state))
    });
}

pub unsafe extern "C" fn get_next_analyzed_tuple(
    scan: pg::TableScanDesc,
    oldest_xmin: pg::TransactionId,
    live_count: *mut f64,
    dead_count: *mut f64,
    slot: *mut pg::TupleTableSlot,
) -> bool {
    while call_heap!(scan_analyze_next_tuple(scan, oldest_xmin, live_count, dead_count, slot)) {
        if !is_private(get_slot_tuple(slot)) {
            return true;
        }
        *live_count -= 1.0;
    }
    false
}

/// The heap's rewrite would copy private tuples without their flag, which makes them shared.
pub unsafe extern "C" fn refuse_cluster(
    table: pg::Relation,
    _: pg::Relation,
    _: pg::Relation,
    _: bool,
    _: pg::TransactionId,
    _: *mut pg::TransactionId,
    _: *mut pg::MultiXactId,
    _: *mut f64,
    _: *mut f64,
    _: *mut f64,
) {
    let name = to_str(pg::get_rel_name((*table).rd_id));
    let message = format_args!("VACUUM FULL and CLUSTER cannot rewrite {name}, which has branches");
    raise_error(FEATURE_NOT_SUPPORTED, message);
}
