//! Finds missing log segments, and decides whether a replica that lacks some may be active.
//!
//! The fault model allows two more disks to fail once all replicas are active, so at most two active
//! replicas may lack the same segment. A replica therefore reports `backfilling` until three peers
//! have confirmed that they hold each segment that it lacks.
//!
//! A confirmation needs no expiry; it only has to be requested after the loss. Suppose that three
//! active replicas lack a segment, and take the one that lost it last. When it asked, the other two
//! already lacked the segment, so at most two peers confirmed. Confirmations are not stored, because
//! a disk restored from a backup would bring back ones that predate its loss.
//!
//! A replica gives a segment up, so that it may be active without it, only if no member and no
//! follower holds it. Healing can retire every member that held it, so a follower that was a member
//! must say so itself, or be removed. A replica keeps trying to fetch a segment that it has given up.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_protocol::NodeId;
use freshledger_protocol::limits::{CELL_SIZE, QUORUM};

use super::cancelled::Cancelled;
use super::context::StorageContext;
use super::shard::Shard;
use super::transfer::{Follower, HeldSegments, PeerClient, TransferError};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(2);

pub(super) fn run_replication_check(context: &StorageContext) -> Result<(), Cancelled> {
    let now = Instant::now();
    let mut checks: Vec<_> = (context.shards.iter())
        .map(|shard| ReplicationCheck {
            context,
            shard,
            listed_generation: 0,
            list_at: Some(now),
            query_at: now,
        })
        .collect();
    let (mut previous_peers, mut previous_followers, mut previous_archive_state) =
        (Vec::new(), Vec::new(), context.archive.get_state());
    loop {
        checks.retain(|check| context.shards.contains(check.shard.id));
        let archive_state = context.archive.get_state();
        let (peers, followers) = (context.peers.list_peers(), context.peers.list_followers());
        // An unreachable peer costs one timeout for each pass, not one for each shard.
        let mut reachable_peers = peers.iter().copied().collect();
        let mut reachable_followers = followers.iter().map(|follower| follower.host).collect();
        // A follower that a start did not know yet may hold a segment that was given up.
        let has_new_follower = followers.iter().any(|it| !previous_followers.contains(it));
        for check in &mut checks {
            if peers != previous_peers || has_new_follower {
                // A member may have confirmed after it was retired.
                check.shard.inventory.lock().clear_confirmations();
            }
            if archive_state != previous_archive_state {
                check.list_at = Some(Instant::now());
            }
            check.find_missing_segments();
            check.confirm_segments(&mut reachable_peers, &followers, &mut reachable_followers);
        }
        (previous_peers, previous_followers, previous_archive_state) =
            (peers, followers, archive_state);
        context.sleep(POLL_INTERVAL)?;
    }
}

struct ReplicationCheck<'a> {
    context: &'a StorageContext,
    shard: Arc<Shard>,
    listed_generation: u64,
    /// `None` after a complete listing. The scrub finds later losses.
    list_at: Option<Instant>,
    query_at: Instant,
}

