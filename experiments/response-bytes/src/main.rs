//! Sends the headline scenario's calls through the real prover and both encodings, and prints the
//! mean bytes of each part beside their lower bound. Run with `cargo run --release`.

#[allow(dead_code, reason = "this program uses only a part of the benchmark's data set")]
#[path = "../../../crates/bench/src/dataset.rs"]
mod dataset;
#[allow(dead_code, reason = "this program writes no subgroup")]
#[path = "../../../crates/bench/src/ledger/dataset_writes.rs"]
mod dataset_writes;
#[path = "../../../crates/bench/src/distributions.rs"]
mod distributions;
#[allow(dead_code, reason = "only the data set uses it")]
#[path = "../../../crates/bench/src/folders.rs"]
mod folders;
mod lower_bound;
#[allow(dead_code, reason = "only the data set uses it")]
#[path = "../../../crates/bench/src/nested_groups.rs"]
mod nested_groups;
#[allow(dead_code, reason = "only the data set uses it")]
#[path = "../../../crates/bench/src/parsers.rs"]
mod parsers;
mod shard;
#[allow(dead_code, reason = "only the data set uses it")]
#[path = "../../../crates/bench/src/user_range.rs"]
mod user_range;

use std::collections::{BTreeMap, HashSet};
use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use clap::Parser;
use freshledger_compact::{Dictionary, ResponseDecoder, ResponseEncoder};
use freshledger_merkle::log::{self, LeafReader, MemoryTree};
use freshledger_merkle::state::{self, PageAccess};
use freshledger_proof::state::compute_proof_root;
use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, ShardAnswer, ShardRequest};
use freshledger_protocol::*;
use freshledger_replica::CertifiedRound;
use freshledger_replica::prover::{build_response, prove_shard};
use freshledger_wire::{Response, ResponseFrame};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp, Zipf};

use crate::lower_bound::Traversal;
use crate::shard::Shard;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: u8 = 64;
const CELL_COUNT: u8 = 3;
const SHARD_WRITE_RATE: f64 = 30_000.0 / SHARD_COUNT as f64;
const CLIENT_WRITE_RATE: f64 = 30_000.0 / 12_000.0;
/// A call has 9.45 checks on average.
const CLIENT_CHECK_CALL_RATE: f64 = 250_000.0 / 12_000.0 / 9.45;
/// An assumption: 12,000 requests/s on a node, and a round every 2 ms.
const ROUND_NONCE_COUNT: u32 = 24;
const WARMUP_SECONDS: f64 = 10.0;
const RUN_SECONDS: f64 = 40.0;
const CLIENT_COUNT: u64 = 100;

#[derive(Clone, Copy, Parser)]
struct Options {
    /// The deleted accounts of the cluster
    #[arg(long, default_value_t = 10_000)]
    deleted_count: usize,
    /// Restore without the frontiers of the old heads
    #[arg(long)]
    without_frontiers: bool,
    /// Keep all connections, instead of losing a third after the warm-up
    #[arg(long)]
    without_failover: bool,
    /// Declare nothing
    #[arg(long)]
    without_declarations: bool,
    /// Send what follows from the request too
    #[arg(long)]
    without_relative_frames: bool,
}

#[derive(Default)]
struct Totals {
    operation_count: usize,
    rows: BTreeMap<&'static str, usize>,
}

impl Totals {
    fn add_value(&mut self, row: &'static str, value: usize) {
        *self.rows.entry(row).or_default() += value;
    }

    fn measure_time<T>(&mut self, row: &'static str, function: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = black_box(function());
        self.add_value(row, start.elapsed().as_nanos() as usize);
        result
    }
}

struct Client<'a> {
    shard: &'a Shard,
    options: Options,
    rng: SmallRng,
    seconds: f64,
    known_sizes: Vec<u64>,
    known_subtrees: Vec<HashSet<Range<usize>>>,
    /// The shards whose frontier an ideal client has.
    linked_shards: ShardMask,
    dictionary: Dictionary,
    connections: [(ResponseEncoder, ResponseDecoder); CELL_COUNT as usize],
    /// The parts of the next request.
    requests: Vec<ShardRequest>,
}

