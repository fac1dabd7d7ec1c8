//! Bounds the time by which a check must judge expiries. It uses the true readings of the nodes'
//! clocks, and none of the times in a certificate.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Certificate, NodeId, Nonce, ShardId, UnixTime};

use super::{Observer, Timestamp};

/// The times of one check.
#[derive(Debug, Clone, Copy)]
pub(crate) struct CheckTimes {
    pub(super) started_at: Timestamp,
    /// The client's clock or one signer's of each certificate had reached this time.
    pub(super) earliest: UnixTime,
    /// No clock has passed this time during the check.
    pub(super) latest: UnixTime,
}

#[derive(Default)]
pub(super) struct WallClocks {
    /// Each node's readings in order, each with the last step at which it was read.
    readings: BTreeMap<NodeId, Vec<(Timestamp, UnixTime)>>,
    nonce_processes: BTreeMap<[u8; 32], u64>,
    /// By client process and nonce, a time that one of any three signers of each answer had reached.
    signer_times: BTreeMap<(u64, Timestamp), UnixTime>,
}

impl WallClocks {
    pub(super) fn record_nonce(&mut self, process_id: u64, nonce: Nonce) {
        self.nonce_processes.insert(nonce.0, process_id);
    }

    pub(super) fn record_certificate(
        &mut self,
        nonce: Nonce,
        sent_at: Timestamp,
        certificate: &Certificate,
        shard: ShardId,
    ) {
        let signatures = certificate.signatures.iter().filter(|it| it.shard_mask.contains(shard));
        let mut times =
            Vec::from_iter(signatures.filter_map(|it| self.iter_readings(it.node, sent_at).min()));
        times.sort_unstable();
        let time = times.get(QUORUM - 1).copied().unwrap_or_default();
        let lowest =
            self.signer_times.entry((self.nonce_processes[&nonce.0], sent_at)).or_insert(time);
        *lowest = time.min(*lowest);
    }

    fn iter_readings(&self, node: NodeId, start: Timestamp) -> impl Iterator<Item = UnixTime> {
        let readings = self.readings[&node].iter().rev();
        readings.take_while(move |(read_at, _)| *read_at >= start).map(|(_, time)| *time)
    }

    /// Returns the lowest time that any node can have signed at or after `instant`, for a nonce of a
    /// check that began at `started_at`.
    pub(super) fn find_lowest_time(&self, started_at: Timestamp, instant: Timestamp) -> UnixTime {
        let times = self.readings.iter().flat_map(|(node, readings)| {
            // A node reads its clock at the start of the event that contains `instant`.
            let previous = readings.iter().rfind(|(read_at, _)| *read_at < instant);
            self.iter_readings(*node, previous.map_or(started_at, |it| it.0.max(started_at)))
        });
        times.min().unwrap_or_default()
    }
}

impl Observer {
    pub(crate) fn record_clock_reading(&mut self, node: NodeId, time: UnixTime) {
        let readings = self.wall_clocks.readings.entry(node).or_default();
        readings.pop_if(|(_, previous)| *previous == time);
        readings.push((self.now, time));
    }

    /// Returns the times of a check that ends now, and during which its client's clock read `client_times`.
    pub(crate) fn compute_check_times(
        &self,
        process_id: u64,
        started_at: Timestamp,
        client_times: RangeInclusive<UnixTime>,
    ) -> CheckTimes {
        let clocks = &self.wall_clocks;
        let nonces =
            clocks.signer_times.range((process_id, started_at)..(process_id, Timestamp::NEVER));
        let signer_time = nonces.map(|(_, time)| *time).min().unwrap_or_default();
        let readings =
            clocks.readings.keys().flat_map(|node| clocks.iter_readings(*node, started_at));
        CheckTimes {
            started_at,
            earliest: signer_time.max(*client_times.start()),
            latest: readings.fold(*client_times.end(), UnixTime::max),
        }
    }
}
