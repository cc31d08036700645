//! The Redis keys that replayed requests have written, and which of their versions a request sees.
//!
//! Production's Redis has no change log. So a request gets the snapshot, the writes of its own session,
//! and those of the partition's other requests that production had answered before it began.

mod common_states;
mod differences;
mod late_writes;
mod loader;
mod replaced_versions;
#[cfg(test)]
mod tests;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{CaptureId, Timestamp};
use shadowtee_redis::{Key, Value};
use shadowtee_verdict::Side;
use tokio::sync::watch;

pub(super) use self::differences::{KeyDifference, KeyDifferences};
pub(super) use self::late_writes::{list_delayed_keys, share_delays};
pub(super) use self::loader::KeyLoader;
use self::replaced_versions::ReplacedVersions;
use crate::instance::store::redis::{KeyChange, KeyState, LateWrite};

/// A key keeps this many versions for repeated requests, and those that a request after the horizon can see.
const MIN_VERSION_COUNT: usize = 32;
/// What a version or an element needs beside its content.
const ELEMENT_BYTES: usize = 128;
/// A session's least recent keys beyond these are read like those of other sessions.
const MAX_SESSION_KEY_COUNT: usize = 4096;
/// More written keys, deleted ones included, need a new generation.
const MAX_KEY_COUNT: usize = 1 << 20;

/// The index of a store among the Redis stores, and one of its keys.
pub(super) type StoreKey = (usize, Key);
/// When production answered the request that wrote a version, and the version's sequence number.
type VersionOrder = (Timestamp, u64);
/// One version of each key, indexed by side.
type SideVersions = [HashMap<StoreKey, Rc<Version>>; 2];

/// What one execution has left in a key.
pub(super) struct Version {
    order: VersionOrder,
    /// When production received that request.
    request_start: Timestamp,
    state: KeyState,
    late_writes: Vec<LateWrite>,
    /// Whether a timer that the request had set caused the first of them, so that its delay is no poller's phase.
    has_exact_delay: bool,
    /// Of two versions with equal numbers, the later one was derived from the earlier one.
    lineage: u64,
    has_successor: Cell<bool>,
    /// Whether a repetition of its session wrote it, so that the log may lack other sessions' later writes.
    is_repeated: bool,
    byte_count: usize,
    /// The sequence number of the write since which it is not its key's last version.
    replaced_at: Cell<u64>,
}

/// A session's last version of a key.
#[derive(Clone)]
struct OwnVersion {
    version: Weak<Version>,
    /// Whether the other side has left another state.
    is_unequal: bool,
}

/// How one side used Redis in one execution.
#[derive(Default)]
pub(super) struct KeyActivity {
    /// It may also have other arguments of the commands.
    accessed_keys: Vec<StoreKey>,
    /// Those of them that it used before any timer after the response.
    prompt_keys: Vec<StoreKey>,
    changes: Vec<(usize, KeyChange)>,
    /// The time from the response to the first timer that was pending then, and that does not recur.
    single_timer_delay: Option<Duration>,
}

/// The last version of each key that a session has written.
#[derive(Clone, Default)]
pub(crate) struct SessionKeys(Rc<[HashMap<StoreKey, OwnVersion>; 2]>);

struct KeyVersions {
    /// The key's state before its first version.
    base: KeyState,
    /// Sorted by their order.
    versions: Vec<Rc<Version>>,
}

#[derive(Default)]
struct SideLog {
    keys: HashMap<StoreKey, KeyVersions>,
    /// These two have the key of every retained version.
    keys_by_sequence: BTreeMap<u64, StoreKey>,
    keys_by_order: BTreeMap<VersionOrder, StoreKey>,
    /// Those in `keys` that are not their key's last, and the removed ones that were a session's last.
    replaced_versions: ReplacedVersions,
    /// No request that has yet to be executed began before it.
    horizon: Timestamp,
}

/// The versions that one partition has written on one generation.
#[derive(Default)]
pub(super) struct KeyLog {
    sides: RefCell<[SideLog; 2]>,
    next_sequence: Cell<u64>,
    /// The requests that may still add versions, by when production answered them.
    writers: watch::Sender<BTreeSet<(Timestamp, CaptureId)>>,
}

