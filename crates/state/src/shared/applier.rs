//! Applies production's transactions to a shared server, a little ahead of the states that are requested.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use shadowtee_branch::StateId;
use shadowtee_database::{LoggedTransaction, RowWriter, SqlContext, StatementError};
use tokio::sync::{mpsc, watch};
use tokio_postgres::Client;

use super::SharedServer;
use crate::error::{Result, is_refusal};
use crate::follower::{ApplierLink, Follower};
use crate::router::DatabaseRouter;
use crate::stale_tables::{list_tables, omit_changes};
use crate::{ChangeHistory, StaleTable, State, StateError};

const MARK_STATE: &str = "SELECT shadowtee_branch.mark_state()";
/// Above 64 subtransactions, every snapshot of the server needs lookups in `pg_subtrans`.
const MAX_BATCH_LENGTH: usize = 60;
/// The limit for transactions whose states are not kept.
const MAX_SKIP_LENGTH: usize = 4096;
/// A batch ends after the transaction that reaches this.
const MAX_BATCH_ROW_COUNT: usize = 20_000;
/// A further batch is applied unless this many states follow the latest requested one. Each newer version
/// of a row makes reading it slower.
const MIN_LOOKAHEAD: usize = 128;

pub(crate) struct Applier {
    /// One for each database. They write one at a time, so the server's transaction IDs order all states.
    writers: Vec<RowWriter>,
    router: DatabaseRouter,
    receiver: mpsc::UnboundedReceiver<Arc<LoggedTransaction>>,
    /// The transactions that follow `state`.
    queue: VecDeque<Arc<LoggedTransaction>>,
    state: watch::Sender<State>,
    horizon: StateId,
}

pub(super) async fn mark_state(client: &Client) -> Result<StateId> {
    let row = client.query_typed_one(MARK_STATE, &[]).await.describe_sql("mark a state")?;
    Ok(StateId(row.get::<_, i64>(0) as u64))
}

impl Applier {
    #[allow(clippy::disallowed_methods, reason = "the follower bounds the queue by its bytes")]
    pub(super) fn new(
        writers: Vec<RowWriter>,
        router: DatabaseRouter,
        horizon: StateId,
    ) -> (Self, ApplierLink) {
        let ((transactions, receiver), (state, applied_state)) =
            (mpsc::unbounded_channel(), watch::channel(0));
        let applier = Self { writers, router, receiver, queue: VecDeque::new(), state, horizon };
        (applier, ApplierLink { transactions, applied_state })
    }

    /// Returns only if the server fails.
    pub(super) async fn run(
        mut self,
        server: &SharedServer,
        follower: &Follower,
    ) -> Result<Infallible> {
        let (mut progress, mut requests) =
            (follower.progress.subscribe(), server.requested_state.subscribe());
        loop {
            let (first_state, state) =
                (follower.read_history(ChangeHistory::first_state), *self.state.borrow());
            self.advance_horizon(server, first_state).await?;
            self.queue.extend(std::iter::from_fn(|| self.receiver.try_recv().ok()));
            let is_near = |&requested: &State| state < requested + MIN_LOOKAHEAD;
            let is_needed = state < first_state || is_near(&requests.borrow());
            if self.queue.is_empty() || !is_needed {
                tokio::select! {
                    _ = progress.changed() => {}
                    _ = requests.wait_for(is_near), if !self.queue.is_empty() => {}
                }
                continue;
            }
            match self.apply_batch(server, first_state.saturating_sub(state)).await {
                Err(error @ StateError::ChangeRefused { .. }) => {
                    server.timeline.send_modify(|timeline| timeline.end = Some(error));
                    self.discard_transactions();
                }
                result => result?,
            }
            if state < first_state {
                follower.progress.send_replace(());
            }
        }
    }

    /// Lets the follower continue without the applier.
    fn discard_transactions(&mut self) {
        self.receiver.close();
        while self.receiver.try_recv().is_ok() {}
        self.queue = VecDeque::new();
        self.state.send_replace(State::MAX);
    }

    async fn advance_horizon(&mut self, server: &SharedServer, first_state: State) -> Result<()> {
        let previous_horizon = self.horizon;
        self.horizon = server.update_timeline(|timeline| timeline.remove_before(first_state));
        if self.horizon != previous_horizon {
            let statement = format!("SELECT shadowtee_branch.set_horizon({})", self.horizon.0);
            self.writers[0]
                .client()
                .batch_execute(&statement)
                .await
                .describe_sql("set the horizon")?;
        }
        Ok(())
    }

