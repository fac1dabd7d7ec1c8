//! Validation of manifests and membership commands. The simulator tests whole replacements.

use freshledger_protocol::{
    Command, Epoch, EpochStatement, Manifest, ManifestError, Member, NodeId, SignedManifest, encode,
};
use freshledger_wire::ReplicaState;

use super::cluster::{Cluster, SHARD, build_manifest, build_member, derive_key};
use crate::consensus::MembershipError;
use crate::consensus::frame::{Frame, PeerMessage};
use crate::state_machine::{StateMachine, StateMachineConfig};
use crate::{CommittedEntry, EntryData, RaftPosition, ShardVersion};

/// Returns the manifest in which nodes 6, 7, ... have replaced `retired_nodes` in turn.
fn replace_nodes(retired_nodes: &[u32]) -> Manifest {
    retired_nodes.iter().zip(6..).fold(build_manifest(1), |manifest, (&retired, successor)| {
        manifest.replace_member(NodeId(retired), build_member(successor)).unwrap()
    })
}

pub(super) fn sign_manifest(retired_nodes: &[u32]) -> SignedManifest {
    SignedManifest::new(replace_nodes(retired_nodes), &derive_key(0))
}

/// Each of `signers` is a claimed node id and the node whose key signs.
fn build_activation(epoch: Epoch, signers: &[(u32, u32)]) -> Command {
    let statement =
        EpochStatement { cluster_id: build_manifest(1).cluster_id, shard: SHARD, epoch };
    let sign = |&(node, key): &(u32, u32)| (NodeId(node), derive_key(key).sign(&statement));
    Command::Activation(epoch, signers.iter().map(sign).collect())
}

/// Returns the size, the epoch and whether it is activated, as a checkpoint would restore them.
fn apply_command(machine: &mut StateMachine, command: &Command) -> (u64, u64, bool) {
    let position = RaftPosition { term: 1, index: machine.version().position.index.next() };
    let data = encode(&EntryData { timestamp_ms: 0, commands: vec![encode(command)] }).into();
    let version = machine.apply(&CommittedEntry { position, data }, |_, _| {}).unwrap().version;
    let loaded = ShardVersion::load(position, version.head, version.state.clone()).unwrap();
    assert_eq!(loaded.is_activated, version.is_activated);
    (version.head.size, version.head.epoch.0, version.is_activated)
}

#[test]
fn a_manifest_defines_the_members_of_every_epoch() {
    let manifest = replace_nodes(&[2, 6]);
    let list_ids = |epoch| {
        let members = manifest.cells[0].list_epoch_members(epoch)?;
        Some(members.iter().map(|member| member.id.0).collect::<Vec<_>>())
    };
    let expected = [None, Some(2), Some(6), Some(7), None];
    assert_eq!(
        [0, 1, 2, 3, 4].map(Epoch).map(list_ids),
        expected.map(|id| id.map(|id| vec![1, id, 3, 4, 5]))
    );
}

#[test]
fn a_manifest_that_skips_an_epoch_or_reuses_a_retired_id_or_key_is_invalid() {
    let manifest = replace_nodes(&[2]);
    let reused_id = Member { id: NodeId(2), ..build_member(7) };
    let reused_key = Member { public_key: derive_key(2).public_key(), ..build_member(7) };
    for successor in [reused_id, reused_key] {
        assert_eq!(
            manifest.replace_member(NodeId(3), successor).unwrap_err().field,
            "replacements"
        );
    }
    assert_eq!(manifest.replace_member(NodeId(2), build_member(7)).unwrap_err().field, "node");
    let (mut skipped, mut unlinked) = (manifest.clone(), manifest);
    skipped.cells[0].epoch = skipped.cells[0].epoch.next();
    unlinked.cells[0].replacements[0].successor = NodeId(9);
    for invalid in [skipped, unlinked] {
        assert_eq!(invalid.validate().unwrap_err().field, "replacements");
    }
}

#[test]
fn epochs_advance_one_at_a_time_and_only_by_valid_commands() {
    let root_key = derive_key(0).public_key();
    let machine = &mut StateMachine::new(StateMachineConfig {
        root_key,
        shard: SHARD,
        shard_count: 1,
        window: 64,
    });
    let (start_epoch, quorum) = (Command::Epoch(sign_manifest(&[1, 2])), [(2, 2), (3, 3), (4, 4)]);
    let forged = Command::Epoch(SignedManifest::new(replace_nodes(&[1]), &derive_key(1)));
    for command in [forged, Command::Epoch(sign_manifest(&[])), build_activation(Epoch(1), &quorum)]
    {
        assert_eq!(apply_command(machine, &command), (0, 1, true), "{command:?}");
    }
    assert_eq!(apply_command(machine, &start_epoch), (1, 2, false));
    for command in [
        start_epoch.clone(),
        build_activation(Epoch(3), &quorum),
        build_activation(Epoch(2), &[(2, 2), (3, 3)]),
        build_activation(Epoch(2), &[(2, 2), (3, 3), (3, 3)]),
        build_activation(Epoch(2), &[(2, 2), (3, 3), (4, 3)]),
        build_activation(Epoch(2), &[(2, 2), (3, 3), (6, 6)]),
    ] {
        assert_eq!(apply_command(machine, &command), (1, 2, false), "{command:?}");
    }
    assert_eq!(apply_command(machine, &build_activation(Epoch(2), &quorum)), (2, 2, true));
    assert_eq!(apply_command(machine, &start_epoch), (3, 3, false));
    assert_eq!(apply_command(machine, &build_activation(Epoch(3), &quorum)), (4, 3, true));
    assert_eq!(apply_command(machine, &start_epoch), (4, 3, true));
}

