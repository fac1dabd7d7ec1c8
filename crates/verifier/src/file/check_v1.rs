//! The step rules of a saved check of format version 1, for verification only.
//!
//! Only the first step reads the account. Each later step reads the document, and the raising groups
//! of the document's previous read, on which it then decides.

use freshledger_protocol::{EntryPosition, Identifier, Nonce, Principal, Read, UnixTime};

use crate::access_records::AccessRecords;
use crate::conclusion::{Conclusion, Goals};
use crate::{Check, CheckResult, Decision, InvalidProof, ProvenRead};

#[derive(Debug)]
pub(super) struct CheckV1 {
    principal: Principal,
    reads: Vec<Read>,
    first_nonce: Option<Nonce>,
    earlier_records: Vec<ProvenRead>,
}

impl CheckV1 {
    pub(super) fn new(document: &Identifier, principal: Principal) -> Self {
        let reads = Check::new(document, principal.clone()).reads().to_vec();
        Self { principal, reads, first_nonce: None, earlier_records: Vec::new() }
    }

    pub(super) fn reads(&self) -> &[Read] {
        &self.reads
    }

    /// Takes one step's results. Returns the check's result and whether it is an allow with an
    /// unvalidated account, or `None` if another step is needed.
    pub(super) fn handle_reads(
        &mut self,
        results: &[ProvenRead],
    ) -> Result<Option<(CheckResult, bool)>, InvalidProof> {
        if results.iter().any(ProvenRead::needs_version_3) {
            return Err(InvalidProof::FieldMismatch("format_version"));
        }
        let records = AccessRecords::new(
            &self.principal,
            UnixTime::default(),
            self.earlier_records.iter().chain(results),
        );
        let nonce = *self.first_nonce.get_or_insert(records.chain.document.nonce());
        let position = EntryPosition::for_principal(&self.principal);
        let current = Conclusion::new(records, position, Goals::SAVED);
        if !current.has_role {
            return Ok(Some((current.to_result(nonce), false)));
        }
        let groups = current.records.list_raising_groups();
        self.reads.splice(1.., groups.map(|(object, _)| Read::Entry { object, position }));
        let result = if self.reads.len() == 1 {
            current.to_result(nonce)
        } else if let Some(previous) = current.records.to_replaced()
            && let Some(decision) = decide_on_previous(current.records.chain.document, &previous)
        {
            if decision != current.to_decision() {
                return Err(InvalidProof::ContradictedDecision);
            }
            let version = previous.chain.document.version();
            CheckResult {
                version,
                ..Conclusion::new(previous, position, Goals::SAVED).to_result(nonce)
            }
        } else {
            self.earlier_records = current.records.clone_reads();
            return Ok(None);
        };
        // These rules do not read a group that only the newest state names.
        let mut current = current;
        current.missing_reads.clear();
        let is_proven = current.is_proven() || current.find_proven_predecessor(position).is_some();
        Ok(Some((result, !is_proven)))
    }
}

/// Decides on `records`, whose document `current` has replaced. Returns `None` if no membership that
/// gives the highest role is proven to have held together with that document.
fn decide_on_previous(current: &ProvenRead, records: &AccessRecords<'_>) -> Option<Decision> {
    let previous = records.chain.document;
    let last_read = if current.version() == previous.version() { current } else { previous };
    let is_validated = |membership: &ProvenRead| {
        let known_size = last_read.get_known_size(membership.shard());
        membership.entries()[0].added_index.is_some_and(|added_index| added_index < known_size)
    };
    let grants = records.list_grants();
    match grants.map(|grant| (grant.role, grant.membership.is_none_or(is_validated))).max() {
        None => Some(Decision::Denied),
        Some((role, is_validated)) => is_validated.then_some(Decision::Allowed(role)),
    }
}
