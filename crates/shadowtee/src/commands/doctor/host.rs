//! Checks that need no running cluster.

use std::collections::BTreeSet;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};
use shadowtee_config::{Config, DatabaseConfig};
use shadowtee_database::Programs;
use shadowtee_masking::{Key, Policy};
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use shadowtee_snapshot::Source;
use shadowtee_state::StateError;

use super::{Check, Outcome};
use crate::commands::snapshot::check_followers;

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

/// The tracer needs both for the timers that signal a process or a descriptor.
pub fn check_virtual_timers() -> Check {
    let copy_descriptor = || {
        let process = pidfd_open(getpid(), PidfdFlags::empty())?;
        pidfd_getfd(&process, process.as_raw_fd(), PidfdGetfdFlags::empty())
    };
    let (outcome, detail) = if let Err(error) = copy_descriptor() {
        let fix = "use Linux 5.6 or newer, and allow the call in the container's seccomp profile";
        (
            Outcome::Failed,
            format!("pidfd_getfd failed ({error}), so a service cannot set a timerfd: {fix}"),
        )
    } else if !Path::new("/proc/self/timers").exists() {
        let detail = "/proc/self/timers does not exist, so a service's POSIX timers and timerfds do not \
                      follow virtual time: use a kernel with CONFIG_CHECKPOINT_RESTORE";
        (Outcome::Warning, detail.into())
    } else {
        (Outcome::Ok, "the kernel has pidfd_getfd and lists POSIX timers".into())
    };
    Check::new("virtual timers", outcome, detail)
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
    checks.extend(check_vm_generation(config));
    for (name, cluster) in &config.egress.kafka_clusters {
        checks.push(check_kafka(name, cluster).await);
    }
    if let Some(database) = &config.database {
        let databases = database.list_servers().concat();
        let mut tested_versions = BTreeSet::new();
        for database in &databases {
            let result = check_database(database).await;
            let programs = result.as_ref().ok().map(|(programs, _)| programs.clone());
            checks.push(Check::from_result("PostgreSQL", result.map(|(_, detail)| detail)));
            if let Some(programs) = programs.filter(|it| tested_versions.insert(it.major_version)) {
                checks.push(check_branches(&programs).await);
            }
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

/// Only a host that has some of a group's replicas can be restored without the others.
fn check_vm_generation(config: &Config) -> Option<Check> {
    let log_nodes = config.log_nodes.keys().map(|name| ("log", name));
    let nodes = log_nodes.chain(config.controllers.keys().map(|name| ("controller", name)));
    let (local_nodes, other_nodes): (Vec<_>, Vec<_>) =
        nodes.partition(|(role, name)| config.get_node_directory(role, name).exists());
    if local_nodes.is_empty() || other_nodes.is_empty() {
        return None;
    }
    Some(match shadowtee_replication::VmGeneration::open() {
        Ok(_) => Check::new("VM snapshots", Outcome::Ok, "the hypervisor reports each restore"),
        Err(error) => Check::new(
            "VM snapshots",
            Outcome::Warning,
            format!(
                "{error}; if this host is a virtual machine, make its VMClock device readable, or \
                 reboot it before it reconnects after a restore of its memory"
            ),
        ),
    })
}

fn check_key(config: &Config) -> anyhow::Result<String> {
    let path = &config.masking.key_file;
    Key::load(path)?;
    let is_private = path.metadata()?.permissions().mode() & 0o007 == 0;
    ensure!(is_private, "every user can access it: use `chmod o= {}`", path.display());
    Ok(path.display().to_string())
}

fn check_session_key(config: &Config) -> Check {
    match &config.capture.session_key[..] {
        keys @ [_, ..] => Check::new("sessions", Outcome::Ok, format!("keyed by {keys:?}")),
        [] => Check::new(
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

/// Returns the programs that run the snapshots of `config`.
async fn check_database(config: &DatabaseConfig) -> anyhow::Result<(Programs, String)> {
    let bin_directory = config.bin_directory.as_deref();
    if config.source_url.is_none() {
        let programs = shadowtee_database::find_programs(bin_directory, None)?;
        let detail =
            format!("release {} is installed; no source_url to check", programs.major_version);
        return Ok((programs, detail));
    }
    let client = Source::new(config)?.connect().await?;
    let query = "SELECT current_setting('server_version_num')::int / 10000";
    let row = client.query_one(query, &[]).await.context("cannot query production's database")?;
    let version = row.get::<_, i32>(0).unsigned_abs();
    let programs = shadowtee_database::find_programs(bin_directory, Some(version..=u32::MAX))?;
    let detail = format!(
        "production runs release {version}, and release {} is installed",
        programs.major_version
    );
    Ok((programs, detail))
}

async fn check_branches(programs: &Programs) -> Check {
    let run_self_test = async {
        let (sandbox, directory) =
            (Sandbox::create(SandboxSpec::default()).await?.0, tempfile::tempdir()?);
        // The server's user must reach its files.
        std::fs::set_permissions(directory.path(), PermissionsExt::from_mode(0o711))?;
        let path = directory.path().join("cluster");
        anyhow::Ok(shadowtee_state::check_branch_support(&sandbox, programs, &path).await?)
    };
    let version = programs.major_version;
    let (outcome, detail) = match run_self_test.await {
        Ok(()) => (Outcome::Ok, format!("release {version} passes the extension's self-test")),
        Err(error) if matches!(error.downcast_ref(), Some(StateError::Unsupported(_))) => (
            Outcome::Warning,
            format!(
                "{error}. Each executor gets a private database, which is slower: install a current minor \
                 release of PostgreSQL 14 to 18, and name it in database.bin_directory"
            ),
        ),
        Err(error) => {
            (Outcome::Warning, format!("cannot run the extension's self-test: {error:#}"))
        }
    };
    Check::new("branches", outcome, detail)
}

async fn check_kafka(name: &str, config: &shadowtee_config::KafkaConfig) -> Check {
    match shadowtee_snapshot::read_kafka_topics(name, config).await {
        Ok(topics) if topics.is_empty() => Check::new(
            "Kafka",
            Outcome::Warning,
            format!(
                "no topic of production is known, so a client may drop messages unseen: set egress.kafka.{name}.source_url or topics"
            ),
        ),
        result => {
            let detail = result.map(|topics| format!("`{name}` has {} topics", topics.len()));
            Check::from_result("Kafka", detail.map_err(Into::into))
        }
    }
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
    let (outcome, detail) = match check_followers(config).await.map(|check| check.problems) {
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
