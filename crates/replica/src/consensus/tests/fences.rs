//! Fences, and the resets that release 0.3.0 has left pending.

use freshledger_protocol::{NodeId, ShardMask};
use freshledger_wire::{DiscardedHistory, RecoveryReset};

use super::cluster::{Cluster, SHARD};
use crate::consensus::wal_record::RequiredReset;
use crate::consensus::{Consensus, StartupError, Tuning};

#[test]
fn fence_of_one_shard_in_a_wal_or_in_two_frames_covers_the_cell() {
    let (mut cluster, all_shards) = (Cluster::start_with(2, Tuning::default()), ShardMask(0b11));
    let mut startup = cluster.build_startup(1);
    startup.wal.fenced_shards = SHARD.into();
    assert_eq!(Consensus::new(startup).unwrap().get_fenced_shards(), all_shards);
    for peer in [2, 3] {
        cluster.driver_mut(1).handle_peer_fences(NodeId(peer), Some(SHARD.into()));
    }
    assert_eq!(cluster.driver(1).get_fenced_shards(), all_shards);
}

#[test]
fn node_with_a_pending_reset_starts_only_if_it_is_fenced() {
    let reset = RecoveryReset { id: [1; 16], discarded: DiscardedHistory::default() };
    let mut startup = Cluster::start().build_startup(1);
    startup.wal.resets = Some(Vec::new());
    assert!(Consensus::new(startup.clone()).is_ok());
    startup.wal.resets = Some(vec![RequiredReset { shard: SHARD, reset, head: None }]);
    assert_eq!(Consensus::new(startup.clone()).err(), Some(StartupError::PendingReset));
    startup.wal.fenced_shards = SHARD.into();
    assert!(Consensus::new(startup).is_ok());
}
