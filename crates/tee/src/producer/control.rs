//! The tee's background thread, which does everything that needs a system call or an allocation:
//! it connects to the agent, applies its configuration, watches the local kill switch and swap, writes
//! the counter file and evicts slow copies.

use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::{Duration, SystemTime};

use shadowtee_config::{CaptureConfig, SessionKey};
use xxhash_rust::xxh3::xxh3_64;

use super::admission::Rules;
use super::tee::Shared;
use crate::log_event::log_event;
use crate::{SWAP_REMEDY, TeeOptions, can_swap, handshake, read_monotonic_clock};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the file whose existence stops every tee of the agent at `agent_socket` from copying.
/// It works while the controller and the agent are down.
pub fn get_kill_switch_path(agent_socket: &Path) -> PathBuf {
    agent_socket.with_extension("disabled")
}

struct Control {
    options: TeeOptions,
    /// Whether the ring is locked in memory.
    is_locked: bool,
    /// Whether the ring could be swapped to disk at the last poll.
    is_swappable: bool,
    kill_switch_path: PathBuf,
    connection: Option<OwnedFd>,
    /// The kind of the last connection error that was logged.
    logged_error: Option<io::ErrorKind>,
    /// The hash of the last complete configuration, even if it was invalid.
    config_hash: u64,
    config: Option<CaptureConfig>,
}

/// Polls once, then on a thread that ends, and closes the connection, after `shared` is dropped.
pub(super) fn spawn_thread(
    shared: &Arc<Shared>,
    options: TeeOptions,
    is_locked: bool,
) -> io::Result<()> {
    let mut control = Control {
        kill_switch_path: get_kill_switch_path(&options.agent_socket),
        options,
        is_locked,
        is_swappable: false,
        connection: None,
        logged_error: None,
        config_hash: 0,
        config: None,
    };
    control.poll(shared);
    let shared = Arc::downgrade(shared);
    let run = move || {
        while shared.upgrade().map(|shared| control.poll(&shared)).is_some() {
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    std::thread::Builder::new().name("shadowtee-tee".into()).spawn(run).map(drop)
}

impl Control {
    fn poll(&mut self, shared: &Shared) {
        shared.open_copies.evict_copies(&shared.ring, read_monotonic_clock());
        let is_disabled = self.kill_switch_path.exists();
        if shared.is_disabled_locally.swap(is_disabled, Relaxed) != is_disabled {
            log_event!(warn, is_disabled, path = ?self.kill_switch_path, "local kill switch changed");
        }
        shared.write_counter_file(false);
        if self.connection.as_ref().is_none_or(handshake::is_closed) {
            self.connect(shared);
        }
        if let Err(error) = self.update_rules(shared) {
            log_event!(error, error, "ignored the agent's [capture] configuration");
        }
    }

    fn connect(&mut self, shared: &Shared) {
        let socket = &self.options.agent_socket;
        let result = handshake::connect(socket).and_then(|connection| {
            handshake::send_segment(&connection, &shared.ring.segment, &self.options.name)?;
            Ok(connection)
        });
        match &result {
            Ok(_) => log_event!(info, ?socket, "connected to the agent"),
            Err(error) if self.logged_error == Some(error.kind()) => {}
            Err(error) => log_event!(info, ?socket, %error, "waiting for the agent"),
        }
        self.logged_error = result.as_ref().err().map(io::Error::kind);
        self.connection = result.ok();
    }

    fn update_rules(&mut self, shared: &Shared) -> Result<(), String> {
        let (now, is_swappable) = (SystemTime::now(), !self.is_locked && can_swap());
        if std::mem::replace(&mut self.is_swappable, is_swappable) != is_swappable {
            // The configuration is applied again.
            self.config_hash = 0;
        }
        if let Some(json) = self.read_new_config(shared) {
            let config: CaptureConfig =
                serde_json::from_slice(&json).map_err(|error| error.to_string())?;
            let is_blocked = self.is_swappable && !config.allow_swap;
            shared.ring.segment.header().is_blocked_by_swap.store(is_blocked.into(), Relaxed);
            if is_blocked {
                shared.rules.store(None);
                return Err(format!("the ring could be swapped to disk; {SWAP_REMEDY}"));
            }
            if config.session_key.iter().any(SessionKey::is_cookie) {
                shared.rotations.get_or_init(Default::default);
            }
            shared.rules.store(Some(Arc::new(Rules::compile(&config, now)?)));
            shared.ring.segment.header().applied_config_hash.store(self.config_hash, Release);
            self.config = Some(config);
        } else if let (Some(config), Some(rules)) = (&self.config, shared.rules.load_full())
            && config.get_sample_ratio(now) != rules.sample_ratio
        {
            shared.rules.store(Some(Arc::new(Rules::compile(config, now)?)));
        }
        Ok(())
    }

    /// Returns the agent's configuration if it has changed and is completely written.
    fn read_new_config(&mut self, shared: &Shared) -> Option<Vec<u8>> {
        let settings = &shared.ring.segment.header().settings;
        let hash =
            Some(settings.config_hash.load(Acquire)).filter(|&hash| hash != self.config_hash)?;
        let bytes = settings.config.get(..settings.config_length.load(Relaxed) as usize)?;
        let json: Vec<u8> = bytes.iter().map(|byte| byte.load(Relaxed)).collect();
        (xxh3_64(&json) == hash).then(|| {
            self.config_hash = hash;
            json
        })
    }
}
