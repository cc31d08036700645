//! One filter configuration: its direction, its tee and its counters in Envoy's stats.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use bytesize::ByteSize;
use serde::Deserialize;
use shadowtee_capture::{DropReason, IneligibleReason};
use shadowtee_config::{DEFAULT_RING_BYTES, RING_BYTES_RANGE};
use shadowtee_tee::{CopyOutcome, Direction, Tee, TeeOptions};

use crate::abi::EnvoyConfig;

/// One tee per agent for the life of the process, so that listeners share a ring, and replacing a
/// listener loses nothing.
static TEES: Mutex<BTreeMap<PathBuf, Tee>> = Mutex::new(BTreeMap::new());

/// The JSON in `filter_config`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    agent_socket: PathBuf,
    name: Option<String>,
    ring_bytes: Option<ByteSize>,
}

pub struct FilterConfig {
    pub direction: Direction,
    /// Absent if the ring could not be allocated.
    pub tee: Option<Tee>,
    counter_ids: Vec<(CopyOutcome, usize)>,
}

impl FilterConfig {
    /// Fails only for an invalid `filter_name` or `filter_config`.
    pub fn new(envoy: &EnvoyConfig, filter_name: &str, json: &[u8]) -> Result<Self, String> {
        let direction = match filter_name {
            "inbound" => Direction::Inbound,
            "outbound" => Direction::Outbound,
            _ => {
                return Err(format!("filter_name is {filter_name:?}, not `inbound` or `outbound`"));
            }
        };
        let options: Options =
            serde_json::from_slice(json).map_err(|error| format!("filter_config: {error}"))?;
        let ring_bytes = options.ring_bytes.map_or(DEFAULT_RING_BYTES, |size| size.as_u64());
        if !RING_BYTES_RANGE.contains(&ring_bytes) {
            return Err(format!(
                "filter_config: ring_bytes is {ring_bytes}, outside {RING_BYTES_RANGE:?}"
            ));
        }
        let name = options.name.unwrap_or_else(|| "envoy".into());
        let tee = get_tee(TeeOptions { name, agent_socket: options.agent_socket, ring_bytes });
        Ok(Self { direction, tee, counter_ids: define_counters(envoy, filter_name) })
    }

    pub fn get_counter_id(&self, outcome: CopyOutcome) -> Option<usize> {
        self.counter_ids.iter().find(|counter| counter.0 == outcome).map(|counter| counter.1)
    }
}

fn get_tee(options: TeeOptions) -> Option<Tee> {
    let mut tees = TEES.lock().unwrap_or_else(PoisonError::into_inner);
    let agent_socket = options.agent_socket.clone();
    if !tees.contains_key(&agent_socket) {
        let result = Tee::start(options);
        let tee =
            result.inspect_err(|error| tracing::error!(%error, "no tee; requests are not copied"));
        tees.insert(agent_socket.clone(), tee.ok()?);
    }
    tees.get(&agent_socket).cloned()
}

/// The process exits without dropping `TEES`.
pub extern "C" fn record_exit() {
    TEES.lock().unwrap_or_else(PoisonError::into_inner).values().for_each(Tee::record_exit);
}

fn define_counters(envoy: &EnvoyConfig, filter_name: &str) -> Vec<(CopyOutcome, usize)> {
    let dropped = DropReason::ALL.iter().copied().map(CopyOutcome::Dropped);
    let ineligible = IneligibleReason::ALL.iter().copied().map(CopyOutcome::Ineligible);
    let define = |outcome| {
        let suffix = match outcome {
            CopyOutcome::Published => "published".into(),
            CopyOutcome::Dropped(reason) => format!("dropped.{reason}"),
            CopyOutcome::Ineligible(reason) => format!("ineligible.{reason}"),
        };
        Some((outcome, envoy.define_counter(&format!("shadowtee.{filter_name}.{suffix}"))?))
    };
    [CopyOutcome::Published]
        .into_iter()
        .chain(dropped)
        .chain(ineligible)
        .filter_map(define)
        .collect()
}
