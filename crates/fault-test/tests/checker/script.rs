//! Builds a history and the logs of its shards by hand.

use ct_merkle::mem_backed_tree::MemoryBackedTree;
use freshledger_fault_test::checker::{Property, Report, ShardLog, check_history};
use freshledger_fault_test::history::{
    Call, History, HistoryHeader, Operation, PositionSample, ReadValue, Reply, SignedHead,
};
use freshledger_fault_test::model::{Change, Kind, ObjectId, WriteCall};
use freshledger_fault_test::namespace::Namespace;
use freshledger_protocol::{
    CredentialId, Epoch, FormatVersion, Head, Leaf, LeafContent, NodeId, ObjectStatus, Outcome,
    Role, ShardId, Version, Write, decode, encode,
};

pub(crate) const DOCUMENT: ObjectId = ObjectId { tenant: 0, kind: Kind::Document, index: 0 };
pub(crate) const WINDOW: u64 = 8;
/// The expiry in every request id, which ends with the namespace. Leaves have the timestamp 0.
pub(crate) const EXPIRY_MS: u64 = NAMESPACE.0 as u64;
const NAMESPACE: Namespace = Namespace(7);

/// Operation `n` lasts from `10 * n` to `10 * n + 5` ns, unless a test changes that.
#[derive(Clone)]
pub(crate) struct Script {
    pub(crate) history: History,
    pub(crate) logs: Vec<ShardLog>,
    /// The version of the leaves that are appended.
    pub(crate) format_version: FormatVersion,
    /// For each shard, the object that each leaf wrote.
    leaf_objects: Vec<Vec<Option<ObjectId>>>,
}

impl Script {
    pub(crate) fn new() -> Self {
        Self::with_shards(1, NAMESPACE)
    }

    /// Creates a script of three shards: one with the document, one with its groups, one with account 0.
    pub(crate) fn with_separate_shards() -> Self {
        let objects = [(Kind::Document, 0), (Kind::Group, 0), (Kind::Group, 1), (Kind::Account, 0)];
        let is_separated = |script: &Self| {
            objects.map(|(kind, index)| script.find_shard_index(DOCUMENT.to_sibling(kind, index)))
                == [0, 1, 1, 2]
        };
        (0..).map(|prefix| Self::with_shards(3, Namespace(prefix))).find(is_separated).unwrap()
    }

    fn with_shards(shard_count: u8, namespace: Namespace) -> Self {
        let header = HistoryHeader { namespace, start_unix_ns: 0, shard_count, window: WINDOW };
        Self {
            history: History {
                initial_members: (1..=5).map(NodeId).collect(),
                ..History::new(header)
            },
            logs: vec![ShardLog::default(); shard_count.into()],
            format_version: FormatVersion::V2,
            leaf_objects: vec![Vec::new(); shard_count.into()],
        }
    }

    fn find_shard_index(&self, object: ObjectId) -> usize {
        self.history.header.compute_shard(object).index()
    }

    /// Adds a report of `size` for the shard of `object` by each of `nodes`, 2 ns after the last operation.
    pub(crate) fn add_samples(mut self, nodes: &[u32], object: ObjectId, size: u64) -> Self {
        let time_ns = self.history.operations.last().unwrap().end_ns + 2;
        let shard = self.history.header.compute_shard(object);
        let build_sample = |node: &u32| PositionSample {
            node: NodeId(*node),
            time_ns,
            sizes: vec![(shard, size)],
        };
        self.history.position_samples.extend(nodes.iter().map(build_sample));
        self
    }

    /// States that the last operation accepted a head of shard 0 with `size` from `signers`.
    pub(crate) fn add_signed_head(mut self, size: u64, signers: [u32; 3]) -> Self {
        let operation_id = self.history.operations.last().unwrap().id;
        let signers = signers.map(NodeId).into();
        self.history.signed_heads.push(SignedHead {
            operation_id,
            shard: ShardId(0),
            size,
            signers,
        });
        self
    }

    /// Appends a leaf with `content` to the shard of `object`, or to shard 0.
    pub(crate) fn append_content(mut self, object: Option<ObjectId>, content: LeafContent) -> Self {
        let shard_index = object.map_or(0, |object| self.find_shard_index(object));
        let leaf = Leaf { format_version: self.format_version, timestamp_ms: 0, content };
        self.logs[shard_index].leaves.push(encode(&leaf));
        self.leaf_objects[shard_index].push(object);
        self
    }

