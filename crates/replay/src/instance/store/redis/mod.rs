//! Redis or Valkey as a store: a server that is loaded from the snapshot, and followed as by a replica.
//!
//! See `journal/redis.md`.

mod contents;
mod expiry_events;
mod parts;
mod proxy;
mod state_effects;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use foldhash::{HashMap, HashSet};
use shadowtee_capture::Timestamp;
use shadowtee_config::RedisConfig;
use shadowtee_database::{ConnectionCount, MigrationEffect, Snapshot, run_blocking};
use shadowtee_diff::{Effect, StoreWrite};
use shadowtee_masking::{Masker, Policy, is_common_name};
use shadowtee_redis::{
    ClockTimes, Command, CommandSequence, CommandStream, Key, RedisError, ShadowRedis,
    SnapshotFile, find_program,
};
use shadowtee_sandbox::Sandbox;
use tokio::sync::Mutex;

use self::contents::Contents;
pub(crate) use self::contents::KeyState;
use self::parts::{Parts, describe_command, escape_name, split_command};
pub(crate) use self::proxy::Proxy;
pub use self::state_effects::{KeyChange, LateWrite};
use self::state_effects::{WriteTracker, get_own_operation};
use super::{Commits, Store, StoreError, StoreImage, StoreMigration};

/// The operation of every change of a key.
pub(crate) const WRITE_OPERATION: &str = "write";

impl From<RedisError> for StoreError {
    fn from(error: RedisError) -> Self {
        Self::from_cause(error)
    }
}

fn has_both_cases(text: &str) -> bool {
    text.contains(char::is_lowercase) && text.contains(char::is_uppercase)
}

/// Whether `prefix` consists of common words, which random text is unlikely to start with.
fn is_known_prefix(prefix: &str) -> bool {
    let is_word = |word: &str| word.len() > 2 && !has_both_cases(word) && is_common_name(word);
    prefix.split_terminator(['_', '/']).all(is_word)
}

/// Returns the undeclared key `name` with `{}` for each segment that has a digit. Noise and reports are
/// by field, so a field must not name one customer's key.
fn derive_template(name: &str) -> String {
    let generalize = |segment: &str| match segment.find(|symbol: char| symbol.is_ascii_digit()) {
        // A prefix stays, as in `cart_42`.
        Some(index) => {
            let is_separator = |symbol| symbol == '_' || symbol == '/';
            let mut prefix = segment[..index].trim_end_matches(|symbol| !is_separator(symbol));
            // URL-safe Base64 has those separators too.
            while has_both_cases(&segment[prefix.len()..])
                && !prefix.is_empty()
                && !is_known_prefix(prefix)
            {
                prefix =
                    prefix[..prefix.len() - 1].trim_end_matches(|symbol| !is_separator(symbol));
            }
            prefix.to_owned() + "{}"
        }
        None => segment.to_owned(),
    };
    Vec::from_iter(name.split(':').map(generalize)).join(":")
}

/// A masked snapshot of a Redis store, and what a migration has changed in it.
#[derive(Clone)]
pub struct RedisImage {
    name: String,
    config: RedisConfig,
    program: PathBuf,
    policy: Policy,
    contents: Contents,
    migration_effects: Vec<MigrationEffect>,
}

impl RedisImage {
    /// Opens the store called `name` of `snapshot`. Its writes are named by the templates of `policy`.
    pub async fn open(
        snapshot: &Snapshot,
        name: &str,
        config: &RedisConfig,
        policy: &Policy,
    ) -> Result<Self, StoreError> {
        let (path, name, config) = (snapshot.get_store_path(name), name.to_owned(), config.clone());
        let policy = policy.clone();
        run_blocking(move || {
            let (program, file) = (find_program(&name, &config)?, SnapshotFile::open(&path)?);
            Ok(Self {
                name,
                config,
                program,
                policy,
                contents: Contents::new(file),
                migration_effects: Vec::new(),
            })
        })
        .await
    }

