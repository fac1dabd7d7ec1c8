//! Altered, replayed and spliced responses are rejected.

use freshledger_merkle::state::PageAccess;
use freshledger_protocol::limits::DOCUMENT_GROUPS_MAX;
use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{Entry, EntryPosition, LeafRead, Read, ShardId, Write, decode, encode};
use freshledger_replica::ShardVersion;
use freshledger_replica::prover::prove_shard;
use freshledger_verifier::{InvalidProof, SignatureCache, VerifyError};

use crate::ledger::*;

const SCRIPT: &str = "grant d user:a viewer; grant e user:a owner; grant d group:g editor; \
                      add g user:b; grant d user:b owner; trash f; revoke d user:b;";

/// Builds a request for a head, each kind of read, writes, and each kind of leaf read.
fn build_every_request(ledger: &TestLedger) -> Vec<ShardRequest> {
    let access = build_access("d", "user:a");
    let Read::Access { object, position } = access else { unreachable!() };
    let shard = object.compute_shard(ledger.manifest.shard_count);
    let reads = [
        access,
        build_access("d", "user:absent"),
        Read::Header { object },
        Read::Entry { object, position },
        Read::List { object, start: EntryPosition::FIRST, limit: 1 },
        Read::List { object, start: EntryPosition::FIRST, limit: 10 },
    ];
    let leaf_reads =
        [LeafRead::Range { start: 1, count: 3 }, LeafRead::History { start: 7, count: 3 }];
    let writes = vec![
        ledger.build_write(parse_body("grant d user:c viewer")),
        Write { base_size: 9_999, ..ledger.build_write(parse_body("trash d")) },
    ];
    let head_request = ShardRequest::new(shard, 0);
    let mut requests = reads.map(|read| build_read_request(shard, read)).to_vec();
    requests.extend(
        leaf_reads.map(|read| ShardRequest { leaf_read: Some(read), ..head_request.clone() }),
    );
    requests.extend([ShardRequest { writes, ..head_request.clone() }, head_request]);
    requests
}

#[test]
fn every_flipped_bit_of_every_kind_of_response_is_rejected() {
    let (mut ledger, cache) = (TestLedger::new(4, SCRIPT), SignatureCache::default());
    let mut tracker = ledger.create_tracker();
    ledger.apply_script("untrash d");
    ledger.refresh_heads(&mut tracker).unwrap();
    ledger.apply_script(&SCRIPT.repeat(2));
    for request in build_every_request(&ledger) {
        let pending = tracker.begin_request(generate_nonce(), false, vec![request]);
        let bytes = encode(&ledger.answer_request(pending.request()));
        let accept_response = |response| {
            tracker.clone().accept_answer(pending.verify_response(response, &cache)?.remove(0))
        };
        expect_delivery(accept_response(decode(&bytes).unwrap()).unwrap());
        for bit_index in 0..8 * bytes.len() {
            let mut corrupt = bytes.clone();
            corrupt[bit_index / 8] ^= 1 << (bit_index % 8);
            let Ok(response) = decode::<CertifiedResponse>(&corrupt) else { continue };
            match accept_response(response) {
                Err(VerifyError::InvalidProof(_) | VerifyError::EpochMismatch { .. }) => {}
                other => {
                    panic!("bit {bit_index} of the answer to {:?}: {other:?}", pending.request())
                }
            }
        }
    }
}

#[test]
fn every_flipped_bit_and_truncation_of_every_kind_of_compact_response_is_rejected() {
    let (mut ledger, cache) = (TestLedger::new(4, &SCRIPT.repeat(3)), SignatureCache::default());
    ledger.apply_script("grant d group:0f8fad5b-d9cb-469f-a165-70867728950e viewer");
    (0..16).for_each(|index| ledger.apply_script(&format!("delete-account user:{index}")));
    for request in build_every_request(&ledger) {
        let (mut tracker, mut connection) = (ledger.create_tracker(), TestConnection::default());
        // A literal head, extensions with and without the old frontier, and a repeated head.
        for script in ["", SCRIPT, SCRIPT, ""] {
            ledger.apply_script(script);
            let pending = tracker.begin_request(generate_nonce(), false, vec![request.clone()]);
            let payload = connection.encode_response(&ledger.answer_request(pending.request()));
            for bit_index in 0..8 * payload.len() {
                assert_eq!(connection.clone().decode_response(&payload[..bit_index / 8]), None);
                let mut corrupt = payload.clone();
                corrupt[bit_index / 8] ^= 1 << (bit_index % 8);
                let Some(response) = connection.clone().decode_response(&corrupt) else { continue };
                match pending.verify_response(response, &cache) {
                    Err(VerifyError::InvalidProof(_) | VerifyError::EpochMismatch { .. }) => {}
                    other => panic!("bit {bit_index} of the answer to {request:?}: {other:?}"),
                }
            }
            let answer = verify_single(&pending, connection.decode_response(&payload).unwrap());
            expect_delivery(tracker.accept_answer(answer.unwrap()).unwrap());
        }
    }
}

