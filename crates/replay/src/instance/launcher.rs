//! Creates the sandbox of one side, and serves its interceptor.

use std::cell::OnceCell;
use std::rc::Rc;

use shadowtee_capture::Timestamp;
use shadowtee_cluster::NamedService;
use shadowtee_config::ServiceConfig;
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use shadowtee_state::StateServer;
use shadowtee_verdict::Side;
use tokio_util::task::AbortOnDropHandle;

use super::recorder::EffectRecorder;
use crate::ReplayError;
use crate::context::{RunContext, to_system_time};
use crate::error::format_error_chain;

/// What is needed to create a sandbox for one side.
pub(super) struct Launcher<'a> {
    pub context: &'a Rc<RunContext>,
    pub recorder: Rc<EffectRecorder>,
    pub side: Side,
    pub service: &'a NamedService,
    /// What the sandbox's clock shows at first.
    pub start_time: Timestamp,
    /// The servers of an executor's PostgreSQL stores.
    pub state_servers: &'a [StateServer],
}

/// A sandbox whose calls are being answered.
pub(super) struct ServedSandbox {
    _task: AbortOnDropHandle<()>,
    /// Set when a part of the sandbox has failed.
    pub failure: Rc<OnceCell<String>>,
    pub sandbox: Rc<Sandbox>,
}

impl<'a> Launcher<'a> {
    pub fn new(context: &'a Rc<RunContext>, side: Side, start_time: Timestamp) -> Self {
        let recorder = Rc::new(EffectRecorder::new(context.clone(), side));
        Self {
            context,
            recorder,
            side,
            service: context.get_service(side),
            start_time,
            state_servers: &[],
        }
    }

    /// Returns the service's configuration, with the keys that sign replayed tokens.
    pub fn build_service_config(&self) -> ServiceConfig {
        let mut config = self.service.config.clone();
        let mut additions = ServiceConfig::default();
        self.context.signer.configure_service(&mut additions);
        additions.environment.insert(shadowtee_capture::SANDBOX_VARIABLE.into(), "1".into());
        config.iter_environments_mut().for_each(|it| it.extend(additions.environment.clone()));
        config
    }

    pub async fn create_sandbox(
        &self,
        has_virtual_timers: bool,
    ) -> Result<ServedSandbox, ReplayError> {
        let run = &self.context.run.spec;
        let mut spec = SandboxSpec {
            has_virtual_timers,
            service: Some(self.service.config.clone()),
            clock_start: run.replay.virtual_clock.then(|| to_system_time(self.start_time)),
            ..self.context.build_sandbox_spec()
        };
        spec.egress.stubs.splice(..0, self.context.signer.build_stubs());
        let (sandbox, mut events) =
            Sandbox::create(spec).await.map_err(|error| self.to_startup_error(&error))?;
        let (sandbox, failure) = (Rc::new(sandbox), Rc::<OnceCell<String>>::default());
        let (recorder, monitored_sandbox, cause) =
            (self.recorder.clone(), sandbox.clone(), failure.clone());
        let task = self.context.spawn(async move {
            let handle_events = async {
                while let Some(event) = events.receive().await {
                    recorder.handle_event(event);
                }
            };
            _ = cause.set(tokio::select! {
                error = monitored_sandbox.wait_for_failure() => error.to_string(),
                () = handle_events => "the interceptor has ended".into(),
            });
            Ok(())
        });
        Ok(ServedSandbox { _task: AbortOnDropHandle::new(task), failure, sandbox })
    }

    pub fn to_startup_error(&self, error: &dyn std::error::Error) -> ReplayError {
        let mut cause = format_error_chain(error);
        if let Some(call) = self.recorder.describe_unanswered_call() {
            cause = format!(
                "its call `{call}` has no recording under the run's masking policy (list the route in \
                 capture.context_free_routes, then restart one production instance and start a new run); {cause}"
            );
        }
        ReplayError::Startup {
            side: self.side,
            service: self.service.name.clone(),
            cause: self.context.scrub_output(self.side, &cause),
        }
    }
}
