//! What the chain of one document means for the listed principal.

use freshledger_protocol::{EntryPosition, Header, ObjectKey, Principal, Read, Role};
use freshledger_verifier::{Chain, ReadResult};
use hashbrown::HashMap;

use crate::groups::{EdgeAge, find_groups};
use crate::principals::{denies_all_access, list_granting_documents};
use crate::records::Records;
use crate::{DocumentQuery, ListingError};

pub(super) struct Access<'a, 'b, Proof> {
    records: &'b Records<'a, 'b, Proof>,
    query: &'b DocumentQuery,
    position: EntryPosition,
    /// The principals whose grants apply, each with whether an old grant to it makes a root.
    grantees: HashMap<Principal, bool>,
    /// Those for which it does, in the order of a breadth-first search.
    pub(super) root_grantees: Vec<Principal>,
}

impl<'a, 'b, Proof> Access<'a, 'b, Proof> {
    pub(super) fn new(
        records: &'b Records<'a, 'b, Proof>,
        query: &'b DocumentQuery,
    ) -> Result<Self, ListingError> {
        let principal = &query.principal;
        // As in a check, only an account has the access of its groups.
        let list_groups = |age| match principal.is_account() {
            true => find_groups(records, principal, (age, records.start.time))
                .map(|groups| groups.into_iter().map(|it| Principal::Group(it.group)).collect()),
            false => Ok(Vec::new()),
        };
        let (groups, mut root_grantees) = (list_groups(EdgeAge::Any)?, list_groups(EdgeAge::Old)?);
        root_grantees.push(principal.clone());
        if !query.is_shared && *principal != Principal::Anyone {
            root_grantees.push(Principal::Anyone);
        }
        let others = groups.into_iter().chain([Principal::Anyone]).map(|it| (it, false));
        let grantees = others.chain(root_grantees.iter().map(|it| (it.clone(), true))).collect();
        let position = EntryPosition::for_principal(principal);
        Ok(Self { records, query, position, grantees, root_grantees })
    }

    pub(super) fn find_chain(&self, document: ObjectKey) -> Option<Chain<'a, Proof>> {
        self.records.find_chain(document, self.position)
    }

    /// Returns whether `document` has an old, sufficient grant to one of the root grantees.
    pub(super) fn is_root(&self, document: &ReadResult<Proof>) -> bool {
        document.entries().iter().any(|grant| {
            grant.role >= Some(self.query.role)
                && self.grantees.get(&grant.principal) == Some(&true)
                && !grant.is_expired_at(self.records.start.time)
                && self.records.is_old_entry(document, grant)
        })
    }

    /// Returns the highest role on the document at `depth` of `chain`, if it is sufficient.
    pub(super) fn find_role(&self, chain: &Chain<'a, Proof>, depth: usize) -> Option<Role> {
        let grants = list_granting_documents(chain, depth).flat_map(ReadResult::entries);
        let grants = grants.filter(|grant| {
            self.grantees.contains_key(&grant.principal)
                && !grant.is_expired_at(self.records.start.time)
        });
        grants.filter_map(|grant| grant.role).max().filter(|role| *role >= self.query.role)
    }

    /// Returns whether a status, a block or an invalid chain denies the subject and its descendants.
    pub(super) fn is_denied(&self, chain: &Chain<'a, Proof>) -> bool {
        let position = EntryPosition { digest: self.position.digest, ..EntryPosition::FIRST_BLOCK };
        let mut blocking = chain.list_documents().filter(|document| {
            self.query.principal.is_account() && document.header().is_some_and(Header::has_blocks)
        });
        denies_all_access(chain)
            || blocking.any(|document| {
                let read = Read::Block { object: *document.read().object(), position };
                let block = self.records.find_result(read).and_then(ReadResult::block);
                block.is_some_and(|block| block.is_blocked)
            })
    }
}
