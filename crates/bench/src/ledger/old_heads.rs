//! Gives each herd client its own old heads, at sizes spread uniformly over each shard's log.
//!
//! A consistency proof from an old size contains the old log root, and verifying the proof against
//! a certified head authenticates that root. So any machine can obtain old heads for any cluster,
//! with work that does not grow with the log.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use freshledger_client::SavedHeads;
use freshledger_compact::extract_old_frontier;
use freshledger_merkle::log::{Frontier, ProofError, verify_prefix};
use freshledger_protocol::limits::RESPONSE_BYTES_MAX;
use freshledger_protocol::wire::{CertifiedRequest, ShardRequest};
use freshledger_protocol::{Cell, Head, Member, Nonce, ShardId, SignedCredential};
use freshledger_transport::{ClientTls, FrameReader, FrameWriter, TlsStream};
use freshledger_wire::{Hello, Request, RequestFrame, Response, ResponseFrame, WIRE_VERSION};
use futures_util::future::{select_ok, try_join_all};
use rand::seq::SliceRandom;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use crate::distributions::mix_bits;
use crate::system::PREPARATION_TIMEOUT;

/// Proof requests in flight on one connection.
const PIPELINE_DEPTH: usize = 32;
/// A node that is silent for this long is replaced by another.
const NODE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const HEADS_REQUEST_ID: u64 = u64::MAX;

/// An old head of one shard. Its `log_root` is that of `current` until it is filled.
struct OldHead<'a> {
    head: Head,
    frontier: Option<Frontier>,
    current: &'a Head,
}

/// What a client's head store has left in its backup.
#[derive(Default)]
pub(super) struct Backup {
    pub(super) heads: Vec<Head>,
    pub(super) frontiers: Vec<(ShardId, Frontier)>,
}

/// Returns an old head of every shard for each of `client_indexes`.
///
/// Its `state_root` is that of the current head. A client compares state roots only at equal sizes.
pub(super) async fn fetch_old_heads(
    credential: &SignedCredential,
    current_heads: &SavedHeads,
    client_indexes: &[u64],
    seed: u64,
) -> Result<HashMap<u64, Backup>> {
    let tls = &ClientTls::new(current_heads.manifest().root_key());
    let choose_size = |client_index: u64, current: &Head| {
        let random = mix_bits(mix_bits(mix_bits(seed) ^ client_index) ^ u64::from(current.shard.0));
        choose_old_size(current.size, random)
    };
    let fetch_cell = async |cell: &Cell| {
        let mut old_heads = Vec::new();
        for current in current_heads.heads().iter().filter(|head| cell.shards.contains(head.shard))
        {
            // A large herd on a short log repeats its sizes.
            let sizes = client_indexes.iter().map(|&index| choose_size(index, current));
            old_heads.extend(BTreeSet::from_iter(sizes).into_iter().map(|size| OldHead {
                head: Head { size, ..**current },
                frontier: None,
                current,
            }));
        }
        fill_cell_roots(tls, credential, cell, &mut old_heads).await.map(|()| old_heads)
    };
    let cells = try_join_all(current_heads.manifest().cells.iter().map(fetch_cell)).await?;
    let old_heads: HashMap<_, _> =
        cells.iter().flatten().map(|old| ((old.head.shard, old.head.size), old)).collect();
    let build_backup = |client_index: u64| {
        let mut backup = Backup::default();
        for current in current_heads.heads() {
            let OldHead { head, frontier, .. } =
                old_heads[&(current.shard, choose_size(client_index, current))];
            backup.heads.push(*head);
            backup.frontiers.extend(frontier.clone().map(|frontier| (head.shard, frontier)));
        }
        (client_index, backup)
    };
    Ok(client_indexes.iter().copied().map(build_backup).collect())
}

fn choose_old_size(current_size: u64, random: u64) -> u64 {
    random.checked_rem(current_size).map_or(0, |remainder| remainder + 1)
}

