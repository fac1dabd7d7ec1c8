//! Writes that are acknowledged while a proxy delays one read of a check.
//!
//! Each race runs once for every read that a check can make, so it does not depend on the order in
//! which the client reads. The checker decides whether the result is valid.

use anyhow::{Result, ensure};
use freshledger_client::{ClientOptions, ClientParts};
use freshledger_protocol::{ObjectStatus, Role};
use rand::RngExt;

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::probes::{GRANT, MEMBERSHIP, PUBLIC_GRANT, REVOCATION, USER_SLOT};
use super::proxy::ProxiedClient;
use crate::history::Call;
use crate::injection::Tampering;
use crate::model::Kind::{self, Account, Document, Group};
use crate::model::{Change, FIRST_GROUP_SLOT, ObjectId};
use crate::workload::RecordingClient;

pub(super) const GROUP_GRANT: Change = Change::Grant(FIRST_GROUP_SLOT, Role::Owner);
const GROUP_REVOCATION: Change = Change::Revoke(FIRST_GROUP_SLOT);
pub(super) const DELETION: Change = Change::SetStatus(ObjectStatus::Deleted);
/// The first or the second read of an object is delayed.
pub(super) const DELAYED_READ_COUNT: u8 = 2;
pub(super) const TENANT_SEARCH_COUNT_MAX: usize = 1_000;

/// Writes to the document, the user's account and the first group of one tenant.
pub(super) type Writes = &'static [(Kind, Change)];

/// The user's account is deleted, and only then would the user get access.
pub(super) fn delete_account_during_check(harness: &mut Harness) -> Result<()> {
    run_race(harness, &[], &[(Account, DELETION), (Document, PUBLIC_GRANT)])?;
    run_race(harness, &[(Document, GROUP_GRANT)], &[(Account, DELETION), (Group, MEMBERSHIP)])?;
    run_race(harness, &[(Group, MEMBERSHIP)], &[(Account, DELETION), (Document, GROUP_GRANT)])
}

/// A grant or a membership is revoked between the steps of a check that reads a group.
pub(super) fn revoke_during_check(harness: &mut Harness) -> Result<()> {
    run_race(harness, &[(Document, GRANT), (Document, GROUP_GRANT)], &[(Document, REVOCATION)])?;
    // The document's newest version never holds together with the membership.
    run_race(
        harness,
        &[(Group, MEMBERSHIP), (Document, GROUP_GRANT)],
        &[(Group, REVOCATION), (Document, PUBLIC_GRANT)],
    )?;
    run_race(
        harness,
        &[(Group, MEMBERSHIP), (Document, GROUP_GRANT)],
        &[(Document, GROUP_REVOCATION)],
    )?;
    run_race(
        harness,
        &[(Document, GROUP_GRANT)],
        &[(Document, GROUP_REVOCATION), (Group, MEMBERSHIP)],
    )
}

fn run_race(harness: &mut Harness, initial_writes: Writes, racing_writes: Writes) -> Result<()> {
    for delayed_kind in [Document, Account, Group] {
        for part_index in 0..DELAYED_READ_COUNT {
            let document = allocate_document_on_separate_shard(harness);
            apply_writes(harness, document, initial_writes)?;
            let shard = harness.compute_shard(document.to_sibling(delayed_kind, 0));
            run_delayed_check(
                harness,
                document,
                Tampering::DelayShard { shard, part_index },
                |harness| apply_writes(harness, document, racing_writes),
            )?;
        }
    }
    Ok(())
}

/// Checks `document` under `delay`, and calls `send_writes` before that delay ends.
pub(super) fn run_delayed_check(
    harness: &mut Harness,
    document: ObjectId,
    delay: Tampering,
    send_writes: impl FnOnce(&Harness) -> Result<()>,
) -> Result<()> {
    let node = harness.shuffle_members()[0];
    let ProxiedClient { proxy, client } = ProxiedClient::start(harness, node)?;
    // A client that already knows a head of each shard needs fewer steps.
    if harness.rng.random() {
        harness.execute_until_answered(&client, Call::FetchHeads)?;
    }
    let parts = ClientParts { heads: client.inner.trusted_heads(), ..proxy.client_parts.clone() };
    let options = ClientOptions { coordinator: Some(node), ..ClientOptions::default() };
    let client =
        RecordingClient::new(&harness.recorder, parts, options).with_timeout(PROGRESS_TIMEOUT);
    proxy.set_tampering(Some(delay));
    let check = harness.runtime.spawn(client.execute_only_call(Call::Check(document, USER_SLOT)));
    let result = wait_until("only the delayed read of the check is unanswered", || {
        Ok((check.is_finished() || proxy.has_only_delayed_requests()).then_some(()))
    });
    let result = result.and_then(|()| send_writes(harness));
    proxy.set_tampering(None);
    let reply = harness.runtime.block_on(check)?;
    ensure!(reply.is_answer(), "the check under {delay:?} was not answered: {reply:?}");
    result
}

pub(super) fn apply_writes(harness: &Harness, document: ObjectId, writes: Writes) -> Result<()> {
    writes.iter().try_for_each(|&(kind, change)| {
        let object = document.to_sibling(kind, 0);
        match kind {
            // An account's deletion cannot hold a tag.
            Account => harness.write_untagged_change(object, change),
            Document | Group => harness.write_change(None, object, change),
        }
    })
}

/// Returns a document that shares no shard with its account or groups, whose account shares none
/// with the first group. With fewer than three shards, it returns any document.
pub(super) fn allocate_document_on_separate_shard(harness: &mut Harness) -> ObjectId {
    for _ in 0..TENANT_SEARCH_COUNT_MAX {
        let document = harness.allocate_document();
        let [document_shard, account_shard, group_shard] = [Document, Account, Group]
            .map(|kind| harness.compute_shard(document.to_sibling(kind, 0)));
        let mut dependencies = document.iter_dependencies(USER_SLOT);
        if account_shard != group_shard
            && dependencies.all(|object| harness.compute_shard(object) != document_shard)
        {
            return document;
        }
    }
    harness.allocate_document()
}