    pub(crate) fn add_operation(mut self, call: Call, reply: Reply) -> Self {
        let id = self.history.operations.len() as u64;
        let (start_ns, end_ns) = (10 * id, 10 * id + 5);
        let (client_id, coordinator) = (0, None);
        let operation = Operation { id, client_id, coordinator, start_ns, end_ns, call, reply };
        self.history.operations.push(operation);
        self
    }

    /// Makes the last operation begin at `start_ns`, concurrently with the operations since.
    pub(crate) fn set_start(mut self, start_ns: u64) -> Self {
        self.history.operations.last_mut().unwrap().start_ns = start_ns;
        self
    }

    /// Appends a leaf with the write of the operation `id`.
    pub(crate) fn append_leaf(self, id: u64, base_size: u64, outcome: Outcome) -> Self {
        let Call::Write(call) = self.history.operations[id as usize].call else {
            panic!("operation {id} is not a write")
        };
        let namespace = self.history.header.namespace;
        let (request_id, body) = (namespace.build_request_id(id), namespace.build_body(id, &call));
        let leaf_objects = &self.leaf_objects[self.find_shard_index(call.object)];
        let previous_index = leaf_objects.iter().rposition(|object| *object == Some(call.object));
        let content = LeafContent::Write {
            credential: CredentialId(1),
            write: Write { request_id, base_size, if_version: call.if_version, body, actor: None },
            outcome,
            previous_leaf_index: previous_index.map(|index| index as u64),
        };
        self.append_content(Some(call.object), content)
    }

    /// Adds an acknowledged write that changes `object`, and its leaf.
    pub(crate) fn add_write(self, object: ObjectId, change: Change) -> Self {
        let id = self.history.operations.len() as u64;
        let leaf_index = self.logs[self.find_shard_index(object)].leaves.len() as u64;
        let reply = Reply::Written { leaf_index, size: leaf_index + 1, is_changed: true };
        let script = self.add_operation(Call::Write(WriteCall::new(object, change)), reply);
        script.append_leaf(id, leaf_index, Outcome::Changed)
    }

    /// Adds a check of slot 0 that finds the document active.
    pub(crate) fn add_check(self, size: u64, version: Version, role: Option<Role>) -> Self {
        let value = ReadValue::Decision(ObjectStatus::Active, role);
        self.add_operation(Call::Check(DOCUMENT, 0), Reply::Read { size, version, value })
    }

    /// Adds a restore's check of slot 0 that allows `role` without a version.
    pub(crate) fn add_unversioned_allow(self, size: u64, role: Role) -> Self {
        let value = ReadValue::UnversionedAllow(role);
        self.add_operation(Call::Check(DOCUMENT, 0), Reply::Read { size, version: None, value })
    }

    pub(crate) fn add_head(self, head: Head) -> Self {
        self.add_operation(Call::FetchHeads, Reply::Heads(vec![head]))
    }

    /// Applies `edit` to the leaf at `leaf_index` of shard 0.
    pub(crate) fn edit_leaf(mut self, leaf_index: usize, edit: impl FnOnce(&mut Leaf)) -> Self {
        let bytes = &mut self.logs[0].leaves[leaf_index];
        let mut leaf = decode(bytes).unwrap();
        edit(&mut leaf);
        *bytes = encode(&leaf);
        self
    }

    pub(crate) fn remove_last_leaf(mut self) -> Self {
        self.logs[0].leaves.pop();
        self.leaf_objects[0].pop();
        self
    }

    /// Returns the head of shard 0, with the log root of `ct-merkle` and a zero state root.
    pub(crate) fn compute_head(&self) -> Head {
        let mut tree = MemoryBackedTree::<sha2::Sha256, Vec<u8>>::new();
        self.logs[0].leaves.iter().for_each(|leaf| tree.push(leaf.clone()));
        let log_root = (*tree.root().as_bytes()).into();
        Head { shard: ShardId(0), epoch: Epoch(1), size: tree.len(), log_root, state_root: [0; 32] }
    }

    pub(crate) fn build_report(&self) -> Report {
        check_history(&self.history, |shard| Ok(self.logs[shard.index()].clone())).unwrap()
    }

    #[track_caller]
    pub(crate) fn assert_violations(&self, expected: &[Property]) {
        let report = self.build_report();
        assert!(report.violations.keys().eq(expected), "expected {expected:?} in:\n{report}");
    }
}
