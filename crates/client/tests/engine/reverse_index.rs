//! Every membership has its reverse record, and groups nest without cycles.

use std::collections::BTreeSet;

use freshledger_client::{BackfillPosition, Error, Unavailable};
use freshledger_protocol::{
    Edge, FormatVersion, GroupChange, IndexWrite, ObjectKey, Principal, Read, RequestId, ShardId,
    Write, WriteBody,
};

use crate::final_deletions::{
    answer_first_cell, count_leaves, find_refused_field, run_writes, start_writes,
};
use crate::harness::{Harness, Received};
use crate::ledger::{build_id, build_user};

fn build_group(index: usize) -> Principal {
    Principal::Group(build_id(index))
}

fn build_addition(group: usize, member: Principal) -> WriteBody {
    WriteBody::Group { group: build_id(group), changes: vec![GroupChange::Add(member)] }
}

fn build_removal(group: usize, member: Principal) -> WriteBody {
    WriteBody::Group { group: build_id(group), changes: vec![GroupChange::Remove(member)] }
}

fn find_user(shard: u8) -> Principal {
    let is_on_shard = |user: &_| ObjectKey::for_account(user).compute_shard(3) == ShardId(shard);
    (0..).map(build_user).find(is_on_shard).unwrap()
}

fn find_group_index(shard: u8) -> usize {
    (0..)
        .find(|index| ObjectKey::for_group(&build_id(*index)).compute_shard(3) == ShardId(shard))
        .unwrap()
}

pub(crate) fn run_call<T: 'static>(
    harness: &mut Harness,
    call: impl AsyncFnOnce(freshledger_client::Client) -> T + 'static,
) -> T {
    let result = harness.start_call(call);
    harness.answer_requests();
    result.take().unwrap()
}

pub(crate) fn write_all(harness: &mut Harness, bodies: impl IntoIterator<Item = WriteBody>) {
    let results = run_writes(harness, bodies.into_iter().collect());
    assert!(results.iter().all(Result::is_ok), "{results:?}");
}

/// Lists the edges of the reverse records of `members`.
fn list_records(
    harness: &mut Harness,
    members: impl IntoIterator<Item = Principal>,
) -> BTreeSet<Edge> {
    let members = Vec::from_iter(members);
    let reads = Vec::from_iter(members.iter().map(|member| Read::for_memberships(member, 256)));
    let pages = run_call(harness, async move |client| client.read_many(&reads).await);
    let edges = members.into_iter().zip(pages).flat_map(|(member, page)| {
        let records = page.unwrap().reverse_records().to_vec().into_iter();
        records.map(move |record| Edge::Member { group: record.target, member: member.clone() })
    });
    edges.collect()
}

/// Answers requests up to the first with a write that `is_selected`, and returns that one.
pub(crate) fn wait_for_write(
    harness: &mut Harness,
    is_selected: impl Fn(&WriteBody) -> bool,
) -> Received {
    loop {
        let request = harness.requests.pop_front().expect("the call sends such a write");
        let mut writes = request.list_shard_requests().iter().flat_map(|it| &it.writes);
        if writes.any(|write| is_selected(&write.body)) {
            return request;
        }
        harness.send_answer(&request);
    }
}

pub(crate) fn is_prune(body: &WriteBody) -> bool {
    matches!(body, WriteBody::Index(write) if matches!(**write, IndexWrite::PruneReverse { .. }))
}

pub(crate) fn create_old_cluster(format_version: FormatVersion) -> Harness {
    let mut harness = Harness::with_admin_credential(0);
    harness.ledger = harness.ledger.to_empty(format_version);
    harness
}

pub(crate) fn activate_format(harness: &mut Harness) {
    for version in FormatVersion::ACTIVATION_STEPS {
        harness.ledger.shards.iter_mut().for_each(|shard| shard.format_version = version);
        (0..3).for_each(|it| {
            harness.ledger.write(WriteBody::ActivateFormat { shard: ShardId(it), version })
        });
    }
}

