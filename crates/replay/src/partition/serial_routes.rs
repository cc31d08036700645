//! Serial replay, for the routes whose effects cannot be told apart while they run concurrently.

use std::cell::RefCell;
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::{Mutex, MutexGuard};

/// How many of a route's requests run serially after its first ambiguous verdict. The count doubles
/// with each further one.
const MIN_SERIAL_COUNT: u32 = 64;
const MAX_SERIAL_COUNT: u32 = 1 << 20;
const MAX_ROUTE_COUNT: usize = 4096;
/// A slow request delays another one by at most this long.
const MAX_LOCK_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct RouteState {
    remaining_count: u32,
    last_count: u32,
}

/// Keeps the requests of routes that had ambiguous verdicts from overlapping each other.
#[derive(Default)]
pub(super) struct SerialRoutes {
    routes: RefCell<HashMap<String, RouteState>>,
    lock: Mutex<()>,
}

impl SerialRoutes {
    pub fn record_ambiguous_verdict(&self, route: &str) {
        let mut routes = self.routes.borrow_mut();
        if routes.len() < MAX_ROUTE_COUNT || routes.contains_key(route) {
            let state = routes.entry(route.into()).or_default();
            state.last_count = (state.last_count * 2).clamp(MIN_SERIAL_COUNT, MAX_SERIAL_COUNT);
            state.remaining_count = state.last_count;
        }
    }

    /// If the route is replayed serially, waits until no other such request is in flight.
    pub async fn acquire(&self, get_route: impl FnOnce() -> String) -> Option<MutexGuard<'_, ()>> {
        {
            let mut routes = self.routes.borrow_mut();
            if routes.is_empty() {
                return None;
            }
            let state = routes.get_mut(&get_route())?;
            state.remaining_count = state.remaining_count.checked_sub(1)?;
        }
        Box::pin(tokio::time::timeout(MAX_LOCK_WAIT, self.lock.lock())).await.ok()
    }
}
