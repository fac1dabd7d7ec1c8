//! The rounds of a batch of checks: how many there are, and how many reads each has.

use freshledger_client::{CheckBudget, CheckResult, Decision, Error};
use freshledger_protocol::*;
use freshledger_wire::Response;
use itertools::Itertools;

use crate::ancestor_hints::list_documents;
use crate::harness::{Harness, Received, TIMEOUT_MS};
use crate::ledger::{build_id, build_user};
use crate::runtime::CallResult;

const ALLOWED: Decision = Decision::Allowed(Role::Viewer);
const ROUND_READS_MAX: usize = 257 * 258;

/// Returns a client whose document 0 is granted to `group_count` groups. The users with an even
/// number below 10,000 are in the first.
fn build_harness(group_count: usize) -> Harness {
    // In format 5, a check beside many groups reads the reverse records instead.
    build_harness_in_format(
        group_count,
        if group_count > 16 { FormatVersion::V4 } else { FormatVersion::V5 },
    )
}

fn build_harness_in_format(group_count: usize, format_version: FormatVersion) -> Harness {
    let mut harness = Harness::new(0);
    harness.ledger = harness.ledger.to_empty(format_version);
    for start in (0..10_000).step_by(1_000) {
        let users = (start..start + 1_000).step_by(2).map(build_user);
        if format_version >= FormatVersion::V5 && group_count > 16 {
            add_reverse_records(&mut harness, users.clone());
        }
        let changes = users.map(GroupChange::Add).collect();
        harness.ledger.write(WriteBody::Group { group: build_id(0), changes });
    }
    let groups = (0..group_count).map(build_id).map(Principal::Group);
    let changes = groups.map(|group| DocumentChange::Grant(group, Role::Viewer)).collect();
    harness.ledger.write(WriteBody::Document { document: build_id(0), changes });
    // With these heads no check needs a third step, and with this credit a whole round is sent at once.
    for shard in 0..3 {
        let _result = harness.start_head_call(shard);
        answer_round(&mut harness);
    }
    harness
}

/// Records that `members` are about to join group 0.
fn add_reverse_records(harness: &mut Harness, members: impl Iterator<Item = Principal>) {
    let edges = members.map(|member| Edge::Member { group: build_id(0), member });
    for (shard, edges) in edges.into_group_map_by(|edge| edge.compute_reverse_shard(3)) {
        let write = IndexWrite::AddReverse { shard, edges, is_permanent: false };
        harness.ledger.write(WriteBody::Index(Box::new(write)));
    }
}

/// Starts checks of document 0, each for another user, so that no two reads are equal.
fn start_batch(harness: &mut Harness, count: usize) -> CallResult<Vec<Result<CheckResult, Error>>> {
    let checks = Vec::from_iter((0..count).map(|index| (build_id(0), build_user(index))));
    harness.start_call(async move |client| client.check_many(&checks).await)
}

/// Answers the requests that have arrived, and returns their reads.
fn answer_round(harness: &mut Harness) -> Vec<Read> {
    harness.advance_ms(20);
    let mut reads = Vec::new();
    for request in std::mem::take(&mut harness.requests) {
        reads.extend(request.list_shard_requests().iter().flat_map(|request| &request.reads));
        let response = harness.build_response(&request);
        harness.send_response(&request, response, Some(u32::MAX));
    }
    reads
}

/// Verifies a batch's decisions, and returns each round's numbers of document reads and group reads.
fn run_batch(group_count: usize, check_count: usize) -> Vec<(usize, usize)> {
    let mut harness = build_harness(group_count);
    let (result, mut rounds) = (start_batch(&mut harness, check_count), Vec::new());
    while let reads @ [_, ..] = &answer_round(&mut harness)[..] {
        let count_reads = |kind| reads.iter().filter(|read| read.object().kind == kind).count();
        rounds.push((count_reads(ObjectKind::Document), count_reads(ObjectKind::Group)));
    }
    let decisions = result.take().unwrap().into_iter().map(|result| result.unwrap().decision);
    assert!(decisions.eq([ALLOWED, Decision::Denied].into_iter().cycle().take(check_count)));
    rounds
}

