//! Abandons a signed replacement that its cell can no longer accept.
//!
//! If two members are lost before any node has the replacement of a third, only two of the members
//! that would remain are left. The way out is a manifest with the current members and a version above
//! the abandoned one. Once three members have saved it, the abandoned epoch can never be activated.
//!
//! A lost member that returns with the abandoned manifest drops the others' frames, so it wins no
//! election. It must not lead a shard already, or it could still append that epoch's leaf.

use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Manifest, NodeId, SignedManifest};
use freshledger_transport::TextFile;

use crate::directory::{MANIFEST_FILE, NEXT_MANIFEST_FILE};
use crate::error::WithPath;
use crate::files::remove_file_durably;
use crate::quorum::list_member_ids;
use crate::replace::{PEER_TIMEOUT, describe_unfinished, find_retired, find_successor, get_cell};
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError, NodeReport, NodeState};

impl ClusterDirectory {
    /// Abandons the pending replacement if only three members of its cell answer, it retires one of
    /// them, none of them has it, and `lost` is one of the other two. Returns the directory's manifest.
    pub(crate) fn abandon_blocked_replacement(
        &self,
        current: TrustedManifest,
        lost: NodeId,
    ) -> Result<TrustedManifest, ClusterError> {
        let Some(next) = self.load_next_manifest()? else { return Ok(current) };
        let Some(retired) = find_retired(&current, &next).map(|member| member.id) else {
            return Ok(current);
        };
        let cell = get_cell(&current, lost);
        let mut reports = self.query_nodes(&current, &list_member_ids(cell))?;
        reports.retain(|node| !node.replicas.is_empty());
        let survivors = Vec::from_iter(reports.iter().map(|node| node.id));
        if survivors.len() != QUORUM
            || !survivors.contains(&retired)
            || survivors.contains(&lost)
            || reports.iter().any(|node| node.manifest_version == Some(next.version))
        {
            return Ok(current);
        }
        // A repeated call signs the same manifest, which the survivors may already hold.
        let manifest = Manifest { version: next.version + 1, ..Manifest::clone(&current) };
        self.require_newest_manifest(&manifest, &reports)?;
        wait_until_resolved(PEER_TIMEOUT, || {
            let is_led_by_survivors = |node: &NodeReport| {
                node.state == NodeState::Active
                    && node.manifest_version != Some(next.version)
                    && node
                        .replicas
                        .iter()
                        .all(|it| it.leader.is_some_and(|id| survivors.contains(&id)))
            };
            let is_safe = self.query_nodes(&current, &survivors)?.iter().all(is_led_by_survivors);
            Ok((!is_safe).then(|| describe_unfinished(&current, &next)))
        })?;
        self.confirm_copied_manifest(&current)?;
        let successor =
            find_successor(&next, retired).expect("a retired member has a successor").id;
        self.reserve_node_ids(&[successor])?;
        let signed = SignedManifest::new(manifest, &self.load_root_private_key()?.to_signing_key());
        let manifest = TrustedManifest::open(&self.root_key, signed).with_path(&self.path)?;
        self.install_on_cell(&current, cell, &manifest, PEER_TIMEOUT)?;
        self.decommission_node(successor)?;
        self.replace_manifest_file(|| {
            Ok(manifest.signed().save(&self.path.join(MANIFEST_FILE))?)
        })?;
        remove_file_durably(&self.path.join(NEXT_MANIFEST_FILE)).map(|()| manifest)
    }
}
