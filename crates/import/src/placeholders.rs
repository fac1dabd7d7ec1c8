//! A chain of empty folders, the *placeholders*, which holds detached documents at their depth.
//!
//! The ledger cannot list descendants, so any document may have one that is denied only because its chain
//! is overlong. Below a placeholder, a document inherits nothing, and no such chain becomes valid.

use freshledger_client::{Client, ProvenRead, WriteRequest};
use freshledger_protocol::{
    DocumentChange, EntryPosition, Identifier, ObjectKey, ObjectStatus, Principal, Read, ShardId,
    WriteBody,
};

use crate::ImportError;
use crate::folders::find_ledger_parent;
use crate::reads::read_all;

/// Returns `count` placeholders. The first is at the top level, and each is the parent of the next.
/// They are in the cell of `shard`, so that an import needs no cell besides those of its file.
/// All imports share them, and skip a chain that another writer has changed.
pub(crate) async fn prepare_placeholders(
    client: &Client,
    shard: ShardId,
    count: usize,
    actor: Option<&Principal>,
) -> Result<Vec<Identifier>, ImportError> {
    let manifest = client.manifest();
    let find_cell = |id: &Identifier| {
        manifest.find_shard_cell(ObjectKey::for_document(id).compute_shard(manifest.shard_count))
    };
    let mut chain_number = 0;
    loop {
        chain_number += 1;
        let ids = Vec::from_iter((1..=count).map(|depth| {
            let prefix = format!("import-placeholder-{chain_number}-{depth}");
            let ids =
                std::iter::once(prefix.clone()).chain((1..).map(|it| format!("{prefix}-{it}")));
            let mut ids = ids.map(|id| Identifier::parse("document", id).expect("the id is valid"));
            ids.find(|id| find_cell(id) == manifest.find_shard_cell(shard))
                .expect("the ids have no end")
        }));
        let reads = Vec::from_iter(ids.iter().map(|id| Read::List {
            object: ObjectKey::for_document(id),
            start: EntryPosition::FIRST,
            limit: 1,
        }));
        let listings = read_all(client, &reads).await?;
        let parents = || std::iter::once(None).chain(ids.iter().map(Some));
        if !listings.iter().zip(parents()).all(|(listing, parent)| is_usable(listing, parent)) {
            continue;
        }
        for ((id, listing), parent) in ids.iter().zip(&listings).zip(parents()) {
            if find_ledger_parent(listing) != parent {
                let changes = vec![DocumentChange::for_parent(parent.cloned())];
                let mut request =
                    WriteRequest::from(WriteBody::Document { document: id.clone(), changes });
                actor.inspect(|actor| request.set_default_actor(actor));
                client.write_many(vec![request]).await.remove(0)?;
            }
        }
        return Ok(ids);
    }
}

/// Returns whether the document of `listing` is active and empty, and has no parent other than `parent`.
fn is_usable(listing: &ProvenRead, parent: Option<&Identifier>) -> bool {
    listing.status() == ObjectStatus::Active
        && listing.entries().is_empty()
        && find_ledger_parent(listing).is_none_or(|it| Some(it) == parent)
}
