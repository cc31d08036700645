//! One process of a service: its launch and its output.

use std::os::fd::AsFd;
use std::sync::Arc;

use shadowtee_config::ProcessConfig;
use tokio_util::task::AbortOnDropHandle;

use crate::error::{Result, SetupContext};
use crate::launch::Launch;
use crate::logs::LogBuffer;
use crate::namespace::Namespace;
use crate::readiness::ReadinessProbe;
use crate::{Process, ProcessSpec};

pub(crate) struct Program {
    namespace: Arc<Namespace>,
    config: ProcessConfig,
    pub(crate) launch: Launch,
}

/// One run of a [`Program`].
pub(crate) struct RunningProgram {
    pub(crate) process: Process,
    pub(crate) probe: ReadinessProbe,
    log_task: AbortOnDropHandle<()>,
}

impl Program {
    /// `service_spec` supplies what `config` has no key for.
    pub(crate) async fn prepare(
        namespace: Arc<Namespace>,
        service_spec: ProcessSpec,
        config: ProcessConfig,
    ) -> Result<Self> {
        let ProcessConfig { command, image, environment, working_directory, .. } = config.clone();
        let spec = ProcessSpec { command, image, environment, working_directory, ..service_spec };
        Ok(Self { launch: Launch::prepare(namespace.clone(), spec).await?, namespace, config })
    }

    /// Starts the process, with its output in `logs`.
    pub(crate) async fn spawn(&self, logs: &LogBuffer) -> Result<RunningProgram> {
        let mut process = self.launch.spawn(None).await?;
        let (logs, stdout, stderr) = (logs.clone(), process.take_stdout(), process.take_stderr());
        for pipe in stdout.iter().map(AsFd::as_fd).chain(stderr.iter().map(AsFd::as_fd)) {
            self.namespace.idle_monitor.watch_output(pipe).describe("watch an output pipe")?;
        }
        let probe = ReadinessProbe::new(&self.config);
        let output_probe = probe.clone();
        let log_task = tokio::spawn(async move {
            let inspect_line = |line: &str| output_probe.inspect_line(line);
            tokio::join!(
                logs.collect_output(stdout, inspect_line),
                logs.collect_output(stderr, inspect_line)
            );
        });
        Ok(RunningProgram { process, probe, log_task: AbortOnDropHandle::new(log_task) })
    }
}

impl RunningProgram {
    /// Kills the process if it still runs, and waits for the end of its output.
    pub(crate) async fn finish(&mut self) {
        let _ = self.process.kill().await;
        if !self.log_task.is_finished() {
            let _ = (&mut self.log_task).await;
        }
    }
}
