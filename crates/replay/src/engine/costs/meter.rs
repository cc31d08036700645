//! Measures what one side spends from a request until it is first idle after the response.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use foldhash::HashSet;
use shadowtee_state::{Branch, StatementCost};

use crate::instance::Instance;
use crate::routes::RouteKey;

/// One execution on one side.
#[derive(Default)]
pub(in crate::engine) struct SideCost {
    /// `None` unless every database is a branch of a shared server.
    pub(super) statements: Option<Vec<StatementCost>>,
    /// The hashes of the statements that ran before the request, or after a timer that followed the response.
    pub(super) background_hashes: Vec<u64>,
    pub(super) cpu_time: Option<Duration>,
    /// Whether a timer can have fired before the response.
    pub(super) has_waited: bool,
    /// Whether the processes had not executed the request's route before.
    pub is_cold: bool,
    /// How many more database connections were open after the execution than before it.
    pub(super) connection_growth: i64,
}

impl SideCost {
    /// Whether each of the request's statements has the position of its counterpart in `other`, even if its text differs.
    pub fn has_statement_positions_of(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|cost| {
            let statements = cost.statements.iter().flatten();
            Vec::from_iter(statements.filter(|it| !cost.background_hashes.contains(&it.hash)))
        });
        own.len() == other.len()
            && own.iter().zip(&other).all(|(left, right)| {
                left.execution_count == right.execution_count
                    && (left.hash == right.hash || other.iter().all(|it| it.hash != left.hash))
            })
    }
}

#[derive(Default)]
pub(in crate::engine) struct CostMeter {
    /// Present from `start` until `stop`.
    initial_statements: Cell<Option<Vec<StatementCost>>>,
    /// The statements' totals at `stop`.
    final_statements: Cell<Vec<StatementCost>>,
    initial_connection_count: Cell<i64>,
    cost: RefCell<SideCost>,
    /// The service's number of restarts, and the routes that it has executed since the last one.
    warm_routes: RefCell<(u64, HashSet<RouteKey>)>,
}

pub(in crate::engine) fn list_statements(instance: &Instance) -> Vec<StatementCost> {
    instance.stores.branches.iter().flat_map(Branch::list_statement_costs).collect()
}

fn count_connections(instance: &Instance) -> i64 {
    instance.stores.branches.iter().map(|branch| branch.count_connections() as i64).sum()
}

/// Returns the part of `later` that followed `earlier`. Two databases can have a statement with one hash.
fn subtract_statements(later: &[StatementCost], earlier: &[StatementCost]) -> Vec<StatementCost> {
    let mut earlier = earlier.iter().peekable();
    let subtract = |cost: &StatementCost| {
        let base = earlier.next_if(|it| it.hash == cost.hash);
        let (execution_count, row_count) =
            base.map_or((0, 0), |it| (it.execution_count, it.row_count));
        (cost.execution_count > execution_count).then(|| StatementCost {
            execution_count: cost.execution_count - execution_count,
            row_count: cost.row_count.saturating_sub(row_count),
            ..cost.clone()
        })
    };
    later.iter().filter_map(subtract).collect()
}

impl CostMeter {
    /// Call it just before the request is sent.
    pub fn start(&self, instance: &Instance) {
        self.initial_statements.set(Some(list_statements(instance)));
        self.initial_connection_count.set(count_connections(instance));
        instance.get_service().start_cpu_measurement();
    }

    /// Call it once the side is idle after its response, which came after `elapsed` in virtual time. `totals` are
    /// the statements since the branches' reset. Only the first call after `start` has an effect.
    pub fn stop(&self, instance: &Instance, totals: &[StatementCost], elapsed: Duration) {
        let Some(initial) = self.initial_statements.take() else { return };
        let branches = &instance.stores.branches;
        let is_measured = !branches.is_empty() && !branches.iter().any(Branch::is_private);
        self.cost.replace(SideCost {
            statements: is_measured.then(|| subtract_statements(totals, &initial)),
            background_hashes: initial.iter().map(|it| it.hash).collect(),
            cpu_time: instance.get_service().measure_cpu_time(),
            has_waited: !elapsed.is_zero(),
            ..SideCost::default()
        });
        self.final_statements.set(totals.to_vec());
    }

    /// Returns the cost of the last execution, which was of `route` and ended with `totals`.
    pub fn finish(
        &self,
        instance: &Instance,
        totals: &[StatementCost],
        route: Option<RouteKey>,
    ) -> SideCost {
        let mut cost = self.cost.take();
        cost.connection_growth = count_connections(instance) - self.initial_connection_count.get();
        let late_statements = subtract_statements(totals, &self.final_statements.take());
        cost.background_hashes.extend(late_statements.iter().map(|it| it.hash));
        let (restart_count, routes) = &mut *self.warm_routes.borrow_mut();
        if std::mem::replace(restart_count, instance.count_restarts()) != *restart_count {
            routes.clear();
        }
        cost.is_cold = route.is_some_and(|route| routes.insert(route));
        cost
    }
}
