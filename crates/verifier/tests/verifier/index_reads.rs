//! Proven pages of the grant index and of a document's children.

use freshledger_protocol::{Edge, EntryPosition, Identifier, IndexWrite, Read, Role};
use freshledger_verifier::ProvenRead;

use crate::ledger::{TestLedger, build_id};

fn read_pages(
    ledger: &mut TestLedger,
    build_read: impl Fn(EntryPosition) -> Read,
) -> Vec<ProvenRead> {
    let (mut tracker, mut pages) = (ledger.create_tracker(), Vec::<ProvenRead>::new());
    while let Some(start) =
        pages.last().map_or(Some(EntryPosition::FIRST), |it| it.find_next_start())
    {
        pages.push(ledger.run_read(&mut tracker, build_read(start)));
    }
    pages
}

fn list_documents() -> Vec<Identifier> {
    let mut documents = Vec::from_iter((0..20).map(|index| build_id(&format!("d{index}"))));
    documents.sort_by_key(|document| EntryPosition::FIRST.with_target(document));
    documents
}

#[test]
fn pages_of_all_shards_hold_each_grant_of_one_principal_once() {
    let mut ledger = TestLedger::new(3, "");
    for document in list_documents() {
        ledger.apply_script(&format!(
            "grant {document} user:a editor; grant {document} user:b owner"
        ));
    }
    let (mut grants, principal) = (Vec::new(), "user:a".parse().unwrap());
    for shard in ledger.manifest.shards().iter() {
        for page in read_pages(&mut ledger, |start| Read::for_grants(&principal, shard, start, 3)) {
            assert_eq!(page.shard(), shard);
            assert!(page.index_state().is_some());
            grants.extend(page.indexed_grants().iter().map(|it| (it.document.clone(), it.role)));
        }
    }
    grants.sort_by_key(|(document, _)| EntryPosition::FIRST.with_target(document));
    assert_eq!(grants, Vec::from_iter(list_documents().into_iter().map(|it| (it, Role::Editor))));
}

#[test]
fn pages_of_children_hold_the_header_and_each_record_once() {
    let (mut ledger, parent) =
        (TestLedger::new(3, "grant folder user:a editor"), build_id("folder"));
    let build_edge = |child| Edge::Child { child, parent: parent.clone() };
    let edges = Vec::from_iter(list_documents().into_iter().map(build_edge));
    let shard = edges[0].compute_reverse_shard(3);
    let write = IndexWrite::AddReverse { shard, edges, is_permanent: false };
    ledger.apply_write(&ledger.build_write(write.into())).unwrap();
    let pages = read_pages(&mut ledger, |start| Read::for_children(&parent, start, 7));
    assert!(pages.iter().all(|page| page.version().is_some() && page.entries().is_empty()));
    let records = pages.iter().flat_map(|page| page.reverse_records());
    assert_eq!(Vec::from_iter(records.map(|record| record.target.clone())), list_documents());
}
