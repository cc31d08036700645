//! Reads: the heap finds the tuples of the branch's state, and the branch's log filters them.

use core::sync::atomic::Ordering::Relaxed;

use crate::access_method::call_heap;
use crate::connection::{self, Role};
use crate::error::{record_fallback, require_fallback};
use crate::execution::{Execution, get_execution};
use crate::layout::{BranchMemory, FallbackReason, Log, MAX_WATCHED_READ_COUNT};
use crate::log::{Entry, Kind};
use crate::support::{ProcessCell, to_xid, widen_xid};
use crate::tuples::{TupleId, get_slot_tuple, get_xmin, is_private};
use crate::{costs, pg};

type Slot = *mut pg::TupleTableSlot;
type Scan = *mut pg::TableScanDescData;

// SAFETY: the struct consists of integers and raw pointers. Type 0 is `SNAPSHOT_MVCC`.
static STATE_SNAPSHOT: ProcessCell<pg::SnapshotData> = unsafe { ProcessCell::zeroed() };

/// Splits the caller's snapshot into one for the heap and one for the log.
#[derive(Clone, Copy)]
struct Filter {
    /// `None` if the caller asks for tuples whatever their visibility.
    log_snapshot: Option<pg::Snapshot>,
    heap_snapshot: pg::Snapshot,
    execution: Option<Execution>,
}

impl Filter {
    #[inline(always)]
    unsafe fn new(snapshot: pg::Snapshot) -> Self {
        let snapshot_type = (*snapshot).snapshot_type;
        if !matches!(snapshot_type, pg::SNAPSHOT_MVCC | pg::SNAPSHOT_DIRTY | pg::SNAPSHOT_SELF) {
            return Self { log_snapshot: None, heap_snapshot: snapshot, execution: None };
        }
        let execution = get_execution();
        let mut heap_snapshot = snapshot;
        if let Some(Execution { state, .. }) = execution {
            if snapshot_type == pg::SNAPSHOT_DIRTY {
                ((*snapshot).xmin, (*snapshot).xmax, (*snapshot).speculativeToken) = (0, 0, 0);
            }
            heap_snapshot = STATE_SNAPSHOT.as_ptr();
            ((*heap_snapshot).xmin, (*heap_snapshot).xmax) = (to_xid(state), to_xid(state));
        }
        Self { log_snapshot: Some(snapshot), heap_snapshot, execution }
    }

    /// Decides on a tuple that `heap_snapshot` sees, as it does every branch's private tuples.
    #[inline(always)]
    unsafe fn is_visible(&self, relation: pg::Relation, slot: Slot) -> bool {
        let Some(snapshot) = self.log_snapshot else { return true };
        let tuple = get_slot_tuple(slot);
        let is_shared = !is_private(tuple);
        let Some(execution) = &self.execution else { return is_shared };
        if is_shared && !execution.is_early && connection::get_role() == Role::Service {
            narrow_unchanged_states(execution, tuple);
        }
        let get_tuple_id = || TupleId::new(relation, (*tuple).t_self);
        if execution.is_early {
            check_early_read(execution, get_tuple_id());
        }
        let is_visible = match execution.log.get_entry_count() {
            0 => is_shared,
            _ => is_visible_in_log(execution.log, get_tuple_id(), is_shared, snapshot),
        };
        if is_visible && !execution.branch.watched_table_ids.as_slice().is_empty() {
            record_watched_read(execution, get_tuple_id());
        }
        is_visible
    }
}

#[cold]
fn check_early_read(execution: &Execution, tuple_id: TupleId) {
    let table_ids = execution.branch.split_table_ids.as_slice();
    if table_ids.iter().any(|id| id.load(Relaxed) == tuple_id.relation_id) {
        let detail = format_args!("a patched row changed after early state {}", execution.state);
        record_fallback(FallbackReason::InvalidSplitView, detail);
    }
}

