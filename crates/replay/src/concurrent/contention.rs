//! An effect without an equal counterpart, and the requests that may have made it.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use foldhash::HashSet;
use shadowtee_capture::{RowChange, RowOperation, Timestamp};
use shadowtee_diff::{Comparator, Effect, Round};
use shadowtee_verdict::{RunSummary, Side, UncomparedKind};

use super::paired_transactions::Neighbors;
use crate::routes::{RouteHistory, RouteKey, Routes, hash_rows, list_targets};

/// No race is counted on further rows.
const MAX_COUNTED_ROW_COUNT: usize = 1 << 18;

pub(crate) fn get_other_side(side: Side) -> Side {
    if side == Side::Candidate { Side::Control } else { Side::Candidate }
}

/// What has become of an effect that had no equal counterpart in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EffectState {
    Unpaired,
    /// Its counterpart is equal, except for columns that only one side has or that a rule covers.
    PairedWithOtherColumns,
    Paired,
}

/// An effect with contenders. If the last reference is dropped before one has explained it, the
/// summary gets it.
pub(crate) struct ContendedEffect {
    pub side: Side,
    /// `None` for a refusal.
    pub(super) kind: Option<UncomparedKind>,
    pub targets: Vec<String>,
    /// Hashes of its first rows.
    pub rows: Vec<u64>,
    /// The rows themselves, if it is a small transaction.
    pub(super) changes: Vec<RowChange>,
    /// How many of its contenders in progress have written one of its rows when executed alone.
    pub(super) writer_count: Cell<u32>,
    /// The control's last transactions on the same tables that have an equal counterpart.
    pub(super) paired_neighbors: Option<Neighbors>,
    pub state: Cell<EffectState>,
    pub is_explained: Cell<bool>,
    /// An unpaired effect of the other side on the same targets. The two differ only in values, as
    /// the writes of requests that ran in another order do.
    pub(super) opposite: RefCell<Option<Weak<Self>>>,
    /// Whether an execution alone has one net change in place of any number of such effects.
    pub(super) is_folded: bool,
    /// Whether it is the end of a service's process.
    pub is_crash: bool,
    /// The routes of the contenders that were in progress, each with whether one shares a value.
    pub(super) active_routes: Vec<(RouteKey, bool)>,
    pub(super) summary: Rc<RefCell<RunSummary>>,
    pub(super) timestamp: Timestamp,
}

impl ContendedEffect {
    /// Whether its side has made one effect more on these targets than the other side.
    pub fn is_surplus(&self) -> bool {
        self.state.get() == EffectState::Unpaired
            && !self.is_folded
            && self.opposite.borrow().is_none()
    }

    /// Whether each transaction that `round` has on its tables is also among the paired ones, on the same
    /// stored row. It is then not the write of that request.
    pub fn is_other_write(&self, round: &Round, comparator: &Comparator) -> bool {
        let is_paired = |own: &Effect| {
            let rows = own.as_rows().iter().zip(hash_rows(own));
            let mut stored_rows = rows.filter(|(row, _)| row.operation != RowOperation::Insert);
            stored_rows.next().is_some_and(|(_, hash)| {
                self.list_neighbors().any(|paired| {
                    hash_rows(paired).any(|other| other == hash)
                        && comparator.are_transactions_equal(
                            [own.as_rows(), paired.as_rows()],
                            self.timestamp,
                        )
                })
            })
        };
        let has_target =
            |own: &&Effect| list_targets(own).iter().any(|it| self.targets.contains(it));
        let mut effects = round.get_reference().1.effects.iter().filter(has_target).peekable();
        effects.peek().is_some() && effects.all(is_paired)
    }

    /// Whether it is a transaction that both sides have in `round`, and no repetition of a paired one.
    /// The other side then lacks that transaction.
    pub fn is_expected_write(&self, round: &Round, comparator: &Comparator) -> bool {
        let is_equal = |effect: &Effect, rows: &[RowChange]| {
            !effect.as_rows().is_empty()
                && comparator.are_transactions_equal([effect.as_rows(), rows], self.timestamp)
        };
        // Only the control's is compared with it, so that a new column favors neither side.
        let is_counterpart = |own: &Effect| {
            is_equal(own, &self.changes)
                && round.candidate.effects.iter().any(|other| is_equal(own, other.as_rows()))
        };
        self.state.get() == EffectState::Unpaired
            && !self.changes.is_empty()
            && round.get_reference().1.effects.iter().any(is_counterpart)
            && (self.paired_neighbors.is_some() || !self.is_surplus())
            && !self.list_neighbors().any(|paired| is_equal(paired, &self.changes))
    }

