//! Herds of restoring clients, and overload.

use std::collections::HashSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use freshledger_client::ClientParts;
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::{NodeId, Nonce, ShardId};
use freshledger_wire::{Request, RequestFrame, Response, ResponseFrame};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::task::JoinSet;

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::network::REPLICA_LAG;
use super::process::revoke_during_pause;
use crate::injection::{Link, RawConnection};
use crate::model::ObjectId;
use crate::workload::RecordingClient;

const HERD_CHECK_COUNT: usize = 32;
const HERD_DURATION_MAX: Duration = Duration::from_secs(30);
/// Longer than a recovered node waits before leadership is transferred back to it.
const LEADER_BALANCE_DELAY: Duration = Duration::from_secs(3);
const OVERLOAD_CONNECTION_COUNT: usize = 64;

type Herd = Vec<(RecordingClient, Vec<(ObjectId, u8)>)>;

pub(super) fn create_herd(harness: &mut Harness) -> Herd {
    let rngs = (0..harness.options.herd_size).map(|_| SmallRng::from_rng(&mut harness.rng));
    rngs.map(|rng| harness.pool.prepare_restore(rng, HERD_CHECK_COUNT, false)).collect()
}

/// Restores all clients of `herd` at once while `action` runs. Every client must become ready.
pub(super) fn restore_herd(
    harness: &mut Harness,
    herd: &Herd,
    action: impl FnOnce(&mut Harness) -> Result<()>,
) -> Result<()> {
    let start = Instant::now();
    let mut tasks = JoinSet::new();
    for (client, checks) in herd {
        let (client, checks) = (client.with_timeout(PROGRESS_TIMEOUT), checks.clone());
        let task =
            async move { client.restore_working_set(&checks).await.then(|| start.elapsed()) };
        tasks.spawn_on(task, harness.runtime.handle());
    }
    let result = action(harness);
    let durations = harness.runtime.block_on(tasks.join_all());
    let failed_count = durations.iter().filter(|duration| duration.is_none()).count();
    ensure!(failed_count == 0, "{failed_count} of {} clients failed to restore", herd.len());
    let duration = durations.into_iter().flatten().max().unwrap_or_default();
    harness.log_action(&format!("{} clients restored in {duration:?}", herd.len()))?;
    let is_late = harness.options.check_timing && duration > HERD_DURATION_MAX;
    ensure!(!is_late, "the herd took {duration:?}; the limit is {HERD_DURATION_MAX:?}");
    result
}

/// Runs `action`. With `check_timing`, it may raise no term on `node` by over `election_count_max`.
fn limit_elections(
    harness: &mut Harness,
    node: NodeId,
    election_count_max: u64,
    action: impl FnOnce(&mut Harness) -> Result<()>,
) -> Result<()> {
    if !harness.options.check_timing {
        return action(harness);
    }
    let fetch_status = |harness: &Harness| {
        wait_until(&format!("node {node} reports its status"), || Ok(harness.fetch_status(node)))
    };
    sleep(LEADER_BALANCE_DELAY);
    let old_status = fetch_status(harness)?;
    action(harness)?;
    for (old, new) in old_status.replicas.iter().zip(fetch_status(harness)?.replicas) {
        let (shard, election_count) = (new.shard, new.term - old.term);
        ensure!(
            election_count <= election_count_max,
            "shard {shard} had {election_count} elections; the limit is {election_count_max}"
        );
    }
    Ok(())
}

pub(super) fn start_herd(harness: &mut Harness) -> Result<()> {
    let (herd, nodes) = (create_herd(harness), harness.shuffle_members());
    limit_elections(harness, nodes[0], 0, |harness| {
        restore_herd(harness, &herd, |harness| harness.expect_service(&nodes))
    })
}

/// Two nodes die under a connected herd, which calls again at once, during the elections.
pub(super) fn disconnect_herd(harness: &mut Harness) -> Result<()> {
    let (herd, nodes) = (create_herd(harness), harness.shuffle_members());
    restore_herd(harness, &herd, |_| Ok(()))?;
    limit_elections(harness, nodes[2], 1, |harness| {
        harness.kill_nodes(&nodes[..2])?;
        restore_herd(harness, &herd, |harness| harness.expect_service(&nodes[2..]))
    })
}

/// A herd arrives while one replica is five seconds behind and a leader is paused and deposed.
pub(super) fn combine_herd_lag_and_pause(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    harness.network.set_links(&nodes[..4], &nodes[4..], Link::Delayed(REPLICA_LAG));
    let herd = create_herd(harness);
    sleep(REPLICA_LAG);
    restore_herd(harness, &herd, |it| revoke_during_pause(it, nodes[0], nodes[1], document))?;
    harness.network.heal_links();
    harness.expect_denial(&nodes, document)
}

/// Connections send one node requests without waiting. Each is answered or refused, and writes commit.
pub(super) fn overload_node(harness: &mut Harness) -> Result<()> {
    let node = harness.shuffle_members()[0];
    limit_elections(harness, node, 0, |harness| {
        let mut tasks = JoinSet::new();
        let request_count = 8 * harness.options.herd_size as u64;
        for _ in 0..OVERLOAD_CONNECTION_COUNT {
            let task = pipeline_requests(harness.parts.clone(), node, request_count);
            tasks.spawn_on(task, harness.runtime.handle());
        }
        let mut refusal_count = 0;
        wait_until("every request is answered or refused", || {
            harness.expect_service(&[node])?;
            while let Some(result) = tasks.try_join_next() {
                refusal_count += result??;
            }
            Ok(tasks.is_empty().then_some(()))
        })?;
        let total_count = request_count * OVERLOAD_CONNECTION_COUNT as u64;
        harness
            .log_action(&format!("node {node} refused {refusal_count} of {total_count} requests"))
    })
}

/// Requests `request_count` heads from `node`, and returns the number of refusals.
async fn pipeline_requests(parts: ClientParts, node: NodeId, request_count: u64) -> Result<u64> {
    let RawConnection { mut reader, mut writer } = RawConnection::connect(&parts, node).await?;
    let manifest = parts.heads.manifest();
    let send_requests = async {
        for id in 1..=request_count {
            let shard = ShardId((id % u64::from(manifest.shard_count)) as u8);
            let request = Request::Certified(CertifiedRequest {
                nonce: Nonce(rand::random()),
                manifest_version: manifest.version,
                is_bulk: false,
                shards: vec![ShardRequest::new(shard, 0)],
            });
            writer.queue_message(&RequestFrame::new(id, request));
            if id % 256 == 0 || id == request_count {
                writer.flush().await?;
            }
        }
        Ok(())
    };
    let receive_responses = async {
        let mut pending_ids: HashSet<_> = (1..=request_count).collect();
        let mut refusal_count = 0;
        while !pending_ids.is_empty() {
            let frame = reader.read_message().await?.context("the node closed the connection")?;
            let ResponseFrame { id, response, .. } = frame;
            ensure!(pending_ids.remove(&id), "unexpected id {id} in {response:?}");
            match response {
                Response::Certified(_) => {}
                Response::Refused(
                    _,
                    Refusal::Overloaded { .. } | Refusal::Lagging | Refusal::NoQuorum,
                ) => refusal_count += 1,
                _ => bail!("unexpected response under overload: {response:?}"),
            }
        }
        Ok(refusal_count)
    };
    Ok(tokio::try_join!(send_requests, receive_responses)?.1)
}
