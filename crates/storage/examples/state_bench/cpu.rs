//! The CPU cost of each tree operation, with every page resident.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use freshledger_merkle::state::{
    KEY_MAX, KEY_MIN, PageAccess, Query, StateTree, increment_key, prefetch_paths, verify_proof,
};

use crate::workload::{Dataset, SKEWS, Traffic, apply_writes};

/// Each figure is the median of this many samples, which hides preemption on a shared machine.
const SAMPLE_COUNT: usize = 1000;

/// Nearly all of this traffic goes to a few hundred documents of each shard.
const HOT_SKEW: (&str, f64) = ("hot", 1.5);

/// The mean duration of an operation in each sample.
#[derive(Default)]
struct Samples(Vec<Duration>);

impl Samples {
    fn measure<T>(&mut self, operation_count: usize, function: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = function();
        self.0.push(start.elapsed() / operation_count as u32);
        result
    }

    fn compute_median_nanoseconds(mut self) -> u128 {
        self.0.sort_unstable();
        self.0[self.0.len() / 2].as_nanos()
    }
}

pub(crate) fn measure_operations(dataset: Dataset) -> Result<()> {
    let mut trees = (0..dataset.shard_count)
        .map(|shard| {
            let tree = dataset.insert_accounts(&StateTree::new(), shard)?;
            dataset.insert_documents(&tree, &dataset.list_documents(shard))
        })
        .collect::<Result<Vec<_>>>()?;
    measure_rebuild(&trees[0])?;
    for (name, exponent) in SKEWS.into_iter().rev().chain([HOT_SKEW]) {
        let mut traffic = Traffic::new(dataset, exponent)?;
        for batch_size in [1024, 1] {
            let mut samples = Samples::default();
            for shard in (0..trees.len()).cycle().take(100_000 / batch_size) {
                let writes = traffic.draw_writes(shard, batch_size);
                samples.measure(batch_size, || {
                    apply_writes(&trees[shard], &writes).map(|tree| trees[shard] = tree)
                })?;
            }
            let write_ns = samples.compute_median_nanoseconds();
            println!("writes {name}: batch_size={batch_size} write_ns={write_ns}");
        }
        for batch_size in [1, 4, 64] {
            measure_checks(name, &trees, &mut traffic, batch_size)?;
        }
    }
    Ok(())
}

/// One sample is a request with `batch_size` checks on each shard.
fn measure_checks(
    name: &str,
    trees: &[StateTree],
    traffic: &mut Traffic,
    batch_size: usize,
) -> Result<()> {
    let [mut proving, mut verifying] = <[Samples; 2]>::default();
    let (check_count, mut proof_bytes) = (batch_size * trees.len(), 0);
    let roots = Vec::from_iter(trees.iter().map(StateTree::root));
    let sample_count = SAMPLE_COUNT / batch_size.isqrt();
    for _ in 0..sample_count {
        let requests = Vec::from_iter(
            trees
                .iter()
                .zip(0..)
                .map(|(tree, shard)| (tree, traffic.draw_checks(shard, batch_size))),
        );
        let proofs = proving.measure(check_count, || {
            prefetch_paths(requests.iter().flat_map(|(tree, checks)| {
                checks.queries.iter().map(move |query| (*tree, query.first))
            }));
            requests
                .iter()
                .map(|(tree, checks)| tree.prove(&checks.queries, PageAccess::CachedOnly))
                .collect::<Result<Vec<_>, _>>()
        })?;
        verifying.measure(check_count, || {
            requests.iter().zip(&proofs).zip(&roots).try_for_each(|(((_, checks), proof), root)| {
                checks.compare_results(&verify_proof(root, &checks.queries, proof)?)
            })
        })?;
        proof_bytes += proofs.iter().map(Vec::len).sum::<usize>();
    }
    let [prove_ns, verify_ns] = [proving, verifying].map(Samples::compute_median_nanoseconds);
    println!(
        "checks {name}: batch_size={batch_size} prove_ns={prove_ns} verify_ns={verify_ns} \
         proof_bytes={}",
        proof_bytes / (check_count * sample_count)
    );
    Ok(())
}

fn measure_rebuild(tree: &StateTree) -> Result<()> {
    const CHUNK_RECORDS: usize = 4096;
    let [mut proving, mut verifying, mut inserting] = <[Samples; 3]>::default();
    let (mut copy, mut next_key, mut proof_bytes) = (StateTree::new(), Some(KEY_MIN), 0);
    while let Some(first) = next_key {
        let queries = [Query { first, last: KEY_MAX, limit: CHUNK_RECORDS as u32 }];
        let proof = proving.measure(CHUNK_RECORDS, || tree.prove(&queries, PageAccess::Load))?;
        let results =
            verifying.measure(CHUNK_RECORDS, || verify_proof(&tree.root(), &queries, &proof))?;
        copy = inserting.measure(CHUNK_RECORDS, || {
            let mut editor = copy.edit();
            results[0].iter().try_for_each(|record| editor.insert(record.key, record.value))?;
            anyhow::Ok(editor.finish())
        })?;
        next_key = results[0].last().and_then(|record| increment_key(&record.key));
        proof_bytes += proof.len() as u64;
    }
    ensure!(copy.root() == tree.root(), "the rebuilt tree has another root");
    let [prove_ns, verify_ns, insert_ns] =
        [proving, verifying, inserting].map(Samples::compute_median_nanoseconds);
    println!(
        "rebuild: prove_ns={prove_ns} verify_ns={verify_ns} insert_ns={insert_ns} proof_bytes={}",
        proof_bytes / tree.record_count()
    );
    Ok(())
}