#[test]
fn batch_with_256_group_grants_bounds_its_reads_and_its_unfinished_checks() {
    let mut unfinished_count = 0;
    for (document_count, group_count) in run_batch(256, 1_100) {
        assert!(2 * document_count + group_count <= ROUND_READS_MAX, "{group_count} group reads");
        unfinished_count += document_count;
        assert!(unfinished_count <= 256, "{unfinished_count} unfinished checks");
        unfinished_count -= group_count / 256;
    }
    assert_eq!(unfinished_count, 0, "no read is repeated");
}

#[test]
fn batch_of_256_checks_takes_one_round_for_each_step() {
    assert_eq!(run_batch(256, 256), [(256, 0), (0, 65_536)]);
}

/// Verifies the decisions of a batch beside 256 groups in format 5, and returns each round's numbers of
/// reads: of the document, of reverse records, and of groups.
fn run_upward_batch(check_count: usize) -> Vec<[usize; 3]> {
    let mut harness = build_harness_in_format(256, FormatVersion::V5);
    let (result, mut rounds) = (start_batch(&mut harness, check_count), Vec::new());
    while let reads @ [_, ..] = &answer_round(&mut harness)[..] {
        rounds.push(count_upward_reads(reads));
    }
    let decisions = result.take().unwrap().into_iter().map(|result| result.unwrap().decision);
    assert!(decisions.eq([ALLOWED, Decision::Denied].into_iter().cycle().take(check_count)));
    rounds
}

fn count_upward_reads(reads: &[Read]) -> [usize; 3] {
    let kinds: [fn(&&Read) -> bool; 3] = [
        |read| matches!(read, Read::Access { .. }),
        |read| matches!(read, Read::Reverse { .. }),
        |read| read.object().kind == ObjectKind::Group && !matches!(read, Read::Reverse { .. }),
    ];
    kinds.map(|is_counted| reads.iter().filter(is_counted).count())
}

#[test]
fn upward_batch_with_256_group_grants_bounds_its_reads_and_its_unfinished_checks() {
    let rounds = run_upward_batch(1_100);
    for round @ [document_count, ..] in &rounds {
        // Each unfinished check has one read in a round, and every other check ends a round earlier.
        let unfinished_count: usize = round.iter().sum();
        assert!(*document_count <= 256 && unfinished_count <= 256 * 5 / 2, "{round:?}");
    }
    let totals = [0, 1, 2].map(|kind| rounds.iter().map(|round| round[kind]).sum::<usize>());
    // Group 0 has reverse records too.
    assert_eq!(totals, [1_100, 1_101, 550], "no read is repeated");
    assert!(rounds.len() <= 8, "{rounds:?}");
}

#[test]
fn upward_batch_of_256_checks_takes_one_round_for_each_step() {
    assert_eq!(run_upward_batch(256), [[256, 0, 0], [0, 256, 0], [0, 1, 128]]);
}

#[test]
fn large_batch_with_few_group_grants_takes_one_more_round() {
    assert_eq!(run_batch(2, 1_024), [(1_024, 0), (0, 2_048)]);
    assert_eq!(run_batch(2, 10_000), [(32, 0), (9_968, 64), (0, 19_936)]);
}

/// Returns `count` documents whose parent is document 0.
fn create_children(harness: &mut Harness, count: usize) -> Vec<Identifier> {
    let documents = Vec::from_iter((1..=count).map(build_id));
    for document in documents.iter().cloned() {
        let changes = vec![DocumentChange::for_parent(Some(build_id(0)))];
        harness.ledger.write(WriteBody::Document { document, changes });
    }
    documents
}

#[test]
fn batch_reads_a_shared_folder_and_its_memberships_once() {
    assert_shared_reads(FormatVersion::V4, 256, 0);
}

#[test]
fn upward_batch_reads_a_shared_folder_and_its_memberships_once() {
    assert_shared_reads(FormatVersion::V5, 1, 2);
}

