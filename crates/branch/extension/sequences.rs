//! Draws sequence values from the branch's memory. The shared sequence is never read or advanced.

use core::ffi::{c_int, c_void};
use core::ptr::null_mut;
use core::sync::atomic::AtomicI64;
use core::sync::atomic::Ordering::Relaxed;

use crate::connection::with_lock;
use crate::error::require_fallback;
use crate::layout::{
    Array, BranchMemory, FallbackReason, MAX_RELATION_COUNT, MAX_SEQUENCE_VALUE_COUNT,
    RESERVED_VALUE, SequenceValue,
};
use crate::pg;
use crate::support::{Call, ProcessCell, get_arguments, read_cached_row, to_str};

/// The session's results of `currval`.
// SAFETY: the array consists of integers.
static CURRENT_VALUES: Array<SequenceValue, MAX_RELATION_COUNT> = unsafe { core::mem::zeroed() };
static LAST_VALUE: ProcessCell<Option<i64>> = ProcessCell::new(None);

/// Implements `nextval`. A second argument marks an identity column, which needs no privilege.
pub unsafe fn draw_value(branch: &BranchMemory, call: Call) -> pg::Datum {
    let arguments = get_arguments(call);
    let sequence_id = arguments[0].value as pg::Oid;
    let tuple = pg::SearchSysCache1(pg::SEQRELID as c_int, sequence_id as pg::Datum);
    let sequence = read_cached_row(tuple, |row: &pg::FormData_pg_sequence| {
        (row.seqincrement, row.seqmin..=row.seqmax)
    });
    let privileges = (pg::ACL_USAGE | pg::ACL_UPDATE) as pg::AclMode;
    let is_permitted = || {
        arguments.len() == 2
            || pg::pg_class_aclcheck(sequence_id, pg::GetUserId(), privileges) == pg::ACLCHECK_OK
    };
    let Some((increment, valid_values)) = sequence.filter(|_| is_permitted()) else {
        // This raises the usual error.
        return pg::nextval_oid(call);
    };
    pg::PreventCommandIfReadOnly(c"nextval()".as_ptr());
    let draw = with_lock(branch, || {
        let supplied_value = branch.supplied_values.find_value(sequence_id).and_then(|item| {
            item.sequence_id.store(0, Relaxed);
            Some(item.value.load(Relaxed)).filter(|&value| value != RESERVED_VALUE)
        });
        let value = if let Some(value) = supplied_value {
            value
        } else {
            let position = find_position(branch, sequence_id, increment)?;
            let is_valid = valid_values.contains(&position.load(Relaxed));
            is_valid.then(|| position.fetch_add(increment, Relaxed))?
        };
        Some((
            value,
            branch.sequence_draws.push_value(sequence_id, value, supplied_value.is_some()),
        ))
    });
    let Some((value, is_recorded)) = draw else {
        let name = to_str(pg::get_rel_name(sequence_id));
        let detail =
            format_args!("sequence {name} has no supplied value and no position in its range");
        require_fallback(FallbackReason::SequenceExhausted, detail);
    };
    if !is_recorded || !CURRENT_VALUES.set_value(sequence_id, value) {
        let detail = format_args!(
            "more than {MAX_SEQUENCE_VALUE_COUNT} sequence values or {MAX_RELATION_COUNT} sequences"
        );
        require_fallback(FallbackReason::LimitExceeded, detail);
    }
    LAST_VALUE.set(Some(value));
    value as pg::Datum
}

/// Returns the next value of a sequence that has a range. The caller holds the branch's lock.
fn find_position(branch: &BranchMemory, sequence_id: u32, increment: i64) -> Option<&AtomicI64> {
    let positions = &branch.sequence_positions;
    if positions.find_value(sequence_id).is_none() {
        let mut ranges = branch.sequence_ranges.as_slice().iter();
        let range = ranges.find(|range| range.sequence_id.load(Relaxed) == sequence_id)?;
        let offset =
            branch.sequence_offset.load(Relaxed).checked_rem(range.offset_count.load(Relaxed))?;
        let value = range
            .first_value
            .load(Relaxed)
            .checked_add(increment.checked_mul(offset.try_into().ok()?)?)?;
        positions.push_value(sequence_id, value, false);
    }
    Some(&positions.find_value(sequence_id)?.value)
}

/// Implements `currval`. Without a value, the original function raises the usual error.
pub unsafe fn get_current_value(call: Call) -> pg::Datum {
    let item = CURRENT_VALUES.find_value(get_arguments(call)[0].value as pg::Oid);
    item.map_or_else(|| pg::currval_oid(call), |item| item.value.load(Relaxed) as pg::Datum)
}

/// Implements `lastval`. Without a value, the original function raises the usual error.
pub unsafe fn get_last_value(call: Call) -> pg::Datum {
    LAST_VALUE.get().map_or_else(|| pg::lastval(call), |value| value as pg::Datum)
}

pub fn clear_current_values() {
    CURRENT_VALUES.clear();
    LAST_VALUE.set(None);
}

/// Replaces the defaults of identity columns, which bypass `fmgr_builtins`, with calls of `nextval`.
pub unsafe fn replace_identity_defaults(query: *mut pg::Query) -> *mut pg::Query {
    if (*query).commandType == pg::CMD_SELECT && !(*query).hasModifyingCTE {
        return query;
    }
    replace_in_node(query.cast(), null_mut()).cast()
}

unsafe extern "C" fn replace_in_node(node: *mut pg::Node, context: *mut c_void) -> *mut pg::Node {
    // These releases declare the callback without parameters.
    #[cfg(any(postgres = "14", postgres = "15"))]
    let (mutate_query, mutate_expression, callback) = (
        pg::query_tree_mutator,
        pg::expression_tree_mutator,
        core::mem::transmute(replace_in_node as *const ()),
    );
    #[cfg(not(any(postgres = "14", postgres = "15")))]
    let (mutate_query, mutate_expression, callback): (_, _, pg::tree_mutator_callback) =
        (pg::query_tree_mutator_impl, pg::expression_tree_mutator_impl, Some(replace_in_node));
    match node.as_ref().map(|node| node.type_) {
        Some(pg::T_Query) => mutate_query(node.cast(), callback, context, 0).cast(),
        Some(pg::T_NextValueExpr) => create_nextval_call(&*node.cast()),
        _ => mutate_expression(node, callback, context),
    }
}

unsafe fn create_nextval_call(identity: &pg::NextValueExpr) -> *mut pg::Node {
    let sequence =
        pg::makeConst(pg::REGCLASSOID, -1, 0, 4, identity.seqid as pg::Datum, false, true);
    let arguments = pg::lappend(null_mut(), sequence.cast());
    let arguments = pg::lappend(arguments, pg::makeBoolConst(true, false).cast());
    let call =
        pg::makeFuncExpr(pg::F_NEXTVAL, pg::INT8OID, arguments, 0, 0, pg::COERCE_EXPLICIT_CALL);
    pg::coerce_to_target_type(
        null_mut(),
        call.cast(),
        pg::INT8OID,
        identity.typeId,
        -1,
        pg::COERCION_ASSIGNMENT,
        pg::COERCE_IMPLICIT_CAST,
        -1,
    )
}