#[test]
fn answer_to_one_kind_of_request_never_gives_another_a_wrong_result() {
    let mut ledger = TestLedger::new(1, &SCRIPT.repeat(2));
    let (tracker, nonce, requests) =
        (ledger.create_tracker(), generate_nonce(), build_every_request(&ledger));
    requests.iter().for_each(|request| drop(ledger.prove_request(request, 0)));
    for request in &requests {
        let pending = tracker.begin_request(nonce, false, vec![request.clone()]);
        let expected = ledger.prove_request(request, 0);
        for other in &requests {
            let answer = ledger.prove_request(other, 0);
            if answer != expected {
                expect_invalid(&pending, ledger.certify_answers(nonce, vec![answer]));
            }
        }
    }
}

#[test]
fn parts_from_before_a_revocation_cannot_be_spliced_into_a_fresh_response() {
    let mut ledger = TestLedger::new(1, "grant d user:a viewer");
    let tracker = ledger.create_tracker();
    let requests = vec![build_read_request(SHARD, build_access("d", "user:a"))];
    let old = ledger
        .answer_request(tracker.begin_request(generate_nonce(), false, requests.clone()).request());
    ledger.apply_script("revoke d user:a");
    let pending = tracker.begin_request(generate_nonce(), false, requests);
    let fresh = ledger.answer_request(pending.request());
    assert!(matches!(expect_invalid(&pending, old.clone()), InvalidProof::Nonce(_)));

    let splices: [&dyn Fn(&mut CertifiedResponse); 6] = [
        &|response| response.certificate.nonce_root = old.certificate.nonce_root,
        &|response| response.certificate.heads_root = old.certificate.heads_root,
        &|response| response.certificate.signatures = old.certificate.signatures.clone(),
        &|response| response.answers[0].head = old.answers[0].head,
        &|response| response.answers[0].head.state_root = old.answers[0].head.state_root,
        &|response| response.answers[0].state_proof = old.answers[0].state_proof.clone(),
    ];
    for subset in 1..1 << splices.len() {
        let mut response = fresh.clone();
        (0..splices.len())
            .filter(|index| subset >> index & 1 == 1)
            .for_each(|index| splices[index](&mut response));
        expect_invalid(&pending, response);
    }
}

#[test]
fn valid_proof_for_another_key_or_shard_is_rejected() {
    let mut ledger = TestLedger::new(2, "grant d user:a viewer; grant d user:b owner");
    let (nonce, read) = (generate_nonce(), build_access("d", "user:a"));
    let shard = read.object().compute_shard(2);
    let pending =
        ledger.create_tracker().begin_request(nonce, false, vec![build_read_request(shard, read)]);

    let answer = ledger.prove_request(&build_read_request(shard, build_access("d", "user:b")), 0);
    let error = expect_invalid(&pending, ledger.certify_answers(nonce, vec![answer]));
    assert!(matches!(error, InvalidProof::State(..)));

    let other_shard = ShardId(1 - shard.0);
    let answer = ledger.prove_request(&build_read_request(other_shard, read), 0);
    let mut response = ledger.certify_answers(nonce, vec![answer]);
    assert_eq!(
        expect_invalid(&pending, response.clone()),
        InvalidProof::UnexpectedShard(other_shard)
    );
    response.answers[0].head.shard = shard;
    assert!(matches!(expect_invalid(&pending, response.clone()), InvalidProof::Heads(_)));
    response.answers.clear();
    assert_eq!(expect_invalid(&pending, response), InvalidProof::UnsortedShards);
}

