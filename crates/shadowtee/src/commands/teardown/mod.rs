//! `shadowtee teardown`

mod entries;

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use serde_json::json;
use shadowtee_cluster::ControllerClient;
use shadowtee_config::{Config, DatabaseConfig};
use shadowtee_database::SnapshotStore;
use shadowtee_log::{LogClient, SpanStore, StoreUse};
use shadowtee_logging::{print_diagnostic, print_status};
use shadowtee_rpc::{Role, Transport};

use self::entries::{SUBDIRECTORIES, remove_own_entries};
use super::calibrate::list_abandoned_directories;
use super::doctor::find_listening_address;
use super::options::ConfigOption;
use super::output::{print_json, print_table};
use super::snapshot::format_node_name;

/// Log nodes and controllers that do not answer within this time are taken to be stopped.
const LOG_TIMEOUT: Duration = Duration::from_secs(4);

/// Removes this host's captures, verdicts, snapshots, overlays and replication slot, and lists what it removed.
///
/// Stop the nodes first, and run it on each host. The configuration, key and credentials stay.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shadowtee teardown\n  shadowtee teardown --yes")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// Removes the data. Without it, the command only lists it.
    #[arg(long)]
    yes: bool,
    /// Also removes the whole log's objects from [storage.object_store]. Never pass it for a data
    /// directory from which the log has moved.
    #[arg(long)]
    object_store: bool,
    /// Prints the list as JSON.
    #[arg(long)]
    json: bool,
}

/// Keeps `teardown` from running until the returned lock is dropped. Every node with data holds one.
pub fn lock_data_directory(config: &Config) -> anyhow::Result<File> {
    let directory = open_directory(&config.cluster.data_directory)?;
    directory.lock_shared()?;
    Ok(directory)
}

fn open_directory(path: &Path) -> anyhow::Result<File> {
    std::fs::create_dir_all(path)
        .and_then(|()| File::open(path))
        .with_context(|| format!("cannot open cluster.data_directory, {}", path.display()))
}

/// Returns the names of the followers' replication slots that production has. With `removes`, it drops
/// them, also on the servers that `source_url` named earlier.
async fn find_slots(config: &Config, removes: bool) -> anyhow::Result<Vec<String>> {
    let (store, mut names) = (SnapshotStore::new(config), Vec::new());
    let section = &config.database.clone().unwrap_or_default();
    if store.has_served() && is_continued_elsewhere(config, &store).await {
        print_diagnostic!(
            "Production's replication slots are left alone, because a snapshot node on another host \
             has taken them over. `teardown` on that host drops them. If that host is lost, use \
             pg_drop_replication_slot."
        );
        return Ok(names);
    }
    for database in shadowtee_snapshot::list_source_servers(section).iter().flatten() {
        let store = store.for_database(database.name.as_deref());
        if store.may_have_slot() {
            if removes {
                check_other_nodes(config, &store, database).await?;
            }
            names.extend(find_slot(&store, database, removes).await?);
        }
    }
    if removes {
        let result = shadowtee_snapshot::drop_former_slots(section, &store).await;
        result.context("nothing is removed from this host")?;
    }
    Ok(names)
}

/// Fails if production has the slot of `database`, and the controller knows of a running snapshot node that may take it over.
async fn check_other_nodes(
    config: &Config,
    store: &SnapshotStore,
    database: &DatabaseConfig,
) -> anyhow::Result<()> {
    let addresses = config.controllers.values().map(|node| node.address.as_str());
    let transport = Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref());
    let (Ok(transport), Some(_)) = (transport, find_listening_address(addresses).await) else {
        return Ok(());
    };
    let controller = ControllerClient::new(config, &transport);
    let Ok(Ok(status)) = tokio::time::timeout(LOG_TIMEOUT, controller.get_status()).await else {
        return Ok(());
    };
    let (own_name, slot_name) =
        (format_node_name(&config.cluster.data_directory)?, store.read_slot_name(database)?);
    if let Some(name) = status.snapshot_nodes.iter().find(|name| **name != own_name)
        && let Ok(true) = shadowtee_snapshot::has_slot(database, &slot_name).await
    {
        bail!(
            "nothing is removed, because the snapshot node {name} needs the replication slot \
             {slot_name}: wait until it has taken over, or stop it"
        );
    }
    Ok(())
}

/// Whether production's slots or the log nodes show that another host has written the change log since this one.
async fn is_continued_elsewhere(config: &Config, store: &SnapshotStore) -> bool {
    let servers = config.database.iter().flat_map(shadowtee_snapshot::list_source_servers);
    // The slot of an idle database can stay where it was.
    for database in servers.flatten() {
        let store = store.for_database(database.name.as_deref());
        if let Ok(true) = shadowtee_snapshot::is_slot_taken_over(&database, &store).await {
            return true;
        }
    }
    let addresses = config.log_nodes.values().map(|node| node.address.as_str());
    let transport = Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref());
    let (Ok(transport), Some(_)) = (transport, find_listening_address(addresses).await) else {
        return false;
    };
    let log = LogClient::new(&transport, config);
    let result = tokio::time::timeout(LOG_TIMEOUT, store.is_continued_elsewhere(&log)).await;
    matches!(result, Ok(Ok(true)))
}

