//! The packets and frames of a run, by their purpose.

use std::ops::Range;
use std::time::Duration;

use freshledger_replica::consensus::TrafficKind;
use serde::{Serialize, Serializer};

use crate::{Counter, Plan, Recording};

/// Rates in one second for the whole deployment, without the scale.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct TrafficSummary {
    /// Packets between members of a cell that have data, and those that have none.
    pub peer_packets: [u64; 2],
    /// The same between gateways and cells.
    pub upstream_packets: [u64; 2],
    /// Packets of clients' connections.
    pub client_packets: u64,
    /// Certification rounds.
    pub rounds: u64,
    /// The frames between members and their kB, by [`TrafficKind`], from the warmup to the run's end.
    #[serde(serialize_with = "serialize_by_kind")]
    pub peer_frames: [[u64; 2]; TrafficKind::ALL.len()],
}

fn serialize_by_kind<S: Serializer>(rates: &[[u64; 2]], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(TrafficKind::ALL.iter().map(|(_, label)| label).zip(rates))
}

impl TrafficSummary {
    pub(crate) fn new(plan: &Plan, recording: &Recording, period: &Range<Duration>) -> Self {
        let divide = |count: u64, time: Duration| (count as f64 / time.as_secs_f64()) as u64;
        let get_rate =
            |counter| divide(recording.sum_counter(counter, period), period.end - period.start);
        let peer_packets = [Counter::PeerPackets, Counter::EmptyPeerPackets].map(get_rate);
        let upstream_packets =
            [Counter::UpstreamPackets, Counter::EmptyUpstreamPackets].map(get_rate);
        let node_packets: u64 = peer_packets.iter().chain(&upstream_packets).sum();
        let duration = recording.get_duration().saturating_sub(plan.config.warmup);
        Self {
            peer_packets,
            upstream_packets,
            client_packets: (get_rate(Counter::Packets) - node_packets)
                * u64::from(plan.config.scale),
            rounds: get_rate(Counter::Rounds),
            peer_frames: (recording.peer_traffic)
                .map(|it| [it.frame_count, it.byte_count / 1_000].map(|it| divide(it, duration))),
        }
    }
}