    /// Whether it is a background job's, and the other side has never written anything like it.
    pub fn is_one_sided_job(&self, routes: &Routes) -> bool {
        routes.background_jobs.has_rows(&self.changes)
            && !routes.concurrent_writes[get_other_side(self.side) as usize].has_rows(&self.changes)
    }

    pub(super) fn is_excusable(&self) -> bool {
        self.kind.is_some() && !self.is_crash
    }

    fn has_linked_route(&self) -> bool {
        self.active_routes.iter().any(|entry| entry.1)
    }

    fn list_neighbors(&self) -> impl Iterator<Item = &Effect> {
        self.paired_neighbors.iter().flat_map(|list| list.iter().rev()).map(|paired| &paired.effect)
    }

    pub(super) fn set_opposites([left, right]: [&Rc<Self>; 2]) {
        left.opposite.replace(Some(Rc::downgrade(right)));
        right.opposite.replace(Some(Rc::downgrade(left)));
    }

    /// Records that two effects have turned out to be equal. One without contenders is `None`.
    pub(super) fn set_paired(effects: [Option<&Rc<Self>>; 2], state: EffectState) {
        let opposites = effects.map(|effect| {
            let effect = effect?;
            effect.state.set(state);
            effect.is_explained.set(true);
            effect.opposite.take()
        });
        for (own, other) in [(0, 1), (1, 0)] {
            if let Some(opposite) = opposites[own].as_ref().and_then(Weak::upgrade) {
                opposite.opposite.replace(opposites[other].clone());
            }
        }
    }
}

impl Drop for ContendedEffect {
    fn drop(&mut self) {
        let mut summary = self.summary.borrow_mut();
        for target in self.targets.iter().filter(|_| !self.is_explained.get()) {
            match self.kind {
                None => summary.add_refusal(self.side, target, None, self.timestamp),
                Some(kind) if self.state.get() == EffectState::Unpaired => {
                    summary.add_uncompared_effect(self.side, kind, target, 1);
                }
                Some(_) => {}
            }
        }
    }
}

/// One request's claim to an effect.
pub(crate) struct Contention {
    pub effect: Rc<ContendedEffect>,
    /// These three are those of its [`super::windows::Contender`].
    pub lateness: Duration,
    pub max_delay: Duration,
    pub is_linked: bool,
    /// Whether the request's method may write.
    pub is_write: bool,
}

/// Returns the side that wrote a row otherwise under concurrency than it did alone in `round`, while the
/// other side wrote it alike, as after a lost update. Another writer of the row must have been in progress.
/// Each row is counted once, since its later differences can follow from the first.
pub(crate) fn take_racing_side(
    contentions: &[Contention],
    round: &Round,
    comparator: &Comparator,
    counted_rows: &mut HashSet<u64>,
) -> Option<Side> {
    let timestamp = round.production.capture.header.timestamp;
    let (mut equal_effects, mut other_effects) = ([None; 2], [None; 2]);
    for effect in contentions.iter().filter(|it| it.lateness.is_zero()).map(|it| &*it.effect) {
        let (changes, side) = (&effect.changes, effect.side as usize);
        if effect.state.get() != EffectState::Unpaired || changes.is_empty() {
            continue;
        }
        let own_effects = &round.list_observations().nth(side)?.effects;
        // The other rows of a transaction may be those of another request.
        let list_shared = |own: &Effect| {
            let own_rows = Vec::from_iter(hash_rows(own));
            [(own.as_rows(), &own_rows, &effect.rows), (changes, &effect.rows, &own_rows)].map(
                |(rows, hashes, other_hashes)| {
                    let shared = rows.iter().zip(hashes).filter(|it| other_hashes.contains(it.1));
                    Vec::from_iter(shared.map(|(row, _)| row.clone()))
                },
            )
        };
        let mut counterparts =
            own_effects.iter().map(list_shared).filter(|[own, _]| !own.is_empty()).peekable();
        if counterparts.peek().is_some() {
            effect.writer_count.update(|count| count + 1);
            let is_equal = counterparts
                .any(|[own, other]| comparator.are_transactions_equal([&own, &other], timestamp));
            let effects = if is_equal { &mut equal_effects } else { &mut other_effects };
            effects[side].get_or_insert(effect);
        }
    }
    let pairs = [(0, 1), (1, 0)].map(|(own, other)| other_effects[own].zip(equal_effects[other]));
    let ([Some((racing, equal)), None] | [None, Some((racing, equal))]) = pairs else {
        return None;
    };
    let is_counted = racing.writer_count.get() > 1
        && counted_rows.len() < MAX_COUNTED_ROW_COUNT
        && !racing.rows.iter().any(|row| counted_rows.contains(row));
    is_counted.then(|| {
        counted_rows.extend(racing.rows.iter().chain(&equal.rows));
        racing.side
    })
}

