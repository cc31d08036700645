//! The second stage: a request is executed alone, so that every effect is its own.
//!
//! The `executor` runs one round on both sides and undoes it. The state comes from a `lane`, which
//! follows production's changes, or from a `session_replay`, which executes the session's earlier
//! requests.

mod added_columns;
mod change_window;
mod executor;
mod lane;
mod omitted_tables;
mod own_row_trial;
mod session_job;
mod session_replay;
mod state_search;
mod subject;

pub(crate) use self::added_columns::AddedColumns;
pub(crate) use self::executor::lacks_response;
pub(crate) use self::lane::{Lane, LaneResult};
pub(crate) use self::omitted_tables::OmittedTables;
pub(crate) use self::session_job::{SessionJob, SessionTarget};
pub(crate) use self::session_replay::SessionReplayer;
pub(crate) use self::subject::Subject;