fn assert_shared_reads(format_version: FormatVersion, entry_count: usize, reverse_count: usize) {
    for (document_count, budget) in [(200, None), (3_000, Some(CheckBudget::default()))] {
        let mut harness = build_harness_in_format(256, format_version);
        let documents = create_children(&mut harness, document_count);
        let checks = Vec::from_iter(documents.into_iter().map(|id| (id, build_user(0))));
        // With these heads, no read precedes a move.
        let _results = [0, 1, 2].map(|shard| harness.start_head_call(shard));
        answer_round(&mut harness);
        let result = harness.start_call(async move |client| {
            client.with_check_budget(budget.as_ref()).check_many(&checks).await
        });
        let rounds = Vec::from_iter((0..20).map(|_| answer_round(&mut harness)));
        assert!(result.take().unwrap().into_iter().all(|it| it.unwrap().decision == ALLOWED));
        assert!(rounds.iter().all(|reads| reads.iter().all_unique()));
        let count_reads =
            |is_counted: fn(&&Read) -> bool| rounds.iter().flatten().filter(is_counted).count();
        assert_eq!(count_reads(|read| matches!(read, Read::Access { .. })), document_count + 1);
        assert_eq!(count_reads(|read| matches!(read, Read::Entry { .. })), entry_count);
        assert_eq!(count_reads(|read| matches!(read, Read::Reverse { .. })), reverse_count);
    }
}

#[test]
fn shared_membership_does_not_allow_a_document_that_was_moved_after_its_removal() {
    let mut harness = build_harness(1);
    let documents = create_children(&mut harness, 2_000);
    let mut checks = Vec::from_iter(documents.into_iter().map(|id| (id, build_user(0))));
    // More checks than fit into three rounds, so that the last starts after the membership has arrived.
    checks.extend(vec![(build_id(2_001), Principal::Anyone); 100_000]);
    checks.push((build_id(2_002), build_user(0)));
    let result = harness.start_call(async move |client| client.check_many(&checks).await);
    while !answer_round(&mut harness).iter().any(|read| matches!(read, Read::Entry { .. })) {}
    let changes = vec![GroupChange::Remove(build_user(0))];
    harness.ledger.write(WriteBody::Group { group: build_id(0), changes });
    let changes = vec![DocumentChange::for_parent(Some(build_id(0)))];
    harness.ledger.write(WriteBody::Document { document: build_id(2_002), changes });
    let reads = Vec::from_iter((0..20).flat_map(|_| answer_round(&mut harness)));
    assert!(reads.iter().any(|it| *it.object() == ObjectKey::for_document(&build_id(2_002))));
    let results = result.take().unwrap();
    let decisions =
        [results.first(), results.last()].map(|it| it.unwrap().clone().unwrap().decision);
    assert_eq!(decisions, [ALLOWED, Decision::Denied]);
}

#[test]
fn equal_reads_of_one_call_are_sent_once() {
    let mut harness = build_harness(0);
    let reads = [0, 1, 0].map(|id| Read::Header { object: ObjectKey::for_document(&build_id(id)) });
    let result = harness.start_call(async move |client| client.read_many(&reads).await);
    assert_eq!(answer_round(&mut harness).len(), 2);
    assert!(result.take().unwrap().into_iter().map(|it| *it.unwrap().read()).eq(reads));
}

#[test]
fn prefix_without_group_grants_does_not_start_all_checks() {
    [FormatVersion::V4, FormatVersion::V5].into_iter().for_each(assert_bounded_start);
}

fn assert_bounded_start(format_version: FormatVersion) {
    let mut harness = build_harness_in_format(256, format_version);
    let build_check = |index| (build_id(usize::from(index < 2_000)), build_user(index));
    let checks = Vec::from_iter((0..10_000).map(build_check));
    let _result = harness.start_call(async move |client| client.check_many(&checks).await);
    let reads = [answer_round(&mut harness), answer_round(&mut harness)].concat();
    let started_count = reads.iter().filter(|read| matches!(read, Read::Access { .. })).count();
    assert!((256..512).contains(&started_count), "{started_count} started checks");
}

