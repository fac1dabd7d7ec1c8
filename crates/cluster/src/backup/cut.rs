//! Bounds the state that the ledger had at one instant during a backup.
//!
//! Shards share no clock, so a backup's heads are from different instants: one may hold a grant, and
//! another lack the revocation that preceded it. A backup therefore fetches *later heads* once it has
//! all its heads. At any instant between the two fetches, each shard was at or after its head, and at
//! or before its later head. The cut holds the leaves between them, from which a restore derives
//! [narrowings](super::narrowings).
//!
//! Descendants inherit a deletion or a trash, so the restore must also know every move that preceded
//! one. If the cut holds either, it therefore extends to a third fetch. Of the further leaves, only the
//! moves count.
//!
//! No cut bounds a [stale shard](super::head_fetcher). So the cut of a partial backup also holds the
//! heads of the last complete one, which name that backup's cut.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use freshledger_audit::RangeReader;
use freshledger_client::{Client, SavedHeads};
use freshledger_proof::Hash;
use freshledger_proof::log::{Frontier, hash_leaf};
use freshledger_protocol::{Leaf, ObjectStatus, PublicKey, ShardId, ShardMask, decode, encode};

use super::head_fetcher::{HeadFetcher, StaleShards};
use super::narrowings::{find_move, find_status, is_inherited};
use super::store::{COMPLETE_HEADS_OBJECT, LogPrefix, OBJECT_BYTES_MAX};
use super::{BackupStore, map_in_parallel};
use crate::ClusterError;

/// The last byte is the version of the format.
const CUT_MAGIC: [u8; 8] = *b"FLDGCUT1";
const LEAF_BYTES_MAX: usize = OBJECT_BYTES_MAX as usize / 2;
/// A restore must deny a document that moved or left the trash during the cut, so a backup seeks a
/// cut without either.
const ATTEMPT_COUNT_MAX: usize = 16;

/// For each shard, the number of leaves up to the second fetch, and all leaves.
type EncodedLeaves = BTreeMap<ShardId, (u64, Vec<Vec<u8>>)>;
/// The magic, the start time, the fenced shards, the later heads as a cursor, and the leaves.
type StoredCut = ([u8; 8], u64, ShardMask, String, EncodedLeaves);
/// Follows a [`StoredCut`] in a partial backup: the unavailable shards, and the complete heads.
type StoredPartialCut = (ShardMask, String);

/// A backup's heads, and the leaves that were applied while it fetched them.
#[derive(Debug)]
pub(super) struct Cut {
    pub(super) heads: SavedHeads,
    /// A Unix time before the backup fetched `heads`. It is `None` in a backup that has no cut.
    pub(super) start_ms: Option<u64>,
    pub(super) stale_shards: StaleShards,
    /// The heads of the last complete backup, if this one is partial and has a cut.
    pub(super) complete_heads: Option<SavedHeads>,
    later_heads: SavedHeads,
    leaves: EncodedLeaves,
}

/// The verified leaves of one shard in a cut.
#[derive(Debug, Default)]
pub(super) struct CutLeaves {
    pub(super) leaves: Vec<Leaf>,
    /// The leaves after the second fetch.
    pub(super) further_leaves: Vec<Leaf>,
}

