//! Completes the operations that span shards.
//!
//! A backup's heads are not from one instant. One shard can hold an account's deletion while another
//! lacks the earlier mark, and would allow that account. So a restore gives every shard the highest
//! filter stage, every mark, and every credential's revocation. None of those widens access.
//! Every shard also continues at the highest format version of any.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_client::HostList;
use freshledger_protocol::account_filter::{FilterStage, Fingerprint};
use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::{
    CredentialId, FormatVersion, Leaf, LeafContent, Manifest, MembershipCommand, ObjectKey,
    ObjectKind, Outcome, ShardId, ShardMask, WriteBody,
};
use freshledger_wire::RecoveryReset;
use freshledger_wire::filter_changes::{ActivationId, CHANGE_FINGERPRINTS_MAX, FilterChange};

#[derive(Debug, Default)]
pub(super) struct CrossShardState {
    stage: FilterStage,
    marks: BTreeSet<Fingerprint>,
    /// The shards that have revoked each credential.
    revocations: BTreeMap<CredentialId, ShardMask>,
    has_reset: bool,
    format_version: FormatVersion,
    hosts: HostList,
}

impl CrossShardState {
    /// The order of the leaves does not matter.
    pub(super) fn record_leaf(&mut self, leaf: &Leaf) {
        self.format_version = self.format_version.max(leaf.format_version);
        if let LeafContent::Membership(command) = &leaf.content {
            match &**command {
                MembershipCommand::Enroll(signed) => self.hosts.insert_enrollment(signed),
                MembershipCommand::Remove(signed) => {
                    self.hosts.removals.insert(signed.get_unverified().host, signed.clone());
                }
                _ => {}
            }
        }
        let LeafContent::Write {
            credential,
            write,
            outcome: Outcome::Changed | Outcome::Unchanged,
            ..
        } = &leaf.content
        else {
            return;
        };
        // Its shard requires permits, even if the filter was never activated.
        if RecoveryReset::list_resets(*credential, &write.body).next().is_some() {
            (self.stage, self.has_reset) = (self.stage.max(FilterStage::Required), true);
        }
        if let WriteBody::RevokeCredential { shard, credential } = write.body {
            self.revocations.entry(credential).or_default().insert(shard);
        }
        let account = write.body.find_disabled_account().map(ObjectKey::for_account);
        self.marks.extend(account.as_ref().map(Fingerprint::for_account));
        for change in FilterChange::list_changes(&write.body) {
            match change {
                FilterChange::Raise(_) if leaf.format_version < FormatVersion::V3 => {}
                FilterChange::Raise(stage) => self.stage = self.stage.max(stage),
                FilterChange::Identify(_) | FilterChange::Announce(_) => {}
                FilterChange::Mark(marks) => self.marks.extend(marks),
                FilterChange::Permit(digest) => {
                    let account = ObjectKey { kind: ObjectKind::Account, digest };
                    self.marks.insert(Fingerprint::for_account(&account));
                }
            }
        }
    }

    /// A chained `manifest` proves format version 5, even if the logs are empty.
    pub(super) fn record_manifest(&mut self, manifest: &Manifest) {
        if manifest.is_chained {
            self.format_version = self.format_version.max(FormatVersion::V5);
        }
    }

    /// Returns the version of the restored cluster. A backup from before an activation keeps serving
    /// the clients of its time.
    pub(super) fn get_format_version(&self) -> FormatVersion {
        self.format_version.max(FormatVersion::OLDEST_ACTIVE)
    }

    /// Returns the hosts that any cell has enrolled or removed.
    pub(super) fn get_hosts(&self) -> &HostList {
        &self.hosts
    }

    /// Adds a revocation that no leaf may hold.
    pub(super) fn add_revocation(&mut self, credential: CredentialId) {
        self.revocations.entry(credential).or_default();
    }

    /// Keeps the revocations for an earlier backup, whose logs may lack them.
    pub(super) fn forget_revoking_shards(&mut self) {
        self.revocations.values_mut().for_each(|shards| *shards = ShardMask::EMPTY);
    }

    pub(super) fn list_revocations(&self) -> BTreeSet<CredentialId> {
        self.revocations.keys().copied().collect()
    }

