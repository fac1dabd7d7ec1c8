//! Builds the data directories of a new generation: the backup's logs, and the leaves that the root
//! key appends to them.
//!
//! The new manifest replaces all five members of each cell. The restore appends the five epochs'
//! leaves to each log, and the root key signs their activations instead of the old members. So the
//! log records the restore, and every signer of an older head is retired, which makes that head
//! unusable for fencing.
//!
//! The appended writes record the credential 4294967295, and all appended leaves repeat the
//! timestamp of the shard's last leaf.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use freshledger_client::{HostList, TrustedManifest};
use freshledger_protocol::{
    Cell, Command, DocumentChange, EpochStatement, Head, IndexWrite, MembershipCommand, Principal,
    RequestId, SigningKey, Write, WriteBody,
};
use freshledger_server::{NodeConfig, ShardBuildError, ShardBuilder, format_node};
use freshledger_wire::MembershipChange;

use super::narrowings::{ParentCycle, build_narrowing, find_change};
use super::reverse_index::select_moves;
use super::store::LogPrefix;
use super::{VerifiedBackup, map_in_parallel};
use crate::ClusterError;
use crate::cell_changes::list_missing_records;
use crate::error::WithPath;
use crate::files::create_private_directory;

pub(super) struct Generation<'a> {
    pub(super) backup: &'a VerifiedBackup<'a>,
    /// The enrollments and removals that the cells begin with.
    pub(super) hosts: &'a HostList,
    /// It has no member of the backup's manifest.
    pub(super) manifest: &'a TrustedManifest,
    /// The backup's root key, except in a rehearsal.
    pub(super) root: SigningKey,
}

