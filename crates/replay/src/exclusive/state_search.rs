//! Chooses which of production's states to try for a request, and which attempt to accept.
//!
//! An equal response does not prove a state. Once a request's own commit is applied, an idempotent
//! service returns the stored response and skips its logic. So the control's transactions must also
//! be production's next ones. A state in which it writes nothing may also precede the commit that made
//! it write. The search does no I/O.

use std::collections::VecDeque;

use shadowtee_diff::OTHER_PATH_DISTANCE;

use super::change_window::State;

/// The most attempts of a narrow search and of a wide one.
const NARROW_ATTEMPT_COUNT: usize = 4;
const WIDE_ATTEMPT_COUNT: usize = 32;
/// How many states before the earliest are tried.
const MAX_OLD_STATE_COUNT: usize = 8;

/// The states that production went through while a request was in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct StateRange {
    /// The request saw this one only if commits became visible late.
    pub oldest: State,
    pub earliest: State,
    /// The one at the request's start, if the clocks have no error.
    pub nominal: State,
    /// The earliest one that has the commits of its session's earlier requests, despite those errors.
    pub after_session: State,
    pub latest: State,
}

/// How the control's transactions relate to those that production had yet to commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RowEvidence {
    /// Each has a counterpart. `next_state` precedes that of the first.
    Found {
        difference_count: usize,
        next_state: State,
    },
    NoWrites,
    NotFound,
}

/// The result of executing the request on one state. A lesser one is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Attempt {
    /// How far the response and the calls are from production's.
    pub distance: usize,
    pub rows: RowEvidence,
}

pub(super) struct StateSearch {
    range: StateRange,
    /// Whether production's response says that it may have written.
    may_write: bool,
    untried: VecDeque<State>,
    /// A request that may write is taken to have written nothing only after attempts on all of these.
    required: Vec<State>,
    linked_states: Vec<State>,
    attempts: Vec<(State, Attempt)>,
    /// Whether a state just before the request's own commit has been tried.
    has_tried_own_commit: bool,
}

impl StateSearch {
    /// `linked_states` precede the transactions that may be the request's own.
    pub fn new(range: StateRange, may_write: bool, linked_states: &[State]) -> Self {
        let StateRange { oldest, earliest, nominal, after_session, latest } = range;
        let mut untried = VecDeque::from([after_session]);
        untried.extend(Some(earliest).filter(|_| earliest != after_session));
        let is_inner = |state: &State| *state < latest && !untried.contains(state);
        untried.extend(Some(nominal).filter(is_inner));
        // One attempt is at the request's end, even in the same state.
        untried.push_back(latest);
        let mut required = Vec::from_iter(untried.iter().chain(linked_states).copied());
        required.sort_unstable();
        required.dedup();
        let mut old_states = (oldest..earliest).rev().take(MAX_OLD_STATE_COUNT);
        let mut intervals = VecDeque::from([(earliest, latest)]);
        while untried.len() < WIDE_ATTEMPT_COUNT - MAX_OLD_STATE_COUNT
            && let Some((start, end)) = intervals.pop_front()
        {
            if end - start > 1 {
                let middle = start.midpoint(end);
                untried.extend(Some(middle).filter(|middle| !untried.contains(middle)));
                intervals.extend([(start, middle), (middle, end)]);
            }
        }
        untried.extend(&mut old_states);
        let (linked_states, attempts) = (linked_states.to_vec(), Vec::new());
        Self {
            range,
            may_write,
            untried,
            required,
            linked_states,
            attempts,
            has_tried_own_commit: false,
        }
    }

    fn is_tried(&self, state: State) -> bool {
        self.attempts.iter().any(|tried| tried.0 == state)
    }

    /// Iterates over the states on which the request was reproduced without a write.
    fn list_read_only_states(&self) -> impl Iterator<Item = State> {
        let is_read_only = |found: &&(State, Attempt)| found.1 == Attempt::READ_ONLY;
        self.attempts.iter().filter(is_read_only).map(|found| found.0)
    }

    /// Whether some state has led to production's response with writes that production lacks.
    fn has_unmatched_write(&self) -> bool {
        let unmatched = Attempt { distance: 0, rows: RowEvidence::NotFound };
        self.attempts.iter().any(|found| found.1 == unmatched)
    }

    fn get_narrow_attempt_count(&self) -> usize {
        let has_read_only_state = self.list_read_only_states().next().is_some();
        NARROW_ATTEMPT_COUNT.max(self.required.len() * usize::from(has_read_only_state))
    }

    /// Whether the likeliest states have been tried.
    pub fn is_narrow_search_over(&self) -> bool {
        self.attempts.len() == self.get_narrow_attempt_count()
    }

