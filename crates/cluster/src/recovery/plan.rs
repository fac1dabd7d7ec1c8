//! Chooses the head at which each shard continues, and the hosts of the new members. It signs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use freshledger_protocol::{
    CredentialId, Head, InputError, Manifest, MemberKeys, NodeId, PublicKey, ShardId, ShardMask,
};
use freshledger_replica::generation::ShardSurvey;
use freshledger_wire::{NodeLocation, Roster};

use super::RecoveryOptions;
use super::disks::Disks;
use crate::directory::{DirectoryLock, NODES_DIRECTORY};
use crate::generation::Successor;
use crate::inventory::get_node;
use crate::losses::find_rolled_back_shards;
use crate::survey::Survey;
use crate::{ClusterDirectory, ClusterError, Host};

/// Where one shard continues.
#[derive(Debug, Clone)]
pub struct RecoveredShard {
    /// Its last head before the new generation.
    pub head: Head,
    /// A Unix time that no lost write precedes, or `None` if none is known. That is the time of the
    /// head's last leaf, unless a rollback or an earlier generation has lost writes before it.
    pub last_write_ms: Option<u64>,
    /// The hosts whose disks have that head.
    pub source_nodes: Vec<NodeId>,
    /// Whether one of them was fenced, on this disk or on another.
    pub has_fenced_source: bool,
    /// The hosts whose disks have leaves that the head lacks.
    pub conflicting_nodes: Vec<NodeId>,
    /// The hosts whose disks may have such leaves, because no survey has a root to compare them with.
    pub unproven_nodes: Vec<NodeId>,
    /// The hosts whose damaged disks may have held such leaves.
    pub damaged_nodes: Vec<NodeId>,
    pub(super) survey: ShardSurvey,
}

/// A recovery that is ready to be signed. No other command changes the nodes while it exists.
pub struct RecoveryPlan {
    /// In ascending order.
    pub shards: Vec<RecoveredShard>,
    /// The shards of other cells that may share a rollback of these disks, because `add-cell` has moved
    /// shards between those cells. Each has its present head, if its cell serves.
    pub rolled_back_shards: BTreeMap<ShardId, Option<Head>>,
    /// The credentials that the directory or another cell has as revoked.
    pub revocations: BTreeSet<CredentialId>,
    /// The other cells that have no quorum, are fenced or cannot read a log, so that their revocations
    /// may be unknown.
    pub silent_cells: Vec<usize>,
    /// The head files in the directory that prove the loss of a write.
    pub newer_head_files: Vec<PathBuf>,
    pub(super) cells: BTreeSet<usize>,
    /// The recovered shards for which a fence or a possible fork indicates a rollback.
    pub(super) rolled_back_own_shards: ShardMask,
    /// The shards of the other cells that serve.
    pub(super) serving_shards: ShardMask,
    pub(super) disks: Disks,
    /// The manifest of the new generation.
    pub(super) manifest: Manifest,
    /// Each new member, and the host whose address and disk it takes.
    pub(super) successors: Vec<(Successor, NodeId)>,
    /// The hosts of the old members, the destroyed ones, and those that new members displace.
    pub(super) removed_hosts: BTreeSet<NodeId>,
    pub(super) _lock: DirectoryLock,
}

impl RecoveryPlan {
    /// Returns whether clients withhold inherited deletions until [`ClusterDirectory::confirm_recovery`].
    pub fn withholds_deletions(&self) -> bool {
        self.manifest.has_unconfirmed_recovery
    }
}

