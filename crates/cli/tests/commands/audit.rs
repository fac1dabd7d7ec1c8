//! `audit`, on tampered archives, forged heads and a forked cluster.

use std::fs;
use std::path::PathBuf;

use freshledger_cluster::InitOptions;
use freshledger_merkle::build_heads_tree;
use freshledger_merkle::log::{MemoryTree, hash_leaf};
use freshledger_protocol::wire::ShardAnswer;
use freshledger_protocol::{
    DocumentChange, GroupChange, Identifier, Leaf, LeafContent, LeafRead, NodeId, Outcome,
    RoundStatement, ShardId, UnixTime, WriteBody, decode, encode,
};
use freshledger_transport::{PrivateKey, TextFile};
use serde_json::{Value, json};

use crate::proxy::{Proxy, expect_invalid_proof};
use crate::storage::{get_archived_path, get_data_directory, import_documents, start_cluster};
use crate::support::{Output, TestCluster, copy_directory, wait_until};

const SEGMENT_HEADER_BYTES: usize = 16;

#[track_caller]
fn expect_finding(output: Output) -> Value {
    let report = output.expect_json(4);
    let [finding] = report["findings"].as_array().map_or(&[][..], Vec::as_slice) else {
        panic!("{report}")
    };
    assert_eq!(report["valid"], false);
    json!([finding["kind"], finding["shard"], finding["index"]])
}

/// Returns the leaves that a valid audit replayed, and those that it read from the archive.
#[track_caller]
fn count_audited_leaves(cluster: &TestCluster, arguments: &str) -> [u64; 2] {
    let report = cluster.run_successfully(arguments);
    assert_eq!(report["valid"], true);
    ["replayed_leaf_count", "archived_leaf_count"].map(|field| report[field].as_u64().unwrap())
}

/// Returns a segment file whose length-prefixed leaves `edit` has changed.
fn edit_segment(file: &[u8], edit: fn(&mut Vec<Vec<u8>>)) -> Vec<u8> {
    let (header, mut remaining) = file.split_at(SEGMENT_HEADER_BYTES);
    let mut records = Vec::new();
    while let Some(prefix) = remaining.first_chunk() {
        let length = 4 + u32::from_le_bytes(*prefix) as usize;
        records.push(remaining.split_off(..length).unwrap().to_vec());
    }
    edit(&mut records);
    [header, &records.concat()].concat()
}

#[test]
fn audit_names_the_tampered_leaf_of_an_archive() {
    let cluster = start_cluster("local_leaves_mib = 0");
    import_documents(&cluster, 136_000);
    let first_path = get_archived_path(&cluster, NodeId(1));
    let second_path = first_path.with_file_name("000000000001.leaves");
    let data_directory = get_data_directory(&cluster, NodeId(1));
    wait_until(|| !data_directory.join("shards/00/log/000000000001.leaves").exists());
    assert_eq!(count_audited_leaves(&cluster, "audit --state state"), [136_000, 0]);
    // Its scrub would repair the archive.
    cluster.stop_node(NodeId(1)).unwrap();
    let command = format!("audit --archive {}", data_directory.join("archive").display());
    let resumed_command = format!("{command} --state state");

    let original = fs::read(&second_path).unwrap();
    let expect_defect = |kind: &str, offset: u64, edit| {
        fs::write(&second_path, edit_segment(&original, edit)).unwrap();
        let finding = expect_finding(cluster.run_json(&resumed_command));
        assert_eq!(finding, json!([kind, 0, 65_536 + offset]));
    };
    expect_defect("altered", 0, |records| records[0][5] ^= 1);
    expect_defect("altered", 65_535, |records| records[65_535][5] ^= 1);
    expect_defect("altered", 77, |records| records[77][0] ^= 1);
    expect_defect("dropped", 4096, |records| drop(records.remove(4096)));
    expect_defect("dropped", 65_535, |records| drop(records.pop()));
    expect_defect("reordered", 300, |records| records.swap(300, 301));
    expect_defect("reordered", 9, |records| records[9..50_000].rotate_left(1));
    fs::write(&second_path, original).unwrap();

    // Without a checkpoint the duplicate also stops the replay, which must not blame the ledger.
    let original = fs::read(&first_path).unwrap();
    let tampered = edit_segment(&original, |records| records[8] = records[7].clone());
    fs::write(&first_path, tampered).unwrap();
    assert_eq!(expect_finding(cluster.run_json(&command)), json!(["altered", 0, 8]));
    fs::remove_file(&first_path).unwrap();
    assert_eq!(expect_finding(cluster.run_json(&command)), json!(["dropped", 0, 0]));
    fs::write(&first_path, original).unwrap();

    assert_eq!(count_audited_leaves(&cluster, &command), [136_000, 131_072]);
    assert_eq!(count_audited_leaves(&cluster, &resumed_command), [0, 131_072]);
    assert_eq!(count_audited_leaves(&cluster, &resumed_command), [0, 0]);
    for (path, index) in [(second_path, 65_536), (first_path, 0)] {
        fs::remove_file(path).unwrap();
        let finding = expect_finding(cluster.run_json(&resumed_command));
        assert_eq!(finding, json!(["dropped", 0, index]));
    }
    cluster.run_json("audit --archive missing").expect_error(2, "cannot open the archive");
}

