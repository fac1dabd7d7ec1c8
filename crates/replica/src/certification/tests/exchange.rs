//! Rounds whose signers exchange their floors.

use std::time::Duration;

use freshledger_protocol::NodeId;

use super::harness::{ROUND_TRIP, TICK, TestCell, build_version};
use super::{SHARD_0, SHARDS_0_AND_1, set_sizes_of_shard_0};
use crate::certification::{
    CertificationMessage, CertificationTuning, CommittedHead, Proposal, ProposalKind,
};

/// Runs `round_count` rounds in which node 1 is ahead. Returns the last size.
fn run_raised_rounds(cell: &mut TestCell, round_count: u64) -> u64 {
    for size in 1..=round_count {
        set_sizes_of_shard_0(cell, [size - 1, size, size - 1, size - 1, size - 1]);
        let read = cell.send_read(SHARD_0);
        cell.run_for(ROUND_TRIP * 2 + TICK * 4);
        assert_eq!(cell.list_certified(read).len(), 1);
    }
    round_count
}

/// Reads both shards with the given sizes of shard 0. Returns the half trips and the certified size.
fn read_with_sizes(cell: &mut TestCell, sizes: [u64; 5]) -> (u128, u64) {
    set_sizes_of_shard_0(cell, sizes);
    let read = cell.send_read(SHARDS_0_AND_1);
    for half_trip_count in 1..100 {
        cell.run_for(ROUND_TRIP / 2 + TICK * 2);
        if let Some((_, part)) = cell.list_certified(read).first() {
            assert_eq!((part.versions.len(), part.round.certificate.signatures.len()), (2, 3));
            return (half_trip_count, part.versions[0].head.size);
        }
    }
    panic!("the read at {sizes:?} was not certified");
}

#[test]
fn exchange_certifies_the_highest_floor_in_one_and_a_half_trips_with_three_signatures() {
    for (sizes, expected) in [([10, 12, 11], 12), ([10, 11, 12], 12), ([12, 10, 11], 12)] {
        let mut cell = TestCell::with_zone_down();
        run_raised_rounds(&mut cell, 4);
        let signature_count = cell.count_signatures();
        assert_eq!(read_with_sizes(&mut cell, [sizes[0], sizes[1], sizes[2], 0, 0]), (3, expected));
        assert_eq!(cell.count_signatures() - signature_count, 3);
    }
}

#[test]
fn rounds_return_to_one_trip_when_the_writes_end() {
    let mut cell = TestCell::with_zone_down();
    let size = run_raised_rounds(&mut cell, 8);
    let half_trip_counts = [(); 7].map(|()| read_with_sizes(&mut cell, [size; 5]).0);
    assert_eq!(half_trip_counts, [3, 3, 3, 3, 3, 2, 2]);
}

#[test]
fn paused_partner_delays_one_round_until_its_hedge() {
    let mut cell = TestCell::new(CertificationTuning::default());
    let size = run_raised_rounds(&mut cell, 17);
    assert_eq!(read_with_sizes(&mut cell, [size, size + 1, size, size, size]), (3, size + 1));
    cell.nodes[2].is_paused = true;
    let (half_trip_count, certified_size) = read_with_sizes(&mut cell, [size + 2; 5]);
    assert_eq!((half_trip_count, certified_size), (9, size + 2));
    assert_eq!(read_with_sizes(&mut cell, [size + 2; 5]), (2, size + 2));
}

#[test]
fn late_sole_pair_is_not_asked_twice() {
    let mut cell = TestCell::with_zone_down();
    let size = run_raised_rounds(&mut cell, 4);
    set_sizes_of_shard_0(&mut cell, [size, size + 1, size, 0, 0]);
    cell.nodes[2].is_paused = true;
    let (signature_count, read) = (cell.count_signatures(), cell.send_read(SHARD_0));
    cell.run_for(Duration::from_millis(30));
    cell.nodes[2].is_paused = false;
    cell.run_for(ROUND_TRIP * 3);
    assert_eq!(cell.list_certified(read).len(), 1);
    assert_eq!(cell.count_signatures() - signature_count, 3);
}

#[test]
fn partner_that_hides_its_floors_cannot_lower_those_of_a_signer() {
    let mut cell = TestCell::with_zone_down();
    set_sizes_of_shard_0(&mut cell, [0, 7, 0, 0, 0]);
    let get_heads = |size| vec![CommittedHead::from(&*build_version(0, size))];
    let proposal = Proposal { nonce_root: [1; 32], kind: ProposalKind::Plain, heads: get_heads(3) };
    let expected_root = {
        let head = get_heads(7)[0].head;
        freshledger_merkle::build_heads_tree(super::SHARD_COUNT, [&head]).root()
    };
    cell.nodes[1].inbox.extend([
        (Duration::ZERO, NodeId(3), CertificationMessage::Floors([1; 32], get_heads(4))),
        (Duration::ZERO, NodeId(4), CertificationMessage::PairedProposal(proposal, NodeId(3))),
    ]);
    cell.run_for(TICK);
    let [(_, _, CertificationMessage::Reply(reply))] = cell.nodes[4].inbox.make_contiguous() else {
        panic!("expected one reply");
    };
    assert_eq!(reply.signature.map(|signature| signature.heads_root), Some(expected_root));
}
