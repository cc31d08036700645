//! Attributes the transactions of two overlays to the requests that made them.
//!
//! The write-ahead log has no request ID. The contenders for a transaction are the requests that
//! were in flight when it committed, and those that ended less than `call_window` earlier. The one
//! whose messages contain the most of the transaction's values wins. A close result is ambiguous.

#[cfg(test)]
mod tests;
mod tokens;

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{Request, Response, RowChange};
use shadowtee_verdict::Side;

pub(crate) use self::tokens::WriteHistory;
use self::tokens::{RequestTokens, RowToken, Shape, TokenHash, extract_row_tokens, get_shape};

/// How long a transaction waits for its contenders' responses, which contain the generated keys.
const MAX_RESPONSE_WAIT: Duration = Duration::from_secs(2);
/// The lead over every other contender that makes an attribution certain.
const MIN_MARGIN: u32 = 6;
/// The score of a contender whose route is known to make transactions of the same shape.
const KNOWN_SHAPE_SCORE: u32 = 12;
/// The learned sets stop growing at this size.
const MAX_LEARNED_COUNT: usize = 1 << 16;

/// Identifies a request within one [`RowAttribution`].
pub(crate) type WindowId = u64;
/// A digest of a request's method and route.
pub(crate) type RouteKey = u64;

/// What attribution knows about a request before it is sent.
pub(crate) struct WindowSpec {
    pub sent_at: Instant,
    pub route: RouteKey,
    /// Whether the method is one that should not write.
    pub is_safe_method: bool,
    pub session: Rc<dyn AsRef<WriteHistory>>,
}

/// The rows that one request wrote.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct AttributedRows {
    /// Indexed by side.
    pub changes: [Vec<RowChange>; 2],
    /// Whether a transaction may be wrongly included or missing.
    pub is_ambiguous: bool,
}

struct Transaction {
    committed_at: Instant,
    shape: Shape,
    changes: Vec<RowChange>,
}

#[derive(Default)]
struct WindowSide {
    responded_at: Option<Instant>,
    tokens: RequestTokens,
    transactions: Vec<Transaction>,
}

impl WindowSide {
    fn count_shape(&self, shape: Shape) -> usize {
        self.transactions.iter().filter(|transaction| transaction.shape == shape).count()
    }
}

struct Window {
    spec: WindowSpec,
    /// The next request of the same session.
    successor: Option<WindowId>,
    sides: [WindowSide; 2],
    is_ambiguous: bool,
}

/// The open windows, in the order in which their requests were sent.
#[derive(Default)]
struct Windows {
    first_id: WindowId,
    entries: VecDeque<Option<Window>>,
}

impl Windows {
    fn get(&self, id: WindowId) -> Option<&Window> {
        self.entries.get(id.checked_sub(self.first_id)? as usize)?.as_ref()
    }

    fn get_mut(&mut self, id: WindowId) -> Option<&mut Window> {
        self.entries.get_mut(id.checked_sub(self.first_id)? as usize)?.as_mut()
    }

    fn end_id(&self) -> WindowId {
        self.first_id + self.entries.len() as WindowId
    }

    fn remove(&mut self, id: WindowId) -> Option<Window> {
        let window = self.entries.get_mut(id.checked_sub(self.first_id)? as usize)?.take();
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first_id += 1;
        }
        window
    }
}

#[derive(Default)]
struct SideState {
    /// Transactions that are not yet attributed, in commit order.
    pending: VecDeque<Transaction>,
    read_through: Option<Instant>,
    /// The windows that were in flight at the last attributed commit.
    in_flight: Vec<WindowId>,
    /// The first window that was sent after that commit.
    next_window: WindowId,
    /// For each identifier, the ended request that a later write of it belongs to.
    holders: HashMap<TokenHash, WindowId>,
    known_shapes: HashSet<(RouteKey, Shape)>,
    /// Shapes that a route has written after its response.
    late_shapes: HashSet<(RouteKey, Shape)>,
    /// Shapes that have committed while no request could have made them.
    background_shapes: HashSet<Shape>,
}

/// The result of scoring a transaction's contenders.
enum Choice {
    InFlight(WindowId),
    Late(WindowId),
    /// The best contender is first.
    Ambiguous(Vec<WindowId>),
    Background,
}

pub(crate) struct RowAttribution {
    call_window: Duration,
    windows: Windows,
    sides: [SideState; 2],
}

impl RowAttribution {
    pub fn new(call_window: Duration) -> Self {
        Self { call_window, windows: Windows::default(), sides: Default::default() }
    }