/// Later requests can wait for a request's versions until it drops this.
pub(super) struct WriterGuard(Rc<KeyLog>, (Timestamp, CaptureId));

/// The version of each key for all executions of one request.
#[derive(Clone)]
pub(super) struct KeyView {
    log: Rc<KeyLog>,
    /// When production received the request.
    time: Timestamp,
    /// The first sequence number that is not visible. The first use of the view sets it.
    sequence_end: OnceCell<u64>,
    session: SessionKeys,
    /// Whether its request is being repeated without a verdict.
    pub is_repeated: bool,
    /// No other session's version of these is visible.
    private_keys: HashSet<StoreKey>,
    /// These keys lack the late writes from that time on. Any other has all writes of its version.
    write_deadlines: HashMap<StoreKey, Timestamp>,
    /// Both sides have these states, whatever their versions are.
    common_states: HashMap<StoreKey, KeyState>,
    /// The shared versions that its executions have seen, which the log may have removed since.
    pinned_versions: Rc<RefCell<SideVersions>>,
    /// The same for those of `session`.
    pinned_own_versions: Rc<RefCell<SideVersions>>,
}

impl KeyActivity {
    pub fn append(&mut self, later: Self) {
        self.accessed_keys.extend(later.accessed_keys);
        self.changes.extend(later.changes);
    }

    /// Returns only the changes that `is_selected` accepts. It also gets the index of their store.
    pub fn select_changes(&self, is_selected: impl Fn(usize, &KeyChange) -> bool) -> Self {
        let changes = self.changes.iter().filter(|(index, change)| is_selected(*index, change));
        let single_timer_delay = self.single_timer_delay;
        Self { changes: changes.cloned().collect(), single_timer_delay, ..Self::default() }
    }

    pub fn list_changes(&self) -> impl Iterator<Item = (StoreKey, &KeyChange)> {
        self.changes.iter().map(|(index, change)| ((*index, change.key.clone()), change))
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub fn has_changed_stream(&self) -> bool {
        let mut states = self.changes.iter().filter_map(|(_, change)| change.new_state.as_ref());
        states.any(|entry| matches!(entry.value, Value::Stream(_)))
    }

    pub fn has_access(&self) -> bool {
        !self.accessed_keys.is_empty()
    }

    /// Returns about how many bytes of memory the states of its changes hold.
    pub fn estimate_size(&self) -> usize {
        let changes = self.changes.iter().map(|(_, change)| change);
        changes.map(|it| estimate_new_size(it) + estimate_state_size(&it.old_state)).sum()
    }
}

fn estimate_state_size(state: &KeyState) -> usize {
    let contents = state.iter().flat_map(|entry| entry.value.list_contents());
    let sizes = contents.map(|(field, content)| field.map_or(0, <[u8]>::len) + content.len());
    sizes.fold(ELEMENT_BYTES, |total, size| total + size + ELEMENT_BYTES)
}

/// Returns the size of the states that `change` has left.
fn estimate_new_size(change: &KeyChange) -> usize {
    let states = change.late_writes.iter().map(|it| &it.earlier_state).chain([&change.new_state]);
    states.map(estimate_state_size).sum()
}

impl Version {
    /// Whether a session whose last version is `own` may see this one instead. A collection that was
    /// written without knowledge of `own` would lack the session's elements.
    fn supersedes(&self, own: &Self) -> bool {
        let is_scalar = self.state.as_ref().is_none_or(|it| matches!(it.value, Value::String(_)));
        self.order > own.order && (is_scalar || self.lineage == own.lineage)
    }
}

impl SideLog {
    fn add_version(&mut self, key: &StoreKey, old_state: &KeyState, version: Rc<Version>) {
        self.keys_by_sequence.insert(version.order.1, key.clone());
        self.keys_by_order.insert(version.order, key.clone());
        let create = || KeyVersions { base: old_state.clone(), versions: Vec::new() };
        let versions = &mut self.keys.entry(key.clone()).or_insert_with(create).versions;
        let sequence = version.order.1;
        let index = versions.partition_point(|other| other.order < version.order);
        versions.insert(index, version);
        if let Some(last_index) = versions.len().checked_sub(2) {
            self.replaced_versions.add_version(key, &versions[index.min(last_index)], sequence);
        }
        self.remove_old_versions(key);
        while let Some((key, version)) = self.replaced_versions.take_excess() {
            let versions = &mut self.keys.get_mut(&key).expect("no key is removed").versions;
            if let Ok(index) = versions.binary_search_by_key(&version.order, |it| it.order) {
                versions.remove(index);
                self.remove_from_indexes(&version);
            }
        }
    }

