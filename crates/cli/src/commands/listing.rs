//! The output of `acl` and `group list`, in bounded memory.

use freshledger_client::{Client, ListedEntry, Listing, TargetStatus};
use freshledger_protocol::Role;

use crate::client_arguments::ClientArguments;
use crate::output::{Report, format_table, format_value};
use crate::output_spool::OutputSpool;
use crate::quoting::quote_id;
use crate::unknown_target::ReadTarget;

/// Prints nothing until every entry is verified and the trusted heads are stored.
pub(super) fn run_listing(
    client: &ClientArguments,
    target: ReadTarget,
    is_json: bool,
) -> anyhow::Result<Report> {
    let mut spool = OutputSpool::new();
    let (listing, entry_count) = client
        .run_operation(async |client| spool_entries(client, target, is_json, &mut spool).await)?;
    let Listing { status, version, shard, .. } = listing;
    let parent = match (&listing.parent, listing.no_inherit) {
        (Some(parent), true) => format!(", parent: {} (no-inherit)", quote_id(parent)),
        (Some(parent), false) => format!(", parent: {}", quote_id(parent)),
        (None, true) => ", no parent (no-inherit)".to_owned(),
        (None, false) => String::new(),
    };
    let blocks = listing.blocked.iter().map(|account| format!("\nblocked: {}", quote_id(account)));
    let blocks = String::from_iter(blocks);
    let summary = format!(
        "{} (shard {shard}, version {}), entries: {entry_count}{parent}{blocks}",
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
    spool.print_parts(&prefix, suffix)?;
    Ok(Report::empty())
}

/// Returns the listing without entries, and their number.
async fn spool_entries(
    client: &Client,
    target: ReadTarget<'_>,
    is_json: bool,
    spool: &mut OutputSpool,
) -> anyhow::Result<(Listing, usize)> {
    let (mut stream, mut entry_count) = (client.stream_listing(target.to_object()).await?, 0);
    while let Some(entries) = stream.read_entries().await? {
        let text = if is_json {
            ListedEntry::format_json(&entries, entry_count == 0)
        } else {
            let mut rows = entries.iter().map(format_row);
            format_table(&rows.next().unwrap_or_default(), rows) + "\n"
        };
        spool.append_part(&text)?;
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
