//! Records in the ledger which parts of the writes after a cursor have begun and finished.
//!
//! Interrupted writers stop at unknown indexes, so no reconciliation would have an expected result.
//! Each part is a grant on one marker document, whose role is the part's stage.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use freshledger_client::Client;
use freshledger_protocol::{Identifier, Principal, Role};

use super::missed_writes::MissedWrites;
use crate::plan::Part;

pub(super) const STARTED: Role = Role::Viewer;
pub(super) const FINISHED: Role = Role::Owner;

fn format_marker(writes: &MissedWrites) -> Result<Identifier> {
    Ok(Identifier::parse("id", format!("preparation-{}", writes.get_cursor_id()))?)
}

pub(super) async fn record_stage(
    client: &Client,
    writes: &MissedWrites,
    Part { index, count }: Part,
    stage: Role,
) -> Result<()> {
    let name = Identifier::parse("id", format!("{index}-{count}-{}", writes.count_writes()))?;
    client.grant(&format_marker(writes)?, &Principal::User(name), stage).await?;
    Ok(())
}

/// Returns the part's index, the number of parts and the number of writes.
fn parse_part(principal: &Principal) -> Option<[u64; 3]> {
    let Principal::User(name) = principal else { return None };
    Vec::from_iter(name.as_str().split('-').flat_map(str::parse)).try_into().ok()
}

/// Fails unless all parts of exactly one preparation have finished.
pub(super) async fn ensure_finished(client: &Client, writes: &MissedWrites) -> Result<()> {
    let (grants, mut sizes) =
        (client.list_acl(&format_marker(writes)?).await?.entries, HashSet::new());
    for grant in &grants {
        let [index, count, write_count] =
            parse_part(&grant.principal).context("the preparation's marker is invalid")?;
        ensure!(
            grant.role == Some(FINISHED),
            "`--prepare --part {index}/{count}` has not finished"
        );
        sizes.insert((count, write_count));
    }
    ensure!(sizes.len() <= 1, "--cursor has preparations of different sizes; save a new cursor");
    let (count, write_count) =
        sizes.into_iter().next().context("--prepare has not run with this --cursor")?;
    ensure!(
        grants.len() as u64 == count,
        "{} of {count} parts of --prepare have run",
        grants.len()
    );
    if write_count != writes.count_writes() {
        eprintln!("  --prepare sent {write_count} writes; expected {}", writes.count_writes());
    }
    Ok(())
}