/// Runs up to `step_count` steps from `position`. Returns the next position, unless the index is complete.
pub(crate) fn run_backfill(
    harness: &mut Harness,
    position: Option<BackfillPosition>,
    step_count: usize,
) -> Option<BackfillPosition> {
    run_call(harness, async move |client| {
        let mut backfill = client.begin_backfill(position).await.unwrap()?;
        for _ in 0..step_count {
            backfill.run_step().await.unwrap().then_some(())?;
        }
        Some(backfill.position())
    })
}

pub(crate) fn is_index_complete(harness: &mut Harness) -> bool {
    let states = run_call(harness, async |client| client.read_index_states().await.unwrap());
    states.iter().all(|state| state.is_some_and(|state| state.supports_listings()))
}

#[test]
fn batch_of_additions_takes_one_more_leaf_for_each_shard_of_its_members() {
    let mut harness = Harness::new(0);
    write_all(
        &mut harness,
        (0..3).map(|it| build_addition(find_group_index(it), build_user(1_000))),
    );
    write_all(&mut harness, [build_addition(0, build_user(0))]);
    let leaf_count = count_leaves(&harness);
    write_all(&mut harness, (1..400).map(|user| build_addition(user % 20, build_user(user))));
    assert_eq!(count_leaves(&harness) - leaf_count, 399 + 3);
    assert_eq!(list_records(&mut harness, (0..400).map(build_user)).len(), 400);
}

#[test]
fn stopped_cell_of_a_member_fails_its_addition_but_no_removal() {
    let (mut harness, group) = (Harness::new(0), find_group_index(0));
    let subgroup = build_group(find_group_index(2));
    write_all(&mut harness, [build_addition(group, subgroup.clone())]);
    let bodies = vec![
        build_addition(group, find_user(2)),
        build_addition(group, find_user(1)),
        build_removal(group, subgroup),
    ];
    let results = start_writes(&mut harness, bodies);
    answer_first_cell(&mut harness);
    let results = results.take().unwrap();
    assert!(matches!(results[..], [Err(Error::Unavailable(_)), Ok(_), Ok(_)]), "{results:?}");
}

#[test]
fn removals_prune_the_records_of_a_subgroup_at_once_and_of_accounts_in_batches() {
    let mut harness = Harness::new(0);
    let list_members = || (0..256).map(build_user).chain([build_group(1)]);
    write_all(&mut harness, list_members().map(|member| build_addition(0, member)));
    write_all(&mut harness, [build_removal(0, build_group(1))]);
    write_all(&mut harness, (0..255).map(|user| build_removal(0, build_user(user))));
    assert_eq!(list_records(&mut harness, list_members()).len(), 256);
    write_all(&mut harness, [build_addition(0, build_user(7))]);
    write_all(&mut harness, [build_removal(0, build_user(255))]);
    let expected = Edge::Member { group: build_id(0), member: build_user(7) };
    assert_eq!(list_records(&mut harness, list_members()), [expected].into());
}

#[test]
fn write_that_removes_and_then_adds_a_subgroup_keeps_its_record() {
    let mut harness = Harness::new(0);
    let changes = vec![GroupChange::Remove(build_group(1)), GroupChange::Add(build_group(1))];
    write_all(&mut harness, [WriteBody::Group { group: build_id(0), changes }]);
    assert_eq!(list_records(&mut harness, [build_group(1)]).len(), 1);
}

#[test]
fn delayed_prune_keeps_the_record_of_a_later_addition() {
    let mut harness = Harness::new(0);
    write_all(&mut harness, [build_addition(0, build_group(1))]);
    let _removal = start_writes(&mut harness, vec![build_removal(0, build_group(1))]);
    let prune = wait_for_write(&mut harness, is_prune);
    write_all(&mut harness, [build_addition(0, build_group(1))]);
    harness.send_answer(&prune);
    assert_eq!(list_records(&mut harness, [build_group(1)]).len(), 1);
}

#[test]
fn addition_whose_record_was_pruned_writes_it_again() {
    let (mut harness, addition) = (Harness::new(0), build_addition(0, build_group(1)));
    write_all(&mut harness, [addition.clone()]);
    let results = start_writes(&mut harness, vec![addition.clone()]);
    let request = wait_for_write(&mut harness, |body| *body == addition);
    write_all(&mut harness, [build_removal(0, build_group(1))]);
    assert_eq!(list_records(&mut harness, [build_group(1)]).len(), 0);
    harness.send_answer(&request);
    harness.answer_requests();
    assert!(results.take().unwrap()[0].as_ref().unwrap().is_changed);
    assert_eq!(list_records(&mut harness, [build_group(1)]).len(), 1);
}

