//! No move takes a document out of a deleted folder, or into one.

use freshledger_client::{Decision, DeletionPolicy, Error, Receipt, Unavailable, WriteRequest};
use freshledger_protocol::{
    DocumentChange, Identifier, IndexWrite, Principal, Read, Rejection, RequestId, Role, ShardId,
    Write, WriteBody,
};

use crate::ancestor_hints::list_documents;
use crate::harness::{Harness, Received, TIMEOUT_MS};
use crate::ledger::build_id;
use crate::runtime::CallResult;

const ALLOWED: Decision = Decision::Allowed(Role::Viewer);
const ROUND_TRIP_MS: u64 = 150;

type WriteResults = CallResult<Vec<Result<Receipt, Error>>>;

fn build_body(document: &Identifier, change: DocumentChange) -> WriteBody {
    WriteBody::Document { document: document.clone(), changes: vec![change] }
}

fn build_move(document: &Identifier, parent: Option<&Identifier>) -> WriteBody {
    build_body(document, DocumentChange::for_parent(parent.cloned()))
}

fn build_deletion(document: &Identifier) -> WriteBody {
    build_body(document, DocumentChange::Delete)
}

/// Writes a public document, its folder and the root, each in the shard with its index.
fn write_chain(harness: &mut Harness) -> [Identifier; 3] {
    let chain = [0, 1, 2].map(|shard| list_documents(shard).next().unwrap());
    chain.windows(2).for_each(|it| harness.ledger.write(build_move(&it[0], Some(&it[1]))));
    let grant = DocumentChange::Grant(Principal::Anyone, Role::Viewer);
    harness.ledger.write(build_body(&chain[0], grant));
    chain
}

pub(crate) fn start_writes(harness: &mut Harness, bodies: Vec<WriteBody>) -> WriteResults {
    harness.start_call(async move |client| match &bodies[..] {
        [body] => vec![client.write(body.clone()).await],
        _ => client.write_many(bodies.into_iter().map(Into::into).collect()).await,
    })
}

pub(crate) fn run_writes(
    harness: &mut Harness,
    bodies: Vec<WriteBody>,
) -> Vec<Result<Receipt, Error>> {
    let results = start_writes(harness, bodies);
    harness.answer_requests();
    results.take().unwrap()
}

fn get_decision(harness: &mut Harness, document: &Identifier) -> Decision {
    let document = document.clone();
    let result =
        harness.start_call(async move |client| client.check(&document, &Principal::Anyone).await);
    harness.answer_requests();
    result.take().unwrap().unwrap().decision
}

pub(crate) fn find_refused_field(result: &Result<Receipt, Error>) -> Option<&str> {
    if let Err(Error::InvalidInput(error)) = result { Some(error.field) } else { None }
}

/// Answers requests up to the first with a write, and returns that one.
fn wait_for_write(harness: &mut Harness) -> Received {
    loop {
        let request = harness.requests.pop_front().expect("the call sends a write");
        if request.list_shard_requests().iter().any(|it| !it.writes.is_empty()) {
            return request;
        }
        harness.send_answer(&request);
    }
}

#[test]
fn move_out_of_or_into_a_deleted_folder_is_refused() {
    let mut harness = Harness::new(0);
    let [document, folder, root] = write_chain(&mut harness);
    harness.ledger.write(build_deletion(&root));
    let other = build_id(1_000);
    let cases = [
        (build_move(&document, None), "document"),
        (build_move(&document, Some(&other)), "document"),
        (build_move(&folder, None), "document"),
        (build_move(&other, Some(&root)), "parent"),
        (build_move(&other, Some(&document)), "parent"),
    ];
    let batch = run_writes(&mut harness, cases.iter().map(|(body, _)| body.clone()).collect());
    for ((body, expected_field), batch_result) in cases.into_iter().zip(batch) {
        for result in [batch_result, run_writes(&mut harness, vec![body]).remove(0)] {
            assert_eq!(find_refused_field(&result), Some(expected_field), "{result:?}");
        }
    }
    assert_eq!(get_decision(&mut harness, &document), Decision::Deleted);
    assert_eq!(get_decision(&mut harness, &other), Decision::Denied);
}