    /// Starts a private copy at production's addresses in `sandbox`. Its files are in `directory`, which must
    /// not exist.
    pub async fn start_copy(
        &self,
        sandbox: &Sandbox,
        directory: &Path,
    ) -> Result<RedisStore, StoreError> {
        let start = async {
            let server =
                ShadowRedis::start(sandbox, &self.name, &self.config, &self.program, directory)
                    .await?;
            server.write_entries(self.contents.list_entries()).await?;
            Ok((server.open_stream().await?, server.get_used_memory().await?, server))
        };
        let (stream, used_bytes, server) =
            start.await.map_err(|error: RedisError| self.to_error(error))?;
        Ok(RedisStore {
            image: RefCell::new(self.clone()),
            stream: Mutex::new(stream),
            tracker: RefCell::default(),
            accessed_keys: RefCell::default(),
            unreadable_keys: RefCell::default(),
            start_time_ms: Cell::default(),
            expired_until_ms: Cell::default(),
            response_time_ms: Cell::default(),
            single_timer_delay: Cell::default(),
            quota_bytes: used_bytes.midpoint(self.config.max_memory.as_u64()),
            is_over_quota: Cell::new(false),
            is_paused: Cell::new(false),
            prompt_sequence: RefCell::default(),
            proxy: OnceCell::new(),
            server,
            sandbox: sandbox.clone(),
        })
    }

    fn to_error(&self, cause: impl std::fmt::Display) -> StoreError {
        StoreError::Failed(format!("database.redis.{}: {cause}", self.name))
    }

    fn build_effect(&self, operation: &str, key: &Key, parts: Parts, is_no_op: bool) -> Effect {
        // A channel belongs to no database.
        let source = match key.database_index {
            index if index == 0 || operation.ends_with("publish") => self.name.clone(),
            index => format!("{}/{index}", self.name),
        };
        let name = escape_name(&key.name);
        let target = self
            .policy
            .find_redis_template(&name)
            .map_or_else(|| derive_template(&name), String::from);
        let (operation, key) = (operation.to_owned().into(), Some(key.name.clone()));
        Effect::Write(Arc::new(StoreWrite {
            source,
            operation,
            target,
            key,
            order_group: 0,
            parts,
            is_no_op,
        }))
    }
}

#[async_trait(?Send)]
impl StoreImage for RedisImage {
    async fn start_migration(
        &self,
        sandbox: &Sandbox,
        directory: &Path,
    ) -> Result<Box<dyn StoreMigration>, StoreError> {
        Ok(Box::new(self.start_copy(sandbox, directory).await?))
    }

    fn migration_effects(&self) -> &[MigrationEffect] {
        &self.migration_effects
    }
}

/// A running copy of a [`RedisImage`].
pub struct RedisStore {
    /// Its contents follow the server's.
    image: RefCell<RedisImage>,
    stream: Mutex<CommandStream>,
    tracker: RefCell<WriteTracker>,
    /// What clients may have read or written since the execution started, and whether before any timer after
    /// the response.
    accessed_keys: RefCell<HashMap<Key, bool>>,
    /// The keys that the execution has made too large to read. The contents have their last readable states.
    unreadable_keys: RefCell<BTreeSet<Key>>,
    /// When the last execution started.
    start_time_ms: Cell<u64>,
    /// The time of its first `read_commits`, which follows the response.
    response_time_ms: Cell<Option<u64>>,
    /// The time from then to the first timer that was pending, and that does not recur.
    pub(crate) single_timer_delay: Cell<Option<Duration>>,
    /// The time of its last `expire_due_keys`.
    expired_until_ms: Cell<u64>,
    /// Halfway from the snapshot's size to `max_memory`.
    quota_bytes: u64,
    is_over_quota: Cell<bool>,
    is_paused: Cell<bool>,
    /// The commands of the last execution until its first `read_commits`.
    pub(crate) prompt_sequence: RefCell<CommandSequence>,
    proxy: OnceCell<Proxy>,
    server: ShadowRedis,
    sandbox: Sandbox,
}

impl RedisStore {
    /// Returns the state of `key`, as far as `read_commits` has seen. It may have expired.
    pub fn get_state(&self, key: &Key) -> Result<KeyState, StoreError> {
        self.add_name(self.image.borrow().contents.get_state(key))
    }

