//! The marks that precede a deletion in a cluster that still serves clients of release 0.3.0.

use std::time::Duration;

use freshledger_protocol::account_filter::{FilterStage, Fingerprint};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{FormatVersion, ObjectKey, ShardId, WriteBody};
use freshledger_replica::state_machine::Bucket;
use freshledger_wire::filter_changes::FilterChange;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::ancestor_hints::find_user;
use crate::harness::{Harness, Received, TIMEOUT_MS};

const SHARD_COUNT: u8 = 3;

fn start_harness(stage: FilterStage) -> Harness {
    let mut harness = Harness::with_admin_credential(0);
    harness.ledger = harness.ledger.to_empty(FormatVersion::V3);
    raise_stages(&mut harness, stage);
    harness
}

fn raise_stages(harness: &mut Harness, stage: FilterStage) {
    for shard in (0..SHARD_COUNT).map(ShardId) {
        let changes = [FilterChange::Raise(stage)];
        harness.ledger.write(FilterChange::build_write(shard, SHARD_COUNT, &changes));
    }
}

/// Returns the number of shards whose filter marks `account`, which must be the only marked one.
fn count_marks(harness: &Harness, account: &ObjectKey) -> usize {
    let mut bucket = Bucket::default();
    bucket.take_marks(&mut &[Fingerprint::for_account(account)][..]);
    let (key, value) = bucket.into_records().remove(0);
    let states = harness.ledger.shards.iter().map(|shard| &shard.machine.version().state);
    states.filter(|state| state.get(&key).unwrap().as_deref() == Some(&value[..])).count()
}

fn has_header(harness: &Harness, account: &ObjectKey) -> bool {
    let shard = &harness.ledger.shards[account.compute_shard(SHARD_COUNT).index()];
    shard.machine.version().state.get(&account.to_header_key()).unwrap().is_some()
}

fn has_writes(request: &Received) -> bool {
    request.list_shard_requests().iter().any(|it| !it.writes.is_empty())
}

#[test]
fn deletion_whose_mark_cannot_reach_one_shard_has_no_effect_and_can_be_repeated() {
    let account = ObjectKey::for_account(&find_user());
    for shard in (0..SHARD_COUNT).map(ShardId) {
        let mut harness = start_harness(FilterStage::Complete);
        let result = harness.start_call(async |client| client.delete_account(&find_user()).await);
        for _ in 0..=TIMEOUT_MS / 10 {
            while let Some(request) = harness.requests.pop_front() {
                let has_shard = request.list_shard_requests().iter().any(|it| it.shard == shard);
                if !(has_shard && has_writes(&request)) {
                    harness.send_answer(&request);
                }
            }
            harness.advance_ms(10);
        }
        result.take().unwrap().unwrap_err();
        assert!(!has_header(&harness, &account), "shard {shard}");

        let result = harness.start_call(async |client| client.delete_account(&find_user()).await);
        for _ in 0..TIMEOUT_MS / 10 {
            harness.answer_requests();
            harness.advance_ms(10);
        }
        assert!(result.take().unwrap().unwrap().is_changed, "shard {shard}");
        assert_eq!(count_marks(&harness, &account), usize::from(SHARD_COUNT), "shard {shard}");
    }
}

#[test]
fn write_that_an_activation_overtakes_marks_every_shard_before_it_applies() {
    let account = ObjectKey::for_account(&find_user());
    for build_body in [WriteBody::DeleteAccount, WriteBody::SuspendAccount] {
        let mut harness = start_harness(FilterStage::Marking);
        let body = build_body(find_user());
        let result = harness.start_call(async move |client| client.write(body).await);
        while !has_writes(&harness.requests[0]) {
            let request = harness.take_request();
            harness.send_answer(&request);
        }
        raise_stages(&mut harness, FilterStage::Complete);
        while let Some(request) = harness.requests.pop_front() {
            harness.send_answer(&request);
            let is_marked = count_marks(&harness, &account) == usize::from(SHARD_COUNT);
            assert!(is_marked || !has_header(&harness, &account));
        }
        assert!(result.take().unwrap().unwrap().is_changed);
        assert!(has_header(&harness, &account));
    }
}

#[test]
fn no_other_shard_gets_a_mark_before_the_own_shard_has_acknowledged_it() {
    let mut harness = start_harness(FilterStage::Complete);
    let own_shard = ObjectKey::for_account(&find_user()).compute_shard(SHARD_COUNT);
    let result = harness.start_call(async |client| client.delete_account(&find_user()).await);
    let mut withheld = Vec::new();
    while let Some(request) = harness.requests.pop_front() {
        match has_writes(&request) {
            true => withheld.push(request),
            false => harness.send_answer(&request),
        }
    }
    let shard_requests = withheld.iter().flat_map(|it| it.list_shard_requests());
    assert_eq!(Vec::from_iter(shard_requests.map(|it| it.shard)), [own_shard]);
    harness.requests.extend(withheld);
    harness.answer_requests();
    result.take().unwrap().unwrap();
}