fn open_connection(
    options: Options,
    dictionary: &Dictionary,
) -> (ResponseEncoder, ResponseDecoder) {
    let encoder = match options.without_relative_frames {
        true => ResponseEncoder::default(),
        false => ResponseEncoder::for_prover(),
    };
    (encoder, ResponseDecoder::new(SHARD_COUNT, dictionary.clone()))
}

impl<'a> Client<'a> {
    fn new(shard: &'a Shard, options: Options, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let size = shard.build_version(ShardId(0), 0.0).head.size;
        let known_sizes = Vec::from_iter((0..SHARD_COUNT).map(|_| rng.random_range(1..size)));
        let dictionary = Dictionary::default();
        for (size, index) in known_sizes.iter().zip(0..).filter(|_| !options.without_frontiers) {
            let frontier = log::read_frontier(&shard.log, *size).unwrap();
            dictionary.set_frontier(ShardId(index), frontier.into());
        }
        Self {
            shard,
            options,
            seconds: 0.0,
            known_sizes,
            known_subtrees: vec![HashSet::new(); SHARD_COUNT.into()],
            linked_shards: ShardMask::EMPTY,
            connections: std::array::from_fn(|_| open_connection(options, &dictionary)),
            dictionary,
            requests: Vec::new(),
            rng,
        }
    }

    /// Reads documents and accounts, and then only the memberships that can raise a role.
    fn run_checks(&mut self, count: usize, is_restore: bool, totals: &mut Totals) {
        let (dataset, rng) = (self.shard.dataset, &mut self.rng);
        let mut steps = [BTreeMap::<u8, Vec<Read>>::new(), BTreeMap::new()];
        steps[0].extend((0..SHARD_COUNT).filter(|_| is_restore).map(|shard| (shard, Vec::new())));
        let popularity = Zipf::new((dataset.document_count * u64::from(SHARD_COUNT)) as f64, 0.9);
        for _ in 0..count {
            let bits = distributions::mix_bits(rng.sample(popularity.unwrap()) as u64);
            let (shard, index) = (bits as u8 % SHARD_COUNT, (bits >> 8) % dataset.document_count);
            let document = dataset.get_document(index);
            let offset =
                rng.random_range(0..document.grantees.count + u64::from(document.group.is_some()));
            let user = match document.group {
                _ if rng.random_bool(0.2) => rng.random_range(0..dataset.user_count),
                Some(group) if offset == document.grantees.count => {
                    let members = dataset.get_members(group);
                    members.get_user(rng.random_range(0..members.count))
                }
                _ => document.grantees.get_user(offset),
            };
            let principal = dataset.format_user(user);
            let position = EntryPosition::for_principal(&principal);
            let object = ObjectKey::for_document(&dataset.format_document(index));
            steps[0].entry(shard).or_default().push(Read::Access { object, position });
            let account = ObjectKey::for_account(&principal);
            let mut add_read = |step: usize, read: Read| {
                let shard = read.object().compute_shard(SHARD_COUNT).0 ^ shard;
                steps[step].entry(shard).or_default().push(read);
            };
            add_read(0, Read::Header { object: account });
            if let Some(group) = document.group
                && document.removal.is_none()
                && document.find_direct_role(user) < Some(Role::Commenter)
            {
                let object = dataset.build_object_write(group).compute_object_key();
                add_read(1, Read::Entry { object, position });
            }
        }
        totals.operation_count += if is_restore { 1 } else { count };
        self.run_step(&steps[0], false, totals);
        if is_restore {
            return self.run_follow_up(&steps[1], totals);
        }
        self.seconds += 0.01;
        self.run_step(&steps[1], false, totals);
    }