#[test]
fn addition_is_not_starved_by_a_removal_during_each_write_of_its_record() {
    let (mut harness, addition) = (Harness::new(0), build_addition(0, build_group(1)));
    let (results, mut removal_count) = (start_writes(&mut harness, vec![addition]), 0);
    let results = (0..1_000).find_map(|_| {
        while let Some(request) = harness.requests.pop_front() {
            let mut writes = request.list_shard_requests().iter().flat_map(|it| &it.writes);
            if writes.any(|write| matches!(write.body, WriteBody::Index(_))) {
                harness.ledger.write(build_removal(0, build_group(1)));
                removal_count += 1;
            }
            harness.send_answer(&request);
        }
        harness.advance_ms(10);
        results.take()
    });
    assert!(results.expect("the addition ends")[0].as_ref().unwrap().is_changed);
    assert_eq!(removal_count, 3);
    // Neither a later addition nor a prune ends the record, on which a delayed attempt may rely.
    write_all(&mut harness, [build_addition(0, build_group(1))]);
    write_all(&mut harness, [build_removal(0, build_group(1))]);
    assert_eq!(list_records(&mut harness, [build_group(1)]).len(), 1);
}

#[test]
fn retry_of_an_applied_removal_keeps_the_record_of_a_later_addition() {
    let mut harness = Harness::new(0);
    let (group, addition) =
        (find_group_index(0), build_addition(find_group_index(0), build_group(100)));
    write_all(&mut harness, [addition.clone()]);
    let base_size = harness.ledger.shards[0].machine.version().head.size;
    let (request_id, body) = (RequestId([1; 16]), build_removal(group, build_group(100)));
    let write = Write { request_id, base_size, if_version: None, actor: None, body };
    for expected_count in [0, 1] {
        let write = write.clone();
        run_call(&mut harness, async move |client| {
            client
                .write(freshledger_client::WriteRequest::from_write_unchecked(write))
                .await
                .unwrap()
        });
        assert_eq!(list_records(&mut harness, [build_group(100)]).len(), expected_count);
        write_all(&mut harness, [addition.clone()]);
    }
}

#[test]
fn cycle_and_seventeenth_level_are_refused_alone_and_within_a_batch() {
    let chain = || (0..15).map(|group| build_addition(group, build_group(group + 1)));
    let cases = [
        (build_addition(3, build_group(3)), "cycle"),
        (build_addition(15, build_group(0)), "cycle"),
        (build_addition(8, build_group(7)), "cycle"),
        (build_addition(15, build_group(16)), "limit of 16 levels"),
        (build_addition(16, build_group(0)), "limit of 16 levels"),
    ];
    for is_one_batch in [false, true] {
        let (mut harness, mut bodies) = (Harness::new(0), Vec::new());
        match is_one_batch {
            true => bodies.extend(chain()),
            false => chain().for_each(|body| write_all(&mut harness, [body])),
        }
        let valid = [build_addition(0, build_group(15)), build_addition(15, build_user(0))];
        bodies.extend(valid.into_iter().chain(cases.iter().map(|(body, _)| body.clone())));
        let mut results = run_writes(&mut harness, bodies);
        for (result, (_, reason)) in
            results.split_off(results.len() - cases.len()).iter().zip(&cases)
        {
            assert_eq!(find_refused_field(result), Some("principal"), "{result:?}");
            assert!(result.as_ref().unwrap_err().to_string().contains(reason), "{result:?}");
        }
        assert!(results.iter().all(Result::is_ok), "{results:?}");
    }
}

#[test]
fn record_without_its_edge_forms_no_cycle() {
    let mut harness = Harness::new(0);
    write_all(&mut harness, [build_addition(0, build_group(1))]);
    harness.ledger.write(build_removal(0, build_group(1)));
    write_all(&mut harness, [build_addition(1, build_group(0))]);
}

