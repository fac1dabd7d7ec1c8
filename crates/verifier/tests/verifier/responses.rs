//! Honest responses verify, are complete, and stay within their limits.

use std::cell::RefCell;

use bytes::Bytes;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{HashReader, LeafReader, MemoryLog, ReadError, Subtree};
use freshledger_merkle::state::PageAccess;
use freshledger_protocol::limits::{LEAF_READ_BYTES_MAX, WRITE_CHANGES_MAX};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    DocumentChange, EntryPosition, LeafRead, ObjectKey, Outcome, Read, Rejection, WriteBody,
};
use freshledger_replica::prover::{ProveError, prove_shard};

use crate::ledger::*;

fn read_leaf_indexes(ledger: &mut TestLedger, leaf_read: LeafRead) -> Vec<u64> {
    let request = ShardRequest { leaf_read: Some(leaf_read), ..ShardRequest::new(SHARD, 0) };
    let leaves =
        ledger.run_request(&mut ledger.create_tracker(), request).unwrap().into_results().leaves;
    assert!(
        leaves.iter().all(|leaf| leaf.bytes == ledger.shards[0].1.leaves()[leaf.index as usize])
    );
    leaves.iter().map(|leaf| leaf.index).collect()
}

#[test]
fn pages_of_any_size_list_every_entry_once() {
    let principals = ["anyone", "group:g", "group:h", "service:s", "user:a", "user:b"];
    let script =
        principals.map(|principal| format!("grant d {principal} viewer; grant e user:x owner;"));
    let mut ledger = TestLedger::new(1, &script.concat());
    let (mut tracker, object) = (ledger.create_tracker(), ObjectKey::for_document(&build_id("d")));
    for limit in 1..=7 {
        let (mut listed, mut next_start) = (Vec::new(), Some(EntryPosition::FIRST));
        while let Some(start) = next_start {
            let page = ledger.run_read(&mut tracker, Read::List { object, start, limit });
            listed.extend(page.entries().iter().map(|entry| entry.principal.to_string()));
            next_start = page.find_next_start();
        }
        listed.sort();
        assert_eq!(listed, principals);
    }
}

#[test]
fn receipts_follow_the_order_of_the_writes() {
    let mut ledger = TestLedger::new(1, "");
    let mut writes = ["untrash d", "delete d", "trash d", "trash e"]
        .map(|text| ledger.build_write(parse_body(text)))
        .to_vec();
    writes[3].base_size = 99;
    writes.push(writes[1].clone());
    let leaf_read = Some(LeafRead::Range { start: 1, count: 1 });
    let request = ShardRequest { writes, leaf_read, ..ShardRequest::new(SHARD, 0) };
    let results = ledger.run_request(&mut ledger.create_tracker(), request).unwrap().into_results();
    let receipts = results
        .writes
        .iter()
        .map(|write| write.map(|receipt| (receipt.leaf_index, receipt.outcome)));
    let (changed, rejected) =
        (Some((1, Outcome::Changed)), Outcome::Rejected(Rejection::DocumentDeleted));
    assert_eq!(
        Vec::from_iter(receipts),
        [Some((0, Outcome::Unchanged)), changed, Some((2, rejected)), None, changed]
    );
    assert_eq!(results.leaves.len(), 1);
}

#[test]
fn leaf_reads_end_at_the_count_the_head_or_the_first_leaf() {
    let mut ledger = TestLedger::new(1, &"trash d; trash e;".repeat(3));
    for (leaf_read, expected) in [
        (LeafRead::Range { start: 1, count: 2 }, &[1, 2][..]),
        (LeafRead::Range { start: 4, count: 9 }, &[4, 5]),
        (LeafRead::Range { start: u64::MAX, count: 9 }, &[]),
        (LeafRead::History { start: 4, count: 9 }, &[4, 2, 0]),
        (LeafRead::History { start: 5, count: 2 }, &[5, 3]),
        (LeafRead::History { start: 6, count: 2 }, &[]),
    ] {
        assert_eq!(read_leaf_indexes(&mut ledger, leaf_read), expected);
    }
}

