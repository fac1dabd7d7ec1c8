//! The manifest: cells, members, keys, shard assignment and epochs, signed by the root key.

use std::collections::HashSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::hash_concatenation;

use crate::limits::{CELL_SIZE, QUORUM, SHARD_COUNT_MAX, WINDOW_MAX};
use crate::{
    ClusterId, Epoch, Hash, InputError, NodeId, PublicKey, ShardId, ShardMask, Signable, encode,
};

/// A node, as a member of a cell.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// The node's id.
    pub id: NodeId,
    /// The key that signs the node's statements.
    pub public_key: PublicKey,
    /// The node's failure domain.
    pub zone: String,
    /// `host:port` for clients.
    pub address: String,
    /// `host:port` for peers. It is separate so that a herd cannot fill its listen backlog.
    pub peer_address: String,
}

/// Five nodes that host the same shards.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cell {
    /// Rises by one with each change of `members`.
    pub epoch: Epoch,
    /// The cell's shards.
    pub shards: ShardMask,
    /// The members in this epoch.
    pub members: Vec<Member>,
    /// The change that started each epoch after the first.
    pub replacements: Vec<Replacement>,
}

impl Cell {
    /// Returns the member with id `node`.
    pub fn find_member(&self, node: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == node)
    }

    /// Returns the shard whose log orders the cell's replacements. No move takes it.
    pub fn get_ordering_shard(&self) -> ShardId {
        self.shards.iter().next().expect("a valid cell has a shard")
    }

    fn validate(&self, cell_index: usize, is_chained: bool) -> Result<(), InputError> {
        let member_count = self.members.len();
        if member_count != CELL_SIZE {
            let reason =
                format!("cell {cell_index} has {member_count} nodes; expected {CELL_SIZE}");
            return Err(InputError::new("nodes", reason));
        }
        if self.shards.is_empty() {
            return Err(InputError::new("shards", format!("cell {cell_index} has no shard")));
        }
        // While a zone is down, links put a majority into another.
        if is_chained && !self.replacements.is_empty() {
            return Ok(());
        }
        for Member { zone, .. } in &self.members {
            let node_count = self.members.iter().filter(|member| member.zone == *zone).count();
            if node_count >= QUORUM {
                let reason = format!(
                    "zone {zone:?} holds {node_count} nodes of cell {cell_index}, a majority; the limit is {}",
                    QUORUM - 1
                );
                return Err(InputError::new("zone", reason));
            }
        }
        Ok(())
    }
}

/// The layout of a cluster.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Manifest {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// Rises by one with each change, from 1.
    pub version: u64,
    /// The number of shards. It never changes.
    pub shard_count: u8,
    /// The duplicate window in leaves. It never changes, because replay depends on it.
    pub window: u64,
    /// The cells. Each shard is in exactly one.
    pub cells: Vec<Cell>,
    /// Every handover of shards, oldest first.
    pub moves: Vec<ShardMove>,
    /// The progress of the newest move.
    pub move_phase: MovePhase,
    /// Whether the cells replace their members by the links of a [`Chain`](crate::Chain). Such a manifest needs
    /// format version 5, has its own signature domain, and succeeds all others.
    pub is_chained: bool,
    /// Whether a recovery may have lost moves that the operator has yet to repeat. A deletion that a
    /// document inherits then proves nothing. Only a chained manifest can state that.
    pub has_unconfirmed_recovery: bool,
}

/// Precedes the `shard_count` of a chained manifest. No cluster has that many shards.
const CHAINED_TAG: u8 = 0x7f;
/// Replaces [`CHAINED_TAG`] if the manifest has an unconfirmed recovery.
const UNCONFIRMED_TAG: u8 = 0x7e;

/// Set in the encoded `shard_count` if `moves` and `move_phase` follow `cells`.
const MOVES_FLAG: u8 = 0x80;

impl BorshSerialize for Manifest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flagged_count = self.shard_count | if self.has_moves() { MOVES_FLAG } else { 0 };
        (self.cluster_id, self.version).serialize(writer)?;
        if self.is_chained {
            let tag = if self.has_unconfirmed_recovery { UNCONFIRMED_TAG } else { CHAINED_TAG };
            tag.serialize(writer)?;
        }
        (flagged_count, self.window, &self.cells).serialize(writer)?;
        if self.has_moves() { (&self.moves, &self.move_phase).serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Manifest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (cluster_id, version, tag): (_, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        let has_unconfirmed_recovery = tag == UNCONFIRMED_TAG;
        let is_chained = tag == CHAINED_TAG || has_unconfirmed_recovery;
        let flagged_count = if is_chained { u8::deserialize_reader(reader)? } else { tag };
        let (window, cells) = BorshDeserialize::deserialize_reader(reader)?;
        let first = Self::new(cluster_id, flagged_count & !MOVES_FLAG, window, cells);
        let mut manifest = Self { version, is_chained, has_unconfirmed_recovery, ..first };
        if flagged_count & MOVES_FLAG != 0 {
            (manifest.moves, manifest.move_phase) = BorshDeserialize::deserialize_reader(reader)?;
            if !manifest.has_moves() {
                return Err(io::Error::other("the manifest is flagged, but has no moves"));
            }
        }
        Ok(manifest)
    }
}

const CHAINED_DOMAIN: &[u8] = b"freshledger/v5/manifest\0";

impl Signable for Manifest {
    const DOMAIN: &[u8] = b"freshledger/v1/manifest\0";

