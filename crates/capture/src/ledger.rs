//! The reasons for which a request is not copied or not compared.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Defines an enum of reasons with stable names. Binary formats store a variant's index, so new
/// variants go at the end.
#[macro_export]
macro_rules! define_reasons {
    (
        $(#[$documentation:meta])*
        $name:ident { $(#[doc = $description:literal] $variant:ident = $text:literal,)* }
    ) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub enum $name {
            $(#[doc = $description] #[serde(rename = $text)] $variant,)*
        }

        impl $name {
            /// Every reason, ordered by discriminant.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// The name in reports and metrics.
            pub fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $text),* }
            }

            /// One sentence that explains the reason.
            pub fn description(self) -> &'static str {
                match self { $(Self::$variant => $description.trim_ascii_start()),* }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(self.as_str())
            }
        }
    };
}

define_reasons! {
    /// Why a copied request was not compared.
    DropReason {
        /// The tee's ring had no room.
        RingFull = "ring_full",
        /// A body exceeded `max_body_bytes`.
        BodyTooLarge = "body_too_large",
        /// The host was overloaded and shed the whole session.
        SessionShed = "session_shed",
        /// The exchange ended before it was complete.
        Aborted = "aborted",
        /// The tee panicked while copying.
        TeePanic = "tee_panic",
        /// The producer had no leased sequence number.
        NoLease = "no_lease",
        /// A body or header could not be decoded, so it could not be masked.
        Undecodable = "undecodable",
        /// A body exceeded a size, nesting or decompression limit of the masker.
        MaskingLimit = "masking_limit",
        /// The masking policy declares no route for the request.
        UndeclaredRoute = "undeclared_route",
        /// The agent's key or policy is not the active one.
        MaskingMismatch = "masking_mismatch",
        /// The agent's clock error exceeded its bound.
        ClockUnsynced = "clock_unsynced",
        /// The agent's queue for the shard was full, or the log lost the record's dictionary.
        LogUnavailable = "log_unavailable",
        /// The shard had no disk space.
        LogFull = "log_full",
        /// The capture reached the log after its timestamp had closed.
        Late = "late",
        /// The gateway's host, or its tee together with its agent, was lost.
        GatewayLost = "gateway_lost",
        /// Retention purged the capture before it was replayed.
        RetentionExpired = "retention_expired",
        /// The run exceeded `max_lag` and shed the whole session.
        ShadowLag = "shadow_lag",
        /// The session's earlier shadow writes could not be rebuilt.
        OverlayLost = "overlay_lost",
        /// The saved record could not be decoded or sent as an HTTP request.
        Unreplayable = "unreplayable",
        /// The exchange was large, and the agent had too many of those to mask or was restarted.
        MaskingBacklog = "masking_backlog",
        /// A gRPC, gRPC-Web or Connect call was still open after 30 seconds.
        StreamTooLong = "stream_too_long",
        /// The log lost the capture after it had acknowledged it, as by the restore of a backup.
        LogLost = "log_lost",
        /// The run replays only the sessions that mismatched in an earlier run, and this one did not.
        NotSelected = "not_selected",
    }
}

define_reasons! {
    /// Why a request was not eligible for copying. These are outside the ledger's equations.
    IneligibleReason {
        /// A route filter excluded the request.
        RouteFilter = "route_filter",
        /// The session was not sampled.
        Sampling = "sampling",
        /// The kill switch was on.
        KillSwitch = "kill_switch",
        /// The request upgraded to another protocol.
        Upgrade = "upgrade",
    }
}

impl DropReason {
    /// Whether the request was saved, so that the drop is in a run's ledger and not the cluster's.
    pub fn is_after_saving(self) -> bool {
        matches!(
            self,
            Self::RetentionExpired
                | Self::ShadowLag
                | Self::OverlayLost
                | Self::Unreplayable
                | Self::NotSelected
        )
    }
}

/// Counts of dropped requests by reason. A reason with a count of zero is absent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DropCounts(BTreeMap<DropReason, u64>);

impl DropCounts {
    /// Adds `count` drops with `reason`.
    pub fn add(&mut self, reason: DropReason, count: u64) {
        if count > 0 {
            *self.0.entry(reason).or_default() += count;
        }
    }

    /// Adds every count of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(reason, count)| self.add(reason, count));
    }

    /// Raises each count to that of `other`.
    pub fn raise(&mut self, other: &Self) {
        self.merge(&other.subtract(self));
    }

    /// Returns by how much each count exceeds that of `other`.
    pub fn subtract(&self, other: &Self) -> Self {
        let mut difference = Self::default();
        for (reason, count) in self.iter() {
            difference.add(reason, count.saturating_sub(other.get(reason)));
        }
        difference
    }

    /// Returns the count for `reason`.
    pub fn get(&self, reason: DropReason) -> u64 {
        self.0.get(&reason).copied().unwrap_or(0)
    }

    /// The sum over all reasons.
    pub fn total(&self) -> u64 {
        self.0.values().sum()
    }

    /// Iterates over the reasons that have a count.
    pub fn iter(&self) -> impl Iterator<Item = (DropReason, u64)> {
        self.0.iter().map(|(&reason, &count)| (reason, count))
    }
}
