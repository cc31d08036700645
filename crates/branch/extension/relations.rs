//! Checks that each relation of a query has the branch's state, and records that it was read.

use core::ffi::c_int;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};

use crate::connection::{self, Role};
use crate::error::require_fallback;
use crate::execution::{Execution, begin_query};
use crate::layout::{BranchMemory, FallbackReason, MAX_RELATION_COUNT};
use crate::support::{ProcessCell, get_cells, get_next_xid, read_cached_row, to_str};
use crate::tuples::get_xmin;
use crate::{access_method, pg};

const CACHE_SIZE: usize = 509;

/// A relation that has branches, as do its partitions.
#[derive(Clone, Copy)]
struct CheckedRelation {
    relation_id: pg::Oid,
    root_id: pg::Oid,
    /// The first state after the last change of its storage or indexes.
    first_state: u64,
    invalidation_count: u64,
}

static CACHE: [ProcessCell<Option<CheckedRelation>>; CACHE_SIZE] =
    [const { ProcessCell::new(None) }; _];
static INVALIDATION_COUNT: ProcessCell<u64> = ProcessCell::new(0);

pub extern "C" fn invalidate_cache(_: pg::Datum, _: pg::Oid) {
    INVALIDATION_COUNT.update(|count| count + 1);
}

/// Starts a query on `relations`. Each has a flag that tells whether its rows are written or locked.
pub unsafe fn check_query(
    branch: &'static BranchMemory,
    relations: impl Iterator<Item = (pg::Oid, bool)> + Clone,
) {
    let is_write_query = relations.clone().any(|(_, is_write)| is_write);
    let mut execution = None;
    for (relation_id, is_write) in relations {
        if relation_id >= pg::FirstNormalObjectId {
            let execution = execution.get_or_insert_with(|| begin_query(branch, is_write_query));
            record_read(execution, check_relation(execution, relation_id));
        } else if is_write {
            let detail = format_args!("a write to catalog {}", get_name(relation_id));
            require_fallback(FallbackReason::UnsupportedRelation, detail);
        }
    }
}

/// Fails unless the relation is readable in the execution's state. Returns its partition root.
pub unsafe fn check_relation(execution: &Execution, relation_id: pg::Oid) -> pg::Oid {
    let cache_entry = &CACHE[relation_id as usize % CACHE_SIZE];
    let invalidation_count = INVALIDATION_COUNT.get();
    let cached_relation = cache_entry.get().filter(|relation| {
        (relation.relation_id, relation.invalidation_count) == (relation_id, invalidation_count)
    });
    let relation = cached_relation.unwrap_or_else(|| {
        let (root_id, first_state) = (find_root(relation_id), find_first_state(relation_id));
        CheckedRelation { relation_id, root_id, first_state, invalidation_count }
    });
    cache_entry.set(Some(relation));
    let first_state = relation.first_state.max(connection::get_header().ddl_barrier.load(SeqCst));
    if execution.state < first_state {
        let (name, state) = (get_name(relation_id), execution.state);
        let detail = format_args!("table {name} in state {state}, before the DDL of {first_state}");
        require_fallback(FallbackReason::LaterDdl, detail);
    }
    relation.root_id
}

unsafe fn get_name<'a>(relation_id: pg::Oid) -> &'a str {
    to_str(pg::get_rel_name(relation_id))
}

unsafe fn find_root(relation_id: pg::Oid) -> pg::Oid {
    if !pg::get_rel_relispartition(relation_id) {
        return relation_id;
    }
    let ancestors = get_cells(pg::get_partition_ancestors(relation_id));
    ancestors.last().map_or(relation_id, |cell| cell.oid_value)
}

/// `TRUNCATE`, rewrites and index builds do not preserve earlier states, and each writes a row of
/// `pg_class`. Partitions count too, because a plan does not list those that get inserted rows.
unsafe fn find_first_state(relation_id: pg::Oid) -> u64 {
    let lock_mode = pg::AccessShareLock as c_int;
    let mut first_state = 0;
    for cell in get_cells(pg::find_all_inheritors(relation_id, lock_mode, null_mut())) {
        let relation = pg::relation_open(cell.oid_value, lock_mode);
        if (*relation).rd_tableam != access_method::ROUTINE.as_ptr()
            && (*(*relation).rd_rel).relkind as u8 != pg::RELKIND_PARTITIONED_TABLE
        {
            let detail =
                format_args!("relation {}, which has no branches", get_name(cell.oid_value));
            require_fallback(FallbackReason::UnsupportedRelation, detail);
        }
        for cell in get_cells(pg::RelationGetIndexList(relation)).iter().chain(Some(cell)) {
            let tuple = pg::SearchSysCache1(pg::RELOID as c_int, cell.oid_value as pg::Datum);
            if let Some(Some(xmin)) =
                read_cached_row(tuple, |_: &pg::FormData_pg_class| get_xmin(tuple))
            {
                // A cached row is never frozen, so its ID can be more than 2^31 in the past.
                let next_xid = get_next_xid();
                let age = (next_xid as u32).wrapping_sub(xmin);
                first_state = first_state.max(next_xid.saturating_sub(age.into()) + 1);
            }
        }
        pg::relation_close(relation, pg::NoLock as c_int);
    }
    first_state
}

unsafe fn record_read(execution: &Execution, table_id: pg::Oid) {
    let table_ids = &execution.branch.read_table_ids;
    if connection::get_role() == Role::Service
        && !table_ids.as_slice().iter().any(|id| id.load(Relaxed) == table_id)
        && execution.with_lock(|| table_ids.push(|id| id.store(table_id, Relaxed))).is_none()
    {
        let detail = format_args!("more than {MAX_RELATION_COUNT} tables");
        require_fallback(FallbackReason::LimitExceeded, detail);
    }
}
