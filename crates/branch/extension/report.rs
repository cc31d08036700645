//! The worker's functions, which read a branch's commits and watched rows, and discard its previous generation.
//!
//! A result is a sequence of records. Integers have 32 bits and are big-endian, and a string has
//! its length first.
//!
//! | Record | Fields |
//! |---|---|
//! | `INSERT`, `UPDATE`, `DELETE` | Root table, table, column count, old values, new values |
//! | `NOTIFICATION` | Channel, payload |
//! | `COMMIT` | The index of the log entry at which the next call starts, transaction ID |

use core::ffi::{CStr, c_char, c_int};
use core::sync::atomic::Ordering::{Relaxed, Release};

use crate::connection::{Role, require_role};
use crate::error::require_fallback;
use crate::execution::{Execution, get_execution};
use crate::layout::{FallbackReason, Log, record};
use crate::log::{Entry, Kind};
use crate::support::{Call, export_sql_function, get_arguments};
use crate::tuples::{TupleId, discard_private_tuple, with_tuple};
use crate::{pg, relations};

#[derive(Clone, Copy)]
struct Output(*mut pg::StringInfoData);

impl Output {
    unsafe fn write_bytes(self, bytes: &[u8]) {
        pg::appendBinaryStringInfo(self.0, bytes.as_ptr().cast(), bytes.len() as c_int);
    }

    unsafe fn finish(self) -> pg::Datum {
        pg::cstring_to_text_with_len((*self.0).data, (*self.0).len) as pg::Datum
    }

    unsafe fn write_integer(self, value: u32) {
        self.write_bytes(&value.to_be_bytes());
    }

    /// Converts `text` from the database's encoding to UTF-8. That of an `SQL_ASCII` database can have any bytes.
    unsafe fn write_string(self, text: &CStr) {
        let length = text.count_bytes() as c_int;
        let is_ascii = pg::GetDatabaseEncoding() == pg::PG_SQL_ASCII as c_int;
        let encoding = if is_ascii { pg::PG_SQL_ASCII } else { pg::PG_UTF8 };
        let text = CStr::from_ptr(pg::pg_server_to_any(text.as_ptr(), length, encoding as c_int));
        self.write_integer(text.count_bytes() as u32);
        self.write_bytes(text.to_bytes());
    }
}

export_sql_function!(read_transactions);
/// Returns the transactions whose commit entries are at or after the index in the argument. It also
/// discards the previous generation's tuples, which spares the next reset a round trip.
unsafe fn read_transactions(call: Call) -> pg::Datum {
    require_role(Role::Worker, "read_transactions");
    let execution = get_execution().expect("the worker's connection has a branch");
    discard_tuples(execution.branch.get_previous_log());
    let log = execution.log;
    let output = Output(pg::makeStringInfo());
    for commit_index in get_arguments(call)[0].value as u32..log.get_entry_count() {
        let commit = log.get_entry(commit_index).filter(|entry| entry.kind == Kind::Commit);
        let Some(commit) = commit else { continue };
        if pg::TransactionIdIsInProgress(commit.xid) {
            let no_relation = core::ptr::null_mut();
            pg::XactLockTableWait(commit.xid, no_relation, core::ptr::null_mut(), pg::XLTW_None);
        }
        for entry in (commit.link..commit_index).filter_map(|index| log.get_entry(index)) {
            if entry.top_xid == commit.xid && pg::TransactionIdDidCommit(entry.xid) {
                write_entry(output, &execution, &entry);
            }
        }
        output.write_bytes(&[record::COMMIT]);
        output.write_integer(commit_index + 1);
        output.write_integer(commit.xid);
    }
    output.finish()
}

export_sql_function!(read_watched_rows);
/// Returns a `DELETE` record for each of the branch's `watched_reads` from the index in the argument on.
unsafe fn read_watched_rows(call: Call) -> pg::Datum {
    require_role(Role::Worker, "read_watched_rows");
    let execution = get_execution().expect("the worker's connection has a branch");
    let output = Output(pg::makeStringInfo());
    let first_index = get_arguments(call)[0].value as u32 as usize;
    for read in execution.branch.watched_reads.as_slice().iter().skip(first_index) {
        write_change(output, &execution, record::DELETE, &[TupleId::load(read)]);
    }
    output.finish()
}