#[test]
fn deletion_above_an_overlong_chain_is_final() {
    let mut harness = Harness::new(0);
    let chain = Vec::from_iter((0..20).map(build_id));
    chain.windows(2).for_each(|it| harness.ledger.write(build_move(&it[0], Some(&it[1]))));
    harness.ledger.write(build_deletion(&chain[19]));
    let results = run_writes(&mut harness, vec![build_move(&chain[0], None)]);
    assert_eq!(find_refused_field(&results[0]), Some("document"));
}

#[test]
fn only_an_admin_overrides_a_deletion() {
    for (mut harness, is_admin) in
        [(Harness::new(0), false), (Harness::with_admin_credential(0), true)]
    {
        let [document, folder, _] = write_chain(&mut harness);
        harness.ledger.write(build_deletion(&folder));
        harness.client = harness.client.with_deletion_policy(DeletionPolicy::Override);
        let result = run_writes(&mut harness, vec![build_move(&document, None)]).remove(0);
        assert_eq!(matches!(result, Err(Error::Unauthorized(_))), !is_admin, "{result:?}");
        let expected = if is_admin { ALLOWED } else { Decision::Deleted };
        assert_eq!(get_decision(&mut harness, &document), expected);
    }
}

#[test]
fn move_that_another_has_overtaken_reads_its_new_chain() {
    let mut harness = Harness::new(0);
    let [document, ..] = write_chain(&mut harness);
    let results = start_writes(&mut harness, vec![build_move(&document, None)]);
    let request = wait_for_write(&mut harness);
    let other_folder = build_id(1_000);
    harness.ledger.write(build_move(&document, Some(&other_folder)));
    harness.ledger.write(build_deletion(&other_folder));
    harness.send_answer(&request);
    harness.answer_requests();
    assert_eq!(find_refused_field(&results.take().unwrap()[0]), Some("document"));
    assert_eq!(get_decision(&mut harness, &document), Decision::Deleted);
}

#[test]
fn document_that_left_its_folder_before_the_deletion_can_move() {
    let mut harness = Harness::new(0);
    let [document, folder, _] = write_chain(&mut harness);
    let results = start_writes(&mut harness, vec![build_move(&document, None)]);
    let request = harness.take_request();
    harness.send_answer(&request);
    harness.ledger.write(build_move(&document, Some(&build_id(1_000))));
    harness.ledger.write(build_deletion(&folder));
    harness.answer_requests();
    assert!(results.take().unwrap()[0].as_ref().unwrap().is_changed);
}

#[test]
fn batch_keeps_the_order_of_a_move_and_a_deletion() {
    for (depth, is_move_first) in [(1, true), (2, true), (1, false), (2, false)] {
        let mut harness = Harness::new(0);
        let chain = write_chain(&mut harness);
        let mut bodies = vec![build_move(&chain[0], None), build_deletion(&chain[depth])];
        bodies.rotate_left(usize::from(!is_move_first));
        let results = run_writes(&mut harness, bodies);
        assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), [true, is_move_first]);
        let expected = if is_move_first { ALLOWED } else { Decision::Deleted };
        assert_eq!(get_decision(&mut harness, &chain[0]), expected);
    }
}

/// Lets a whole timeout pass, in which the second cell answers nothing.
pub(crate) fn answer_first_cell(harness: &mut Harness) {
    for _ in 0..=TIMEOUT_MS / 10 {
        while let Some(request) = harness.requests.pop_front() {
            if request.list_shard_requests().iter().all(|it| it.shard != ShardId(2)) {
                harness.send_answer(&request);
            }
        }
        harness.advance_ms(10);
    }
}

