//! The compact encoding delivers exactly what the prover built, and omits what the client has.

use freshledger_compact::{ResponseDecoder, ResponseEncoder};
use freshledger_merkle::state::{ListedHashes, PageAccess, Query, StateTree};
use freshledger_planner::PlannedCheck;
use freshledger_protocol::limits::RESPONSE_BYTES_MAX;
use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{EntryPosition, Header, ObjectKey, ObjectStatus, Read, ShardId, encode};
use freshledger_verifier::ForkKind;
use freshledger_wire::{ProofParts, Response, ResponseFrame};

use crate::heads::{build_fork, build_ledger, build_tracker, expect_fork};
use crate::ledger::*;

const UUID: &str = "0f8fad5b-d9cb-469f-a165-70867728950e";

fn build_response(ledger: &mut TestLedger, request: &ShardRequest) -> CertifiedResponse {
    let answer = ledger.prove_request(request, request.known_size);
    ledger.certify_answers(generate_nonce(), vec![answer])
}

/// Creates a connection that has carried the heads of `sizes`, each linked to the one before.
fn build_connection(sizes: &[usize]) -> TestConnection {
    let (mut connection, mut known_size) = (TestConnection::default(), 0);
    for &size in sizes {
        let request = ShardRequest::new(SHARD, std::mem::replace(&mut known_size, size as u64));
        connection.send_response(&build_response(&mut build_ledger(size), &request));
    }
    connection
}

pub(crate) fn count_occurrences(payload: &[u8], bytes: &[u8]) -> usize {
    payload.windows(bytes.len()).filter(|window| *window == bytes).count()
}

#[test]
fn every_sequence_of_three_sizes_is_decoded_exactly() {
    let responses = Vec::from_iter((0..=34).map(|size| {
        let mut ledger = build_ledger(size);
        let requests = (0..=size as u64).map(|known_size| ShardRequest::new(SHARD, known_size));
        Vec::from_iter(requests.map(|request| build_response(&mut ledger, &request)))
    }));
    for third in 0..responses.len() {
        for second in 0..=third {
            for first in 0..=second {
                let mut connection = TestConnection::default();
                for (from, to) in [(0, first), (first, second), (second, third), (first, third)] {
                    connection.send_response(&responses[to][from]);
                }
            }
        }
    }
}

#[test]
fn write_response_holds_no_known_hash_and_no_hash_twice() {
    let (mut connection, mut ledger) = (build_connection(&[97, 113]), build_ledger(122));
    let writes = vec![ledger.build_write(parse_body("trash e"))];
    let request = ShardRequest { writes, ..ShardRequest::new(SHARD, 113) };
    let payload = connection.send_response(&build_response(&mut ledger, &request));
    // 123 leaves are subtrees of 64, 32, 16, 8, 2 and 1. The old frontier and new parts give the 8.
    let frontier = ledger.shards[0].0.frontier();
    let counts = frontier.hashes().iter().map(|hash| count_occurrences(&payload, hash));
    assert_eq!(Vec::from_iter(counts), [0, 0, 0, 0, 1, 1]);
    assert_eq!(count_occurrences(&payload, &frontier.root()), 0);
}

#[test]
fn conflicting_head_gives_fork_evidence_with_and_without_a_frontier() {
    for sizes in [&[][..], &[5], &[3, 5]] {
        for fork_size in [4, 5, 6, 11] {
            let pending = begin_head_request(&build_tracker(5));
            let response = build_fork(fork_size).answer_request(pending.request());
            let mut connection = build_connection(sizes);
            let payload = connection.encode_response(&response);
            let result = verify_single(&pending, connection.decode_response(&payload).unwrap());
            match (fork_size, expect_fork(result)) {
                (4, ForkKind::Rollback)
                | (5, ForkKind::ConflictingHeads)
                | (6.., ForkKind::DivergentPrefix { .. }) => {}
                other => panic!("unexpected evidence after {sizes:?}: {other:?}"),
            }
        }
    }
}

#[test]
fn every_kind_of_record_is_decoded_exactly() {
    let ids = [UUID.to_owned(), UUID.to_uppercase(), UUID.replace('-', ""), "a".to_owned()];
    let principals =
        ids.iter().flat_map(|id| ["user", "service", "group"].map(|kind| format!("{kind}:{id}")));
    let principals = principals.chain(["anyone", "link:0123456789abcdef"].map(String::from));
    let object = ObjectKey::for_document(&build_id("d"));
    let group = ObjectKey::for_group(&build_id("g"));
    let reads =
        [object, group].map(|object| Read::List { object, start: EntryPosition::FIRST, limit: 99 });
    let request = ShardRequest { reads: reads.into(), ..ShardRequest::new(SHARD, 0) };
    let roles = ["viewer", "commenter", "editor", "owner"].iter().cycle();
    let grants =
        principals.zip(roles).map(|(principal, role)| format!("grant d {principal} {role};"));
    let script =
        format!("untrash d; add g user:{UUID}; {} trash d; trash d", String::from_iter(grants));
    let position = EntryPosition::for_principal(&format!("user:{UUID}").parse().unwrap());
    let (mut connection, mut ledger) = (TestConnection::default(), TestLedger::new(1, ""));
    let script = format!(
        "{script}; set-parent d {UUID}; set-parent d f; add g user:{UUID} 9; grant d anyone owner 0"
    );
    for write in script.split(';').chain(["delete d"]) {
        ledger.apply_script(write);
        let payload = connection.send_response(&build_response(&mut ledger, &request));
        assert_eq!(count_occurrences(&payload, UUID.as_bytes()), 0, "{write}");
        assert_eq!(count_occurrences(&payload, &position.digest[8..]), 0, "{write}");
    }
}

