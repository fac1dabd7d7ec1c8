//! A proxy alters a node's compact frames, or the greeting, hints or follow-up of a restore.

use anyhow::{Context, Result, ensure};
use freshledger_client::Statistics;
use freshledger_protocol::{NodeId, Role};
use rand::RngExt;

use super::check_races::{Writes, allocate_document_on_separate_shard, apply_writes};
use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::probes::{ALLOWED, DENIED, GRANT, MEMBERSHIP, REVOCATION, USER_SLOT};
use super::proxy::ProxiedClient;
use crate::history::{Call, Effect, Failure, ReadValue, Reply};
use crate::injection::{Encoding, FrameTampering, RestoreTampering, Tampering, TamperingProxy};
use crate::model::Kind::{Document, Group};
use crate::model::{Change, FIRST_GROUP_SLOT, ObjectId};

const FLIPPED_BIT_COUNT: usize = 32;
const REMOVAL: Writes = &[(Group, REVOCATION)];
/// The membership that results is newer than every earlier greeting.
const NEW_MEMBERSHIP: Writes = &[(Group, REVOCATION), (Group, MEMBERSHIP)];

/// For each way of tampering: a connection carries an allow, and its next frame, which proves the
/// revocation, is altered.
pub(super) fn tamper_with_compact_frames(harness: &mut Harness) -> Result<()> {
    use FrameTampering::*;
    let (document, node) = (harness.allocate_document(), harness.shuffle_members()[0]);
    let proxied = ProxiedClient::start_with_encoding(harness, node, Encoding::Verbatim)?;
    let bit_indexes: [u32; FLIPPED_BIT_COUNT] = harness.rng.random();
    harness.record_condition(Effect::Tampering(proxied.client.id), || {
        let is_rejected = |tampering| {
            is_frame_rejected(harness, &proxied, document, tampering)
                .with_context(|| format!("{tampering:?}"))
        };
        for tampering in [Truncate, Extend, Replay, Omit] {
            ensure!(is_rejected(tampering)?, "the client did not detect {tampering:?}");
        }
        // A few bits are in fields that no proof covers, such as the credit.
        let mut rejected_count = 0;
        for index in bit_indexes {
            rejected_count += usize::from(is_rejected(FlipBit(index as usize))?);
        }
        ensure!(
            rejected_count >= FLIPPED_BIT_COUNT * 3 / 4,
            "the client detected only {rejected_count} of {FLIPPED_BIT_COUNT} flipped bits"
        );
        Ok(())
    })
}

/// Returns whether the client closed its connection or failed the call after `tampering`. Fails if
/// it gives any answer but a denial.
fn is_frame_rejected(
    harness: &Harness,
    ProxiedClient { proxy, client }: &ProxiedClient,
    document: ObjectId,
    tampering: FrameTampering,
) -> Result<bool> {
    let client = client.with_timeout(PROGRESS_TIMEOUT);
    harness.write_change(None, document, GRANT)?;
    // The encoder uses its hash cache from a connection's third frame.
    (0..3).try_for_each(|_| harness.expect_answer(&client, document, ALLOWED))?;
    harness.write_change(None, document, REVOCATION)?;
    let tampered_count = proxy.get_tampered_count();
    let connection_count = client.inner.statistics().connection_count;
    proxy.set_tampering(Some(Tampering::Frame(tampering)));
    // Unlike a check, this call reads one shard, so the altered frame is the one with the revocation.
    let reply = harness.runtime.block_on(client.execute_call(Call::ReadHeader(document)));
    ensure!(proxy.get_tampered_count() == tampered_count + 1, "no frame was altered: {reply:?}");
    harness.expect_answer(&client, document, DENIED)?;
    Ok(matches!(reply, Reply::Failed(Failure::InvalidResponse(_)))
        || client.inner.statistics().connection_count > connection_count)
}

/// For each way of tampering: the proxy sees a restore that allows a group's member under one nonce,
/// and tampers with a restore after the membership has changed.
pub(super) fn tamper_with_restores(harness: &mut Harness) -> Result<()> {
    use RestoreTampering::*;
    // A client that rejects a greeting or a follow-up repeats reads under a new nonce.
    for (tampering, writes, expected, needs_new_nonce) in [
        (InflateGreeting, NEW_MEMBERSHIP, ALLOWED, true),
        (ReplayStatement, NEW_MEMBERSHIP, ALLOWED, true),
        (TruncateGreeting, NEW_MEMBERSHIP, ALLOWED, true),
        (OmitHints, NEW_MEMBERSHIP, ALLOWED, false),
        (OmitHints, REMOVAL, DENIED, false),
        (ForgeHints, NEW_MEMBERSHIP, ALLOWED, false),
        (ForgeHints, REMOVAL, DENIED, false),
        (ReplayFollowUp, REMOVAL, DENIED, true),
        (CorruptFollowUp, REMOVAL, DENIED, true),
        (EmptyFollowUp, NEW_MEMBERSHIP, ALLOWED, true),
    ] {
        let statistics = run_tampered_restore(harness, tampering, writes, expected)
            .with_context(|| format!("{tampering:?}"))?;
        ensure!(
            !needs_new_nonce || statistics.request_count > 1,
            "the restore used one nonce despite {tampering:?}: {statistics:?}"
        );
    }
    Ok(())
}

/// Returns the statistics of a restore that ran after `writes`, and that the proxy tampered with.
fn run_tampered_restore(
    harness: &mut Harness,
    tampering: RestoreTampering,
    writes: Writes,
    expected: ReadValue,
) -> Result<Statistics> {
    const INITIAL_WRITES: Writes =
        &[(Document, Change::Grant(FIRST_GROUP_SLOT, Role::Editor)), (Group, MEMBERSHIP)];
    let document = allocate_document_on_separate_shard(harness);
    let node = harness.shuffle_members()[0];
    let proxy = ProxiedClient::start_with_encoding(harness, node, Encoding::Verbatim)?.proxy;
    apply_writes(harness, document, INITIAL_WRITES)?;
    wait_until("an unaltered restore takes one nonce and one follow-up", || {
        let statistics = expect_restore(harness, &proxy, node, document, ALLOWED)?;
        Ok(((statistics.request_count, statistics.follow_up_count) == (1, 1)).then_some(()))
    })?;
    apply_writes(harness, document, writes)?;
    proxy.set_tampering(Some(Tampering::Restore(tampering)));
    wait_until("the proxy tampers with a restore", || {
        let statistics = expect_restore(harness, &proxy, node, document, expected)?;
        Ok((proxy.get_tampered_count() > 0).then_some(statistics))
    })
}

/// Restores a client without heads through `proxy`. Fails unless its check answers `expected`.
fn expect_restore(
    harness: &Harness,
    proxy: &TamperingProxy,
    node: NodeId,
    document: ObjectId,
    expected: ReadValue,
) -> Result<Statistics> {
    let client = ProxiedClient::create_client(harness, proxy, node).with_timeout(PROGRESS_TIMEOUT);
    let replies = harness.runtime.block_on(client.execute_restore(&[(document, USER_SLOT)]));
    ensure!(
        matches!(replies[..], [Reply::Read { value, .. }, Reply::Heads(_)] if value == expected),
        "expected {expected:?} and the heads: {replies:?}"
    );
    Ok(client.inner.statistics())
}