    /// Returns the next state to try, or `None` if none can be better than the best so far.
    pub fn take_next_state(&mut self) -> Option<State> {
        if self.is_exact() || self.attempts.len() >= WIDE_ATTEMPT_COUNT {
            return None;
        }
        if let Some(read_only) = self.list_read_only_states().min()
            && self.is_tried(self.range.earliest)
        {
            if read_only > self.range.earliest {
                // Only an earlier state can show that this one has the request's own commit.
                self.untried.retain(|&other| other < read_only);
            } else if let Some(&state) = self.required.iter().find(|&&it| !self.is_tried(it)) {
                self.untried.retain(|&other| other != state);
                return Some(state);
            }
        }
        self.untried.pop_front()
    }

    /// Returns whether `attempt` is the best so far.
    pub fn add_attempt(&mut self, state: State, attempt: Attempt) -> bool {
        self.attempts.push((state, attempt));
        // If the request can have written nothing, a transaction that is only similar is another's.
        if self.list_read_only_states().any(|state| state <= self.range.earliest) {
            for (_, tried) in &mut self.attempts {
                if let RowEvidence::Found { difference_count: 1.., next_state } = tried.rows
                    && !self.linked_states.contains(&next_state)
                {
                    tried.rows = RowEvidence::NotFound;
                }
            }
        }
        let (&(_, attempt), earlier) = self.attempts.split_last().expect("an attempt was added");
        let is_best = earlier.iter().all(|(_, other)| attempt.rank() < other.rank());
        if let RowEvidence::Found { next_state, .. } = attempt.rows
            && next_state <= self.range.latest
        {
            if next_state == state {
                self.has_tried_own_commit = true;
                // What still differs then is masked or generated.
                self.untried.retain(|_| attempt.distance > 0);
                self.required.retain(|_| attempt.distance > 0);
            } else if !self.is_tried(next_state) {
                self.untried.retain(|&other| other != next_state);
                self.untried.push_front(next_state);
            }
        }
        is_best
    }

    fn get_best(&self) -> Option<(State, Attempt)> {
        self.attempts.iter().copied().min_by_key(|(_, attempt)| attempt.rank())
    }

    /// Returns an attempt that made production's transactions and differs only in values, if the best
    /// one wrote nothing. Those values may be random, while the best one returned the stored ones.
    pub fn find_unmeasured_state(&self) -> Option<State> {
        self.get_best().filter(|(_, best)| best.rows == RowEvidence::NoWrites)?;
        let writers = self.attempts.iter().filter(|(_, attempt)| {
            attempt.distance < OTHER_PATH_DISTANCE
                && matches!(attempt.rows, RowEvidence::Found { next_state, .. } if next_state <= self.range.latest)
        });
        writers.min_by_key(|(_, attempt)| attempt.rank()).map(|(state, _)| *state)
    }

    /// Whether the best attempt has production's response and calls.
    pub fn is_reproduced(&self) -> bool {
        self.get_best().is_some_and(|(_, attempt)| attempt.distance == 0)
    }

    /// Whether the best attempt reproduces all that production did.
    pub fn is_exact(&self) -> bool {
        self.get_best().is_some_and(|(_, attempt)| {
            attempt.distance == 0
                && match attempt.rows {
                    RowEvidence::Found { difference_count, .. } => difference_count == 0,
                    RowEvidence::NoWrites => {
                        !self.may_write
                            || self.list_read_only_states().any(|it| it <= self.range.earliest)
                                && self.required.iter().all(|&state| self.is_tried(state))
                                && !self.has_unmatched_write()
                    }
                    RowEvidence::NotFound => false,
                }
        })
    }

    /// Whether the best attempt took production's path through the service's writes.
    pub fn are_writes_verified(&self) -> bool {
        self.get_best().is_some_and(|(state, attempt)| match attempt.rows {
            RowEvidence::Found { .. } => true,
            RowEvidence::NoWrites => {
                let StateRange { earliest, latest, .. } = self.range;
                let end = match self.list_read_only_states().min() {
                    Some(first) if first <= earliest && self.has_unmatched_write() => latest,
                    first => first.unwrap_or(state),
                };
                !self.may_write
                    || self.has_tried_own_commit
                    || (earliest..end).all(|state| self.is_tried(state))
            }
            RowEvidence::NotFound => false,
        })
    }

    /// Whether an attempt after the likeliest ones reproduced the request. `None` if there was none.
    pub fn was_wide_search_useful(&self) -> Option<bool> {
        let best = self.get_best()?;
        let wide_attempts = self.attempts.get(self.get_narrow_attempt_count()..)?;
        (!wide_attempts.is_empty()).then(|| {
            best.1.distance == 0
                && (wide_attempts.contains(&best) || best.1.rows == RowEvidence::NoWrites)
        })
    }
}

impl Attempt {
    const READ_ONLY: Self = Self { distance: 0, rows: RowEvidence::NoWrites };