    /// Changes the baseline, which must be the current state. It is not reported as a write, and nor is
    /// the expiry of a key before it. No client may be active.
    pub async fn set_states(&self, states: Vec<(Key, KeyState)>) -> Result<(), StoreError> {
        for (key, state) in &states {
            self.image.borrow_mut().contents.set_state(key, state.clone());
        }
        self.add_name(self.server.write_entries(states.into_iter().map(Ok)).await)?;
        // With another clock and other keys, an earlier expiry would look like a client's deletion.
        self.add_name(self.stream.lock().await.discard_expiries().await)
    }

    /// Returns the writes that `read_commits` has reported, and makes their result the baseline.
    pub fn take_changes(&self) -> Result<Vec<KeyChange>, StoreError> {
        self.add_name(self.use_tracker(|tracker, image| tracker.take_changes(&image.contents)))
    }

    /// Makes the clients' writes wait, or lets them continue. `read_commits` waits too.
    pub async fn pause_writes(&self, is_paused: bool) -> Result<(), StoreError> {
        if !is_paused {
            self.add_name(self.server.wait_for_clock(&self.sandbox).await)?;
        }
        self.is_paused.set(is_paused);
        self.add_name(self.server.pause_writes(is_paused).await)
    }

    /// Makes all later connections pass through a [`Proxy`]. Returns false if they do already.
    pub(crate) async fn start_proxy(&self) -> Result<bool, StoreError> {
        if self.proxy.get().is_some() {
            return Ok(false);
        }
        let (key, config) = {
            let image = self.image.borrow();
            (RedisConfig::format_addresses_key(&image.name), image.config.clone())
        };
        let address = self.sandbox.get_store_address(&key).expect("the server has started there");
        let listen = async |it| self.add_name(self.sandbox.listen(it).await.map_err(Into::into));
        // The kernel chooses a port that no other store on this IP address has.
        let server_address = (listen(SocketAddr::new(address.ip(), 0)).await?.local_addr())
            .map_err(|error| self.image.borrow().to_error(error))?;
        self.add_name(self.server.set_port(&config, server_address.port()).await)?;
        let listener = listen(address).await?;
        Ok(self.proxy.set(Proxy::start(&self.sandbox, listener, server_address)).is_ok())
    }

    pub(crate) fn get_proxy(&self) -> Option<&Proxy> {
        self.proxy.get()
    }

    /// Returns the arguments of the execution's commands that can be keys, and whether each was used before any
    /// timer after the response.
    pub fn take_accessed_keys(&self) -> HashMap<Key, bool> {
        self.accessed_keys.take()
    }

    /// Returns the earliest timeout of a blocking command that `read_commits` has seen, or expiry for which a
    /// subscriber may wait, on the monotonic clock.
    pub async fn find_blocking_deadline(&self) -> Option<Duration> {
        let mut stream = self.stream.lock().await;
        let timeout = stream.get_blocked_clients().find_next_deadline(self.read_clocks());
        timeout.into_iter().chain(self.find_expiry_deadline()).min()
    }

    /// Ends the blocking commands whose timeouts have passed, and publishes the expiries that are due.
    pub async fn end_blocking_commands(&self) -> Result<(), StoreError> {
        self.expire_due_keys().await?;
        let now = self.read_clocks();
        let due = self.stream.lock().await.get_blocked_clients().take_due_clients(now);
        let Some(addresses) = due else { return Ok(()) };
        self.add_name(self.server.unblock_clients(&self.sandbox, &addresses).await)
    }

    fn read_clocks(&self) -> ClockTimes {
        let wall = Duration::from_millis(self.read_clock_ms());
        ClockTimes { monotonic: self.sandbox.read_timers().now, wall }
    }

    fn read_clock_ms(&self) -> u64 {
        Timestamp::from(self.sandbox.read_clock()).0 / 1_000_000
    }

    fn use_tracker<T>(&self, action: impl FnOnce(&mut WriteTracker, &mut RedisImage) -> T) -> T {
        action(&mut self.tracker.borrow_mut(), &mut self.image.borrow_mut())
    }

