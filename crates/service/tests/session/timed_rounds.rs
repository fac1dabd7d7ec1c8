//! Which requests join a timed round.

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{ObjectKey, Read, ShardId};
use freshledger_service::Action;
use freshledger_wire::schedule::Class;

use crate::harness::*;

#[test]
fn first_read_of_the_time_makes_the_requests_of_all_connections_timed() {
    let mut harness = Harness::new(2);
    harness.send_reads(0, 1);
    let reads = vec![Read::Time { object: ObjectKey::for_first_account(ShardId(0)) }];
    let request = build_request([ShardRequest { reads, ..build_reads(0, 0) }]);
    harness.send_request(1, request, build_schedule(Class::Read));
    harness.send_reads(0, 1);
    let actions = harness.connections.iter().flat_map(|connection| &connection.actions);
    let is_timed =
        |action: &Action| matches!(action, Action::Certify(_, request) if request.is_timed);
    assert_eq!(Vec::from_iter(actions.map(is_timed)), [false, true, true]);
}
