//! A PostgreSQL table access method that gives each execution a private branch of a past state.
//!
//! Storage, indexes and vacuum are the heap's. A branch reads shared tuples with an MVCC snapshot
//! of its state, and never modifies or locks one. Its new row versions are frozen, flagged tuples,
//! and the branch's log in shared memory decides which of them are visible and which shared tuples
//! are deleted.
//!
//! `build.rs` compiles this crate with `--cfg embedded`, once for each major version. It is also a
//! Cargo example, so that it is linted.
//!
//! # Safety
//!
//! Every unsafe function must be called on a server process's only thread, with arguments that are
//! valid by PostgreSQL's conventions. An error is a `siglongjmp` across this crate's frames, so no
//! value here may have a destructor. A test checks that.
#![cfg_attr(embedded, no_std)]
#![allow(unsafe_code, unsafe_op_in_unsafe_fn)]

mod access_method;
mod activity;
mod advisory_locks;
#[rustfmt::skip]
#[allow(dead_code, nonstandard_style, clippy::all, clippy::undocumented_unsafe_blocks)]
mod bindings;
mod builtins;
mod clock;
mod connection;
mod costs;
mod error;
mod execution;
mod function_policy;
mod handover;
mod hooks;
#[allow(dead_code, reason = "the worker uses the rest")]
mod layout;
mod libc;
mod log;
mod maintenance;
mod normalizer;
mod notifications;
mod relations;
mod replica;
mod report;
mod row_locks;
mod scans;
mod sequences;
mod statement_limit;
mod states;
mod support;
mod tuples;
mod utility;
mod writes;

use core::ffi::c_int;

use crate::bindings as pg;
use crate::support::ProcessCell;

#[unsafe(no_mangle)]
unsafe extern "C" fn _PG_init() {
    if !pg::process_shared_preload_libraries_in_progress {
        error::raise_error(
            error::FEATURE_NOT_SUPPORTED,
            format_args!("the branch extension is not in shared_preload_libraries"),
        );
    }
    connection::initialize();
    activity::publish_process_id(&connection::get_header().postmaster_id);
    access_method::initialize();
    builtins::initialize();
    hooks::initialize();
}

#[unsafe(no_mangle)]
unsafe extern "C" fn Pg_magic_func() -> *const pg::Pg_magic_struct {
    // SAFETY: the struct consists of integers and raw pointers.
    static MAGIC: ProcessCell<pg::Pg_magic_struct> = unsafe { ProcessCell::zeroed() };
    let magic = &mut *MAGIC.as_ptr();
    magic.len = size_of::<pg::Pg_magic_struct>() as c_int;
    #[cfg(postgres = "18")]
    let magic = &mut magic.abi_fields;
    magic.version = pg::PG_MAJORVERSION_NUM as c_int * 100;
    magic.funcmaxargs = pg::FUNC_MAX_ARGS as c_int;
    magic.indexmaxkeys = pg::INDEX_MAX_KEYS as c_int;
    magic.namedatalen = pg::NAMEDATALEN as c_int;
    magic.float8byval = pg::FLOAT8PASSBYVAL as c_int;
    #[cfg(not(postgres = "14"))]
    for (target, source) in magic.abi_extra.iter_mut().zip(pg::FMGR_ABI_EXTRA) {
        *target = *source as _;
    }
    MAGIC.as_ptr()
}
