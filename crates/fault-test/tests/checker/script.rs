//! Builds a history and the log of its one shard by hand.

use ct_merkle::mem_backed_tree::MemoryBackedTree;
use freshledger_fault_test::checker::{Property, Report, ShardLog, check_history};
use freshledger_fault_test::history::{Call, History, HistoryHeader, Operation, ReadValue, Reply};
use freshledger_fault_test::model::{Change, Kind, ObjectId, WriteCall};
use freshledger_fault_test::namespace::Namespace;
use freshledger_protocol::{
    CredentialId, FormatVersion, Head, Leaf, LeafContent, ObjectStatus, Outcome, Role, ShardId,
    Version, Write, encode,
};

pub(crate) const DOCUMENT: ObjectId = ObjectId { tenant: 0, kind: Kind::Document, index: 0 };
pub(crate) const WINDOW: u64 = 8;
const NAMESPACE: Namespace = Namespace(7);

/// Operation `n` lasts from `10 * n` to `10 * n + 5` ns, unless a test changes that.
#[derive(Clone)]
pub(crate) struct Script {
    pub(crate) history: History,
    pub(crate) log: ShardLog,
    leaf_objects: Vec<ObjectId>,
}

impl Script {
    pub(crate) fn new() -> Self {
        let header = HistoryHeader {
            namespace: NAMESPACE,
            start_unix_ns: 0,
            shard_count: 1,
            window: WINDOW,
        };
        Self { history: History::new(header), log: ShardLog::default(), leaf_objects: Vec::new() }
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
    pub(crate) fn append_leaf(mut self, id: u64, base_size: u64, outcome: Outcome) -> Self {
        let Call::Write(call) = self.history.operations[id as usize].call else {
            panic!("operation {id} is not a write")
        };
        let (request_id, body) = (NAMESPACE.build_request_id(id), NAMESPACE.build_body(id, &call));
        let previous_index = self.leaf_objects.iter().rposition(|object| *object == call.object);
        let content = LeafContent::Write {
            credential: CredentialId(1),
            write: Write { request_id, base_size, if_version: call.if_version, body },
            outcome,
            previous_leaf_index: previous_index.map(|index| index as u64),
        };
        self.log.leaves.push(encode(&Leaf {
            format_version: FormatVersion::V2,
            timestamp_ms: 0,
            content,
        }));
        self.leaf_objects.push(call.object);
        self
    }

    /// Adds an acknowledged write that changes `object`, and its leaf.
    pub(crate) fn add_write(self, object: ObjectId, change: Change) -> Self {
        let (id, leaf_index) = (self.history.operations.len() as u64, self.log.leaves.len() as u64);
        let reply = Reply::Written { leaf_index, size: leaf_index + 1, is_changed: true };
        let script = self.add_operation(Call::Write(WriteCall::new(object, change)), reply);
        script.append_leaf(id, leaf_index, Outcome::Changed)
    }

    /// Adds a check of slot 0 that finds the document active.
    pub(crate) fn add_check(self, size: u64, version: Version, role: Option<Role>) -> Self {
        let value = ReadValue::Decision(ObjectStatus::Active, role);
        self.add_operation(Call::Check(DOCUMENT, 0), Reply::Read { size, version, value })
    }

    pub(crate) fn add_head(self, head: Head) -> Self {
        self.add_operation(Call::FetchHeads, Reply::Heads(vec![head]))
    }

    pub(crate) fn remove_last_leaf(mut self) -> Self {
        self.log.leaves.pop();
        self.leaf_objects.pop();
        self
    }

    /// Returns the log's head, with the log root of `ct-merkle` and a zero state root.
    pub(crate) fn compute_head(&self) -> Head {
        let mut tree = MemoryBackedTree::<sha2::Sha256, Vec<u8>>::new();
        self.log.leaves.iter().for_each(|leaf| tree.push(leaf.clone()));
        let log_root = (*tree.root().as_bytes()).into();
        Head { shard: ShardId(0), epoch: 1, size: tree.len(), log_root, state_root: [0; 32] }
    }

    pub(crate) fn build_report(&self) -> Report {
        check_history(&self.history, |_| Ok(self.log.clone())).unwrap()
    }

    #[track_caller]
    pub(crate) fn assert_violations(&self, expected: &[Property]) {
        let report = self.build_report();
        assert!(report.violations.keys().eq(expected), "expected {expected:?} in:\n{report}");
    }
}