    /// Returns the write that must precede `body` on `shard`, once that has this state.
    pub(super) fn build_permit(
        &self,
        body: &WriteBody,
        shard: ShardId,
        shard_count: u8,
    ) -> Option<WriteBody> {
        let account = body.find_disabled_account().filter(|_| self.stage > FilterStage::Absent)?;
        let permit = FilterChange::Permit(ObjectKey::for_account(account).digest);
        Some(FilterChange::build_write(shard, shard_count, &[permit]))
    }

    /// Lists the writes that give this state to `shard`.
    pub(super) fn list_writes(&self, shard: ShardId, shard_count: u8) -> Vec<WriteBody> {
        let missing = self.revocations.iter().filter(|(_, shards)| !shards.contains(shard));
        let mut writes = Vec::from_iter(
            missing.map(|(&credential, _)| WriteBody::RevokeCredential { shard, credential }),
        );
        let mut changes = Vec::new();
        if self.stage > FilterStage::Absent {
            // From version 4 on, this leaf only makes the filter incomplete, so no mark matters.
            let marks = self.marks.iter().filter(|_| self.format_version < FormatVersion::V4);
            let marks = Vec::from_iter(marks.copied());
            let marks = marks.chunks(CHANGE_FINGERPRINTS_MAX);
            // A shard with a reset accepts `Complete` only from an activation that began later.
            if self.has_reset {
                changes.push(FilterChange::Identify(ActivationId([0; 16])));
                changes.push(FilterChange::Raise(FilterStage::Required));
            }
            changes.push(FilterChange::Raise(self.stage));
            changes.extend(marks.map(|chunk| FilterChange::Mark(chunk.to_vec())));
        }
        let chunks = changes.chunks(WRITE_CHANGES_MAX);
        writes.extend(chunks.map(|it| FilterChange::build_write(shard, shard_count, it)));
        writes
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{Principal, RequestId, Write};
    use freshledger_wire::DiscardedHistory;

    use super::*;

    #[test]
    fn deletion_gets_a_permit_after_a_reset_in_a_cluster_without_the_filter() {
        let reset = RecoveryReset { id: [1; 16], discarded: DiscardedHistory::default() };
        let body = RecoveryReset::build_write(ShardId(0), 1, &[reset]);
        let write = Write {
            request_id: RequestId([0; 16]),
            base_size: 0,
            if_version: None,
            actor: None,
            body,
        };
        let deletion = WriteBody::DeleteAccount("user:bob".parse::<Principal>().unwrap());
        for (credential, expected) in [(CredentialId(1), false), (CredentialId::RECOVERY, true)] {
            let (write, outcome) = (write.clone(), Outcome::Unchanged);
            let content =
                LeafContent::Write { credential, write, outcome, previous_leaf_index: None };
            let mut state = CrossShardState::default();
            state.record_leaf(&Leaf {
                format_version: FormatVersion::V3,
                timestamp_ms: 0,
                content,
            });
            assert_eq!(state.build_permit(&deletion, ShardId(0), 1).is_some(), expected);
        }
    }

    #[test]
    fn every_shard_gets_the_mark_of_a_deletion_only_while_release_0_3_0_is_served() {
        let account: Principal = "user:bob".parse().unwrap();
        let mark = Fingerprint::for_account(&ObjectKey::for_account(&account));
        let raise = FilterChange::Raise(FilterStage::Complete);
        for (format_version, expected) in [
            (FormatVersion::V3, vec![raise.clone(), FilterChange::Mark(vec![mark])]),
            (FormatVersion::V4, vec![raise.clone()]),
        ] {
            let mut state = CrossShardState::default();
            let activation = FilterChange::build_write(ShardId(0), 2, std::slice::from_ref(&raise));
            for body in [activation, WriteBody::DeleteAccount(account.clone())] {
                let request_id = RequestId([0; 16]);
                let content = LeafContent::Write {
                    credential: CredentialId(1),
                    write: Write { request_id, base_size: 0, if_version: None, actor: None, body },
                    outcome: Outcome::Changed,
                    previous_leaf_index: None,
                };
                state.record_leaf(&Leaf { format_version, timestamp_ms: 0, content });
            }
            for shard in [ShardId(0), ShardId(1)] {
                let write = FilterChange::build_write(shard, 2, &expected);
                assert_eq!(state.list_writes(shard, 2), [write], "{format_version:?}");
            }
        }
    }
}