    fn remove_from_indexes(&mut self, version: &Version) {
        self.keys_by_sequence.remove(&version.order.1);
        self.keys_by_order.remove(&version.order);
    }

    /// Removes the versions that a later one hides from the horizon on.
    fn remove_old_versions(&mut self, key: &StoreKey) {
        let Some(KeyVersions { versions, .. }) = self.keys.get_mut(key) else { return };
        let hidden_count =
            versions.partition_point(|it| it.order.0 < self.horizon).saturating_sub(1);
        let removed_count = hidden_count.min(versions.len().saturating_sub(MIN_VERSION_COUNT));
        for version in Vec::from_iter(versions.drain(..removed_count)) {
            self.remove_from_indexes(&version);
            if Rc::weak_count(&version) == 0 {
                self.replaced_versions.remove_version(&version);
            }
        }
    }

    fn advance_horizon(&mut self, time: Timestamp) {
        let old_horizon = self.horizon;
        self.horizon = time.max(old_horizon);
        let passed = self.keys_by_order.range((old_horizon, 0)..(self.horizon, 0));
        for key in HashSet::from_iter(passed.map(|(_, key)| key.clone())) {
            self.remove_old_versions(&key);
        }
    }
}

impl KeyLog {
    /// Announces the request `id`, which production answered at `time`.
    pub fn register_writer(self: &Rc<Self>, time: Timestamp, id: CaptureId) -> WriterGuard {
        self.writers.send_modify(|writers| _ = writers.insert((time, id)));
        WriterGuard(self.clone(), (time, id))
    }

    /// Returns the view of a request of `session` that production received at `time`.
    pub fn create_view(self: &Rc<Self>, session: &SessionKeys, time: Timestamp) -> KeyView {
        KeyView {
            log: self.clone(),
            time,
            sequence_end: OnceCell::new(),
            session: session.clone(),
            is_repeated: false,
            private_keys: HashSet::default(),
            write_deadlines: HashMap::default(),
            common_states: HashMap::default(),
            pinned_versions: Rc::default(),
            pinned_own_versions: Rc::default(),
        }
    }

    /// Releases the versions that only requests which began before `time` can see.
    pub fn advance_horizon(&self, time: Timestamp) {
        self.sides.borrow_mut().iter_mut().for_each(|side| side.advance_horizon(time));
    }

    pub fn is_over_quota(&self) -> bool {
        self.sides.borrow().iter().any(|side| side.keys.len() > MAX_KEY_COUNT)
    }
}

impl Drop for WriterGuard {
    fn drop(&mut self) {
        self.0.writers.send_modify(|writers| _ = writers.remove(&self.1));
    }
}

impl KeyView {
    fn get_sequence_end(&self) -> u64 {
        *self.sequence_end.get_or_init(|| self.log.next_sequence.get())
    }

    /// Returns the last version of `key` that precedes this view, whichever session wrote it.
    fn find_shared_version(&self, side: Side, key: &StoreKey) -> Option<Rc<Version>> {
        let sides = self.log.sides.borrow();
        let versions = &sides[side as usize].keys.get(key)?.versions;
        let earlier = &versions[..versions.partition_point(|it| it.order.0 < self.time)];
        let retained = earlier.iter().rfind(|it| it.order.1 < self.get_sequence_end());
        let pinned = &self.pinned_versions.borrow()[side as usize];
        retained.into_iter().chain(pinned.get(key)).max_by_key(|it| it.order).cloned()
    }