unsafe fn record_watched_read(execution: &Execution, tuple_id: TupleId) {
    let BranchMemory { watched_table_ids, watched_reads, .. } = execution.branch;
    if connection::get_role() == Role::Service
        && watched_reads.as_slice().len() < MAX_WATCHED_READ_COUNT
        && watched_table_ids.as_slice().iter().any(|id| id.load(Relaxed) == tuple_id.relation_id)
        && !watched_reads.as_slice().iter().any(|read| TupleId::load(read) == tuple_id)
    {
        execution.with_lock(|| watched_reads.push(|read| tuple_id.store(read)));
    }
}

#[inline(always)]
unsafe fn narrow_unchanged_states(execution: &Execution, tuple: pg::HeapTuple) {
    let Execution { branch, state, .. } = *execution;
    let first_state = get_xmin(tuple).map_or(0, |xmin| widen_xid(xmin, state) + 1);
    if first_state > branch.first_unchanged_state.load(Relaxed) {
        branch.first_unchanged_state.fetch_max(first_state, Relaxed);
    }
    let header = (*tuple).t_data;
    let flags = u32::from((*header).t_infomask);
    if flags & (pg::HEAP_XMAX_INVALID | pg::HEAP_XMAX_LOCK_ONLY) == 0 {
        let xmax = widen_xid((*header).t_choice.t_heap.t_xmax, state);
        let last_state = if flags & pg::HEAP_XMAX_IS_MULTI == 0 { xmax.max(state) } else { state };
        branch.last_unchanged_state.fetch_min(last_state, Relaxed);
    }
}

unsafe fn is_visible_in_log(
    log: &Log,
    tuple_id: TupleId,
    is_shared: bool,
    snapshot: pg::Snapshot,
) -> bool {
    for (index, entry) in log.find_entries(tuple_id) {
        if entry.kind.adds_row() {
            // The upsert may have cancelled the tuple and committed since the entry was read.
            return is_entry_visible(&entry, snapshot)
                && (entry.kind != Kind::SpeculativeInsert
                    || log.get_entry(index).is_some_and(|entry| entry.kind.adds_row()));
        }
        if entry.kind.removes_row() && is_entry_visible(&entry, snapshot) {
            return false;
        }
    }
    is_shared
}

/// Returns whether `entry` has taken effect for `snapshot`.
pub unsafe fn is_entry_visible(entry: &Entry, snapshot: pg::Snapshot) -> bool {
    let snapshot_type = (*snapshot).snapshot_type;
    if pg::TransactionIdIsCurrentTransactionId(entry.xid) {
        return snapshot_type != pg::SNAPSHOT_MVCC || entry.command_id < (*snapshot).curcid;
    }
    let is_in_progress = match snapshot_type {
        pg::SNAPSHOT_MVCC => pg::XidInMVCCSnapshot(entry.xid, snapshot),
        _ => pg::TransactionIdIsInProgress(entry.xid),
    };
    if !is_in_progress {
        return pg::TransactionIdDidCommit(entry.xid);
    }
    if snapshot_type != pg::SNAPSHOT_DIRTY {
        return false;
    }
    // A unique or exclusion check waits for the transaction in the snapshot's `xmin` or `xmax`.
    // With a token, it waits only until the upsert has confirmed or cancelled its tuple.
    if entry.kind == Kind::SpeculativeInsert {
        (*snapshot).speculativeToken = entry.link;
    }
    if entry.kind.adds_row() {
        (*snapshot).xmin = entry.xid;
    } else {
        (*snapshot).xmax = entry.xid;
    }
    entry.kind.adds_row()
}

#[inline(always)]
unsafe fn with_heap_snapshot(scan: Scan, advance_scan: impl Fn(&Filter) -> bool) -> bool {
    let filter = Filter::new((*scan).rs_snapshot);
    let snapshot = (&raw mut (*scan).rs_snapshot).replace(filter.heap_snapshot);
    let is_found = advance_scan(&filter);
    (*scan).rs_snapshot = snapshot;
    is_found
}

#[inline(always)]
unsafe fn find_visible_tuple(scan: Scan, slot: Slot, fetch_tuple: impl Fn() -> bool) -> bool {
    with_heap_snapshot(scan, |filter| {
        while fetch_tuple() {
            if filter.is_visible((*scan).rs_rd, slot) {
                costs::count_row();
                return true;
            }
        }
        false
    })
}

