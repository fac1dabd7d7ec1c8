//! What nodes tell clients and operators about slow members. No safety rule depends on it.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// The percentage of its clients that should avoid each listed member. Other members have none.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AvoidedShares(pub Vec<(NodeId, u8)>);

impl AvoidedShares {
    /// The share of a member that no client should use.
    pub const PERCENT_MAX: u8 = 100;

    /// In a greeting, the share of a member that is down.
    pub const DOWN: u8 = u8::MAX;

    /// Returns the largest share that is listed for `member`.
    pub fn get_percent(&self, member: NodeId) -> u8 {
        let entries = self.0.iter().filter(|(node, _)| *node == member);
        entries.map(|(_, percent)| *percent).max().unwrap_or(0)
    }

    /// Counts the members that are down.
    pub fn count_down(&self) -> usize {
        self.0.iter().filter(|(_, percent)| *percent == Self::DOWN).count()
    }
}

/// A delay that members compare. If several are too long, the first one explains the later ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlowCause {
    /// Its timers and its clients' requests wait for a CPU.
    Cpu,
    /// Its WAL records wait for their sync.
    DiskSync,
    /// Its proofs wait for disk reads.
    DiskRead,
    /// Its host retransmits TCP segments.
    PacketLoss,
    /// Its peers' pings return late.
    RoundTrip,
}

impl SlowCause {
    /// All causes, in the order of their declaration.
    pub const ALL: [Self; 5] =
        [Self::Cpu, Self::DiskSync, Self::DiskRead, Self::PacketLoss, Self::RoundTrip];

    /// Returns the name that status and metrics use.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Cpu => "cpu",
            Self::DiskSync => "disk_sync",
            Self::DiskRead => "disk_read",
            Self::PacketLoss => "packet_loss",
            Self::RoundTrip => "round_trip",
        }
    }
}

/// A member that is, or recently was, far slower than the others of its cell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowMember {
    /// The member.
    pub node: NodeId,
    /// The delay by which it was last an outlier.
    pub cause: SlowCause,
    /// The present value of that delay.
    pub delay_ms: u64,
    /// The share of its clients that avoid it.
    pub avoided_percent: u8,
}
