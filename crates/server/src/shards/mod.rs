//! A node's shards on disk: applying entries, checkpoints and transfers between peers.

/// The `[storage]` table of a node's configuration.
#[derive(Debug, Clone, Default, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageSettings {}