    /// Keeps the versions that `side` has seen in an execution with `activity`, for the further executions.
    pub fn pin_versions(&self, side: Side, activity: &KeyActivity) {
        for key in &activity.accessed_keys {
            if let Some(version) = self.session.find_version(side, key) {
                self.pinned_own_versions.borrow_mut()[side as usize].insert(key.clone(), version);
            }
            if let Some(version) = self.find_shared_version(side, key) {
                self.pinned_versions.borrow_mut()[side as usize].insert(key.clone(), version);
            }
        }
    }

    /// Returns the size of the versions that it keeps, whether or not the log still has them.
    pub fn count_pinned_bytes(&self) -> usize {
        let [shared, own] =
            [&self.pinned_versions, &self.pinned_own_versions].map(|it| it.borrow());
        shared.iter().chain(own.iter()).flat_map(HashMap::values).map(|it| it.byte_count).sum()
    }

    /// Whether `side` has only read a key whose version in its session the log has released, and in which the sides
    /// differed. The execution with `activity` then lacks that difference.
    pub fn has_read_lost_version(&self, side: Side, activity: &KeyActivity) -> bool {
        let is_lost = |own: &OwnVersion| own.is_unequal && own.version.strong_count() == 0;
        activity.accessed_keys.iter().any(|key| {
            self.session.0[side as usize].get(key).is_some_and(is_lost)
                && !activity.changes.iter().any(|it| (it.0, &it.1.key) == (key.0, &key.1))
        })
    }

    /// Returns the visible version of `key`, or `None` if `side` has it as its services started with it.
    fn find_version(&self, side: Side, key: &StoreKey) -> Option<Rc<Version>> {
        let own = self.session.find_version(side, key);
        let shared = self.find_shared_version(side, key).filter(|shared| {
            !self.private_keys.contains(key)
                && own.as_ref().is_none_or(|own| shared.supersedes(own))
        });
        shared.or(own)
    }

    /// Returns `None` for a key that `side` has never written.
    fn find_state(&self, side: Side, key: &StoreKey) -> Option<KeyState> {
        if let Some(state) = self.common_states.get(key) {
            return Some(state.clone());
        }
        let base = self.log.sides.borrow()[side as usize].keys.get(key)?.base.clone();
        Some(self.find_version(side, key).map_or(base, |version| self.get_state(key, &version)))
    }

    /// Lists the keys whose version may not be their last one, and those that have got a version from
    /// `sequence_start` on.
    fn list_recent_keys(&self, side: Side, sequence_start: u64) -> Vec<StoreKey> {
        let log = &self.log.sides.borrow()[side as usize];
        let added = log.keys_by_sequence.range(sequence_start.min(self.get_sequence_end())..);
        let later = log.keys_by_order.range((self.time, 0)..).map(|(_, key)| key);
        let own = self.session.0[side as usize].keys().chain(&self.private_keys);
        let own = own.chain(self.write_deadlines.keys()).chain(self.common_states.keys());
        added.map(|(_, key)| key).chain(later).chain(own).cloned().collect()
    }

    fn is_last_version(&self, side: Side, key: &StoreKey, version: Option<&Rc<Version>>) -> bool {
        let log = &self.log.sides.borrow()[side as usize];
        let last = log.keys.get(key).and_then(|found| found.versions.last());
        last.map(|it| it.order) == version.map(|it| it.order)
    }

    /// Waits until the requests that precede this view have added their versions.
    pub async fn wait_for_writers(&self) {
        let mut writers = self.log.writers.subscribe();
        drop(writers.wait_for(|it| it.first().is_none_or(|first| first.0 >= self.time)).await);
    }

    /// Returns this view with the versions that earlier requests have added meanwhile.
    pub fn include_new_versions(&self) -> Self {
        let pinned_versions = Rc::new(RefCell::clone(&self.pinned_versions));
        Self { sequence_end: self.log.next_sequence.get().into(), pinned_versions, ..self.clone() }
    }

    /// Returns this view without other sessions' versions of those accessed keys that `is_selected`
    /// accepts. It gets their states, indexed by side.
    pub fn hide_shared_versions(
        &self,
        activities: &[KeyActivity; 2],
        is_selected: impl Fn([Option<KeyState>; 2]) -> bool,
    ) -> Self {
        let get_states = |key| [Side::Candidate, Side::Control].map(|it| self.find_state(it, key));
        let keys = activities.iter().flat_map(|activity| &activity.accessed_keys);
        let mut view = self.clone();
        view.private_keys.extend(keys.filter(|key| is_selected(get_states(key))).cloned());
        view
    }

