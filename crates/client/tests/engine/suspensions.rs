//! The notices that precede a suspension.

use freshledger_client::{Error, Receipt, Unavailable};
use freshledger_protocol::account_filter::{FilterChange, FilterStage, SuspensionNotice};
use freshledger_protocol::{FormatVersion, ObjectKey, ShardId};

use crate::ancestor_hints::find_user;
use crate::harness::Harness;
use crate::runtime::CallResult;

/// The only shard of the second cell.
const OUTDATED_SHARD: ShardId = ShardId(2);

fn start_suspension() -> (Harness, CallResult<Result<Receipt, Error>>) {
    let mut harness = Harness::new(0);
    harness.ledger.shards[OUTDATED_SHARD.index()].format_version = FormatVersion::V2;
    let result = harness.start_call(async |client| client.suspend_account(&find_user()).await);
    (harness, result)
}

#[test]
fn suspension_fails_while_a_shard_ignores_its_notice() {
    let (mut harness, result) = start_suspension();
    harness.answer_requests();
    assert_eq!(result.take(), Some(Err(Unavailable::OutdatedCell(OUTDATED_SHARD).into())));
}

#[test]
fn shard_that_is_upgraded_during_a_suspension_stores_its_notice() {
    let (mut harness, result) = start_suspension();
    while let Some(index) = (harness.requests.iter())
        .position(|request| request.list_shard_requests()[0].shard == OUTDATED_SHARD)
    {
        let request = harness.requests.remove(index).unwrap();
        harness.send_answer(&request);
    }
    harness.ledger.shards[OUTDATED_SHARD.index()].format_version = FormatVersion::V3;
    for shard in (0..3).map(ShardId) {
        let changes = [FilterChange::Raise(FilterStage::Required)];
        harness.ledger.write(FilterChange::build_write(shard, 3, &changes));
    }
    harness.answer_requests();
    result.take().unwrap().unwrap();
    let key = SuspensionNotice::for_account(&ObjectKey::for_account(&find_user())).to_key();
    for (index, shard) in harness.ledger.shards.iter().enumerate() {
        let notice = shard.machine.version().state.get(&key).unwrap();
        assert!(notice.is_some(), "shard {index} has no notice");
    }
}