impl Generation<'_> {
    /// Fills the empty data directories of `members`, which are those of `cell`.
    pub(super) fn build_cell(
        &self,
        cell: &Cell,
        members: &[NodeConfig],
    ) -> Result<(), ClusterError> {
        members.iter().try_for_each(|member| create_private_directory(&member.data_directory))?;
        let source = &members[0].data_directory;
        let heads = self.backup.heads.heads().iter();
        let heads = Vec::from_iter(heads.filter(|head| cell.shards.contains(head.shard)));
        map_in_parallel(&heads, |head| self.build_shard(head, source))?;
        map_in_parallel(&members[1..], |member| {
            copy_directory(source, &member.data_directory).with_path(&member.data_directory)
        })?;
        // A node with a new key has acknowledged nothing, which is what the format asserts.
        let version = self.backup.cross_shard.get_format_version();
        Ok(members.iter().try_for_each(|member| format_node(member, version))?)
    }

    fn build_shard(&self, head: &Head, directory: &Path) -> Result<(), ClusterError> {
        let VerifiedBackup { store, heads, shards, .. } = self.backup;
        let (root_key, runtime) = (self.root.public_key(), store.runtime.handle().clone());
        let mut builder =
            ShardBuilder::create(directory, root_key, self.manifest, head.shard, runtime)
                .with_path(directory)?;
        builder.set_root_key(*heads.manifest().root_key());
        builder.defer_index();
        for end in &shards[head.shard.index()].chunk_ends {
            match builder.replay_leaves(&store.load_chunk(*end)?.leaves) {
                Err(ShardBuildError::Replay(error)) => Err(store.build_chunk_error(*end, error)),
                result => result.with_path(directory),
            }?;
        }
        builder.complete_index().with_path(directory)?;
        if builder.get_head() != *head {
            let reason = "the replay does not give the certified head";
            return Err(store.build_chunk_error(LogPrefix::from_head(head), reason));
        }
        builder.set_root_key(root_key);
        self.append_leaves(&mut builder).with_path(directory)?;
        builder.save_checkpoint().with_path(directory)
    }

    /// Lists what an ordering shard lacks to serve the hosts besides its members, and to refuse the old ones.
    fn list_roster_commands(&self, builder: &ShardBuilder) -> Vec<MembershipCommand> {
        let (manifest, roster) = (self.manifest, builder.get_roster());
        let shard = builder.get_head().shard;
        let cell_index = manifest.cells.iter().position(|it| it.get_ordering_shard() == shard);
        let has_other_hosts = !roster.enrollments.is_empty()
            || self.hosts.list_hosts().any(|host| manifest.find_node_cell(host.host).is_none());
        let Some(cell_index) = cell_index.filter(|_| manifest.is_chained && has_other_hosts) else {
            return Vec::new();
        };
        let records = list_missing_records(manifest, self.hosts, cell_index, &[roster]).into_iter();
        let records = records.filter_map(|change| match change {
            MembershipChange::Enroll(signed) => Some(MembershipCommand::Enroll(signed)),
            MembershipChange::Remove(signed) => Some(MembershipCommand::Remove(signed)),
            _ => None,
        });
        [MembershipCommand::Members(manifest.signed().clone())].into_iter().chain(records).collect()
    }

    /// Brings the shard to the epoch of its cell, completes the operations that span shards, and
    /// appends the narrowings of the backup's cut.
    fn append_leaves(&self, builder: &mut ShardBuilder) -> Result<(), ShardBuildError> {
        let VerifiedBackup { shards, cross_shard, concurrent_moves, uncertain_parents, .. } =
            self.backup;
        let Head { shard, mut epoch, .. } = builder.get_head();
        // No cell has checked the clock of this machine, so it must not enter the log.
        let timestamp_ms = shards[shard.index()].last_timestamp_ms.unwrap_or_default();
        let (cluster_id, version) = (self.manifest.cluster_id, cross_shard.get_format_version());
        while let Some(next_epoch) = self.manifest.find_next_epoch(shard, epoch) {
            epoch = next_epoch;
            let signature = self.root.sign(&EpochStatement { cluster_id, shard, epoch });
            let signatures = vec![(EpochStatement::ROOT_SIGNER, signature)];
            builder.append_command(
                &Command::Epoch(self.manifest.signed().clone()),
                version,
                timestamp_ms,
            )?;
            builder.append_command(
                &Command::Activation(epoch, signatures),
                version,
                timestamp_ms,
            )?;
        }
        for command in self.list_roster_commands(builder) {
            builder.append_command(&command.into(), version, timestamp_ms)?;
        }
        let (credential, shard_count) =
            (cross_shard.choose_credential(), self.manifest.shard_count);
        let append_body = |builder: &mut ShardBuilder, body| {
            let (request_id, base_size) = (RequestId(rand::random()), builder.get_head().size);
            let write = Write { request_id, base_size, if_version: None, actor: None, body };
            builder.append_command(&Command::Write(credential, write), version, timestamp_ms)
        };
        let append_write = |builder: &mut ShardBuilder, body: WriteBody| {
            // These records would reject a move or a deletion. No mover of an earlier generation remains.
            if let WriteBody::Document { document, .. } = &body {
                while let documents @ [_, ..] = &builder.list_departures(document)?[..] {
                    let (ancestor, documents) = (document.clone(), documents.to_vec());
                    append_body(
                        builder,
                        IndexWrite::PruneDepartures { ancestor, documents }.into(),
                    )?;
                }
            }
            append_body(builder, body)
        };
        let mut writes = cross_shard.list_writes(shard, shard_count);
        writes.extend(self.backup.list_index_writes(shard));
        if !concurrent_moves.is_empty() || !uncertain_parents.is_empty() {
            let cycle = ParentCycle::new(self.manifest.version);
            let moves = concurrent_moves
                .iter()
                .chain(uncertain_parents)
                .map(|it| cycle.build_move(it.document.clone()));
            let moves = cycle.list_writes().into_iter().chain(moves).collect();
            writes.extend(select_moves(moves, shard, shard_count, version));
        }
        writes.into_iter().try_for_each(|body| append_write(builder, body))?;
        for body in shards[shard.index()].cut.leaves.iter().filter_map(find_change) {
            let object = body.compute_object_key();
            let read_access = |principal: &Principal| builder.read_access(&object, principal);
            if let Some(narrowing) = build_narrowing(body, read_access)? {
                let permit = cross_shard.build_permit(&narrowing, shard, shard_count);
                permit
                    .into_iter()
                    .chain([narrowing])
                    .try_for_each(|it| append_write(builder, it))?;
            }
        }
        // These are among the concurrent moves, so they stay denied.
        for untrashed in &shards[shard.index()].untrashed_documents {
            let (document, changes) = (untrashed.document.clone(), vec![DocumentChange::Untrash]);
            append_write(builder, WriteBody::Document { document, changes })?;
        }
        Ok(())
    }
}

/// Durably copies the contents of `source` into the existing `destination`.
fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            fs::create_dir(&path)?;
            copy_directory(&entry.path(), &path)?;
        } else {
            fs::copy(entry.path(), &path)?;
            File::open(&path)?.sync_all()?;
        }
    }
    File::open(destination)?.sync_all()
}
