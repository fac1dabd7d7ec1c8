//! Requests and responses that are delayed, replayed or altered between a client and its node.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshledger_client::ClientOptions;
use freshledger_compact::ResponseDecoder;
use freshledger_protocol::{Leaf, LeafContent, NodeId, Outcome, Rejection, decode};
use freshledger_wire::{RequestFrame, Response, ResponseFrame};

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::probes::{ALLOWED, DENIED, GRANT, REVOCATION, USER_SLOT};
use crate::history::{Call, Effect, Reply};
use crate::injection::{Encoding, RawConnection, Tampering, TamperingProxy};
use crate::model::WriteCall;
use crate::workload::RecordingClient;

/// The first timeout of a call that is expected to fail. It doubles until the proxy sees the call.
const FIRST_TIMEOUT: Duration = Duration::from_millis(100);

/// A proxy, and a client that is pinned to it.
pub(super) struct ProxiedClient {
    pub(super) proxy: TamperingProxy,
    pub(super) client: RecordingClient,
}

impl ProxiedClient {
    pub(super) fn start(harness: &Harness, node: NodeId) -> Result<Self> {
        Self::start_with_encoding(harness, node, Encoding::Borsh)
    }

    pub(super) fn start_with_encoding(
        harness: &Harness,
        node: NodeId,
        encoding: Encoding,
    ) -> Result<Self> {
        let proxy = TamperingProxy::start(&harness.cluster, harness.parts.clone(), node, encoding);
        let proxy = harness.runtime.block_on(proxy)?;
        Ok(Self { client: Self::create_client(harness, &proxy, node), proxy })
    }

    /// Creates a client without heads that is pinned to `proxy`, which relays to `node`.
    pub(super) fn create_client(
        harness: &Harness,
        proxy: &TamperingProxy,
        node: NodeId,
    ) -> RecordingClient {
        let options = ClientOptions { coordinator: Some(node), ..ClientOptions::default() };
        RecordingClient::new(&harness.recorder, proxy.client_parts.clone(), options)
    }

    /// Repeats `call` until the proxy has tampered with it, and returns that attempt's reply.
    fn execute_tampered_call(&self, harness: &Harness, call: Call) -> Result<Reply> {
        let mut timeout = FIRST_TIMEOUT;
        wait_until(&format!("the proxy tampers with {call:?}"), || {
            let tampered_count = self.proxy.get_tampered_count();
            let client = self.client.with_timeout(timeout);
            let reply = harness.runtime.block_on(client.execute_call(call));
            timeout = (timeout * 2).min(PROGRESS_TIMEOUT);
            Ok((self.proxy.get_tampered_count() > tampered_count).then_some(reply))
        })
    }
}

/// For each way of tampering: the proxy sees a grant and an allow, and tampers after a revocation.
pub(super) fn tamper_with_responses(harness: &mut Harness, encoding: Encoding) -> Result<()> {
    for (tampering, alters_reads) in [
        (Tampering::ReplayResponse, true),
        (Tampering::SpliceAnswers, true),
        (Tampering::SpliceNonce, true),
        (Tampering::SpliceProofs, true),
        (Tampering::RepeatSignature, true),
        (Tampering::HideWrite, false),
        (Tampering::RefuseWrite, false),
        (Tampering::DuplicateRequest, false),
    ] {
        let (document, node) = (harness.allocate_document(), harness.shuffle_members()[0]);
        let proxied = ProxiedClient::start_with_encoding(harness, node, encoding)?;
        let build_write = |change| Call::Write(WriteCall::new(document, change));
        let run_calls = || {
            harness.execute_until_answered(&proxied.client, build_write(GRANT))?;
            harness.expect_answer(&proxied.client, document, ALLOWED)?;
            harness.write_change(None, document, REVOCATION)?;
            proxied.proxy.set_tampering(Some(tampering));
            let check = alters_reads.then_some(Call::Check(document, USER_SLOT));
            for call in check.into_iter().chain([build_write(REVOCATION)]) {
                let reply = proxied.execute_tampered_call(harness, call)?;
                let is_valid = tampering == Tampering::DuplicateRequest || !reply.is_answer();
                ensure!(is_valid, "the client accepted an altered response to {call:?}: {reply:?}");
            }
            // The rejected responses must not have entered the client's trusted heads.
            proxied.proxy.set_tampering(None);
            harness.expect_answer(&proxied.client, document, DENIED)
        };
        let result = harness.record_condition(Effect::Tampering(proxied.client.id), run_calls);
        result.with_context(|| format!("{tampering:?}"))?;
    }
    Ok(())
}

/// A grant times out in the network, and reaches the node after a revocation was acknowledged.
pub(super) fn delay_grant(harness: &mut Harness) -> Result<()> {
    let (document, nodes) = (harness.allocate_document(), harness.shuffle_members());
    let request = hold_write(harness, nodes[0], WriteCall::new(document, GRANT))?;
    harness.write_change(None, document, REVOCATION)?;
    // The nodes must rebuild their record of the revocation, which changed no state.
    harness.kill_nodes(&nodes)?;
    harness.heal_cluster()?;
    let leaf = wait_until("the delayed grant reaches the log", || {
        harness.runtime.block_on(deliver_write(harness, nodes[0], &request))
    })?;
    let expected = Outcome::Rejected(Rejection::StaleBase);
    let is_rejected =
        matches!(leaf.content, LeafContent::Write { outcome, .. } if outcome == expected);
    ensure!(is_rejected, "expected {expected:?} for the delayed grant: {leaf:?}");
    harness.expect_denial(&nodes, document)
}

/// Lets `write` time out in a proxy to `node`, and returns its request without the schedule.
///
/// With a schedule, a busy node sends `Pending` before the answer, or refuses the write for its
/// short timeout. The write must reach the log instead, where only R7 can reject it.
pub(super) fn hold_write(
    harness: &Harness,
    node: NodeId,
    write: WriteCall,
) -> Result<RequestFrame> {
    let proxied = ProxiedClient::start(harness, node)?;
    proxied.proxy.set_tampering(Some(Tampering::HoldWrites));
    // The call can time out in the steps that precede its write.
    let frame = wait_until("the proxy holds a request", || {
        proxied.execute_tampered_call(harness, Call::Write(write))?;
        Ok(proxied.proxy.take_held_request())
    })?;
    Ok(RequestFrame::new(frame.id, frame.request))
}

/// Sends `request` to `node`, and returns the leaf of its write unless the node refuses.
pub(super) async fn deliver_write(
    harness: &Harness,
    node: NodeId,
    request: &RequestFrame,
) -> Result<Option<Leaf>> {
    let mut connection = RawConnection::connect(&harness.parts, node).await?;
    connection.writer.send_message(request).await?;
    let frame = tokio::time::timeout(PROGRESS_TIMEOUT, connection.reader.read_frame()).await??;
    let mut decoder =
        ResponseDecoder::new(harness.parts.heads.manifest().shard_count, Default::default());
    let frame = frame
        .map(|payload| decoder.decode_frame(payload, |_| request.as_certified()))
        .transpose()?;
    let Some(ResponseFrame { response: Response::Certified(response), .. }) = frame else {
        return Ok(None);
    };
    let leaf = response.answers.iter().flat_map(|answer| &answer.leaves).next();
    Ok(Some(decode(&leaf.context("the response holds no leaf")?.1)?))
}
