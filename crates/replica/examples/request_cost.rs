//! Measures a node's work for a restore and for a batched write, on one thread; see
//! `journal/server-cpu.md`. Every proof is verified, and two builds must print the same digests.
//!
//! Run with `cargo run --release -p freshledger-replica --example request_cost -- RECORDS`, and
//! optionally `restores`, `batches` or `writes`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use freshledger_compact::ResponseEncoder;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{MemoryLog, hash_children, hash_leaf};
use freshledger_merkle::state::{PageAccess, drop_trees, verify_proof};
use freshledger_protocol::limits::WINDOW_DEFAULT;
use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{
    Certificate, Command, CredentialId, DocumentChange, EntryPosition, FormatVersion, Identifier,
    ObjectKey, Principal, PublicKey, Read, RequestId, Role, ShardId, Write, WriteBody, encode,
};
use freshledger_replica::prover::{
    RestoreHints, append_hints, prefetch_for_hints, prefetch_for_proofs, prove_shard,
};
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_replica::{CommittedEntry, EntryData, RaftPosition};
use freshledger_wire::{Response, ResponseFrame};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use uuid::Uuid;

const SHARD_COUNT: usize = 64;
const RESTORE_CHECK_COUNT: usize = 256;
const RESTORE_COUNT: usize = 1_500;
const WRITE_COUNT: usize = 300_000;

#[global_allocator]
static ALLOCATOR: freshledger_allocator::Allocator = freshledger_allocator::Allocator;

struct Node {
    machines: Vec<StateMachine>,
    /// The number of direct grants of each document.
    grant_counts: Vec<u64>,
    random: SmallRng,
}

fn main() {
    let record_count = std::env::args().nth(1).map_or(2_000_000, |text| text.parse().unwrap());
    let start = Instant::now();
    let mut node = Node::load_records(record_count);
    println!("load: {:.2?}/record", start.elapsed() / record_count as u32);
    let is_selected = |phase| std::env::args().nth(2).is_none_or(|selected| selected == phase);
    if is_selected("restores") {
        node.measure_restores();
    }
    for (phase, entry_size) in [("batches", 75), ("writes", 1)] {
        if is_selected(phase) {
            node.measure_writes(entry_size);
        }
    }
}

fn build_id(number: u64) -> Identifier {
    let uuid = Uuid::from_bytes(SmallRng::seed_from_u64(number).random());
    Identifier::parse("id", uuid.hyphenated().encode_lower(&mut Uuid::encode_buffer())).unwrap()
}

fn build_user(document: usize, offset: u64) -> Principal {
    Principal::User(build_id((document as u64) << 32 | offset))
}

fn build_write(document: usize, changes: Vec<DocumentChange>) -> WriteBody {
    WriteBody::Document { document: build_id(!(document as u64)), changes }
}

/// A low quantile ignores the samples that another process has interrupted.
fn compute_first_quartile(mut durations: Vec<Duration>) -> Duration {
    durations.sort();
    durations[durations.len() / 4]
}

fn format_digest(digest: &Hash) -> String {
    String::from_iter(digest[..4].iter().map(|byte| format!("{byte:02x}")))
}

impl Node {
    fn load_records(record_count: usize) -> Self {
        let (root_key, shard) = (PublicKey([0; 32]), ShardId(0));
        let config = StateMachineConfig { root_key, shard, shard_count: 1, window: WINDOW_DEFAULT };
        let mut random = SmallRng::seed_from_u64(1);
        let draw_count = |_| (random.random::<f64>().powf(-1.0 / 1.245) as u64).min(900);
        let grant_counts = Vec::from_iter((0..record_count / 4).map(draw_count));
        let machines = (0..SHARD_COUNT).map(|_| StateMachine::new(config.clone())).collect();
        let mut node = Self { machines, grant_counts, random };
        for index in 0..SHARD_COUNT {
            let documents = Vec::from_iter((index..record_count / 4).step_by(SHARD_COUNT));
            for chunk in documents.chunks(256) {
                let writes = chunk.iter().map(|&document| node.build_document(document)).collect();
                node.apply_writes(index, writes);
            }
        }
        node
    }

    fn build_document(&self, document: usize) -> WriteBody {
        let users = (0..self.grant_counts[document]).map(|offset| build_user(document, offset));
        let group = (document % 10 == 9).then(|| Principal::Group(build_id(document as u64)));
        let grants = users.chain(group).map(|it| DocumentChange::Grant(it, Role::Commenter));
        build_write(document, grants.collect())
    }

    /// Returns the time of applying one entry, and of freeing the version that it replaces.
    fn apply_writes(&mut self, index: usize, bodies: Vec<WriteBody>) -> Duration {
        let machine = &mut self.machines[index];
        let (base_size, old_state) = (machine.version().head.size, machine.version().state.clone());
        let mut commands = vec![encode(&Command::Upgrade(FormatVersion::NEWEST))];
        commands.extend(bodies.into_iter().map(|body| {
            let request_id = RequestId(self.random.random());
            let write = Write { request_id, base_size, if_version: None, body, actor: None };
            encode(&Command::Write(CredentialId(1), write))
        }));
        let data = encode(&EntryData { timestamp_ms: base_size, commands }).into();
        let (entry, start) =
            (CommittedEntry { position: RaftPosition::default(), data }, Instant::now());
        machine.apply(&entry, |_, _| {}).unwrap();
        drop_trees([old_state]);
        start.elapsed()
    }

