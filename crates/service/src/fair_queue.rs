//! The order of the waiting requests of one class.
//!
//! Connections get equal shares by fair queuing: a request becomes eligible once the virtual time has
//! advanced by its connection's backlog. Among eligible requests the earliest expiry goes first, so
//! that the later steps of a call overtake new calls. At intervals the oldest goes instead, so that
//! short timeouts cannot starve long ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use freshledger_replica::RequestHandle;

use crate::tuning::{ARRIVAL_ORDER_INTERVAL, ELIGIBLE_BACKLOG_MAX};

/// A request that asks for a part of the window.
#[derive(Debug, Clone, Copy)]
pub(crate) struct WaitingRequest {
    /// Handles increase in the order of arrival.
    pub(crate) handle: RequestHandle,
    pub(crate) cost: usize,
    /// The cost of the connection's earlier requests of this class that still wait.
    pub(crate) backlog_cost: usize,
    pub(crate) expires_at: Instant,
}

/// The expiry and the handle of a request.
type Key = (Instant, RequestHandle);

pub(crate) struct FairQueue<Address> {
    /// Each request with the virtual time from which it is eligible, and its session.
    requests: BTreeMap<Key, (WaitingRequest, u64, Address)>,
    deferred: BTreeSet<(u64, Key)>,
    eligible_by_expiry: BTreeSet<Key>,
    eligible_by_arrival: BTreeMap<RequestHandle, Key>,
    /// The cost that a connection with a permanent backlog has been granted.
    virtual_time: u64,
    admitted_count: u64,
}

impl<Address> Default for FairQueue<Address> {
    fn default() -> Self {
        Self {
            requests: BTreeMap::new(),
            deferred: BTreeSet::new(),
            eligible_by_expiry: BTreeSet::new(),
            eligible_by_arrival: BTreeMap::new(),
            virtual_time: 0,
            admitted_count: 0,
        }
    }
}

impl<Address> FairQueue<Address> {
    pub(crate) fn len(&self) -> usize {
        self.requests.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Queues `request` of the connection whose earlier requests end at the virtual `finish_time`.
    pub(crate) fn push_request(
        &mut self,
        request: WaitingRequest,
        finish_time: &mut u64,
        address: Address,
    ) {
        let key = (request.expires_at, request.handle);
        // The upper bound keeps expired requests from counting against their connection.
        let start_time = (*finish_time)
            .clamp(self.virtual_time, self.virtual_time + 2 * request.backlog_cost as u64);
        *finish_time = start_time + request.cost as u64;
        let eligible_time = start_time.saturating_sub(ELIGIBLE_BACKLOG_MAX);
        self.deferred.insert((eligible_time, key));
        self.requests.insert(key, (request, eligible_time, address));
    }

    pub(crate) fn pop_expired(&mut self, now: Instant) -> Option<(WaitingRequest, Address)> {
        let key = *self.requests.keys().next().filter(|(expires_at, _)| *expires_at <= now)?;
        self.remove_request(key)
    }

    /// Removes the next request. `connection_count` connections have a request of this class.
    pub(crate) fn pop_next(
        &mut self,
        connection_count: usize,
    ) -> Option<(WaitingRequest, Address)> {
        while let Some(&(eligible_time, key)) = self.deferred.first()
            && (eligible_time <= self.virtual_time || self.eligible_by_expiry.is_empty())
        {
            self.virtual_time = self.virtual_time.max(eligible_time);
            self.deferred.pop_first();
            self.eligible_by_expiry.insert(key);
            self.eligible_by_arrival.insert(key.1, key);
        }
        self.admitted_count += 1;
        let key = match self.admitted_count.is_multiple_of(ARRIVAL_ORDER_INTERVAL) {
            true => self.eligible_by_arrival.values().next(),
            false => self.eligible_by_expiry.first(),
        };
        let (request, address) = self.remove_request(*key?)?;
        self.virtual_time += request.cost.div_ceil(connection_count.max(1)) as u64;
        Some((request, address))
    }

    fn remove_request(&mut self, key: Key) -> Option<(WaitingRequest, Address)> {
        let (request, eligible_time, address) = self.requests.remove(&key)?;
        self.deferred.remove(&(eligible_time, key));
        self.eligible_by_expiry.remove(&key);
        self.eligible_by_arrival.remove(&request.handle);
        Some((request, address))
    }
}
