//! The applier's functions, which name states and release old ones.

use core::sync::atomic::Ordering::SeqCst;

use crate::connection::{Role, get_header, require_role};
use crate::pg;
use crate::support::{Call, ProcessCell, export_sql_function, get_arguments, get_next_xid, to_xid};

/// The last state that the current transaction has marked, or 0.
static MARKED_STATE: ProcessCell<u64> = ProcessCell::new(0);

export_sql_function!(mark_state);
/// Returns the state that contains every write so far. A later subtransaction gets a greater ID, so
/// one commit makes many states addressable.
unsafe fn mark_state(_: Call) -> pg::Datum {
    require_role(Role::Shared, "mark_state");
    let state = get_next_xid();
    if get_header().horizon.load(SeqCst) == 0 {
        advance_horizon(state);
    }
    MARKED_STATE.set(state);
    state as pg::Datum
}

export_sql_function!(set_horizon);
/// Lets pruning remove the states before the argument, except the newest one.
unsafe fn set_horizon(call: Call) -> pg::Datum {
    require_role(Role::Shared, "set_horizon");
    let state = u64::try_from(get_arguments(call)[0].value as i64).unwrap_or(0);
    advance_horizon(state.min(get_header().newest_state.load(SeqCst)));
    0
}

/// Retains row versions as a replication slot does. Creating or dropping a real slot would undo it.
unsafe fn advance_horizon(state: u64) {
    if get_header().horizon.fetch_max(state, SeqCst) < state {
        pg::ProcArraySetReplicationSlotXmin(to_xid(state), 0, false);
    }
}

/// Publishes the marked state. A reader of an uncommitted state would take the applier's
/// transaction for aborted, and set hint bits that say so.
pub fn end_transaction(has_committed: bool) {
    let state = MARKED_STATE.take();
    if has_committed && state != 0 {
        get_header().newest_state.fetch_max(state, SeqCst);
    }
}
