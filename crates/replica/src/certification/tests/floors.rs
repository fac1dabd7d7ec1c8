//! A signer's floor is its own commit position, whatever the coordinator sends.

use std::time::Duration;

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardId, ShardMask};

use super::harness::{ROUND_TRIP, TICK, TestCell, build_version};
use super::{SHARD_0, set_sizes_of_shard_0};
use crate::certification::CertificationMessage;
use crate::certification::message::{CommittedHead, Proposal, ProposalKind};
use crate::certification::tuning::ROUND_COUNT_MAX;

/// Builds a proposal of the round `round_index`, from pairs of a shard and a size.
fn build_proposal(round_index: usize, heads: &[(u8, u64)]) -> Proposal {
    let heads =
        heads.iter().map(|&(shard, size)| CommittedHead::from(&*build_version(shard, size)));
    let nonce_root = hash_leaf(&round_index.to_le_bytes());
    Proposal { nonce_root, kind: ProposalKind::Plain, heads: heads.collect() }
}

/// Sends `proposal` from the paused node 4 to node 1, and returns the shards that node 1 signs.
fn request_signature(cell: &mut TestCell, proposal: Proposal) -> ShardMask {
    let message = CertificationMessage::Proposal(proposal);
    cell.nodes[1].inbox.push_back((Duration::ZERO, NodeId(4), message));
    cell.run_for(TICK);
    match cell.nodes[4].inbox.pop_back() {
        Some((_, NodeId(1), CertificationMessage::Reply(reply))) => {
            reply.signature.map_or(ShardMask::EMPTY, |signature| signature.shard_mask)
        }
        other => panic!("expected a reply from node 1, got {other:?}"),
    }
}

/// Creates a cell in which node 1 has signed shard 0 at size 0, and then applied it up to size 5.
fn create_cell_with_unsigned_writes() -> TestCell {
    let mut cell = TestCell::with_zone_down_after_round();
    set_sizes_of_shard_0(&mut cell, [5; 5]);
    cell
}

#[test]
fn a_floor_includes_what_is_applied_but_not_signed() {
    let mut cell = TestCell::with_zone_down_after_round();
    set_sizes_of_shard_0(&mut cell, [1, 3, 2, 0, 0]);
    let handle = cell.send_read(SHARD_0);
    cell.run_for(ROUND_TRIP * 3);
    assert_eq!(cell.list_sizes(handle), [(2, vec![3])]);
}

#[test]
fn a_rolled_back_coordinator_refuses_until_it_has_caught_up_with_its_peers() {
    let mut cell = TestCell::with_zone_down_after_round();
    set_sizes_of_shard_0(&mut cell, [500, 500, 500, 0, 0]);
    let first = cell.send_read(SHARD_0);
    cell.run_for(ROUND_TRIP * 3);
    assert_eq!(cell.list_sizes(first), [(1, vec![500])]);
    cell.roll_back_coordinator(1);
    cell.nodes[0].raft.stalled_shards = SHARD_0.into();
    let second = cell.send_read(SHARD_0);
    cell.run_for(Duration::from_millis(500));
    assert_eq!(cell.list_sizes(second), []);
    assert_eq!(cell.list_refusals(second), [(SHARD_0.into(), Refusal::Lagging)]);
    cell.nodes[0].raft.stalled_shards = ShardMask::EMPTY;
    let third = cell.send_read(SHARD_0);
    cell.run_for(ROUND_TRIP * 3);
    assert_eq!(cell.list_sizes(third), [(1, vec![500])]);
}

#[test]
fn a_closed_quorum_in_a_proposal_does_not_lower_the_floor() {
    let mut cell = create_cell_with_unsigned_writes();
    let kind = ProposalKind::Closed([1, 2, 4].map(NodeId));
    for (round_index, size, expected) in [(0, 5, SHARD_0.into()), (1, 4, ShardMask::EMPTY)] {
        let proposal = Proposal { kind, ..build_proposal(round_index, &[(0, size)]) };
        assert_eq!(request_signature(&mut cell, proposal), expected);
    }
}

#[test]
fn repeated_and_lower_proposals_do_not_lower_the_floor() {
    let mut cell = create_cell_with_unsigned_writes();
    let is_signed = [4, 4, 5, 4, 0].map(|size| {
        request_signature(&mut cell, build_proposal(0, &[(0, size)])).contains(SHARD_0)
    });
    assert_eq!(is_signed, [false, false, true, false, false]);
}

#[test]
fn a_shard_that_a_later_proposal_adds_gets_its_own_floor() {
    let mut cell = create_cell_with_unsigned_writes();
    for heads in [&[(1, 0)][..], &[(0, 4), (1, 0)], &[(1, 0)], &[(0, 4), (1, 0)]] {
        assert_eq!(request_signature(&mut cell, build_proposal(0, heads)), ShardId(1).into());
    }
}

#[test]
fn an_evicted_round_gets_the_current_commit_position_as_its_floor() {
    let mut cell = create_cell_with_unsigned_writes();
    let proposal = build_proposal(0, &[(0, 5)]);
    assert_eq!(request_signature(&mut cell, proposal.clone()), SHARD_0.into());
    set_sizes_of_shard_0(&mut cell, [6; 5]);
    assert_eq!(request_signature(&mut cell, proposal.clone()), SHARD_0.into());
    for round_index in 1..=ROUND_COUNT_MAX {
        request_signature(&mut cell, build_proposal(round_index, &[(0, 0)]));
    }
    assert_eq!(request_signature(&mut cell, proposal), ShardMask::EMPTY);
}

#[test]
fn a_proposal_keeps_its_encoding_with_and_without_a_closed_quorum() {
    let quorum_bytes = [1, 1, 0, 0, 0, 2, 0, 0, 0, 4, 0, 0, 0];
    for (kind, field) in [
        (ProposalKind::Plain, &[0][..]),
        (ProposalKind::Closed([1, 2, 4].map(NodeId)), &quorum_bytes),
    ] {
        let proposal = Proposal { nonce_root: [7; 32], kind, heads: Vec::new() };
        let bytes = [&[0][..], &[7; 32], field, &[0; 4]].concat();
        assert_eq!(
            freshledger_protocol::decode(&bytes),
            Ok(CertificationMessage::Proposal(proposal))
        );
    }
}
