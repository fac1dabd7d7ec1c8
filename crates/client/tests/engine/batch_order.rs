//! Single cases of the order in a batch, and the work that planning 10,000 writes takes.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::iter::successors;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use freshledger_client::{Error, Receipt, WriteRequest};
use freshledger_protocol::{
    DocumentChange, Edge, GroupChange, Identifier, ObjectKey, Principal, Rejection, Role, UnixTime,
    WriteBody,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::ancestor_hints::list_documents;
use crate::final_deletions::{answer_first_cell, find_refused_field, run_writes, start_writes};
use crate::harness::{Harness, TIMEOUT_MS};
use crate::ledger::{build_grant, build_id, build_user};

const ITEM_COUNT: usize = 10_000;

type Results = Vec<Result<Receipt, Error>>;

fn build_change(document: &Identifier, change: DocumentChange) -> WriteBody {
    WriteBody::Document { document: document.clone(), changes: vec![change] }
}

fn build_move(document: usize, parent: Option<usize>) -> WriteBody {
    build_change(&build_id(document), DocumentChange::for_parent(parent.map(build_id)))
}

fn build_edge(
    group: usize,
    subgroup: usize,
    build: impl Fn(Principal) -> GroupChange,
) -> WriteBody {
    let changes = vec![build(Principal::Group(build_id(subgroup)))];
    WriteBody::Group { group: build_id(group), changes }
}

fn run_requests(harness: &mut Harness, requests: Vec<WriteRequest>) -> Results {
    let results = harness.start_call(async |client| client.write_many(requests).await);
    harness.answer_requests();
    results.take().unwrap()
}

fn get_message(result: &Result<Receipt, Error>) -> String {
    result.as_ref().unwrap_err().to_string()
}

#[test]
fn second_write_to_a_record_is_not_sent_with_the_first() {
    let build_status = |change| build_change(&build_id(0), change);
    let build_revocation = |document, user| {
        build_change(&build_id(document), DocumentChange::Revoke(build_user(user)))
    };
    let build_member = |change: fn(Principal) -> GroupChange| WriteBody::Group {
        group: build_id(0),
        changes: vec![change(build_user(0))],
    };
    let (grant, trash) = (build_grant(0, 0), build_status(DocumentChange::Trash));
    let removal = build_member(GroupChange::Remove);
    let cases = [
        ([grant.clone(), build_revocation(0, 0), trash.clone()], [true, false, true]),
        ([grant.clone(), trash, build_status(DocumentChange::Untrash)], [true, true, false]),
        ([build_member(GroupChange::Add), grant.clone(), removal], [true, true, false]),
        ([grant, build_revocation(0, 1), build_revocation(1, 0)], [true; 3]),
    ];
    for (bodies, expected) in cases {
        let (mut harness, mut sent) = (Harness::new(0), Vec::new());
        let _results = start_writes(&mut harness, bodies.to_vec());
        while let Some(request) = harness.requests.pop_front() {
            let writes = request.list_shard_requests().iter().flat_map(|it| &it.writes);
            let count = sent.len();
            sent.extend(writes.map(|it| it.body.clone()).filter(|it| bodies.contains(it)));
            if sent.len() == count {
                harness.send_answer(&request);
            }
        }
        assert_eq!(bodies.each_ref().map(|it| sent.contains(it)), expected, "{bodies:?}");
    }
}

#[test]
fn each_write_to_one_record_takes_one_request() {
    let mut harness = Harness::new(0);
    run_writes(&mut harness, vec![build_grant(0, 0)]).remove(0).unwrap();
    let results = start_writes(&mut harness, vec![build_grant(0, 0); 100]);
    assert_eq!(harness.answer_requests().len(), 100);
    assert!(results.take().unwrap().iter().all(Result::is_ok));
}

#[test]
fn deletion_is_withheld_after_a_move_of_a_mistyped_id() {
    let mut harness = Harness::new(0);
    harness.ledger.write(build_move(0, Some(1)));
    let mistyped = Identifier::parse("id", "id-0 ").unwrap();
    let bodies = vec![
        build_change(&mistyped, DocumentChange::ClearParent),
        build_change(&build_id(1), DocumentChange::Delete),
    ];
    let results = run_writes(&mut harness, bodies);
    assert_eq!(find_refused_field(&results[0]), Some("document"));
    assert!(get_message(&results[1]).contains("write at index 0"), "{results:?}");
}

#[test]
fn move_of_a_folder_is_withheld_after_a_narrowing_of_a_mistyped_id() {
    let restriction = DocumentChange::for_move(Some(build_id(1)), true);
    for change in [restriction, DocumentChange::Trash, DocumentChange::Block(build_user(0))] {
        let mut harness = Harness::new(0);
        run_writes(&mut harness, vec![build_move(0, Some(1))]).remove(0).unwrap();
        let mistyped = Identifier::parse("id", "id-0 ").unwrap();
        let bodies = vec![build_change(&mistyped, change), build_move(1, Some(2))];
        let results = run_writes(&mut harness, bodies);
        assert_eq!(find_refused_field(&results[0]), Some("document"));
        assert!(get_message(&results[1]).contains("write at index 0"), "{results:?}");
    }
}

#[test]
fn unblocks_of_one_document_share_their_requests() {
    let mut harness = Harness::new(0);
    let build_unblock = |it| build_change(&build_id(0), DocumentChange::Unblock(build_user(it)));
    let bodies = (0..100).flat_map(|user| [build_unblock(user), build_grant(0, user)]);
    let results = start_writes(&mut harness, bodies.collect());
    let request_count = harness.answer_requests().len();
    assert!(request_count < 20, "{request_count}");
    assert!(results.take().unwrap().iter().all(Result::is_ok));
}

#[test]
fn move_is_not_refused_for_a_cycle_with_a_move_that_has_failed() {
    let requests = vec![
        WriteRequest::from(build_move(0, Some(1))).if_version(Some(9)),
        build_move(1, Some(0)).into(),
        build_move(2, Some(1)).into(),
    ];
    let results = run_requests(&mut Harness::new(0), requests);
    assert_eq!(results[0], Err(Error::Rejected(Rejection::VersionMismatch)));
    assert!(get_message(&results[1]).contains("write at index 0"), "{results:?}");
}

#[test]
fn move_applies_if_only_a_rejected_one_would_have_made_it_a_cycle() {
    let rejected = WriteRequest::from(build_move(0, Some(1))).if_version(Some(9));
    let results = run_requests(&mut Harness::new(0), vec![rejected, build_move(1, Some(0)).into()]);
    assert!(matches!(results[..], [Err(Error::Rejected(_)), Ok(_)]), "{results:?}");
}

/// A known issue: the plan assumes the first addition.
#[test]
#[should_panic(expected = "would form a cycle")]
fn subgroup_applies_if_only_a_rejected_one_would_have_made_it_a_cycle() {
    let rejected = WriteRequest::from(build_edge(0, 1, GroupChange::Add)).if_version(Some(9));
    let requests = vec![rejected, build_edge(1, 0, GroupChange::Add).into()];
    run_requests(&mut Harness::new(0), requests).remove(1).unwrap();
}

#[test]
fn thousand_dependent_moves_apply() {
    let moves = [(0, Some(1)), (0, None), (1, Some(0)), (1, None)];
    let bodies = moves.into_iter().cycle().take(1_000).map(|(id, parent)| build_move(id, parent));
    let results = run_writes(&mut Harness::new(0), bodies.collect());
    assert!(results.iter().all(|it| it.as_ref().unwrap().is_changed));
}

#[test]
fn block_and_revocation_wait_for_no_write_to_a_stopped_cell() {
    let mut harness = Harness::new(0);
    let [local, remote] = [0, 2].map(|shard| list_documents(shard).next().unwrap());
    harness.ledger.write(build_change(&local, DocumentChange::Grant(build_user(1), Role::Owner)));
    let bodies = vec![
        build_change(&build_id(1_000), DocumentChange::for_parent(Some(remote.clone()))),
        build_change(&remote, DocumentChange::Block(build_user(0))),
        build_change(&remote, DocumentChange::Revoke(build_user(0))),
        build_change(&local, DocumentChange::Block(build_user(0))),
        build_change(&local, DocumentChange::Revoke(build_user(1))),
    ];
    let (results, size) = (start_writes(&mut harness, bodies), get_first_size(&harness));
    while let Some(request) = harness.requests.pop_front() {
        if request.list_shard_requests().iter().all(|it| it.shard.0 != 2) {
            harness.send_answer(&request);
        }
    }
    assert_eq!(get_first_size(&harness), size + 2, "both apply before any time passes");
    answer_first_cell(&mut harness);
    let results = results.take().unwrap();
    assert!(matches!(results[..], [Err(_), Err(_), Err(_), Ok(_), Ok(_)]), "{results:?}");
}

#[test]
fn removal_follows_an_addition_whose_record_needs_a_stopped_cell() {
    let mut harness = Harness::new(0);
    let mut pairs = (0..100).flat_map(|group| (0..10).map(move |user| (group, user)));
    let is_split = |&(group, user): &(usize, usize)| {
        let edge = Edge::Member { group: build_id(group), member: build_user(user) };
        edge.compute_object_key().compute_shard(3).0 != 2 && edge.compute_reverse_shard(3).0 == 2
    };
    let (group, user) = pairs.find(is_split).unwrap();
    let bodies = [GroupChange::Add, GroupChange::Remove].map(|change| WriteBody::Group {
        group: build_id(group),
        changes: vec![change(build_user(user))],
    });
    let results = start_writes(&mut harness, bodies.into());
    answer_first_cell(&mut harness);
    let results = results.take().unwrap();
    assert!(matches!(results[..], [Err(Error::Unavailable(_)), Ok(_)]), "{results:?}");
}

#[test]
fn subgroup_on_a_stopped_cell_fails_no_other_addition() {
    let mut harness = Harness::new(0);
    let is_remote = |id: &usize| ObjectKey::for_group(&build_id(*id)).compute_shard(3).0 == 2;
    let mut local_ids = (0..).filter(|id| !is_remote(id));
    let [top, middle, bottom, other] = [(); 4].map(|()| local_ids.next().unwrap());
    let remote = (0..).find(is_remote).unwrap();
    run_writes(&mut harness, vec![build_edge(top, middle, GroupChange::Add)]).remove(0).unwrap();
    let edges = [(other, remote), (middle, bottom)];
    let bodies = edges.map(|(group, subgroup)| build_edge(group, subgroup, GroupChange::Add));
    let bodies = [bodies.to_vec(), vec![build_edge(remote, other + 1_000, GroupChange::Add)]];
    let results = start_writes(&mut harness, bodies.concat());
    answer_first_cell(&mut harness);
    let results = results.take().unwrap();
    assert!(matches!(results[..], [Err(_), Ok(_), Err(_)]), "{results:?}");
}

#[test]
fn deletion_is_withheld_after_a_move_that_a_failed_deletion_has_withheld() {
    let mut harness = Harness::new(0);
    harness.ledger.write(build_move(0, Some(1)));
    let build_deletion =
        |id| WriteRequest::from(build_change(&build_id(id), DocumentChange::Delete));
    let requests =
        vec![build_deletion(0).if_version(None), build_move(0, None).into(), build_deletion(1)];
    let results = run_requests(&mut harness, requests);
    assert!(results[1..].iter().all(|it| get_message(it).contains("write at index 0")));
}

#[test]
fn deletion_is_withheld_after_a_failed_move_into_a_subfolder_that_leaves() {
    let mut harness = Harness::new(0);
    let [report, subfolder, project, archive] = [0, 1, 2, 3];
    [report, subfolder]
        .into_iter()
        .for_each(|it| harness.ledger.write(build_move(it, Some(project))));
    let requests = vec![
        WriteRequest::from(build_move(report, Some(subfolder))).if_version(None),
        build_move(subfolder, Some(archive)).into(),
        build_change(&build_id(project), DocumentChange::Delete).into(),
    ];
    let results = run_requests(&mut harness, requests);
    assert!(results[1].is_ok(), "{results:?}");
    assert!(get_message(&results[2]).contains("write at index 0"), "{results:?}");
}

#[test]
fn failed_narrowing_withholds_the_widenings_above_and_below_it_and_no_other_write() {
    let [child, document, folder, sibling, other] = [0, 1, 2, 3, 4];
    let narrowings = [
        DocumentChange::for_move(Some(build_id(folder)), true),
        DocumentChange::Block(build_user(0)),
        DocumentChange::Trash,
        DocumentChange::Delete,
    ];
    let cases = [
        (build_move(folder, Some(other)), false),
        (build_move(other, Some(child)), false),
        (build_grant(folder, 0), false),
        (build_grant(child, 0), false),
        (build_grant(sibling, 0), true),
        (build_move(sibling, Some(other)), true),
        (build_change(&build_id(folder), DocumentChange::Revoke(build_user(0))), true),
    ];
    for narrowing in narrowings {
        for (body, expected) in &cases {
            let mut harness = Harness::new(0);
            for (id, parent) in [(child, document), (document, folder), (sibling, folder)] {
                harness.ledger.write(build_move(id, Some(parent)));
            }
            let first = WriteRequest::from(build_change(&build_id(document), narrowing.clone()));
            let results =
                run_requests(&mut harness, vec![first.if_version(None), body.clone().into()]);
            assert_eq!(results[0], Err(Error::Rejected(Rejection::VersionMismatch)));
            assert_eq!(results[1].is_ok(), *expected, "{narrowing:?} {body:?} {results:?}");
        }
    }
}

#[test]
fn write_to_a_stopped_cell_withholds_only_the_widenings_of_folders() {
    for (change, expected) in
        [(DocumentChange::Trash, false), (DocumentChange::Revoke(build_user(0)), true)]
    {
        let mut harness = Harness::new(0);
        let mut local_ids = list_documents(0);
        let [folder, child, document, parent] = [(); 4].map(|()| local_ids.next().unwrap());
        let build_link = |id, parent: &Identifier| {
            build_change(id, DocumentChange::for_parent(Some(parent.clone())))
        };
        run_writes(&mut harness, vec![build_link(&child, &folder)]).remove(0).unwrap();
        let bodies = vec![
            build_change(&list_documents(2).next().unwrap(), change),
            build_link(&document, &parent),
            build_change(&document, DocumentChange::Grant(build_user(0), Role::Viewer)),
            build_link(&folder, &parent),
        ];
        let results = start_writes(&mut harness, bodies);
        answer_first_cell(&mut harness);
        let results = results.take().unwrap();
        assert_eq!(
            Vec::from_iter(results.iter().map(Result::is_ok)),
            [false, true, true, expected]
        );
    }
}

/// A known issue: the plan does not know which documents a group can read.
#[test]
#[should_panic(expected = "the grant has applied")]
fn grant_to_a_group_is_withheld_after_a_failed_removal_of_its_member() {
    let mut harness = Harness::new(0);
    let build_member = |change| WriteBody::Group { group: build_id(0), changes: vec![change] };
    harness.ledger.write(build_member(GroupChange::Add(build_user(0))));
    let grant = DocumentChange::Grant(Principal::Group(build_id(0)), Role::Viewer);
    let removal = WriteRequest::from(build_member(GroupChange::Remove(build_user(0))));
    let requests = vec![removal.if_version(None), build_change(&build_id(1), grant).into()];
    let results = run_requests(&mut harness, requests);
    assert_eq!(results[0], Err(Error::Rejected(Rejection::VersionMismatch)));
    assert!(results[1].is_err(), "the grant has applied");
}

fn get_first_size(harness: &Harness) -> u64 {
    harness.ledger.shards[0].machine.version().head.size
}

#[test]
fn expired_subgroup_forms_no_cycle_until_it_is_renewed() {
    let (mut harness, hour) = (Harness::new(0), Duration::from_secs(3_600));
    let [past, future] = [SystemTime::now() - hour, SystemTime::now() + hour].map(UnixTime::from);
    let build_until = |group, subgroup, time| {
        build_edge(group, subgroup, move |member| GroupChange::AddUntil(member, time))
    };
    // The mock's certificates have no time, so the client reads no edge with an expiry.
    let bodies = vec![
        build_until(0, 1, past),
        build_edge(1, 0, GroupChange::Add),
        build_until(0, 1, future),
    ];
    let results = run_writes(&mut harness, bodies);
    assert!(results[..2].iter().all(Result::is_ok), "{results:?}");
    assert!(get_message(&results[2]).contains("would form a cycle"));
}

#[test]
fn edge_of_an_existing_cycle_can_be_rewritten_and_another_names_that_cycle() {
    let mut harness = Harness::new(0);
    let additions = [(0, 1), (1, 0)].map(|(id, other)| build_edge(id, other, GroupChange::Add));
    let calls = additions.clone().map(|body| start_writes(&mut harness, vec![body]));
    harness.answer_requests();
    assert!(calls.iter().all(|results| results.take().unwrap()[0].is_ok()));
    let [first, _] = additions;
    let bodies =
        vec![first, build_edge(0, 2, GroupChange::Add), build_edge(3, 1, GroupChange::Add)];
    let results = run_writes(&mut harness, bodies);
    assert!(!results[0].as_ref().unwrap().is_changed);
    assert!(
        results[1..].iter().all(|it| get_message(it).contains("existing cycle")),
        "{results:?}"
    );
}

/// Answers the reads of a batch until its timeout, but no write. Returns how often the call was polled.
/// It yields after every 4,096 steps, so that bounds its work from both sides.
fn count_polls(bodies: Vec<WriteBody>) -> usize {
    let mut harness = Harness::new(0);
    (0..10).for_each(|index| harness.ledger.write(build_grant(index, 0)));
    let result = harness.start_call(async move |client| {
        let mut call = pin!(client.write_many(bodies.into_iter().map(Into::into).collect()));
        let mut poll_count = 0;
        let results = poll_fn(|context| {
            poll_count += 1;
            call.as_mut().poll(context)
        });
        (results.await, poll_count)
    });
    while let Some(request) = harness.requests.pop_front() {
        if request.list_shard_requests().iter().all(|it| it.writes.is_empty()) {
            harness.send_answer(&request);
        }
    }
    harness.advance_ms(TIMEOUT_MS);
    let (results, poll_count) = result.take().unwrap();
    assert!(results.iter().all(|it| matches!(it, Err(Error::Unavailable(_)))));
    poll_count
}

#[test]
fn plan_of_repeated_moves_takes_linear_work_and_yields() {
    let (mut generator, mut parents) = (SmallRng::seed_from_u64(0), BTreeMap::new());
    let mut bodies = Vec::new();
    while bodies.len() < ITEM_COUNT {
        let [document, parent] = [(); 2].map(|()| generator.random_range(0..2_000));
        let chain = Vec::from_iter(successors(Some(parent), |id| parents.get(id).copied()));
        if chain.len() <= 100 && !chain.contains(&document) {
            parents.insert(document, parent);
            bodies.push(build_move(document, Some(parent)));
        }
    }
    let poll_count = count_polls(bodies);
    assert!((100..600).contains(&poll_count), "{poll_count}");
}

#[test]
fn plan_of_subgroups_around_one_group_takes_linear_work_and_yields() {
    let edges = (1..=ITEM_COUNT).map(|it| if it % 2 == 0 { (0, it) } else { (it, 0) });
    let bodies = edges.map(|(group, subgroup)| build_edge(group, subgroup, GroupChange::Add));
    let poll_count = count_polls(bodies.collect());
    assert!((50..300).contains(&poll_count), "{poll_count}");
}
