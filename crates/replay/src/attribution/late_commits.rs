//! Learns which routes commit after their response, and finds the commits that were overtaken.
//!
//! See `journal/background-tasks.md`.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use shadowtee_verdict::Side;

use super::tokens::Shape;
use super::window::{RouteKey, Window, WindowSide};
use super::{Attribution, MAX_LEARNED_COUNT};

/// A session does not wait for the commits of a route whose mean delay is longer.
pub(super) const MAX_AWAITED_DELAY: Duration = Duration::from_millis(500);
/// A commit may take twice its route's mean delay, but at most this much longer.
const MAX_DELAY_MARGIN: Duration = Duration::from_millis(100);
/// A transaction becomes visible up to this long after its commit timestamp.
pub(super) const VISIBILITY_MARGIN: Duration = Duration::from_millis(10);
/// The reciprocal of a sample's weight in the moving average of the delay.
const DELAY_SMOOTHING: u32 = 8;
const MAX_ROUTE_SHAPE_COUNT: usize = 64;

#[derive(Clone)]
struct LateRoute {
    mean_delay: Duration,
    /// When each shape was first seen after a response of the route.
    shapes: HashMap<Shape, Instant>,
}

/// The transactions that either side has committed after a response.
#[derive(Clone, Default)]
pub(crate) struct LateCommits {
    routes: HashMap<RouteKey, LateRoute>,
    /// When each shape was first seen after a response of any route, without a key of that request.
    /// The other values are weak evidence, so such a transaction can go to the wrong request.
    unkeyed_shapes: HashMap<Shape, Instant>,
}

impl LateCommits {
    /// Records a transaction of `shape` that committed `delay` after a response of `route`.
    /// `has_key` says whether that request contained one of its keys.
    pub(super) fn add_commit(
        &mut self,
        route: RouteKey,
        shape: Shape,
        delay: Duration,
        has_key: bool,
    ) {
        if self.routes.len().max(self.unkeyed_shapes.len()) >= MAX_LEARNED_COUNT {
            return;
        }
        let late_route = (self.routes.entry(route))
            .or_insert_with(|| LateRoute { mean_delay: delay, shapes: HashMap::default() });
        late_route.mean_delay =
            (late_route.mean_delay * (DELAY_SMOOTHING - 1) + delay) / DELAY_SMOOTHING;
        if late_route.shapes.len() < MAX_ROUTE_SHAPE_COUNT {
            late_route.shapes.entry(shape).or_insert_with(Instant::now);
        }
        if !has_key {
            self.unkeyed_shapes.entry(shape).or_insert_with(Instant::now);
        }
    }

    pub(super) fn has_unkeyed_shape(&self, shape: Shape) -> bool {
        self.unkeyed_shapes.contains_key(&shape)
    }

    pub(super) fn has_route_shape(&self, route: RouteKey, shape: Shape) -> bool {
        self.routes.get(&route).is_some_and(|late_route| late_route.shapes.contains_key(&shape))
    }

    pub fn get_mean_delay(&self, route: RouteKey) -> Option<Duration> {
        Some(self.routes.get(&route)?.mean_delay)
    }

    /// Returns how long after a response of `route` its session waits for the late commits.
    pub fn get_wait_time(&self, route: RouteKey) -> Option<Duration> {
        let delay = self.get_mean_delay(route)?;
        (delay <= MAX_AWAITED_DELAY)
            .then(|| delay + delay.min(MAX_DELAY_MARGIN) + VISIBILITY_MARGIN * 2)
    }
}

impl Attribution {
    /// Whether a late commit of `window` and a transaction of the same shape by a later request of
    /// its session may have committed in either order.
    pub(super) fn has_unordered_commits(&self, window: &Window) -> bool {
        let (late_commits, route) = (self.late_commits.borrow(), window.spec.route);
        let Some(wait_time) = late_commits.get_wait_time(route) else { return false };
        let is_unordered = |index: usize, shape: Shape, learned_at: Instant| {
            let side = &window.sides[index];
            let Some(responded_at) = side.responded_at else { return false };
            let get_successor = |earlier: &&Window| self.windows.get(earlier.successor?);
            let list_successors = |sent_before: Instant| {
                std::iter::successors(get_successor(&window), get_successor)
                    .take_while(move |later| later.spec.sent_at < sent_before)
            };
            let has_shape = |later: &Window| later.sides[index].count_effects(shape) > 0;
            // The session did not wait, and the transaction may have gone to any request.
            if responded_at < learned_at
                && list_successors(responded_at + wait_time).any(|later| {
                    has_shape(later) || late_commits.has_route_shape(later.spec.route, shape)
                })
            {
                return true;
            }
            match side.list_commit_times(shape).max() {
                Some(committed_at) => list_successors(committed_at).any(has_shape),
                None => list_successors(responded_at + MAX_AWAITED_DELAY * 2)
                    .any(|later| has_foreign_commit(&later.sides[index], shape)),
            }
        };
        late_commits.routes[&route]
            .shapes
            .iter()
            .any(|(&shape, &learned_at)| (0..2).any(|index| is_unordered(index, shape, learned_at)))
    }

    /// If `window` was answered before its route was known to commit late, returns the time in
    /// which those commits are expected. They may have gone to other requests.
    pub(super) fn estimate_unawaited_times(&self, window: &Window) -> Option<[Instant; 2]> {
        let (late_commits, route) = (self.late_commits.borrow(), window.spec.route);
        let wait_time = late_commits.get_wait_time(route)?;
        let learned_at = *late_commits.routes[&route].shapes.values().min()?;
        let response_times = window.sides.iter().filter_map(|side| side.responded_at);
        let (first, last) = (response_times.clone().min()?, response_times.max()?);
        (first < learned_at).then(|| [first, last + wait_time])
    }

    /// Marks the tables of the late transactions in `window` that may be another request's.
    pub(super) fn mark_uncertain_commits(&self, window: &mut Window) {
        let late_commits = self.late_commits.borrow();
        let route_shapes = late_commits.routes.get(&window.spec.route).map(|route| &route.shapes);
        let is_uncertain = |shape: Shape| {
            let Some(&first_seen_at) = late_commits.unkeyed_shapes.get(&shape) else {
                return false;
            };
            match route_shapes.and_then(|shapes| shapes.get(&shape)) {
                Some(&learned_at) => {
                    window.spec.sent_at < learned_at
                        || window.sides[Side::Control as usize].count_effects(shape) > 1
                }
                None => window.spec.sent_at < first_seen_at,
            }
        };
        let effects = window.sides.iter().flat_map(|side| &side.effects);
        let tables: Vec<_> = (effects.filter(|effect| is_uncertain(effect.shape)))
            .flat_map(|effect| effect.changes.iter().map(|change| change.table.clone()))
            .collect();
        tables.iter().for_each(|table| window.add_ambiguous_table(table));
    }
}

/// Whether `side` has a transaction of the late `shape` in flight, or more than one.
fn has_foreign_commit(side: &WindowSide, shape: Shape) -> bool {
    side.count_effects(shape) > 1
        || side.list_commit_times(shape).any(|time| Some(time) <= side.responded_at)
}