#[test]
fn unreadable_chain_fails_its_move_and_later_deletions_but_no_other_write() {
    for has_deletion in [false, true] {
        let mut harness = Harness::new(0);
        let [document, folder, _] = write_chain(&mut harness);
        let other = list_documents(0).nth(1).unwrap();
        let mut bodies = vec![
            build_move(&document, None),
            build_move(&other, None),
            build_body(&document, DocumentChange::Revoke(Principal::Anyone)),
        ];
        bodies.extend(has_deletion.then(|| build_deletion(&folder)));
        let results = start_writes(&mut harness, bodies);
        answer_first_cell(&mut harness);
        let results = results.take().unwrap();
        assert!(matches!(results[..3], [Err(Error::Unavailable(_)), Ok(_), Ok(_)]), "{results:?}");
        let expected = has_deletion.then_some(Err(Unavailable::EarlierMoveFailed(0).into()));
        assert_eq!(results.get(3), expected.as_ref());
    }
}

#[test]
fn unreadable_chain_does_not_withhold_the_deletion_of_the_moved_document() {
    let mut harness = Harness::new(0);
    let [document, ..] = write_chain(&mut harness);
    let bodies = vec![build_move(&document, None), build_deletion(&document)];
    let results = start_writes(&mut harness, bodies);
    answer_first_cell(&mut harness);
    let results = results.take().unwrap();
    assert!(matches!(results[..], [Err(Error::Unavailable(_)), Ok(_)]), "{results:?}");
}

/// Answers requests up to the one with the move itself, and returns that one.
pub(crate) fn wait_for_move(harness: &mut Harness) -> Received {
    loop {
        let request = wait_for_write(harness);
        let mut writes = request.list_shard_requests().iter().flat_map(|it| &it.writes);
        if writes.any(|write| matches!(write.body, WriteBody::Document { .. })) {
            return request;
        }
        harness.send_answer(&request);
    }
}

/// Answers requests and lets backoffs pass until `results` are ready.
pub(crate) fn finish_writes(
    harness: &mut Harness,
    results: &WriteResults,
) -> Vec<Result<Receipt, Error>> {
    let find_results = |_| {
        harness.answer_requests();
        harness.advance_ms(10);
        results.take()
    };
    (0..TIMEOUT_MS / 10).find_map(find_results).expect("the call ends")
}

fn count_departures(harness: &mut Harness, ancestor: &Identifier) -> usize {
    let read = Read::for_departures(ancestor, 10_000);
    let result = harness.start_call(async move |client| client.read(read).await);
    harness.answer_requests();
    result.take().unwrap().unwrap().reverse_records().len()
}

pub(crate) fn count_leaves(harness: &Harness) -> u64 {
    harness.ledger.shards.iter().map(|shard| shard.machine.version().head.size).sum()
}

#[test]
fn move_in_flight_does_not_follow_the_deletion_of_its_folder() {
    for (depth, wait_for_step) in
        [1, 2].into_iter().flat_map(|depth| [wait_for_write, wait_for_move].map(|it| (depth, it)))
    {
        let mut harness = Harness::new(0);
        let chain = write_chain(&mut harness);
        let results = start_writes(&mut harness, vec![build_move(&chain[0], None)]);
        let mut delayed_requests = vec![wait_for_step(&mut harness)];
        delayed_requests.extend(harness.requests.drain(..));
        let deletion = run_writes(&mut harness, vec![build_deletion(&chain[depth])]).remove(0);
        assert!(deletion.unwrap().is_changed);
        assert_eq!(get_decision(&mut harness, &chain[0]), Decision::Deleted);
        delayed_requests.iter().for_each(|request| harness.send_answer(request));
        let results = finish_writes(&mut harness, &results);
        assert_eq!(find_refused_field(&results[0]), Some("document"), "{results:?}");
        assert_eq!(get_decision(&mut harness, &chain[0]), Decision::Deleted);
    }
}