#[test]
fn answers_with_large_leaves_are_bounded_in_bytes() {
    let mut ledger = TestLedger::new(1, "");
    let changes = vec![
        DocumentChange::Revoke(format!("user:{:0256}", 0).parse().unwrap());
        WRITE_CHANGES_MAX
    ];
    let body = WriteBody::Document { document: build_id("d"), changes };
    let indexes: Vec<_> =
        (0..12).map(|_| ledger.apply_write(&ledger.build_write(body.clone()))).collect();
    let count_max = LEAF_READ_BYTES_MAX.div_ceil(ledger.shards[0].1.leaves()[0].len());
    assert!(count_max < 12);
    for leaf_read in
        [LeafRead::Range { start: 0, count: 12 }, LeafRead::History { start: 11, count: 12 }]
    {
        assert!((1..=count_max).contains(&read_leaf_indexes(&mut ledger, leaf_read).len()));
    }
    let (machine, log) = &ledger.shards[0];
    let result = prove_shard(
        &ShardRequest::new(SHARD, 0),
        machine.version(),
        &indexes,
        0,
        log,
        PageAccess::Load,
    );
    assert_eq!(result.err(), Some(ProveError::ReusedRequestId));
}

#[test]
fn appends_after_certification_change_no_byte_of_an_answer() {
    let mut ledger = TestLedger::new(1, &"grant d user:a viewer;".repeat(5));
    let request = ShardRequest {
        writes: vec![ledger.build_write(parse_body("trash d"))],
        leaf_read: Some(LeafRead::Range { start: 2, count: 100 }),
        ..build_read_request(SHARD, build_access("d", "user:a"))
    };
    let expected = ledger.prove_request(&request, 3);
    let version = ledger.shards[0].0.version().clone();
    for _ in 0..20 {
        ledger.apply_script("revoke d user:a");
        let answer =
            prove_shard(&request, &version, &[Some(5)], 3, &ledger.shards[0].1, PageAccess::Load);
        assert_eq!(answer.as_ref(), Ok(&expected));
    }
}

/// Applies a write before and after each read of the prover.
struct AppendingReader(RefCell<TestLedger>);

impl AppendingReader {
    fn read_between_appends<T>(&self, read: impl FnOnce(&MemoryLog) -> T) -> T {
        let ledger = &mut *self.0.borrow_mut();
        ledger.apply_script("revoke d user:a");
        let result = read(&ledger.shards[0].1);
        ledger.apply_script("grant d user:a editor");
        result
    }
}

impl HashReader for AppendingReader {
    fn read_hashes(&self, subtrees: &[Subtree]) -> Result<Vec<Hash>, ReadError> {
        self.read_between_appends(|log| log.read_hashes(subtrees))
    }
}

impl LeafReader for AppendingReader {
    fn read_leaves(
        &self,
        start: u64,
        count: u64,
        bytes_max: usize,
    ) -> Result<Vec<Bytes>, ReadError> {
        self.read_between_appends(|log| log.read_leaves(start, count, bytes_max))
    }
}

#[test]
fn response_verifies_despite_an_append_between_every_two_steps_of_its_proofs() {
    for known_size in 1..=17 {
        let mut ledger = TestLedger::new(1, &"grant d user:a viewer;".repeat(known_size));
        let mut tracker = ledger.create_tracker();
        ledger.refresh_heads(&mut tracker).unwrap();
        ledger.apply_script("grant d user:b viewer; grant d user:c viewer");
        let request = ShardRequest {
            writes: vec![ledger.build_write(parse_body("revoke d user:b"))],
            leaf_read: Some(LeafRead::Range { start: 1, count: 100 }),
            ..build_read_request(SHARD, build_access("d", "user:a"))
        };
        let pending = tracker.begin_request(generate_nonce(), false, vec![request]);
        let request = &pending.request().shards[0];
        let indexes = [ledger.apply_write(&request.writes[0])];
        let version = ledger.shards[0].0.version().clone();
        ledger.apply_script("grant d user:a editor");

        let reader = AppendingReader(RefCell::new(ledger));
        let answer =
            prove_shard(request, &version, &indexes, request.known_size, &reader, PageAccess::Load);
        let ledger = reader.0.into_inner();
        let append_count = ledger.shards[0].1.size() - version.head.size;
        assert!(append_count >= 5, "append_count is {append_count}");
        let response = ledger.certify_answers(pending.request().nonce, vec![answer.unwrap()]);
        let acceptance = tracker.accept_answer(verify_single(&pending, response).unwrap());
        let results = expect_delivery(acceptance.unwrap()).into_results();
        assert_eq!(results.reads[0].size(), version.head.size);
        assert_eq!(results.leaves.len() as u64, version.head.size - 1);
    }
}
