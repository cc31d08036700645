//! Copies the clusters of all followers at one timestamp.

use std::collections::BTreeMap;

use futures::future::{join_all, try_join_all};
use shadowtee_capture::Timestamp;
use shadowtee_database::{ChangeLogDescription, PartialSnapshot, Programs};

use super::backup::Backup;
use super::{Follower, follow_during, list_streams};
use crate::SnapshotBuilder;
use crate::build::UnfollowedStores;
use crate::error::{Result, SnapshotError};

/// A copy of one follower's cluster.
pub(crate) struct ClusterCopy {
    pub(crate) partial: PartialSnapshot,
    pub(crate) programs: Programs,
    pub(crate) settings: BTreeMap<String, String>,
    /// By the configured name of each followed database.
    pub(crate) change_logs: BTreeMap<Option<String>, ChangeLogDescription>,
}

/// Runs `future`, and fails if one of `followers` diverges meanwhile.
async fn try_during<T>(
    followers: &mut [&mut Follower],
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (result, output) = follow_during(followers, Box::pin(future)).await;
    result.and(output)
}

/// Applies what each database has committed so far. No stream is cancelled by another's error.
async fn catch_up(followers: &mut [&mut Follower]) -> Result<()> {
    let streams = list_streams(followers).into_iter();
    join_all(streams.map(|stream| Box::pin(stream.catch_up()))).await.into_iter().collect()
}

/// Catches up, copies the clusters of `followers`, and fixes the state of the other stores of `builder`. The
/// followers keep following for all but a moment, and continue their logs in the new generation's segments.
pub(crate) async fn copy_clusters(
    builder: &SnapshotBuilder,
    followers: &mut [&mut Follower],
) -> Result<(Timestamp, Vec<ClusterCopy>, UnfollowedStores)> {
    let mut backups = Vec::new();
    for follower in followers.iter_mut() {
        let result =
            Backup::connect(&follower.target).await.map_err(SnapshotError::from_connection);
        backups.push(follower.streams[0].record_divergence(result)?);
    }
    // A copy would otherwise have to replay the WAL of a backlog.
    catch_up(followers).await?;
    let copies = backups.iter().map(|backup| backup.copy_data(builder.store.clone()));
    let partials = try_during(followers, try_join_all(copies)).await?;

    let names = Vec::from_iter(list_streams(followers).iter().map(|it| it.get_name()));
    let stores = try_during(followers, builder.read_unfollowed_stores(&names)).await?;
    let reads = list_streams(followers).into_iter().map(|it| it.restart_schema_check());
    let reads = join_all(Vec::from_iter(reads));
    let definitions = try_during(followers, async { Ok(reads.await) }).await?;
    let checks = list_streams(followers).into_iter().zip(definitions);
    let checks = checks.map(|(stream, definitions)| Box::pin(stream.check_cut(definitions)));
    join_all(checks).await.into_iter().collect::<Result<()>>()?;

    catch_up(followers).await?;
    list_streams(followers).into_iter().try_for_each(|stream| stream.check_contents())?;
    let descriptions =
        try_join_all(list_streams(followers).into_iter().map(|it| it.describe_log())).await?;
    // Read after the last commit was applied, so a request that starts later has no write here.
    let timestamp = builder.read_clock().await?;
    let ends = try_join_all(backups.iter().map(Backup::stop)).await?;
    list_streams(followers).into_iter().try_for_each(|stream| stream.start_segment(timestamp))?;

    let copies = backups.into_iter().zip(partials).zip(ends);
    let copies = copies.map(|((backup, partial), end)| backup.copy_wal(partial, end));
    let partials = try_during(followers, try_join_all(copies)).await?;
    let mut change_logs = names.into_iter().zip(descriptions);
    let copies = followers.iter().zip(partials).map(|(follower, partial)| ClusterCopy {
        partial,
        programs: follower.target.programs.clone(),
        settings: follower.streams[0].get_settings(),
        change_logs: change_logs.by_ref().take(follower.streams.len()).collect(),
    });
    Ok((timestamp, copies.collect(), stores))
}
