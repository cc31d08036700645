//! Finds out whether one tee of this agent sees all of the cluster's inbound requests. Only such a
//! tee can continue a session whose cookie rotates: see `journal/cookie-rotation.md`.

use std::collections::BTreeSet;

use shadowtee_capture::ProducerId;
use shadowtee_cluster::{ControllerClient, HEARTBEAT_INTERVAL};
use shadowtee_config::Config;
use shadowtee_tee::TeeReader;
use tokio::sync::watch;

/// The main thread's end.
pub(crate) struct GatewayTracker {
    recorder_names: BTreeSet<String>,
    declares_several_gateways: bool,
    /// `None` unless the session key is a cookie.
    own_gateways: watch::Sender<Option<Vec<ProducerId>>>,
    /// `None` until the controller has answered.
    has_other_gateways: watch::Receiver<Option<bool>>,
}

/// The control thread's end.
pub(crate) struct GatewayReporter {
    own_gateways: watch::Receiver<Option<Vec<ProducerId>>>,
    has_other_gateways: watch::Sender<Option<bool>>,
}

impl GatewayTracker {
    pub fn new(config: &Config) -> (Self, GatewayReporter) {
        let (own_sender, own_receiver) = watch::channel(None);
        let (other_sender, other_receiver) = watch::channel(None);
        let names = config.recorders.keys().filter(|name| !config.gateways.contains_key(*name));
        let tracker = Self {
            recorder_names: names.cloned().collect(),
            declares_several_gateways: config.gateways.len() > 1,
            own_gateways: own_sender,
            has_other_gateways: other_receiver,
        };
        (tracker, GatewayReporter { own_gateways: own_receiver, has_other_gateways: other_sender })
    }

    /// Reports which of `tees` may be gateways, and tells each whether it is the only one. Call it
    /// while the session key is a cookie.
    pub fn update_tees<'t>(&self, tees: impl Iterator<Item = &'t TeeReader>) {
        let gateways: Vec<_> = tees.filter(|tee| self.may_be_gateway(tee)).collect();
        if let Some(has_others) = *self.has_other_gateways.borrow() {
            let is_sole = gateways.len() == 1 && !has_others && !self.declares_several_gateways;
            gateways.iter().for_each(|tee| tee.set_sole_gateway(is_sole));
        }
        let producers = Some(gateways.iter().map(|tee| tee.producer()).collect());
        if *self.own_gateways.borrow() != producers {
            self.own_gateways.send_replace(producers);
        }
    }

    fn may_be_gateway(&self, tee: &TeeReader) -> bool {
        let counters = tee.read_counters();
        let has_only_calls =
            tee.is_outbound_only() || (counters.inbound.copied == 0 && counters.calls.copied > 0);
        !(tee.is_finished() || has_only_calls || self.recorder_names.contains(tee.name()))
    }
}

impl GatewayReporter {
    /// Runs until the tracker is dropped. While the controller is down, its last answer stands.
    pub async fn report_gateways(mut self, controller: &ControllerClient) {
        loop {
            let gateways = self.own_gateways.borrow_and_update().clone();
            if let Some(gateways) = gateways
                && let Ok(has_others) = controller.report_gateways(gateways).await
            {
                self.has_other_gateways.send_replace(Some(has_others));
            }
            let change = tokio::time::timeout(HEARTBEAT_INTERVAL, self.own_gateways.changed());
            if let Ok(Err(_)) = change.await {
                return;
            }
        }
    }
}