    /// `delay` is the time since the response.
    async fn list_state_effects(
        &self,
        commands: &[Command],
        delay: Duration,
    ) -> Result<Vec<Effect>, RedisError> {
        let key_names = self.server.list_key_names(commands).await?;
        let (now_ms, mut effects, mut keys) = (self.read_clock_ms(), Vec::new(), BTreeSet::new());
        self.use_tracker(|tracker, image| {
            for (command, names) in commands.iter().zip(key_names) {
                if command.is_empty_poll() && !tracker.add_poll(command) {
                    continue;
                }
                let is_no_op = command.is_unmodeled_no_op();
                if names.is_empty() || get_own_operation(command).is_some() {
                    effects.extend(split_command(command).iter().map(|(name, arguments)| {
                        let parts = describe_command(command, arguments);
                        image.build_effect(&command.name, &command.build_key(name), parts, is_no_op)
                    }));
                }
                if is_no_op {
                    continue;
                }
                let index = command.database_index;
                match command.name.as_str() {
                    "publish" | "spublish" => continue,
                    "swapdb" => return Err(RedisError::Server("SWAPDB is not supported".into())),
                    "flushall" => tracker.flush_databases(&mut image.contents, 0..=u8::MAX)?,
                    "flushdb" => tracker.flush_databases(&mut image.contents, index..=index)?,
                    _ => {}
                }
                for key in command.list_written_keys(&names) {
                    if tracker.add_command(&image.contents, command, &key, now_ms)? {
                        keys.insert(key);
                    }
                }
            }
            Ok(())
        })?;
        let keys = Vec::from_iter(keys);
        for (key, entry) in keys.iter().zip(self.server.read_entries(&keys).await?) {
            self.use_tracker(|tracker, image| {
                for command in tracker.take_no_ops(key, &entry) {
                    let parts = describe_command(&command, &command.arguments[1..]);
                    effects.push(image.build_effect(&command.name, key, parts, true));
                }
                let parts = if let Ok(entry) = entry {
                    tracker.record_delay(&image.contents, (key, entry.as_ref()), delay)?;
                    tracker.add_entry(&mut image.contents, key, entry, now_ms)
                } else {
                    self.unreadable_keys.borrow_mut().insert(key.clone());
                    tracker.describe_commands(key)
                };
                let is_no_op = tracker.has_only_no_ops(key);
                effects.push(image.build_effect(WRITE_OPERATION, key, parts, is_no_op));
                Ok::<_, RedisError>(())
            })?;
        }
        Ok(effects)
    }

    fn add_name<T>(&self, result: Result<T, RedisError>) -> Result<T, StoreError> {
        result.map_err(|error| self.image.borrow().to_error(error))
    }
}

#[async_trait(?Send)]
impl Store for RedisStore {
    async fn read_commits(&self) -> Result<Commits, StoreError> {
        let mut stream = self.stream.lock().await;
        let mut batch = self.add_name(stream.read_commands().await)?;
        // An empty poll at a start or after the response is an idle worker's.
        if self.start_time_ms.get() == 0 || self.response_time_ms.get().is_some() {
            batch.commands.retain(|command| !command.is_empty_poll());
        }
        let now_ms = self.read_clock_ms();
        let response_time_ms = self.response_time_ms.get().unwrap_or(now_ms);
        if self.response_time_ms.replace(Some(response_time_ms)).is_none() {
            self.prompt_sequence.replace(batch.sequence);
            let timers = self.sandbox.read_timers();
            self.single_timer_delay
                .set(timers.single_due_at.map(|it| it.saturating_sub(timers.now)));
        }
        let delay = Duration::from_millis(now_ms.saturating_sub(response_time_ms));
        for key in batch.accessed_keys {
            self.accessed_keys.borrow_mut().entry(key).or_insert(delay.is_zero());
        }
        let effects = self.list_state_effects(&batch.commands, delay).await;
        Ok(Commits { effects: self.add_name(effects)?, schema_changes: Vec::new() })
    }

    async fn set_baseline(&self) -> Result<Commits, StoreError> {
        let commits = self.read_commits().await?;
        self.tracker.take();
        self.unreadable_keys.take();
        self.add_name(self.server.detect_keyspace_events().await)?;
        Ok(commits)
    }

