//! The timeouts of blocking commands such as `BRPOP`. It does no I/O.
//!
//! A server keeps them on the wall clock, which a replay sets back, and notices them only in real time. The
//! client's own timeout is on the monotonic clock. So the worker ends each such wait on that clock.

use std::collections::HashMap;
use std::time::Duration;

use crate::monitor::is_option;

/// A server's clock may be this far behind the sandbox's, and has to be past the deadline.
const EXPIRY_MARGIN: Duration = Duration::from_millis(2);

/// Both clocks of a sandbox at one instant.
#[derive(Clone, Copy, Debug)]
pub struct ClockTimes {
    /// On the monotonic clock.
    pub monotonic: Duration,
    /// Since the Unix epoch.
    pub wall: Duration,
}

struct BlockedClient {
    timeout: Duration,
    wall_deadline: Duration,
    /// On the monotonic clock, once [`BlockedClients::find_next_deadline`] has seen it.
    due_at: Option<Duration>,
}

/// The clients whose last command had a timeout, by address. Some have had their reply.
#[derive(Default)]
pub struct BlockedClients(HashMap<String, BlockedClient>);

/// Returns the timeout of the command `name`, unless it is unlimited. `arguments` are quoted.
fn parse_timeout(name: &str, arguments: &[&str]) -> Option<Duration> {
    let (argument, unit) = match name {
        "blmove" | "blpop" | "brpop" | "brpoplpush" | "bzpopmax" | "bzpopmin" => {
            (arguments.last()?, 1.0)
        }
        "blmpop" | "bzmpop" => (arguments.first()?, 1.0),
        "xread" | "xreadgroup" => {
            let options = arguments.iter().take_while(|it| !is_option(it, "streams"));
            (options.skip_while(|it| !is_option(it, "block")).nth(1)?, 0.001)
        }
        _ => return None,
    };
    let seconds = argument.trim_matches('"').parse::<f64>().ok()? * unit;
    Duration::try_from_secs_f64(seconds).ok().filter(|timeout| !timeout.is_zero())
}

impl BlockedClients {
    /// Records that the client at `address` has sent the command `name` at `wall_time`.
    pub(crate) fn add_command(
        &mut self,
        address: &str,
        (name, arguments): (&str, &[&str]),
        wall_time: Duration,
    ) {
        self.0.remove(address);
        if let Some(timeout) = parse_timeout(name, arguments) {
            let wall_deadline = wall_time.saturating_add(timeout);
            self.0.insert(address.into(), BlockedClient { timeout, wall_deadline, due_at: None });
        }
    }

    /// Returns the earliest timeout, on the monotonic clock. Call it before the wall clock is set.
    pub fn find_next_deadline(&mut self, now: ClockTimes) -> Option<Duration> {
        let get_due_time = |client: &mut BlockedClient| {
            let remaining_time = client.wall_deadline.saturating_sub(now.wall).min(client.timeout);
            // The sandbox's clocks advance in whole milliseconds.
            let remaining_ms = remaining_time.as_millis().try_into().unwrap_or(u64::MAX);
            let delay = Duration::from_millis(remaining_ms).saturating_add(EXPIRY_MARGIN * 2);
            *client.due_at.get_or_insert(now.monotonic.saturating_add(delay))
        };
        self.0.values_mut().map(get_due_time).min()
    }

    /// Removes the clients whose timeouts have passed. Returns the addresses of those that the server would
    /// keep waiting, or `None` if no timeout has passed.
    pub fn take_due_clients(&mut self, now: ClockTimes) -> Option<Vec<String>> {
        let due = self.0.extract_if(|_, it| it.due_at.is_some_and(|time| time <= now.monotonic));
        let due = Some(Vec::from_iter(due)).filter(|clients| !clients.is_empty())?;
        let is_late = |client: &BlockedClient| now.wall < client.wall_deadline + EXPIRY_MARGIN;
        Some(due.into_iter().filter(|it| is_late(&it.1)).map(|it| it.0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_times(monotonic_ms: u64, wall_ms: u64) -> ClockTimes {
        let [monotonic, wall] = [monotonic_ms, wall_ms].map(Duration::from_millis);
        ClockTimes { monotonic, wall }
    }

    #[test]
    fn each_blocking_command_has_its_timeout() {
        for (name, arguments, expected_ms) in [
            ("brpop", "jobs 7 1.5", Some(1500)),
            ("brpop", "jobs 0", None),
            ("brpop", "jobs -1", None),
            ("blmpop", "2 1 jobs LEFT COUNT 9", Some(2000)),
            ("xread", "COUNT 1 BLOCK 250 STREAMS jobs $", Some(250)),
            ("xread", "STREAMS block 5", None),
            ("rpop", "jobs 5", None),
        ] {
            let timeout = parse_timeout(name, &Vec::from_iter(arguments.split(' ')));
            assert_eq!(timeout, expected_ms.map(Duration::from_millis), "{name} {arguments}");
        }
    }

    #[test]
    fn a_client_is_unblocked_only_if_the_wall_clock_has_gone_back() {
        for (wall_ms, expected_count) in [(105_004, 0), (101_000, 1)] {
            let mut clients = BlockedClients::default();
            clients.add_command("worker", ("brpop", &["jobs", "5"]), Duration::from_secs(100));
            let deadline = clients.find_next_deadline(build_times(2000, 101_000));
            assert_eq!(deadline, Some(Duration::from_millis(6004)));
            assert_eq!(clients.take_due_clients(build_times(6003, wall_ms)), None);
            let addresses = clients.take_due_clients(build_times(6004, wall_ms));
            assert_eq!(addresses.map(|it| it.len()), Some(expected_count));
        }
    }

    #[test]
    fn a_further_command_ends_a_clients_wait() {
        let mut clients = BlockedClients::default();
        clients.add_command("worker", ("brpop", &["jobs", "5"]), Duration::ZERO);
        clients.add_command("worker", ("brpop", &["jobs", "0"]), Duration::ZERO);
        assert_eq!(clients.find_next_deadline(build_times(0, 0)), None);
    }
}
