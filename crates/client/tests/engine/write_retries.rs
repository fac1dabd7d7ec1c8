//! A second call with the same [`Write`] gets the first call's outcome, and changes nothing.

use freshledger_client::{Error, Receipt, WriteRequest};
use freshledger_protocol::{DocumentChange, Principal, RequestId, Role, Write, WriteBody};

use crate::harness::Harness;
use crate::ledger::{build_id, build_user};

fn build_body(document_index: usize, change: DocumentChange) -> WriteBody {
    WriteBody::Document { document: build_id(document_index), changes: vec![change] }
}

fn build_request(base_size: u64, change: DocumentChange) -> WriteRequest {
    let (request_id, body) = (RequestId([7; 16]), build_body(0, change));
    WriteRequest::from_write_unchecked(Write {
        request_id,
        base_size,
        if_version: None,
        actor: None,
        body,
    })
}

/// Returns the index of the write's leaf. Each request takes `latency_ms`.
fn run_write(
    harness: &mut Harness,
    request: &WriteRequest,
    is_batch: bool,
    latency_ms: u64,
) -> Result<u64, Error> {
    let request = request.clone();
    let result = harness.start_call(async move |client| match is_batch {
        true => client.write_many(vec![request]).await.remove(0),
        false => client.write(request).await,
    });
    while let Some(request) = harness.requests.pop_front() {
        harness.advance_ms(latency_ms);
        harness.send_answer(&request);
    }
    result.take().unwrap().map(|receipt: Receipt| receipt.leaf_index)
}

#[test]
fn reissue_is_not_repeated_with_another_expiry() {
    for later_change in [DocumentChange::Grant(build_user(0), Role::Owner), DocumentChange::Trash] {
        let mut harness = Harness::new(0);
        harness.ledger.write(build_body(0, DocumentChange::Revoke(build_user(1))));
        let request = build_request(0, DocumentChange::Grant(build_user(0), Role::Viewer))
            .with_reissue_id(RequestId([8; 16]));
        assert_eq!(run_write(&mut harness, &request, false, 0), Ok(2));
        harness.ledger.write(build_body(0, later_change));
        assert_eq!(run_write(&mut harness, &request, false, 3), Ok(2));
    }
}

#[test]
fn retry_is_not_refused_for_a_later_state() {
    let link: Principal = "link:1".parse().unwrap();
    let move_into = |index| DocumentChange::for_parent(Some(build_id(index)));
    let cases = [
        (
            move_into(1),
            vec![build_body(0, DocumentChange::ClearParent), build_body(1, move_into(0))],
        ),
        (
            DocumentChange::Grant(link.clone(), Role::Viewer),
            vec![build_body(0, DocumentChange::Revoke(link.clone()))],
        ),
    ];
    for ((change, later_writes), is_batch) in cases.iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut harness = Harness::new(0);
        harness.ledger.write(build_body(0, DocumentChange::Grant(link.clone(), Role::Editor)));
        let request = build_request(1, change.clone());
        assert_eq!(run_write(&mut harness, &request, is_batch, 0), Ok(1));
        later_writes.iter().for_each(|body| harness.ledger.write(body.clone()));
        assert_eq!(run_write(&mut harness, &request, is_batch, 0), Ok(1));
        let result = run_write(&mut harness, &build_request(2, change.clone()), is_batch, 0);
        assert!(matches!(result, Err(Error::InvalidInput(_))), "{result:?}");
    }
}
