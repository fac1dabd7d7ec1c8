//! The marks that precede a deletion, and the activation's copy of them.

use freshledger_protocol::account_filter::{FilterChange, FilterStage, Fingerprint};
use freshledger_protocol::{FormatVersion, ObjectKey, ShardId};
use freshledger_replica::state_machine::Bucket;

use crate::ancestor_hints::find_user;
use crate::harness::Harness;

const SHARD_COUNT: u8 = 3;

fn start_harness(stage: FilterStage) -> Harness {
    let mut harness = Harness::with_admin_credential(0);
    harness.ledger = harness.ledger.to_empty(FormatVersion::V3);
    for shard in (0..SHARD_COUNT).map(ShardId) {
        let changes = [FilterChange::Raise(stage)];
        harness.ledger.write(FilterChange::build_write(shard, SHARD_COUNT, &changes));
    }
    harness
}

#[test]
fn no_other_shard_gets_a_mark_before_the_own_shard_has_acknowledged_it() {
    let mut harness = start_harness(FilterStage::Complete);
    let own_shard = ObjectKey::for_account(&find_user()).compute_shard(SHARD_COUNT);
    let result = harness.start_call(async |client| client.delete_account(&find_user()).await);
    let mut withheld = Vec::new();
    while let Some(request) = harness.requests.pop_front() {
        match request.list_shard_requests().iter().all(|it| it.writes.is_empty()) {
            true => harness.send_answer(&request),
            false => withheld.push(request),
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
