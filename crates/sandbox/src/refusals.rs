//! Turns the kernel's cumulative counters into refusals by destination.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use shadowtee_config::Endpoint;
use shadowtee_interceptor::format_packet_destination;

/// Attempts that the kernel refused. They carry nothing that names a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KernelRefusal {
    /// `HOST:PORT` for TCP, `HOST:PORT/udp` for UDP, or [`Self::UNRECORDED_DESTINATION`].
    pub destination: String,
    /// The number of connection attempts or datagrams.
    pub count: u64,
}

impl KernelRefusal {
    /// Stands for every destination after the first 4,096.
    pub const UNRECORDED_DESTINATION: &str = "(destination not recorded)";
}

/// Packet counts since the namespace was created. The key's flag is true for UDP.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct RefusalCounters {
    pub(crate) by_destination: BTreeMap<(SocketAddr, bool), u64>,
    pub(crate) unrecorded_count: u64,
}

impl RefusalCounters {
    pub(crate) fn subtract(
        &self,
        previous: &Self,
        get_endpoint: impl Fn(SocketAddr) -> Endpoint,
    ) -> Vec<KernelRefusal> {
        let mut refusals = Vec::new();
        for (key @ &(address, is_udp), total_count) in &self.by_destination {
            let count = total_count.saturating_sub(*previous.by_destination.get(key).unwrap_or(&0));
            if count > 0 {
                let destination = format_packet_destination(&get_endpoint(address), is_udp);
                refusals.push(KernelRefusal { destination, count });
            }
        }
        if let count @ 1.. = self.unrecorded_count.saturating_sub(previous.unrecorded_count) {
            let destination = KernelRefusal::UNRECORDED_DESTINATION.into();
            refusals.push(KernelRefusal { destination, count });
        }
        refusals
    }
}
