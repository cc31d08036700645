//! Attributes transactions to the requests that made them.
//!
//! A transaction names no request. The contenders for such an effect are the requests that were in flight
//! at its time, and those that ended less than `call_window` earlier. The one whose messages contain
//! the most of the effect's values wins. A close result is ambiguous.

mod dispute;
mod late_commits;
mod overlap;
mod scoring;
#[cfg(test)]
mod tests;
mod tokens;
mod window;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{Request, Response, RowChange, TableSchema};
use shadowtee_verdict::Side;

pub(crate) use self::dispute::{Dispute, DisputedMatches};
pub(crate) use self::late_commits::LateCommits;
use self::overlap::ClosedRows;
use self::scoring::Choice;
pub(crate) use self::tokens::WriteHistory;
use self::tokens::{Shape, TokenHash};
pub(crate) use self::window::{RouteKey, WindowId, WindowSpec};
use self::window::{TimedEffect, Window, Windows};

/// How long an effect waits for its contenders' responses, which contain the generated keys.
const MAX_RESPONSE_WAIT: Duration = Duration::from_secs(2);
/// The learned sets stop growing at this size.
const MAX_LEARNED_COUNT: usize = 1 << 16;

/// The effects of one request.
#[derive(Debug, Default)]
pub(crate) struct AttributedEffects {
    /// Indexed by side, each in order.
    pub rows: [Vec<RowChange>; 2],
    /// The tables of the transactions that may be wrongly included or missing.
    pub ambiguous_tables: Vec<Arc<TableSchema>>,
    /// One for each of those transactions.
    pub disputes: Vec<Rc<Dispute>>,
    /// When the last of the transactions committed, on either side.
    pub last_committed_at: Option<Instant>,
    /// If a side committed after its response, the time in which the sides' rows may have differed.
    pub late_commit_times: Option<Range<Instant>>,
    /// Whether a late commit and a later request's commit to the same tables may be in either order.
    pub has_unordered_commits: bool,
}

#[derive(Default)]
struct SideState {
    /// Effects that are not yet attributed, in order.
    pending: VecDeque<TimedEffect>,
    read_through: Option<Instant>,
    /// The windows that were in flight at the last attributed effect.
    in_flight: Vec<WindowId>,
    /// The first window that was sent after that effect.
    next_window: WindowId,
    /// For each identifier, the answered request that a later effect on it belongs to.
    holders: HashMap<TokenHash, WindowId>,
    known_shapes: HashSet<(RouteKey, Shape)>,
    /// Shapes of the effects that occurred while no request could have had them.
    background_shapes: HashSet<Shape>,
}

pub(crate) struct Attribution {
    call_window: Duration,
    windows: Windows,
    sides: [SideState; 2],
    closed_rows: VecDeque<ClosedRows>,
    late_commits: Rc<RefCell<LateCommits>>,
}

impl Attribution {
    pub fn new(call_window: Duration, late_commits: Rc<RefCell<LateCommits>>) -> Self {
        Self {
            call_window,
            windows: Windows::default(),
            sides: Default::default(),
            closed_rows: VecDeque::new(),
            late_commits,
        }
    }

    /// Registers a request just before it is sent.
    pub fn open_window(&mut self, spec: WindowSpec) -> WindowId {
        self.windows.push(spec)
    }

    /// Adds the values of the request itself, or of a call that it made.
    pub fn add_request(&mut self, id: WindowId, side: Side, request: &Request) {
        if let Some(window) = self.windows.get_mut(id) {
            window.sides[side as usize].tokens.add_request(request);
        }
    }

    /// Adds the values of the answer to a call.
    pub fn add_answer(&mut self, id: WindowId, side: Side, response: &Response) {
        if let Some(window) = self.windows.get_mut(id) {
            window.sides[side as usize].tokens.add_response(response);
        }
    }

    /// Ends the time in which the request is in flight on `side`. Returns the memory that it holds.
    pub fn end_request(
        &mut self,
        id: WindowId,
        side: Side,
        response: Option<&Response>,
        responded_at: Instant,
    ) -> usize {
        let Some(window) = self.windows.get_mut(id) else { return 0 };
        let window_side = &mut window.sides[side as usize];
        window_side.responded_at = Some(responded_at);
        if let Some(response) = response {
            window_side.tokens.add_response(response);
        }
        size_of::<Window>() / 2 + window_side.tokens.byte_count()
    }

    /// Adds transactions in commit order. With `read_through`, no earlier one remains to be added.
    /// Returns the rows that belong to no request.
    pub fn add_transactions(
        &mut self,
        side: Side,
        transactions: impl IntoIterator<Item = (Instant, Vec<RowChange>)>,
        read_through: Option<Instant>,
    ) -> Vec<RowChange> {
        let index = side as usize;
        let state = &mut self.sides[index];
        for (committed_at, changes) in transactions {
            state.read_through = state.read_through.max(Some(committed_at));
            state.pending.push_back(TimedEffect::new(committed_at, changes));
        }
        state.read_through = state.read_through.max(read_through);
        let mut unattributed = Vec::new();
        while let Some(effect) = self.take_attributable(index) {
            unattributed.extend(self.attribute(index, effect).into_iter().flatten());
        }
        unattributed
    }

    /// Every effect of `side` before this time has been attributed.
    pub fn get_attributed_through(&self, side: Side) -> Option<Instant> {
        let state = &self.sides[side as usize];
        state.pending.front().map(|effect| effect.time).or(state.read_through)
    }

