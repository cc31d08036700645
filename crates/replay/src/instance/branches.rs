//! Starts, replaces and watches the branches of an executor.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use shadowtee_sandbox::Sandbox;
use shadowtee_state::{Branch, State, StateError};

use super::Stores;
use crate::ReplayError;
use crate::context::RunContext;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Stores {
    /// Makes what the service writes until the next reset a part of every later state.
    pub async fn begin_startup(&self) -> Result<(), StateError> {
        try_join_all(self.branches.iter().map(Branch::begin_startup)).await.map(drop)
    }

    /// Returns whether there was a private database that no reset could return to `state`. The service must then
    /// start again.
    pub async fn replace_irreversible_databases(
        &self,
        sandbox: &Sandbox,
        state: State,
    ) -> Result<bool, StateError> {
        let mut is_replaced = false;
        for branch in &self.branches {
            is_replaced |= Box::pin(branch.replace_if_irreversible(sandbox, state)).await?;
        }
        Ok(is_replaced)
    }

    pub async fn has_sleeping_statement(&self) -> bool {
        join_all(self.branches.iter().map(Branch::has_sleeping_statement)).await.contains(&true)
    }

    /// Awaits `start`, but fails as soon as the service needs a private database. It might otherwise
    /// retry until its timeout.
    pub async fn watch_startup<T>(
        &self,
        context: &RunContext,
        start: impl Future<Output = Result<T, ReplayError>>,
    ) -> Result<T, ReplayError> {
        let mut start = Box::pin(start);
        loop {
            let result = tokio::time::timeout(POLL_INTERVAL, &mut start).await;
            for branch in &self.branches {
                if let Some(cause) = branch.find_unsupported().await {
                    return Err(context.to_fallback_error(&cause));
                }
            }
            if let Ok(result) = result {
                return result;
            }
        }
    }
}