#[test]
fn move_in_flight_does_not_follow_the_move_of_its_folder_into_a_deleted_one() {
    let mut harness = Harness::new(0);
    let [document, folder, _] = write_chain(&mut harness);
    let results = start_writes(&mut harness, vec![build_move(&document, None)]);
    let request = wait_for_move(&mut harness);
    let other_folder = build_id(1_000);
    for body in [build_move(&folder, Some(&other_folder)), build_deletion(&other_folder)] {
        let results = start_writes(&mut harness, vec![body]);
        assert!(finish_writes(&mut harness, &results)[0].is_ok());
    }
    harness.send_answer(&request);
    assert_eq!(find_refused_field(&finish_writes(&mut harness, &results)[0]), Some("document"));
    assert_eq!(get_decision(&mut harness, &document), Decision::Deleted);
}

#[test]
fn move_takes_two_leaves_for_each_record_at_any_depth_and_leaves_none_behind() {
    let mut harness = Harness::new(0);
    let chain = Vec::from_iter((0..12).map(build_id));
    chain.windows(2).for_each(|it| harness.ledger.write(build_move(&it[0], Some(&it[1]))));
    let [sibling, subfolder] = [1_000, 1_001].map(build_id);
    harness.ledger.write(build_move(&sibling, Some(&chain[2])));
    harness.ledger.write(build_move(&subfolder, Some(&sibling)));
    // A new parent also gets the reverse record of its child.
    let moves = [(Some(&chain[1]), 2), (Some(&sibling), 6), (Some(&subfolder), 4), (None, 25)];
    for (parent, expected_count) in moves {
        let leaf_count = count_leaves(&harness);
        run_writes(&mut harness, vec![build_move(&chain[0], parent)]).remove(0).unwrap();
        assert_eq!(count_leaves(&harness) - leaf_count, expected_count, "{parent:?}");
    }
    for ancestor in chain.iter().chain([&sibling, &subfolder]) {
        assert_eq!(count_departures(&mut harness, ancestor), 0);
    }
}

#[test]
fn moves_of_one_batch_share_their_records() {
    let mut harness = Harness::new(0);
    let [_, folder, _] = write_chain(&mut harness);
    let documents = Vec::from_iter(list_documents(0).skip(1).take(200));
    documents.iter().for_each(|it| harness.ledger.write(build_move(it, Some(&folder))));
    let leaf_count = count_leaves(&harness);
    let results =
        run_writes(&mut harness, documents.iter().map(|it| build_move(it, None)).collect());
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    assert_eq!(count_leaves(&harness) - leaf_count, 200 + 4);
}

#[test]
fn deletion_prunes_any_number_of_abandoned_records() {
    let mut harness = Harness::new(0);
    let [_, folder, root] = write_chain(&mut harness);
    for first_index in [10_000, 11_000] {
        let documents = (first_index..first_index + 700).map(build_id).collect();
        let (ancestor, parent) = (folder.clone(), Some(root.clone()));
        harness.ledger.write(IndexWrite::Depart { ancestor, parent, documents }.into());
    }
    harness.ledger.write(build_deletion(&build_id(10_000)));
    assert_eq!(count_departures(&mut harness, &folder), 1_400);
    assert!(run_writes(&mut harness, vec![build_deletion(&folder)]).remove(0).unwrap().is_changed);
}

#[test]
fn deletion_behind_a_record_needs_the_moving_documents_cell_and_a_trash_does_not() {
    let mut harness = Harness::new(0);
    let [_, folder, root] = write_chain(&mut harness);
    let documents = list_documents(2).skip(1).take(1).collect();
    let depart = IndexWrite::Depart { ancestor: folder.clone(), parent: Some(root), documents };
    harness.ledger.write(depart.into());
    let bodies = vec![build_body(&folder, DocumentChange::Trash), build_deletion(&folder)];
    let results = start_writes(&mut harness, bodies);
    answer_first_cell(&mut harness);
    let results = results.take().unwrap();
    assert!(matches!(results[..], [Ok(_), Err(Error::Unavailable(_))]), "{results:?}");
}

