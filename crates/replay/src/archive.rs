//! Replays and verifies archived segments.
//!
//! An archive is compared with roots that nodes prove for prefixes of the certified log, never with
//! their leaves: nodes that share the archive have no other copy of those.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use freshledger_client::{Error, Unavailable};
use freshledger_merkle::Hash;
use freshledger_merkle::log::Frontier;
use freshledger_protocol::{Leaf, decode};
use freshledger_storage::StorageError;
use freshledger_storage::archive::Archive;
use freshledger_storage::log::{SEGMENT_LEAF_COUNT, list_archived_segments, scan_archived_segment};

use crate::report::{ArchiveCoverage, ShardError};
use crate::shard::ShardReplay;
use crate::{AuditError, Context, Finding, FindingKind};

const BATCH_BYTES: usize = 2 << 20;
/// Limits the wait for an upload in progress or a node's status, if the client's timeout is longer.
pub(super) const UPLOAD_TIMEOUT_MAX: Duration = Duration::from_secs(30);
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The state of a segment that the archive's listing lacks, and that is not known to be lost.
#[derive(PartialEq, Eq)]
enum Presence {
    Absent,
    /// It has an index, but no leaves.
    Begun,
    /// Its upload has finished since the listing.
    Uploaded,
}

/// The unverified contents of one archived segment.
#[derive(Default)]
struct ScannedSegment {
    leaf_hashes: Vec<Hash>,
    /// Why the file cannot be read to its last leaf.
    corruption: Option<StorageError>,
    /// What is wrong with the bytes beside the leaves.
    defect: Option<&'static str>,
    /// Why the replay stopped. It is a finding of its own only if the leaves are the certified ones.
    replay_error: Option<ShardError>,
}

