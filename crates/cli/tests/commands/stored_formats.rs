//! Every version opens the files that earlier versions wrote. `docs/internals/testing.md` explains
//! how to add a fixture.

use std::fs;
use std::path::Path;

use freshledger_cluster::InitOptions;
use freshledger_merkle::state::{KEY_MIN, PageFormat};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    DocumentChange, FormatVersion, Identifier, RequestId, Role, ShardId, Write, WriteBody,
};
use freshledger_storage::state::{PageCache, StateStore};
use serde_json::{Value, json};

use crate::fixtures::{Fixtures, pack_cluster, start_cluster};
use crate::late_writes::assert_expired_grant_is_rejected;
use crate::listing_indexes::count_indexed_grants;
use crate::raw_connection::{NODE, RawConnection, fetch_node_metric};
use crate::reconcile_principals::count_leaf_reads;
use crate::storage::{get_archived_path, get_data_directory};
use crate::stored_hierarchies::{
    check_hierarchy, check_saved_hierarchy_files, has_hierarchy, write_folders_and_members,
    write_hierarchy,
};
use crate::support::{TestCluster, wait_until};

const FIXTURES: Fixtures = Fixtures("tests/fixtures");
/// Inside a fixture: commands, with the results that the version which wrote it got.
const EXPECTATIONS_FILE: &str = "expectations.json";
const BACKUP_COMMAND: &str = "cluster backup --dir . --to backup --verify-all";
const SHARD_COUNT: u8 = 2;
const STORAGE_SETTINGS: &str =
    "[storage]\ncheckpoint_interval_seconds = 1\nlocal_leaves_mib = 0\nbackup_horizon_days = 0";

/// The arguments, the exit code and the JSON output of a command.
type Expectation = (String, i32, Value);

#[test]
fn fixtures_of_all_versions_open_with_their_contents() {
    FIXTURES.check_released(check_fixture);
}

#[test]
fn fixture_of_this_version_opens_with_its_contents() {
    FIXTURES.check_new(write_fixture, check_fixture);
}

fn check_fixture(cluster: TestCluster) {
    cluster.start_stopped_nodes().unwrap();
    let expectations: Vec<Expectation> =
        serde_json::from_str(&cluster.read_file(EXPECTATIONS_FILE)).unwrap();
    let old_heads = cluster.read_file("clients/reader/heads");
    let check_node = |node| {
        // This client knows only the first epoch, and its heads are in the archived segment.
        cluster.write_file("clients/reader/heads", &old_heads);
        for (arguments, expected_code, expected) in &expectations {
            let arguments = format!("{arguments} --node {node} --config reader.toml");
            let actual = cluster.run_json(&arguments).expect_json(*expected_code);
            assert!(has_fields(&actual, expected), "{arguments}: {actual}; expected {expected}");
        }
        // A node rebuilds what it cannot read from its WAL or its peers, which hides a failure.
        for name in ["snapshots_installed_total", "fetched_segments_total", "repaired_pages_total"]
        {
            wait_until(|| {
                fetch_node_metric(&cluster, node, name)
                    .inspect(|count| assert_eq!(*count, 0, "{name}"))
                    .is_some()
            });
        }
        let log = cluster.read_file(&format!("nodes/{node}/node.log"));
        let startup_log = log.split_once("node started").unwrap().0;
        assert!(!startup_log.contains("WARN"), "{startup_log}");
    };
    cluster.list_node_ids().unwrap().into_iter().for_each(check_node);
    // The node packs older pages by itself, and then answers from them after a crash.
    (0..SHARD_COUNT).for_each(|shard| wait_until(|| has_only_packed_pages(&cluster, shard)));
    cluster.kill_node(NODE).unwrap();
    cluster.start_stopped_nodes().unwrap();
    check_node(NODE);
    let arguments = format!("verify proof.json --json --nonce {}", cluster.read_file("nonce"));
    assert_eq!(cluster.run_command(&arguments).expect_json(0)["role"], "editor");
    if has_hierarchy(&cluster) {
        check_hierarchy(&cluster, "reader.toml");
        check_saved_hierarchy_files(&cluster);
    }
    cluster.run_script("audit; audit --state audit");
    cluster.run_json("heads --config clients/leaked/client.toml").expect_error(2, "revoked");
    // The import must find the revocation in the stored log, or it would restore the grant.
    assert_eq!(cluster.run_successfully("import table.csv")["superseded_count"], 1);
    assert_eq!(cluster.check_access("imported user:bob"), "denied");
    cluster.run_script("grant plan user:erin owner; cluster replace --dir . --node 4");
    assert_eq!(cluster.check_access("plan user:erin"), "owner");
    check_upgrade(&cluster);
    check_index_migration(&cluster);
    // Fixtures hold a backup from format 3 on. This verifies and continues it.
    if cluster.path().join("backup").exists() {
        cluster.run_script(BACKUP_COMMAND);
    }
}