/// The retry gets the outcome of a move that preceded its records, which another move may rely on.
#[test]
fn retry_of_an_applied_move_prunes_no_record_that_another_move_relies_on() {
    let mut harness = Harness::new(0);
    let [document, folder, _] = write_chain(&mut harness);
    let base_size = harness.ledger.shards[0].machine.version().head.size;
    let (request_id, body) = (RequestId([1; 16]), build_move(&document, None));
    let write = Write { request_id, base_size, if_version: None, actor: None, body };
    let send_write = |harness: &mut Harness| {
        let request = WriteRequest::from_write_unchecked(write.clone());
        let result = harness.start_call(async move |client| client.write(request).await);
        harness.answer_requests();
        assert_eq!(result.take().unwrap().unwrap().leaf_index, base_size);
        assert_eq!(count_departures(harness, &folder), 0);
    };
    send_write(&mut harness);
    harness.ledger.write(build_move(&document, Some(&folder)));
    let results = start_writes(&mut harness, vec![build_move(&document, None)]);
    let other_move = wait_for_move(&mut harness);
    send_write(&mut harness);
    run_writes(&mut harness, vec![build_deletion(&folder)]).remove(0).unwrap();
    harness.send_answer(&other_move);
    assert_eq!(find_refused_field(&finish_writes(&mut harness, &results)[0]), Some("document"));
    assert_eq!(get_decision(&mut harness, &document), Decision::Deleted);
}

#[test]
fn move_in_flight_does_not_follow_a_deletion_in_its_new_chain() {
    for depth in [1, 2] {
        for has_old_parent in [false, true] {
            for wait_for_step in [wait_for_write, wait_for_move] {
                let mut harness = Harness::new(0);
                let chain = write_chain(&mut harness);
                let (document, old_parent) = (build_id(1_000), build_id(1_001));
                harness.ledger.write(build_move(&document, has_old_parent.then_some(&old_parent)));
                let results =
                    start_writes(&mut harness, vec![build_move(&document, Some(&chain[1]))]);
                let mut delayed_requests = vec![wait_for_step(&mut harness)];
                delayed_requests.extend(harness.requests.drain(..));
                run_writes(&mut harness, vec![build_deletion(&chain[depth])]).remove(0).unwrap();
                delayed_requests.iter().for_each(|request| harness.send_answer(request));
                let results = finish_writes(&mut harness, &results);
                assert_eq!(find_refused_field(&results[0]), Some("parent"), "{results:?}");
                assert_eq!(get_decision(&mut harness, &document), Decision::Denied);
                for ancestor in [&old_parent, &chain[1], &chain[2]] {
                    assert_eq!(count_departures(&mut harness, ancestor), 0, "{ancestor:?}");
                }
            }
        }
    }
}

#[test]
fn move_in_flight_does_not_follow_the_move_of_its_new_folder_into_a_deleted_one() {
    let mut harness = Harness::new(0);
    let [document, folder, other_folder] = [1_000, 1_001, 1_002].map(build_id);
    let results = start_writes(&mut harness, vec![build_move(&document, Some(&folder))]);
    let request = wait_for_move(&mut harness);
    for body in [build_move(&folder, Some(&other_folder)), build_deletion(&other_folder)] {
        let results = start_writes(&mut harness, vec![body]);
        assert!(finish_writes(&mut harness, &results)[0].is_ok());
    }
    harness.send_answer(&request);
    assert_eq!(find_refused_field(&finish_writes(&mut harness, &results)[0]), Some("parent"));
    assert_eq!(get_decision(&mut harness, &document), Decision::Denied);
}

#[test]
fn new_documents_share_their_records_and_an_import_needs_none() {
    for (policy, record_leaf_count) in
        [(DeletionPolicy::RefuseAll, 4), (DeletionPolicy::RefuseRevival, 0)]
    {
        let mut harness = Harness::new(0);
        harness.client = harness.client.with_deletion_policy(policy);
        let [_, folder, _] = write_chain(&mut harness);
        let leaf_count = count_leaves(&harness);
        let bodies = list_documents(0).skip(1).take(200).map(|it| build_move(&it, Some(&folder)));
        assert!(run_writes(&mut harness, bodies.collect()).iter().all(Result::is_ok));
        assert_eq!(count_leaves(&harness) - leaf_count, 200 + 1 + record_leaf_count);
    }
}

