//! Builds one cell of the reference deployment (21 of 64 shards, 50 million records in all, about
//! 4 GB of memory), and measures its part of a request. Run with `cargo run --release`.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Instant;

use freshledger_merkle::log::{self, MemoryTree};
use freshledger_merkle::state::{self, Editor, PageAccess, Query, StateTree};
use freshledger_protocol::{EntryPosition, ObjectKey, ObjectKind, Read};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: u64 = 64;
const CELL_SHARD_COUNT: u64 = 21;
const DOCUMENT_COUNT: u64 = 12_000_000;
const USER_COUNT: u64 = 2_000_000;
const DELETED_ACCOUNT_COUNT: u64 = USER_COUNT / 200;
const SAMPLE_COUNT: usize = 1_500;

fn hash_indexes(first: u64, second: u64) -> [u8; 32] {
    log::hash_leaf([first.to_le_bytes(), second.to_le_bytes()].as_flattened())
}

fn build_object(kind: ObjectKind, index: u64) -> ObjectKey {
    ObjectKey { kind, digest: hash_indexes(u64::MAX - kind as u64, index) }
}

fn build_position(document: u64, grant_index: u64) -> EntryPosition {
    EntryPosition { section: 2, digest: hash_indexes(document, grant_index) }
}

fn count_grants(document: u64) -> u64 {
    (SmallRng::seed_from_u64(document).random::<f64>().powf(-1.0 / 1.245) as u64).min(900)
}

fn insert_document(editor: &mut Editor, document: u64) {
    let object = build_object(ObjectKind::Document, document);
    editor.insert(object.to_header_key(), &[1; 18]).unwrap();
    let group =
        document.is_multiple_of(10).then_some(EntryPosition { section: 1, digest: [7; 32] });
    let grants = (0..count_grants(document)).map(|index| build_position(document, index));
    for position in grants.chain(group) {
        editor.insert(object.to_entry_key(&position), &[1; 44]).unwrap();
    }
}

fn build_tree(shard: u64) -> StateTree {
    let list_indexes = |count| (shard..count).step_by(SHARD_COUNT as usize);
    let mut editor = StateTree::new().edit();
    list_indexes(DOCUMENT_COUNT).for_each(|document| insert_document(&mut editor, document));
    for account in list_indexes(DELETED_ACCOUNT_COUNT) {
        editor
            .insert(build_object(ObjectKind::Account, account).to_header_key(), &[1; 18])
            .unwrap();
    }
    editor.finish()
}

/// Returns the queries on each shard of the cell, for reads of documents and accounts on all shards.
fn sample_queries(
    rng: &mut SmallRng,
    document_count: usize,
    account_count: usize,
) -> Vec<Vec<Query>> {
    let mut queries = vec![Vec::new(); SHARD_COUNT as usize];
    for _ in 0..document_count {
        let document = rng.sample(Zipf::new(DOCUMENT_COUNT as f64, 0.9).unwrap()) as u64 - 1;
        let grant_index = if rng.random_bool(0.2) {
            rng.random()
        } else {
            rng.random_range(0..count_grants(document))
        };
        let object = build_object(ObjectKind::Document, document);
        let read = Read::Access { object, position: build_position(document, grant_index) };
        read.append_queries(&mut queries[(document % SHARD_COUNT) as usize]);
    }
    for _ in 0..account_count {
        let account = rng.random_range(0..USER_COUNT);
        let read = Read::Header { object: build_object(ObjectKind::Account, account) };
        read.append_queries(&mut queries[(account % SHARD_COUNT) as usize]);
    }
    queries.truncate(CELL_SHARD_COUNT as usize);
    queries
}

type Shard<'a> = (&'a StateTree, Vec<Query>);

fn prefetch_shards(shards: &[Shard]) {
    state::prefetch_paths(
        shards.iter().flat_map(|(tree, queries)| queries.iter().map(|query| (*tree, query.first))),
    );
}

