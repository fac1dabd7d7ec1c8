//! The grants that must exist when a write is applied.
//!
//! A link whose token may be short cannot get a new grant, so a grant to it only changes a role. The
//! condition needs no field in the leaf: if the grant exists at a head, and the write's base is not
//! after that head, then a revocation in between makes the write a widening of a key that was
//! written since its base. Every replica rejects that, whatever the write's expiry.

use freshledger_protocol::{DocumentChange, EntryPosition, InputError, Principal, Read, WriteBody};

use crate::ProvenRead;

/// Evidence that the conditions of one write held. One attempt consumes it.
#[derive(Debug)]
pub(crate) struct ConditionProof {
    base_size_max: u64,
}

impl ConditionProof {
    /// Checks `results`, the answers to [`list_conditions`]. `fixed_base_size` is the caller's base.
    ///
    /// # Panics
    /// If `results` do not answer those reads in order.
    pub(crate) fn new(
        body: &WriteBody,
        fixed_base_size: Option<u64>,
        results: &[ProvenRead],
    ) -> Result<Self, InputError> {
        let reads = list_conditions(body).map(|(read, _)| read);
        assert!(results.iter().map(|result| *result.read()).eq(reads), "results must match reads");
        for ((_, error_if_absent), result) in list_conditions(body).zip(results) {
            if result.entries().is_empty() {
                return Err(error_if_absent);
            }
        }
        let base_size_max = results.iter().map(ProvenRead::size).min().unwrap_or(u64::MAX);
        if let Some(base_size) = fixed_base_size.filter(|size| *size > base_size_max) {
            let reason = format!("{base_size} exceeds the shard's size of {base_size_max}");
            return Err(InputError::new("base_size", reason));
        }
        Ok(Self { base_size_max })
    }

    /// Returns `None` if `body` has a condition.
    pub(crate) fn for_unconditional(body: &WriteBody) -> Option<Self> {
        list_conditions(body).next().is_none().then_some(Self { base_size_max: u64::MAX })
    }

    /// Returns the newest base, up to `size`, at which the replicas enforce the conditions.
    pub(crate) fn into_base_size(self, size: u64) -> u64 {
        size.min(self.base_size_max)
    }
}

/// Lists the read of each grant that `body` requires, with the error if that grant is absent.
pub(crate) fn list_conditions(body: &WriteBody) -> impl Iterator<Item = (Read, InputError)> {
    let changes = match body {
        WriteBody::Document { changes, .. } => &changes[..],
        _ => &[],
    };
    changes.iter().filter_map(|change| {
        let DocumentChange::Grant(grantee @ Principal::Link(link), _) = change else { return None };
        let error_if_absent = link.validate_new_grant().err()?;
        let (object, position) = (body.compute_object_key(), EntryPosition::for_principal(grantee));
        Some((Read::Entry { object, position }, error_if_absent))
    })
}