impl ShardReplay<'_> {
    /// Continues at the first unverified segment, and ends before the first missing one.
    pub(super) fn replay_archive(&mut self) -> Result<ArchiveCoverage, ShardError> {
        let Some(root) = &self.context.options.archive else {
            return Ok(ArchiveCoverage::default());
        };
        let archive =
            root.join_cluster(&self.target.manifest().cluster_id.0).join_shard(self.target.shard.0);
        let location = archive.location().to_string_lossy().into_owned();
        let segments = list_archived_segments(&archive).map_err(AuditError::Archive)?;
        // A node deletes a moved shard from its default archive.
        let is_moved =
            segments.is_empty() && self.context.node_reports.is_foreign(self.target.shard);
        if self.archive_position.location != location || is_moved {
            self.archive_position.location = location;
            self.archive_position.frontier = Frontier::default();
        }
        let sealed_count = self.target.size / SEGMENT_LEAF_COUNT;
        let start_size = self.archive_position.frontier.size();
        let verified_count = start_size / SEGMENT_LEAF_COUNT;
        if let Some(segment) = (0..verified_count).find(|segment| !segments.contains(segment)) {
            let description = "is missing; an earlier audit verified it";
            return Err(self.build_segment_finding(segment, FindingKind::Dropped, description));
        }
        let mut missing_segment = None;
        for segment in verified_count..sealed_count {
            if !segments.contains(&segment) {
                let last_begun = find_last_begun(&archive, &segments, sealed_count)?;
                let presence = self.find_unlisted_segment(&archive, segment, last_begun)?;
                if presence != Presence::Uploaded {
                    self.check_later_segments(
                        &archive,
                        &segments,
                        segment + 1..sealed_count,
                        last_begun,
                    )?;
                    let is_gap = presence == Presence::Begun || last_begun > Some(segment);
                    missing_segment = is_gap.then_some(segment);
                    break;
                }
            }
            let scanned = self.replay_segment(&archive, segment)?;
            let frontier = self.extend_frontier(&scanned.leaf_hashes);
            if scanned.corruption.is_some() || !self.is_certified(&frontier)? {
                return Err(ShardError::Finding(self.locate_defect(&archive, segment, scanned)?));
            }
            scanned.replay_error.map_or(Ok(()), Err)?;
            if let Some(defect) = scanned.defect {
                return Err(self.build_segment_finding(segment, FindingKind::Altered, defect));
            }
            self.archive_position.frontier = frontier;
            self.save_checkpoint_if_due()?;
        }
        let verified_size = self.archive_position.frontier.size();
        Ok(ArchiveCoverage {
            archived_leaf_count: verified_size - start_size,
            unverified_leaf_count: (sealed_count * SEGMENT_LEAF_COUNT)
                .saturating_sub(verified_size),
            missing_segment,
        })
    }

    /// Returns the state of a `segment` that the listing lacks, or a finding if it is lost.
    ///
    /// A node keeps its newest segments, and a backfill archives older ones after newer ones. An upload
    /// begins with the index, and a node finishes it before it archives a newer segment.
    fn find_unlisted_segment(
        &self,
        archive: &Archive,
        segment: u64,
        last_begun: Option<u64>,
    ) -> Result<Presence, ShardError> {
        let build_finding = |description: &str| {
            Err(self.build_segment_finding(segment, FindingKind::Dropped, description))
        };
        let Context { client, runtime, node_reports, .. } = self.context;
        if let Some(node) =
            runtime.block_on(node_reports.find_archiver(client, self.target.shard, segment))
        {
            return build_finding(&format!(
                "is missing, although node {node} has archived it; it is lost, or this is an outdated \
                 copy of that node's archive"
            ));
        }
        if last_begun < Some(segment)
            || !archive.has_segment_index(segment).map_err(AuditError::Archive)?
        {
            return Ok(Presence::Absent);
        }
        if self.wait_for_leaves(archive, segment)? {
            return Ok(Presence::Uploaded);
        }
        if last_begun > Some(segment)
            && !archive.has_backfill_marker(segment).map_err(AuditError::Archive)?
        {
            return build_finding("is missing, although its index and a later segment exist");
        }
        Ok(Presence::Begun)
    }

    /// Looks for a defect in the segments of `range`, which follow a missing one and are not replayed.
    fn check_later_segments(
        &self,
        archive: &Archive,
        segments: &BTreeSet<u64>,
        range: Range<u64>,
        last_begun: Option<u64>,
    ) -> Result<(), ShardError> {
        let mut frontier = None;
        for segment in range {
            if !segments.contains(&segment) {
                self.find_unlisted_segment(archive, segment, last_begun)?;
                frontier = None;
                continue;
            }
            if frontier.is_none() {
                frontier = self.fetch_frontier(segment * SEGMENT_LEAF_COUNT)?;
            }
            let append_leaf = |_: &[u8], hash| frontier.iter_mut().for_each(|it| it.append(hash));
            let mut defect = match scan_archived_segment(archive, segment, append_leaf) {
                Err(error @ StorageError::Corrupt { .. }) => Some(format!("is corrupt: {error}")),
                result => result.map_err(AuditError::Archive)?.map(String::from),
            };
            if let (None, Some(frontier)) = (&defect, &frontier)
                && !self.is_certified(frontier)?
            {
                defect = Some("differs from the log at or after this index".to_owned());
            }
            if let Some(defect) = defect {
                return Err(self.build_segment_finding(segment, FindingKind::Altered, &defect));
            }
        }
        Ok(())
    }

    /// Returns the certified log's frontier at `size`, unless no member of the shard's cell proves it.
    /// Fails if none of them answers.
    fn fetch_frontier(&self, size: u64) -> Result<Option<Frontier>, AuditError> {
        let (Context { client, runtime, .. }, manifest) =
            (self.context, self.context.client.manifest());
        let cell =
            manifest.find_shard_cell(self.target.shard).and_then(|it| manifest.get_cell(it).ok());
        let (mut has_answer, mut last_error) = (false, None);
        for member in cell.iter().flat_map(|cell| &cell.members) {
            match runtime.block_on(client.fetch_log_frontier(member.id, self.target, size)) {
                Ok(frontier) => return Ok(Some(frontier)),
                Err(Error::Unavailable(cause)) if !matches!(cause, Unavailable::Refused(..)) => {
                    last_error = Some(Error::Unavailable(cause));
                }
                Err(_) => has_answer = true,
            }
        }
        last_error.filter(|_| !has_answer).map_or(Ok(None), |error| Err(error.into()))
    }

    fn build_segment_finding(
        &self,
        segment: u64,
        kind: FindingKind,
        description: &str,
    ) -> ShardError {
        let (shard, index) = (self.target.shard, segment * SEGMENT_LEAF_COUNT);
        let message = format!("archived segment {segment} {description}");
        ShardError::Finding(Finding { shard, index, kind, message })
    }

    /// Returns whether the upload of `segment` finishes within the timeout.
    fn wait_for_leaves(&self, archive: &Archive, segment: u64) -> Result<bool, AuditError> {
        let deadline = Instant::now() + self.context.client.timeout().min(UPLOAD_TIMEOUT_MAX);
        loop {
            let is_last_attempt = Instant::now() >= deadline;
            let has_leaves = archive.has_segment_leaves(segment).map_err(AuditError::Archive)?;
            if has_leaves || is_last_attempt {
                return Ok(has_leaves);
            }
            std::thread::sleep(UPLOAD_POLL_INTERVAL);
        }
    }

    /// Replays leaves as they arrive, because a segment of large leaves may not fit in memory.
    fn replay_segment(
        &mut self,
        archive: &Archive,
        segment: u64,
    ) -> Result<ScannedSegment, AuditError> {
        let skipped_count = self.get_size() - segment * SEGMENT_LEAF_COUNT;
        let (mut scanned, mut batch, mut batch_bytes) = (ScannedSegment::default(), Vec::new(), 0);
        let result = scan_archived_segment(archive, segment, |leaf, hash| {
            scanned.leaf_hashes.push(hash);
            let leaf_count = scanned.leaf_hashes.len() as u64;
            if leaf_count <= skipped_count || scanned.replay_error.is_some() {
                return;
            }
            batch.push(leaf.to_vec());
            batch_bytes += leaf.len();
            if batch_bytes >= BATCH_BYTES || leaf_count == SEGMENT_LEAF_COUNT {
                scanned.replay_error = self.replay_leaves(&batch).err();
                batch.clear();
                batch_bytes = 0;
            }
        });
        match result {
            Err(error @ StorageError::Corrupt { .. }) => scanned.corruption = Some(error),
            result => scanned.defect = result.map_err(AuditError::Archive)?,
        }
        Ok(scanned)
    }

    fn extend_frontier(&self, leaf_hashes: &[Hash]) -> Frontier {
        append_hashes(&self.archive_position.frontier, leaf_hashes)
    }

    fn fetch_root(&self, size: u64) -> Result<Hash, AuditError> {
        Ok(self.context.runtime.block_on(self.context.client.fetch_log_root(self.target, size))?)
    }

    fn is_certified(&self, frontier: &Frontier) -> Result<bool, AuditError> {
        Ok(frontier.root() == self.fetch_root(frontier.size())?)
    }

    /// Describes the first wrong leaf of `segment`, which is known to have one.
    fn locate_defect(
        &self,
        archive: &Archive,
        segment: u64,
        scanned: ScannedSegment,
    ) -> Result<Finding, AuditError> {
        let build_finding = |offset: usize, kind, description: &str| {
            let mut message = format!("archived segment {segment} {description}");
            message.extend(scanned.corruption.iter().map(|error| format!("; {error}")));
            let index = segment * SEGMENT_LEAF_COUNT + offset as u64;
            Ok(Finding { shard: self.target.shard, index, kind, message })
        };
        let (offset, later_offset) = match self.find_first_difference(&scanned.leaf_hashes) {
            Err(error) if !error.is_verification_failure() => {
                let description = format!("differs from the log at or after this index ({error})");
                return build_finding(0, FindingKind::Altered, &description);
            }
            result => result?,
        };
        if let Some(later_offset) = later_offset {
            let later_index = segment * SEGMENT_LEAF_COUNT + later_offset as u64;
            let description = format!("holds this leaf at index {later_index}");
            return build_finding(offset, FindingKind::Reordered, &description);
        }
        // An altered length prefix also makes the file end early, but leaves a malformed leaf.
        if scanned.corruption.is_some() && !is_malformed_leaf(archive, segment, offset) {
            return build_finding(offset, FindingKind::Dropped, "lacks this leaf");
        }
        build_finding(offset, FindingKind::Altered, "holds other bytes than the certified leaf")
    }

    /// Returns the length of the certified prefix of `leaf_hashes`, by bisection, and the offset at
    /// which they hold the certified leaf that should follow it.
    fn find_first_difference(
        &self,
        leaf_hashes: &[Hash],
    ) -> Result<(usize, Option<usize>), AuditError> {
        let (mut valid_count, mut invalid_count) = (0, leaf_hashes.len() + 1);
        while valid_count + 1 < invalid_count {
            let count = usize::midpoint(valid_count, invalid_count);
            if self.is_certified(&self.extend_frontier(&leaf_hashes[..count]))? {
                valid_count = count;
            } else {
                invalid_count = count;
            }
        }
        let prefix = self.extend_frontier(&leaf_hashes[..valid_count]);
        let expected_root = self.fetch_root(prefix.size() + 1)?;
        let later_offset = (valid_count..leaf_hashes.len())
            .find(|offset| append_hashes(&prefix, &[leaf_hashes[*offset]]).root() == expected_root);
        Ok((valid_count, later_offset))
    }
}

/// Returns the newest segment that has leaves in `segments`, or an index.
fn find_last_begun(
    archive: &Archive,
    segments: &BTreeSet<u64>,
    sealed_count: u64,
) -> Result<Option<u64>, AuditError> {
    for segment in (segments.last().map_or(0, |it| it + 1)..=sealed_count).rev() {
        if archive.has_segment_index(segment).map_err(AuditError::Archive)? {
            return Ok(Some(segment));
        }
    }
    Ok(segments.last().copied())
}

fn append_hashes(frontier: &Frontier, leaf_hashes: &[Hash]) -> Frontier {
    let mut extended = frontier.clone();
    leaf_hashes.iter().for_each(|hash| extended.append(*hash));
    extended
}

fn is_malformed_leaf(archive: &Archive, segment: u64, offset: usize) -> bool {
    let (mut offsets, mut is_malformed) = (0.., false);
    // The caller already reports that the scan fails.
    let _ = scan_archived_segment(archive, segment, |leaf, _| {
        is_malformed |= offsets.next() == Some(offset) && decode::<Leaf>(leaf).is_err();
    });
    is_malformed
}