    fn to_message(&self) -> Vec<u8> {
        [if self.is_chained { CHAINED_DOMAIN } else { Self::DOMAIN }, &encode(self)].concat()
    }
}

impl Manifest {
    /// Creates the first version of a cluster's manifest.
    pub fn new(cluster_id: ClusterId, shard_count: u8, window: u64, cells: Vec<Cell>) -> Self {
        Self {
            cluster_id,
            version: 1,
            shard_count,
            window,
            cells,
            moves: Vec::new(),
            move_phase: MovePhase::Complete,
            is_chained: false,
            has_unconfirmed_recovery: false,
        }
    }

    /// Returns a key that orders root-signed manifests by succession.
    pub fn get_rank(&self) -> (bool, u64) {
        (self.is_chained, self.version)
    }

    /// Returns the hash by which a [`Hold`](crate::Hold) names this root-signed manifest.
    pub fn compute_digest(&self) -> Hash {
        hash_concatenation([&self.to_message()])
    }

    /// Returns all shards of the cluster.
    pub fn shards(&self) -> ShardMask {
        (0..self.shard_count).map(ShardId).collect()
    }

    /// Returns the cell with this `index`.
    pub fn get_cell(&self, index: usize) -> Result<&Cell, InputError> {
        self.cells.get(index).ok_or_else(|| {
            InputError::new(
                "cell",
                format!("{index} is not between 0 and {}", self.cells.len() - 1),
            )
        })
    }

    /// Returns the index of the cell that hosts `shard`.
    pub fn find_shard_cell(&self, shard: ShardId) -> Option<usize> {
        self.cells.iter().position(|cell| cell.shards.contains(shard))
    }

    /// Returns the index of the cell that `node` is a member of.
    pub fn find_node_cell(&self, node: NodeId) -> Option<usize> {
        self.cells.iter().position(|cell| cell.find_member(node).is_some())
    }

    /// Iterates over the members of all cells.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.cells.iter().flat_map(|cell| &cell.members)
    }

    /// Checks the shard assignment, the zones, and that no id, key or address appears twice. These
    /// are the rules for the root key: links may later admit one spare to two cells.
    pub fn validate(&self) -> Result<(), InputError> {
        if !(1..=SHARD_COUNT_MAX).contains(&self.shard_count) {
            let reason = format!("{} is not between 1 and {SHARD_COUNT_MAX}", self.shard_count);
            return Err(InputError::new("shards", reason));
        }
        if !(1..=WINDOW_MAX).contains(&self.window) {
            let reason = format!("{} is not between 1 and {WINDOW_MAX}", self.window);
            return Err(InputError::new("window", reason));
        }
        for (cell_index, cell) in self.cells.iter().enumerate() {
            cell.validate(cell_index, self.is_chained)?;
        }
        let assigned = self.cells.iter().fold(ShardMask::EMPTY, |mask, cell| mask | cell.shards);
        let assignment_count: usize = self.cells.iter().map(|cell| cell.shards.len()).sum();
        if assigned != self.shards() || assignment_count != assigned.len() {
            return Err(InputError::new("shards", "each shard must be in exactly one cell"));
        }
        let (mut ids, mut keys, mut addresses) = (HashSet::new(), HashSet::new(), HashSet::new());
        for Member { id, public_key, address, peer_address, .. } in self.members() {
            if id.0 == 0 || !ids.insert(id) {
                return Err(InputError::new("id", format!("node id {id} is zero or used twice")));
            }
            if !keys.insert(public_key) {
                return Err(InputError::new("public_key", format!("node {id} shares its key")));
            }
            if let Some(repeated) =
                [address, peer_address].into_iter().find(|a| !addresses.insert(*a))
            {
                return Err(InputError::new("address", format!("{repeated:?} is used twice")));
            }
        }
        self.validate_replacements()?;
        self.validate_moves()?;
        match self.move_phase {
            MovePhase::Copying(_) => self.hand_over_shards().map(drop),
            MovePhase::Complete | MovePhase::HandingOver => Ok(()),
        }
    }
}

/// Why a signed manifest is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ManifestError {
    /// Another key signed it, or it names another cluster.
    #[error("the manifest does not belong to this cluster's root key")]
    WrongRootKey,
    /// Its contents break a rule.
    #[error(transparent)]
    Invalid(#[from] InputError),
    /// The root key signed two different manifests of one version.
    #[error("two different manifests have version {0}")]
    RepeatedVersion(u64),
    /// A quorum signed a transition that contradicts the known history.
    #[error("cell {cell} has two different transitions to epoch {epoch}")]
    Fork {
        /// The index of the cell.
        cell: u32,
        /// The epoch that both transitions start.
        epoch: Epoch,
    },
}

/// The difference between two consecutive epochs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Replacement {
    /// The member that left.
    pub retired: Member,
    /// The member that took its index in `members`.
    pub successor: NodeId,
}

/// The shards that one cell hands over to a new one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardMove {
    /// The index of the cell that seals the shards.
    pub source: usize,
    /// The shards' last epoch in that cell.
    pub source_epoch: Epoch,
    /// The index of the cell that continues their logs, in its first epoch.
    pub destination: usize,
    /// The shards.
    pub shards: ShardMask,
}

/// The progress of the newest move.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MovePhase {
    /// No move is in progress, and each cell stores only its own shards.
    #[default]
    Complete,
    /// This cell copies its future shards, which their present cells still serve.
    Copying(Box<Cell>),
    /// The last cell owns its shards. Their source cells seal them, and still store them.
    HandingOver,
}