impl ClusterDirectory {
    /// Surveys the stopped cells of `options`. It changes no ledger and no key.
    pub fn plan_recovery(&self, options: &RecoveryOptions) -> Result<RecoveryPlan, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        self.load_root_private_key()?;
        let running = self.survey_cluster()?;
        let disks = self.survey_disks(options, &running)?;
        if let Some(node) = options.source_nodes.iter().find(|it| !disks.surveys.contains_key(it)) {
            let reason = format!("node {node} is not a surviving host of the recovered cells");
            return Err(InputError::new("from-nodes", reason).into());
        }
        let (mut previous, mut shards, mut seats) =
            (disks.build_previous_manifest(&running), vec![], vec![]);
        for &cell_index in &options.cells {
            let cell_shards = previous.cells[cell_index].shards.iter();
            let cell_shards =
                cell_shards.map(|shard| disks.select_head(shard, cell_index, options));
            let cell_shards = cell_shards.collect::<Result<Vec<_>, _>>()?;
            let roster = &cell_shards[0].survey.roster;
            add_decided_replacement(&mut previous, cell_index, roster, &self.root_key);
            seats.extend(disks.select_seats(&previous, cell_index, &cell_shards)?);
            shards.extend(cell_shards);
        }
        shards.sort_by_key(|it| it.head.shard);
        let losses = self.load_losses()?;
        let recovered_shards = ShardMask::from_iter(shards.iter().map(|it| it.head.shard));
        let forked_shards = shards.iter().filter(|it| disks.may_have_fork(&it.survey));
        let suspect_shards = ShardMask::from_iter(forked_shards.map(|it| it.head.shard))
            | disks.find_fenced_shards()
            | self.load_fence_markers(previous.cells.iter())?;
        let rolled_back_shards = find_rolled_back_shards(&previous, suspect_shards);
        for shard in &mut shards {
            let last_leaf_ms =
                shard.last_write_ms.filter(|_| !rolled_back_shards.contains(shard.head.shard));
            shard.last_write_ms = losses.bound_loss_time(&previous, &shard.head, last_leaf_ms);
        }
        previous.has_unconfirmed_recovery = previous.is_chained;
        let (manifest, successors) = self.replace_members(&previous, seats.clone())?;
        let other_cells = (0..manifest.cells.len()).filter(|it| !options.cells.contains(it));
        let others = self.read_other_cells(&running, other_cells)?;
        let moved_shards = find_rolled_back_shards(&manifest, suspect_shards & recovered_shards)
            - recovered_shards;
        let heads = Vec::from_iter(shards.iter().map(|it| it.head));
        let old_hosts = seats.iter().flat_map(|(id, it)| [*id, it.id].map(NodeId::to_host));
        let destroyed_hosts =
            disks.hosts.iter().map(|it| it.id).filter(|it| !disks.surveys.contains_key(it));
        Ok(RecoveryPlan {
            rolled_back_shards: moved_shards
                .iter()
                .map(|shard| (shard, others.heads.get(&shard).copied()))
                .collect(),
            rolled_back_own_shards: rolled_back_shards & recovered_shards,
            serving_shards: others.heads.keys().copied().collect(),
            revocations: others.revocations,
            silent_cells: others.silent_cells,
            newer_head_files: self.list_newer_head_files(&heads)?,
            removed_hosts: old_hosts.chain(destroyed_hosts).collect(),
            successors: successors
                .into_iter()
                .zip(seats.iter().map(|it| it.1.id.to_host()))
                .collect(),
            cells: options.cells.clone(),
            shards,
            disks,
            manifest,
            _lock,
        })
    }
}

/// Completes the replacement that the cell's `roster` has decided. Lost members may have signed its
/// link, and a client with that link would refuse a manifest without it.
fn add_decided_replacement(
    manifest: &mut Manifest,
    cell_index: usize,
    roster: &Roster,
    root_key: &PublicKey,
) {
    let cell = &manifest.cells[cell_index];
    if let Some(transition) = roster.find_transition(cell.epoch.next())
        && transition.verify(root_key, &MemberKeys::from_iter(&cell.members)).is_ok()
        && let Ok(next) =
            manifest.replace_member(transition.retired, transition.get_successor().clone())
    {
        *manifest = next;
    }
}

impl Disks {
    /// Returns the manifest with the highest version that any hold has used, so that the next one
    /// supersedes every held manifest.
    fn build_previous_manifest(&self, running: &Survey) -> Manifest {
        let shards = self.surveys.values().flat_map(|survey| survey.shards.values());
        let version =
            shards.map(|it| it.roster.hold_version).fold(running.get_last_version(), u64::max);
        Manifest { version: version.max(self.manifest.version), ..Manifest::clone(&self.manifest) }
    }