/// Sets the `log_root` of all `old_heads`, and changes to another node after an error.
async fn fill_cell_roots(
    tls: &ClientTls,
    credential: &SignedCredential,
    cell: &Cell,
    old_heads: &mut [OldHead<'_>],
) -> Result<()> {
    let (mut filled_count, mut last_progress) = (0, Instant::now());
    loop {
        let previous_count = filled_count;
        let Err(error) = fill_roots(tls, credential, cell, old_heads, &mut filled_count).await
        else {
            return Ok(());
        };
        if filled_count > previous_count {
            last_progress = Instant::now();
        }
        if error.is::<ProofError>() || last_progress.elapsed() > PREPARATION_TIMEOUT {
            return Err(error.context("cannot obtain the clients' old heads"));
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn connect_any_member(tls: &ClientTls, cell: &Cell) -> Result<TlsStream> {
    let connect_member = async |member: &Member| {
        let stream = TcpStream::connect(&member.address).await?;
        stream.set_nodelay(true)?;
        tls.connect(stream, Some(member.id)).await
    };
    let mut attempts: Vec<_> =
        cell.members.iter().map(|member| Box::pin(connect_member(member))).collect();
    attempts.shuffle(&mut rand::rng());
    Ok(timeout(NODE_TIMEOUT, select_ok(attempts)).await??.0)
}

/// Continues at `filled_count` on one new connection.
async fn fill_roots(
    tls: &ClientTls,
    credential: &SignedCredential,
    cell: &Cell,
    old_heads: &mut [OldHead<'_>],
    filled_count: &mut usize,
) -> Result<()> {
    let (read_half, write_half) = tokio::io::split(connect_any_member(tls, cell).await?);
    let (mut reader, mut writer) =
        (FrameReader::new(read_half, RESPONSE_BYTES_MAX), FrameWriter::new(write_half));
    writer.queue_message(&Hello { wire_version: WIRE_VERSION, credential: credential.clone() });
    // A node proves only sizes that it has certified to a client, and a learner may have sent the heads.
    let shards = cell.shards.iter().map(|shard| ShardRequest::new(shard, 0)).collect();
    let (nonce, manifest_version) = (Nonce(rand::random()), u64::MAX);
    let request = CertifiedRequest { nonce, manifest_version, is_bulk: false, shards };
    writer.queue_message(&RequestFrame::new(HEADS_REQUEST_ID, Request::Certified(request)));
    writer.flush().await?;
    timeout(NODE_TIMEOUT, reader.read_frame()).await??;
    for batch in old_heads[*filled_count..].chunks_mut(PIPELINE_DEPTH) {
        for (OldHead { head, current, .. }, id) in batch.iter().zip(1..) {
            let request = Request::GetConsistencyProof {
                shard: head.shard,
                from: head.size,
                to: current.size,
            };
            writer.queue_message(&RequestFrame::new(id, request));
        }
        writer.flush().await?;
        let mut responses = Vec::new();
        while responses.len() < batch.len() {
            let frame = timeout(NODE_TIMEOUT, reader.read_message()).await??;
            match frame.context("the node closed the connection")? {
                ResponseFrame { id: HEADS_REQUEST_ID, .. } => {}
                ResponseFrame { id, response: Response::ConsistencyProof(proof), .. } => {
                    responses.push((id, proof))
                }
                ResponseFrame { response, .. } => {
                    bail!("expected a consistency proof, received {response:?}")
                }
            }
        }
        responses.sort_by_key(|(id, _)| *id);
        for (OldHead { head, frontier, current, .. }, (_, proof)) in batch.iter_mut().zip(responses)
        {
            head.log_root = verify_prefix(head.size, current.size, &current.log_root, &proof)?.0;
            *frontier = extract_old_frontier(head.size, current.size, &proof);
        }
        *filled_count += batch.len();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_sizes_cover_the_log() {
        assert!((0..10).map(|random| choose_old_size(10, random)).eq(1..=10));
        assert_eq!(choose_old_size(0, 7), 0);
    }
}