impl Cut {
    /// Returns a fresh cut whose heads extend `previous`, which `client` trusts, and the heads of a
    /// fetch that ended before its start.
    pub(super) async fn fetch_cut(
        client: &Client,
        previous: Option<&SavedHeads>,
        skipped_shards: StaleShards,
    ) -> Result<(Self, SavedHeads), ClusterError> {
        let mut fetcher = HeadFetcher::new(client, previous, skipped_shards);
        // This connects the client to every cell, so few leaves lie between two later fetches.
        let earlier_heads = fetcher.fetch_heads().await?;
        let mut best: Option<(usize, Self)> = None;
        for _ in 0..ATTEMPT_COUNT_MAX {
            let Some(cut) = Self::attempt_cut(client, &mut fetcher).await? else { continue };
            let leaves = cut.leaves.values().flat_map(|(_, leaves)| leaves);
            let leaves = leaves.filter_map(|leaf| decode(leaf).ok());
            let is_untrash =
                |leaf: &Leaf| matches!(find_status(leaf), Some((_, ObjectStatus::Active)));
            let move_count = leaves.filter(|it| find_move(it).is_some() || is_untrash(it)).count();
            if move_count == 0 {
                return Ok((cut, earlier_heads));
            }
            if best.as_ref().is_none_or(|(best_count, _)| move_count < *best_count) {
                best = Some((move_count, cut));
            }
        }
        best.map(|(_, cut)| (cut, earlier_heads)).ok_or_else(|| ClusterError::Unavailable {
            reason: format!(
                "in each of {ATTEMPT_COUNT_MAX} attempts, over {LEAF_BYTES_MAX} bytes were written \
                 between two fetches of the heads, or a shard stopped answering; repeat the command"
            ),
        })
    }

    /// Returns `None` if the leaves exceed [`LEAF_BYTES_MAX`], or if a shard becomes stale meanwhile. It also
    /// does after a confirmation, because a head from before that may have the confirmed manifest.
    async fn attempt_cut(
        client: &Client,
        fetcher: &mut HeadFetcher<'_>,
    ) -> Result<Option<Self>, ClusterError> {
        let start_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let was_unconfirmed = client.manifest().has_unconfirmed_recovery;
        let heads = fetcher.fetch_heads().await?;
        let stale_shards = fetcher.stale_shards;
        let second_heads = fetcher.fetch_heads().await?;
        let third_heads = fetcher.fetch_heads().await?;
        if fetcher.stale_shards != stale_shards
            || was_unconfirmed && !heads.manifest().has_unconfirmed_recovery
        {
            return Ok(None);
        }
        let (mut leaves, mut free_bytes) = (EncodedLeaves::new(), LEAF_BYTES_MAX);
        if !read_leaves(client, [&heads, &second_heads], &mut leaves, &mut free_bytes).await? {
            return Ok(None);
        }
        leaves.values_mut().for_each(|(count, leaves)| *count = leaves.len() as u64);
        let all_leaves = leaves.values().flat_map(|(_, leaves)| leaves);
        let needs_moves = all_leaves.filter_map(|it| decode(it).ok()).any(|it| is_inherited(&it));
        let later_heads = if needs_moves { &third_heads } else { &second_heads };
        if !read_leaves(client, [&second_heads, later_heads], &mut leaves, &mut free_bytes).await? {
            return Ok(None);
        }
        Ok(Some(Self {
            heads,
            start_ms: Some(start_time.as_millis() as u64),
            stale_shards,
            complete_heads: None,
            later_heads: later_heads.clone(),
            leaves,
        }))
    }

    /// Completes the cut of a partial backup with that of the `previous` one, whose leaves still
    /// follow the heads of the stale shards.
    pub(super) fn inherit_stale_shards(&mut self, previous: Self) {
        let stale_mask = self.stale_shards.to_mask();
        let inherited = previous.later_heads.heads().iter();
        let inherited = inherited.filter(|head| stale_mask.contains(head.shard));
        let later_heads = self.later_heads.heads().iter().chain(inherited).cloned();
        self.later_heads = SavedHeads::new(self.later_heads.manifest().clone(), later_heads);
        self.leaves.extend(previous.leaves.into_iter().filter(|it| stale_mask.contains(it.0)));
        self.complete_heads = Some(previous.complete_heads.unwrap_or(previous.heads));
    }
}

