//! Registers PostgreSQL's hooks, and passes each event to the modules that need it.

use core::ffi::{c_char, c_int, c_void};
use core::ptr::null_mut;

use crate::error::require_fallback;
use crate::layout::FallbackReason;
use crate::support::{ProcessCell, get_cells, to_str};
use crate::{
    clock, connection, execution, function_policy, maintenance, pg, relations, sequences, states,
    utility,
};

static NEXT_PLANNER: ProcessCell<pg::planner_hook_type> = ProcessCell::new(None);
static NEXT_EXECUTOR: ProcessCell<pg::ExecutorStart_hook_type> = ProcessCell::new(None);
static NEXT_UTILITY: ProcessCell<pg::ProcessUtility_hook_type> = ProcessCell::new(None);
static NEXT_OBJECT_ACCESS: ProcessCell<pg::object_access_hook_type> = ProcessCell::new(None);

pub unsafe fn initialize() {
    NEXT_PLANNER.set((&raw mut pg::planner_hook).replace(Some(plan_query)));
    NEXT_EXECUTOR.set((&raw mut pg::ExecutorStart_hook).replace(Some(start_executor)));
    NEXT_UTILITY.set((&raw mut pg::ProcessUtility_hook).replace(Some(process_utility)));
    NEXT_OBJECT_ACCESS.set((&raw mut pg::object_access_hook).replace(Some(check_object_access)));
    pg::RegisterXactCallback(Some(handle_transaction_event), null_mut());
    pg::RegisterSubXactCallback(Some(handle_subtransaction_event), null_mut());
    pg::CacheRegisterRelcacheCallback(Some(relations::invalidate_cache), 0);
}

unsafe fn configure_transaction() {
    clock::set_transaction_time();
    pg::XactReadOnly |= connection::is_replica();
}

unsafe extern "C" fn plan_query(
    mut query: *mut pg::Query,
    text: *const c_char,
    mut options: c_int,
    parameters: pg::ParamListInfo,
) -> *mut pg::PlannedStmt {
    // An index-only scan would return private tuples without asking the access method.
    pg::enable_indexonlyscan = false;
    if connection::get_branch().is_some() {
        // Parallel workers belong to no branch, and compiled expressions call built-in functions
        // by their symbols, which bypasses the replacements.
        options &= !(pg::CURSOR_OPT_PARALLEL_OK as c_int);
        pg::jit_enabled = false;
        clock::set_transaction_time();
        query = sequences::replace_identity_defaults(query);
    }
    NEXT_PLANNER.get().unwrap_or(pg::standard_planner)(query, text, options, parameters)
}

unsafe extern "C" fn start_executor(query: *mut pg::QueryDesc, flags: c_int) {
    if let Some(branch) = connection::get_branch() {
        configure_transaction();
        crate::replica::check_isolation_level();
        let relations = get_cells((*(*query).plannedstmt).rtable)
            .iter()
            .map(|cell| &*cell.ptr_value.cast::<pg::RangeTblEntry>())
            .filter(|entry| {
                entry.rtekind == pg::RTE_RELATION && entry.relkind as u8 != pg::RELKIND_VIEW
            })
            .map(|entry| (entry.relid, entry.rellockmode > pg::AccessShareLock as c_int));
        relations::check_query(branch, relations);
    }
    NEXT_EXECUTOR.get().unwrap_or(pg::standard_ExecutorStart)(query, flags);
}

unsafe extern "C" fn process_utility(
    plan: *mut pg::PlannedStmt,
    text: *const c_char,
    is_read_only: bool,
    context: pg::ProcessUtilityContext,
    parameters: pg::ParamListInfo,
    environment: *mut pg::QueryEnvironment,
    receiver: *mut pg::DestReceiver,
    completion: *mut pg::QueryCompletion,
) {
    configure_transaction();
    let next_hook = NEXT_UTILITY.get().unwrap_or(pg::standard_ProcessUtility);
    utility::run_statement((*plan).utilityStmt, || {
        next_hook(plan, text, is_read_only, context, parameters, environment, receiver, completion);
    });
}

unsafe extern "C" fn check_object_access(
    access: pg::ObjectAccessType,
    class_id: pg::Oid,
    object_id: pg::Oid,
    sub_id: c_int,
    argument: *mut c_void,
) {
    if connection::get_branch().is_some() {
        match access {
            pg::OAT_FUNCTION_EXECUTE => {
                // After a procedure's `COMMIT`, a simple expression of PL/pgSQL reaches no other hook.
                clock::set_transaction_time();
                function_policy::check_function(object_id);
            }
            pg::OAT_POST_CREATE => {
                let catalog = to_str(pg::get_rel_name(class_id));
                let detail = format_args!("CREATE, which adds a row to {catalog}");
                require_fallback(FallbackReason::UnsupportedStatement, detail);
            }
            _ => {}
        }
    }
    if let Some(next_hook) = NEXT_OBJECT_ACCESS.get() {
        next_hook(access, class_id, object_id, sub_id, argument);
    }
}

unsafe extern "C" fn handle_transaction_event(event: pg::XactEvent, _: *mut c_void) {
    match event {
        pg::XACT_EVENT_PRE_COMMIT => {
            connection::start_session();
            execution::prepare_commit();
        }
        pg::XACT_EVENT_PRE_PREPARE if connection::get_branch().is_some() => {
            require_fallback(
                FallbackReason::UnsupportedStatement,
                format_args!("PREPARE TRANSACTION"),
            );
        }
        pg::XACT_EVENT_COMMIT | pg::XACT_EVENT_ABORT => {
            let has_committed = event == pg::XACT_EVENT_COMMIT;
            execution::end_transaction(has_committed);
            states::end_transaction(has_committed);
            clock::end_transaction();
            maintenance::end_index_build(0);
        }
        _ => {}
    }
}

unsafe extern "C" fn handle_subtransaction_event(
    event: pg::SubXactEvent,
    subtransaction_id: pg::SubTransactionId,
    _: pg::SubTransactionId,
    _: *mut c_void,
) {
    if event == pg::SUBXACT_EVENT_ABORT_SUB {
        maintenance::end_index_build(subtransaction_id);
    }
}
