//! Decides which documents a restore puts below the [cycle](super::narrowings), and in which order
//! the operator gives them their parents.
//!
//! A partial backup's shards are from different times. A document on a stale shard may have left a
//! folder before a newer shard deleted that, and one on a newer shard may have entered a folder after a
//! stale shard untrashed it. An application would purge such a document, so the restore denies it instead.

use std::collections::{HashMap, HashSet};

use freshledger_protocol::{Head, Identifier, Leaf, ObjectStatus, WriteBody, decode};

use super::map_in_parallel;
use super::narrowings::{ConcurrentMove, find_change, find_move, find_status};
use super::verification::VerifiedBackup;
use crate::ClusterError;

/// A reconciliation follows no more ancestors than this.
const CHAIN_LENGTH_MAX: usize = 256;

/// The times at which some values may not have held. If either is false, they all held at one instant.
#[derive(Clone, Copy, Default)]
struct Uncertainty {
    /// At the newest heads, because a value is from a stale shard.
    is_stale: bool,
    /// At the heads of the last complete backup, because a value was written later.
    is_recent: bool,
}

impl Uncertainty {
    fn combine_with(self, other: Self) -> Self {
        Self {
            is_stale: self.is_stale || other.is_stale,
            is_recent: self.is_recent || other.is_recent,
        }
    }
}

/// A document's values once the concurrent moves are repeated.
#[derive(Clone, Default)]
struct Record {
    parent: Option<(Identifier, Uncertainty)>,
    is_restricted: bool,
    status: (ObjectStatus, Uncertainty),
}

impl Record {
    fn apply_leaf(&mut self, leaf: &Leaf, uncertainty: Uncertainty, has_status: bool) {
        if let Some(ConcurrentMove { parent, is_restricted, .. }) = find_move(leaf) {
            self.is_restricted = is_restricted;
            self.parent = parent.map(|parent| (parent, uncertainty));
        }
        if let Some((_, status)) = find_status(leaf).filter(|_| has_status) {
            // A deletion is final, so it still holds at the newest heads.
            let is_stale = uncertainty.is_stale && status != ObjectStatus::Deleted;
            self.status = (status, Uncertainty { is_stale, ..uncertainty });
        }
    }
}

/// The record of every document that has ever been a parent.
struct Folders(HashMap<Identifier, Record>);

impl Folders {
    /// Lists `first` and its ancestors.
    fn list_chain<'a>(
        &'a self,
        first: Option<&'a Identifier>,
    ) -> impl Iterator<Item = (&'a Identifier, &'a Record)> {
        let find_folder = |id: Option<&Identifier>| self.0.get_key_value(id?);
        std::iter::successors(find_folder(first), move |(_, record)| {
            find_folder(record.parent.as_ref().map(|(parent, _)| parent))
        })
        .take(CHAIN_LENGTH_MAX)
    }

    /// Returns whether `record` inherits a deletion or a trash that it may never have had. Nothing is
    /// inherited from above the `detached` documents.
    fn has_uncertain_status(&self, record: &Record, detached: &HashSet<Identifier>) -> bool {
        let Some((parent, mut links)) = record.parent.as_ref().map(|(id, it)| (id, *it)) else {
            return false;
        };
        if record.status.0 == ObjectStatus::Deleted {
            return false;
        }
        for (id, Record { parent, status: (status, uncertainty), .. }) in
            self.list_chain(Some(parent))
        {
            let Uncertainty { is_stale, is_recent } = links.combine_with(*uncertainty);
            if *status != ObjectStatus::Active && is_stale && is_recent {
                return true;
            }
            if *status == ObjectStatus::Deleted || detached.contains(id) {
                break;
            }
            links = links.combine_with(parent.as_ref().map_or(links, |(_, it)| *it));
        }
        false
    }

    /// Puts each document after its ancestors, because the client refuses a move below a cycle.
    fn sort_moves(&self, moves: &mut [ConcurrentMove]) {
        moves.sort_by_cached_key(|it| {
            (self.list_chain(it.parent.as_ref()).count(), it.document.clone())
        });
    }
}

