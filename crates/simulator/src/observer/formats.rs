//! The order of the activation of a format version.

use freshledger_protocol::{Command, FormatVersion, Leaf, NodeId, decode};
use freshledger_replica::{CommittedEntry, EntryData};

use super::history::ShardHistory;
use super::{Observer, Timestamp};
use crate::Violation;
use crate::violation::check_property;

/// Checks that `node`, whose version is `active`, refuses the clients that would misread `entries`.
pub(crate) fn check_entry_versions(
    node: NodeId,
    active: FormatVersion,
    entries: &[CommittedEntry],
) -> Result<(), Violation> {
    for EntryData { commands, .. } in entries.iter().flat_map(|entry| decode(&entry.data)) {
        check_property!(
            Activation,
            matches!(decode(&commands[0]), Ok(Command::Upgrade(version)) if version <= active),
            "node {node} applies an entry above its {active:?}"
        );
    }
    Ok(())
}

impl Observer {
    /// Checks the version of a new `leaf`.
    pub(super) fn check_leaf_version(&self, leaf: &Leaf) -> Result<(), Violation> {
        let has_certified_step = |history: &ShardHistory| {
            let mut leaves = history.leaves.iter().rev();
            leaves.any(|it| {
                it.format_version >= FormatVersion::V4 && it.accepted_at != Timestamp::NEVER
            })
        };
        check_property!(
            Activation,
            leaf.format_version < FormatVersion::V5
                || self.first_format_version >= FormatVersion::V5
                || self.shards.iter().all(has_certified_step),
            "{leaf:?} precedes another shard's first step"
        );
        Ok(())
    }
}
