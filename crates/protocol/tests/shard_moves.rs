//! The manifests of a cluster that grows.

use freshledger_protocol::limits::FIRST_EPOCH;
use freshledger_protocol::{
    Cell, ClusterId, Epoch, Manifest, Member, NodeId, PublicKey, ShardId, ShardMask, decode, encode,
};
use freshledger_wire::{LearnerList, MovePlan, NodeLocation};
use sha2::{Digest, Sha256};

fn build_member(id: u32) -> Member {
    let mut key = [0; 32];
    key[..4].copy_from_slice(&id.to_le_bytes());
    let [zone, address, peer_address] = ["z", "c:", "p:"].map(|prefix| format!("{prefix}{id}"));
    Member { id: NodeId(id), public_key: PublicKey(key), zone, address, peer_address }
}

fn build_manifest() -> Manifest {
    let (shards, members) = (ShardMask(u64::MAX), (1..=5).map(build_member).collect());
    let cell = Cell { epoch: FIRST_EPOCH, shards, members, replacements: Vec::new() };
    Manifest::new(ClusterId([1; 32]), 64, 100, vec![cell])
}

fn build_new_members(manifest: &Manifest) -> Vec<Member> {
    (manifest.compute_unused_node_id().0..).take(5).map(build_member).collect()
}

fn add_cell(manifest: &Manifest) -> [Manifest; 3] {
    let copying = manifest.begin_move(build_new_members(manifest)).unwrap();
    let handing_over = copying.hand_over_shards().unwrap();
    let complete = handing_over.finish_move().unwrap();
    [copying, handing_over, complete]
}

#[test]
fn cells_stay_even_until_each_has_one_shard() {
    let mut manifest = build_manifest();
    for cell_count in 2..=64 {
        [_, _, manifest] = add_cell(&manifest);
        let expected = 64 / cell_count..=64_usize.div_ceil(cell_count);
        assert!(manifest.cells.iter().all(|cell| expected.contains(&cell.shards.len())));
    }
    assert!(manifest.begin_move(build_new_members(&manifest)).is_err());
}

#[test]
fn source_stores_its_shards_until_the_move_is_complete() {
    let manifests = add_cell(&build_manifest());
    let counts = manifests.each_ref().map(|manifest| {
        assert_eq!(&decode::<Manifest>(&encode(manifest)).unwrap(), manifest);
        let hosted_counts = [0, 1].map(|index| manifest.get_hosted_shards(index).len());
        let can_replace = manifest.replace_member(NodeId(1), build_member(11)).is_ok();
        let partner_count = manifest.list_move_partners(0).count();
        (manifest.cells[0].shards.len(), hosted_counts, partner_count, can_replace)
    });
    let expected = [(64, [64, 32], 5, false), (32, [64, 32], 5, false), (32, [32, 32], 0, true)];
    assert_eq!(counts, expected);
    assert_eq!(manifests[0].finish_move().unwrap(), Manifest { version: 3, ..build_manifest() });
}

#[test]
fn epochs_of_a_shard_follow_its_moves_and_replacements() {
    let [.., manifest] = add_cell(&build_manifest());
    let manifest = manifest.replace_member(NodeId(6), build_member(11)).unwrap();
    let [.., manifest] = add_cell(&manifest);
    let list_epochs = |shard| {
        let find_next = |epoch: &Epoch| manifest.find_next_epoch(shard, *epoch);
        let epochs = std::iter::successors(Some(FIRST_EPOCH), find_next).map(|epoch| {
            let members = manifest.find_epoch_cell(shard, epoch).unwrap().list_epoch_members(epoch);
            (epoch.0, members.unwrap()[0].id.0)
        });
        Vec::from_iter(epochs)
    };
    assert_eq!(list_epochs(ShardId(0)), [(1, 1)]);
    assert_eq!(list_epochs(ShardId(31)), [(1, 1), (4, 12)]);
    assert_eq!(list_epochs(ShardId(63)), [(1, 1), (2, 6), (3, 11), (4, 12)]);
}

#[test]
fn inconsistent_moves_are_invalid() {
    let edits: [fn(&mut Manifest); 6] = [
        |manifest| manifest.moves.clear(),
        |manifest| manifest.moves[0].destination = 2,
        |manifest| manifest.moves[0].source = 1,
        |manifest| manifest.moves[0].source_epoch = Epoch(2),
        |manifest| manifest.moves[0].shards.insert(ShardId(0)),
        |manifest| manifest.cells[1].epoch = FIRST_EPOCH,
    ];
    for edit in edits {
        let [.., mut manifest] = add_cell(&build_manifest());
        edit(&mut manifest);
        assert!(manifest.validate().unwrap_err().to_string().contains("moves"));
    }
    assert!(build_manifest().begin_move((5..10).map(build_member).collect()).is_err());
}

/// The fixture of format 3 has one cell and no learner, so it holds none of these.
#[test]
fn encodings_of_moves_and_learners_are_those_of_format_3() {
    let manifest = build_manifest();
    let learner = NodeLocation::from_member(&build_member(6), 0);
    let learners = LearnerList::new(manifest.cluster_id).add_learner(learner, &manifest).unwrap();
    let digest = Sha256::digest(encode(&(add_cell(&manifest), learners)));
    assert_eq!(
        hex::encode(digest),
        "3eb72ca5f7a077d7315a41e2f533fb01375c57c1c31cebdb9ddcfdbf143cc862"
    );
}

#[test]
fn reserved_ids_make_only_an_outdated_manifest_accept_unlisted_nodes() {
    let first = build_manifest();
    let copying = first.begin_move(build_new_members(&first)).unwrap();
    let list = LearnerList::new(first.cluster_id);
    let reserved_ids = Vec::from_iter((6..=10).map(NodeId));
    let list = list.reserve_node_ids(&reserved_ids).unwrap();
    assert_eq!(list.reserve_node_ids(&reserved_ids), None);
    let mut current = copying.finish_move().unwrap();
    assert!(reserved_ids.iter().all(|id| !list.may_be_newer_member(*id, &current)));

    for id in 1..=5 {
        current = current.replace_member(NodeId(id), build_member(id + 10)).unwrap();
    }
    let learner = NodeLocation::from_member(&build_member(16), 0);
    let list = list.add_learner(learner, &current).unwrap().remove_learner(NodeId(16));
    for outdated in [&first, &copying] {
        assert!((11..=15).all(|id| list.may_be_newer_member(NodeId(id), outdated)));
    }
    assert!((6..=16).all(|id| !list.may_be_newer_member(NodeId(id), &current)));
}
