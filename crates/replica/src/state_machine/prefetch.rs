//! Overlaps the CPU cache misses and the disk reads of consecutive writes. It changes no result.

use std::sync::LazyLock;

use freshledger_merkle::state::Key;
use freshledger_protocol::{Command, EntryPosition, ObjectKey, decode};

use super::plan::WriteKeys;
use super::{Batch, StateMachine};
use crate::{CommittedEntry, EntryData};

/// The commands that are prefetched together. Their pages must fit in a core's own caches.
pub(super) const PREFETCH_COUNT: usize = 16;

/// A command with the keys that it changes.
pub(super) struct KeyedCommand {
    pub(super) keys: WriteKeys,
    pub(super) command: Command,
}

/// Lists the keys of the header and of the first entry. Further entries are usually next to them.
fn list_first_keys(WriteKeys { object, positions }: &WriteKeys) -> impl Iterator<Item = Key> {
    [&EntryPosition::HEADER].into_iter().chain(positions.first()).map(|it| object.to_entry_key(it))
}

impl From<Command> for KeyedCommand {
    fn from(command: Command) -> Self {
        static MEMBERSHIP: LazyLock<ObjectKey> = LazyLock::new(ObjectKey::for_membership);
        let keys = match &command {
            Command::Write(_, write) => WriteKeys::new(&write.body),
            _ => WriteKeys { object: *MEMBERSHIP, positions: Default::default() },
        };
        Self { keys, command }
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
            self.version
                .state
                .read_ahead_pages(commands.iter().flat_map(|it| list_first_keys(&it.keys)));
        }
    }

    pub(super) fn prefetch_commands(&mut self, batch: &Batch, commands: &[KeyedCommand]) {
        let writes = commands.iter().filter_map(|keyed| match &keyed.command {
            Command::Write(_, write) => Some((&write.request_id, &keyed.keys)),
            _ => None,
        });
        writes.clone().for_each(|(id, keys)| self.window.prefetch_buckets(id, keys));
        let keys = writes.clone().flat_map(|(_, keys)| list_first_keys(keys));
        self.has_missed_page |= !batch.editor.prefetch_keys(keys);
        writes.for_each(|(id, _)| self.window.prefetch_request(id));
    }
}
