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
/// The other side's delay of a twentieth of its writes shows in 99% of such checks.
const MAX_EXECUTION_COUNT: usize = 96;
/// A route's further delays count without a check once it has had this many, unless both sides have had one.
const TRUSTED_COUNT: u8 = 3;

/// How many delayed writes each side has had on one route.
#[derive(Default)]
pub(super) struct DelayCounts([u8; 2]);

impl DelayCounts {
    /// Returns the count of `side`.
    fn add_delay(&mut self, side: Side) -> u8 {
        self.0[side as usize] = self.0[side as usize].saturating_add(1);
        self.0[side as usize]
    }

    fn is_one_sided(&self) -> bool {
        self.0.contains(&0)
    }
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
    /// Gives both sides of `best` the same delays, if further executions show that both can have them.
    pub(super) async fn check_delayed_writes(&self, best: &mut Outcome) -> Result<(), ReplayError> {
        if best.execution.last_effect_delay.is_zero() {
            return Ok(());
        }
        for sides in [[Side::Candidate, Side::Control], [Side::Control, Side::Candidate]] {
            let targets = list_delayed_targets(&best.execution, sides);
            let is_trusted = || {
                self.use_dependence(|it| {
                    it.delays.add_delay(sides[0]) > TRUSTED_COUNT && it.delays.is_one_sided()
                })
            };
            if targets.is_empty() || is_trusted() {
                continue;
            }
            if !Box::pin(self.confirm_delay(best, sides, &targets)).await? {
                best.execution.candidate_write_delays.clear();
                share_delays(&mut best.execution.keys);
                break;
            }
        }
        Ok(())
    }

    /// Whether only the first of `sides` delays `targets`. A delay that does not recur may need the serving process's
    /// memory, so it counts unless the route has had one on both sides.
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
                self.use_dependence(|it| it.delays.add_delay(sides[1]));
                return Ok(false);
            }
            delay_count +=
                usize::from(!list_delayed_targets(&execution, sides).is_disjoint(targets));
            if delay_count == CONFIRMATION_COUNT {
                return Ok(true);
            }
        }
        Ok(self.use_dependence(|it| it.delays.is_one_sided()))
    }
}