async fn find_slot(
    store: &SnapshotStore,
    database: &DatabaseConfig,
    removes: bool,
) -> anyhow::Result<Option<String>> {
    let name = &store.read_slot_name(database)?;
    let find = async {
        let exists = shadowtee_snapshot::has_slot(database, name).await?;
        if removes {
            shadowtee_snapshot::drop_slot(database, name).await?;
        }
        anyhow::Ok(exists.then(|| name.clone()))
    };
    find.await.with_context(|| {
        format!(
            "nothing is removed, because production may still have the replication slot {name}. If \
             production is gone, delete .slot* and .follower* in cluster.data_directory/snapshots first"
        )
    })
}

/// Returns the URL and size of each shard's objects in `[storage.object_store]`. With
/// `arguments.yes` and `arguments.object_store`, it deletes them.
async fn find_objects(
    config: &Config,
    arguments: &Arguments,
) -> anyhow::Result<Vec<(String, u64)>> {
    let Some(store_config) = &config.storage.object_store else { return Ok(Vec::new()) };
    let directories = config.log_nodes.keys().map(|name| config.get_node_directory("log", name));
    let directories: Vec<_> = directories.filter(|directory| directory.exists()).collect();
    if directories.is_empty() {
        return Ok(Vec::new());
    }
    let mut store_use = StoreUse::default();
    directories.iter().try_for_each(|directory| store_use.add_node(directory))?;
    // The configuration of a drained host may not list the nodes that have taken over.
    let mut names = config.log_nodes.keys().chain(&store_use.member_names);
    let has_remote_node = names.any(|name| !config.get_node_directory("log", name).exists());
    // This directory is locked, so a node that listens has moved away from it.
    let addresses = config.log_nodes.values().map(|node| node.address.as_str());
    if !arguments.object_store
        && (has_remote_node || find_listening_address(addresses).await.is_some())
    {
        print_diagnostic!(
            "The object store is left alone, because log nodes on other hosts use it. To remove the \
             whole log, pass --object-store on a host that still has its data."
        );
        return Ok(Vec::new());
    }
    let (store, mut items) = (SpanStore::connect(store_config)?, Vec::new());
    let mut prefixes = BTreeSet::new();
    for log_prefix in &store_use.log_prefixes {
        prefixes.extend(store.list_shard_prefixes(log_prefix).await?);
    }
    for prefix in prefixes {
        let shard_store = store.with_prefix(&prefix);
        let path = Path::new(&store_config.bucket).join(&store_config.prefix).join(prefix);
        items.push((format!("s3://{}", path.display()), shard_store.get_stored_bytes().await?));
        if arguments.yes && arguments.object_store {
            shard_store.delete_all_objects().await?;
        }
    }
    Ok(items)
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.config.load()?;
    let data_directory = &config.cluster.data_directory;
    let lock = open_directory(data_directory)?;
    ensure!(
        !arguments.config.config.canonicalize()?.starts_with(data_directory.canonicalize()?),
        "cluster.data_directory, {}, contains the configuration, so it may hold files that are not \
         shadowtee's: remove the nodes' directories by hand",
        data_directory.display()
    );
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("nodes are using {}: stop them first", data_directory.display())
        }
        result => result?,
    }
    let mut items = Vec::new();
    for name in find_slots(&config, arguments.yes).await? {
        items.push(("production's replication slot", name, ByteSize(0)));
    }
    let objects = find_objects(&config, &arguments).await.context(
        "nothing is removed from this host, because [storage.object_store] may still have captures. \
         If the store is gone, delete that section first",
    )?;
    // A stopped log's directory equals its copies, so nothing proves that no copy needs the objects.
    if !arguments.object_store && !objects.is_empty() {
        let reason = "the log has objects in [storage.object_store], and still needs them if it has \
                      moved from cluster.data_directory. Pass --object-store to delete them. To keep \
                      them, use a configuration without that section";
        ensure!(!arguments.yes, "nothing is removed, because {reason}");
        print_diagnostic!("--yes alone removes nothing, because {reason}.");
    }
    items.extend(
        objects
            .into_iter()
            .map(|(url, size)| ("tiered captures and snapshots", url, ByteSize(size))),
    );
    for (name, content) in SUBDIRECTORIES {
        let directory = data_directory.join(name);
        if directory.is_dir() {
            let size = remove_own_entries(&config, name, arguments.yes)
                .with_context(|| format!("cannot remove {}", directory.display()))?;
            items.extend(size.map(|size| (content, directory.display().to_string(), size)));
        }
    }
    for directory in list_abandoned_directories() {
        let size = ByteSize(shadowtee_overlay::get_directory_size(&directory)?);
        if arguments.yes {
            std::fs::remove_dir_all(&directory)
                .with_context(|| format!("cannot remove {}", directory.display()))?;
        }
        items.push((
            "unmasked files of a killed experiment",
            directory.display().to_string(),
            size,
        ));
    }
    if arguments.json {
        let items: Vec<_> = items.iter().map(|(content, path, size)| json!({ "content": content, "path": path, "bytes": size.0 })).collect();
        print_json(&json!({ "removed": arguments.yes, "items": items }))?;
    } else if items.is_empty() {
        print_status!("There is nothing to remove.");
    } else {
        let title = if arguments.yes { "Removed" } else { "With --yes, this removes" };
        print_table(
            [title, "Path", "Size"],
            items.into_iter().map(|(content, path, size)| [content.into(), path, size.to_string()]),
        )?;
    }
    Ok(ExitCode::SUCCESS)
}