    /// Removes a window and returns its effects.
    pub fn close_window(&mut self, id: WindowId) -> AttributedEffects {
        let Some(mut window) = self.windows.remove(id) else { return AttributedEffects::default() };
        let has_unordered_commits = self.has_unordered_commits(&window);
        for index in 0..2 {
            self.reclaim_late_effects(&mut window, index);
            let holders = &mut self.sides[index].holders;
            for hash in &window.sides[index].tokens.identifiers {
                if holders.get(hash) == Some(&id) {
                    holders.remove(hash);
                }
            }
        }
        self.mark_uncertain_commits(&mut window);
        let late_times = window.find_late_commit_times().into_iter();
        let late_times = late_times.chain(self.estimate_unawaited_times(&window)).flatten();
        let late_commit_times = late_times.clone().min().zip(late_times.max());
        window.disputes.iter().for_each(|dispute| dispute.close_contender());
        let effects = window.sides.iter().flat_map(|side| &side.effects);
        AttributedEffects {
            last_committed_at: effects.map(|effect| effect.time).max(),
            late_commit_times: late_commit_times.map(|(start, end)| start..end),
            has_unordered_commits,
            rows: (window.sides)
                .map(|side| side.effects.into_iter().flat_map(|effect| effect.changes).collect()),
            ambiguous_tables: window.ambiguous_tables,
            disputes: window.disputes,
        }
    }

    /// Takes the oldest pending effect, unless a contender may still respond.
    fn take_attributable(&mut self, index: usize) -> Option<TimedEffect> {
        let state = &mut self.sides[index];
        let effect_time = state.pending.front()?.time;
        state.next_window = state.next_window.max(self.windows.first_id);
        while state.next_window < self.windows.end_id()
            && self
                .windows
                .get(state.next_window)
                .is_none_or(|next| next.spec.sent_at <= effect_time)
        {
            state.in_flight.push(state.next_window);
            state.next_window += 1;
        }
        let mut is_response_outstanding = false;
        state.in_flight.retain(|&id| {
            let Some(window) = self.windows.get(id) else { return false };
            let responded_at = window.sides[index].responded_at;
            is_response_outstanding |= responded_at.is_none();
            let has_ended = responded_at.is_some_and(|time| time < effect_time);
            if has_ended {
                for &hash in &window.sides[index].tokens.identifiers {
                    let holder = state.holders.entry(hash).or_insert(id);
                    if !window.spec.is_safe_method {
                        *holder = id;
                    }
                }
            }
            !has_ended
        });
        if is_response_outstanding && state.read_through < Some(effect_time + MAX_RESPONSE_WAIT) {
            return None;
        }
        state.pending.pop_front()
    }

    /// Returns the rows if the effect belongs to no request.
    fn attribute(&mut self, index: usize, effect: TimedEffect) -> Option<Vec<RowChange>> {
        let tokens = tokens::extract_row_tokens(&effect.changes);
        let choice = self.choose_window(index, &effect, &tokens);
        let state = &mut self.sides[index];
        let (id, is_certain) = match choice {
            Choice::InFlight(id) => {
                let route = self.windows.get(id)?.spec.route;
                insert_bounded(&mut state.known_shapes, (route, effect.shape));
                (id, true)
            }
            Choice::Late { id, has_key } => {
                let Window { spec, sides, .. } = self.windows.get(id)?;
                // A further transaction of the shape may be that of a later request.
                if !sides[index].list_late_effects().any(|late| late.shape == effect.shape) {
                    let delay = effect.time.duration_since(sides[index].responded_at?);
                    self.late_commits.borrow_mut().add_commit(
                        spec.route,
                        effect.shape,
                        delay,
                        has_key,
                    );
                }
                (id, true)
            }
            Choice::Ambiguous(ids) => {
                let dispute = Dispute::new(ids.len());
                for &id in &ids {
                    self.windows.get_mut(id)?.mark_ambiguous(&effect.changes, dispute.clone());
                }
                (ids[0], false)
            }
            Choice::Background => {
                insert_bounded(&mut state.background_shapes, effect.shape);
                return Some(effect.changes);
            }
        };
        let window = self.windows.get_mut(id)?;
        if is_certain {
            for token in tokens.iter().rev().filter(|token| token.is_key) {
                window.sides[index].tokens.add_key(token);
                (*window.spec.session).as_ref().add(index, token.hash);
            }
        }
        window.sides[index].effects.push(effect);
        None
    }

    /// An effect after the response may overlap the session's next request on one side only. Moves
    /// it back to `window` on the side at `index`, if the other side had it late for `window`.
    fn reclaim_late_effects(&mut self, window: &mut Window, index: usize) {
        let late_shapes: Vec<_> =
            window.sides[1 - index].list_late_effects().map(|effect| effect.shape).collect();
        for shape in late_shapes {
            let mut next_id = window.successor;
            while window.get_surplus(index, shape) < 0
                && let Some(successor) = next_id.and_then(|id| self.windows.get_mut(id))
            {
                next_id = successor.successor;
                if successor.get_surplus(index, shape) > 0 {
                    let effects = &mut successor.sides[index].effects;
                    let moved = effects.extract_if(.., |effect| effect.shape == shape).take(1);
                    window.sides[index].effects.extend(moved);
                }
            }
        }
    }
}

fn insert_bounded<T: Eq + std::hash::Hash>(set: &mut HashSet<T>, value: T) {
    if set.len() < MAX_LEARNED_COUNT {
        set.insert(value);
    }
}
