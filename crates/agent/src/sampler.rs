//! Takes the agent's role toward a host's tees, and yields their exchanges unmasked.
//!
//! It commits its position where an agent does, so an agent can later serve the same tees.

use std::io;
use std::path::{Path, PathBuf};

use shadowtee_capture::{DropReason, RawCapture, RawOrigin};
use shadowtee_config::CaptureConfig;
use shadowtee_tee::{AgentRegion, CounterFile, TeeListener, TeeReader};

use crate::encoder::EncodeError;
use crate::outbox::Outbox;
use crate::report::Accounts;

/// How many more requests a tee may copy if the sampler is killed.
const LEASE_SIZE: u64 = 4096;

struct SampledTee {
    outbox: Outbox<AgentRegion, Accounts>,
    reader: TeeReader,
}

/// Samples the tees of one agent socket. They stop copying when it is dropped.
pub struct TeeSampler {
    socket: PathBuf,
    config: CaptureConfig,
    shard_count: usize,
    listener: TeeListener,
    tees: Vec<SampledTee>,
}

impl TeeSampler {
    /// Listens at `socket`. Fails with `AddrInUse` while an agent does.
    pub fn bind(socket: &Path, config: &CaptureConfig, shard_count: u16) -> io::Result<Self> {
        let listener = TeeListener::bind(socket)?;
        let (config, shard_count) = (config.clone(), shard_count.into());
        Ok(Self { socket: socket.into(), config, shard_count, listener, tees: Vec::new() })
    }

    /// Counts the tees that are copying for this sampler.
    pub fn count_tees(&self) -> usize {
        self.tees.iter().filter(|tee| tee.reader.is_configured()).count()
    }

    /// Returns the exchanges that the tees have completed since the last call.
    pub fn read_captures(&mut self) -> io::Result<Vec<RawCapture>> {
        while let Some(mut reader) = self.listener.accept()? {
            let outbox = Outbox::<_, Accounts>::open(reader.map_agent_region()?, self.shard_count)
                .map_err(|error| io::Error::other(error.to_string()))?;
            reader.seek(outbox.state.cursor);
            reader.set_config(&self.config);
            self.tees.push(SampledTee { outbox, reader });
        }
        let mut captures = Vec::new();
        for SampledTee { outbox, reader } in &mut self.tees {
            while let Some(capture) = reader.read_next() {
                // The agent that serves the tee next has to account for the copy.
                let is_inbound = matches!(capture.origin, RawOrigin::Inbound { .. });
                let error = EncodeError { reason: DropReason::Late, route: None };
                outbox.state.count_drop(is_inbound, error);
                // Only the key gives a session's ID, so its gap cannot name it.
                if is_inbound && outbox.state.known_timeline.is_some() {
                    let Accounts { routing, untraced_drop_counts, .. } = &mut outbox.state;
                    for shard in routing.table.shards() {
                        *untraced_drop_counts.entry(shard.0.into()).or_default() += 1;
                    }
                }
                captures.push(capture);
            }
            outbox.state.cursor = reader.cursor();
            outbox.commit();
            reader.release(reader.cursor());
            let counters = reader.read_counters().inbound;
            let leased_count =
                counters.copied.saturating_sub(counters.dropped.get(DropReason::NoLease));
            reader.set_lease_limit(leased_count + LEASE_SIZE);
        }
        Ok(captures)
    }
}

impl Drop for TeeSampler {
    fn drop(&mut self) {
        let disabled = CaptureConfig { enabled: false, ..self.config.clone() };
        for SampledTee { outbox, reader } in &mut self.tees {
            reader.set_config(&disabled);
            // No log has to account for a tee that ran only for the sample.
            if reader.poll_exit() && outbox.state.known_timeline.is_none() {
                CounterFile::remove(&self.socket, reader.producer());
            }
        }
    }
}
