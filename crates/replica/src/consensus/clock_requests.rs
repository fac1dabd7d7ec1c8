//! Numbers a node's requests for the members' clocks, and sends those that a
//! [confirmation](super::clock_confirmation) needs.

use freshledger_protocol::{ShardId, ShardMask};

use super::Consensus;
use super::clock::{ClockReading, ClockRequestId};
use crate::Time;

#[derive(Debug, Default)]
pub(super) struct ClockRequests {
    last_id: ClockRequestId,
    /// The last request that was sent for waiting commands, and not with a heartbeat.
    on_demand_id: ClockRequestId,
    /// The newest request whose answers confirm the present timestamp.
    confirmed_id: ClockRequestId,
    /// The shards with waiting commands or unconfirmed writes.
    waiting_shards: ShardMask,
    /// The newest request that a waiting command needs.
    required_id: ClockRequestId,
    /// Whether `confirmed_id` has risen since the last flush.
    has_advanced: bool,
}

impl ClockRequests {
    /// Returns the lowest id that a request which is created from now on can have.
    pub(super) fn get_next_id(&self) -> ClockRequestId {
        ClockRequestId(self.last_id.0 + 1)
    }

    pub(super) fn create_request(&mut self, now: Time) -> ClockReading {
        let reading = ClockReading::from(now).with_id_at_least(self.get_next_id());
        self.last_id = reading.to_request_id();
        reading
    }

    pub(super) fn set_confirmed_id(&mut self, id: ClockRequestId) {
        self.has_advanced |= id > self.confirmed_id;
        self.confirmed_id = id;
    }

    pub(super) fn is_confirmed(&self, id: ClockRequestId) -> bool {
        id <= self.confirmed_id
    }

    /// Has `shard` flushed again after the next confirmation.
    pub(super) fn add_waiting_shard(&mut self, shard: ShardId) {
        self.waiting_shards.insert(shard);
    }

    /// Has a request of at least `id` sent without waiting for a heartbeat.
    pub(super) fn require_request(&mut self, id: ClockRequestId) {
        self.required_id = self.required_id.max(id);
    }

    pub(super) fn take_due_shards(&mut self) -> ShardMask {
        match std::mem::take(&mut self.has_advanced) {
            true => std::mem::take(&mut self.waiting_shards),
            false => ShardMask::EMPTY,
        }
    }
}

impl Consensus {
    /// Sends the request that waiting commands need. Under load, only one is outstanding at a time.
    /// The next heartbeat replaces a lost one.
    pub(super) fn request_clock_confirmation(&mut self) {
        let requests = &self.context.clock_requests;
        if requests.required_id > requests.last_id
            && (self.context.pacer.spacing().is_zero()
                || requests.is_confirmed(requests.on_demand_id))
        {
            self.context.clock_requests.on_demand_id = requests.get_next_id();
            self.request_reports();
            (0..self.context.moves.count_sources()).for_each(|index| self.ping_source(index));
        }
    }
}
