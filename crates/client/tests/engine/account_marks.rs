//! The marks that precede a deletion, and the activation's copy of them.

use freshledger_protocol::account_filter::{
    Bucket, CHANGE_FINGERPRINTS_MAX, FilterChange, FilterStage, Fingerprint,
};
use freshledger_protocol::{ObjectKey, ShardId};

use crate::ancestor_hints::find_user;
use crate::harness::Harness;

const SHARD_COUNT: u8 = 3;

fn start_harness(stage: FilterStage) -> Harness {
    let mut harness = Harness::with_admin_credential(0);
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
fn activation_copies_every_bucket_of_every_shard() {
    let mut harness = start_harness(FilterStage::Required);
    let last_number = Fingerprint::NUMBERS.end - 1;
    let numbers = (0..400).chain((0..last_number).step_by(9_973)).chain([last_number]);
    let marks = Vec::from_iter(numbers.map(Fingerprint::from_number));
    for (chunk, shard) in marks.chunks(CHANGE_FINGERPRINTS_MAX).zip([0, 2].into_iter().cycle()) {
        let changes = [FilterChange::Mark(chunk.to_vec())];
        harness.ledger.write(FilterChange::build_write(ShardId(shard), SHARD_COUNT, &changes));
    }
    let result = harness.start_call(async |client| client.activate_account_filter().await);
    harness.answer_requests();
    assert_eq!(result.take().unwrap().unwrap().deleted_account_count, 0);
    for (index, shard) in harness.ledger.shards.iter().enumerate() {
        for &mark in &marks {
            let query = mark.to_bucket_query();
            let records = shard.machine.version().state.edit().scan(&query.first, &query.last, 1);
            let bucket = Bucket::from_record(mark, &records.unwrap()[0].1).unwrap();
            assert!(bucket.contains_mark(mark), "shard {index} lacks {mark:?}");
        }
    }
}