#[test]
fn old_cluster_gets_no_record_and_refuses_a_subgroup() {
    let mut harness = create_old_cluster(FormatVersion::V3);
    write_all(&mut harness, [build_addition(0, build_user(0))]);
    let results = run_writes(&mut harness, vec![build_addition(0, build_group(1))]);
    assert!(
        results[0].as_ref().unwrap_err().to_string().contains("cluster upgrade"),
        "{results:?}"
    );
    assert_eq!(list_records(&mut harness, [build_user(0)]), BTreeSet::new());
}

#[test]
fn backfill_indexes_groups_of_every_format_version_and_resumes() {
    let mut harness = create_old_cluster(FormatVersion::V2);
    let large_group = (0..3_000).map(|user| (0, user));
    let edges = Vec::from_iter(large_group.chain((1..7_000).map(|group| (group, group % 3_000))));
    for (index, &(group, user)) in edges.iter().enumerate() {
        if index == 9_990 {
            harness.ledger.shards.iter_mut().for_each(|it| it.format_version = FormatVersion::V3);
        }
        harness.ledger.write(build_addition(group, build_user(user)));
    }
    activate_format(&mut harness);
    let mut position = run_backfill(&mut harness, None, 1);
    for _ in 0..100 {
        assert!(!is_index_complete(&mut harness));
        position = run_backfill(&mut harness, position, 1);
        if position.is_none() {
            break;
        }
    }
    assert!(is_index_complete(&mut harness));
    let expected =
        edges.iter().map(|it| Edge::Member { group: build_id(it.0), member: build_user(it.1) });
    assert_eq!(list_records(&mut harness, (0..3_000).map(build_user)), expected.collect());
    let leaf_count = count_leaves(&harness);
    assert_eq!((run_backfill(&mut harness, None, 1), count_leaves(&harness)), (None, leaf_count));
}

#[test]
fn addition_from_before_the_backfill_is_reissued_with_its_record() {
    let (mut harness, addition) =
        (create_old_cluster(FormatVersion::V3), build_addition(0, build_user(0)));
    let results = start_writes(&mut harness, vec![addition.clone()]);
    let request = wait_for_write(&mut harness, |body| *body == addition);
    activate_format(&mut harness);
    assert_eq!(run_backfill(&mut harness, None, 100), None);
    harness.send_answer(&request);
    harness.answer_requests();
    assert!(results.take().unwrap()[0].as_ref().unwrap().is_changed);
    assert_eq!(list_records(&mut harness, [build_user(0)]).len(), 1);
}

#[test]
fn outdated_backfill_does_not_complete_and_starts_again() {
    let mut harness = create_old_cluster(FormatVersion::V3);
    harness.ledger.write(build_addition(find_group_index(0), build_user(0)));
    activate_format(&mut harness);
    let mut backfill =
        run_call(&mut harness, async |client| client.begin_backfill(None).await.unwrap().unwrap());
    harness.ledger.write(IndexWrite::Begin { shard: ShardId(1), id: [7; 16] }.into());
    let (error, position) = run_call(&mut harness, async move |_| {
        loop {
            match backfill.run_step().await {
                Ok(is_unfinished) => assert!(is_unfinished),
                Err(error) => break (error, backfill.position()),
            }
        }
    });
    assert_eq!(error, Unavailable::BackfillOutdated.into());
    assert!(run_backfill(&mut harness, Some(position), 2).is_some());
    assert_eq!(run_backfill(&mut harness, None, 100), None);
    assert!(is_index_complete(&mut harness));
}

#[test]
fn record_that_missed_its_window_is_reissued_on_every_shard() {
    for shard in 0..3 {
        let mut harness = Harness::with_window(0, 4);
        let (user, group) = (find_user(shard), find_group_index((shard + 1) % 3));
        let results = start_writes(&mut harness, vec![build_addition(group, user.clone())]);
        let request = wait_for_write(&mut harness, |body| matches!(body, WriteBody::Index(_)));
        (0..4).for_each(|_| {
            harness.ledger.write(build_removal(find_group_index(shard), build_user(0)))
        });
        harness.send_answer(&request);
        harness.answer_requests();
        assert!(results.take().unwrap()[0].is_ok());
        assert_eq!(list_records(&mut harness, [user]).len(), 1);
    }
}
