//! The floor: a plan's calls with the fewest trips and bytes that the protocol allows, and no work.
//!
//! The [probes](crate::probe) answer them, so they cross the same links and hosts as the real calls.
//! A restore takes four trips to one live node of each cell: TCP, the TLS handshake, its request,
//! and the node's round with two peers. A call of the fleet takes the last two.
//!
//! A response has only what a client cannot know: the sibling hashes above each distinct document
//! and ancestor in a balanced tree, its record, the hashes that link each shard's old head to the new one, and
//! three signatures. Accounts and groups count as free. `journal/where-the-time-goes.md`
//! compares these sizes with the real ones.

use std::time::Duration;

use freshledger_client::CallTrace;
use freshledger_protocol::{ShardId, ShardMask};
use futures_util::future::try_join_all;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::dataset::Dataset;
use crate::distributions::mix_bits;
use crate::plan::Plan;
use crate::probe::{Exchange, Link};
use crate::system::{Answers, CallError, Session, System, Traffic};
use crate::workload::{Change, Check, CheckScope};

const HASH_BYTES: f64 = 32.0;
const SIGNATURES_BYTES: u32 = 3 * 64;
const NONCE_BYTES: u32 = 32;
/// The ids of a document and a user.
const KEY_BYTES: u32 = 2 * 16;
/// The values and neighboring keys of a check, from `journal/response-bytes.md`.
const RECORD_BYTES: f64 = 30.0;
/// The link from a running client's last head of a shard, from the same count.
const RECENT_LINK_BYTES: f64 = 292.0;
/// A write's leaf with its proof and its link, without the signatures, from the same count.
const RECEIPT_BYTES: u32 = 618;
/// Key shares, a certificate and its signatures.
const HANDSHAKE: Exchange = Exchange { request_bytes: 200, response_bytes: 600, round_bytes: 0 };

/// The probes of the live members of each cell.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct FloorTarget {
    pub(crate) cells: Vec<Vec<String>>,
    pub(crate) shard_count: u8,
}

/// Counts the fewest response bytes of calls.
#[derive(Debug, Clone, Copy)]
struct ByteModel {
    document_count: f64,
    shard_count: u8,
}

impl ByteModel {
    /// Returns the bytes for `read_count` distinct documents of one shard, whose paths share their top.
    fn count_proof_bytes(self, read_count: u32) -> f64 {
        let shard_document_count = self.document_count / f64::from(self.shard_count);
        let sibling_count = (shard_document_count / f64::from(read_count.max(1))).log2().max(0.0);
        f64::from(read_count) * (HASH_BYTES * sibling_count + RECORD_BYTES)
    }

    /// A log has at least one leaf for each document. With its old frontier, a client lacks the
    /// hashes of half of the levels.
    fn count_old_link_bytes(self) -> f64 {
        HASH_BYTES * (self.document_count / f64::from(self.shard_count)).log2().max(0.0) / 2.0
    }

    fn compute_shard(self, document: u64) -> ShardId {
        ShardId((mix_bits(document) % u64::from(self.shard_count)) as u8)
    }
}

pub(crate) struct FloorSystem {
    target: FloorTarget,
    model: ByteModel,
    dataset: Dataset,
}

impl FloorSystem {
    pub(crate) fn new(target: FloorTarget, plan: &Plan) -> Self {
        let dataset = plan.dataset.to_dataset();
        let document_count = (dataset.document_count + dataset.folders.count_folders()) as f64;
        Self {
            model: ByteModel { document_count, shard_count: target.shard_count },
            dataset,
            target,
        }
    }
}

impl System for FloorSystem {
    type Session = FloorSession;
    const CHECK_SCOPE: CheckScope = CheckScope::Decision;

    fn get_shard_count(&self) -> u8 {
        self.target.shard_count
    }

    fn create_session(&self, _client_index: u64) -> FloorSession {
        let spawn_link = |probes: &Vec<String>| {
            let address = probes.choose(&mut rand::rng()).expect("each cell has a probe");
            Link::spawn(address.clone(), Duration::ZERO)
        };
        let links = self.target.cells.iter().map(spawn_link).collect();
        FloorSession {
            links,
            model: self.model,
            dataset: self.dataset,
            traffic: Default::default(),
        }
    }