/// Appends the leaves from `start` to `end` to `leaves`. Returns `false` if they exceed `free_bytes`.
async fn read_leaves(
    client: &Client,
    [start, end]: [&SavedHeads; 2],
    leaves: &mut EncodedLeaves,
    free_bytes: &mut usize,
) -> Result<bool, ClusterError> {
    let mut reader = RangeReader::new(client);
    for (start, end) in start.heads().iter().zip(end.heads()) {
        reader.add_range(start.shard, start.size..end.size);
    }
    while let Some((shard, page)) = reader.read_page().await? {
        let page_bytes = page.iter().map(|leaf| leaf.bytes.len()).sum();
        let Some(remaining_bytes) = free_bytes.checked_sub(page_bytes) else { return Ok(false) };
        *free_bytes = remaining_bytes;
        leaves.entry(shard).or_default().1.extend(page.into_iter().map(|leaf| leaf.bytes));
    }
    Ok(true)
}

impl BackupStore {
    /// Stores `cut` under a name that its heads determine. Any cut with those heads is true of them,
    /// so no delayed write can make the object wrong.
    pub(super) fn save_cut(&self, cut: &Cut) -> Result<(), ClusterError> {
        let later_heads = cut.later_heads.heads().iter();
        let later_heads = later_heads.filter(|head| cut.leaves.contains_key(&head.shard)).cloned();
        let later_heads = SavedHeads::new(cut.later_heads.manifest().clone(), later_heads);
        let start_ms = cut.start_ms.unwrap_or_default();
        let StaleShards { fenced, unavailable } = cut.stale_shards;
        let mut bytes = encode(&(CUT_MAGIC, start_ms, fenced, later_heads.to_json(), &cut.leaves));
        if let Some(complete_heads) = &cut.complete_heads {
            bytes.extend(encode::<StoredPartialCut>(&(unavailable, complete_heads.to_json())));
        }
        bytes.extend(hash_leaf(&bytes));
        Ok(self.archive.replace_object(&get_cut_name(&cut.heads), &bytes)?)
    }

    /// Lowers the start time of `cut` to the newest leaf of `earlier_heads`, which preceded its start
    /// even if this machine's clock is fast. The store must hold every chunk of the cut's heads.
    pub(super) fn bound_start_time(
        &self,
        cut: &mut Cut,
        earlier_heads: &SavedHeads,
    ) -> Result<(), ClusterError> {
        let timestamps = map_in_parallel(cut.heads.heads(), |head| {
            // A shard that has become stale since has a smaller head.
            let size = earlier_heads.get_head(head.shard).map_or(0, |it| it.size.min(head.size));
            let Some(index) = size.checked_sub(1) else { return Ok(0) };
            Ok(self.load_leaf(LogPrefix::from_head(head), index)?.timestamp_ms)
        })?;
        cut.start_ms = cut.start_ms.min(timestamps.into_iter().max());
        Ok(())
    }

    /// Returns whether the backup of `heads` has a cut that can be read.
    pub(super) fn has_cut(&self, heads: &SavedHeads) -> bool {
        matches!(self.archive.read_object(&get_cut_name(heads), OBJECT_BYTES_MAX), Ok(Some(_)))
    }

    /// Returns the cut of `heads`. [`Self::verify_cut_leaves`] verifies its leaves.
    pub(super) fn load_cut(
        &self,
        heads: SavedHeads,
        root_key: &PublicKey,
    ) -> Result<Cut, ClusterError> {
        let Some(bytes) = self.archive.read_object(&get_cut_name(&heads), OBJECT_BYTES_MAX)? else {
            self.require_not_partial(&heads, root_key)?;
            let fenced = self.load_fenced_shards()?;
            return Ok(Cut {
                later_heads: heads.clone(),
                heads,
                start_ms: None,
                stale_shards: StaleShards { fenced, ..StaleShards::NONE },
                complete_heads: None,
                leaves: EncodedLeaves::new(),
            });
        };
        let body = bytes.split_last_chunk::<{ size_of::<Hash>() }>();
        let body = body.filter(|(body, checksum)| hash_leaf(body) == **checksum);
        let Some(((CUT_MAGIC, start_ms, fenced, later_heads, leaves), partial)) =
            body.and_then(|(body, _)| decode_cut(body))
        else {
            return Err(self.build_cut_error(&heads, "the cut is truncated or altered"));
        };
        let parse_heads = |json: String| {
            SavedHeads::from_json(&json, root_key).map_err(|it| self.build_cut_error(&heads, it))
        };
        let (unavailable, complete_heads) = partial.unzip();
        let complete_heads = complete_heads.map(parse_heads).transpose()?;
        if complete_heads.as_ref().is_some_and(|it| it.heads().len() != heads.heads().len()) {
            return Err(
                self.build_cut_error(&heads, "the complete backup lacks the head of a shard")
            );
        }
        Ok(Cut {
            start_ms: Some(start_ms),
            stale_shards: StaleShards {
                fenced,
                unavailable: unavailable.unwrap_or(ShardMask::EMPTY),
            },
            complete_heads,
            later_heads: parse_heads(later_heads)?,
            leaves,
            heads,
        })
    }