    /// Returns both states of each key in `activities` that has another state in `other`.
    pub fn list_differences(
        &self,
        other: &Self,
        activities: &[KeyActivity; 2],
    ) -> Vec<[KeyState; 2]> {
        let sides = Side::ALL.iter().zip(activities);
        let keys =
            sides.flat_map(|(&side, it)| it.accessed_keys.iter().map(move |key| (side, key)));
        keys.filter_map(|(side, key)| {
            Some([self.find_state(side, key)?, other.find_state(side, key)?])
        })
        .filter(|[own, other]| own != other)
        .collect()
    }

    /// Returns when production answered the writer of the oldest version that the candidate has accessed in
    /// `activities`, and that `other` hides.
    pub fn find_hidden_write_time(
        &self,
        other: &Self,
        activities: &[KeyActivity; 2],
    ) -> Option<Timestamp> {
        let keys = activities[Side::Candidate as usize].accessed_keys.iter();
        let hidden = keys.filter(|key| other.private_keys.contains(key));
        hidden.filter_map(|key| Some(self.find_version(Side::Candidate, key)?.order.0)).min()
    }

    /// Adds the changes of an execution on this view to the log, and returns the session's keys after it.
    /// Production answered its request at `time`.
    pub fn add_changes(&self, activities: &[KeyActivity; 2], time: Timestamp) -> SessionKeys {
        let mut session = self.session.clone();
        let new_states = activities.each_ref().map(|activity| {
            let changes = activity.changes.iter();
            HashMap::from_iter(changes.map(|(index, it)| ((*index, it.key.clone()), &it.new_state)))
        });
        for (&side, activity) in Side::ALL.iter().zip(activities) {
            for (store_index, change) in &activity.changes {
                let KeyChange { key, old_state, new_state, late_writes } = change;
                let key = (*store_index, key.clone());
                let predecessor = self.find_version(side, &key);
                let sequence = self.log.next_sequence.replace(self.log.next_sequence.get() + 1);
                let version = Rc::new(Version {
                    order: (time, sequence),
                    request_start: self.time,
                    state: new_state.clone(),
                    late_writes: late_writes.clone(),
                    has_exact_delay: activity.has_exact_delay(late_writes),
                    lineage: predecessor
                        .filter(|predecessor| !predecessor.has_successor.replace(true))
                        .map_or(sequence, |predecessor| predecessor.lineage),
                    has_successor: Cell::new(false),
                    is_repeated: self.is_repeated,
                    byte_count: estimate_new_size(change),
                    replaced_at: Cell::default(),
                });
                let is_unequal = new_states.iter().any(|it| it.get(&key) != Some(&new_state));
                let versions = &mut Rc::make_mut(&mut session.0)[side as usize];
                versions.insert(
                    key.clone(),
                    OwnVersion { version: Rc::downgrade(&version), is_unequal },
                );
                self.log.sides.borrow_mut()[side as usize].add_version(&key, old_state, version);
            }
            session.remove_oldest_keys(side);
        }
        session
    }
}

impl SessionKeys {
    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().all(HashMap::is_empty)
    }

    /// Whether the session has written `key` on either side.
    pub(super) fn has_key(&self, key: &StoreKey) -> bool {
        self.0.iter().any(|versions| versions.contains_key(key))
    }

    fn find_version(&self, side: Side, key: &StoreKey) -> Option<Rc<Version>> {
        self.0[side as usize].get(key)?.version.upgrade()
    }

    fn remove_oldest_keys(&mut self, side: Side) {
        let keys = &self.0[side as usize];
        let Some(last_index) = keys.len().checked_sub(MAX_SESSION_KEY_COUNT + 1) else { return };
        let get_order = |own: &OwnVersion| own.version.upgrade().map(|version| version.order);
        let mut orders = Vec::from_iter(keys.values().map(get_order));
        let last_order = *orders.select_nth_unstable(last_index).1;
        Rc::make_mut(&mut self.0)[side as usize]
            .retain(|_, version| get_order(version) > last_order);
    }
}
