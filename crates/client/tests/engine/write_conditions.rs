//! A role change never creates a link's grant, in any interleaving with its revocation.

use freshledger_client::{Decision, Error, WriteRequest};
use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::{
    DocumentChange, EntryPosition, ObjectKey, Principal, Read, Rejection, RequestId, Role, Write,
    WriteBody,
};

use crate::harness::Harness;
use crate::ledger::{build_id, build_user};

fn build_body(change: DocumentChange) -> WriteBody {
    WriteBody::Document { document: build_id(0), changes: vec![change] }
}

/// Returns a link by its token, and the form that a role change uses: a hash, or a short token.
fn list_link_forms() -> [(Principal, Principal); 2] {
    let [long, short]: [Principal; 2] =
        ["link:0123456789abcdef", "link:1"].map(|text| text.parse().unwrap());
    [(long.clone(), Principal::parse_listed(&long.to_string()).unwrap()), (short.clone(), short)]
}

fn start_with_editor(link: &Principal) -> Harness {
    let mut harness = Harness::new(0);
    harness.ledger.write(build_body(DocumentChange::Grant(link.clone(), Role::Editor)));
    harness
}

fn check_access(harness: &mut Harness, principal: Principal) -> Decision {
    let result =
        harness.start_call(async move |client| client.check(&build_id(0), &principal).await);
    harness.answer_requests();
    result.take().unwrap().unwrap().decision
}

#[test]
fn role_change_does_not_undo_a_revocation_before_any_of_its_requests() {
    for (link, grantee) in list_link_forms() {
        // The read and the write of the first attempt, and those of its reissue.
        for answered_count in 0..4 {
            let mut harness = start_with_editor(&link);
            let role_change = build_body(DocumentChange::Grant(grantee.clone(), Role::Owner));
            let result = harness.start_call(async |client| client.write(role_change).await);
            for _ in 0..answered_count {
                let request = harness.take_request();
                harness.ledger.write(build_body(DocumentChange::Revoke(build_user(1))));
                harness.send_answer(&request);
            }
            harness.ledger.write(build_body(DocumentChange::Revoke(link.clone())));
            harness.answer_requests();
            assert_eq!(check_access(&mut harness, link.clone()), Decision::Denied);
            let result = result.take().unwrap();
            assert!(matches!(result, Err(Error::InvalidInput(_))), "{answered_count}: {result:?}");
        }
    }
}

#[test]
fn role_change_takes_one_read_and_one_write() {
    for (link, grantee) in list_link_forms() {
        let mut harness = start_with_editor(&link);
        let role_change = build_body(DocumentChange::Grant(grantee, Role::Viewer));
        let result = harness.start_call(async |client| client.write(role_change).await);
        assert_eq!(harness.answer_requests().len(), 2);
        assert!(result.take().unwrap().unwrap().is_changed);
        assert_eq!(check_access(&mut harness, link), Decision::Allowed(Role::Viewer));
    }
}

#[test]
fn role_change_does_not_undo_an_earlier_revocation_of_its_batch() {
    for (link, grantee) in list_link_forms() {
        let mut harness = start_with_editor(&link);
        let changes = [
            DocumentChange::Revoke(link.clone()),
            DocumentChange::Grant(grantee, Role::Viewer),
            DocumentChange::Grant(build_user(1), Role::Viewer),
        ];
        let requests = changes.map(|change| build_body(change).into());
        let results = harness.start_call(async |client| client.write_many(requests.into()).await);
        harness.answer_requests();
        let results = results.take().unwrap();
        assert!(matches!(results[..], [Ok(_), Err(Error::InvalidInput(_)), Ok(_)]), "{results:?}");
        assert_eq!(check_access(&mut harness, link), Decision::Denied);
    }
}

#[test]
fn base_precedes_every_head_that_proved_a_condition() {
    let links = (0..WRITE_CHANGES_MAX).map(|index| format!("link:{index}").parse().unwrap());
    let links: Vec<Principal> = links.collect();
    let build_grants = |role| WriteBody::Document {
        document: build_id(0),
        changes: links.iter().map(|link| DocumentChange::Grant(link.clone(), role)).collect(),
    };
    let mut harness = Harness::new(0);
    harness.ledger.write(build_grants(Role::Editor));
    let role_changes = build_grants(Role::Viewer);
    let result = harness.start_call(async |client| client.write(role_changes).await);
    // The reads exceed one request, so the second part is proven at a head after the revocation.
    let first_part = harness.requests.pop_front().unwrap();
    harness.send_answer(&first_part);
    let first_reads = &first_part.list_shard_requests()[0].reads;
    let is_proven = |link: &&Principal| {
        let position = EntryPosition::for_principal(link);
        let object = ObjectKey::for_document(&build_id(0));
        first_reads.contains(&Read::Entry { object, position })
    };
    assert!(first_reads.len() < links.len());
    let revoked = links.iter().find(is_proven).unwrap();
    harness.ledger.write(build_body(DocumentChange::Revoke(revoked.clone())));
    harness.answer_requests();
    assert!(matches!(result.take(), Some(Err(Error::InvalidInput(_)))));
    assert_eq!(check_access(&mut harness, revoked.clone()), Decision::Denied);
}

#[test]
fn role_change_with_a_fixed_base_keeps_its_condition() {
    let (link, grantee) = list_link_forms()[0].clone();
    for base_size in [1, 2] {
        let mut harness = start_with_editor(&link);
        let body = build_body(DocumentChange::Grant(grantee.clone(), Role::Viewer));
        let write = Write {
            request_id: RequestId([7; 16]),
            base_size,
            if_version: None,
            body,
            actor: None,
        };
        let result = harness.start_call(async |client| {
            client.write(WriteRequest::from_write_unchecked(write)).await
        });
        let read = harness.take_request();
        harness.send_answer(&read);
        harness.ledger.write(build_body(DocumentChange::Revoke(link.clone())));
        harness.answer_requests();
        let error = result.take().unwrap().unwrap_err();
        assert_eq!(error == Error::Rejected(Rejection::StaleBase), base_size == 1, "{error}");
        assert_eq!(check_access(&mut harness, link.clone()), Decision::Denied);
    }
}
