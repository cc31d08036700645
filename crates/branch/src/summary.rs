//! Reads what an execution recorded in shared memory.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};

use crate::branch::StateId;
use crate::layout::FallbackReason::{self, *};
use crate::layout::{BranchMemory, Header};

/// What a service did in a branch since its reset, apart from its writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// The first thing that the branch could not do. If present, the execution's result is invalid.
    pub fallback: Option<Fallback>,
    /// The number of `Query` and `Bind` messages that used a table.
    pub statement_count: u32,
    /// The OIDs of the tables that statements used. A partition counts as its root.
    pub read_table_ids: Vec<u32>,
    /// The states that have every row version that was read from `View::state`. They can have
    /// further rows that the statements would have found.
    pub unchanged_states: RangeInclusive<StateId>,
    /// The results of `nextval`, in order, including those of rolled-back transactions.
    pub sequence_draws: Vec<SequenceDraw>,
}

/// Something that a branch cannot do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fallback {
    /// Its category.
    pub reason: FallbackReason,
    /// A noun phrase that names the statement, function or table. It quotes no row value.
    pub detail: String,
}

/// One result of `nextval`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceDraw {
    /// The sequence's OID.
    pub sequence_id: u32,
    /// The result.
    pub value: i64,
    /// Whether it was a supplied value, and not one from the sequence's position.
    pub is_supplied: bool,
}

impl Summary {
    pub(crate) fn read(header: &Header, memory: &BranchMemory) -> Self {
        let horizon = header.horizon.load(SeqCst);
        let first_state = memory.first_unchanged_state.load(Relaxed).max(horizon);
        let last_state = memory.last_unchanged_state.load(Relaxed);
        let read_table_ids = memory.read_table_ids.as_slice().iter().map(|id| id.load(Relaxed));
        let sequence_draws = memory.sequence_draws.as_slice().iter().map(|draw| SequenceDraw {
            sequence_id: draw.sequence_id.load(Relaxed),
            value: draw.value.load(Relaxed),
            is_supplied: draw.is_supplied.load(Relaxed) != 0,
        });
        Self {
            fallback: read_fallback(memory).or_else(|| check_horizon(memory, horizon)),
            statement_count: memory.statement_count.load(Relaxed),
            read_table_ids: read_table_ids.collect(),
            unchanged_states: StateId(first_state)..=StateId(last_state),
            sequence_draws: sequence_draws.collect(),
        }
    }
}

fn read_fallback(memory: &BranchMemory) -> Option<Fallback> {
    let code = Some(memory.fallback_reason.load(Acquire)).filter(|&code| code != 0)?;
    let reasons = [
        UnsupportedStatement,
        UnsupportedFunction,
        UnsupportedRelation,
        LaterDdl,
        StateExpired,
        OpenTransaction,
        SerializableOverlap,
        SequenceExhausted,
        InvalidSplitView,
        LimitExceeded,
    ];
    let reason = reasons.into_iter().find(|&reason| reason as u8 == code).unwrap_or(InternalError);
    Some(Fallback { reason, detail: read_text(memory.fallback_detail.as_slice()) })
}

pub(crate) fn read_text(bytes: &[AtomicU8]) -> String {
    String::from_utf8_lossy(&Vec::from_iter(bytes.iter().map(|byte| byte.load(Relaxed)))).into()
}

/// A backend checks the horizon when a statement starts, but it can pass the state during one.
fn check_horizon(memory: &BranchMemory, horizon: u64) -> Option<Fallback> {
    let state = memory.state.load(Relaxed).min(memory.early_state.load(Relaxed));
    (state < horizon && memory.statement_count.load(Relaxed) > 0).then(|| Fallback {
        reason: StateExpired,
        detail: format!("state {state} precedes the horizon {horizon}"),
    })
}