    /// Fails if `heads`, which have no cut, may be those of a partial backup. Only its cut says so.
    fn require_not_partial(
        &self,
        heads: &SavedHeads,
        root_key: &PublicKey,
    ) -> Result<(), ClusterError> {
        let Some(bytes) = self.archive.read_object(COMPLETE_HEADS_OBJECT, OBJECT_BYTES_MAX)? else {
            return Ok(());
        };
        let complete_heads = SavedHeads::from_json(&String::from_utf8_lossy(&bytes), root_key);
        if complete_heads.is_ok_and(|it| get_cut_name(&it) == get_cut_name(heads)) {
            return Ok(());
        }
        let reason = format!(
            "the cut is missing, so this backup may be partial; move {COMPLETE_HEADS_OBJECT} away if \
             release 0.2.0 made it, or to accept shards from different times; otherwise copy \
             {COMPLETE_HEADS_OBJECT} over heads.json to return to an earlier, complete one"
        );
        Err(self.build_cut_error(heads, reason))
    }

    /// Returns the leaves of `shard` in `cut`, given the `frontier` of its head.
    pub(super) fn verify_cut_leaves(
        &self,
        cut: &Cut,
        shard: ShardId,
        mut frontier: Frontier,
    ) -> Result<CutLeaves, ClusterError> {
        let (count, leaves) = cut.leaves.get(&shard).map_or((0, &[][..]), |it| (it.0, &it.1));
        leaves.iter().for_each(|leaf| frontier.append(hash_leaf(leaf)));
        let head = cut.later_heads.get_head(shard).or(cut.heads.get_head(shard));
        if head.map(|it| LogPrefix::from_head(it))
            != Some(LogPrefix::from_frontier(shard, &frontier))
        {
            let reason = format!("the leaves of shard {shard} do not give the certified root");
            return Err(self.build_cut_error(&cut.heads, reason));
        }
        let leaves: Result<Vec<Leaf>, _> = leaves.iter().map(|leaf| decode(leaf)).collect();
        let mut leaves = leaves.map_err(|error| self.build_cut_error(&cut.heads, error))?;
        let further_leaves = leaves.split_off(leaves.len().min(count as usize));
        Ok(CutLeaves { leaves, further_leaves })
    }

    fn build_cut_error(&self, heads: &SavedHeads, reason: impl ToString) -> ClusterError {
        let path = self.location().join(get_cut_name(heads));
        ClusterError::InvalidBackup { path, reason: reason.to_string() }
    }
}

fn decode_cut(body: &[u8]) -> Option<(StoredCut, Option<StoredPartialCut>)> {
    let complete = decode(body).map(|cut| (cut, None));
    complete.or_else(|_| decode(body).map(|(cut, partial)| (cut, Some(partial)))).ok()
}

pub(super) fn get_cut_name(heads: &SavedHeads) -> String {
    let roots = Vec::from_iter(heads.heads().iter().flat_map(|head| head.log_root));
    format!("{}.cut", hex::encode(hash_leaf(&roots)))
}