impl VerifiedBackup<'_> {
    /// Finds the uncertain parents of a partial backup, and orders them and the concurrent moves. If
    /// there is anything to do, this reads the backup up to three more times. A restore needs it.
    pub fn resolve_parents(&mut self) -> Result<(), ClusterError> {
        let is_partial = self.get_stale_shards().to_mask().iter().next().is_some();
        if !is_partial && self.concurrent_moves.len() < 2 {
            return Ok(());
        }
        let folders = self.load_folders()?;
        let detached = if is_partial { self.find_uncertain_parents(&folders)? } else { Vec::new() };
        let detached_ids = HashSet::<_>::from_iter(detached.iter().map(|it| it.document.clone()));
        self.concurrent_moves.retain(|it| !detached_ids.contains(&it.document));
        self.uncertain_parents = detached;
        // A concurrent move below such a document can only be repeated after that has its parent.
        folders.sort_moves(&mut self.concurrent_moves);
        self.uncertain_parents.extend(self.concurrent_moves.extract_if(.., |it| {
            folders.list_chain(it.parent.as_ref()).any(|(id, _)| detached_ids.contains(id))
        }));
        folders.sort_moves(&mut self.uncertain_parents);
        Ok(())
    }

    fn load_folders(&self) -> Result<Folders, ClusterError> {
        let ids = map_in_parallel(self.heads.heads(), |head| {
            let mut ids = HashSet::new();
            self.visit_leaves(head, |leaf, _, _| {
                ids.extend(find_move(leaf).and_then(|it| it.parent))
            })?;
            Ok(ids)
        })?;
        let mut folders =
            HashMap::from_iter(ids.into_iter().flatten().map(|id| (id, Record::default())));
        let records = self.load_records(|id, _| folders.contains_key(id))?;
        folders.extend(records);
        Ok(Folders(folders))
    }

    /// Lists the highest documents that inherit an uncertain status. Their descendants follow them.
    fn find_uncertain_parents(
        &self,
        folders: &Folders,
    ) -> Result<Vec<ConcurrentMove>, ClusterError> {
        let mut detached = HashSet::new();
        let mut records =
            self.load_records(|_, record| folders.has_uncertain_status(record, &detached))?;
        let get_parent = |record: &Record| record.parent.as_ref().map(|(parent, _)| parent.clone());
        records.sort_by_cached_key(|(id, record)| {
            (folders.list_chain(get_parent(record).as_ref()).count(), id.clone())
        });
        records.retain(|(id, record)| {
            folders.has_uncertain_status(record, &detached) && detached.insert(id.clone())
        });
        let moves = records.into_iter();
        Ok(Vec::from_iter(moves.map(|(document, it)| ConcurrentMove {
            document,
            parent: get_parent(&it),
            is_restricted: it.is_restricted,
        })))
    }

    /// Returns the records for which `is_needed` holds. One is forgotten as soon as that is false.
    fn load_records(
        &self,
        is_needed: impl Fn(&Identifier, &Record) -> bool + Sync,
    ) -> Result<Vec<(Identifier, Record)>, ClusterError> {
        let shards = map_in_parallel(self.heads.heads(), |head| {
            let mut records = HashMap::<Identifier, Record>::new();
            self.visit_leaves(head, |leaf, uncertainty, has_status| {
                let Some(WriteBody::Document { document, .. }) = find_change(leaf) else { return };
                let mut record = records.remove(document).unwrap_or_default();
                record.apply_leaf(leaf, uncertainty, has_status);
                if is_needed(document, &record) {
                    records.insert(document.clone(), record);
                }
            })?;
            Ok(records)
        })?;
        Ok(shards.into_iter().flatten().collect())
    }

    /// Calls `visit` for each leaf of the shard of `head` and of its cut, in order. Its last argument
    /// says whether a restore uses the status that the leaf sets.
    fn visit_leaves(
        &self,
        head: &Head,
        mut visit: impl FnMut(&Leaf, Uncertainty, bool),
    ) -> Result<(), ClusterError> {
        let is_stale = self.get_stale_shards().to_mask().contains(head.shard);
        let complete_head = self.complete_heads.as_ref().and_then(|it| it.get_head(head.shard));
        let complete_size = complete_head.map_or(0, |it| it.size);
        let shard = &self.shards[head.shard.index()];
        for end in &shard.chunk_ends {
            let chunk = self.store.load_chunk(*end)?;
            for (bytes, index) in chunk.leaves.iter().zip(chunk.start.size()..) {
                let leaf = decode(bytes).map_err(|it| self.store.build_chunk_error(*end, it))?;
                visit(&leaf, Uncertainty { is_stale, is_recent: index >= complete_size }, true);
            }
        }
        let uncertainty = Uncertainty { is_stale, is_recent: true };
        shard.cut.leaves.iter().for_each(|leaf| visit(leaf, uncertainty, true));
        shard.cut.further_leaves.iter().for_each(|leaf| visit(leaf, uncertainty, false));
        Ok(())
    }
}
