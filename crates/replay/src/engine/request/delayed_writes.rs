//! Decides whether one side's delay of a write is its version's doing, or a random choice that both versions make.
//!
//! Later requests are compared on that delay, and no round of theirs draws it again.

use foldhash::HashSet;
use shadowtee_verdict::Side;

use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::keys::share_delays;
use crate::engine::pair::Execution;
use crate::engine::patch::identify_table;
use crate::engine::pool::AllowedHistory;
use crate::routes::hash_value;

/// Equal versions give one side the delay this often in a row once in 65,536 times.
const CONFIRMATION_COUNT: usize = 16;
/// That confirms a delay of about a sixth of the executions.
const MAX_EXECUTION_COUNT: usize = 96;
/// A route's further delays count without a check once this many were confirmed, and none was not.
const TRUSTED_COUNT: u8 = 3;

/// What the checks of one route have shown.
#[derive(Default)]
pub(super) struct DelayChecks {
    confirmed_count: u8,
    has_unconfirmed_delay: bool,
}

/// Returns the hashes of the tables and Redis keys that `side` has written promptly, and of those that it has written late.
fn list_targets(execution: &Execution, side: Side) -> [HashSet<u64>; 2] {
    let mut targets = <[HashSet<u64>; 2]>::default();
    for (index, effect) in execution.round.get_observation(side).effects.iter().enumerate() {
        let tables = effect.as_rows().iter().map(|row| hash_value(identify_table(&row.table)));
        targets[usize::from(execution.is_late_effect(side, index))].extend(tables);
    }
    for (key, is_late) in execution.keys[side as usize].list_written_keys() {
        targets[usize::from(is_late)].insert(hash_value(key));
    }
    targets
}

/// Returns the targets that `side` has written late, and `other` only promptly.
fn list_delayed_targets(execution: &Execution, [side, other]: [Side; 2]) -> HashSet<u64> {
    let [prompt, late] = list_targets(execution, other);
    &(&list_targets(execution, side)[1] & &prompt) - &late
}

impl RequestReplay<'_> {
    /// Gives both sides of `best` the same delays, unless further executions confirm that only one side has them.
    pub(super) async fn check_delayed_writes(&self, best: &mut Outcome) -> Result<(), ReplayError> {
        if best.execution.last_effect_delay.is_zero() {
            return Ok(());
        }
        for sides in [[Side::Candidate, Side::Control], [Side::Control, Side::Candidate]] {
            let targets = list_delayed_targets(&best.execution, sides);
            let is_trusted = self.use_dependence(|it| {
                it.delays.confirmed_count >= TRUSTED_COUNT && !it.delays.has_unconfirmed_delay
            });
            if targets.is_empty() || is_trusted {
                continue;
            }
            let is_confirmed = Box::pin(self.confirm_delay(best, sides, &targets)).await?;
            self.use_dependence(|it| {
                it.delays.confirmed_count = it.delays.confirmed_count.saturating_add(1);
                it.delays.has_unconfirmed_delay |= !is_confirmed;
            });
            if !is_confirmed {
                best.execution.candidate_write_delays.clear();
                share_delays(&mut best.execution.keys);
                break;
            }
        }
        Ok(())
    }

    /// Whether the first of `sides` keeps delaying `targets`, and the second never does.
    async fn confirm_delay(
        &self,
        best: &Outcome,
        sides: [Side; 2],
        targets: &HashSet<u64>,
    ) -> Result<bool, ReplayError> {
        let mut delay_count = 1;
        for _ in 1..MAX_EXECUTION_COUNT {
            let execution = self.execute_again(&best.view, 0, AllowedHistory::Any).await?;
            if !list_targets(&execution, sides[1])[1].is_disjoint(targets) {
                return Ok(false);
            }
            delay_count +=
                usize::from(!list_delayed_targets(&execution, sides).is_disjoint(targets));
            if delay_count == CONFIRMATION_COUNT {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
