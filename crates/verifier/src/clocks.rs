//! The time by which a check judges expiries: the latest of the client's clock and its signers'.
//!
//! A signer reads its clock after it has seen the nonce, so if any one of these clocks is right, the
//! check allows nothing that had expired when it began. A fast clock can only deny.

use freshledger_protocol::UnixTime;

use crate::{BrokenVariant, ProvenRead};

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Clocks {
    pub(crate) client_time: UnixTime,
    pub(crate) signers_time: Option<UnixTime>,
}

impl Clocks {
    /// Adds the clocks of the signers of `results`.
    #[must_use]
    pub(crate) fn with_results(self, results: &[ProvenRead]) -> Self {
        let times = results.iter().map(|it| it.signers_time());
        Self { signers_time: times.fold(self.signers_time, Option::max), ..self }
    }

    pub(crate) fn get_latest_time(self) -> UnixTime {
        let client_time =
            Some(self.client_time).filter(|_| !BrokenVariant::IgnoredClientTime.is_enabled());
        let signers_time =
            self.signers_time.filter(|_| !BrokenVariant::IgnoredSignersTime.is_enabled());
        client_time.max(signers_time).unwrap_or_default()
    }
}
