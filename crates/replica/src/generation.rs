//! Starts a new generation of a cell that may have lost writes, from its surviving disks.
//!
//! The cell is stopped, and each disk is [surveyed](ShardSurvey). The root key replaces all five
//! members, and signs the activations of those epochs in place of the old members. The disks with
//! a shard's most advanced log apply them as one Raft entry, and the others fetch a snapshot.
//!
//! - The old keys are destroyed, so the old generation certifies nothing. Every signer of its heads
//!   is retired, so none of those heads fences the new one.
//! - The entry's position is above every surveyed one, so no Raft log has an entry to compare with
//!   it. A replica without it takes the old members for its voters, and cannot found a cell.
//! - The entry also revokes credentials and invalidates the indexes, so no new head lacks that.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::Hash;
use freshledger_merkle::log::{self, LeafReader};
use freshledger_protocol::{
    Command, CredentialId, Epoch, EpochStatement, FormatVersion, Head, IndexWrite, Leaf, RequestId,
    ShardId, SignedManifest, SigningKey, Write, WriteBody, decode, encode,
};
use freshledger_wire::{DiscardedHistory, RecoveryReset, Roster};

use crate::{BrokenVariant, CommittedEntry, EntryData, RaftPosition, ShardVersion};

/// A survey has the log's root at this many multiples of each power of two.
const ROOT_SAMPLE_COUNT: u64 = 64;

/// One shard on a stopped disk, after every entry of its WAL.
///
/// An acknowledged write may survive only in an entry that this disk does not know as committed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardSurvey {
    /// The head after the last entry.
    pub head: Head,
    /// The position of that entry.
    pub position: RaftPosition,
    /// The number of leaves that the disk knows to be committed.
    pub committed_size: u64,
    /// The timestamp of the last leaf, or 0.
    pub timestamp_ms: u64,
    /// The format version of the last leaf.
    pub format_version: FormatVersion,
    /// Empty except on an ordering shard.
    pub roster: Roster,
    is_activated: bool,
    /// By size. They are denser toward the end of the log.
    log_roots: BTreeMap<u64, Hash>,
}

impl ShardSurvey {
    /// Describes `version`, whose log is in `reader`. It omits the roots that are unreadable.
    pub fn new(
        version: &ShardVersion,
        committed_size: u64,
        reader: &(impl LeafReader + ?Sized),
    ) -> Self {
        let ShardVersion { head, position, is_activated, .. } = *version;
        let sizes = (0..u64::BITS).flat_map(|shift| {
            (0..=head.size >> shift)
                .rev()
                .take(ROOT_SAMPLE_COUNT as usize)
                .map(move |it| it << shift)
        });
        let last_leaf = head.size.checked_sub(1).and_then(|index| {
            decode::<Leaf>(reader.read_leaves(index, 1, usize::MAX).ok()?.first()?).ok()
        });
        let mut survey = Self {
            head,
            position,
            committed_size,
            timestamp_ms: last_leaf.as_ref().map_or(0, |leaf| leaf.timestamp_ms),
            format_version: last_leaf.map(|leaf| leaf.format_version).unwrap_or_default(),
            roster: Roster::clone(&version.roster),
            is_activated,
            log_roots: BTreeMap::new(),
        };
        survey.add_roots(BTreeSet::from_iter(sizes.chain([committed_size])), reader);
        survey
    }

    /// Adds the readable roots at those of `sizes` that the log in `reader` has reached.
    pub fn add_roots(
        &mut self,
        sizes: impl IntoIterator<Item = u64>,
        reader: &(impl LeafReader + ?Sized),
    ) {
        let read_root = |size| Some((size, log::read_frontier(reader, size).ok()?.root()));
        let sizes = sizes.into_iter().filter(|size| *size <= self.head.size);
        self.log_roots.extend(sizes.filter_map(read_root));
    }

    /// Adds the roots of `other`, if that has the same head.
    pub fn merge_roots(&mut self, other: &Self) {
        if self.head == other.head {
            self.log_roots.extend(&other.log_roots);
        }
    }

