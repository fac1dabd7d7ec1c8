//! The activation of an epoch by the root key.

use freshledger_protocol::{
    Cell, Command, Epoch, EpochStatement, FormatVersion, Manifest, Member, NodeId, ShardId,
    SignedManifest, SigningKey,
};
use freshledger_replica::state_machine::StateMachine;

use crate::shard::TestShard;

fn build_member(id: u8) -> Member {
    Member {
        id: NodeId(id.into()),
        public_key: SigningKey::from_seed(&[id; 32]).public_key(),
        zone: id.to_string(),
        address: format!("127.0.0.{id}:1"),
        peer_address: format!("127.0.0.{id}:2"),
    }
}

#[test]
fn only_the_root_signature_of_this_shard_and_epoch_activates_it_from_version_3() {
    let [root, member] = [0, 1].map(|id| SigningKey::from_seed(&[id; 32]));
    let mut shard = TestShard::new(100);
    (shard.config.root_key, shard.leader_version) = (root.public_key(), FormatVersion(2));
    shard.machine = StateMachine::new(shard.config.clone());
    let cluster_id = root.public_key().to_cluster_id();
    let (members, shards) = ((1..=5).map(build_member).collect(), ShardId(0).into());
    let cells = vec![Cell { epoch: Epoch(1), shards, members, replacements: Vec::new() }];
    let manifest = Manifest::new(cluster_id, 1, 100, cells);
    let manifest = manifest.replace_member(NodeId(1), build_member(6)).unwrap();
    shard.apply_commands(&[Command::Epoch(SignedManifest::new(manifest, &root))]);

    for (version, key, signer, signed_shard, epoch, expected) in [
        (2, &root, 0, 0, 2, false),
        (3, &member, 0, 0, 2, false),
        (3, &member, 1, 0, 2, false),
        (3, &root, 1, 0, 2, false),
        (3, &root, 0, 1, 2, false),
        (3, &root, 0, 0, 3, false),
        (3, &root, 0, 0, 2, true),
    ] {
        let epoch = Epoch(epoch);
        let statement = EpochStatement { cluster_id, shard: ShardId(signed_shard), epoch };
        let signatures = vec![(NodeId(signer), key.sign(&statement))];
        shard.leader_version = FormatVersion(version);
        shard.apply_commands(&[Command::Activation(epoch, signatures)]);
        assert_eq!(shard.machine.version().is_activated, expected, "{version}, {statement:?}");
    }
}
