//! Finds the [unapplied narrowings](crate::exposure) among the skipped and rejected rows.

use freshledger_client::ProvenRead;
use freshledger_protocol::{Access, EntryPosition, ObjectStatus, Read};

use super::{ShardClient, ShardImport};
use crate::ImportError;
use crate::reads::read_all;
use crate::record::{Record, Value};

impl<C: ShardClient> ShardImport<C> {
    /// Compares `unapplied_rows` with the ledger, and empties it.
    pub(super) async fn record_unapplied_narrowings(&mut self) -> Result<(), ImportError> {
        let rows = std::mem::take(&mut self.unapplied_rows);
        let reads = Vec::from_iter(rows.iter().map(build_read));
        let results = read_all(&self.client.get_reader(), &reads).await?;
        let narrowings = rows.into_iter().zip(results).filter(|(row, it)| is_narrowing(row, it));
        self.context.unapplied_keys.lock().extend(narrowings.map(|(row, _)| row.key));
        Ok(())
    }
}

fn build_read(row: &Record) -> Read {
    let object = row.key.decode_fields().0.compute_key();
    match row.value {
        Some(Value::Entry(..)) => {
            Read::Entry { object, position: EntryPosition::for_principal(&row.decode_principal()) }
        }
        Some(Value::Blocked) => {
            Read::Block { object, position: EntryPosition::for_block(&row.decode_principal()) }
        }
        _ => Read::Header { object },
    }
}

/// Returns whether the ledger's value in `read` gives more than that of `row`.
fn is_narrowing(row: &Record, read: &ProvenRead) -> bool {
    match row.value {
        _ if read.status() == ObjectStatus::Deleted => false,
        Some(Value::Entry(role, expires_at)) => read.entries().first().is_some_and(|entry| {
            Access { role: entry.role, expires_at: entry.expires_at }
                .exceeds(Access { role, expires_at })
        }),
        Some(Value::Blocked) => !read.block().is_some_and(|it| it.is_blocked),
        Some(Value::Disabled) => read.status() == ObjectStatus::Active,
        Some(Value::Deleted) => true,
        _ => false,
    }
}
