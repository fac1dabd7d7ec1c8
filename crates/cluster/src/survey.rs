//! Reads the configuration from the running nodes.

use std::collections::BTreeMap;

use freshledger_client::{HostList, TrustedManifest};
use freshledger_protocol::NodeId;
use freshledger_wire::Roster;

use crate::inventory::list_hosts;
use crate::node_report::require_accepted_credential;
use crate::{ClusterDirectory, ClusterError, CurrentRole, Host, NodeReport};

/// What the directory and the answering nodes know together.
pub(crate) struct Survey {
    pub(crate) manifest: TrustedManifest,
    pub(crate) hosts: HostList,
    /// In ascending order of id.
    pub(crate) reports: Vec<NodeReport>,
    /// The unverified roster of each voter that has sent one, by host.
    pub(crate) rosters: BTreeMap<NodeId, Roster>,
}

impl Survey {
    /// Iterates over the rosters of the members of the cell at `cell_index`.
    pub(crate) fn list_cell_rosters(&self, cell_index: usize) -> impl Iterator<Item = &Roster> {
        let members = self.manifest.find_cell(cell_index).into_iter().flat_map(|it| &it.members);
        members.filter_map(|member| self.rosters.get(&member.id.to_host()))
    }

    /// Iterates over the reports of the members of the cell at `cell_index`.
    pub(crate) fn list_voters(&self, cell_index: usize) -> impl Iterator<Item = &NodeReport> {
        self.reports.iter().filter(move |it| it.is_voter_of(cell_index))
    }
}

impl ClusterDirectory {
    /// Adds what the answering nodes know to the directory's copies, and returns the manifest.
    pub fn fetch_manifest(&self) -> Result<TrustedManifest, ClusterError> {
        Ok(self.survey_cluster()?.manifest)
    }

    /// Asks all hosts, and updates the directory's copies. Fails if a cell refuses the admin credential.
    pub(crate) fn survey_cluster(&self) -> Result<Survey, ClusterError> {
        let survey = self.survey_hosts(|_| true)?;
        require_accepted_credential(&survey.reports)?;
        self.store_survey(&survey).map(|()| survey)
    }

    /// Like [`Self::survey_cluster`], but waits for no host of another cell than that at `cell_index`.
    pub(crate) fn survey_cell(&self, cell_index: usize) -> Result<Survey, ClusterError> {
        let survey = self.survey_hosts(|host| host.cell == Some(cell_index))?;
        require_accepted_credential(&survey.reports)?;
        self.store_survey(&survey).map(|()| survey)
    }

    pub(crate) fn store_survey(&self, survey: &Survey) -> Result<(), ClusterError> {
        self.store_manifest(&survey.manifest)?;
        self.store_hosts(&survey.hosts)
    }

    /// Asks the hosts that are `is_selected`, those that the answers reveal included. It writes no file.
    pub(crate) fn survey_hosts(
        &self,
        is_selected: impl Fn(&Host) -> bool,
    ) -> Result<Survey, ClusterError> {
        // The command that signed this manifest adopts it once every cell has it.
        let next_rank = self.load_next_manifest().ok().flatten().map(|next| next.get_rank());
        let (mut manifest, mut hosts) = (self.load_manifest()?, self.load_hosts()?);
        let (learners, mut answers, mut rosters) =
            (self.load_learners()?, BTreeMap::new(), BTreeMap::new());
        loop {
            let mut nodes = list_hosts(&manifest, &hosts, &learners);
            nodes.retain(&is_selected);
            let unasked = nodes.iter().filter(|node| !answers.contains_key(&node.id));
            let unasked = Vec::from_iter(unasked.map(|node| node.id));
            if unasked.is_empty() {
                let reports = nodes.iter().map(|node| {
                    let answer = answers.remove(&node.id).flatten();
                    self.build_report(&manifest, &hosts, node, answer)
                });
                let reports = reports.collect::<Result<_, _>>()?;
                return Ok(Survey { manifest, hosts, reports, rosters });
            }
            let statuses = self.fetch_statuses(&manifest, &hosts, &unasked)?;
            answers.extend(unasked.iter().copied().zip(statuses));
            let is_answering = |id: &NodeId| matches!(answers[id], Some(Ok(_)));
            let answering = Vec::from_iter(unasked.into_iter().filter(is_answering));
            let client = self.create_query_client(&manifest, &hosts)?;
            let results = crate::admin::broadcast(&client, &answering, async |client, node| {
                let chain = client.fetch_manifest(node).await.ok()?;
                let is_voter =
                    nodes.iter().any(|it| it.id == node && it.role == CurrentRole::Voter)
                        || crate::inventory::find_seat(&chain, node).is_some();
                // A node of release 0.3.0 does not know this request.
                let has_roster = chain.is_chained && is_voter;
                Some((chain, if has_roster { client.fetch_roster(node).await.ok() } else { None }))
            });
            for (node, (chain, roster)) in
                answering.into_iter().zip(results).filter_map(|(node, it)| Some((node, it?)))
            {
                if next_rank.is_none_or(|next_rank| chain.get_rank() != next_rank) {
                    // A node may have another history, as a learner has after a restore.
                    manifest = manifest.merge(&chain).unwrap_or(manifest);
                }
                if let Some(roster) = roster {
                    hosts.merge_roster(&self.root_key, &roster);
                    rosters.insert(node, roster);
                }
            }
        }
    }
}