    fn run_follow_up(&mut self, step: &BTreeMap<u8, Vec<Read>>, totals: &mut Totals) {
        for cell in 0..CELL_COUNT {
            let (mut hints, mut proofs) = (Vec::new(), Vec::new());
            for (&shard, reads) in step.iter().filter(|(shard, _)| *shard % CELL_COUNT == cell) {
                let answer = self.build_answer(ShardId(shard), reads, false, totals);
                hints.extend(reads);
                proofs.push((ShardId(shard), answer.state_proof));
            }
            for response in
                [Response::GroupHints(hints), Response::StateProofs(proofs, Default::default())]
            {
                let bytes = encode(&ResponseFrame { id: 1, response, credit: Some(1) }).len();
                for row in ["total: borsh", "total: compact", "part: hints and follow-ups"] {
                    totals.add_value(row, bytes);
                }
            }
        }
    }

    fn run_step(&mut self, step: &BTreeMap<u8, Vec<Read>>, is_write: bool, totals: &mut Totals) {
        for cell in 0..CELL_COUNT {
            self.requests.clear();
            let reads = step.iter().filter(|(shard, _)| *shard % CELL_COUNT == cell);
            let answers =
                Vec::from_iter(reads.map(|(shard, reads)| {
                    self.build_answer(ShardId(*shard), reads, is_write, totals)
                }));
            if !answers.is_empty() {
                self.send_response(cell, answers, totals);
            }
        }
    }

    fn build_answer(
        &mut self,
        shard: ShardId,
        reads: &[Read],
        is_write: bool,
        totals: &mut Totals,
    ) -> ShardAnswer {
        let version = self.shard.build_version(shard, self.seconds);
        let Head { size, log_root, state_root, .. } = version.head;
        let known_size = std::mem::replace(&mut self.known_sizes[shard.index()], size);
        let mut request =
            ShardRequest { reads: reads.to_vec(), ..ShardRequest::new(shard, known_size) };
        let indexes = Vec::from_iter(is_write.then(|| Some(size - self.rng.random_range(1..=3))));
        for &index in indexes.iter().flatten() {
            let leaves = self.shard.log.read_leaves(index, 1, usize::MAX).unwrap();
            if let LeafContent::Write { write, .. } = decode::<Leaf>(&leaves[0]).unwrap().content {
                request.writes.push(write);
            }
        }
        let mut answer = totals.measure_time("ns: prove", || {
            prove_shard(&request, &version, &indexes, known_size, &self.shard.log, PageAccess::Load)
                .unwrap()
        });
        let (mut queries, proof) = (Vec::new(), &answer.consistency_proof);
        reads.iter().for_each(|read| read.append_queries(&mut queries));
        totals.measure_time("ns: verify links", || {
            log::verify_prefix(known_size, size, &log_root, proof).unwrap()
        });
        if !reads.is_empty() {
            totals.measure_time("ns: verify state", || {
                state::verify_proof(&state_root, &queries, &answer.state_proof).unwrap()
            });
        }
        totals.add_value("count: answers", 1);
        totals.add_value("borsh: links", 32 * proof.len());
        totals.add_value("borsh: state proofs", answer.state_proof.len());
        totals.add_value("borsh: leaves", answer.leaves.iter().map(|(_, leaf)| leaf.len()).sum());
        totals.add_value("borsh: leaves proofs", 32 * answer.leaves_proof.len());
        let extension = freshledger_compact::split_prefix_proof(
            known_size,
            proof,
            version.frontier.as_ref().unwrap(),
        );
        let extension = extension.filter(|_| self.linked_shards.contains(shard));
        self.linked_shards.insert(shard);
        totals.add_value(
            "bound: links",
            32 * extension.map_or(proof.len(), |(_, hashes)| hashes.len()),
        );
        let known_subtrees = &mut self.known_subtrees[shard.index()];
        Traversal { keys: &self.shard.keys, queries: &queries, known_subtrees, totals }
            .count_tree();
        // The shards share one tree here, but must share no cache entry.
        let salt = log::hash_leaf(&[shard.0]);
        for part in &answer.hints.state_proof_parts {
            if let state::ProofPart::Hash { offset } = *part {
                let bytes = answer.state_proof[offset..].iter_mut();
                bytes.zip(salt).for_each(|(byte, salt)| *byte ^= salt);
            }
        }
        if !reads.is_empty() {
            answer.head.state_root = compute_proof_root(&queries, &answer.state_proof).unwrap();
        }
        self.requests.push(request);
        answer
    }

