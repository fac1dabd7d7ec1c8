//! Plain moves of a document that an import has restricted for a time.

use freshledger_client::{Client, WriteRequest};
use freshledger_protocol::import_ids::TEMPORARY_ID_PREFIX;
use freshledger_protocol::{Assignment, DocumentChange, RequestId, Write, WriteBody};

use crate::harness::Harness;
use crate::ledger::build_id;

fn build_body(change: DocumentChange) -> WriteBody {
    WriteBody::Document { document: build_id(0), changes: vec![change] }
}

/// Returns whether a plain move that follows a temporary one and `changes` restricts its document.
fn is_restricted_after_move(changes: &[DocumentChange], answers_leaf_reads: bool) -> bool {
    let mut harness = Harness::new(0);
    let mut request_id = RequestId([7; _]);
    request_id.0[..TEMPORARY_ID_PREFIX.len()].copy_from_slice(TEMPORARY_ID_PREFIX);
    let body = build_body(DocumentChange::for_move(Some(build_id(1)), true));
    let result = harness.start_call(async move |client: Client| {
        let head = client.fetch_head(body.compute_shard(3)).await?;
        let write = Write { request_id, base_size: head.size, if_version: None, actor: None, body };
        client.write(WriteRequest::from_write(write, *head.head())).await
    });
    harness.answer_requests();
    result.take().unwrap().unwrap();
    changes.iter().for_each(|change| harness.ledger.write(build_body(change.clone())));
    let _result =
        harness.start_call(async |client| client.set_parent(&build_id(0), &build_id(2)).await);
    for _ in 0..10_000 {
        let Some(request) = harness.requests.pop_front() else {
            harness.advance_ms(1);
            continue;
        };
        let parts = request.list_shard_requests();
        let writes = parts.iter().flat_map(|it| &it.writes);
        for assignment in writes.flat_map(|it| it.body.list_assignments()) {
            if let Assignment::Parent(_, is_restricted) = assignment {
                return is_restricted;
            }
        }
        if harness.connections.contains_key(&request.node)
            && (answers_leaf_reads || parts.iter().all(|it| it.leaf_read.is_none()))
        {
            harness.send_answer(&request);
        }
    }
    panic!("the move was not sent");
}

#[test]
fn move_ends_a_temporary_restriction_unless_another_has_followed() {
    let restriction = DocumentChange::for_move(Some(build_id(1)), true);
    let (trash, untrash) = (DocumentChange::Trash, DocumentChange::Untrash);
    assert!(!is_restricted_after_move(&[], true));
    assert!(!is_restricted_after_move(&[trash.clone(), untrash.clone()], true));
    assert!(is_restricted_after_move(&[restriction, trash, untrash], true));
}

/// A known failure: see `journal/temporary-restriction-kept.md`.
#[test]
#[should_panic(expected = "known issue")]
fn move_ends_a_temporary_restriction_whose_leaf_is_unavailable() {
    assert!(!is_restricted_after_move(&[], false), "known issue");
}
