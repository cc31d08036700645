//! `shadowtee apply`

use std::process::ExitCode;
use std::time::SystemTime;

use serde_json::json;
use shadowtee_cluster::{
    ActivePolicy, ControllerClient, ControllerError, Settings, SettingsChange, VersionedSettings,
};
use shadowtee_config::Config;
use shadowtee_logging::{print_diagnostic, print_status};
use shadowtee_masking::{Key, Masker, Policy};

use super::options::{Admin, ConfigOption};
use super::output::print_json;

/// Activates the masking policy and the [capture] section on every node, without a restart.
///
/// A changed key or policy is refused while a run needs the old one. After such a change, create a
/// new snapshot and start a new run.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee apply
  shadowtee apply --sample-ratio 0.05
  shadowtee apply --disable")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// Changes only the share of sessions to copy, and ends a ramp. Needs no key.
    #[arg(long, value_name = "RATIO", value_parser = parse_ratio)]
    sample_ratio: Option<f64>,
    /// Changes only the kill switch: stops all copying, until --enable. Needs no key.
    #[arg(long)]
    disable: bool,
    /// Changes only the kill switch: resumes copying. Needs no key.
    #[arg(long, conflicts_with = "disable")]
    enable: bool,
    /// Prints the result as JSON.
    #[arg(long)]
    json: bool,
}

fn parse_ratio(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|ratio| (0.0..=1.0).contains(ratio))
        .ok_or("expected a number from 0 to 1")
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Admin { config, controller, .. } = Admin::connect(&arguments.config)?;
    let Arguments { sample_ratio, disable, enable, .. } = arguments;
    let enabled = (disable || enable).then_some(enable);
    if enable && let Some(active) = controller.get_settings().await? {
        let is_copied = |route: &&_| !active.capture.exclude_routes.contains(route);
        if let Some(route) = config.capture.exclude_routes.iter().find(is_copied) {
            anyhow::bail!(
                "capture.exclude_routes has {route:?}, which the active settings lack: run \
                 `shadowtee apply` before --enable"
            );
        }
    }
    let change = match (enabled, sample_ratio) {
        (None, None) => build_replacement(&config, &controller, load_settings(&config)?).await?,
        _ => SettingsChange::Adjust { enabled, sample_ratio },
    };
    let VersionedSettings { version, settings, .. } = controller.change_settings(change).await?;
    let Settings { policy: ActivePolicy { fingerprint, .. }, capture } = settings;
    if arguments.json {
        print_json(&json!({ "version": version, "fingerprint": fingerprint, "capture": capture }))?;
    } else {
        let ratio = capture.get_sample_ratio(SystemTime::now());
        let percentage = if capture.enabled { ratio * 100.0 } else { 0.0 };
        print_status!(
            "Settings version {version} is active: fingerprint {fingerprint}, copying {percentage:.2}% of sessions."
        );
        if !capture.enabled {
            print_status!("The kill switch stays on until `shadowtee apply --enable`.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns the change that activates `settings`, which are those of `config`.
pub async fn build_replacement(
    config: &Config,
    controller: &ControllerClient,
    settings: Settings,
) -> Result<SettingsChange, ControllerError> {
    let settings = preserve_live_run(config, controller, settings).await?;
    check_run_keys(config, controller).await?;
    Ok(SettingsChange::Replace(Box::new(settings)))
}

/// Whether `policy` was applied with another key than `key`.
pub fn has_other_key(policy: &ActivePolicy, key: &Key) -> bool {
    Policy::parse_stored(&policy.text)
        .is_ok_and(|stored| Masker::new(key, &stored).fingerprint() != policy.fingerprint)
}

/// Fails if the key of `config` would replace the one that a running run needs. A worker has one key.
async fn check_run_keys(
    config: &Config,
    controller: &ControllerClient,
) -> Result<(), ControllerError> {
    let key = Key::load(&config.masking.key_file)
        .map_err(|error| ControllerError::Refused(error.to_string()))?;
    let runs = controller.list_runs().await?;
    // The controller itself refuses any change under a run without an end.
    let mut runs = runs.iter().filter(|run| run.is_running() && run.end.is_some());
    if let Some(run) = runs.find(|run| has_other_key(&run.policy, &key)) {
        return Err(ControllerError::Refused(format!(
            "masking.key_file is not the key of run {0}, which is still running: use `shadowtee run \
             stop {0} --wait` or `shadowtee run stop {0} --cancel`, and apply again",
            run.id
        )));
    }
    Ok(())
}

/// Reads the key and the policy that `config` names.
pub fn load_settings(config: &Config) -> anyhow::Result<Settings> {
    let policy = Policy::load(&config.masking.policy_file)?;
    let fingerprint = Masker::new(&Key::load(&config.masking.key_file)?, &policy).fingerprint();
    Ok(Settings {
        policy: ActivePolicy { text: policy.text().into(), fingerprint },
        capture: config.capture.clone(),
    })
}

/// Returns `settings` with the policy of a live run that an earlier release started with the same
/// key and rules. The fingerprint covers the algorithm's version, and no run can span its change.
async fn preserve_live_run(
    config: &Config,
    controller: &ControllerClient,
    settings: Settings,
) -> Result<Settings, ControllerError> {
    let has_earlier_version = |policy: &ActivePolicy| {
        let stored = Policy::parse_stored(&policy.text).ok()?;
        let key = Key::load(&config.masking.key_file).ok()?;
        Some(
            stored.is_earlier_version_of(&Policy::parse_stored(&settings.policy.text).ok()?)
                && Masker::new(&key, &stored).fingerprint() == policy.fingerprint,
        )
    };
    let mut runs = controller.list_runs().await?.into_iter();
    let live_run = runs.find(|run| run.is_running() && run.end.is_none());
    let Some(run) = live_run.filter(|run| has_earlier_version(&run.policy) == Some(true)) else {
        return Ok(settings);
    };
    print_diagnostic!(
        "Run {0} keeps the snapshots of an earlier release, which masked less. To replace them, use \
         `shadowtee run stop {0} --wait` and `shadowtee apply`.",
        run.id
    );
    Ok(Settings { policy: run.policy, ..settings })
}
