//! Writes whose conditions change during or after their call. The checker judges each outcome.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use freshledger_protocol::{NodeId, Role};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::probes::{PUBLIC_GRANT, REVOCATION, USER_SLOT};
use super::proxy::{ProxiedClient, deliver_write, hold_write};
use crate::history::{Call, Reply};
use crate::injection::Tampering;
use crate::model::{Change, LINK_SLOT, ObjectId, WriteCall};
use crate::workload::CANCELLATION_DELAY_MAX;

/// Below the silence after which a client closes its connection.
const SLOW_ATTEMPT_DURATION: Duration = Duration::from_millis(800);

/// A call through a proxy that delays one of its requests.
struct DelayedCall {
    proxied: ProxiedClient,
    task: JoinHandle<Reply>,
    /// Cancels the call when it is dropped.
    cancellation: oneshot::Sender<()>,
}

/// Returns a client of `node` that has a connection and a recent base for `document`.
fn connect_client(harness: &Harness, node: NodeId, document: ObjectId) -> Result<ProxiedClient> {
    let proxied = ProxiedClient::start(harness, node)?;
    harness.fetch_size(&proxied.client, document)?;
    Ok(proxied)
}

impl DelayedCall {
    /// Starts `call`, whose first `part_index` requests pass.
    fn start(harness: &Harness, proxied: ProxiedClient, call: Call, part_index: u8) -> Self {
        let shard = harness.compute_shard(call.get_object().expect("call has an object"));
        proxied.proxy.set_tampering(Some(Tampering::DelayShard { shard, part_index }));
        let (cancellation, canceled) = oneshot::channel();
        let client = proxied.client.with_timeout(PROGRESS_TIMEOUT);
        let task = async move { client.execute_until_canceled(call, canceled).await };
        Self { task: harness.runtime.spawn(task), proxied, cancellation }
    }

    /// Returns `false` if the call ended with fewer requests.
    fn wait_until_delayed(&self) -> Result<bool> {
        wait_until("the proxy delays a request, or the call ends", || {
            let is_delayed = self.proxied.proxy.get_tampered_count() > 0;
            Ok((is_delayed || self.task.is_finished()).then_some(is_delayed))
        })
    }

    /// Delivers the delayed request, and returns the call's reply.
    fn finish_call(self, harness: &Harness) -> Result<Reply> {
        self.proxied.proxy.set_tampering(None);
        Ok(harness.runtime.block_on(self.task)?)
    }
}

/// A link is revoked between the read and the write of a role change by its hash.
pub(super) fn revoke_link_during_role_change(harness: &mut Harness) -> Result<()> {
    for role in [Role::Viewer, Role::Editor] {
        let (document, node) = (harness.allocate_document(), harness.shuffle_members()[0]);
        harness.write_change(None, document, Change::Grant(LINK_SLOT, Role::Commenter))?;
        let call = Call::Write(WriteCall::for_listed_link(document, role));
        let call = DelayedCall::start(harness, connect_client(harness, node, document)?, call, 1);
        call.wait_until_delayed()?;
        harness.write_change(None, document, Change::Revoke(LINK_SLOT))?;
        let reply = call.finish_call(harness)?;
        harness.log_action(&format!("the role change gave {reply:?}"))?;
    }
    Ok(())
}

/// A grant's first attempt is slow and is rejected. Its call is canceled while a proxy delays the
/// reissue, which arrives after a narrowing that began just after the documented bound.
pub(super) fn cancel_reissued_grant(harness: &mut Harness) -> Result<()> {
    let (document, nodes) = (harness.create_granted_document()?, harness.shuffle_members());
    let proxied = connect_client(harness, nodes[0], document)?;
    harness.write_change(None, document, Change::Revoke(USER_SLOT + 1))?;
    harness.pause_nodes(&nodes[..1])?;
    let grant = Call::Write(WriteCall::new(document, PUBLIC_GRANT));
    let call = DelayedCall::start(harness, proxied, grant, 1);
    sleep(SLOW_ATTEMPT_DURATION);
    harness.resume_nodes(&nodes[..1])?;
    call.wait_until_delayed()?;
    let DelayedCall { proxied, task, cancellation } = call;
    drop(cancellation);
    let reply = harness.runtime.block_on(task)?;
    sleep(CANCELLATION_DELAY_MAX);
    harness.write_change(None, document, REVOCATION)?;
    proxied.proxy.set_tampering(None);
    harness.log_action(&format!("release the reissued grant after {reply:?}"))?;
    // This write follows the grant on the same connection.
    let revocation = Call::Write(WriteCall::new(document, REVOCATION));
    harness.execute_until_answered(&proxied.client, revocation).map(drop)
}

/// A grant has timed out. It arrives before each request of a revocation of all grants in turn, and
/// finally after that call.
pub(super) fn deliver_grant_during_revoke_all(harness: &mut Harness) -> Result<()> {
    for part_index in 0..u8::MAX {
        let (document, node) = (harness.create_granted_document()?, harness.shuffle_members()[0]);
        let request = hold_write(harness, node, WriteCall::new(document, PUBLIC_GRANT))?;
        let proxied = connect_client(harness, node, document)?;
        let call = DelayedCall::start(harness, proxied, Call::RevokeAll(document), part_index);
        let is_delayed = call.wait_until_delayed()?;
        let deliver_request = || harness.runtime.block_on(deliver_write(harness, node, &request));
        wait_until("the late grant reaches the log", deliver_request)?;
        let reply = call.finish_call(harness)?;
        anyhow::ensure!(reply == Reply::RevokedAll, "request {part_index} delayed: {reply:?}");
        if !is_delayed {
            break;
        }
    }
    Ok(())
}