#[test]
fn audit_resumes_where_it_stopped() {
    let options = InitOptions { shard_count: 1, window: 4096, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    import_documents(&cluster, 10_000);
    let proxy = Proxy::start(&cluster);
    proxy.edit_requests(|request| {
        request.leaf_read.take_if(|read| matches!(read, LeafRead::Range { start: 8192.., .. }));
    });
    expect_invalid_proof(&cluster, "audit --cache-mib 1");
    drop(proxy);
    assert_eq!(count_audited_leaves(&cluster, "audit"), [10_000 - 8192, 0]);
    assert_eq!(count_audited_leaves(&cluster, "audit"), [10_000, 0]);

    assert_eq!(count_audited_leaves(&cluster, "audit --state state"), [10_000, 0]);
    cluster.run_script("delete d1; revoke d2 user:a");
    assert_eq!(count_audited_leaves(&cluster, "audit --state state"), [2, 0]);
    assert_eq!(count_audited_leaves(&cluster, "audit --state state"), [0, 0]);
    cluster.write_file("state/audit-shard-00/checkpoint", "corrupt");
    assert_eq!(count_audited_leaves(&cluster, "audit --state state"), [10_002, 0]);

    let lock = fs::File::open(cluster.path().join("state")).unwrap();
    lock.lock().unwrap();
    cluster.run_json("audit --state state").expect_error(2, "another audit");
}

#[test]
fn audit_replays_every_kind_of_leaf() {
    let cluster = TestCluster::start();
    cluster.run_script("grant a group:g owner; group add group:g user:a; delete-account user:a");
    cluster.run_script("cluster replace --dir . --node 1; delete a");
    cluster.run_json("trash a").expect_code(1);
    let report = cluster.run_successfully("audit");
    assert_eq!(report["replayed_leaf_count"], 26);
    for (index, head) in
        cluster.run_successfully("heads")["heads"].as_array().unwrap().iter().enumerate()
    {
        assert_eq!(report["shards"][index]["state_root"], head["state_root"]);
    }
}

/// Makes the proxy sign every answer again after `edit`, as a quorum that breaks the rules would.
fn forge_answers(
    cluster: &TestCluster,
    proxy: &Proxy,
    edit: impl Fn(&mut ShardAnswer) + Send + 'static,
) {
    let cluster_id = cluster.root_key().to_cluster_id();
    let keys = [1, 2, 3, 4, 5].map(|id| {
        let path = cluster.load_node_config(NodeId(id)).unwrap().signing_key_file.unwrap();
        PrivateKey::load(&path).unwrap().to_signing_key()
    });
    proxy.edit_responses(move |response| {
        edit(&mut response.answers[0]);
        let heads_root = build_heads_tree(1, [&response.answers[0].head]).root();
        let nonce_root = response.certificate.nonce_root;
        response.certificate.heads_root = heads_root;
        for signer in &mut response.certificate.signatures {
            let (shard_mask, time) = (signer.shard_mask, signer.time);
            let statement = RoundStatement { cluster_id, nonce_root, heads_root, shard_mask, time };
            signer.signature = keys[signer.node.0 as usize - 1].sign(&statement);
        }
    });
    fs::remove_file(cluster.load_client_config().head_file).unwrap();
}

fn read_log(cluster: &TestCluster) -> Vec<Vec<u8>> {
    let page = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let read = LeafRead::Range { start: 0, count: 100 };
        cluster.open_client().await.read_leaves(ShardId(0), read).await.unwrap()
    });
    page.leaves.into_iter().map(|leaf| leaf.bytes).collect()
}

/// Makes the proxy certify `leaves` as the log, beside the real state root.
fn forge_log(cluster: &TestCluster, proxy: &Proxy, leaves: Vec<Vec<u8>>) {
    let root = MemoryTree::from_leaf_hashes(leaves.iter().map(|it| hash_leaf(it)).collect()).root();
    forge_answers(cluster, proxy, move |answer| {
        answer.head.log_root = root;
        answer
            .leaves
            .iter_mut()
            .for_each(|(index, leaf)| leaf.clone_from(&leaves[*index as usize]));
    });
}

