//! Executes recorded leaves again, for an audit or to catch up.

use std::sync::Arc;

use freshledger_merkle::state::PageError;
use freshledger_protocol::{
    Command, FormatVersion, Leaf, LeafContent, Outcome, PublicKey, Rejection, decode,
};

use super::{Batch, StateMachine};
use crate::RaftPosition;

/// Why a replay stopped.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// The leaf cannot be decoded.
    #[error("leaf {index} is malformed")]
    Malformed {
        /// The leaf's index.
        index: u64,
    },
    /// A correct state machine adds no leaf for the leaf's command.
    #[error("leaf {index} holds a command that is invalid, a duplicate or outside the window")]
    NotApplicable {
        /// The leaf's index.
        index: u64,
    },
    /// Executing the leaf's command gives another leaf.
    #[error("leaf {index} has the wrong outcome, previous_leaf_index or format_version")]
    Mismatch {
        /// The leaf's index.
        index: u64,
    },
    /// The state tree cannot be read.
    #[error(transparent)]
    Page(#[from] PageError),
}

impl StateMachine {
    /// Executes the commands in the next `leaves` of the log, and fails at the first leaf that this
    /// does not reproduce byte for byte. The Raft position stays as it is.
    pub fn replay_leaves(&mut self, leaves: &[impl AsRef<[u8]>]) -> Result<(), ReplayError> {
        let mut batch = self.begin_batch();
        for bytes in leaves.iter().map(AsRef::as_ref) {
            let index = self.log.size();
            let leaf: Leaf = decode(bytes).map_err(|_| ReplayError::Malformed { index })?;
            if !self.execute_leaf(&mut batch, leaf)? {
                return Err(ReplayError::NotApplicable { index });
            }
            if self.log.get_last_leaf() != Some(bytes) {
                return Err(ReplayError::Mismatch { index });
            }
        }
        self.finish_batch(batch, self.version.position)?;
        self.pack_state();
        Ok(())
    }

    /// Returns whether the command of `leaf` adds a leaf.
    fn execute_leaf(&mut self, batch: &mut Batch, leaf: Leaf) -> Result<bool, PageError> {
        batch.raise_format_version(leaf.format_version);
        // No leaf records `Command::IgnoreSendTimes`, whose only effect is this outcome.
        batch.ignores_send_times = matches!(
            leaf.content,
            LeafContent::Write { outcome: Outcome::Rejected(Rejection::StaleBase), .. }
        );
        let command = match leaf.content {
            LeafContent::Write { credential, write, .. } => Command::Write(credential, write),
            LeafContent::Membership(command) => Command::Membership(command),
            LeafContent::Epoch(manifest) => Command::Epoch(manifest),
            LeafContent::Activation(epoch, signatures) => Command::Activation(epoch, signatures),
            // Any number is valid, because a backup may end within a write's padding.
            LeafContent::Padding if self.window.get_format_version() >= FormatVersion::V5 => {
                self.append_padding(leaf.timestamp_ms);
                return Ok(true);
            }
            LeafContent::Padding => return Ok(false),
        };
        self.execute_command(batch, command.into(), leaf.timestamp_ms)
    }

    /// Verifies later commands under `root_key`, so that one cluster can replay the log of another.
    pub fn set_root_key(&mut self, root_key: PublicKey) {
        self.config.root_key = root_key;
    }

    /// Declares that the replayed leaves are the log up to the Raft entry at `position`.
    pub fn set_position(&mut self, position: RaftPosition) {
        Arc::make_mut(&mut self.version).position = position;
    }
}