/// Returns the only side that lacks, under concurrency, a transaction that both sides have alone in `round`.
/// Each row is counted once.
pub(crate) fn take_lacking_side(
    contentions: &[Contention],
    round: &Round,
    comparator: &Comparator,
    counted_rows: &mut HashSet<u64>,
) -> Option<Side> {
    let effects = contentions.iter().filter(|it| it.lateness.is_zero()).map(|it| &it.effect);
    let expected = Vec::from_iter(effects.filter(|it| it.is_expected_write(round, comparator)));
    let effect =
        expected.iter().find(|it| !it.rows.iter().any(|row| counted_rows.contains(row)))?;
    // A faster route may rightly have written the row first.
    let has_other_writer = |Contention { effect: other, .. }: &Contention| {
        other.side != effect.side
            && other.rows.iter().any(|row| effect.rows.contains(row))
            && other.active_routes.iter().filter(|entry| entry.1).count() > 1
    };
    let is_counted = expected.iter().all(|other| other.side == effect.side)
        && !contentions.iter().any(has_other_writer)
        && counted_rows.len() < MAX_COUNTED_ROW_COUNT;
    is_counted.then(|| {
        counted_rows.extend(&effect.rows);
        get_other_side(effect.side)
    })
}

impl Contention {
    /// Whether anything but its time connects the effect with a request of a route with `history`.
    pub fn is_related(&self, history: &RouteHistory) -> bool {
        self.is_linked || history.has_any_target(&self.effect.targets)
    }

    /// Keeps the effect from being reported as uncompared. A refusal or a crash is still reported.
    pub fn excuse(&self) {
        self.effect.is_explained.update(|is_explained| is_explained || self.effect.is_excusable());
    }

    /// Whether the effect is unpaired, and shares a rare value only with requests of `route`, such as this one.
    pub fn is_only_link(&self, route: RouteKey) -> bool {
        let mut linked_routes = self.effect.active_routes.iter().filter(|entry| entry.1);
        self.effect.state.get() == EffectState::Unpaired
            && self.is_linked
            && self.lateness.is_zero()
            && linked_routes.all(|entry| entry.0 == route)
    }

    /// Whether the effect is unpaired, and shares a rare value with this write, which was in progress.
    pub fn is_linked_write(&self) -> bool {
        self.effect.state.get() == EffectState::Unpaired
            && self.is_linked
            && self.is_write
            && self.lateness.is_zero()
    }

    /// Whether the effect is unpaired, and shares no rare value with a request in progress, such as this one.
    pub fn is_unlinked(&self) -> bool {
        self.effect.state.get() == EffectState::Unpaired
            && self.lateness.is_zero()
            && !self.effect.has_linked_route()
    }

    /// Whether the effect shares a rare value with this request, and with none that was in progress.
    pub fn is_only_late_link(&self) -> bool {
        self.is_linked && !self.effect.has_linked_route()
    }

    /// Whether a request of `route` has to be executed again, by what is known about routes now.
    pub fn is_plausible(&self, route: RouteKey, routes: &Routes) -> bool {
        let effect = &*self.effect;
        // That a route writes to a table does not make it the owner of a write too many.
        let is_usual_owner = |route| match effect.is_surplus() {
            true => routes.has_surplus(route, effect.side, &effect.targets),
            false => routes.has_targets(route, &effect.targets),
        };
        let has_usual_owner = || {
            let mut active_routes = effect.active_routes.iter();
            active_routes
                .any(|&(other, is_linked)| (is_linked || !self.is_linked) && is_usual_owner(other))
        };
        match effect.state.get() {
            EffectState::Paired => false,
            _ if routes.has_targets(route, &effect.targets)
                && self.lateness <= routes.get_settle_time(route) =>
            {
                true
            }
            _ if !self.lateness.is_zero() => !has_usual_owner(),
            // Nor does it make it the owner of a wrong value, if another write is as closely linked.
            EffectState::Unpaired
                if self.is_write
                    && !effect.is_surplus()
                    && (self.is_linked || !effect.has_linked_route()) =>
            {
                true
            }
            _ => !routes.is_known(route) || !has_usual_owner(),
        }
    }
}