/// Proves `shards`, and prefetches `prefetch_count` of them at a time.
fn prove_shards(shards: &[Shard], prefetch_count: usize) -> Vec<Vec<u8>> {
    let mut proofs = Vec::with_capacity(shards.len());
    for chunk in shards.chunks(prefetch_count.max(1)) {
        if prefetch_count > 0 {
            prefetch_shards(chunk);
        }
        proofs.extend(
            chunk.iter().map(|(tree, queries)| tree.prove(queries, PageAccess::Load).unwrap()),
        );
    }
    proofs
}

#[derive(Default)]
struct Samples(BTreeMap<&'static str, Vec<usize>>);

impl Samples {
    fn add_sample(&mut self, name: &'static str, value: usize) {
        self.0.entry(name).or_default().push(value);
    }

    fn measure<T>(&mut self, name: &'static str, function: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = black_box(function());
        self.add_sample(name, start.elapsed().as_nanos() as usize);
        result
    }

    fn print_medians(self, title: &str) {
        println!("{title}");
        for (name, mut values) in self.0 {
            values.sort_unstable();
            println!("  {name:36} {}", values[values.len() / 2]);
        }
    }
}

fn measure_checks(trees: &[StateTree], check_count: usize, rng: &mut SmallRng) {
    let mut sample_shards = |document_count, account_count| -> Vec<Shard> {
        let shards = trees.iter().zip(sample_queries(rng, document_count, account_count));
        shards.filter(|(_, queries)| !queries.is_empty()).collect()
    };
    let mut samples = Samples::default();
    for _ in 0..SAMPLE_COUNT {
        let count_bytes = |shards: Vec<Shard>| prove_shards(&shards, 0).concat().len();
        samples.add_sample("bytes, documents", count_bytes(sample_shards(check_count, 0)));
        samples.add_sample("bytes, both", count_bytes(sample_shards(check_count, check_count)));
        for (name, count) in [("prove ns, no prefetch", 0), ("prove ns, prefetch by shard", 1)] {
            let shards = sample_shards(check_count, check_count);
            samples.measure(name, || prove_shards(&shards, count));
        }
        let shards = sample_shards(check_count, check_count);
        let proofs = samples.measure("prove ns, prefetch by request", || prove_shards(&shards, 64));
        let roots = Vec::from_iter(shards.iter().map(|(tree, _)| tree.root()));
        samples.measure("verify ns", || {
            for (((_, queries), root), proof) in shards.iter().zip(&roots).zip(&proofs) {
                black_box(state::verify_proof(root, queries, proof).unwrap());
            }
        });
    }
    samples.print_medians(&format!("one cell's part of {check_count} checks"));
}

fn measure_consistency(rng: &mut SmallRng) {
    let size = DOCUMENT_COUNT / SHARD_COUNT;
    let tree =
        MemoryTree::from_leaf_hashes((0..size).map(|index| hash_indexes(index, 0)).collect());
    let (root, mut samples) = (tree.root(), Samples::default());
    for _ in 0..SAMPLE_COUNT {
        let old_size = rng.random_range(1..size);
        let proof =
            samples.measure("prove ns", || log::prove_prefix(&tree, old_size, size).unwrap());
        samples.measure("verify ns", || log::verify_prefix(old_size, size, &root, &proof).unwrap());
        samples.add_sample("bytes", proof.as_flattened().len());
    }
    samples.print_medians("one consistency proof, from memory");
}

fn main() {
    let builders = (0..CELL_SHARD_COUNT).map(|shard| std::thread::spawn(move || build_tree(shard)));
    let builders = Vec::from_iter(builders);
    let trees = Vec::from_iter(builders.into_iter().map(|builder| builder.join().unwrap()));
    let rng = &mut SmallRng::seed_from_u64(1);
    for check_count in [256, 64] {
        measure_checks(&trees, check_count, rng);
    }
    measure_consistency(rng);
}