#[test]
fn cell_cannot_certify_a_shard_of_another_cell() {
    let mut ledger = TestLedger::new(4, "");
    let requests = [0, 2].map(|shard| ShardRequest::new(ShardId(shard), 0)).to_vec();
    let pending = ledger.create_tracker().begin_request(generate_nonce(), false, requests);
    let error = expect_invalid(&pending, ledger.answer_request(pending.request()));
    assert_eq!(error, InvalidProof::UnexpectedShard(ShardId(2)));
}

#[test]
fn leaf_with_the_same_id_but_another_body_acknowledges_nothing() {
    let mut ledger = TestLedger::new(1, "");
    let grant = ledger.build_write(parse_body("grant d user:a viewer"));
    ledger.apply_write(&grant);
    let writes = vec![Write { body: parse_body("revoke d user:a"), ..grant }];
    let result = ledger.run_request(
        &mut ledger.create_tracker(),
        ShardRequest { writes, ..ShardRequest::new(SHARD, 0) },
    );
    assert_eq!(result.unwrap().results().writes, [None]);
}

#[test]
fn leaf_with_another_request_id_is_an_invalid_proof() {
    let mut ledger = TestLedger::new(1, "");
    let [other, write] =
        ["grant d user:a viewer", "revoke d user:a"].map(|it| ledger.build_write(parse_body(it)));
    let [other, request] =
        [other, write].map(|it| ShardRequest { writes: vec![it], ..ShardRequest::new(SHARD, 0) });
    let nonce = generate_nonce();
    let [other, pending] =
        [other, request].map(|it| ledger.create_tracker().begin_request(nonce, false, vec![it]));
    let error = expect_invalid(&pending, ledger.answer_request(other.request()));
    assert_eq!(error, InvalidProof::WriteMismatch(SHARD));
}

#[test]
fn leaf_read_cannot_omit_a_leaf() {
    let mut ledger = TestLedger::new(1, &"trash d;".repeat(3));
    for (leaf_read, indexes, expected) in [
        (LeafRead::Range { start: 0, count: 3 }, &[0, 2][..], InvalidProof::UnrequestedData(SHARD)),
        (LeafRead::History { start: 2, count: 3 }, &[0, 2], InvalidProof::UnrequestedData(SHARD)),
        (LeafRead::Range { start: 0, count: 3 }, &[], InvalidProof::MissingLeaf(SHARD, 0)),
        (LeafRead::History { start: 2, count: 3 }, &[0, 1], InvalidProof::MissingLeaf(SHARD, 2)),
    ] {
        let request = ShardRequest { leaf_read: Some(leaf_read), ..ShardRequest::new(SHARD, 0) };
        let pending = ledger.create_tracker().begin_request(generate_nonce(), false, vec![request]);
        let mut response = ledger.answer_request(pending.request());
        let answer = &mut response.answers[0];
        answer.leaves.retain(|(index, _)| indexes.contains(index));
        answer.leaves_proof =
            freshledger_merkle::log::prove_leaves(&ledger.shards[0].1, indexes, 3).unwrap();
        assert_eq!(expect_invalid(&pending, response), expected);
    }
}

#[test]
fn access_result_that_reaches_the_record_limit_is_rejected() {
    let grants = (0..DOCUMENT_GROUPS_MAX).map(|index| format!("grant d group:{index} viewer;"));
    let mut ledger = TestLedger::new(1, &(String::from_iter(grants) + "grant d anyone viewer"));
    let read = build_access("d", "user:a");
    let proven = ledger.run_read(&mut ledger.create_tracker(), read);
    assert_eq!(proven.entries().len(), DOCUMENT_GROUPS_MAX + 1);

    // The state machine rejects one more group, so the test inserts it into the state directly.
    let (machine, log) = &ledger.shards[0];
    let mut version = ShardVersion::clone(machine.version());
    let entry = Entry { principal: "group:extra".parse().unwrap(), ..proven.entries()[0] };
    let key = read.object().to_entry_key(&EntryPosition::for_principal(&entry.principal));
    let mut editor = version.state.edit();
    editor.insert(key, &encode(&entry)).unwrap();
    version.state = editor.finish();
    version.head.state_root = version.state.root();

    let request = build_read_request(SHARD, read);
    let answer = prove_shard(&request, &version, &[], 0, log, PageAccess::Load).unwrap();
    let pending = ledger.create_tracker().begin_request(generate_nonce(), false, vec![request]);
    let response = ledger.certify_answers(pending.request().nonce, vec![answer]);
    assert_eq!(expect_invalid(&pending, response), InvalidProof::IncompleteAccess(SHARD));
}
