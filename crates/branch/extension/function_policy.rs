//! Refuses functions that could read or change another branch, even for a superuser.

use core::ffi::c_int;

use crate::error::require_fallback;
use crate::layout::FallbackReason;
use crate::support::{read_cached_row, to_str};
use crate::{builtins, pg};

/// Prefixes of the symbols of the volatile built-in functions that a branch may call. These affect
/// only the session or the branch, and reveal no rows.
const ALLOWED_SYMBOL_PREFIXES: &str = "array_ clock_timestamp current_query currtid_ currval_oid \
    cursor_to_xml drandom gen_random_uuid int4random int8random lastval nextval_oid numeric_random \
    pg_advisory_ pg_blocking_pids pg_collation_actual_version pg_current_wal_ \
    pg_database_collation_actual_version pg_database_size_ pg_indexes_size pg_is_in_recovery \
    pg_jit_available pg_last_ pg_lock_status pg_notif pg_partition_ pg_prepared_xact \
    pg_relation_size pg_sleep pg_stat_clear_snapshot pg_stat_get_ pg_table_size pg_tablespace_size_ \
    pg_total_relation_size pg_try_advisory_ pg_xact_ query_to_xml set_config_by_name setseed \
    timeofday ts_stat tsquery_rewrite_query uuidv7";

/// Libraries that open connections, use files, or access pages without the access method.
const REFUSED_LIBRARIES: &str = "adminpack amcheck dblink pageinspect pg_background pg_buffercache \
    pg_cron pg_dirtyread pg_prewarm pg_repack pg_stat_statements pg_surgery pg_visibility \
    pg_walinspect pgrowlocks pgstattuple";

pub unsafe fn check_function(function_id: pg::Oid) {
    let tuple = pg::SearchSysCache1(pg::PROCOID as c_int, function_id as pg::Datum);
    let get_text = |column: u32| {
        let mut is_null = false;
        let value = pg::SysCacheGetAttr(pg::PROCOID as c_int, tuple, column as i16, &mut is_null);
        if is_null { "" } else { to_str(pg::text_to_cstring(value as *const _)) }
    };
    let is_allowed =
        read_cached_row(tuple, |function: &pg::FormData_pg_proc| match function.prolang {
            // An alias can declare another volatility than the built-in function has.
            pg::INTERNALlanguageId if function_id >= pg::FirstNormalObjectId => {
                let symbol = get_text(pg::Anum_pg_proc_prosrc);
                builtins::find_entries(symbol).for_each(|entry| check_function((*entry).foid));
                true
            }
            pg::INTERNALlanguageId if function.provolatile as u8 != pg::PROVOLATILE_VOLATILE => {
                true
            }
            pg::INTERNALlanguageId => {
                let symbol = get_text(pg::Anum_pg_proc_prosrc);
                ALLOWED_SYMBOL_PREFIXES.split(' ').any(|prefix| symbol.starts_with(prefix))
            }
            pg::ClanguageId => {
                let path = get_text(pg::Anum_pg_proc_probin).trim_end_matches(".so");
                !REFUSED_LIBRARIES.split(' ').any(|name| path.ends_with(name))
            }
            language_id => {
                let tuple = pg::SearchSysCache1(pg::LANGOID as c_int, language_id as pg::Datum);
                read_cached_row(tuple, |row: &pg::FormData_pg_language| row.lanpltrusted)
                    == Some(true)
            }
        });
    if is_allowed == Some(false) {
        let detail = format_args!("function {}", to_str(pg::get_func_name(function_id)));
        require_fallback(FallbackReason::UnsupportedFunction, detail);
    }
}