impl ReplicationCheck<'_> {
    fn find_missing_segments(&mut self) {
        let Shard { id, log, inventory, .. } = &*self.shard;
        let damaged_segments = log.take_damaged_segments();
        inventory.lock().add_missing(damaged_segments);
        let generation = inventory.lock().get_generation();
        if generation == self.listed_generation && self.list_at.is_none_or(|at| Instant::now() < at)
        {
            return;
        }
        let missing = log
            .find_segments_never_stored(self.context.settings.compute_horizon_unix_seconds())
            .inspect_err(|error| tracing::warn!(shard = id.0, %error, "cannot list log segments"))
            .unwrap_or_default();
        inventory.lock().add_missing(missing.segments);
        missing.inherited_segments.into_iter().for_each(|it| inventory.lock().mark_confirmed(it));
        if missing.is_complete {
            inventory.lock().mark_listed(generation);
        } else if self.context.archive.is_replaced() {
            inventory.lock().discard_listing();
        }
        self.listed_generation = generation;
        self.list_at = (!missing.is_complete).then(|| Instant::now() + RETRY_DELAY);
    }

    fn confirm_segments(
        &mut self,
        reachable_peers: &mut BTreeSet<NodeId>,
        followers: &[Follower],
        reachable_followers: &mut BTreeSet<NodeId>,
    ) {
        if Instant::now() < self.query_at {
            return;
        }
        let segments = self.shard.inventory.lock().list_unconfirmed();
        if segments.is_empty() {
            self.shard.inventory.lock().set_lost_at_source(BTreeSet::new());
            return;
        }
        // While the shard moves here, another cell holds the segments that every member lacks.
        let sources = BTreeSet::from_iter(self.context.peers.list_move_sources(self.shard.id));
        let is_moving = !sources.is_empty();
        let answers = self.query_peers(reachable_peers);
        // A follower's peers are all five members.
        let peer_count = self.context.peers.list_peers().len().max(CELL_SIZE - 1);
        let follower_answers =
            LazyCell::new(|| self.query_followers(followers, reachable_followers));
        let second_answers = LazyCell::new(|| self.query_peers(reachable_peers));
        for segment in segments {
            if count_copies(&answers, segment) >= QUORUM {
                self.shard.inventory.lock().mark_confirmed(segment);
            } else if !is_moving
                && is_absent_everywhere(&answers, peer_count, segment)
                && follower_answers.as_ref().is_some_and(|it| count_copies(it, segment) == 0)
                && answers == *second_answers
            {
                // One round could miss a copy that moved between two peers. Equal answers from the
                // same processes prove a moment without any copy, so waiting would never end.
                tracing::error!(shard = self.shard.id.0, segment, "no member holds a log segment");
                self.shard.inventory.lock().mark_confirmed(segment);
            }
        }
        drop((follower_answers, second_answers));
        let lost_segments = self.find_segments_lost_at_source(sources);
        for segment in self.shard.inventory.lock().set_lost_at_source(lost_segments) {
            tracing::error!(shard = self.shard.id.0, segment, "no member holds a log segment");
        }
        self.query_at = Instant::now() + RETRY_DELAY;
    }

    /// Returns the segments with an unusable archived object that all `sources` of a move lack too,
    /// in two equal rounds. Ending the move then removes no intact copy, and waiting would never end.
    fn find_segments_lost_at_source(&self, mut sources: BTreeSet<NodeId>) -> BTreeSet<u64> {
        let mut segments = self.shard.inventory.lock().list_unusable_in_archive();
        if segments.is_empty() || sources.is_empty() {
            return BTreeSet::new();
        }
        let source_count = sources.len();
        let answers = self.query_peers(&mut sources);
        let is_stable = answers == self.query_peers(&mut sources);
        segments
            .retain(|&segment| is_stable && is_absent_everywhere(&answers, source_count, segment));
        BTreeSet::from_iter(segments)
    }

    /// Returns `None` unless each of `followers` that was a member has answered.
    fn query_followers(
        &self,
        followers: &[Follower],
        reachable_followers: &mut BTreeSet<NodeId>,
    ) -> Option<Vec<HeldSegments>> {
        let mut answers = Vec::new();
        for &Follower { host, was_member } in followers {
            let answer = query_peer(
                PeerClient::for_follower(self.context, &self.shard, host),
                reachable_followers,
            );
            if was_member && answer.is_none() {
                return None;
            }
            answers.extend(answer);
        }
        Some(answers)
    }

    fn query_peers(&self, reachable_peers: &mut BTreeSet<NodeId>) -> Vec<HeldSegments> {
        let peers = reachable_peers.clone().into_iter();
        let clients = peers.map(|peer| PeerClient::new(self.context, &self.shard, peer));
        clients.filter_map(|client| query_peer(client, reachable_peers)).collect()
    }
}

/// Asks the peer of `client` if it is among `reachable_peers`, and removes it if the connection fails.
fn query_peer(
    mut client: PeerClient,
    reachable_peers: &mut BTreeSet<NodeId>,
) -> Option<HeldSegments> {
    if !reachable_peers.contains(&client.peer) {
        return None;
    }
    let result = client.fetch_held_segments();
    if matches!(result, Err(TransferError::Connection(_))) {
        reachable_peers.remove(&client.peer);
    }
    result.ok()
}

fn count_copies(answers: &[HeldSegments], segment: u64) -> usize {
    answers.iter().filter(|answer| answer.contains(segment)).count()
}

/// A peer that has not sealed `segment` yet may still have its Raft entries.
fn is_absent_everywhere(answers: &[HeldSegments], node_count: usize, segment: u64) -> bool {
    answers.len() == node_count
        && answers.iter().all(|answer| segment < answer.sealed_count && !answer.contains(segment))
}