#[test]
fn account_hashes_are_sent_once_and_again_after_they_change() {
    let script = String::from_iter((0..64).map(|index| format!("delete-account user:{index};")));
    let (mut connection, mut ledger) = (build_connection(&[0, 0]), TestLedger::new(1, &script));
    let object = ObjectKey::for_account(&"user:a".parse().unwrap());
    let request = build_read_request(SHARD, Read::Header { object });
    let [first, repeated, changed] = ["", "", "delete-account user:b"].map(|script| {
        ledger.apply_script(script);
        connection.send_response(&build_response(&mut ledger, &request)).len()
    });
    assert!(repeated + 4 * 30 <= first && repeated + 30 <= changed, "{first} {repeated} {changed}");
}

#[test]
fn frame_without_a_credit_keeps_the_borsh_encoding() {
    let response = build_response(&mut build_ledger(3), &ShardRequest::new(SHARD, 1));
    let frame = ResponseFrame::new(1, Response::Certified(response));
    assert_eq!(ResponseEncoder::default().encode_frame(&frame), encode(&frame));
}

#[test]
fn frame_that_expands_beyond_the_response_limit_is_rejected() {
    let mut connection = TestConnection::default();
    let response = build_response(&mut build_ledger(1), &ShardRequest::new(SHARD, 0));
    let payload = connection.encode_response(&response);
    let (start, end) = payload.split_at(payload.len() - 2);
    for (reference_count, is_valid) in [(1, true), (RESPONSE_BYTES_MAX / 32, false)] {
        let payload = [start, &[5, 32], &[0; 32], &[2, 0].repeat(reference_count), end].concat();
        assert_eq!(connection.decode_response(&payload).is_some(), is_valid);
    }
}

#[test]
fn answers_of_a_frame_share_the_response_limit() {
    for (proof_bytes, is_valid) in [(1, true), (RESPONSE_BYTES_MAX, false)] {
        let mut connection = TestConnection::default();
        let mut response = build_response(&mut build_ledger(1), &ShardRequest::new(SHARD, 0));
        response.answers.push(response.answers[0].clone());
        response.answers[0].state_proof = vec![0; proof_bytes];
        let payload = connection.encode_response(&response);
        let (start, end) = payload.split_at(payload.len() - 2);
        let payload = [start, &[5, 32], &[0; 32], end].concat();
        assert_eq!(connection.decode_response(&payload).is_some(), is_valid);
    }
}

#[test]
fn parent_expiry_and_suspension_have_short_forms() {
    let mut ledger = TestLedger::new(
        1,
        &format!("set-parent d {UUID}; grant d group:{UUID} owner 9; suspend user:u"),
    );
    let reads = PlannedCheck::new(&build_id("d"), "user:u".parse().unwrap()).reads().to_vec();
    let suspension = encode(&Header {
        extension: None,
        status: ObjectStatus::Suspended,
        last_leaf_index: 2,
        version: Some(2),
        parent: None,
    });
    let response =
        build_response(&mut ledger, &ShardRequest { reads, ..ShardRequest::new(SHARD, 0) });
    let frame = ResponseFrame { id: 1, response: Response::Certified(response), credit: Some(1) };
    let payload = ResponseEncoder::for_prover().encode_frame(&frame);
    let literal_counts = [UUID.as_bytes(), &suspension].map(|it| count_occurrences(&payload, it));
    assert_eq!(literal_counts, [0, 0]);
}

/// Such an entry also decodes as a header of format version 5, which release 0.3.0 cannot read.
#[test]
fn grant_to_a_group_with_a_short_id_has_the_form_of_an_entry() {
    let mut ledger = TestLedger::new(1, "grant d group:hr owner");
    let response =
        build_response(&mut ledger, &build_read_request(SHARD, build_access("d", "user:ann")));
    let frame = ResponseFrame { id: 1, response: Response::Certified(response), credit: Some(1) };
    let payload = ResponseEncoder::for_prover().encode_frame(&frame);
    assert_eq!(count_occurrences(&payload, b"\x04\x02\0\0\0hr"), 1);
}

