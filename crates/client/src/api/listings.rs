//! Complete listings of a document's ACL and of a group's members.

use freshledger_protocol::{Identifier, ObjectKey};
use freshledger_verifier::{Listing, ListingScan};

use crate::call::CallContext;
use crate::{Client, Error};

impl CallContext<'_> {
    async fn list_entries(self, object: ObjectKey) -> Result<Listing, Error> {
        let mut scan = ListingScan::new(object);
        loop {
            let results = self.read_many(scan.reads()).await;
            if let Some(listing) = scan.handle_reads(results.into_iter().collect::<Result<_, _>>()?)
            {
                return Ok(listing);
            }
        }
    }
}

impl Client {
    /// Returns every grant of `document`.
    pub async fn list_acl(&self, document: &Identifier) -> Result<Listing, Error> {
        self.begin_call().list_entries(ObjectKey::for_document(document)).await
    }

    /// Returns every member of `group`, whose id has no `group:` prefix.
    pub async fn list_members(&self, group: &Identifier) -> Result<Listing, Error> {
        self.begin_call().list_entries(ObjectKey::for_group(group)).await
    }
}
