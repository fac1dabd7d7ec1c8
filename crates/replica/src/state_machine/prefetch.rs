//! Overlaps the CPU cache misses and the disk reads of consecutive writes. It changes no result.

use freshledger_merkle::state::Key;
use freshledger_protocol::{Command, ObjectKey, decode};

use super::grant_index::list_index_keys;
use super::{Batch, StateMachine};
use crate::{CommittedEntry, EntryData};

/// The commands that are prefetched together. Their pages must fit in a core's own caches.
pub(super) const PREFETCH_COUNT: usize = 16;
/// The pages of the grant index that are prefetched for one write.
const PREFETCHED_INDEX_KEYS_MAX: usize = 4;

/// A command with the key of the object that it changes, which is hashed only once.
pub(super) struct KeyedCommand {
    pub(super) object: ObjectKey,
    pub(super) command: Command,
}

impl KeyedCommand {
    /// Lists a key on each page that the command is likely to change.
    fn list_keys(&self) -> impl Iterator<Item = Key> {
        let body =
            if let Command::Write(_, write) = &self.command { Some(&write.body) } else { None };
        let index_keys = body.into_iter().flat_map(list_index_keys).take(PREFETCHED_INDEX_KEYS_MAX);
        [self.object.to_header_key()].into_iter().chain(index_keys)
    }
}

impl From<Command> for KeyedCommand {
    fn from(command: Command) -> Self {
        let object = match &command {
            Command::Write(_, write) => write.body.compute_object_key(),
            _ => ObjectKey::for_membership(),
        };
        Self { object, command }
    }
}

/// Decodes `commands`, and skips malformed ones.
pub(super) fn decode_commands(commands: &[&[u8]]) -> impl Iterator<Item = KeyedCommand> {
    commands.iter().filter_map(|bytes| decode::<Command>(bytes).ok()).map(KeyedCommand::from)
}

impl StateMachine {
    /// Starts the disk reads of the pages that `entries` will change, without waiting for them.
    /// That decodes them an extra time, so it is skipped if every page since the last call was
    /// resident.
    pub fn read_ahead_pages(&mut self, entries: &[CommittedEntry]) {
        if !std::mem::take(&mut self.has_missed_page) {
            return;
        }
        for (_, commands) in entries.iter().filter_map(|it| EntryData::split_commands(&it.data)) {
            let commands = Vec::from_iter(decode_commands(&commands));
            self.version.state.read_ahead_pages(commands.iter().flat_map(KeyedCommand::list_keys));
        }
    }

    pub(super) fn prefetch_commands(&mut self, batch: &Batch, commands: &[KeyedCommand]) {
        let keys = commands.iter().flat_map(KeyedCommand::list_keys);
        self.has_missed_page |= !batch.editor.prefetch_keys(keys);
        for KeyedCommand { command, .. } in commands {
            if let Command::Write(_, write) = command {
                // The table has no prefetch, but the CPU overlaps consecutive lookups.
                std::hint::black_box(self.window.find_request(&write.request_id));
            }
        }
    }
}
