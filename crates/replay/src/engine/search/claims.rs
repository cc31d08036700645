//! The transactions of production that a session's executed requests have claimed. Each has at most one owner.

use shadowtee_capture::{CaptureId, Timestamp};
use shadowtee_state::{ChangeHistory, State};

#[derive(Clone)]
struct Claim {
    index: State,
    owner: CaptureId,
    /// When production answered the owner, unless the transaction committed after that.
    answered_at: Option<Timestamp>,
}

/// In commit order.
#[derive(Clone, Default)]
pub(in crate::engine) struct CommitClaims(Vec<Claim>);

/// Whether the transaction at `index` may have committed by `time`.
pub(in crate::engine) fn has_committed_by(
    history: &ChangeHistory,
    index: State,
    time: Timestamp,
) -> bool {
    history.get_transaction(index).is_some_and(|it| it.timestamp <= time + it.time_error)
}

impl CommitClaims {
    /// Gives the transactions at `indexes` to the request `owner`, in place of any that it had. Production answered it
    /// at `answered_at`, which was at most `latest_time` on the database's clock.
    pub fn add_claims(
        &mut self,
        history: &ChangeHistory,
        (owner, indexes): (CaptureId, &[State]),
        [answered_at, latest_time]: [Timestamp; 2],
    ) {
        self.0.retain(|claim| claim.owner != owner && claim.index >= history.first_state());
        for &index in indexes {
            let is_prompt = has_committed_by(history, index, latest_time);
            let position = self.0.partition_point(|claim| claim.index < index);
            self.0.insert(
                position,
                Claim { index, owner, answered_at: is_prompt.then_some(answered_at) },
            );
        }
    }

    /// Returns the first state with every commit that production had confirmed to the session by `time`.
    pub fn find_min_state(&self, time: Timestamp) -> State {
        let is_confirmed = |claim: &&Claim| claim.answered_at.is_some_and(|it| it <= time);
        self.0.iter().rfind(is_confirmed).map_or(0, |claim| claim.index + 1)
    }

    /// Lists in commit order the indexes from `first_index` on that other requests than `id` own.
    pub fn list_others(&self, id: CaptureId, first_index: State) -> Vec<State> {
        let claims = &self.0[self.0.partition_point(|claim| claim.index < first_index)..];
        claims.iter().filter(|claim| claim.owner != id).map(|claim| claim.index).collect()
    }
}