#[test]
fn audit_exposes_a_state_that_lacks_a_move_an_expiry_or_a_suspension() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "set-parent a public --actor user:a; grant b anyone viewer --expires 1d; \
         group add group:g user:a --expires 1d; audit --state state; delete-account user:a; \
         set-parent c b; clear-parent c; suspend-account user:b; resume-account user:b",
    );
    assert_eq!(count_audited_leaves(&cluster, "audit --state state"), [10, 0]);
    let (leaves, proxy) = (read_log(&cluster), Proxy::start(&cluster));
    // Leaf 0 creates the index, and leaves 1, 2, 4 and 6 write or prune records.
    for index in [3, 5, 7, 8] {
        let mut leaf: Leaf = decode(&leaves[index]).unwrap();
        let LeafContent::Write { write, .. } = &mut leaf.content else { panic!("not a write") };
        match &mut write.body {
            WriteBody::Document { changes, .. } => match &mut changes[0] {
                DocumentChange::GrantUntil(.., expires_at) => expires_at.0 -= 1,
                change => {
                    *change =
                        DocumentChange::for_parent(Identifier::parse("parent", "private").ok())
                }
            },
            WriteBody::Group { changes, .. } => {
                changes[0] = GroupChange::AddUntil("user:a".parse().unwrap(), UnixTime(1));
            }
            body => *body = WriteBody::SuspendAccount("user:a".parse().unwrap()),
        }
        let mut forged = leaves.clone();
        forged[index] = encode(&leaf);
        forge_log(&cluster, &proxy, forged);
        let finding = expect_finding(cluster.run_json("audit --node 1"));
        assert_eq!(finding, json!(["invalid_head", 0, 18]), "leaf {index}");
    }
}

#[test]
fn audit_exposes_a_quorum_that_certifies_a_wrong_state_or_outcome() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant a user:a editor; revoke a user:a; trash a");
    let mut leaves = read_log(&cluster);
    let proxy = Proxy::start(&cluster);

    forge_answers(&cluster, &proxy, |answer| answer.head.state_root[0] ^= 1);
    assert_eq!(expect_finding(cluster.run_json("audit --node 1")), json!(["invalid_head", 0, 3]));

    let mut revocation: Leaf = decode(&leaves[1]).unwrap();
    let LeafContent::Write { outcome, .. } = &mut revocation.content else { panic!("not a write") };
    *outcome = Outcome::Unchanged;
    leaves[1] = encode(&revocation);
    forge_log(&cluster, &proxy, leaves);
    assert_eq!(expect_finding(cluster.run_json("audit --node 1")), json!(["invalid_leaf", 0, 1]));
}

/// Stops the cluster, calls `copy` with each data directory and its backup, and starts it again.
fn copy_data_directories(cluster: &TestCluster, copy: fn(PathBuf, PathBuf)) {
    cluster.simulate_power_loss();
    for node in (1..=5).map(NodeId) {
        copy(get_data_directory(cluster, node), cluster.path().join(format!("backup-{node}")));
    }
    cluster.start_stopped_nodes().unwrap();
}

/// Returns the kind of the evidence that the failed command saved, as `verify` reports it.
#[track_caller]
fn verify_evidence(cluster: &TestCluster, arguments: &str) -> Value {
    let arguments = format!("{arguments} --no-fork-report");
    let output = cluster.run_json(&arguments).expect_error(4, "signed heads are saved");
    let path = output.stderr.split('"').find(|text| text.contains("fork-shard-0")).unwrap();
    let root_key = hex::encode(cluster.root_key().0);
    let verify = format!("verify {path} --root-key {root_key} --config missing.toml");
    let evidence = cluster.run_json(&verify).expect_json(4);
    fs::remove_file(cluster.path().join(path)).unwrap();
    evidence["evidence"].clone()
}

#[test]
fn heads_from_two_copies_of_a_cluster_yield_fork_evidence() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("delete shared; heads --save common");
    copy_data_directories(&cluster, |data, backup| copy_directory(&data, &backup));
    for size in 2..=6 {
        cluster.run_script(&format!("delete first-{size}; heads --save first-{size}"));
    }
    let head_file = cluster.load_client_config().head_file;
    let report = cluster.run_successfully(&format!("audit common first-4 {}", head_file.display()));
    assert_eq!(report, json!({"valid": true, "file_count": 3, "head_count": 3}));
    cluster.run_successfully("audit --state state");

    copy_data_directories(&cluster, |data, backup| copy_directory(&backup, &data));
    fs::remove_file(&head_file).unwrap();
    cluster.run_script("delete a; delete b; delete c; delete d; heads --save second-5");
    cluster.run_successfully("audit common second-5");
    for size in 2..=5 {
        assert_eq!(verify_evidence(&cluster, &format!("audit second-5 first-{size}")), "fork");
    }
    assert_eq!(verify_evidence(&cluster, "audit first-6 second-5"), "reported_rollback");
    assert_eq!(verify_evidence(&cluster, "audit first-6 first-3"), "fork");
    assert_eq!(verify_evidence(&cluster, "changes --since first-4"), "fork");
    assert_eq!(verify_evidence(&cluster, "changes --since first-6"), "reported_rollback");
    assert_eq!(verify_evidence(&cluster, "reconcile - --since first-2"), "fork");
    cluster.run_script("delete e; delete f");
    assert_eq!(verify_evidence(&cluster, "audit --state state"), "fork");

    cluster.stop_all_nodes().unwrap();
    assert_eq!(verify_evidence(&cluster, "audit first-5 second-5"), "fork");

    let other = TestCluster::start_one_shard();
    other.write_file("cursor", cluster.read_file("common"));
    for command in ["audit cursor", "changes --since cursor", "reconcile - --since cursor"] {
        other.run_json(command).expect_error(4, "of this cluster");
    }
}
