//! The results of a cell's recent probes.

use std::time::{Duration, Instant};

use freshledger_protocol::NodeId;

use super::tuning::{PROBE_INTERVAL, PROBE_MARGIN_MIN};

#[derive(Clone, Copy)]
pub(super) struct Probe {
    pub(super) node: NodeId,
    pub(super) id: u64,
    pub(super) latency: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Probes {
    /// The requests since the last pair.
    pub(super) request_count: u64,
    /// When that count began.
    pub(super) counted_since: Option<Instant>,
    /// With its send time. The second probe went to the spare.
    pub(super) last_pair: Option<(Instant, [Probe; 2])>,
    /// The consecutive pairs in which the spare was faster.
    pub(super) win_count: u32,
}

impl Probes {
    pub(super) fn record_answer(&mut self, id: u64, latency: Duration) {
        let probes = self.last_pair.iter_mut().flat_map(|(_, probes)| probes);
        probes.filter(|probe| probe.id == id).for_each(|probe| probe.latency = Some(latency));
    }

    pub(super) fn has_spare_won(&self, nodes: [NodeId; 2]) -> bool {
        let Some((_, [first, spare])) = self.last_pair else { return false };
        let first_latency = first.latency.unwrap_or(PROBE_INTERVAL);
        [first.node, spare.node] == nodes
            && spare.latency.is_some_and(|it| first_latency > it + PROBE_MARGIN_MIN.max(it / 4))
    }
}