/// Once each shard has had writes, the fixture's cursor needs only the leaves that name its results.
fn check_index_migration(cluster: &TestCluster) {
    let rows = String::from_iter((0..200).map(|index| format!("new-{index},anyone,viewer\n")));
    cluster.write_file("new.csv", format!("document,principal,role\n{rows}"));
    cluster.write_file("documents.txt", "plan");
    cluster.run_script("import new.csv; group add group:staff user:erin; audit --state audit");
    let (result, read_count) =
        count_leaf_reads(cluster, "reconcile documents.txt --since cursor.json");
    assert_eq!(result["changed_groups"], json!(["group:staff"]));
    assert_eq!(result["deleted_accounts"], json!(["user:dave"]));
    // The log since the cursor has 65,536 leaves, which take at least 8 requests.
    assert!(read_count < 8, "read_count is {read_count}");
}

/// Opens a copy of the shard's state, which fails if a checkpoint overlapped the copying.
fn has_only_packed_pages(cluster: &TestCluster, shard: u8) -> bool {
    let directory = get_data_directory(cluster, NODE).join(format!("shards/{shard:02}/state"));
    let copy = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(directory).unwrap().flatten() {
        let _ = fs::copy(entry.path(), copy.path().join(entry.file_name()));
    }
    StateStore::open(copy.path(), &PageCache::new(0)).is_ok_and(|(_, tree, _)| {
        let pages = tree.list_pages(&KEY_MIN, usize::MAX);
        !pages.is_empty() && pages.iter().all(|page| page.summary().format == PageFormat::Packed)
    })
}

/// The newest rules hold on every member, and an audit replays the log across their first leaf.
fn check_upgrade(cluster: &TestCluster) {
    cluster.run_script("cluster upgrade --dir .");
    let expected = Some(FormatVersion::NEWEST.0.into());
    for node in cluster.list_node_ids().unwrap() {
        wait_until(|| fetch_node_metric(cluster, node, "format_version") == expected);
    }
    tokio::runtime::Runtime::new().unwrap().block_on(assert_expired_grant_is_rejected(cluster));
    cluster.run_script("clear-parent secret --no-inherit; set-parent secret public");
    assert_eq!(cluster.check_access("secret user:bob"), "denied");
    // The audit compares the backfill with every grant and parent of the fixture.
    cluster.run_script("grant plan user:erin viewer; audit --state audit");
    let count_grants =
        async { count_indexed_grants(&cluster.open_client().await, "user:erin").await };
    assert_eq!(tokio::runtime::Runtime::new().unwrap().block_on(count_grants), 1);
}

/// Compares JSON values, and allows objects to gain fields.
fn has_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (_, Value::Object(fields)) => {
            fields.iter().all(|(key, value)| has_fields(&actual[key], value))
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            actual.iter().zip(expected).all(|(actual, expected)| has_fields(actual, expected))
        }
        _ => actual == expected,
    }
}

fn write_fixture(path: &Path) {
    let cluster = start_cluster(InitOptions {
        shard_count: SHARD_COUNT,
        window: 1_024,
        settings: STORAGE_SETTINGS.parse().unwrap(),
        ..InitOptions::default()
    });
    write_folders_and_members(&cluster);
    write_hierarchy(&cluster);
    write_records(&cluster);
    cluster.run_script(BACKUP_COMMAND);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(assert_expired_grant_is_rejected(&cluster));
    runtime.block_on(fill_first_segment(&cluster));
    cluster.run_script("revoke imported user:bob; cluster replace --dir . --node 5");
    let nodes = cluster.list_node_ids().unwrap();
    for node in &nodes {
        wait_until(|| get_archived_path(&cluster, *node).exists());
        wait_until(|| fetch_node_metric(&cluster, *node, "cache_dirty_bytes") == Some(0));
        let name = format!("nodes/{node}/node.toml");
        cluster
            .write_file(&name, cluster.read_file(&name).replace("seconds = 1", "seconds = 9999"));
    }
    cluster.stop_all_nodes().unwrap();
    cluster.start_stopped_nodes().unwrap();
    // No checkpoint follows, so only the WAL makes these writes durable.
    cluster.run_script("revoke plan user:alice; delete obsolete; delete-account user:dave");
    cluster
        .run_script("suspend-account user:tom; resume-account user:tom; suspend-account user:una");
    cluster.run_script("set-parent annex chapter --no-inherit; block page user:carol");
    cluster.write_file(
        EXPECTATIONS_FILE,
        serde_json::to_vec_pretty(&record_results(&cluster)).unwrap(),
    );
    cluster.kill_nodes(&nodes).unwrap();
    // The local copy of the archived segment is only a cache, and its hashes do not compress.
    pack_cluster(&cluster, path, &["nodes/5/data", "shards/00/log/000000000000.*"]);
}