#[test]
fn deletion_marks_every_shard_until_format_5_and_then_adds_one_leaf() {
    let account = ObjectKey::for_account(&find_user());
    for version in [FormatVersion::V3, FormatVersion::V4, FormatVersion::V5] {
        let mut harness = start_harness(FilterStage::Complete);
        for shard in (0..SHARD_COUNT).map(ShardId) {
            harness.ledger.shards[shard.index()].format_version = version;
            harness.ledger.write(FilterChange::build_write(
                shard,
                SHARD_COUNT,
                &[FilterChange::Permit([0; _])],
            ));
        }
        let count_leaves = |harness: &Harness| -> u64 {
            harness.ledger.shards.iter().map(|shard| shard.machine.version().head.size).sum()
        };
        let old_count = count_leaves(&harness);
        let result = harness.start_call(async |client| client.delete_account(&find_user()).await);
        harness.answer_requests();
        result.take().unwrap().unwrap();
        let is_marked = version < FormatVersion::V5;
        // A mark on each shard, a permit, and the deletion.
        let expected_count = if is_marked { u64::from(SHARD_COUNT) + 2 } else { 1 };
        assert_eq!(count_leaves(&harness) - old_count, expected_count, "{version:?}");

        let mut bucket = Bucket::default();
        bucket.take_marks(&mut &[Fingerprint::for_account(&account)][..]);
        let (key, value) = bucket.into_records().remove(0);
        for shard in &harness.ledger.shards {
            let stored = shard.machine.version().state.get(&key).unwrap();
            assert_eq!(stored.as_deref(), is_marked.then_some(&value[..]), "{version:?}");
        }
    }
}

/// Answers, delays, drops or refuses one of the requests that have arrived, or lets time pass. A request
/// that is lost with its connection may still apply later, from `lost_requests`.
fn run_random_step(harness: &mut Harness, rng: &mut StdRng, lost_requests: &mut Vec<Received>) {
    harness.requests.retain(|request| harness.connections.contains_key(&request.node));
    let index = rng.random_range(0..harness.requests.len().max(1));
    let Some(request) = harness.requests.remove(index) else {
        return harness.advance_ms(rng.random_range(1..500));
    };
    match rng.random_range(0..12) {
        0 => harness.send_refusal(&request, Refusal::NoQuorum),
        1 | 2 => {
            harness.reset_connection(request.node);
            lost_requests.push(request);
        }
        3 => {
            harness.requests.push_back(request);
            harness.advance_ms(rng.random_range(1..3_000));
        }
        _ => harness.send_answer(&request),
    }
    if !lost_requests.is_empty() && rng.random_ratio(1, 4) {
        let request = lost_requests.swap_remove(rng.random_range(0..lost_requests.len()));
        harness.ledger.handle_request(&request.request, &mut [0; _]);
    }
}

/// A client of release 0.3.0 takes an account for active if any one complete filter lacks its mark.
#[test]
fn no_random_fault_lets_a_deletion_or_a_suspension_precede_its_marks() {
    let (account, mut applied_count) = (ObjectKey::for_account(&find_user()), 0);
    for seed in 0..300 {
        let (mut rng, mut lost_requests) = (StdRng::seed_from_u64(seed), Vec::new());
        let mut harness = start_harness(FilterStage::Marking);
        let (activation_step, mut results) = (rng.random_range(0..6), Vec::new());
        for step in 0..60 {
            // An activation marks the accounts that are disabled by then.
            if step == activation_step && has_header(&harness, &account) {
                break;
            } else if step == activation_step {
                raise_stages(&mut harness, FilterStage::Complete);
            }
            if step == 0 || rng.random_ratio(1, 15) {
                let build_body = [WriteBody::DeleteAccount, WriteBody::SuspendAccount];
                let body = build_body[rng.random_range(0..2)](find_user());
                let timeout = Duration::from_millis(rng.random_range(100..10_000));
                results.push(harness.start_call(async move |client| {
                    client.with_timeout(timeout).write(body).await
                }));
            }
            run_random_step(&mut harness, &mut rng, &mut lost_requests);
            if step >= activation_step && has_header(&harness, &account) {
                let mark_count = count_marks(&harness, &account);
                assert_eq!(mark_count, usize::from(SHARD_COUNT), "seed {seed}, step {step}");
                applied_count += 1;
                break;
            }
        }
    }
    assert!(applied_count >= 100, "applied_count is {applied_count}");
}
