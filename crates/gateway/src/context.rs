//! The clock, the state and the outputs that all rounds share.

use std::collections::VecDeque;
use std::time::Instant;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardId};
use freshledger_verifier::TrustedManifest;
use freshledger_wire::Forwarded;
use freshledger_wire::schedule::Class;

use crate::downstream::Downstream;
use crate::upstream::Upstream;
use crate::{Output, RequestId, Statistics, UpstreamRequest};

pub(crate) struct Context {
    pub(crate) now: Instant,
    pub(crate) upstream: Upstream,
    pub(crate) downstream: Downstream,
    /// All outputs but the deliveries.
    pub(crate) outputs: VecDeque<Output>,
    pub(crate) statistics: Statistics,
    /// When the next flush is due.
    pub(crate) wake_at: Option<Instant>,
    last_round_id: u64,
}

impl Context {
    pub(crate) fn new(now: Instant, manifest: TrustedManifest) -> Self {
        Self {
            now,
            upstream: Upstream::new(now, manifest),
            downstream: Downstream::default(),
            outputs: VecDeque::new(),
            statistics: Statistics::default(),
            wake_at: None,
            last_round_id: 0,
        }
    }

    /// Returns whether `time` has come. If not, the gateway is flushed again by then.
    pub(crate) fn has_reached(&mut self, time: Instant) -> bool {
        if self.now < time {
            self.wake_at = Some(self.wake_at.map_or(time, |earlier| earlier.min(time)));
        }
        self.now >= time
    }

    pub(crate) fn begin_round(&mut self) -> u64 {
        self.statistics.round_count += 1;
        self.last_round_id += 1;
        self.last_round_id
    }

    pub(crate) fn send_request(
        &mut self,
        id: RequestId,
        class: Class,
        deadline: Instant,
        forwarded: Forwarded,
    ) {
        self.statistics.request_count += 1;
        self.outputs.push_back(Output::Request(UpstreamRequest { id, class, deadline, forwarded }));
    }

    /// Leaves `node`, which has sent an invalid response. Returns the refusal of its request.
    pub(crate) fn reject_response(&mut self, node: NodeId) -> Refusal {
        self.statistics.invalid_response_count += 1;
        self.outputs.push_back(Output::AvoidNode(node));
        Refusal::NotActive
    }

    pub(crate) fn get_shard_count(&self) -> u8 {
        self.upstream.manifest.shard_count
    }

    pub(crate) fn get_cell_index(&self, shard: ShardId) -> usize {
        self.upstream.cell_indexes[shard.index()]
    }
}

/// Returns whether a further round may succeed where a cell has answered `refusal`.
pub(crate) fn is_transient(refusal: &Refusal) -> bool {
    matches!(
        refusal,
        Refusal::NotActive | Refusal::Lagging | Refusal::NotRetained | Refusal::Storage(_)
    )
}