#[test]
fn checks_of_a_stalled_shard_do_not_block_later_checks() {
    let mut harness = build_harness(1);
    let [stalled, available] = [(2, 5_000), (0, 10)].map(|(shard, count)| {
        let is_on_shard = |id: &_| ObjectKey::for_document(id).compute_shard(3) == ShardId(shard);
        vec![((1..).map(build_id).find(is_on_shard).unwrap(), Principal::Anyone); count]
    });
    // The sample contains only stalled checks.
    let checks = [stalled, available].concat();
    let result = harness.start_call(async move |client| client.check_many(&checks).await);
    let mut stalled_request: Option<Received> = None;
    for _ in 0..TIMEOUT_MS / 50 {
        while let Some(request) = harness.requests.pop_front() {
            match request.list_shard_requests()[0].shard {
                ShardId(2) => stalled_request = Some(request),
                _ => harness.send_answer(&request),
            }
        }
        harness.send_response(stalled_request.as_ref().unwrap(), Response::Pending, None);
        harness.advance_ms(50);
    }
    let results = result.take().unwrap();
    assert!(results[..5_000].iter().all(|result| matches!(result, Err(Error::Unavailable(_)))));
    assert!(results[5_000..].iter().all(Result::is_ok));
}

/// Returns a document with 8 ancestors, which the client has seen. Only the root is on shard 2.
fn build_chain_with_remote_root(harness: &mut Harness) -> Identifier {
    let chain = Vec::from_iter(list_documents(0).skip(1).take(8).chain(list_documents(2).take(1)));
    for pair in chain.windows(2) {
        let changes = vec![DocumentChange::for_parent(Some(pair[1].clone()))];
        harness.ledger.write(WriteBody::Document { document: pair[0].clone(), changes });
    }
    let document = chain[0].clone();
    let result =
        harness.start_call(async move |client| client.check(&document, &Principal::Anyone).await);
    harness.answer_requests();
    result.take().unwrap().unwrap();
    chain[0].clone()
}

/// Advances the clock by `duration_ms`, and answers every request except those for shard 2.
fn stall_second_cell(harness: &mut Harness, duration_ms: u64) {
    for _ in 0..duration_ms / 50 {
        while let Some(request) = harness.requests.pop_front() {
            if request.list_shard_requests().first().is_none_or(|it| it.shard != ShardId(2)) {
                let response = harness.build_response(&request);
                harness.send_response(&request, response, Some(u32::MAX));
            }
        }
        harness.advance_ms(50);
    }
}

#[test]
fn one_stalled_check_delays_only_one_round_of_its_batch() {
    let mut harness = build_harness(0);
    let build_check = |shard| (list_documents(shard).nth(1).unwrap(), Principal::Anyone);
    // The sample, and then four rounds.
    let checks = [vec![build_check(2)], vec![build_check(0); 100_000]].concat();
    let _result = harness.start_call(async move |client| client.check_many(&checks).await);
    stall_second_cell(&mut harness, TIMEOUT_MS / 3);
    harness.advance_ms(TIMEOUT_MS / 3);
    let mut requests = harness.requests.iter().flat_map(Received::list_shard_requests);
    assert!(requests.all(|request| request.shard != ShardId(0) || request.reads.is_empty()));
}

#[test]
fn batch_whose_hinted_ancestor_is_stalled_starts_every_check_and_ends_at_its_timeout() {
    let mut harness = build_harness(1);
    let nested = (build_chain_with_remote_root(&mut harness), Principal::Anyone);
    let mut checks = vec![nested; 20_000];
    // Of the checks that start early, only this one finishes its first step.
    checks[0].0 = list_documents(1).next().unwrap();
    let last_document = list_documents(1).nth(1).unwrap();
    checks.push((last_document, Principal::Anyone));
    let result = harness.start_call(async move |client| client.check_many(&checks).await);
    stall_second_cell(&mut harness, TIMEOUT_MS);
    let results = result.take().unwrap();
    let [first, nested @ .., last] = &results[..] else { panic!("{} results", results.len()) };
    assert!(first.is_ok() && last.is_ok(), "{first:?} {last:?}");
    assert!(nested.iter().all(|result| matches!(result, Err(Error::Unavailable(_)))));
}