    /// Nobody needs the states before the first `skip_count` transactions.
    async fn apply_batch(&mut self, server: &SharedServer, skip_count: usize) -> Result<()> {
        let max_length =
            if skip_count > 0 { skip_count.min(MAX_SKIP_LENGTH) } else { MAX_BATCH_LENGTH };
        let (mut length, mut row_count, mut database) = (0, 0, None);
        while length < max_length.min(self.queue.len()) && row_count < MAX_BATCH_ROW_COUNT {
            if let Some(index) = self.router.find_database(&self.queue[length]) {
                if *database.get_or_insert(index) != index && skip_count == 0 {
                    break;
                }
                row_count += self.queue[length].changes.len();
            }
            length += 1;
        }
        let batch = self.queue.drain(..length);
        let batch = batch.map(|it| omit_changes(&it, &server.timeline.borrow().stale_tables));
        let (batch, state) = (Vec::from_iter(batch), *self.state.borrow());
        if skip_count > 0 {
            self.apply_without_states(server, &batch, state).await?;
        } else if let Err(error) = self.apply_with_states(server, &batch).await {
            if !is_refusal(&error) {
                return Err(error.into());
            }
            for (index, transaction) in (state..).zip(&batch) {
                self.apply_accepted_changes(server, (index, transaction), true).await?;
            }
        }
        self.state.send_replace(state + length);
        Ok(())
    }

    /// Applies the transaction at `index`, without the changes of a table that refuses one. That table becomes stale.
    async fn apply_accepted_changes(
        &mut self,
        server: &SharedServer,
        (index, transaction): (State, &Arc<LoggedTransaction>),
        keeps_state: bool,
    ) -> Result<()> {
        let known_tables = server.timeline.borrow().stale_tables.clone();
        let transaction = omit_changes(transaction, &known_tables);
        let Err(error) = self.apply_transaction(server, &transaction, keeps_state).await else {
            return Ok(());
        };
        // An added trigger can derive the rows of any table from the omitted changes.
        if let Some(database) = self.router.find_database(&transaction)
            && is_refusal(&error)
            && !self.writers[database].has_triggers().await?
        {
            let tables = list_tables(&transaction);
            for omitted in tables.chunks(1).chain([&tables[..]]) {
                let stale_tables = Vec::from_iter(omitted.iter().map(|table| StaleTable {
                    table: table.clone(),
                    index,
                    reason: error.to_string(),
                    may_have_moved: omitted.len() > 1
                        || matches!(error, StatementError::Incompatible(_)),
                }));
                let accepted = omit_changes(&transaction, &stale_tables);
                // No branch has a state after `index` until an attempt succeeds.
                server.update_timeline(|it| {
                    it.stale_tables = [&known_tables[..], &stale_tables].concat()
                });
                match self.apply_transaction(server, &accepted, keeps_state).await {
                    Err(error) if is_refusal(&error) => {}
                    result => return Ok(result?),
                }
            }
        }
        Err(StateError::from_change(index, error))
    }

    async fn apply_transaction(
        &mut self,
        server: &SharedServer,
        transaction: &Arc<LoggedTransaction>,
        keeps_state: bool,
    ) -> Result<(), StatementError> {
        let transactions = std::slice::from_ref(transaction);
        match self.router.find_database(transaction) {
            _ if keeps_state => self.apply_with_states(server, transactions).await,
            Some(database) => self.writers[database].apply_logged(transactions).await,
            None => Ok(()),
        }
    }

    /// At most one of this server's databases has any of `transactions`.
    async fn apply_with_states(
        &mut self,
        server: &SharedServer,
        transactions: &[Arc<LoggedTransaction>],
    ) -> Result<(), StatementError> {
        let databases = Vec::from_iter(transactions.iter().map(|it| self.router.find_database(it)));
        let own = transactions.iter().zip(&databases).filter(|pair| pair.1.is_some());
        let own = Vec::from_iter(own.map(|pair| pair.0.clone()));
        let ids = match databases.iter().flatten().next() {
            Some(&index) => self.writers[index].apply_in_subtransactions(&own, MARK_STATE).await?,
            None => Vec::new(),
        };
        let mut ids =
            ids.iter().map(|id| StateId(id.parse().expect("mark_state returns a bigint")));
        let ids = databases.iter().map(|database| database.and_then(|_| ids.next()));
        server.timeline.send_modify(|timeline| timeline.append_ids(ids));
        Ok(())
    }

    /// Keeps only the state after `transactions`, which follow `state`, or that before a refused one.
    async fn apply_without_states(
        &mut self,
        server: &SharedServer,
        transactions: &[Arc<LoggedTransaction>],
        state: State,
    ) -> Result<()> {
        let mut refusal = None;
        for database in 0..self.writers.len() {
            let end = refusal.as_ref().map_or(state + transactions.len(), |(index, _)| *index);
            let is_own =
                |pair: &(State, &Arc<_>)| self.router.find_database(pair.1) == Some(database);
            let (indexes, own): (Vec<_>, Vec<_>) = (state..end)
                .zip(transactions)
                .filter(is_own)
                .map(|(index, it)| (index, it.clone()))
                .unzip();
            match self.writers[database].apply_logged(&own).await {
                Ok(()) => continue,
                Err(error) if !is_refusal(&error) => return Err(error.into()),
                Err(_) => {}
            }
            for (index, transaction) in indexes.into_iter().zip(&own) {
                if let Err(error) =
                    self.apply_accepted_changes(server, (index, transaction), false).await
                {
                    refusal = Some((index, error));
                    break;
                }
            }
        }
        let end = refusal.as_ref().map_or(state + transactions.len(), |(index, _)| *index);
        let id = mark_state(self.writers[0].client()).await?;
        server.timeline.send_modify(|timeline| timeline.skip_to(end, id));
        refusal.map_or(Ok(()), |(_, error)| Err(error))
    }
}
