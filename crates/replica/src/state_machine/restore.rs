//! Rebuilds a state machine from a checkpoint and the end of its log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::Hash;
use freshledger_merkle::log::{self, Frontier, LeafReader, LogAppender, ReadError};
use freshledger_protocol::{Head, Leaf, LeafContent, decode};

use super::plan::{Assignments, WriteKeys};
use super::window::Window;
use super::{StateMachine, StateMachineConfig};
use crate::ShardVersion;

const READ_BYTES_MAX: usize = 1 << 20;

/// Why a state machine cannot be restored.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    /// The leaves of the duplicate window cannot be read.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// The stored data does not have this field of the checkpoint's head.
    #[error("the stored data does not match the {0} of the checkpoint's head")]
    HeadMismatch(&'static str),
    /// The leaf at this index cannot be decoded.
    #[error("leaf {0} is malformed")]
    MalformedLeaf(u64),
}

/// The duplicate window at one size of one log.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct WindowSnapshot {
    size: u64,
    log_root: Hash,
    window: Vec<u8>,
}

impl WindowSnapshot {
    /// Returns the window and its frontier, if it saves work for `head` of the log in `reader`.
    fn load_window(
        &self,
        window_length: u64,
        head: &Head,
        reader: &(impl LeafReader + ?Sized),
    ) -> Option<(Window, Frontier)> {
        head.size.checked_sub(self.size).filter(|age| *age < window_length)?;
        let frontier = log::read_frontier(reader, self.size).ok()?;
        let window: Window = decode(&self.window).ok()?;
        (frontier.root() == self.log_root && window.has_dimensions(window_length, self.size))
            .then_some((window, frontier))
    }
}

impl StateMachine {
    /// Returns a snapshot for [`Self::restore_from_snapshot`] whenever large writes have made a
    /// restore from the previous one, or from none, too slow.
    pub fn take_window_snapshot(&mut self) -> Option<WindowSnapshot> {
        let Head { size, log_root, .. } = self.version.head;
        Some(WindowSnapshot { size, log_root, window: self.window.encode_if_due()? })
    }

    /// Continues from `version`. Reads the last `config.window` leaves from `reader` to rebuild the
    /// duplicate window, and checks them against the head.
    pub fn restore(
        config: StateMachineConfig,
        version: Arc<ShardVersion>,
        reader: &(impl LeafReader + ?Sized),
    ) -> Result<Self, RestoreError> {
        Self::restore_from_snapshot(config, version, None, reader)
    }

    /// Like [`Self::restore`], but reads only the leaves after `snapshot`, if that fits the log.
    pub fn restore_from_snapshot(
        config: StateMachineConfig,
        version: Arc<ShardVersion>,
        snapshot: Option<&WindowSnapshot>,
        reader: &(impl LeafReader + ?Sized),
    ) -> Result<Self, RestoreError> {
        let head = version.head;
        let (mut window, mut frontier) = match snapshot
            .and_then(|snapshot| snapshot.load_window(config.window, &head, reader))
        {
            Some(loaded) => loaded,
            None => {
                let size = head.size.saturating_sub(config.window);
                (Window::new(config.window, size), log::read_frontier(reader, size)?)
            }
        };
        while frontier.size() < head.size {
            let remaining_count = head.size - frontier.size();
            for bytes in reader.read_leaves(frontier.size(), remaining_count, READ_BYTES_MAX)? {
                let index = frontier.size();
                let leaf: Leaf = decode(&bytes).map_err(|_| RestoreError::MalformedLeaf(index))?;
                window.record_leaf(index, &leaf);
                if let LeafContent::Write { write, outcome, .. } = leaf.content {
                    let WriteKeys { object, positions } = WriteKeys::new(&write.body);
                    let assignments = Assignments::new(&write.body, &positions);
                    let positions = assignments.list_positions(leaf.format_version);
                    window.record_write(index, write.request_id, outcome, &object, positions);
                }
                window.record_leaf_bytes(index, bytes.len());
                frontier.append(log::hash_leaf(&bytes));
            }
        }
        window.advance_size(head.size);
        let comparisons = [
            ("shard", config.shard == head.shard),
            ("log_root", frontier.root() == head.log_root),
            ("state_root", version.state.root() == head.state_root),
        ];
        if let Some((field, _)) = comparisons.into_iter().find(|(_, is_equal)| !is_equal) {
            return Err(RestoreError::HeadMismatch(field));
        }
        Ok(Self {
            config,
            version,
            log: LogAppender::new(frontier),
            window,
            index_changes: Default::default(),
            has_missed_page: true,
            is_padding_enabled: true,
        })
    }
}