pub unsafe extern "C" fn get_next_slot(
    scan: Scan,
    direction: pg::ScanDirection,
    slot: Slot,
) -> bool {
    find_visible_tuple(scan, slot, || call_heap!(scan_getnextslot(scan, direction, slot)))
}

#[cfg(not(postgres = "18"))]
pub unsafe extern "C" fn get_next_bitmap_block(
    scan: Scan,
    block: *mut pg::TBMIterateResult,
) -> bool {
    with_heap_snapshot(scan, |_| call_heap!(scan_bitmap_next_block(scan, block)))
}

#[cfg(not(postgres = "18"))]
pub unsafe extern "C" fn get_next_bitmap_tuple(
    scan: Scan,
    block: *mut pg::TBMIterateResult,
    slot: Slot,
) -> bool {
    find_visible_tuple(scan, slot, || call_heap!(scan_bitmap_next_tuple(scan, block, slot)))
}

#[cfg(postgres = "18")]
pub unsafe extern "C" fn get_next_bitmap_tuple(
    scan: Scan,
    slot: Slot,
    recheck: *mut bool,
    lossy_page_count: *mut u64,
    exact_page_count: *mut u64,
) -> bool {
    find_visible_tuple(scan, slot, || {
        call_heap!(scan_bitmap_next_tuple(scan, slot, recheck, lossy_page_count, exact_page_count))
    })
}

/// A sample depends on the rows' physical positions, which other branches influence.
pub unsafe extern "C" fn get_next_sample_block(
    scan: Scan,
    state: *mut pg::SampleScanState,
) -> bool {
    if connection::get_branch().is_some() {
        require_fallback(FallbackReason::UnsupportedStatement, format_args!("TABLESAMPLE"));
    }
    call_heap!(scan_sample_next_block(scan, state))
}

pub unsafe extern "C" fn get_next_sample_tuple(
    scan: Scan,
    state: *mut pg::SampleScanState,
    slot: Slot,
) -> bool {
    find_visible_tuple(scan, slot, || call_heap!(scan_sample_next_tuple(scan, state, slot)))
}

pub unsafe extern "C" fn fetch_index_tuple(
    scan: *mut pg::IndexFetchTableData,
    tid: pg::ItemPointer,
    snapshot: pg::Snapshot,
    slot: Slot,
    call_again: *mut bool,
    all_dead: *mut bool,
) -> bool {
    let filter = Filter::new(snapshot);
    let is_visible =
        call_heap!(index_fetch_tuple(scan, tid, filter.heap_snapshot, slot, call_again, all_dead))
            && filter.is_visible((*scan).rel, slot);
    *call_again &= is_visible;
    if is_visible {
        costs::count_row();
    }
    is_visible
}

pub unsafe extern "C" fn fetch_row_version(
    relation: pg::Relation,
    tid: pg::ItemPointer,
    snapshot: pg::Snapshot,
    slot: Slot,
) -> bool {
    let filter = Filter::new(snapshot);
    call_heap!(tuple_fetch_row_version(relation, tid, filter.heap_snapshot, slot))
        && filter.is_visible(relation, slot)
}

pub unsafe extern "C" fn satisfies_snapshot(
    relation: pg::Relation,
    slot: Slot,
    snapshot: pg::Snapshot,
) -> bool {
    let filter = Filter::new(snapshot);
    call_heap!(tuple_satisfies_snapshot(relation, slot, filter.heap_snapshot))
        && filter.is_visible(relation, slot)
}

/// `WHERE CURRENT OF` follows the update chain, which for a branch is in its log.
pub unsafe extern "C" fn get_latest_tid(scan: Scan, tid: pg::ItemPointer) {
    let Some(Execution { log, .. }) = get_execution() else {
        return call_heap!(tuple_get_latest_tid(scan, tid));
    };
    while let Some(new_version) = log
        .find_entries(TupleId::new((*scan).rs_rd, *tid))
        .find(|(_, entry)| {
            entry.kind == Kind::Update && is_entry_visible(entry, (*scan).rs_snapshot)
        })
        .and_then(|(_, update)| log.get_entry(update.link))
    {
        *tid = new_version.tuple_id.to_item_pointer();
    }
}
