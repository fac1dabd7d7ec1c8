//! Counters of a client's work.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Totals since the client was created, over all its clones.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// Certified requests sent, each with its own nonce.
    pub request_count: u64,
    /// Follow-up requests sent, each for a restore's group reads under an earlier nonce.
    pub follow_up_count: u64,
    /// Bytes of response payloads, without TLS overhead.
    pub response_bytes: u64,
    /// Certificates received.
    pub certificate_count: u64,
    /// Signatures of certificates and of greetings verified.
    pub signature_count: u64,
    /// Times that a request, or a part of one, was queued again after a failure.
    pub retry_count: u64,
    /// Those of the retries whose node had fallen silent.
    pub hedge_count: u64,
    /// Requests for a node's state, which belong to no call.
    pub probe_count: u64,
    /// TLS connections established to coordinators.
    pub connection_count: u64,
}

impl AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        self.request_count += other.request_count;
        self.follow_up_count += other.follow_up_count;
        self.response_bytes += other.response_bytes;
        self.certificate_count += other.certificate_count;
        self.signature_count += other.signature_count;
        self.retry_count += other.retry_count;
        self.hedge_count += other.hedge_count;
        self.probe_count += other.probe_count;
        self.connection_count += other.connection_count;
    }
}