    fn send_response(&mut self, cell: u8, answers: Vec<ShardAnswer>, totals: &mut Totals) {
        let shard_mask: ShardMask =
            (cell..SHARD_COUNT).step_by(CELL_COUNT.into()).map(ShardId).collect();
        let heads = Vec::from_iter(
            (shard_mask.iter().map(|shard| self.shard.build_version(shard, self.seconds).head))
                .chain(answers.iter().map(|answer| answer.head)),
        );
        let nonces = Vec::from_iter((0..ROUND_NONCE_COUNT).map(|_| Nonce(self.rng.random())));
        let nonce_tree =
            Arc::new(MemoryTree::from_leaf_hashes(nonces.iter().map(Nonce::hash_leaf).collect()));
        let heads_tree = Arc::new(freshledger_merkle::build_heads_tree(SHARD_COUNT, &heads));
        let signatures = (1..=3).map(|node| NodeSignature {
            time: None,
            node: NodeId(node),
            shard_mask,
            signature: Signature([0; 64]),
        });
        let certificate = Certificate {
            nonce_root: nonce_tree.root(),
            heads_root: heads_tree.root(),
            signatures: signatures.collect(),
        };
        let round = CertifiedRound { certificate, nonce_tree, heads_tree, subtree_path: None };
        let response = build_response(&round, self.rng.random_range(0..ROUND_NONCE_COUNT), answers);
        let absent_hashes =
            [ABSENT_HEAD_HASH, log::hash_children(&ABSENT_HEAD_HASH, &ABSENT_HEAD_HASH)];
        let present_hashes =
            response.heads_proof.iter().filter(|hash| !absent_hashes.contains(hash));
        totals.add_value("count: responses", 1);
        totals.add_value("borsh: heads", response.answers.len() * encode(&heads[0]).len());
        totals.add_value("borsh: certificates", encode(&response.certificate).len());
        totals.add_value("borsh: nonce proofs", 32 * response.nonce_proof.len());
        totals.add_value("borsh: heads proofs", 32 * response.heads_proof.len());
        totals.add_value("bound: signatures", 3 * 64);
        totals.add_value(
            "bound: nonce and heads proofs",
            32 * (response.nonce_proof.len() + present_hashes.count()),
        );
        let request = CertifiedRequest {
            nonce: nonces[response.nonce_index as usize],
            manifest_version: 1,
            is_bulk: false,
            shards: std::mem::take(&mut self.requests),
        };
        let frame =
            ResponseFrame { id: 1, response: Response::Certified(response), credit: Some(100_000) };
        let (encoder, decoder) = &mut self.connections[usize::from(cell)];
        if !self.options.without_declarations
            && let Some(declaration) = decoder.build_declaration(&request)
        {
            totals.add_value("request: declarations", encode(&declaration).len());
            encoder.record_declaration(&declaration);
        }
        count_parts(encoder, frame.clone(), totals);
        let borsh = totals.measure_time("ns: encode borsh", || encode(&frame));
        let compact = totals.measure_time("ns: encode compact", || encoder.encode_frame(&frame));
        totals.measure_time("ns: decode borsh", || decode::<ResponseFrame>(&borsh).unwrap());
        let decoded = totals.measure_time("ns: decode compact", || {
            decoder.decode_frame(&compact, |_| Some(&request)).unwrap()
        });
        assert_eq!(decoded, frame);
        totals.add_value("total: borsh", borsh.len());
        totals.add_value("total: compact", compact.len());
    }

