//! The output of `acl` and `group list`, in bounded memory.

use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

use anyhow::Context;
use freshledger_client::{Client, ListedEntry, Listing, TargetStatus};
use freshledger_protocol::Role;
use tempfile::SpooledTempFile;

use crate::client_arguments::ClientArguments;
use crate::output::{Report, SPOOL_MEMORY_BYTES_MAX, format_table, format_value, print_text};
use crate::quoting::quote_id;
use crate::unknown_target::ReadTarget;

const SPOOL_ERROR: &str = "cannot use a temporary file under TMPDIR";

/// Prints nothing until every entry is verified and the trusted heads are stored.
pub(super) fn run_listing(
    client: &ClientArguments,
    target: ReadTarget,
    is_json: bool,
) -> anyhow::Result<Report> {
    let mut spool = BufWriter::new(SpooledTempFile::new(SPOOL_MEMORY_BYTES_MAX));
    let (listing, entry_count) = client
        .run_operation(async |client| spool_entries(client, target, is_json, &mut spool).await)?;
    let Listing { status, version, shard, .. } = listing;
    let parent = listing
        .parent
        .as_ref()
        .map(|parent| format!(", parent: {}", quote_id(parent)))
        .unwrap_or_default();
    let summary = format!(
        "{} (shard {shard}, version {}), entries: {entry_count}{parent}",
        format_value(status),
        format_value(version)
    );
    if entry_count == 0 {
        return Ok(Report::new(summary, listing).with_read_target(target, version));
    }
    let (prefix, suffix) = if is_json {
        (listing.format_json_prefix(TargetStatus::Known), "]}\n")
    } else {
        (summary + "\n", "")
    };
    let mut spool = spool.into_inner().map_err(|error| error.into_error()).context(SPOOL_ERROR)?;
    spool.rewind().context(SPOOL_ERROR)?;
    print_text(&prefix)?;
    for part in BufReader::new(spool).split(0) {
        if !print_text(&String::from_utf8(part.context(SPOOL_ERROR)?)?)? {
            break;
        }
    }
    print_text(suffix)?;
    Ok(Report::empty())
}

/// Writes each batch of entries with a zero byte after it, which no id holds. Returns the listing
/// without entries, and their number.
async fn spool_entries(
    client: &Client,
    target: ReadTarget<'_>,
    is_json: bool,
    spool: &mut impl Write,
) -> anyhow::Result<(Listing, usize)> {
    let (mut stream, mut entry_count) = (client.stream_listing(target.to_object()).await?, 0);
    while let Some(entries) = stream.read_entries().await? {
        let text = if is_json {
            ListedEntry::format_json(&entries, entry_count == 0)
        } else {
            let mut rows = entries.iter().map(format_row);
            format_table(&rows.next().unwrap_or_default(), rows) + "\n"
        };
        write!(spool, "{text}\0").context(SPOOL_ERROR)?;
        entry_count += entries.len();
    }
    Ok((stream.summary().clone(), entry_count))
}

fn format_row(entry: &ListedEntry) -> String {
    let notes = [
        entry.is_deleted.then(|| "account deleted".to_owned()),
        entry.is_suspended.then(|| "account suspended".to_owned()),
        entry.expires_at.map(|time| format!("until {time}")),
    ];
    let note = Vec::from_iter(notes.into_iter().flatten()).join(", ");
    let role = entry.role.map_or("member", Role::as_str);
    format!("{}\t{role}\t{note}", quote_id(&entry.principal))
}
