//! Builds the data directories of a new generation: the backup's logs, and the leaves that the root
//! key appends to them.
//!
//! Each log gets the epochs of a [generation](freshledger_replica::generation), so it records the restore.
//!
//! The appended writes record the credential 4294967295, and all appended leaves repeat the
//! timestamp of the shard's last leaf.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use freshledger_client::{HostList, TrustedManifest};
use freshledger_protocol::{
    Cell, Command, DocumentChange, Head, IndexWrite, Principal, RequestId, SigningKey, Write,
    WriteBody,
};
use freshledger_replica::generation::Generation;
use freshledger_server::{NodeConfig, ShardBuildError, ShardBuilder, format_node};

use super::narrowings::{ParentCycle, build_narrowing, find_change};
use super::reverse_index::select_moves;
use super::store::LogPrefix;
use super::{VerifiedBackup, map_in_parallel};
use crate::ClusterError;
use crate::error::WithPath;
use crate::files::create_private_directory;
use crate::generation::list_roster_commands;

pub(super) struct RestoredData<'a> {
    pub(super) backup: &'a VerifiedBackup<'a>,
    /// The enrollments and removals that the cells begin with.
    pub(super) hosts: &'a HostList,
    /// It has no member of the backup's manifest.
    pub(super) manifest: &'a TrustedManifest,
    /// The backup's root key, except in a rehearsal.
    pub(super) root: SigningKey,
}

impl RestoredData<'_> {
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

    /// Brings the shard to the epoch of its cell, completes the operations that span shards, and
    /// appends the narrowings of the backup's cut.
    fn append_leaves(&self, builder: &mut ShardBuilder) -> Result<(), ShardBuildError> {
        let VerifiedBackup { shards, cross_shard, concurrent_moves, uncertain_parents, .. } =
            self.backup;
        let (head, manifest) = (builder.get_head(), self.manifest);
        let (shard, shard_count) = (head.shard, manifest.shard_count);
        // No cell has checked the clock of this machine, so it must not enter the log.
        let timestamp_ms = shards[shard.index()].last_timestamp_ms.unwrap_or_default();
        let (version, revocations) =
            (cross_shard.get_format_version(), &cross_shard.list_revocations());
        let generation = Generation {
            manifest: manifest.signed(),
            root: &self.root,
            format_version: version,
            revocations,
        };
        for command in generation.list_epoch_commands(&head, true) {
            builder.append_command(&command, version, timestamp_ms)?;
        }
        for command in list_roster_commands(manifest, self.hosts, shard, builder.get_roster()) {
            builder.append_command(&command, version, timestamp_ms)?;
        }
        let credential = generation.select_credential();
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
        writes.extend(self.backup.list_index_writes(shard, builder.read_index_state()?));
        if !concurrent_moves.is_empty() || !uncertain_parents.is_empty() {
            let cycle = ParentCycle::new(self.manifest.version);
            let moves = concurrent_moves
                .iter()
                .chain(uncertain_parents)
                .map(|it| cycle.build_move(it.document.clone(), it.is_restricted));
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