    /// Restores, and then runs as a client of the fleet. Returns the restore, the checks and the writes.
    fn run_calls(mut self) -> [Totals; 3] {
        let [mut restore, mut checks, mut writes] = <[Totals; 3]>::default();
        self.run_checks(256, true, &mut restore);
        // A client of the fleet starts with the heads alone.
        self.dictionary = Dictionary::default();
        self.connections = std::array::from_fn(|_| open_connection(self.options, &self.dictionary));
        self.run_checks(0, true, &mut Totals::default());
        let call_rate = CLIENT_WRITE_RATE + CLIENT_CHECK_CALL_RATE;
        let mut failed_cell = (!self.options.without_failover).then_some(0);
        while self.seconds < RUN_SECONDS - 1.0 {
            if self.seconds < WARMUP_SECONDS {
                (checks, writes) = Default::default();
            } else if let Some(cell) = failed_cell.take() {
                // A zone fails, with a third of the connections.
                self.connections[cell] = open_connection(self.options, &self.dictionary);
            }
            if self.rng.random_bool(CLIENT_WRITE_RATE / call_rate) {
                let shard = self.rng.random_range(0..SHARD_COUNT);
                self.run_step(&[(shard, Vec::new())].into(), true, &mut writes);
                writes.operation_count += 1;
            } else {
                let batch_count = self.rng.random_range(1.0..6.0f64).exp2().round() as usize;
                let count = if self.rng.random() { 1 } else { batch_count };
                self.run_checks(count, false, &mut checks);
            }
            self.seconds += self.rng.sample(Exp::new(call_rate).unwrap());
        }
        [restore, checks, writes]
    }
}

/// Removes one part of `frame` after the other, and counts by how much its encoding shrinks.
fn count_parts(encoder: &ResponseEncoder, mut frame: ResponseFrame, totals: &mut Totals) {
    let removals: [(_, fn(&mut CertifiedResponse)); _] = [
        // One byte stays, because an answer without a proof has a state root.
        ("part: state proofs", |it| {
            for answer in &mut it.answers {
                answer.state_proof.truncate(1);
                answer.hints.state_proof_parts.clear();
            }
        }),
        ("part: leaves", |it| {
            for answer in &mut it.answers {
                (answer.write_leaf_indexes, answer.leaves, answer.leaves_proof) =
                    Default::default();
            }
        }),
        ("part: heads and links", |it| it.answers.clear()),
        ("part: heads proofs", |it| it.heads_proof.clear()),
        ("part: nonce proofs", |it| it.nonce_proof.clear()),
        ("part: signatures", |it| it.certificate.signatures.clear()),
    ];
    let mut byte_count = encoder.clone().encode_frame(&frame).len();
    for (row, remove_part) in removals {
        if let Response::Certified(response) = &mut frame.response {
            remove_part(response);
        }
        let remaining_count = encoder.clone().encode_frame(&frame).len();
        totals
            .add_value(row, std::mem::replace(&mut byte_count, remaining_count) - remaining_count);
    }
    totals.add_value("part: other fields", byte_count);
}

fn main() {
    let options = Options::parse();
    let shard = Shard::new(options.deleted_count);
    let clients = Vec::from_iter(
        (0..CLIENT_COUNT).map(|seed| Client::new(&shard, options, seed).run_calls()),
    );
    println!(
        "{:52}{:>12}{:>12}{:>12}",
        "median of the clients' means", "restore", "check", "write"
    );
    for row in clients[0][1].rows.keys() {
        print!("{row:52}");
        for index in 0..3 {
            let compute_mean = |totals: &Totals| {
                *totals.rows.get(row).unwrap_or(&0) as f64 / totals.operation_count as f64
            };
            let mut means =
                Vec::from_iter(clients.iter().map(|totals| compute_mean(&totals[index])));
            means.sort_by(f64::total_cmp);
            print!("{:12.2}", means[means.len() / 2]);
        }
        println!();
    }
}
