//! Finds every host that may hold a key or a disk of the recovered cells, and reads its survey.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_client::TrustedManifest;
use freshledger_protocol::{InputError, Manifest, MovePhase, NodeId};
use freshledger_server::{DiskSurvey, survey_disk};
use freshledger_transport::TextFile;

use super::RecoveryOptions;
use crate::error::WithPath;
use crate::files::is_present;
use crate::lifecycle::require_loopback;
use crate::survey::Survey;
use crate::{ClusterDirectory, ClusterError, CurrentRole, Host};

/// In the directory of a real host, the output of `freshledger survey`.
pub(super) const SURVEY_FILE: &str = "survey";

/// The stopped hosts of a recovery.
pub(super) struct Disks {
    /// It has the links of every disk, client directory and answering node.
    pub(super) manifest: TrustedManifest,
    /// The hosts that are not destroyed, by id.
    pub(super) surveys: BTreeMap<NodeId, DiskSurvey>,
    /// Includes the destroyed ones.
    pub(super) hosts: Vec<Host>,
}

impl ClusterDirectory {
    /// Fails unless each such host is stopped, and is surveyed or destroyed. `running` has the
    /// answers of the other hosts.
    pub(super) fn survey_disks(
        &self,
        options: &RecoveryOptions,
        running: &Survey,
    ) -> Result<Disks, ClusterError> {
        let mut manifest = self.select_newest_manifest(None)?;
        let (mut surveys, mut visited) = (BTreeMap::new(), Vec::new());
        // The surviving disks may predate a replacement, so each survey can reveal further hosts.
        loop {
            require_whole_handover(&manifest, options)?;
            let mut hosts = self.list_nodes(&manifest)?;
            hosts.retain(|host| is_involved(host, &manifest, options, running));
            let new_hosts =
                Vec::from_iter(hosts.iter().filter(|it| !visited.contains(&it.id)).cloned());
            if new_hosts.is_empty() {
                let mut disks = Disks { manifest, surveys, hosts };
                return self.complete_roots(&mut disks).map(|()| disks);
            }
            visited.extend(new_hosts.iter().map(|host| host.id));
            self.require_stopped(&manifest, new_hosts.clone(), &options.destroyed_nodes)?;
            let is_destroyed =
                |host: &Host| options.destroyed_nodes.iter().any(|it| it.to_host() == host.id);
            let surviving_hosts = Vec::from_iter(new_hosts.iter().filter(|it| !is_destroyed(it)));
            self.require_survey_files(&surviving_hosts)?;
            for host in surviving_hosts {
                let survey = self.load_disk_survey(host)?;
                for signed in &survey.manifests {
                    // A disk may have another history, as a learner's has after a restore.
                    let held = TrustedManifest::open(&self.root_key, signed.clone()).ok();
                    manifest = held.and_then(|it| manifest.merge(&it).ok()).unwrap_or(manifest);
                }
                let mut list = self.load_hosts()?;
                survey.shards.values().for_each(|it| list.merge_roster(&self.root_key, &it.roster));
                self.store_hosts(&list)?;
                surveys.insert(host.id, survey);
            }
        }
    }

    /// Only a disk on loopback can be surveyed from here.
    fn require_survey_files(&self, hosts: &[&Host]) -> Result<(), InputError> {
        let lacks_file = |host: &&&Host| {
            require_loopback(**host).is_err()
                && !self.node_directory(host.id).join(SURVEY_FILE).exists()
        };
        let ids = Vec::from_iter(hosts.iter().filter(lacks_file).map(|host| host.id.to_string()));
        let reason = format!(
            "run `freshledger survey --config node.toml --output FILE` on nodes {}, and copy each file \
             to nodes/ID/{SURVEY_FILE} here; name those whose disks and keys no longer exist with --destroyed",
            ids.join(",")
        );
        if ids.is_empty() { Ok(()) } else { Err(InputError::new("survey", reason)) }
    }

    fn load_disk_survey(&self, host: &Host) -> Result<DiskSurvey, ClusterError> {
        let (id, path) = (host.id, self.node_directory(host.id).join(SURVEY_FILE));
        if !is_present(&path)? {
            return Ok(survey_disk(&self.load_node_config(id)?, &BTreeSet::new())?);
        }
        let survey = Some(DiskSurvey::load(&path)?).filter(|survey| {
            let cluster_id = self.root_key.to_cluster_id();
            survey.host == id
                && survey.manifests.iter().all(|it| it.get_unverified().cluster_id == cluster_id)
        });
        survey.ok_or(format!("expected the survey of this cluster's node {id}")).with_path(&path)
    }
}

/// A silent empty spare may have been promoted, and a silent copying cell may have taken over.
fn is_involved(
    host: &Host,
    manifest: &Manifest,
    options: &RecoveryOptions,
    running: &Survey,
) -> bool {
    let report = running.reports.iter().find(|it| it.id == host.id && it.has_answered());
    match host.cell.or(report.and_then(|it| it.cell)) {
        Some(cell) if cell < manifest.cells.len() => options.cells.contains(&cell),
        _ => report.is_none() && host.role != CurrentRole::Gateway,
    }
}

/// Either side of a handover may hold a shard's newest head, or still serve it.
fn require_whole_handover(
    manifest: &Manifest,
    options: &RecoveryOptions,
) -> Result<(), InputError> {
    for &cell in &options.cells {
        if cell == manifest.cells.len() && manifest.find_cell(cell).is_some() {
            let reason = format!("cell {cell} owns no shard yet; run `cluster add-cell --cancel`");
            return Err(InputError::new("cell", reason));
        }
        manifest.get_cell(cell)?;
    }
    let mut cells = options.cells.clone();
    if manifest.move_phase == MovePhase::HandingOver {
        cells.extend(
            manifest.list_pending_moves().iter().flat_map(|it| [it.source, it.destination]),
        );
    }
    if cells == options.cells {
        return Ok(());
    }
    let cells = Vec::from_iter(cells.iter().map(usize::to_string)).join(",");
    let reason = format!(
        "a handover of shards is unfinished; stop all of its cells, and pass --cell {cells}"
    );
    Err(InputError::new("cell", reason))
}
