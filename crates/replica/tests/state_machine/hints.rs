//! The hints for the marks of a restore.

use freshledger_merkle::state::StateTree;
use freshledger_protocol::account_filter::{Bucket, FilterStage, Fingerprint};
use freshledger_protocol::{ObjectKey, Read, encode};
use freshledger_replica::prover::{RestoreHints, append_hints};

#[test]
fn unsorted_reads_of_many_buckets_get_a_hint_for_exactly_the_marked_fingerprints() {
    let marks = Vec::from_iter((0..2_048).map(|index| Fingerprint::from_number(index << 13)));
    let (mut bucket, mut editor) = (Bucket::default(), StateTree::new().edit());
    bucket.take_marks(&mut &marks[..]);
    let records = bucket.into_records();
    assert!(records.len() >= 16, "{} buckets", records.len());
    records.iter().for_each(|(key, value)| editor.insert(*key, value).unwrap());
    editor.insert(FilterStage::compute_key(), &encode(&FilterStage::Complete)).unwrap();

    // Each multiple of 2^20 is the first fingerprint of a bucket, and its predecessor the last of one.
    let numbers = (0..64_u32).rev().flat_map(|index| [index << 18, ((index + 1) << 18) - 1]);
    let build_read = |number| Read::Mark {
        object: ObjectKey::for_membership(),
        fingerprint: Fingerprint::from_number(number),
    };
    let mut hints = RestoreHints::default();
    append_hints(&Vec::from_iter(numbers.map(build_read)), &editor.finish(), &mut hints);
    assert_eq!(hints.reads, Vec::from_iter((0..64).map(|index| build_read(index << 18))));
}
