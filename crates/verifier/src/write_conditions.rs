//! The grants that must exist when a write is applied.
//!
//! A link whose token may be short cannot get a new grant, so a grant to it only changes a role. The
//! condition needs no field in the leaf: if the grant exists at a head, and the write's base is not
//! after that head, then a revocation in between makes the write a widening of a key that was
//! written since its base. Every replica rejects that, whatever the write's expiry.

use freshledger_protocol::{InputError, WriteBody};

use crate::ProvenRead;

/// Evidence that the conditions of one write held. One attempt consumes it.
#[derive(Debug)]
pub(crate) struct ConditionProof {
    base_size_max: u64,
}

impl ConditionProof {
    /// Permits any base.
    pub(crate) const UNLIMITED: Self = Self { base_size_max: u64::MAX };

    /// Checks `results`, the answers to [`WriteBody::list_conditions`]. `fixed_base_size` is the caller's base.
    ///
    /// # Panics
    /// If `results` do not answer those reads in order.
    pub(crate) fn new(
        body: &WriteBody,
        fixed_base_size: Option<u64>,
        results: &[ProvenRead],
    ) -> Result<Self, InputError> {
        let reads = body.list_conditions().map(|condition| condition.read);
        assert!(results.iter().map(|result| *result.read()).eq(reads), "results must match reads");
        for (condition, result) in body.list_conditions().zip(results) {
            let entry = result.entries().first().ok_or(condition.error_if_absent)?;
            // Its caller means to change a role, and must not revive the link by omitting a field.
            if entry.expires_at.is_some() && condition.access.expires_at.is_none() {
                let reason =
                    "the link has an expiry; state one, or give the link's token to remove it";
                return Err(InputError::new("expires", reason));
            }
        }
        let base_size_max = results.iter().map(|it| it.size()).min().unwrap_or(u64::MAX);
        if let Some(base_size) = fixed_base_size.filter(|size| *size > base_size_max) {
            let reason = format!("{base_size} exceeds the shard's size of {base_size_max}");
            return Err(InputError::new("base_size", reason));
        }
        Ok(Self { base_size_max })
    }

    /// Returns `None` if `body` has a condition.
    pub(crate) fn for_unconditional(body: &WriteBody) -> Option<Self> {
        body.list_conditions().next().is_none().then_some(Self::UNLIMITED)
    }

    /// Returns the newest base, up to `size`, at which the replicas enforce the conditions.
    pub(crate) fn into_base_size(self, size: u64) -> u64 {
        size.min(self.base_size_max)
    }
}
