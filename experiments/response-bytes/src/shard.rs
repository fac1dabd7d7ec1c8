//! One shard with its share of 50 million records, which stands in for each of the 64.

use std::sync::Arc;

use freshledger_merkle::log::{self, MemoryLog};
use freshledger_merkle::state::{self, KEY_MAX, KEY_MIN, Key, PageAccess, Query};
use freshledger_protocol::*;
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_replica::{CommittedEntry, EntryData, ShardVersion};

use crate::dataset::Dataset;
use crate::{RUN_SECONDS, SHARD_COUNT, SHARD_WRITE_RATE};

/// The shards' log sizes differ by multiples of this, so that their proofs have different shapes.
const SIZE_STRIDE: u64 = 37;

pub(crate) struct Shard {
    pub(crate) dataset: Dataset,
    pub(crate) log: MemoryLog,
    pub(crate) keys: Vec<Key>,
    /// The state before the fleet's writes, which only lengthen the log.
    loaded: Arc<ShardVersion>,
}

fn apply_writes(machine: &mut StateMachine, log: &mut MemoryLog, bodies: Vec<WriteBody>) {
    for bodies in bodies.chunks(10_000) {
        let commands = bodies.iter().cloned().map(|body| {
            let request_id = RequestId(*log::hash_leaf(&encode(&body)).first_chunk().unwrap());
            let write =
                Write { request_id, base_size: log.size(), if_version: None, actor: None, body };
            encode(&Command::Write(CredentialId(1), write))
        });
        let upgrade = encode(&Command::Upgrade(FormatVersion::NEWEST));
        let commands = std::iter::once(upgrade).chain(commands);
        let data = encode(&EntryData { timestamp_ms: 0, commands: commands.collect() }).into();
        let entry = CommittedEntry { position: Default::default(), data };
        machine.apply(&entry, |leaf, _| log.append(leaf.to_vec().into())).unwrap();
    }
}

/// Lists the writes that give the shard its share of `deleted_count` accounts.
fn list_deletions(dataset: &Dataset, deleted_count: usize) -> Vec<WriteBody> {
    let objects =
        (0..dataset.count_principal_objects()).map(|index| dataset.build_object_write(index));
    let others = (0..).map(|index: u64| WriteBody::DeleteAccount(dataset.format_user(!index)));
    let deletions =
        objects.filter(|body| matches!(body, WriteBody::DeleteAccount(_))).chain(others);
    deletions.take(deleted_count / usize::from(SHARD_COUNT)).collect()
}

impl Shard {
    pub(crate) fn new(deleted_count: usize) -> Self {
        let dataset = Dataset::new(1, 50_000_000 / u64::from(SHARD_COUNT));
        let root_key = SigningKey::from_seed(&[0; 32]).public_key();
        let window = limits::WINDOW_DEFAULT;
        let config = StateMachineConfig { root_key, shard: ShardId(0), shard_count: 1, window };
        let (mut machine, mut log) = (StateMachine::new(config), MemoryLog::default());
        let objects = (0..dataset.count_objects()).map(|index| dataset.build_object_write(index));
        apply_writes(&mut machine, &mut log, objects.collect());
        let bodies = list_deletions(&dataset, deleted_count);
        apply_writes(&mut machine, &mut log, bodies);
        let loaded = Arc::clone(machine.version());
        let write_count =
            (RUN_SECONDS * SHARD_WRITE_RATE) as u64 + SIZE_STRIDE * u64::from(SHARD_COUNT);
        let grants = (0..write_count).map(|index| WriteBody::Document {
            document: dataset.format_document(index),
            changes: vec![DocumentChange::Grant(dataset.format_user(!index), Role::Viewer)],
        });
        apply_writes(&mut machine, &mut log, grants.collect());
        let queries = [Query { first: KEY_MIN, last: KEY_MAX, limit: u32::MAX }];
        let proof = loaded.state.prove(&queries, PageAccess::Load).unwrap();
        let records = state::verify_proof(&loaded.head.state_root, &queries, &proof).unwrap();
        Self { dataset, log, keys: records[0].iter().map(|record| record.key).collect(), loaded }
    }

    pub(crate) fn build_version(&self, shard: ShardId, seconds: f64) -> ShardVersion {
        let write_count = (seconds * SHARD_WRITE_RATE) as u64 + SIZE_STRIDE * u64::from(shard.0);
        let frontier = log::read_frontier(&self.log, self.loaded.head.size + write_count).unwrap();
        let head =
            Head { shard, size: frontier.size(), log_root: frontier.root(), ..self.loaded.head };
        ShardVersion {
            head,
            frontier: Some(Arc::new(frontier)),
            ..ShardVersion::clone(&self.loaded)
        }
    }
}