    async fn start_execution(&self, latest_time: Timestamp) -> Result<(), StoreError> {
        self.accessed_keys.take();
        self.add_name(self.server.wait_for_clock(&self.sandbox).await)?;
        self.response_time_ms.take();
        let (now_ms, latest_ms) = (self.read_clock_ms(), latest_time.0 / 1_000_000);
        let range = now_ms..=latest_ms;
        // `HLEN` counts an expired field until the server has removed it.
        let field_range = self.start_time_ms.replace(now_ms).min(now_ms)..=latest_ms.max(now_ms);
        if !range.is_empty() {
            self.add_name(self.stream.lock().await.discard_expiries().await)?;
        }
        self.expired_until_ms.set(now_ms);
        // Otherwise the next use of a key that has expired since would publish that.
        let range = if self.server.has_keyspace_events() { field_range.clone() } else { range };
        let entries = self.use_tracker(|tracker, image| {
            tracker.start_execution();
            let (contents, unreadable_keys) = (&image.contents, self.unreadable_keys.take());
            let unreadable = (unreadable_keys.into_iter())
                .map(|key| contents.get_state(&key).map(|state| (key, state)));
            Vec::from_iter(contents.list_expiring_entries(range, field_range).chain(unreadable))
        });
        self.add_name(self.server.write_entries(entries.into_iter()).await)
    }

    fn fold_effects(&self, effects: &mut Vec<Effect>) {
        let (name, mut later_keys) = (&self.image.borrow().name, HashSet::default());
        effects.reverse();
        effects.retain(|effect| {
            effect.as_write().is_none_or(|write| {
                write.operation != WRITE_OPERATION
                    || write.source.split('/').next() != Some(name)
                    || later_keys.insert((write.source.clone(), write.key.clone()))
            })
        });
        effects.reverse();
    }

    async fn is_idle(&self) -> Result<bool, StoreError> {
        Ok(self.is_paused.get() || !self.add_name(self.server.has_open_transaction().await)?)
    }

    async fn list_cleared_booleans(
        &self,
        mut masker: Masker,
    ) -> Result<BTreeSet<String>, StoreError> {
        let contents = self.image.borrow().contents.clone();
        let result = run_blocking(move || {
            let mut paths = BTreeSet::new();
            for listed in contents.list_entries() {
                if let (key, Some(entry)) = listed? {
                    paths.extend(
                        masker.list_cleared_contents(&key.name, entry.value.list_contents()),
                    );
                }
            }
            Ok(paths)
        });
        self.add_name(result.await)
    }

    async fn update_statistics(&self) -> Result<Vec<ConnectionCount>, StoreError> {
        self.is_over_quota
            .set(self.add_name(self.server.get_used_memory().await)? > self.quota_bytes);
        Ok(Vec::new())
    }

    fn is_over_quota(&self) -> bool {
        self.is_over_quota.get()
    }
}

#[async_trait(?Send)]
impl StoreMigration for RedisStore {
    async fn freeze(self: Box<Self>) -> Result<Arc<dyn StoreImage>, StoreError> {
        let effects = self.read_commits().await?.effects;
        let writes = effects.iter().filter_map(Effect::as_write);
        let row_count = writes.filter(|write| !write.parts.is_empty()).count() as u64;
        let mut image = self.image.into_inner();
        let table = format!("database.redis.{}", image.name);
        image
            .migration_effects
            .extend((row_count > 0).then_some(MigrationEffect::DataChange { table, row_count }));
        Ok(Arc::new(image))
    }
}

#[cfg(test)]
mod tests {
    use super::derive_template;

    #[test]
    fn a_template_keeps_a_prefix_unless_it_may_be_random() {
        for (name, expected) in [
            ("gizmo_42:views/7", "gizmo_{}:views/{}"),
            ("session:kTYz_a4Bc", "session:{}"),
            ("session:_aB4c", "session:{}"),
            ("session_kTYz_a4Bc", "session_{}"),
        ] {
            assert_eq!(derive_template(name), expected);
        }
    }
}