    fn draw_restore(&mut self) -> Vec<ShardRequest> {
        let popularity = Zipf::new(self.grant_counts.len() as f64, 0.9).unwrap();
        let mut requests = vec![ShardRequest::new(ShardId(0), 0); SHARD_COUNT];
        for _ in 0..RESTORE_CHECK_COUNT {
            let document = self.random.sample(popularity) as usize - 1;
            let offset = match self.random.random_bool(0.2) {
                true => self.random.random_range(1_000..1 << 32),
                false => self.random.random_range(0..self.grant_counts[document]),
            };
            let user = build_user(document, offset);
            let object = ObjectKey::for_document(&build_id(!(document as u64)));
            let position = EntryPosition::for_principal(&user);
            requests[document % SHARD_COUNT].reads.push(Read::Access { object, position });
            let object = ObjectKey::for_account(&user);
            let shard = object.compute_shard(SHARD_COUNT as u8);
            requests[shard.index()].reads.push(Read::Header { object });
        }
        requests
    }

    fn measure_restores(&mut self) {
        let (mut samples, mut digest) = (<[Vec<Duration>; 3]>::default(), Hash::default());
        let (log, mut byte_count) = (MemoryLog::default(), 0);
        for _ in 0..RESTORE_COUNT {
            let requests = self.draw_restore();
            let versions = self.machines.iter().map(|machine| &**machine.version());
            let jobs = Vec::from_iter(requests.iter().zip(versions));
            let (start, mut hints) = (Instant::now(), RestoreHints::default());
            let shards = Vec::from_iter(jobs.iter().map(|(it, version)| (&it.reads, *version)));
            for (reads, version) in prefetch_for_hints(&shards) {
                append_hints(reads, &version.state, &mut hints);
            }
            let (hinted_at, mut answers) = (Instant::now(), Vec::new());
            for chunk in jobs.chunks(8) {
                prefetch_for_proofs(chunk.iter().map(|(it, version)| (&it.reads[..], *version)));
                answers.extend(chunk.iter().map(|(request, version)| {
                    prove_shard(request, version, &[], 0, &log, PageAccess::CachedOnly).unwrap()
                }));
            }
            let proven_at = Instant::now();
            for (request, answer) in requests.iter().zip(&answers) {
                let mut queries = Vec::new();
                request.reads.iter().for_each(|read| read.append_queries(&mut queries));
                let root = &answer.head.state_root;
                assert!(
                    queries.is_empty() || verify_proof(root, &queries, &answer.state_proof).is_ok()
                );
                digest = hash_children(&digest, &hash_leaf(&answer.state_proof));
            }
            hints.reads.sort_by_key(encode);
            digest = hash_children(&digest, &hash_leaf(&encode(&hints.reads)));
            let certificate =
                Certificate { nonce_root: digest, heads_root: digest, signatures: Vec::new() };
            let (nonce_proof, heads_proof, nonce_index, nonce_count) = Default::default();
            let response = Response::Certified(CertifiedResponse {
                certificate,
                nonce_index,
                nonce_count,
                nonce_proof,
                heads_proof,
                answers,
            });
            let (frame, verified_at) =
                (ResponseFrame { id: 1, response, credit: Some(1) }, Instant::now());
            byte_count += ResponseEncoder::for_prover().encode_frame(&frame).len();
            let durations = [hinted_at - start, proven_at - hinted_at, verified_at.elapsed()];
            samples.iter_mut().zip(durations).for_each(|(list, duration)| list.push(duration));
        }
        let [hints, proofs, encoding] = samples.map(|it| compute_first_quartile(it).as_micros());
        println!(
            "restore: hints {hints} us, proofs {proofs} us, encoding {encoding} us, {} bytes, digest {}",
            byte_count / RESTORE_COUNT,
            format_digest(&digest)
        );
    }

    /// Half of the writes grant a role to a new user, and the others revoke the shard's oldest such grant.
    fn measure_writes(&mut self, entry_size: usize) {
        let popularity = Zipf::new((self.grant_counts.len() / SHARD_COUNT) as f64, 0.9).unwrap();
        let (mut live_grants, mut durations) = (vec![VecDeque::new(); SHARD_COUNT], Vec::new());
        for index in (0..SHARD_COUNT).cycle().take(WRITE_COUNT / entry_size) {
            let mut draw_write = |_| {
                let grants = &mut live_grants[index];
                if grants.len() > 64
                    && let Some((document, user)) = grants.pop_front()
                {
                    return build_write(document, vec![DocumentChange::Revoke(user)]);
                }
                let document = (self.random.sample(popularity) as usize - 1) * SHARD_COUNT + index;
                let user = Principal::User(build_id(self.random.random()));
                grants.push_back((document, user.clone()));
                build_write(document, vec![DocumentChange::Grant(user, Role::Editor)])
            };
            let writes = (0..entry_size).map(&mut draw_write).collect();
            durations.push(self.apply_writes(index, writes) / entry_size as u32);
        }
        let roots = self.machines.iter().map(|machine| machine.version().head.state_root);
        let digest = roots.fold(Hash::default(), |digest, root| hash_children(&digest, &root));
        let trees = self.machines.iter().map(|machine| &machine.version().state);
        let (byte_count, record_count) = trees.fold((0, 0), |(bytes, records), tree| {
            (bytes + tree.dirty_bytes().get(), records + tree.record_count())
        });
        println!(
            "{entry_size} writes/entry: {:.2?}/write, {:.1} bytes/record, digest {}",
            compute_first_quartile(durations),
            byte_count as f64 / record_count as f64,
            format_digest(&digest)
        );
    }
}
