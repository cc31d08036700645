//! Offers a compared request to the race check.

use shadowtee_diff::Reexecution;
use shadowtee_state::BranchSpec;
use shadowtee_verdict::VerdictKind;

use super::{Outcome, RequestReplay};
use crate::engine::races::{RaceSample, SampleInput};

impl RequestReplay<'_> {
    /// `branches` are those of `outcome`, without the request's own writes.
    pub(super) fn add_race_sample(
        self,
        rounds: &Reexecution,
        outcome: Outcome,
        branches: [BranchSpec; 2],
    ) {
        let (engine, round) = (self.engine, outcome.execution.round);
        if matches!(rounds.get_verdict(&engine.context.comparator), VerdictKind::Inconclusive(_))
            || round.list_observations().any(|side| side.has_failed())
        {
            return;
        }
        let commits = engine.production.read_history(|history| {
            let indexes = outcome.counterparts.pairs.iter().map(|pair| pair.1);
            indexes.filter_map(|it| Some((it, history.get_transaction(it)?.clone()))).collect()
        });
        let input = SampleInput {
            prepared: self.prepared,
            identifiers: self.identifiers.messages,
            branches,
            keys: self.keys,
            time: outcome.view.time,
            window: self.window.get(),
            commits,
        };
        engine.races.add_sample(RaceSample::new(round, input, engine.production.source));
    }
}