    fn rank(self) -> (usize, usize) {
        let rows = match self.rows {
            RowEvidence::Found { difference_count, .. } => difference_count,
            RowEvidence::NoWrites => usize::MAX - 1,
            RowEvidence::NotFound => usize::MAX,
        };
        (self.distance, rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the accepted state, whether its writes are verified, and the number of attempts.
    fn run_search(
        latest: State,
        may_write: bool,
        execute: impl Fn(State) -> Attempt,
    ) -> (State, bool, usize) {
        finish_search(StateSearch::new(build_range(latest), may_write, &[]), execute)
    }

    fn build_range(latest: State) -> StateRange {
        StateRange { oldest: 8, earliest: 10, nominal: 10, after_session: 10, latest }
    }

    fn finish_search(
        mut search: StateSearch,
        execute: impl Fn(State) -> Attempt,
    ) -> (State, bool, usize) {
        while let Some(state) = search.take_next_state() {
            search.add_attempt(state, execute(state));
        }
        (search.get_best().unwrap().0, search.are_writes_verified(), search.attempts.len())
    }

    fn build_read(is_reproduced: bool) -> Attempt {
        Attempt { distance: usize::from(!is_reproduced), rows: RowEvidence::NoWrites }
    }

    #[test]
    fn a_read_takes_the_first_state_that_reproduces_it() {
        assert_eq!(run_search(300, false, |_| build_read(true)), (10, true, 1));
        assert_eq!(run_search(300, false, |state| build_read(state > 200)), (300, true, 2));
        assert_eq!(run_search(20, false, |state| build_read(state == 13)).0, 13);
        assert_eq!(run_search(20, false, |state| build_read(state == 8)).0, 8);
    }

    #[test]
    fn a_request_that_several_states_reproduce_gets_one_with_the_commits_of_its_session() {
        let range = StateRange { after_session: 12, ..build_range(20) };
        for may_write in [false, true] {
            let search = StateSearch::new(range, may_write, &[]);
            let (state, is_verified, _) = finish_search(search, |_| build_read(true));
            assert_eq!((state, is_verified), (12, true));
        }
    }

    #[test]
    fn a_write_that_another_commit_enabled_in_flight_is_found() {
        // The enabling commit leads to state 100, and the request's own from 217 to 218.
        let build_service = |repeated_rows| {
            move |state| match state {
                ..100 => build_read(true),
                100..=217 => Attempt {
                    distance: 0,
                    rows: RowEvidence::Found { difference_count: 0, next_state: 217 },
                },
                _ => Attempt { distance: 0, rows: repeated_rows },
            }
        };
        assert_eq!(run_search(300, true, build_service(RowEvidence::NotFound)), (155, true, 3));
        let search = StateSearch::new(build_range(300), true, &[217]);
        assert_eq!(finish_search(search, build_service(RowEvidence::NoWrites)), (217, true, 2));
    }

    #[test]
    fn a_similar_transaction_displaces_a_state_without_writes_only_if_it_names_the_request() {
        let execute = |state| match state {
            10 => build_read(true),
            _ => Attempt {
                distance: 0,
                rows: RowEvidence::Found { difference_count: 2, next_state: 11 },
            },
        };
        let search = |linked_states| StateSearch::new(build_range(12), true, linked_states);
        assert_eq!([&[][..], &[11]].map(|it| finish_search(search(it), execute).0), [10, 11]);
    }

    #[test]
    fn a_request_that_writes_nothing_is_unverified_if_an_untried_state_may_have_its_write() {
        assert_eq!(run_search(10, true, |_| build_read(true)), (10, true, 1));
        assert_eq!(run_search(300, true, |_| build_read(true)), (10, true, 2));
        let execute = |state| match state {
            300 => Attempt { distance: 0, rows: RowEvidence::NotFound },
            _ => build_read(true),
        };
        assert!(!run_search(300, true, execute).1);
    }

    #[test]
    fn a_large_clock_error_costs_one_attempt() {
        let range = StateRange { oldest: 0, nominal: 700, ..build_range(2000) };
        let mut search = StateSearch::new(range, false, &[]);
        assert_eq!([(); 2].map(|()| search.take_next_state()), [Some(10), Some(700)]);
    }

    #[test]
    fn an_idempotent_write_is_executed_just_before_its_own_commit() {
        // Production's transaction leads from state 217 to 218, and a counter changes with each state.
        let execute = |state| match state {
            ..=217 => {
                let rows = RowEvidence::Found {
                    difference_count: usize::from(state != 217),
                    next_state: 217,
                };
                Attempt { distance: 0, rows }
            }
            _ => build_read(true),
        };
        assert_eq!(run_search(300, true, execute), (217, true, 2));
    }

    #[test]
    fn a_write_with_other_values_is_measured_before_its_stored_response_is_accepted() {
        for (distance, expected) in [(4, Some(10)), (OTHER_PATH_DISTANCE, None)] {
            let mut search =
                StateSearch::new(StateRange { oldest: 10, ..build_range(11) }, true, &[]);
            let rows = RowEvidence::Found { difference_count: 2, next_state: 10 };
            search.add_attempt(10, Attempt { distance, rows });
            search.add_attempt(11, build_read(true));
            assert_eq!(search.find_unmeasured_state(), expected);
        }
    }

    #[test]
    fn a_stored_response_is_accepted_only_if_every_earlier_state_failed() {
        let execute = |state| build_read(state > 12);
        assert!(run_search(14, true, execute).1);
        assert!(!run_search(300, true, execute).1);
    }
}