/// Writes every kind of record and outcome, and the files that a client keeps.
fn write_records(cluster: &TestCluster) {
    let table = "document,principal,role\nimported,user:alice,owner\nimported,user:bob,viewer\n";
    cluster.write_file("table.csv", table);
    cluster.write_file("documents.txt", "plan\npublic\ndraft\nobsolete\nimported\n");
    cluster.run_command("credential issue leaked --role writer --dir .").expect_code(0);
    cluster.run_script(
        "grant plan user:alice owner; grant plan group:staff editor; grant plan service:indexer owner; \
         grant plan link:0123456789abcdef viewer; grant plan service:indexer commenter; grant public anyone viewer; \
         group add group:staff user:bob; group add group:staff user:carol; \
         group remove group:staff user:carol; trash plan; untrash plan; untrash plan; trash draft; \
         grant obsolete user:bob owner; import table.csv; credential revoke leaked --dir .",
    );
    cluster.run_script(
        "delete-account user:oscar; suspend-account user:sam; set-parent chapter public; \
         set-parent page chapter --actor user:alice; set-parent loose draft; clear-parent loose; \
         grant page user:alice owner --expires 2001-01-01T00:00:00Z; grant page group:guests editor; \
         group add group:guests user:bob --expires 2999-01-01T00:00:00Z",
    );
    cluster.run_json("trash plan --if-version none").expect_code(1);
    cluster.run_successfully("heads --save cursor.json --config reader.toml");
    cluster.run_successfully("grant plan user:frank viewer");
    cluster.run_successfully("reconcile documents.txt --since cursor.json --save advanced.json");
    cluster.run_successfully("audit --state audit");
    let check = cluster.run_successfully("check plan user:bob --save-proof proof.json");
    cluster.write_file("nonce", check["nonce"].as_str().unwrap());
}

/// The client's random request ids would not compress, so these writes have consecutive ones.
async fn fill_first_segment(cluster: &TestCluster) {
    let head_request = ShardRequest::new(ShardId(0), 0);
    let build_body = |index: u32| WriteBody::Document {
        document: Identifier::parse("document", format!("d{index}")).unwrap(),
        changes: vec![DocumentChange::Grant("user:bob".parse().unwrap(), Role::Viewer)],
    };
    let is_on_shard = |body: &WriteBody| body.compute_shard(SHARD_COUNT) == head_request.shard;
    let bodies = (0..1_000).map(build_body).filter(is_on_shard).cycle().take(1_000);
    let mut connection = RawConnection::open(cluster, NODE, "writer").await;
    let mut base_size = connection.fetch_answer(head_request.clone()).await.head.size;
    while base_size < 67_000 {
        let writes = bodies.clone().zip(u128::from(base_size)..).map(|(body, index)| Write {
            request_id: RequestId(index.to_le_bytes()),
            base_size,
            if_version: None,
            body,
            actor: None,
        });
        let request = ShardRequest { writes: writes.collect(), ..head_request.clone() };
        base_size = connection.fetch_answer(request).await.head.size;
    }
}

fn record_results(cluster: &TestCluster) -> Vec<Expectation> {
    let commands = [
        ("heads", 0),
        ("acl plan", 0),
        ("check plan user:bob --role editor", 0),
        ("check plan link:0123456789abcdef", 0),
        ("check plan user:alice", 1),
        ("check plan user:carol", 1),
        ("check public user:dave", 1),
        ("check public user:oscar", 1),
        ("check page user:alice --role owner", 1),
        ("check page user:bob --role editor", 0),
        ("check page user:sam", 1),
        ("check page user:tom", 0),
        ("check page user:una", 1),
        ("check page user:carol", 1),
        ("check annex user:bob", 1),
        ("acl page", 0),
        ("history annex", 0),
        ("history page", 0),
        ("history loose", 0),
        ("history plan", 0),
        ("history late", 0),
        ("reconcile documents.txt --since cursor.json", 0),
        ("reconcile documents.txt --since advanced.json", 0),
    ];
    let record_result = |(arguments, code): (&str, i32)| {
        let mut output = cluster.run_json(arguments).expect_json(code);
        output.as_object_mut().unwrap().remove("nonce");
        (arguments.to_owned(), code, output)
    };
    commands.map(record_result).into()
}
