//! Finds the disks whose writes a recovery cannot prove to keep.
//!
//! Only a root of the chosen log at a disk's size proves that the log contains it. Raft positions prove
//! nothing, because a cell uses them again after a rollback.

use std::collections::BTreeSet;

use freshledger_protocol::{NodeId, ShardId, ShardMask};
use freshledger_replica::generation::ShardSurvey;
use freshledger_server::survey_disk;

use super::disks::{Disks, SURVEY_FILE};
use crate::files::is_present;
use crate::inventory::get_node;
use crate::{ClusterDirectory, ClusterError};

impl ClusterDirectory {
    /// Gives each survey its roots at the other disks' sizes, as far as this host can read them.
    pub(super) fn complete_roots(&self, disks: &mut Disks) -> Result<(), ClusterError> {
        disks.share_roots();
        for host in Vec::from_iter(disks.surveys.keys().copied()) {
            let sizes = disks.list_missing_sizes(host);
            if !sizes.is_empty() && !is_present(&self.node_directory(host).join(SURVEY_FILE))? {
                disks.surveys.insert(host, survey_disk(&self.load_node_config(host)?, &sizes)?);
                disks.share_roots();
            }
        }
        Ok(())
    }
}

impl Disks {
    /// Lists the hosts whose log `chosen` is proven neither to contain nor to contradict.
    pub(super) fn list_unproven_nodes(&self, chosen: &ShardSurvey) -> Vec<NodeId> {
        let is_unproven =
            |it: &ShardSurvey| !chosen.extends(&it.head) && !chosen.lacks_leaves(it, it.head.size);
        let surveys = self.list_surveys(chosen.head.shard);
        surveys.filter(|it| is_unproven(it.1)).map(|it| it.0).collect()
    }

    /// Returns the shards of every fenced host, even if its disk is empty.
    pub(super) fn find_fenced_shards(&self) -> ShardMask {
        let mut shards = ShardMask::EMPTY;
        for (host, survey) in self.surveys.iter().filter(|it| it.1.has_fenced_host) {
            let cell_index = get_node(&self.hosts, *host).ok().and_then(|it| it.cell);
            let cell = cell_index.and_then(|index| self.manifest.cells.get(index));
            shards = shards | cell.map_or(ShardMask::EMPTY, |it| it.shards);
            shards = shards | ShardMask::from_iter(survey.shards.keys().copied());
        }
        shards
    }

    /// Returns whether a disk's log is not proven to be a prefix or an extension of `chosen`. Leaves that
    /// look uncommitted count too, because a disk's last acknowledged write may be among them.
    pub(super) fn may_have_fork(&self, chosen: &ShardSurvey) -> bool {
        let mut surveys = self.list_surveys(chosen.head.shard);
        surveys.any(|(_, it)| !chosen.extends(&it.head) && !it.extends(&chosen.head))
    }

    /// Lists the hosts with a damaged copy of `shard`, except those of other cells than `cell_index`.
    pub(super) fn list_damaged_nodes(&self, shard: ShardId, cell_index: usize) -> Vec<NodeId> {
        let is_in_cell = |host: &NodeId| {
            get_node(&self.hosts, *host).is_ok_and(|it| it.cell.is_none_or(|it| it == cell_index))
        };
        let surveys = self.surveys.iter().filter(|(_, it)| it.damaged_shards.contains_key(&shard));
        surveys.map(|(host, _)| *host).filter(is_in_cell).collect()
    }

    /// Describes why `chosen` may lack writes of these hosts, unless there are none.
    pub(super) fn describe_doubts(
        &self,
        chosen: &ShardSurvey,
        unproven_hosts: &[NodeId],
        damaged_hosts: &[NodeId],
    ) -> Option<String> {
        let mut doubts = Vec::from_iter(damaged_hosts.iter().map(|host| {
            let position = self.surveys[host].damaged_shards[&chosen.head.shard];
            let extent = match position > chosen.position {
                true => "its WAL is ahead of every readable disk",
                false => "may have held other writes",
            };
            format!("the copy on node {host} is damaged, and {extent}")
        }));
        if !unproven_hosts.is_empty() {
            doubts.push(self.describe_missing_proof(unproven_hosts));
        }
        (!doubts.is_empty()).then(|| doubts.join("; "))
    }

    /// Names the unproven `hosts`, and the surveys that would decide about them in every shard.
    fn describe_missing_proof(&self, hosts: &[NodeId]) -> String {
        let mut sources = Vec::from_iter(self.surveys.keys().copied());
        sources.retain(|host| !self.list_missing_sizes(*host).is_empty());
        let sizes = BTreeSet::from_iter(sources.iter().flat_map(|it| self.list_missing_sizes(*it)));
        let sizes = Vec::from_iter(sizes.iter().map(|(shard, size)| format!("{shard}:{size}")));
        let join_hosts =
            |hosts: &[NodeId]| Vec::from_iter(hosts.iter().map(NodeId::to_string)).join(",");
        format!(
            "no survey proves that the newest log contains that of nodes {}; to find out, repeat \
             `freshledger survey` with `--sizes {}` on nodes {}",
            join_hosts(hosts),
            sizes.join(","),
            join_hosts(&sources)
        )
    }

    /// Lists the sizes of other disks' logs at which the survey of `host` has no root.
    fn list_missing_sizes(&self, host: NodeId) -> BTreeSet<(ShardId, u64)> {
        let mut sizes = BTreeSet::new();
        for (&shard, survey) in &self.surveys[&host].shards {
            for (_, other) in self.list_surveys(shard) {
                sizes.extend(survey.list_missing_sizes(other).map(|size| (shard, size)));
            }
        }
        sizes
    }

    /// Disks with one head have the same log, so one of them can supply the roots of all.
    fn share_roots(&mut self) {
        let mut disks = Vec::from_iter(self.surveys.values_mut());
        for _ in 0..disks.len() {
            let (target, sources) = disks.split_first_mut().expect("there is a disk");
            for (shard, survey) in &mut target.shards {
                let others = sources.iter().filter_map(|it| it.shards.get(shard));
                others.for_each(|other| survey.merge_roots(other));
            }
            disks.rotate_left(1);
        }
    }
}
