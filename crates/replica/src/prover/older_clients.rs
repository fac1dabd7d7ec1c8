//! Tells a client of wire version 1 or 2 to upgrade, in place of an answer that it could not use.
//!
//! Such a client rejects a newer record as malformed, so that refusal only explains the failure. But
//! one of wire version 1 reads an account once, in parallel with the document, and could combine a grant
//! with a status from before a deletion or a suspension. Only the refusal prevents that.
//!
//! Its check is right if the account was active when each grant and membership was read. A complete
//! [account filter](freshledger_protocol::account_filter) without a mark shows that, and so does the
//! account's header in its own shard. That holds for its check of a membership too. A read does not tell a link from an account, so both are treated alike.

use freshledger_merkle::state::{Key, PageAccess, PageError, Query, StateTree};
use freshledger_protocol::account_filter::{Fingerprint, SuspensionNotice};
use freshledger_protocol::wire::{Refusal, ShardAnswer, ShardRequest, WIRE_VERSION_MIN};
use freshledger_protocol::{
    Entry, EntryPosition, FormatVersion, Header, Leaf, LeafContent, ObjectKey, ObjectStatus, Read,
    decode,
};

use super::hints::{has_complete_filter, is_marked};
use crate::state_machine::lacks_permit;

/// Returns the refusal that a client of `wire_version` gets instead of `answer`, which was built from `state`.
pub fn find_upgrade_refusal(
    wire_version: u16,
    request: &ShardRequest,
    answer: &ShardAnswer,
    state: &StateTree,
    access: PageAccess,
) -> Result<Option<Refusal>, PageError> {
    let writes = request.writes.iter().zip(&answer.write_leaf_indexes);
    for (write, _) in writes.filter(|(_, index)| index.is_none()) {
        if lacks_permit(&write.body, |key| state.get_with_access(key, access))? {
            let reason = "the account was not deleted, because the cluster's account filter is active; \
                upgrade the client to the nodes' release, and repeat the deletion";
            return Ok(Some(Refusal::Invalid(reason.to_owned())));
        }
    }
    for read in request.reads.iter().filter(|_| wire_version == WIRE_VERSION_MIN) {
        if let Some(reason) = find_account_hazard(read, &request.reads, state, access)? {
            return Ok(Some(Refusal::Invalid(reason.to_owned())));
        }
    }
    let is_unreadable = answer.leaves.iter().any(|(_, leaf)| is_newer_leaf(leaf))
        || has_newer_record(&request.reads, state, access)?;
    let reason = "the answer holds a parent, an expiry, a suspension or an actor; \
        upgrade the client to the nodes' release";
    Ok(is_unreadable.then(|| Refusal::Invalid(reason.to_owned())))
}

/// Returns why a client of wire version 1 could misread the answer to `read`, one of
/// `request_reads`, if it could.
fn find_account_hazard(
    read: &Read,
    request_reads: &[Read],
    state: &StateTree,
    access: PageAccess,
) -> Result<Option<&'static str>, PageError> {
    let (Read::Access { position, .. } | Read::Entry { position, .. }) = read else {
        return Ok(None);
    };
    if *position <= EntryPosition::LAST_INDIRECT {
        return Ok(None);
    }
    let account = ObjectKey::for_principal_digest(&position.digest);
    let notice_key = SuspensionNotice::for_account(&account).to_key();
    Ok(if state.get_with_access(&notice_key, access)?.is_some() {
        Some("the account is or was suspended; upgrade the client to the nodes' release")
    } else if is_marked(Fingerprint::for_account(&account), state, access)? {
        Some("the account may be deleted; upgrade the client to the nodes' release")
    } else if !has_complete_filter(state, access)?
        && !is_active_in_shard(account, request_reads, state, access)?
    {
        Some(
            "a check of this client could miss an account's deletion; \
            upgrade the client to the nodes' release, or run `cluster activate-filter`",
        )
    } else {
        None
    })
}

/// Returns whether `account` is active in `state`. A read of its header among `reads` shows that it
/// belongs to this shard.
fn is_active_in_shard(
    account: ObjectKey,
    reads: &[Read],
    state: &StateTree,
    access: PageAccess,
) -> Result<bool, PageError> {
    if !reads.contains(&Read::Header { object: account }) {
        return Ok(false);
    }
    let header = state.get_with_access(&account.to_header_key(), access)?;
    Ok(header
        .is_none_or(|it| decode::<Header>(&it).is_ok_and(|it| it.status == ObjectStatus::Active)))
}

fn is_newer_leaf(bytes: &[u8]) -> bool {
    let Ok(Leaf { content: LeafContent::Write { write, .. }, .. }) = decode(bytes) else {
        return false;
    };
    write.required_version() >= FormatVersion::V3
}

fn has_newer_record(
    reads: &[Read],
    state: &StateTree,
    access: PageAccess,
) -> Result<bool, PageError> {
    let (mut queries, mut is_found) = (Vec::new(), false);
    for read in reads {
        let header_key = read.object().to_header_key();
        let mut visit_record = |key: &Key, value: &[u8]| {
            is_found |= match *key == header_key {
                true => decode::<Header>(value).is_ok_and(|it| it.needs_version_3()),
                false => decode::<Entry>(value).is_ok_and(|entry| entry.expires_at.is_some()),
            };
        };
        read.append_queries(&mut queries);
        for Query { first, last, limit } in queries.drain(..) {
            state.visit_range(&first, &last, limit as usize, access, &mut visit_record)?;
        }
    }
    Ok(is_found)
}
