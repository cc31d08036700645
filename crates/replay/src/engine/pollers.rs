//! What a service's timers do in the database without any request. It does no I/O.
//!
//! Late work that runs on another request's branch may find no row there, and then has no effect. Its
//! statements still show that it has run.

use foldhash::{HashMap, HashSet};
use shadowtee_diff::Effect;
use shadowtee_state::StatementCost;

use super::executor::BranchReport;
use super::patch::{TableId, identify_table};

/// Further statements are always suspicious.
const MAX_STATEMENT_COUNT: usize = 1 << 14;
/// An unknown statement is suspicious whenever its count has grown by this power of 2.
const CHECK_EXPONENT: u32 = 4;

/// What one executor did in the call window after its start.
#[derive(Default)]
pub(super) struct Pollers {
    tables: HashSet<TableId>,
    statements: HashSet<u64>,
    /// Those of `statements` that have been missing from a whole window, although the clock was not behind.
    irregular_statements: HashSet<u64>,
}

/// Whether `statement` has more executions than it has in `before`.
fn has_run_since(statement: &StatementCost, before: &[StatementCost]) -> bool {
    let key = (statement.hash, statement.execution_count);
    !before.iter().any(|it| (it.hash, it.execution_count) == key)
}

impl Pollers {
    pub fn add_report(&mut self, report: &BranchReport) {
        self.tables.extend(report.reads.tables.iter().map(|table| identify_table(table)));
        self.statements.extend(report.statements.iter().map(|statement| statement.hash));
    }

    /// Whether `effect` may have queued work for one of them.
    pub fn may_read(&self, effect: &Effect) -> bool {
        effect.as_rows().iter().any(|row| self.tables.contains(&identify_table(&row.table)))
    }

    /// Lists the hashes of the other statements that have more executions in `after` than in `before`.
    pub fn list_other_statements(
        &self,
        before: &[StatementCost],
        after: &[StatementCost],
    ) -> Vec<u64> {
        let is_new =
            |it: &&StatementCost| !self.statements.contains(&it.hash) && has_run_since(it, before);
        after.iter().filter(is_new).map(|statement| statement.hash).collect()
    }

    /// Lists the hashes of their regular statements that have no more executions in `after` than in `before`.
    pub fn list_missed_statements(
        &self,
        before: &[StatementCost],
        after: &[StatementCost],
    ) -> Vec<u64> {
        let has_run = |hash| after.iter().any(|it| it.hash == hash && has_run_since(it, before));
        let regular = self.statements.difference(&self.irregular_statements);
        regular.copied().filter(|&hash| !has_run(hash)).collect()
    }

    pub fn mark_irregular(&mut self, statements: &[u64]) {
        self.irregular_statements.extend(statements);
    }
}

/// How often each statement has followed a timer without a known origin. It is usually that of a rarer job.
#[derive(Default)]
pub(super) struct LateStatements(HashMap<u64, u64>);

impl LateStatements {
    /// Counts an execution of the statement `hash`. Returns whether to look for a request that has caused it.
    pub fn record_statement(&mut self, hash: u64) -> bool {
        if self.0.len() >= MAX_STATEMENT_COUNT && !self.0.contains_key(&hash) {
            return true;
        }
        let count = self.0.entry(hash).or_default();
        *count += 1;
        count.is_power_of_two() && count.ilog2().is_multiple_of(CHECK_EXPONENT)
    }

    /// Makes the next execution of the statement `hash` suspicious again, since a request has caused one.
    pub fn forget_statement(&mut self, hash: u64) {
        self.0.remove(&hash);
    }
}
