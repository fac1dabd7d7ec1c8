//! The step rules of a saved check of format version 1, for verification only.
//!
//! Only the first step reads the account. Each later step reads the document, and the raising groups
//! of the document's previous read, on which it then decides.

use freshledger_protocol::{EntryPosition, Identifier, Nonce, Principal, Read};

use crate::access_records::AccessRecords;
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
        let records = AccessRecords::new(&self.principal, &self.earlier_records, results);
        let nonce = *self.first_nonce.get_or_insert(records.document.nonce());
        if let Some(decision) = records.decide_by_status() {
            return Ok(Some((CheckResult::new(decision, records.document, nonce), false)));
        }
        let position = EntryPosition::for_principal(&self.principal);
        let groups = records.list_raising_groups(records.document);
        self.reads.splice(1.., groups.map(|(object, _)| Read::Entry { object, position }));
        let (decision, proving_read) = records.decide_by_grants();
        let document = if self.reads.len() == 1 {
            records.document
        } else if let Some(previous) = records.replaced_document
            && let Some(previous_decision) = decide_on_previous(&records, previous)
        {
            if previous_decision != decision {
                return Err(InvalidProof::ContradictedDecision);
            }
            previous
        } else {
            self.earlier_records = records.clone_reads();
            return Ok(None);
        };
        Ok(Some((CheckResult::new(decision, document, nonce), proving_read.is_none())))
    }
}

/// Decides on the document's state `previous`. Returns `None` if no membership that gives the highest
/// role is proven to have held together with it.
fn decide_on_previous(records: &AccessRecords<'_>, previous: &ProvenRead) -> Option<Decision> {
    let is_unchanged = records.document.version() == previous.version();
    let last_read = if is_unchanged { records.document } else { previous };
    let is_validated = |membership: &ProvenRead| {
        let known_size = last_read.get_known_size(membership.shard());
        membership.entries()[0].added_index.is_some_and(|added_index| added_index < known_size)
    };
    let grants = records.list_grants(previous);
    match grants.map(|grant| (grant.role, grant.membership.is_none_or(is_validated))).max() {
        None => Some(Decision::Denied),
        Some((role, is_validated)) => is_validated.then_some(Decision::Allowed(role)),
    }
}
