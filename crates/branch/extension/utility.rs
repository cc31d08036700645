//! Decides which utility statements a branch may run. Any that is not listed here is refused.

use core::ffi::{CStr, c_int};
use core::ptr::null_mut;
use core::sync::atomic::Ordering::SeqCst;

use crate::error::require_fallback;
use crate::layout::{BranchMemory, FallbackReason};
use crate::support::{get_cells, get_next_xid, read_cached_row, to_str};
use crate::{connection, notifications, pg, relations, replica, sequences};

/// Refuses `statement`, handles it, or lets `execute` run it.
pub unsafe fn run_statement(statement: *mut pg::Node, execute: impl FnOnce()) {
    let tag = (*statement).type_;
    let Some(branch) = connection::get_branch() else {
        execute();
        // These can remove a partition, column or constraint without writing the table's row of
        // `pg_class`. Their locks keep queries waiting until the commit.
        if matches!(tag, pg::T_AlterTableStmt | pg::T_DropStmt) {
            connection::get_header().ddl_barrier.fetch_max(get_next_xid(), SeqCst);
        }
        return;
    };
    match tag {
        pg::T_TransactionStmt | pg::T_VariableSetStmt => {
            return replica::set_transaction_mode(execute);
        }
        pg::T_VariableShowStmt => return replica::show_setting(statement, execute),
        pg::T_ConstraintsSetStmt
        | pg::T_PrepareStmt
        | pg::T_ExecuteStmt
        | pg::T_DeallocateStmt
        | pg::T_DeclareCursorStmt
        | pg::T_FetchStmt
        | pg::T_ClosePortalStmt
        | pg::T_DoStmt
        | pg::T_CallStmt
        | pg::T_ExplainStmt
        | pg::T_UnlistenStmt => {}
        pg::T_CreateStmt => check_table_creation(&*statement.cast()),
        // With `IF NOT EXISTS` these may do nothing. The object access hook refuses a creation.
        pg::T_CreateSchemaStmt | pg::T_CreateSeqStmt | pg::T_CreateExtensionStmt => {}
        // PostgreSQL would lock the table against every branch's writes before it skips the index.
        pg::T_IndexStmt if is_index_skipped(&*statement.cast()) => return,
        pg::T_DiscardStmt => {
            let target = (*statement.cast::<pg::DiscardStmt>()).target;
            if matches!(target, pg::DISCARD_ALL | pg::DISCARD_SEQUENCES) {
                sequences::clear_current_values();
            }
        }
        pg::T_CopyStmt => check_copy(branch, &*statement.cast()),
        pg::T_ListenStmt => {
            replica::refuse_command("LISTEN");
            notifications::install_filter();
        }
        pg::T_NotifyStmt => {
            let pg::NotifyStmt { conditionname, payload, .. } = *statement.cast();
            let payload = if payload.is_null() { c"" } else { CStr::from_ptr(payload) };
            return notifications::send_notification(
                branch,
                CStr::from_ptr(conditionname),
                payload,
            );
        }
        _ => {
            let name = to_str(pg::GetCommandTagName(pg::CreateCommandTag(statement)));
            require_fallback(FallbackReason::UnsupportedStatement, format_args!("{name}"));
        }
    }
    execute();
}

/// PostgreSQL locks a new table's parent against every branch before the object access hook runs.
unsafe fn check_table_creation(statement: &pg::CreateStmt) {
    const RVR_MISSING_OK: u32 = 1;
    let is_skipped = || {
        let (name, lock_mode) = (statement.relation, pg::NoLock as c_int);
        let table_id =
            pg::RangeVarGetRelidExtended(name, lock_mode, RVR_MISSING_OK, None, null_mut());
        statement.if_not_exists
            && pg::get_rel_namespace(table_id) == pg::RangeVarGetCreationNamespace(name)
    };
    if !statement.inhRelations.is_null() && !is_skipped() {
        let detail = format_args!("CREATE TABLE with a parent table");
        require_fallback(FallbackReason::UnsupportedStatement, detail);
    }
}

unsafe fn is_index_skipped(statement: &pg::IndexStmt) -> bool {
    statement.if_not_exists && {
        let lock_mode = pg::AccessShareLock as c_int;
        let table_id =
            pg::RangeVarGetRelidExtended(statement.relation, lock_mode, 0, None, null_mut());
        pg::get_relname_relid(statement.idxname, pg::get_rel_namespace(table_id)) != 0
    }
}

unsafe fn check_copy(branch: &'static BranchMemory, statement: &pg::CopyStmt) {
    if !statement.filename.is_null() {
        let detail = format_args!("COPY with a file or program");
        require_fallback(FallbackReason::UnsupportedStatement, detail);
    }
    // The executor checks the relations of `COPY (query)`.
    if statement.relation.is_null() {
        return;
    }
    let table = pg::relation_openrv(statement.relation, pg::AccessShareLock as c_int);
    relations::check_query(branch, core::iter::once(((*table).rd_id, statement.is_from)));
    // `COPY` evaluates defaults without the planner, so an identity would use the shared sequence.
    let copied_columns = pg::CopyGetAttnums((*table).rd_att, table, statement.attlist);
    let has_default_marker = get_cells(statement.options)
        .iter()
        .any(|cell| to_str((*cell.ptr_value.cast::<pg::DefElem>()).defname) == "default");
    let is_omitted_identity = |column: i16| {
        let tuple = pg::SearchSysCacheAttNum((*table).rd_id, column);
        read_cached_row(tuple, |row: &pg::FormData_pg_attribute| row.attidentity != 0) == Some(true)
            && (has_default_marker || !pg::list_member_int(copied_columns, column.into()))
    };
    if statement.is_from && (1..=(*(*table).rd_rel).relnatts).any(is_omitted_identity) {
        let detail = format_args!("COPY that omits an identity column");
        require_fallback(FallbackReason::UnsupportedStatement, detail);
    }
    pg::relation_close(table, pg::NoLock as c_int);
}
