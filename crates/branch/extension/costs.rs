//! Counts how often the service runs each statement, and the rows that it reads.

use core::ffi::CStr;
use core::sync::atomic::Ordering::Relaxed;

use crate::execution::Execution;
use crate::layout::StatementCounters;
use crate::normalizer::NormalizedText;
use crate::pg;
use crate::support::ProcessCell;

/// The counters of this backend's last statement.
static STATEMENT: ProcessCell<Option<&StatementCounters>> = ProcessCell::new(None);
/// The rows that are not added to `STATEMENT` yet.
static ROW_COUNT: ProcessCell<u64> = ProcessCell::new(0);

/// Counts the client's statement. If the branch's array is full, a new one is added to its last entry.
pub unsafe fn count_statement(execution: &Execution) {
    flush_row_count();
    let portal: *mut pg::PortalData = pg::ActivePortal;
    let source = portal.as_ref().map(|portal| portal.sourceText).filter(|text| !text.is_null());
    let text = NormalizedText::new(source.map_or(c"", |text| CStr::from_ptr(text)).to_bytes());
    let (hash, statements) = (text.compute_hash(), &execution.branch.statements);
    let counters = execution.with_lock(|| {
        statements.as_slice().iter().find(|it| it.hash.load(Relaxed) == hash).or_else(|| {
            statements.push(|counters| counters.initialize(hash, text.as_bytes()));
            statements.as_slice().last()
        })
    });
    if let Some(counters) = counters {
        counters.execution_count.fetch_add(1, Relaxed);
    }
    STATEMENT.set(counters);
}

pub fn get_statement() -> Option<&'static StatementCounters> {
    STATEMENT.get()
}

/// Notes that the current statement, or a function that it calls, writes or locks rows.
pub fn record_write() {
    if let Some(counters) = STATEMENT.get() {
        counters.may_write.store(1, Relaxed);
    }
}

#[inline(always)]
pub fn count_row() {
    ROW_COUNT.update(|count| count + 1);
}

/// Call it before the backend becomes idle.
pub fn flush_row_count() {
    if let (row_count @ 1.., Some(counters)) = (ROW_COUNT.take(), STATEMENT.get()) {
        counters.row_count.fetch_add(row_count, Relaxed);
    }
}
