//! Checks that need no running cluster.

use std::os::unix::fs::PermissionsExt;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use shadowtee_config::{Config, DatabaseConfig};
use shadowtee_masking::{Key, Policy};
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use shadowtee_snapshot::Source;

use super::{Check, Outcome};
use crate::commands::snapshot::describe_follow_problems;

pub async fn check_sandbox() -> anyhow::Result<String> {
    Sandbox::create(SandboxSpec::default()).await?;
    Ok("the kernel supports it, and no canary was reachable from inside".into())
}

/// Creating a sandbox with a clock checks that a process in it reads that clock.
pub async fn check_virtual_clock(is_enabled: bool) -> anyhow::Result<String> {
    if !is_enabled {
        return Ok("replay.virtual_clock is false, so services see the real time".into());
    }
    Sandbox::create(SandboxSpec { clock_start: Some(UNIX_EPOCH), ..SandboxSpec::default() })
        .await?;
    Ok("a sandboxed process follows it".into())
}

pub fn check_cgroups() -> Check {
    match shadowtee_sandbox::prepare_cgroups() {
        Ok(_) => Check::new("memory limit", Outcome::Ok, "the kernel enforces it with a cgroup"),
        Err(reason) => Check::new(
            "memory limit",
            Outcome::Warning,
            format!(
                "{reason}. A worker that is started like this command only samples limits.memory_bytes, which a \
                 service can briefly exceed: give it a cgroup of its own, as shadowtee-worker@.service does"
            ),
        ),
    }
}

pub async fn check_setup(config: &Config) -> Vec<Check> {
    let policy_file = &config.masking.policy_file;
    let policy = Policy::load(policy_file).map(|_| policy_file.display().to_string());
    let mut checks = vec![
        Check::from_result("masking key", check_key(config)),
        Check::from_result("policy", policy.map_err(Into::into)),
        check_session_key(config),
        Check::from_result("services", check_services(config)),
    ];
    if let Some(database) = &config.database {
        let databases = database.list_servers().concat();
        for database in &databases {
            checks.push(Check::from_result("PostgreSQL", check_database(database).await));
        }
        for (name, store) in &database.redis_stores {
            checks.push(Check::from_result("Redis", check_redis(name, store).await));
        }
        if database.has_unnamed_database() {
            checks.push(check_follower(config, database).await);
        }
        checks.extend((!databases.is_empty()).then(check_fuse));
    }
    checks
}

fn check_key(config: &Config) -> anyhow::Result<String> {
    let path = &config.masking.key_file;
    Key::load(path)?;
    let is_private = path.metadata()?.permissions().mode() & 0o007 == 0;
    ensure!(is_private, "every user can access it: use `chmod o= {}`", path.display());
    Ok(path.display().to_string())
}

fn check_session_key(config: &Config) -> Check {
    match &config.capture.session_key {
        Some(key) => Check::new("sessions", Outcome::Ok, format!("keyed by {key:?}")),
        None => Check::new(
            "sessions",
            Outcome::Warning,
            "each request is a session of its own, so it may not see its predecessor's writes: set capture.session_key",
        ),
    }
}

fn check_services(config: &Config) -> anyhow::Result<String> {
    for (name, service) in &config.services {
        for path in service.mounts.iter().chain(&service.image) {
            ensure!(
                path.exists(),
                "[service.{name}] needs {}, which does not exist on this host",
                path.display()
            );
        }
    }
    Ok(format!("{} declared, and their mounts exist", config.services.len()))
}

async fn check_database(config: &DatabaseConfig) -> anyhow::Result<String> {
    let bin_directory = config.bin_directory.as_deref();
    if config.source_url.is_none() {
        let programs = shadowtee_database::find_programs(bin_directory, None)?;
        return Ok(format!(
            "release {} is installed; no source_url to check",
            programs.major_version
        ));
    }
    let client = Source::new(config)?.connect().await?;
    let query = "SELECT current_setting('server_version_num')::int / 10000";
    let row = client.query_one(query, &[]).await.context("cannot query production's database")?;
    let version = row.get::<_, i32>(0).unsigned_abs();
    let programs = shadowtee_database::find_programs(bin_directory, Some(version..=u32::MAX))?;
    Ok(format!(
        "production runs release {version}, and release {} is installed",
        programs.major_version
    ))
}

async fn check_redis(name: &str, config: &shadowtee_config::RedisConfig) -> anyhow::Result<String> {
    let program = shadowtee_redis::find_program(name, config)?;
    let source = match shadowtee_snapshot::RedisSource::new(name, config)?.connect().await? {
        Some(_) => "production is reachable",
        None => "it starts empty, without a source_url",
    };
    Ok(format!("`{name}` runs {}, and {source}", program.display()))
}

async fn check_follower(config: &Config, database: &DatabaseConfig) -> Check {
    let (outcome, detail) = match describe_follow_problems(config).await {
        Ok(None) => (Outcome::Ok, "production's changes can be followed".into()),
        Ok(Some(problems)) => (Outcome::Warning, problems),
        Err(_) if database.source_url.is_none() => (Outcome::Skipped, "no source_url".into()),
        Err(error) => (Outcome::Failed, format!("{error:#}")),
    };
    Check::new("change log", outcome, detail)
}

fn check_fuse() -> Check {
    match shadowtee_overlay::check_fuse() {
        Ok(()) => Check::new("overlays", Outcome::Ok, "/dev/fuse is accessible"),
        Err(error) => Check::new(
            "overlays",
            Outcome::Warning,
            format!(
                "{error}. Each sandbox gets a full copy of the snapshot unless the data directory is on \
                 XFS or Btrfs: give this user read and write access to /dev/fuse"
            ),
        ),
    }
}