    /// Lists the sizes at which this survey needs a root to decide whether it contains `other`.
    pub fn list_missing_sizes(&self, other: &Self) -> impl Iterator<Item = u64> {
        let is_missing = |size: &u64| *size < self.head.size && !self.log_roots.contains_key(size);
        [other.committed_size, other.head.size].into_iter().filter(is_missing)
    }

    /// Returns the survey with the most advanced Raft log. Within one history, that log has every
    /// committed entry that any of `surveys` has.
    pub fn select_newest<'a>(surveys: impl IntoIterator<Item = &'a Self>) -> Option<&'a Self> {
        surveys.into_iter().max_by_key(|it| {
            match BrokenVariant::RecoveryFromCommitIndex.is_enabled() {
                true => RaftPosition { term: it.committed_size, ..RaftPosition::default() },
                false => it.position,
            }
        })
    }

    /// Returns whether this log provably lacks one of the first `size` leaves of `other`.
    pub fn lacks_leaves(&self, other: &Self, size: u64) -> bool {
        let differs = |(size, root)| self.log_roots.get(size).is_some_and(|own| own != root);
        size > self.head.size || other.log_roots.range(..=size).any(differs)
    }

    /// Returns whether this log provably has every leaf of `head`.
    pub fn extends(&self, head: &Head) -> bool {
        self.head == *head || self.log_roots.get(&head.size) == Some(&head.log_root)
    }
}

/// What every shard of a generation begins with.
pub struct Generation<'a> {
    /// It has none of the old members of the recovered cells.
    pub manifest: &'a SignedManifest,
    /// The root key.
    pub root: &'a SigningKey,
    /// The highest version that the cluster is known to have activated.
    pub format_version: FormatVersion,
    /// The credentials that are known to be revoked.
    pub revocations: &'a BTreeSet<CredentialId>,
}

