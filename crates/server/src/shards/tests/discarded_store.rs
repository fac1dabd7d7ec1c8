//! The store that a new generation discards, after a crash at each step of a start.

use std::fs;

use freshledger_protocol::Epoch;
use freshledger_replica::consensus::WalReplay;
use freshledger_replica::generation::{ShardStart, ShardSurvey, StoreAction};
use freshledger_replica::{RaftIndex, RaftPosition};

use super::harness::*;
use super::transfer::{FIRST_LEAVES_FILE, LARGE_INDEX};
use crate::shards::{ShardError, StoppedShards};

const DISCARDED_DIRECTORY: &str = "../00.before-epoch-6";

fn survey_disk(disk: &Disk) -> Option<ShardSurvey> {
    let wal = WalReplay::default();
    let shards = StoppedShards::open(disk.build_config(), &wal).unwrap();
    shards.survey_shards(&Default::default()).unwrap().0.pop()
}

fn start_generation(
    disk: &Disk,
    survey: &ShardSurvey,
    action: StoreAction,
) -> Result<(), ShardError> {
    let position = RaftPosition { term: 2, index: RaftIndex(2 * LARGE_INDEX) };
    let start = ShardStart { surveyed: Some((survey.head, survey.position)), position, action };
    let wal = WalReplay::default();
    StoppedShards::open(disk.build_config(), &wal)?.start_generation(|_| Some((&start, Epoch(6))))
}

fn discard_store(index: u64) -> (Disk, ShardSurvey) {
    let disk = Disk::new();
    drop(disk.start_node(index));
    let survey = survey_disk(&disk).unwrap();
    start_generation(&disk, &survey, StoreAction::Discard).unwrap();
    (disk, survey)
}

#[test]
fn discarded_store_is_surveyed_and_continued_whatever_its_replacement_holds() {
    let (disk, survey) = discard_store(LARGE_INDEX);
    let replacement_states: [&dyn Fn(); 4] = [
        &|| {},
        &|| assert_eq!(disk.start_node(0).version.head.size, 0),
        &|| drop(disk.start_node(5)),
        &|| {
            drop(disk.start_node(5));
            fs::remove_file(disk.get_path("state/pages")).unwrap();
        },
    ];
    for create_replacement in replacement_states {
        for action in [StoreAction::Discard, StoreAction::Keep] {
            create_replacement();
            assert_eq!(survey_disk(&disk).as_ref(), Some(&survey));
            start_generation(&disk, &survey, action).unwrap();
        }
        assert!(!disk.get_path(DISCARDED_DIRECTORY).exists());
        let node = disk.start_node(0);
        assert!(node.version.head == survey.head && node.is_log_complete());
        drop(node);
        start_generation(&disk, &survey, StoreAction::Discard).unwrap();
    }
}

#[test]
fn more_advanced_replacement_takes_over_the_leaves_of_a_discarded_store() {
    let (disk, survey) = discard_store(LARGE_INDEX);
    drop(disk.start_node(LARGE_INDEX + 1));
    assert!(disk.get_path(DISCARDED_DIRECTORY).exists());
    let result = start_generation(&disk, &survey, StoreAction::Keep);
    assert!(matches!(result, Err(ShardError::ChangedSinceSurvey(SHARD))));

    fs::remove_file(disk.get_path(FIRST_LEAVES_FILE)).unwrap();
    let survey = survey_disk(&disk).unwrap();
    assert_eq!(survey.position.index, RaftIndex(LARGE_INDEX + 1));
    start_generation(&disk, &survey, StoreAction::Keep).unwrap();
    assert!(!disk.get_path(DISCARDED_DIRECTORY).exists());
    let node = disk.start_node(0);
    wait_until(|| node.is_log_complete());
}

#[test]
fn store_without_a_checkpoint_is_damaged_only_if_it_had_leaves() {
    for index in [0, 5] {
        let disk = Disk::new();
        drop(disk.start_node(index));
        fs::remove_file(disk.get_path("state/checkpoint")).unwrap();
        for _ in 0..2 {
            let wal = WalReplay::default();
            let shards = StoppedShards::open(disk.build_config(), &wal).unwrap();
            let (surveys, damaged_shards) = shards.survey_shards(&Default::default()).unwrap();
            assert!(surveys.is_empty());
            assert_eq!(damaged_shards.is_empty(), index == 0);
        }
    }
}