    async fn restore_client(
        &self,
        client_index: u64,
        checks: &[Check],
        _trace: &CallTrace,
    ) -> (Result<Answers, CallError>, Option<FloorSession>) {
        let session = self.create_session(client_index);
        (session.exchange_checks(checks, true).await, Some(session))
    }
}

pub(crate) struct FloorSession {
    /// One for each cell. Shard `s` belongs to cell `s` modulo their number.
    links: Vec<Link>,
    model: ByteModel,
    dataset: Dataset,
    traffic: parking_lot::Mutex<Traffic>,
}

impl FloorSession {
    async fn run_exchange(&self, cell_index: usize, exchange: Exchange) -> Result<(), CallError> {
        let result = self.links[cell_index].start_exchange(exchange).await;
        result.map_err(|_| CallError::Failed("the connection to a probe failed".to_owned()))?;
        self.traffic.lock().response_bytes += u64::from(exchange.response_bytes);
        Ok(())
    }

    /// Moves the bytes of `checks`. Nothing is decided, so the answers are the expected ones.
    async fn exchange_checks(
        &self,
        checks: &[Check],
        is_restore: bool,
    ) -> Result<Answers, CallError> {
        let mut documents = Vec::from_iter(checks.iter().map(|check| check.document));
        if self.dataset.folders.count_folders() > 0 {
            let chains = checks.iter().filter(|check| check.document < self.dataset.document_count);
            let levels = chains.flat_map(|check| self.dataset.list_indexed_chain(check.document));
            documents.extend(levels.map(|(index, _)| index));
        }
        documents.sort_unstable();
        documents.dedup();
        let mut read_counts = vec![0; self.model.shard_count.into()];
        for document in documents {
            read_counts[usize::from(self.model.compute_shard(document).0)] += 1;
        }
        let link_bytes =
            if is_restore { self.model.count_old_link_bytes() } else { RECENT_LINK_BYTES };
        let mut exchanges = vec![None; self.links.len()];
        for (shard_index, read_count) in read_counts.into_iter().enumerate() {
            if is_restore || read_count > 0 {
                let exchange = exchanges[shard_index % self.links.len()].get_or_insert(Exchange {
                    request_bytes: NONCE_BYTES,
                    response_bytes: SIGNATURES_BYTES,
                    round_bytes: 1,
                });
                exchange.request_bytes += read_count * KEY_BYTES;
                exchange.response_bytes +=
                    (self.model.count_proof_bytes(read_count) + link_bytes) as u32;
            }
        }
        let run_cell = async |(cell_index, exchange): (usize, Option<Exchange>)| {
            if is_restore {
                self.run_exchange(cell_index, HANDSHAKE).await?;
            }
            let Some(exchange) = exchange else { return Ok(()) };
            self.run_exchange(cell_index, exchange).await
        };
        try_join_all(exchanges.into_iter().enumerate().map(run_cell)).await?;
        let decisions = checks.iter().map(|check| check.expected).collect();
        // The time of the last completion is recorded by shard.
        Ok(Answers { decisions, shards: ShardMask(1) })
    }
}

impl Session for FloorSession {
    async fn warm_up(&self) -> anyhow::Result<()> {
        try_join_all(self.links.iter().map(|link| link.start_exchange(HANDSHAKE))).await?;
        Ok(())
    }

    async fn check_batch(&self, checks: &[Check], _: &CallTrace) -> Result<Answers, CallError> {
        self.exchange_checks(checks, false).await
    }

    async fn write_change(&self, change: &Change, _: &CallTrace) -> Result<ShardId, CallError> {
        let shard = self.model.compute_shard(change.grant.document);
        let exchange = Exchange {
            request_bytes: NONCE_BYTES + KEY_BYTES,
            response_bytes: RECEIPT_BYTES + SIGNATURES_BYTES,
            round_bytes: KEY_BYTES,
        };
        self.run_exchange(usize::from(shard.0) % self.links.len(), exchange).await?;
        Ok(shard)
    }

    fn get_traffic(&self) -> Traffic {
        *self.traffic.lock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn documents_of_one_shard_share_the_top_of_their_paths() {
        let model = ByteModel { document_count: 64.0 * 1024.0, shard_count: 64 };
        let counts = [0, 1, 4, 2048].map(|read_count| model.count_proof_bytes(read_count));
        assert_eq!(counts, [0.0, 10.0 * 32.0 + 30.0, 4.0 * (8.0 * 32.0 + 30.0), 2048.0 * 30.0]);
    }
}
