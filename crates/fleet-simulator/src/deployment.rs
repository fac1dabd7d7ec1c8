//! What all machines of a run share: the plan, the keys, the manifest and the initial state.

use std::sync::Arc;
use std::sync::LazyLock;

use bytes::Bytes;
use freshledger_client::TrustedManifest;
use freshledger_merkle::log::{MemoryLog, hash_leaf};
use freshledger_protocol::limits::{CELL_SIZE, FIRST_EPOCH, WINDOW_DEFAULT};
use freshledger_protocol::{
    Cell, Chain, Command, Credential, CredentialId, CredentialRole, FormatVersion, Head, Manifest,
    Member, NodeId, RequestId, ShardId, Signed, SignedCredential, SigningKey, Write, encode,
};
use freshledger_replica::VerifiedCredential;
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_replica::{AppliedEntry, CommittedEntry, EntryData, RaftPosition, ShardVersion};
use freshledger_wire::{LearnerList, NodeLocation};

use crate::config::ZONE_COUNT;
use crate::dataset::Dataset;
use crate::{Config, Plan};

pub(crate) const CREDENTIAL: Credential =
    Credential { id: CredentialId(1), role: CredentialRole::Writer };
pub(crate) static VERIFIED_CREDENTIAL: LazyLock<VerifiedCredential> =
    LazyLock::new(|| VerifiedCredential::issue(CREDENTIAL, &derive_key(NodeId(0))));

/// Returns the key of `node`. Node ids start at 1, so id 0 names the root key.
pub(crate) fn derive_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed(&hash_leaf(&node.0.to_le_bytes()))
}

/// The nodes' machines precede the load hosts.
pub(crate) fn get_machine_index(node: NodeId) -> u32 {
    node.0 - 1
}

pub(crate) fn get_zone(node: NodeId) -> u32 {
    get_machine_index(node) % ZONE_COUNT
}

fn build_member(config: &Config, id: NodeId) -> Member {
    let server_count = config.zone_server_count.map_or(u32::MAX, |count| count * ZONE_COUNT);
    let server_number = get_machine_index(id) % server_count + 1;
    Member {
        id,
        public_key: derive_key(id).public_key(),
        zone: format!("zone-{}", get_zone(id)),
        address: format!("node-{server_number}:{id}"),
        peer_address: format!("peer-{id}:2"),
    }
}

fn build_manifest(config: &Config, root_key: &SigningKey) -> TrustedManifest {
    let shard_count = config.count_shards();

    let members: Vec<_> =
        (1..=config.count_voters()).map(|id| build_member(config, NodeId(id))).collect();
    let cells = members.chunks(CELL_SIZE).zip(0..).map(|(members, first_shard)| Cell {
        epoch: FIRST_EPOCH,
        shards: (first_shard..shard_count)
            .step_by(config.cell_count as usize)
            .map(ShardId)
            .collect(),
        members: members.to_vec(),
        replacements: Vec::new(),
    });
    let manifest = Manifest::new(
        root_key.public_key().to_cluster_id(),
        shard_count,
        WINDOW_DEFAULT,
        cells.collect(),
    );
    TrustedManifest::open(&root_key.public_key(), Chain::new(manifest, root_key))
        .expect("cell_count is between 1 and 64")
}

/// The learners' ids follow the voters', cell by cell.
fn build_learners(config: &Config, manifest: &Manifest) -> LearnerList {
    (0..config.cell_count * config.learner_count).fold(
        LearnerList::new(manifest.cluster_id),
        |list, index| {
            let member = build_member(config, list.compute_unused_node_id(manifest));
            let location =
                NodeLocation::from_member(&member, (index / config.learner_count) as usize);
            list.add_learner(location, manifest).expect("learner_count is within the limit")
        },
    )
}

/// A shard's state machine with its log.
pub(crate) struct ShardState {
    config: StateMachineConfig,
    state_machine: StateMachine,
    pub(crate) log: MemoryLog,
}

impl ShardState {
    fn new(manifest: &TrustedManifest, shard: ShardId) -> Self {
        let Manifest { shard_count, window, .. } = **manifest;
        let config =
            StateMachineConfig { root_key: *manifest.root_key(), shard, shard_count, window };
        Self { state_machine: StateMachine::new(config.clone()), config, log: MemoryLog::default() }
    }

    pub(crate) fn get_version(&self) -> Arc<ShardVersion> {
        Arc::clone(self.state_machine.version())
    }

    pub(crate) fn apply_entry(&mut self, entry: &CommittedEntry) -> AppliedEntry {
        let append_leaf = |leaf: &[u8], _| self.log.append(Bytes::copy_from_slice(leaf));
        self.state_machine.apply(entry, append_leaf).expect("the state is in memory")
    }

    /// Applies `commands` before the first Raft entry.
    fn preload_commands(&mut self, commands: &[Vec<u8>]) -> Head {
        let commands = [&[encode(&Command::Upgrade(FormatVersion::NEWEST))], commands].concat();
        let data = encode(&EntryData { timestamp_ms: 0, commands }).into();
        self.apply_entry(&CommittedEntry { position: RaftPosition::default(), data }).version.head
    }
}

impl Clone for ShardState {
    fn clone(&self) -> Self {
        let state_machine =
            StateMachine::restore(self.config.clone(), self.get_version(), &self.log)
                .expect("the log matches its head");
        Self { config: self.config.clone(), state_machine, log: self.log.clone() }
    }
}

pub(crate) struct Deployment {
    pub(crate) plan: Plan,
    pub(crate) dataset: Dataset,
    pub(crate) manifest: TrustedManifest,
    pub(crate) learners: LearnerList,
    pub(crate) credential: SignedCredential,
    pub(crate) initial_shards: Vec<ShardState>,
    /// The heads in the backup of a herd's client.
    pub(crate) old_heads: Vec<Head>,
}

impl Deployment {
    pub(crate) fn new(plan: Plan) -> Self {
        let root_key = derive_key(NodeId(0));
        let (dataset, manifest) =
            (Dataset::new(&plan.config), build_manifest(&plan.config, &root_key));
        let mut commands = vec![Vec::new(); manifest.shard_count.into()];
        for (body, index) in dataset.list_writes().zip(0u128..) {
            let shard = body.compute_shard(manifest.shard_count);
            let request_id = RequestId(index.to_le_bytes());
            let write = Write { request_id, base_size: 0, if_version: None, body, actor: None };
            commands[shard.index()].push(encode(&Command::Write(CREDENTIAL.id, write)));
        }
        let preload_shard = |shard: ShardId| {
            let (mut state, commands) =
                (ShardState::new(&manifest, shard), &commands[shard.index()]);
            let (older, newer) = commands.split_at(commands.len() / 2);
            let old_head = state.preload_commands(older);
            state.preload_commands(newer);
            (state, old_head)
        };
        let (initial_shards, old_heads) = manifest.shards().iter().map(preload_shard).unzip();
        Self {
            learners: build_learners(&plan.config, &manifest),
            plan,
            dataset,
            credential: Signed::new(CREDENTIAL, &root_key),
            initial_shards,
            old_heads,
            manifest,
        }
    }
}
