//! Shows the branch's wall clock to SQL. Timeouts and statistics keep the real clock.

use core::sync::atomic::Ordering::Relaxed;

use crate::connection::{Role, require_role};
use crate::layout::REAL_CLOCK;
use crate::support::{Call, ProcessCell, export_sql_function, get_arguments};
use crate::{connection, pg};

/// PostgreSQL counts from 2000.
const EPOCH_UNIX_MICROSECONDS: i64 = 946_684_800_000_000;
/// How far a running clock advances with each reading. A `timestamp(3)` column still shows that.
const TICK_MICROSECONDS: i64 = 1000;

static IS_TRANSACTION_TIME_SET: ProcessCell<bool> = ProcessCell::new(false);
/// The result of `set_time` in the current transaction.
static APPLIER_TIME: ProcessCell<Option<pg::TimestampTz>> = ProcessCell::new(None);

export_sql_function!(set_time);
/// Freezes the applier's clock at the argument, in microseconds since 1970, until its transaction ends. Returns NULL.
unsafe fn set_time(call: Call) -> pg::Datum {
    require_role(Role::Shared, "set_time");
    APPLIER_TIME.set(Some(get_arguments(call)[0].value as i64 - EPOCH_UNIX_MICROSECONDS));
    IS_TRANSACTION_TIME_SET.set(false);
    set_transaction_time();
    (*call).isnull = true;
    0
}

fn get_frozen_time() -> Option<pg::TimestampTz> {
    let Some(branch) = connection::get_branch() else { return APPLIER_TIME.get() };
    let word = &branch.clock;
    let advance_clock = |clock| (clock < REAL_CLOCK).then(|| clock - TICK_MICROSECONDS);
    let (Ok(clock) | Err(clock)) = word.fetch_update(Relaxed, Relaxed, advance_clock);
    (clock != REAL_CLOCK).then(|| clock.abs() - EPOCH_UNIX_MICROSECONDS)
}

/// Sets the source of `now()` and `CURRENT_DATE`, once in each transaction.
pub unsafe fn set_transaction_time() {
    if !IS_TRANSACTION_TIME_SET.get() && pg::IsTransactionState() {
        IS_TRANSACTION_TIME_SET.set(true);
        if let Some(time) = get_frozen_time() {
            pg::SetParallelStartTimestamps(time, pg::GetCurrentStatementStartTimestamp());
        }
    }
}

pub fn end_transaction() {
    IS_TRANSACTION_TIME_SET.set(false);
    APPLIER_TIME.set(None);
}

pub unsafe fn get_time(
    call: Call,
    get_real_time: unsafe extern "C" fn(Call) -> pg::Datum,
) -> pg::Datum {
    get_frozen_time().map_or_else(|| get_real_time(call), |time| time as pg::Datum)
}

pub unsafe fn format_time_of_day(call: Call) -> pg::Datum {
    let format = pg::cstring_to_text(c"Dy Mon DD HH24:MI:SS.US YYYY TZ".as_ptr()) as pg::Datum;
    let time = get_time(call, pg::clock_timestamp);
    pg::DirectFunctionCall2Coll(Some(pg::timestamptz_to_char), pg::C_COLLATION_OID, time, format)
}