impl Generation<'_> {
    /// Lists the commands that take the shard of `head` to its cell's epoch. Each adds one leaf.
    pub fn list_epoch_commands(&self, head: &Head, is_activated: bool) -> Vec<Command> {
        let (manifest, shard) = (self.manifest.get_unverified(), head.shard);
        let activate_epoch = |epoch: Epoch| {
            let statement = EpochStatement { cluster_id: manifest.cluster_id, shard, epoch };
            Command::Activation(
                epoch,
                vec![(EpochStatement::ROOT_SIGNER, self.root.sign(&statement))],
            )
        };
        let epochs =
            std::iter::successors(Some(head.epoch), |it| manifest.find_next_epoch(shard, *it));
        let later_epochs = epochs
            .skip(1)
            .flat_map(|it| [Command::Epoch(self.manifest.clone()), activate_epoch(it)]);
        (!is_activated)
            .then(|| activate_epoch(head.epoch))
            .into_iter()
            .chain(later_epochs)
            .collect()
    }

    /// Returns the id that the generation's own writes record: the highest that no shard rejects.
    pub fn select_credential(&self) -> CredentialId {
        let mut ids = (0..=u32::MAX).rev().map(CredentialId);
        ids.find(|id| !self.revocations.contains(id)).expect("some id is not revoked")
    }

    /// Plans the start of a shard at `newest`. `surveys` has that shard's survey of every disk.
    /// `roster_commands` end its entry.
    pub fn plan_shard<'a>(
        &self,
        newest: &ShardSurvey,
        surveys: impl Iterator<Item = &'a ShardSurvey> + Clone,
        roster_commands: Vec<Command>,
    ) -> ShardPlan {
        let mut commands = self.list_epoch_commands(&newest.head, newest.is_activated);
        let first_index = newest.head.size + commands.len() as u64;
        let writes = self.list_writes(newest.head.shard).into_iter().zip(first_index..);
        commands.extend(writes.map(|((credential, body), base_size)| {
            let request_id = RequestId(self.derive_id(base_size));
            let write = Write { request_id, base_size, if_version: None, actor: None, body };
            Command::Write(credential, write)
        }));
        commands.insert(0, Command::Upgrade(self.format_version));
        let commands = commands.iter().chain(&roster_commands).map(encode).collect();
        let positions = surveys.map(|it| it.position);
        let position = RaftPosition {
            term: positions.clone().fold(newest.position.term, |term, it| term.max(it.term)) + 1,
            index: positions.fold(newest.position.index, |index, it| index.max(it.index)).next(),
        };
        // No cell has checked the clock of this machine, so it must not enter the log.
        let data = encode(&EntryData { timestamp_ms: newest.timestamp_ms, commands });
        ShardPlan { newest: newest.clone(), position, data }
    }

    /// Lists the writes that repair what the lost ones shared with other cells.
    fn list_writes(&self, shard: ShardId) -> Vec<(CredentialId, WriteBody)> {
        let (writer, id) = (self.select_credential(), self.derive_id(u64::MAX));
        let revocations = self
            .revocations
            .iter()
            .filter(|_| !BrokenVariant::LostCredentialRevocation.is_enabled());
        let revocations = revocations
            .map(|&credential| (writer, WriteBody::RevokeCredential { shard, credential }));
        // Before version 5, the account filter takes the place of the indexes.
        let invalidation = if self.format_version >= FormatVersion::V5 {
            (writer, IndexWrite::Begin { shard, id }.into())
        } else {
            let reset = RecoveryReset { id, discarded: DiscardedHistory::default() };
            let shard_count = self.manifest.get_unverified().shard_count;
            (CredentialId::RECOVERY, RecoveryReset::build_write(shard, shard_count, &[reset]))
        };
        let invalidation =
            (!BrokenVariant::IndexStaysComplete.is_enabled()).then_some(invalidation);
        revocations.chain(invalidation).collect()
    }

    /// The manifest has random keys, so no other generation has this id.
    fn derive_id(&self, number: u64) -> [u8; 16] {
        let digest = log::hash_leaf(&encode(&(self.manifest, number)));
        *digest.first_chunk().expect("a digest has 32 bytes")
    }
}

/// Where a shard's new generation begins.
pub struct ShardPlan {
    newest: ShardSurvey,
    position: RaftPosition,
    data: Vec<u8>,
}

impl ShardPlan {
    /// Returns the instruction for a disk that has `survey` of this shard.
    pub fn build_start(&self, survey: Option<&ShardSurvey>) -> ShardStart {
        let action = match survey.map(|it| it.head) {
            Some(head)
                if head == self.newest.head
                    || BrokenVariant::GenerationAtOtherHead.is_enabled() =>
            {
                StoreAction::Append(self.data.clone())
            }
            Some(head) if self.newest.extends(&head) => StoreAction::Keep,
            _ => StoreAction::Discard,
        };
        ShardStart {
            surveyed: survey.map(|it| (it.head, it.position)),
            position: self.position,
            action,
        }
    }
}

/// What a host does with one shard's store, once it has applied its whole WAL.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardStart {
    /// A store with another head or position has changed since its survey, and may hold later writes.
    pub surveyed: Option<(Head, RaftPosition)>,
    /// The position of the generation's first entry.
    pub position: RaftPosition,
    /// What becomes of the store.
    pub action: StoreAction,
}

impl ShardStart {
    /// Returns the generation's first entry, if this store applies it.
    pub fn find_entry(&self) -> Option<CommittedEntry> {
        let StoreAction::Append(data) = &self.action else { return None };
        Some(CommittedEntry { position: self.position, data: data.clone().into() })
    }
}

/// What becomes of a store in a new generation.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoreAction {
    /// It has the chosen head, and applies the entry with this data.
    Append(Vec<u8>),
    /// Its log is a proven prefix of the chosen one, so a snapshot only extends it.
    Keep,
    /// Its log may be of another history. The host keeps it aside until it has installed a snapshot.
    Discard,
}