    /// Iterates over the hosts that have `shard`.
    pub(super) fn list_surveys(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (NodeId, &ShardSurvey)> + Clone {
        self.surveys.iter().filter_map(move |(host, it)| Some((*host, it.shards.get(&shard)?)))
    }

    fn select_head(
        &self,
        shard: ShardId,
        cell_index: usize,
        RecoveryOptions { source_nodes: named_nodes, .. }: &RecoveryOptions,
    ) -> Result<RecoveredShard, InputError> {
        let is_named = |host: &NodeId| named_nodes.is_empty() || named_nodes.contains(host);
        let candidates = self.list_surveys(shard).filter(|(host, _)| {
            let host_cell = get_node(&self.hosts, *host).ok().map(|it| it.cell);
            is_named(host) && host_cell.is_some_and(|it| it.is_none_or(|it| it == cell_index))
        });
        let Some(survey) = ShardSurvey::select_newest(candidates.clone().map(|it| it.1)) else {
            let reason = format!(
                "no {} disk of cell {cell_index} holds shard {shard}; restore a backup",
                if named_nodes.is_empty() { "surviving" } else { "named" }
            );
            return Err(InputError::new("cell", reason));
        };
        let head = survey.head;
        let conflicting =
            self.list_surveys(shard).filter(|(_, it)| survey.lacks_leaves(it, it.head.size));
        let conflicting_nodes = Vec::from_iter(conflicting.map(|it| it.0));
        let source_nodes = Vec::from_iter(candidates.filter(|it| it.1.head == head).map(|it| it.0));
        let is_fenced = |host: &NodeId| self.surveys[host].is_fenced;
        if named_nodes.is_empty() && self.list_surveys(shard).any(|it| is_fenced(&it.0)) {
            return Err(
                self.build_choice_error(shard, "has a fenced disk, which lacks certified writes")
            );
        }
        // A disk's last acknowledged write may look uncommitted, so only the operator can discard such leaves.
        let has_committed_conflict = |(host, it): (NodeId, &ShardSurvey)| {
            is_named(&host) && survey.lacks_leaves(it, it.committed_size)
        };
        if named_nodes.is_empty() && !conflicting_nodes.is_empty()
            || self.list_surveys(shard).any(has_committed_conflict)
        {
            return Err(self.build_choice_error(shard, "has conflicting histories"));
        }
        let (unproven_nodes, damaged_nodes) =
            (self.list_unproven_nodes(survey), self.list_damaged_nodes(shard, cell_index));
        if named_nodes.is_empty()
            && let Some(doubts) = self.describe_doubts(survey, &unproven_nodes, &damaged_nodes)
        {
            return Err(self.build_choice_error(shard, &format!("may lose writes: {doubts}")));
        }
        if self.manifest.find_epoch_cell(shard, head.epoch).is_none_or(|it| it.epoch < head.epoch) {
            let reason =
                format!("shard {shard} is in epoch {}, which no known manifest has", head.epoch);
            return Err(InputError::new("manifest", reason));
        }
        let has_fenced_source = source_nodes.iter().any(|it| self.surveys[it].has_fenced_host);
        let last_write_ms = (survey.timestamp_ms > 0).then_some(survey.timestamp_ms);
        Ok(RecoveredShard {
            head,
            last_write_ms,
            source_nodes,
            has_fenced_source,
            conflicting_nodes,
            unproven_nodes,
            damaged_nodes,
            survey: survey.clone(),
        })
    }

    fn build_choice_error(&self, shard: ShardId, problem: &str) -> InputError {
        let disks =
            self.list_surveys(shard).map(|(host, ShardSurvey { head, committed_size, .. })| {
                let fence = if self.surveys[&host].is_fenced { ", fenced" } else { "" };
                format!(
                    "node {host}: {} leaves, {committed_size} known as committed, root {}{fence}",
                    head.size,
                    hex::encode(&head.log_root[..4])
                )
            });
        let disks = Vec::from_iter(disks).join("; ");
        let reason =
            format!("shard {shard} {problem} ({disks}); name the disks of the history to keep");
        InputError::new("from-nodes", reason)
    }

    /// Pairs each member with the location of its successor. That is its own, unless only a learner or a
    /// spare has one of `shards`. That host then takes the seat of a member that no shard needs.
    fn select_seats(
        &self,
        manifest: &Manifest,
        cell_index: usize,
        shards: &[RecoveredShard],
    ) -> Result<Vec<(NodeId, NodeLocation)>, InputError> {
        let members = manifest.cells[cell_index].members.iter();
        let mut seats = BTreeMap::from_iter(
            members.map(|it| (it.id, NodeLocation::from_member(it, cell_index))),
        );
        let mut needed_hosts = BTreeSet::new();
        for RecoveredShard { head, source_nodes, .. } in shards {
            let is_seated = |host: &&NodeId| seats.values().any(|it| it.id.to_host() == **host);
            let seated_hosts = source_nodes.iter().filter(is_seated);
            if let Some(host) = seated_hosts.max_by_key(|host| needed_hosts.contains(*host)) {
                needed_hosts.insert(*host);
                continue;
            }
            let host = get_node(&self.hosts, source_nodes[0])?.clone();
            let free_seats =
                seats.values_mut().filter(|it| !needed_hosts.contains(&it.id.to_host()));
            let seat = free_seats.min_by_key(|it| {
                let survey = self.surveys.get(&it.id.to_host());
                (survey.map(|survey| survey.shards.len()), it.zone != host.zone)
            });
            let reason = || format!("shard {} needs a sixth disk; name at most five", head.shard);
            let Host { id, zone, address, peer_address, .. } = host;
            *seat.ok_or_else(|| InputError::new("from-nodes", reason()))? =
                NodeLocation { id, cell: cell_index, zone, address, peer_address };
            needed_hosts.insert(id);
        }
        let members = manifest.cells[cell_index].members.iter();
        Ok(members.map(|member| (member.id, seats[&member.id].clone())).collect())
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::limits::FIRST_EPOCH;
    use freshledger_protocol::{
        Cell, Identity, Member, Signed, SigningKey, Transition, TransitionReason,
    };
    use freshledger_wire::Decision;

    use super::*;

    fn build_member(id: u8) -> Member {
        Member {
            id: NodeId(id.into()),
            public_key: SigningKey::from_seed(&[id; 32]).public_key(),
            zone: format!("zone-{id}"),
            address: format!("node-{id}:1"),
            peer_address: format!("node-{id}:2"),
        }
    }

    #[test]
    fn decided_replacement_enters_the_manifest_only_with_a_root_signed_successor() {
        let [root, other_key] = [0, 9].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let (cluster_id, members) =
            (root.public_key().to_cluster_id(), (1..=5).map(build_member).collect());
        let cell = Cell {
            epoch: FIRST_EPOCH,
            shards: ShardId(0).into(),
            members,
            replacements: Vec::new(),
        };
        for (signer, expected_id) in [(&root, NodeId(6)), (&other_key, NodeId(5))] {
            let transition = Transition {
                cluster_id,
                cell: 0,
                epoch: FIRST_EPOCH.next(),
                previous: MemberKeys::from_iter(&cell.members).compute_digest(),
                retired: NodeId(5),
                successor: Signed::new(Identity { cluster_id, member: build_member(6) }, signer),
                reason: TransitionReason::Silent,
            };
            let roster = Roster {
                decisions: vec![Decision { transition, timestamp_ms: 0 }],
                ..Roster::default()
            };
            let mut manifest = Manifest::new(cluster_id, 1, 1, vec![cell.clone()]);
            add_decided_replacement(&mut manifest, 0, &roster, &root.public_key());
            assert_eq!(manifest.cells[0].members[4].id, expected_id);
        }
    }
}
