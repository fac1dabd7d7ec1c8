//! Resumes a state machine. Like a node, the audit rebuilds the duplicate window from the last
//! leaves, but it has no log of its own and streams them from the nodes.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use bytes::Bytes;
use freshledger_audit::RangeReader;
use freshledger_client::Error as ClientError;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{Frontier, HashReader, LeafReader, ReadError, Subtree, hash_leaf};
use freshledger_replica::ShardVersion;
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};

use crate::{AuditError, Context};

/// Answers the reads of [`StateMachine::restore`]: one frontier, then the leaves after it in order.
struct WindowReader<'a> {
    context: &'a Context,
    frontier: Frontier,
    leaves: RefCell<RangeReader>,
    failure: Cell<Option<ClientError>>,
}

/// Continues from `version`. `frontier` is the log's at or before the start of the window.
pub(super) fn restore_machine(
    context: &Context,
    config: StateMachineConfig,
    version: ShardVersion,
    mut frontier: Frontier,
) -> Result<StateMachine, AuditError> {
    let window = version.head.size.saturating_sub(config.window)..version.head.size;
    let mut leaves = RangeReader::new(&context.client);
    leaves.add_range(config.shard, frontier.size()..window.start);
    while let Some((_, page)) = context.runtime.block_on(leaves.read_page())? {
        page.iter().for_each(|leaf| frontier.append(hash_leaf(&leaf.bytes)));
    }
    leaves.add_range(config.shard, window);
    let reader = WindowReader { context, frontier, leaves: leaves.into(), failure: None.into() };
    StateMachine::restore(config, Arc::new(version), &reader)
        .map_err(|error| reader.failure.take().map_or_else(|| error.into(), AuditError::Client))
}

impl HashReader for WindowReader<'_> {
    fn read_hashes(&self, subtrees: &[Subtree]) -> Result<Vec<Hash>, ReadError> {
        let is_frontier = self.frontier.subtrees().eq(subtrees.iter().copied());
        assert!(is_frontier, "subtrees are not the frontier at the start of the window");
        Ok(self.frontier.hashes().to_vec())
    }
}

impl LeafReader for WindowReader<'_> {
    fn read_leaves(&self, start: u64, _: u64, _: usize) -> Result<Vec<Bytes>, ReadError> {
        let result = self.context.runtime.block_on(self.leaves.borrow_mut().read_page());
        let page = result.map_err(|error| {
            let reason = error.to_string();
            self.failure.set(Some(error));
            ReadError::Unavailable { reason }
        })?;
        let (_, leaves) = page.expect("start is inside the window");
        assert_eq!(leaves[0].index, start, "the window is not read in order");
        Ok(leaves.into_iter().map(|leaf| leaf.bytes.into()).collect())
    }
}