    /// Registers a request just before it is sent.
    pub fn open_window(&mut self, spec: WindowSpec) -> WindowId {
        let id = self.windows.end_id();
        let previous_id = (*spec.session).as_ref().last_window.replace(Some(id));
        if let Some(previous) = previous_id.and_then(|id| self.windows.get_mut(id)) {
            previous.successor = Some(id);
        }
        let sides = Default::default();
        self.windows.entries.push_back(Some(Window {
            spec,
            successor: None,
            sides,
            is_ambiguous: false,
        }));
        id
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
    /// Returns the changes that belong to no request.
    pub fn add_transactions(
        &mut self,
        side: Side,
        transactions: impl IntoIterator<Item = (Instant, Vec<RowChange>)>,
        read_through: Option<Instant>,
    ) -> Vec<RowChange> {
        let index = side as usize;
        let state = &mut self.sides[index];
        state.read_through = state.read_through.max(read_through);
        for (committed_at, changes) in transactions {
            state.read_through = state.read_through.max(Some(committed_at));
            if !changes.is_empty() {
                state.pending.push_back(Transaction {
                    committed_at,
                    shape: get_shape(&changes),
                    changes,
                });
            }
        }
        let mut unattributed = Vec::new();
        while let Some(transaction) = self.take_attributable(index) {
            unattributed.extend(self.attribute(index, transaction).into_iter().flatten());
        }
        unattributed
    }

    /// Every transaction of `side` that committed before this time has been attributed.
    pub fn get_attributed_through(&self, side: Side) -> Option<Instant> {
        let state = &self.sides[side as usize];
        state.pending.front().map(|transaction| transaction.committed_at).or(state.read_through)
    }

    /// Removes a window and returns its rows.
    pub fn close_window(&mut self, id: WindowId) -> AttributedRows {
        let Some(mut window) = self.windows.remove(id) else { return AttributedRows::default() };
        for index in 0..2 {
            self.reclaim_late_transactions(&mut window, index);
            for hash in &window.sides[index].tokens.identifiers {
                if self.sides[index].holders.get(hash) == Some(&id) {
                    self.sides[index].holders.remove(hash);
                }
            }
        }
        let changes = window.sides.map(|side| {
            side.transactions.into_iter().flat_map(|transaction| transaction.changes).collect()
        });
        AttributedRows { changes, is_ambiguous: window.is_ambiguous }
    }

    /// Takes the oldest pending transaction, unless a contender may still respond.
    fn take_attributable(&mut self, index: usize) -> Option<Transaction> {
        let state = &mut self.sides[index];
        let committed_at = state.pending.front()?.committed_at;
        state.next_window = state.next_window.max(self.windows.first_id);
        while state.next_window < self.windows.end_id()
            && self.windows.get(state.next_window).is_none_or(|w| w.spec.sent_at <= committed_at)
        {
            state.in_flight.push(state.next_window);
            state.next_window += 1;
        }
        let mut is_response_outstanding = false;
        state.in_flight.retain(|&id| {
            let Some(window) = self.windows.get(id) else { return false };
            let responded_at = window.sides[index].responded_at;
            is_response_outstanding |= responded_at.is_none();
            let has_ended = responded_at.is_some_and(|time| time < committed_at);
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
        if is_response_outstanding && state.read_through < Some(committed_at + MAX_RESPONSE_WAIT) {
            return None;
        }
        state.pending.pop_front()
    }

    /// Returns the transaction's changes if it belongs to no request.
    fn attribute(&mut self, index: usize, transaction: Transaction) -> Option<Vec<RowChange>> {
        let tokens = extract_row_tokens(&transaction.changes);
        let choice = self.choose_window(index, &transaction, &tokens);
        let state = &mut self.sides[index];
        let id = match &choice {
            Choice::InFlight(id) | Choice::Late(id) => *id,
            Choice::Ambiguous(ids) => {
                for &id in ids {
                    self.windows.get_mut(id)?.is_ambiguous = true;
                }
                ids[0]
            }
            Choice::Background => {
                insert_bounded(&mut state.background_shapes, transaction.shape);
                return Some(transaction.changes);
            }
        };
        let window = self.windows.get_mut(id)?;
        if !matches!(choice, Choice::Ambiguous(_)) {
            let shapes = match choice {
                Choice::Late(_) => &mut state.late_shapes,
                _ => &mut state.known_shapes,
            };
            insert_bounded(shapes, (window.spec.route, transaction.shape));
            for token in tokens.iter().rev().filter(|token| token.is_key) {
                (*window.spec.session).as_ref().add(index, token.hash);
                window.sides[index].tokens.add_key(token);
            }
        }
        window.sides[index].transactions.push(transaction);
        None
    }

    fn choose_window(
        &self,
        index: usize,
        transaction: &Transaction,
        tokens: &[RowToken],
    ) -> Choice {
        let state = &self.sides[index];
        let shape = transaction.shape;
        let get_window = |id| self.windows.get(id).map(|window| (id, window));
        let mut scores: Vec<_> = (state.in_flight.iter().copied().filter_map(get_window))
            .map(|(id, window)| {
                let is_known = state.known_shapes.contains(&(window.spec.route, shape));
                let value_score = score_values(window, index, tokens);
                (value_score + u32::from(is_known) * KNOWN_SHAPE_SCORE, value_score, id, window)
            })
            .collect();
        scores.sort_by_key(|&(score, ..)| std::cmp::Reverse(score));

        let holder = (tokens.iter().filter(|token| token.is_key && token.is_identifier))
            .filter_map(|token| get_window(*state.holders.get(&token.hash)?))
            .filter(|(_, window)| {
                let responded_at = window.sides[index].responded_at;
                responded_at.is_some_and(|time| transaction.committed_at <= time + self.call_window)
            })
            .map(|(id, window)| (score_values(window, index, tokens), id, window))
            .max_by_key(|&(score, id, _)| (score, id));
        if let Some((holder_score, holder_id, holder)) = holder {
            let is_known_late = state.late_shapes.contains(&(holder.spec.route, shape));
            let best_score = scores.first().map_or(0, |best| best.0);
            let successor = scores
                .iter()
                .find(|contender| Rc::ptr_eq(&contender.3.spec.session, &holder.spec.session));
            match successor {
                Some(&(score, .., window))
                    if is_known_late && window.spec.is_safe_method && score == best_score =>
                {
                    return Choice::Late(holder_id);
                }
                _ if holder_score < best_score + MIN_MARGIN => {}
                Some(&(.., id, _)) if !is_known_late => return Choice::InFlight(id),
                _ => return Choice::Late(holder_id),
            }
        }

        let is_background = state.background_shapes.contains(&shape);
        match scores.as_slice() {
            [] => Choice::Background,
            [(_, value_score, ..), ..] if is_background && *value_score < 2 * MIN_MARGIN => {
                Choice::Background
            }
            [(best_score, _, id, _), others @ ..] => {
                let is_close = |score: u32| score + MIN_MARGIN > *best_score;
                if others.first().is_some_and(|second| is_close(second.0)) {
                    let close_scores = scores.iter().take_while(|contender| is_close(contender.0));
                    Choice::Ambiguous(close_scores.map(|contender| contender.2).collect())
                } else {
                    Choice::InFlight(*id)
                }
            }
        }
    }

    /// A write after the response may overlap the session's next request on one side only. Moves it
    /// back to `window` on side `index`, if the other side made it late for `window`.
    fn reclaim_late_transactions(&mut self, window: &mut Window, index: usize) {
        let other_side = &window.sides[1 - index];
        let late_shapes: Vec<_> = (other_side.transactions.iter())
            .filter(|transaction| Some(transaction.committed_at) > other_side.responded_at)
            .map(|transaction| transaction.shape)
            .collect();
        for shape in late_shapes {
            let mut next_id = window.successor;
            while let Some(successor) = next_id.and_then(|id| self.windows.get_mut(id)) {
                next_id = successor.successor;
                let get_surplus = |window: &Window| {
                    window.sides[index].count_shape(shape) as isize
                        - window.sides[1 - index].count_shape(shape) as isize
                };
                if get_surplus(window) >= 0 {
                    break;
                }
                if get_surplus(successor) > 0 {
                    let transactions = &mut successor.sides[index].transactions;
                    let moved = transactions.extract_if(.., |other| other.shape == shape).take(1);
                    window.sides[index].transactions.extend(moved);
                }
            }
        }
    }
}

/// A key that only an earlier request of the session wrote counts half.
fn score_values(window: &Window, index: usize, tokens: &[RowToken]) -> u32 {
    let history = (*window.spec.session).as_ref();
    let score_token = |token: &RowToken| {
        if window.sides[index].tokens.contains(token.hash) {
            token.weight
        } else if token.is_key && history.contains(index, token.hash) {
            token.weight / 2
        } else {
            0
        }
    };
    tokens.iter().map(score_token).sum()
}

fn insert_bounded<T: Eq + std::hash::Hash>(set: &mut HashSet<T>, value: T) {
    if set.len() < MAX_LEARNED_COUNT {
        set.insert(value);
    }
}