unsafe fn discard_tuples(log: &Log) {
    if log.has_tuples.load(Relaxed) == 0 {
        return;
    }
    for index in 0..log.get_entry_count() {
        if let Some(Entry { kind, tuple_id, .. }) = log.get_entry(index)
            && kind.owns_tuple()
        {
            tuple_id.with_relation(|relation| discard_private_tuple(relation, tuple_id));
            // A repetition after an error must not discard a tuple that has reused the address.
            log.set_kind(index, Kind::Discarded);
        }
    }
    log.has_tuples.store(0, Release);
}

unsafe fn write_entry(output: Output, execution: &Execution, entry: &Entry) {
    match entry.kind {
        Kind::Insert => write_change(output, execution, record::INSERT, &[entry.tuple_id]),
        Kind::Delete | Kind::Move => {
            write_change(output, execution, record::DELETE, &[entry.tuple_id])
        }
        Kind::Update => {
            let new_version =
                execution.log.get_entry(entry.link).expect("the update has committed");
            write_change(
                output,
                execution,
                record::UPDATE,
                &[entry.tuple_id, new_version.tuple_id],
            );
        }
        Kind::Notification => {
            let bytes = &execution.log.notification_bytes.as_slice()[entry.link as usize..];
            let channel = CStr::from_ptr(bytes.as_ptr().cast());
            output.write_bytes(&[record::NOTIFICATION]);
            output.write_string(channel);
            output.write_string(CStr::from_ptr(bytes[channel.count_bytes() + 1..].as_ptr().cast()));
        }
        _ => {}
    }
}

unsafe fn write_change(
    output: Output,
    execution: &Execution,
    record_type: u8,
    versions: &[TupleId],
) {
    execution.check_horizon();
    let relation_id = versions[0].relation_id;
    let is_written = versions[0].with_relation(|relation| {
        let root_id = relations::check_relation(execution, relation_id);
        let root = pg::relation_open(root_id, pg::AccessShareLock as c_int);
        // A dropped column has no type.
        let columns = (1..=c_int::from((*(*root).rd_rel).relnatts))
            .filter(|&column| pg::SPI_gettypeid((*root).rd_att, column) != 0)
            .map(|column| match root_id == relation_id {
                true => column,
                false => pg::SPI_fnumber((*relation).rd_att, pg::SPI_fname((*root).rd_att, column)),
            });
        output.write_bytes(&[record_type]);
        output.write_integer(root_id);
        output.write_integer(relation_id);
        output.write_integer(columns.clone().count() as u32);
        let is_written = versions.iter().all(|version| {
            let write_values = |tuple, _| {
                columns.clone().for_each(|column| write_value(output, relation, tuple, column));
            };
            with_tuple(relation, version.to_item_pointer(), write_values).is_some()
        });
        pg::relation_close(root, pg::NoLock as c_int);
        is_written
    });
    execution.check_horizon();
    if is_written != Some(true) {
        let detail = format_args!("changed table {relation_id} was dropped or rewritten");
        require_fallback(FallbackReason::LaterDdl, detail);
    }
}

unsafe fn write_value(output: Output, relation: pg::Relation, tuple: pg::HeapTuple, column: c_int) {
    let descriptor = (*relation).rd_att;
    let value: *mut c_char = pg::SPI_getvalue(tuple, descriptor, column);
    if value.is_null() {
        return output.write_integer(record::NULL_LENGTH);
    }
    let is_boolean = || pg::getBaseType(pg::SPI_gettypeid(descriptor, column)) == pg::BOOLOID;
    output.write_string(match CStr::from_ptr(value) {
        text if text == c"t" && is_boolean() => c"true",
        text if text == c"f" && is_boolean() => c"false",
        text => text,
    });
    pg::pfree(value.cast());
}