#[test]
fn follow_up_is_shortened_only_with_a_parent() {
    for has_parent in [true, false] {
        let mut ledger = TestLedger::new(1, &format!("grant d user:{UUID} viewer"));
        if has_parent {
            ledger.apply_script(&format!("set-parent d {UUID}"));
        }
        let request = build_read_request(SHARD, build_access("d", "user:ann"));
        let answer = ledger.prove_request(&request, 0);
        let parts = ProofParts(vec![answer.hints.state_proof_parts]);
        let response = Response::StateProofs(vec![(SHARD, answer.state_proof)], parts);
        let frame = ResponseFrame { id: 1, response, credit: Some(1) };
        let payload = ResponseEncoder::for_prover().encode_frame(&frame);
        match has_parent {
            true => assert_eq!(count_occurrences(&payload, UUID.as_bytes()), 0),
            false => assert_eq!(payload, encode(&frame)),
        }
        let decode_frame = |bytes: &[u8]| ResponseDecoder::default().decode_frame(bytes, |_| None);
        assert_eq!(decode_frame(&payload), Ok(frame));
        assert!(decode_frame(&payload[..payload.len() - 1]).is_err());
        assert!(decode_frame(&[&payload[..], &[0]].concat()).is_err());
    }
}

/// Returns a tree with the headers of 4,096 documents, and their keys.
fn build_document_tree() -> (StateTree, Vec<Query>) {
    let build_key = |index| ObjectKey::for_document(&build_id(&format!("d{index}")));
    let keys = Vec::from_iter((0..4_096).map(|index| build_key(index).to_header_key()));
    let tree = StateTree::new();
    let mut editor = tree.edit();
    keys.iter().for_each(|key| editor.insert(*key, &encode(&Header::default())).unwrap());
    (editor.finish(), keys.into_iter().map(Query::for_key).collect())
}

fn build_gateway_frame(tree: &StateTree, shard: ShardId, query: Query) -> ResponseFrame {
    let (proof, parts) = tree
        .prove_and_visit(&[query], PageAccess::Load, ListedHashes::NearRoot, &mut |_, _| {})
        .unwrap();
    let response = Response::StateProofs(vec![(shard, proof)], ProofParts(vec![parts]));
    ResponseFrame { id: 1, response, credit: Some(1) }
}

#[test]
fn gateway_gets_each_unchanged_hash_near_the_root_once_and_every_proof_whole() {
    let (mut tree, queries) = build_document_tree();
    let (mut encoder, mut decoder) = (ResponseEncoder::for_prover(), ResponseDecoder::default());
    let mut count_bytes = |tree: &StateTree, shard, query| {
        let frame = build_gateway_frame(tree, ShardId(shard), query);
        let payload = encoder.encode_frame(&frame);
        assert_eq!(decoder.decode_frame(&payload, |_| None), Ok(frame));
        payload.len()
    };
    let first_bytes = count_bytes(&tree, 3, queries[0]);
    // A rare reader has no cache.
    assert_eq!(count_bytes(&tree, 3, queries[0]), first_bytes);
    queries.iter().for_each(|query| _ = count_bytes(&tree, 3, *query));
    let cached_bytes = count_bytes(&tree, 3, queries[0]);
    assert!(first_bytes - cached_bytes >= 10 * 29, "{first_bytes} and {cached_bytes} bytes");
    assert_eq!(count_bytes(&tree, 4, queries[0]), first_bytes);

    // Each write changes one hash beside the path.
    for query in &queries[1..200] {
        let mut editor = tree.edit();
        editor.insert(query.first, b"changed").unwrap();
        tree = editor.finish();
        assert!(count_bytes(&tree, 3, queries[0]) <= cached_bytes + 32);
    }
}

#[test]
fn altered_frame_for_a_gateway_causes_no_panic_and_a_truncated_one_is_an_error() {
    let (tree, queries) = build_document_tree();
    let (mut encoder, mut decoder) = (ResponseEncoder::for_prover(), ResponseDecoder::default());
    for query in &queries[..100] {
        let payload = encoder.encode_frame(&build_gateway_frame(&tree, SHARD, *query));
        decoder.decode_frame(&payload, |_| None).unwrap();
    }
    let frame = build_gateway_frame(&tree, SHARD, queries[100]);
    let payload = encoder.encode_frame(&frame);
    for index in 0..payload.len() {
        assert!(decoder.clone().decode_frame(&payload[..index], |_| None).is_err(), "{index}");
        let mut altered = payload.clone();
        altered[index] ^= 0xff;
        // The slot of a new hash does not affect its own frame, so the result may be the original.
        drop(decoder.clone().decode_frame(&altered, |_| None));
    }
    assert_eq!(decoder.decode_frame(&payload, |_| None), Ok(frame));
}
