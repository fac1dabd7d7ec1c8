//! A state machine with its log in memory, and builders for writes.

use bytes::Bytes;
use freshledger_merkle::log::{self, MemoryLog};
use freshledger_protocol::{
    Command, CredentialId, DocumentChange, FormatVersion, Identifier, Leaf, LeafContent, Outcome,
    Principal, PublicKey, RequestId, ShardId, Write, WriteBody, decode, encode,
};
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_replica::{CommittedEntry, EntryData, RaftPosition};

pub(crate) const WRITER: CredentialId = CredentialId(1);
/// The default timestamp of an entry.
pub(crate) const TIMESTAMP_MS: u64 = 7;

pub(crate) struct TestShard {
    pub(crate) config: StateMachineConfig,
    pub(crate) machine: StateMachine,
    pub(crate) log: MemoryLog,
    /// The version that the leader has activated.
    pub(crate) leader_version: FormatVersion,
    /// The timestamp of the next entry.
    pub(crate) timestamp_ms: u64,
    request_count: u128,
}

impl TestShard {
    pub(crate) fn new(window: u64) -> Self {
        let (root_key, shard) = (PublicKey([0; 32]), ShardId(0));
        let config = StateMachineConfig { root_key, shard, shard_count: 1, window };
        let machine = StateMachine::new(config.clone());
        Self {
            config,
            machine,
            log: MemoryLog::default(),
            leader_version: FormatVersion::NEWEST,
            timestamp_ms: TIMESTAMP_MS,
            request_count: 0,
        }
    }

    /// Builds a write with a new id, based on the current size.
    pub(crate) fn build_write(&mut self, body: WriteBody) -> Write {
        self.request_count += 1;
        let request_id = RequestId(self.request_count.to_le_bytes());
        Write { request_id, base_size: self.log.size(), if_version: None, body, actor: None }
    }

    /// Applies one entry with `data`, and returns the leaf index of each result.
    pub(crate) fn apply_data(&mut self, data: Vec<u8>) -> Vec<Option<u64>> {
        let position =
            RaftPosition { term: 1, index: self.machine.version().position.index.next() };
        let entry = CommittedEntry { position, data: data.into() };
        let append_leaf = |leaf: &[u8], hash| {
            assert_eq!(log::hash_leaf(leaf), hash);
            self.log.append(Bytes::copy_from_slice(leaf));
        };
        let applied = self.machine.apply(&entry, append_leaf).unwrap();
        let head = applied.version.head;
        assert_eq!(applied.version.position, position);
        assert_eq!((head.size, head.log_root), (self.log.size(), self.log.root()));
        assert_eq!(head.state_root, applied.version.state.root());
        applied.results.iter().map(|result| result.leaf_index).collect()
    }

    pub(crate) fn apply_commands(&mut self, commands: &[Command]) -> Vec<Option<u64>> {
        let upgrade = [Command::Upgrade(self.leader_version)];
        let commands = upgrade.iter().chain(commands).map(encode).collect();
        self.apply_data(encode(&EntryData { timestamp_ms: self.timestamp_ms, commands }))
    }

    /// Returns the outcome of `write`, or `None` if it is outside the window.
    pub(crate) fn apply_write(&mut self, write: &Write) -> Option<Outcome> {
        let leaf_index = self.apply_commands(&[Command::Write(WRITER, write.clone())])[0]?;
        match self.decode_leaf(leaf_index).content {
            LeafContent::Write { outcome, .. } => Some(outcome),
            content => panic!("expected a write, found {content:?}"),
        }
    }

    pub(crate) fn apply_body(&mut self, body: WriteBody) -> Outcome {
        let write = self.build_write(body);
        self.apply_write(&write).unwrap()
    }

    pub(crate) fn decode_leaf(&self, index: u64) -> Leaf {
        decode(&self.log.leaves()[index as usize]).unwrap()
    }

    pub(crate) fn restore_machine(&mut self) {
        let version = self.machine.version().clone();
        self.machine = StateMachine::restore(self.config.clone(), version, &self.log).unwrap();
    }
}

pub(crate) fn build_id(text: impl ToString) -> Identifier {
    Identifier::parse("id", text.to_string()).unwrap()
}

pub(crate) fn build_user(id: impl ToString) -> Principal {
    Principal::User(build_id(id))
}

pub(crate) fn build_body(
    document: impl ToString,
    changes: impl IntoIterator<Item = DocumentChange>,
) -> WriteBody {
    WriteBody::Document { document: build_id(document), changes: changes.into_iter().collect() }
}