/// Clearing the first records outlasts one pause, and another client keeps writing new ones.
#[test]
fn deletion_is_not_starved_by_moves_into_its_folder() {
    let mut harness = Harness::new(0);
    let folder = build_id(0);
    let mut first_indexes = (10_000..).step_by(1_000);
    let mut write_records = |harness: &mut Harness| {
        let documents =
            first_indexes.next().into_iter().flat_map(|it| it..it + 1_000).map(build_id);
        let (ancestor, documents) = (folder.clone(), documents.collect());
        harness.ledger.write(IndexWrite::Depart { ancestor, parent: None, documents }.into());
    };
    (0..3).for_each(|_| write_records(&mut harness));
    let results = start_writes(&mut harness, vec![build_deletion(&folder)]);
    let find_results = |_| {
        let requests = Vec::from_iter(harness.requests.drain(..));
        harness.advance_ms(ROUND_TRIP_MS);
        write_records(&mut harness);
        requests.iter().for_each(|request| harness.send_answer(request));
        results.take()
    };
    let results = (0..=TIMEOUT_MS / ROUND_TRIP_MS).find_map(find_results).expect("the call ends");
    assert!(results[0].is_ok(), "{results:?}");
}

fn start_move_with_version(harness: &mut Harness, body: WriteBody, version: u64) -> WriteResults {
    let request = WriteRequest::from(body).if_version(Some(version));
    harness.start_call(async move |client| vec![client.write(request).await])
}

#[test]
fn rejected_move_leaves_no_record() {
    let expected = [Err(Error::Rejected(Rejection::VersionMismatch))];
    let mut harness = Harness::new(0);
    let [document, folder, root] = write_chain(&mut harness);
    let other_folder = build_id(1_000);
    let body = build_move(&document, Some(&other_folder));
    let leaf_count = count_leaves(&harness);
    let results = start_move_with_version(&mut harness, body.clone(), 0);
    assert_eq!(finish_writes(&mut harness, &results), expected);
    assert_eq!(count_leaves(&harness), leaf_count + 1);

    let results = start_move_with_version(&mut harness, body, 1);
    let request = wait_for_move(&mut harness);
    assert_eq!(count_departures(&mut harness, &folder), 1);
    harness.ledger.write(build_body(&document, DocumentChange::Trash));
    harness.send_answer(&request);
    assert_eq!(finish_writes(&mut harness, &results), expected);
    for ancestor in [&folder, &root, &other_folder] {
        assert_eq!(count_departures(&mut harness, ancestor), 0, "{ancestor:?}");
    }
}

#[test]
fn reissued_move_leaves_no_record_on_its_former_chain() {
    let mut harness = Harness::new(0);
    let [document, folder, root] = write_chain(&mut harness);
    let results = start_writes(&mut harness, vec![build_move(&document, None)]);
    let request = wait_for_move(&mut harness);
    harness.ledger.write(build_move(&document, Some(&build_id(1_000))));
    harness.send_answer(&request);
    finish_writes(&mut harness, &results).remove(0).unwrap();
    for ancestor in [&folder, &root] {
        assert_eq!(count_departures(&mut harness, ancestor), 0, "{ancestor:?}");
    }
}

