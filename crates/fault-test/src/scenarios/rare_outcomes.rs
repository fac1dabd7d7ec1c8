//! Provokes outcomes that the random workload produces only by chance, so that the checker sees them.

use std::thread::sleep;

use anyhow::Result;
use freshledger_protocol::limits::CLOCK_ERROR_MAX;
use freshledger_protocol::{NodeId, Role};

use super::check_races::{GROUP_GRANT, allocate_document_on_separate_shard, apply_writes};
use super::harness::{Harness, wait_until};
use super::probes::{GRANT, MEMBERSHIP, USER_SLOT};
use crate::history::{Call, ReadValue, Reply};
use crate::model::Kind::{Document, Group};
use crate::model::{ANYONE_SLOT, Change, LINK_SLOT, WriteCall};

/// Narrows a document, but not the key of [`GRANT`].
const UNRELATED_REVOCATION: Change = Change::Revoke(ANYONE_SLOT);

/// Returns once a grant through `coordinator` was applied by its send time, despite a stale base.
pub(super) fn provoke_send_time_write(harness: &mut Harness, coordinator: NodeId) -> Result<()> {
    wait_until(&format!("a grant through node {coordinator} is applied by its send time"), || {
        let document = harness.allocate_document();
        let build_call = |change| Call::Write(WriteCall::new(document, change));
        // The receipt gives `client` a base and a time sample.
        let client = harness.create_client(Some(coordinator));
        harness.execute_until_answered(&client, build_call(UNRELATED_REVOCATION))?;
        let old_request_count = client.inner.statistics().request_count;
        harness.write_change(Some(coordinator), document, UNRELATED_REVOCATION)?;
        // A narrowing precedes a send time only if it is older by `CLOCK_ERROR_MAX`.
        sleep(2 * CLOCK_ERROR_MAX);
        let reply = harness.runtime.block_on(client.execute_call(build_call(GRANT)));
        // A newer base or a reissue takes a second request.
        let request_count = client.inner.statistics().request_count - old_request_count;
        let is_applied = matches!(reply, Reply::Written { is_changed: true, .. });
        Ok((is_applied && request_count == 1).then_some(()))
    })
}

/// Returns once a restore through `coordinator` has allowed a group's member without a version.
///
/// That needs a group and a document on different shards, so it does nothing with one shard.
pub(super) fn provoke_unversioned_allow(harness: &mut Harness, coordinator: NodeId) -> Result<()> {
    if harness.options.shards == 1 {
        return Ok(());
    }
    wait_until(&format!("a restore through node {coordinator} allows without a version"), || {
        let document = allocate_document_on_separate_shard(harness);
        apply_writes(harness, document, &[(Document, GROUP_GRANT), (Group, MEMBERSHIP)])?;
        // The heads of `client` cover the grant and the membership, but not the document's version.
        let client = harness.create_client(Some(coordinator));
        harness.execute_until_answered(&client, Call::FetchHeads)?;
        harness.write_change(
            Some(coordinator),
            document,
            Change::Grant(LINK_SLOT, Role::Viewer),
        )?;
        let replies = harness.runtime.block_on(client.execute_restore(&[(document, USER_SLOT)]));
        Ok(matches!(replies[0], Reply::Read { value: ReadValue::UnversionedAllow(_), .. })
            .then_some(()))
    })
}