#[test]
fn a_node_stops_signing_when_it_adopts_a_manifest_and_keeps_it_across_a_restart() {
    let mut cluster = Cluster::start();
    cluster.run_for_ms(100);
    cluster.driver_mut(2).handle_manifest(sign_manifest(&[5])).unwrap();
    assert!(!cluster.driver(2).is_active(SHARD));
    cluster.run_for_ms(5);
    cluster.kill_nodes(&[2]);
    cluster.start_nodes(&[2]);
    assert_eq!(*cluster.driver(2).manifest(), sign_manifest(&[5]));
}

#[test]
fn conflicting_manifests_are_refused_and_their_holders_ignore_each_other() {
    let mut cluster = Cluster::start();
    cluster.run_for_ms(100);
    cluster.driver_mut(3).handle_manifest(sign_manifest(&[4])).unwrap();
    let driver = cluster.driver_mut(2);
    let forged = SignedManifest::new(replace_nodes(&[5]), &derive_key(1));
    assert_eq!(driver.handle_manifest(forged), Err(ManifestError::WrongRootKey.into()));
    for retired_nodes in [&[5][..], &[5], &[]] {
        driver.handle_manifest(sign_manifest(retired_nodes)).unwrap();
    }
    for (retired_nodes, offered) in [(&[4][..], 2), (&[4, 5], 3)] {
        let result = driver.handle_manifest(sign_manifest(retired_nodes));
        assert_eq!(result, Err(MembershipError::Conflict { offered, current: 2 }));
    }
    let frame = Frame {
        versions: None,
        fenced_shards: None,
        manifest: cluster.driver(3).manifest_stamp,
        incarnations: cluster.driver(3).node_state.incarnations.clone(),
        messages: vec![PeerMessage::Ping { tick: 0 }],
    };
    assert_eq!(cluster.driver_mut(2).exchange_manifests(NodeId(3), &frame), Ok(false));
}

/// Asserts that `node` counts two active members for a replacement of node 5, and changes nothing.
#[track_caller]
fn assert_replacement_refused(cluster: &mut Cluster, node: u32) {
    let result = cluster.driver_mut(node).handle_manifest(sign_manifest(&[5]));
    assert_eq!(result, Err(MembershipError::TooFewActiveMembers(2)), "node {node}");
    assert_eq!(*cluster.driver(node).manifest(), sign_manifest(&[]), "node {node}");
}

#[test]
fn a_replacement_is_refused_until_three_remaining_members_are_active() {
    let mut cluster = Cluster::start();
    cluster.kill_nodes(&[3, 4]);
    cluster.run_for_ms(1_000);
    // Node 5 is active too, but does not remain.
    for node in [1, 2, 5] {
        assert_replacement_refused(&mut cluster, node);
    }
    cluster.start_nodes(&[3]);
    cluster.wait_until_active(&[3]);
    cluster.run_for_ms(100);
    assert_eq!(cluster.driver_mut(1).handle_manifest(sign_manifest(&[5])), Ok(()));
}

#[test]
fn a_replacement_is_refused_until_three_remaining_members_have_caught_up() {
    let mut cluster = Cluster::start();
    (3..=4).for_each(|node| cluster.host_mut(node).is_apply_stalled = true);
    cluster.commit_command(1, "unapplied on nodes 3 and 4");
    cluster.run_for_ms(1_000);
    // Node 1 learns of the lag from its peers, and node 3 also counts its own.
    for node in [1, 3] {
        assert_eq!(cluster.get_state(node), ReplicaState::Active);
        assert_replacement_refused(&mut cluster, node);
    }
    cluster.host_mut(3).is_apply_stalled = false;
    cluster.run_for_ms(100);
    assert_eq!(cluster.driver_mut(1).handle_manifest(sign_manifest(&[5])), Ok(()));
}

#[test]
fn an_unapplied_membership_entry_blocks_another_one_and_any_campaign() {
    let mut cluster = Cluster::start();
    cluster.run_for_ms(100);
    (1..=5).for_each(|node| cluster.host_mut(node).is_apply_stalled = true);
    cluster.driver_mut(1).handle_manifest(sign_manifest(&[5])).unwrap();
    cluster.run_for_ms(500);
    assert_eq!(cluster.driver(1).counters().proposed_entry_count, 1);
    let term = cluster.get_term(2);
    cluster.kill_nodes(&[1]);
    cluster.run_for_ms(2_000);
    assert_eq!(cluster.get_term(2), term);
}