#[test]
fn later_move_removes_the_records_of_one_that_failed_in_an_outage() {
    let mut harness = Harness::new(0);
    let (document, folder) = (list_documents(2).next().unwrap(), list_documents(0).next().unwrap());
    let results = start_writes(&mut harness, vec![build_move(&document, Some(&folder))]);
    let late_request = wait_for_move(&mut harness);
    answer_first_cell(&mut harness);
    assert!(matches!(results.take().unwrap()[0], Err(Error::OutcomeUnknown(_))));
    harness.advance_ms(2_000);
    assert_eq!(count_departures(&mut harness, &folder), 1);
    let body = build_move(&list_documents(2).nth(1).unwrap(), Some(&folder));
    let results = start_writes(&mut harness, vec![body]);
    finish_writes(&mut harness, &results).remove(0).unwrap();
    assert_eq!(count_departures(&mut harness, &folder), 0);
    run_writes(&mut harness, vec![build_deletion(&folder)]).remove(0).unwrap();
    harness.build_response(&late_request);
    assert_eq!(get_decision(&mut harness, &document), Decision::Denied);
}

/// The 300,000 records of all moves could take the whole timeout.
#[test]
fn batch_of_moves_into_a_deep_folder_applies_some_before_it_writes_all_records() {
    let mut harness = Harness::new(0);
    let chain = Vec::from_iter((0..100).map(build_id));
    chain.windows(2).for_each(|it| harness.ledger.write(build_move(&it[0], Some(&it[1]))));
    let bodies = (1_000..4_000).map(|it| build_move(&build_id(it), Some(&chain[0])));
    let (_results, mut record_count) = (start_writes(&mut harness, bodies.collect()), 0);
    loop {
        let request = wait_for_write(&mut harness);
        for write in request.list_shard_requests().iter().flat_map(|it| &it.writes) {
            match &write.body {
                WriteBody::Index(write) => {
                    if let IndexWrite::Depart { documents, .. } = &**write {
                        record_count += documents.len();
                    }
                }
                _ => return assert!((100..34_000).contains(&record_count), "{record_count}"),
            }
        }
        harness.send_answer(&request);
    }
}

#[test]
fn client_removes_the_records_of_timed_out_moves_without_another_move() {
    let mut harness = Harness::new(0);
    let folder = list_documents(0).next().unwrap();
    let documents = list_documents(1).take(300).chain(list_documents(2).take(1));
    let results =
        start_writes(&mut harness, documents.map(|it| build_move(&it, Some(&folder))).collect());
    while let Some(request) = harness.requests.pop_front() {
        let mut writes = request.list_shard_requests().iter().flat_map(|it| &it.writes);
        if !writes.any(|write| matches!(write.body, WriteBody::Document { .. })) {
            harness.send_answer(&request);
        }
    }
    (0..TIMEOUT_MS / 100 + 30).for_each(|_| harness.advance_ms(100));
    assert!(results.take().unwrap().iter().all(Result::is_err));
    harness.requests.clear();
    assert_eq!(count_departures(&mut harness, &folder), 301);
    let _cleanup = harness.start_call(async |client| client.remove_abandoned_records().await);
    answer_first_cell(&mut harness);
    assert_eq!(count_departures(&mut harness, &folder), 1, "only the stopped cell's remains");
    harness.advance_ms(2_000);
    let _cleanup = harness.start_call(async |client| client.remove_abandoned_records().await);
    (0..100).for_each(|_| {
        harness.answer_requests();
        harness.advance_ms(10);
    });
    assert_eq!(count_departures(&mut harness, &folder), 0);
}

/// A known issue: only the document's cell knows whether its move can still apply.
#[test]
#[should_panic(expected = "Unavailable")]
fn move_of_an_ended_process_does_not_block_a_deletion_during_an_outage() {
    let mut mover = Harness::new(0);
    let (document, folder) = (list_documents(2).next().unwrap(), list_documents(0).next().unwrap());
    let _results = start_writes(&mut mover, vec![build_move(&document, Some(&folder))]);
    wait_for_move(&mut mover);
    let mut harness = Harness::new(0);
    std::mem::swap(&mut harness.ledger, &mut mover.ledger);
    let results = start_writes(&mut harness, vec![build_deletion(&folder)]);
    answer_first_cell(&mut harness);
    results.take().unwrap().remove(0).unwrap();
}
