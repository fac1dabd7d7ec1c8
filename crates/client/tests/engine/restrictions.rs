//! A restriction survives every move that does not lift it.

use freshledger_client::{DeletionPolicy, Error, Receipt, WriteRequest};
use freshledger_protocol::{DocumentChange, FormatVersion, Identifier, ObjectKey, Read, WriteBody};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::final_deletions::{count_leaves, find_refused_field, finish_writes, wait_for_move};
use crate::harness::Harness;
use crate::ledger::build_id;
use crate::reverse_index::{activate_format, create_old_cluster, run_call};

/// A document's parent, and whether it is restricted.
type Link = (Option<Identifier>, bool);

fn build_move(document: usize, parent: Option<usize>, is_restricted: bool) -> WriteBody {
    let changes = vec![DocumentChange::for_move(parent.map(build_id), is_restricted)];
    WriteBody::Document { document: build_id(document), changes }
}

fn read_link(harness: &mut Harness, document: usize) -> Link {
    let read = Read::Header { object: ObjectKey::for_document(&build_id(document)) };
    let result = run_call(harness, async move |client| client.read(read).await).unwrap();
    let parent = result.parent().map(|parent| parent.document.clone());
    (parent, result.header().is_some_and(|header| header.is_restricted()))
}

fn run_requests(harness: &mut Harness, requests: Vec<WriteRequest>) -> Vec<Result<Receipt, Error>> {
    let results = harness.start_call(async move |client| match &requests[..] {
        [request] => vec![client.write(request.clone()).await],
        _ => client.write_many(requests).await,
    });
    finish_writes(harness, &results)
}

#[test]
fn random_moves_keep_the_restriction_unless_they_state_it() {
    let policies =
        [DeletionPolicy::RefuseAll, DeletionPolicy::RefuseRevival, DeletionPolicy::Override];
    for (seed, policy) in (0..).zip(policies) {
        let (mut harness, mut random) =
            (Harness::with_admin_credential(seed), StdRng::seed_from_u64(seed));
        harness.client = harness.client.with_deletion_policy(policy);
        let mut expected: [Link; 3] = Default::default();
        for _ in 0..60 {
            let requests = Vec::from_iter((0..random.random_range(1..4)).map(|_| {
                let document = random.random_range(0..expected.len());
                let parent = random.random_bool(0.6).then(|| random.random_range(10..13));
                let restriction = [None, None, Some(true), Some(false)][random.random_range(0..4)];
                expected[document] =
                    (parent.map(build_id), restriction.unwrap_or(expected[document].1));
                let request =
                    WriteRequest::from(build_move(document, parent, restriction == Some(true)));
                if restriction == Some(false) { request.lift_restriction() } else { request }
            }));
            let results = run_requests(&mut harness, requests);
            assert!(results.iter().all(Result::is_ok), "{policy:?}: {results:?}");
            assert_eq!([0, 1, 2].map(|it| read_link(&mut harness, it)), expected, "{policy:?}");
        }
    }
}

#[test]
fn move_in_flight_keeps_a_restriction_that_overtakes_it() {
    for (old_parent, new_parent) in
        [(None, Some(2)), (Some(1), Some(2)), (Some(1), Some(1)), (Some(1), None)]
    {
        let mut harness = Harness::new(0);
        harness.ledger.write(build_move(0, old_parent, false));
        let body = build_move(0, new_parent, false);
        let results = harness.start_call(async move |client| vec![client.write(body).await]);
        let request = wait_for_move(&mut harness);
        harness.ledger.write(build_move(0, old_parent, true));
        harness.send_answer(&request);
        finish_writes(&mut harness, &results).remove(0).unwrap();
        assert_eq!(read_link(&mut harness, 0), (new_parent.map(build_id), true));
    }
}

#[test]
fn move_keeps_a_restriction_from_an_earlier_change_of_its_write() {
    let mut harness = Harness::new(0);
    let changes =
        [(1, true), (2, false)].map(|(id, it)| DocumentChange::for_move(Some(build_id(id)), it));
    let body = WriteBody::Document { document: build_id(0), changes: changes.into() };
    run_requests(&mut harness, vec![body.into()]).remove(0).unwrap();
    assert_eq!(read_link(&mut harness, 0), (Some(build_id(2)), true));
}

#[test]
fn format_version_5_keeps_a_restriction_or_refuses_the_move() {
    let mut harness = create_old_cluster(FormatVersion::V5);
    let bodies = [build_move(0, Some(1), true), build_move(0, Some(2), false)];
    assert!(run_requests(&mut harness, bodies.map(Into::into).into()).iter().all(Result::is_ok));
    let leaf_count = count_leaves(&harness);
    for is_restricted in [false, true] {
        let results = run_requests(&mut harness, vec![build_move(0, None, is_restricted).into()]);
        assert_eq!(find_refused_field(&results[0]), Some("format_version"), "{results:?}");
    }
    assert_eq!(count_leaves(&harness), leaf_count);
    assert_eq!(read_link(&mut harness, 0), (Some(build_id(2)), true));
    activate_format(&mut harness);
    run_requests(&mut harness, vec![build_move(0, None, false).into()]).remove(0).unwrap();
    assert_eq!(read_link(&mut harness, 0), (None, true));
}
