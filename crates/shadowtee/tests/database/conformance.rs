//! The contract of `Store`, checked against a real server.

use std::path::PathBuf;

use shadowtee_database::MigrationEffect;
use shadowtee_replay::{KeyChange, RedisImage, RedisStore, Store, StoreImage};
use shadowtee_sandbox::Sandbox;
use tempfile::TempDir;

use crate::fixture::*;

/// A service's connection to a store that maps names to values. The snapshot maps `old` to `first`.
pub trait StoreClient: Sized {
    async fn create_sandbox() -> Sandbox;
    async fn connect(sandbox: &Sandbox) -> Self;
    /// Returns the entries as `NAME=VALUE`, sorted and separated by spaces.
    async fn list_entries(&mut self) -> String;
    async fn set_value(&mut self, name: &str, value: &str);
    async fn delete_entry(&mut self, name: &str);
    async fn begin_transaction(&mut self);
    async fn end_transaction(&mut self, is_committed: bool);
}

struct RunningCopy<C> {
    store: RedisStore,
    client: C,
    _sandbox: Sandbox,
}

fn allocate_directory(parent: &TempDir) -> PathBuf {
    parent.path().join(rand::random::<u64>().to_string())
}

async fn start_copy<C: StoreClient>(image: &RedisImage, parent: &TempDir) -> RunningCopy<C> {
    let sandbox = C::create_sandbox().await;
    let store = image.start_copy(&sandbox, &allocate_directory(parent)).await.unwrap();
    RunningCopy { store, client: C::connect(&sandbox).await, _sandbox: sandbox }
}

/// Returns the debug form of the effects since the last call, or `None` if there is none.
async fn read_effects(store: &dyn Store) -> Option<String> {
    let effects = store.read_commits().await.unwrap().effects;
    (!effects.is_empty()).then(|| format!("{effects:?}"))
}

/// Restores the keys that have changed since the baseline, as an executor does, and returns those changes.
pub async fn undo_writes(store: &RedisStore) -> Vec<KeyChange> {
    let changes = store.take_changes().unwrap();
    let states = changes.iter().map(|change| (change.key.clone(), change.old_state.clone()));
    store.set_states(states.collect()).await.unwrap();
    changes
}

pub async fn check_conformance<C: StoreClient>(image: &RedisImage) {
    let directory = TempDir::with_prefix("shadowtee-conformance-").unwrap();
    let (mut copy, mut other) =
        tokio::join!(start_copy::<C>(image, &directory), start_copy::<C>(image, &directory));
    check_undo(&mut copy).await;
    check_idleness(&mut copy).await;
    // It also shows that the other copy's writes were private.
    check_reporting(&mut other).await;
    other.store.update_statistics().await.unwrap();
    assert!(!other.store.is_over_quota());
    check_migration::<C>(image, &directory).await;
}

async fn check_reporting(RunningCopy { store, client, .. }: &mut RunningCopy<impl StoreClient>) {
    assert_eq!(client.list_entries().await, "old=first");
    assert_eq!(read_effects(store).await, None, "a read is no effect");
    client.set_value("kept", "second").await;
    let effects = read_effects(store).await.unwrap();
    assert!(effects.contains("kept") && effects.contains("second"), "{effects}");
    assert_eq!(read_effects(store).await, None, "a write is reported once");
    client.begin_transaction().await;
    client.set_value("aborted", "third").await;
    client.end_transaction(false).await;
    assert_eq!(read_effects(store).await, None, "an aborted write is no effect");
}

async fn check_undo(RunningCopy { store, client, .. }: &mut RunningCopy<impl StoreClient>) {
    client.set_value("kept", "second").await;
    assert_eq!(store.set_baseline().await.unwrap().effects.len(), 1);
    assert_eq!(read_effects(store).await, None);
    for _ in 0..2 {
        client.set_value("new", "fourth").await;
        client.set_value("kept", "fifth").await;
        assert_contains(&read_effects(store).await.unwrap(), "fifth");
        client.set_value("kept", "sixth").await;
        client.delete_entry("old").await;
        assert_contains(&read_effects(store).await.unwrap(), "sixth");
        let changes = undo_writes(store).await;
        let set_states = async |get_state: fn(&KeyChange) -> _| {
            let states = changes.iter().map(|change| (change.key.clone(), get_state(change)));
            store.set_states(states.collect()).await.unwrap();
        };
        set_states(|change| change.new_state.clone()).await;
        assert_eq!(client.list_entries().await, "kept=sixth new=fourth");
        set_states(|change| change.old_state.clone()).await;
        assert_eq!(client.list_entries().await, "kept=second old=first");
        assert_eq!(read_effects(store).await, None, "an undo and a redo are no effects");
    }
}

async fn check_idleness(RunningCopy { store, client, .. }: &mut RunningCopy<impl StoreClient>) {
    assert!(store.is_idle().await.unwrap());
    client.begin_transaction().await;
    client.set_value("late", "seventh").await;
    assert!(!store.is_idle().await.unwrap());
    assert_eq!(read_effects(store).await, None);
    client.end_transaction(true).await;
    assert!(store.is_idle().await.unwrap());
    assert_contains(&read_effects(store).await.unwrap(), "seventh");
}

async fn check_migration<C: StoreClient>(image: &RedisImage, directory: &TempDir) {
    let sandbox = C::create_sandbox().await;
    let migration = image.start_migration(&sandbox, &allocate_directory(directory)).await.unwrap();
    C::connect(&sandbox).await.set_value("old", "migrated").await;
    let migrated_image = migration.freeze().await.unwrap();
    let effects = migrated_image.migration_effects();
    assert!(matches!(effects, [MigrationEffect::DataChange { row_count: 1, .. }]), "{effects:?}");
    assert_eq!(image.migration_effects(), []);
    let migrated_image = (&*migrated_image as &dyn std::any::Any).downcast_ref().unwrap();
    let RunningCopy { store, mut client, _sandbox } =
        start_copy::<C>(migrated_image, directory).await;
    store.set_baseline().await.unwrap();
    client.delete_entry("old").await;
    read_effects(&store).await.unwrap();
    undo_writes(&store).await;
    assert_eq!(client.list_entries().await, "old=migrated");
}
