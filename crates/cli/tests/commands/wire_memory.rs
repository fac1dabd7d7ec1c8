//! Requests whose answers are far larger than their estimates.

use std::time::Duration;

use freshledger_client::Decision;
use freshledger_cluster::InitOptions;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    DocumentChange, Identifier, LeafRead, Principal, RequestId, Role, ShardId, Write, WriteBody,
};
use futures_util::future::join_all;

use crate::raw_connection::{NODE, RawConnection, build_request, fetch_metric};
use crate::support::{TestCluster, wait_until};

fn build_id(index: usize) -> Identifier {
    Identifier::parse("id", format!("{index:0250}")).unwrap()
}

fn read_peak_memory_mib(cluster: &TestCluster) -> u64 {
    let pid = cluster.find_pid(NODE).unwrap().unwrap();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    value.unwrap().trim().parse::<u64>().unwrap() >> 10
}

/// Appends 1 MiB of leaves to `shard`.
async fn write_large_leaves(connection: &mut RawConnection, shard: ShardId, shard_count: u8) {
    let build_body = |index, change_count| {
        let changes =
            (0..change_count).map(|index| DocumentChange::Revoke(Principal::User(build_id(index))));
        WriteBody::Document { document: build_id(index), changes: changes.collect() }
    };
    let index =
        (0..).find(|index| build_body(*index, 0).compute_shard(shard_count) == shard).unwrap();
    for base_size in 0..4 {
        let (request_id, body) = (RequestId(rand::random()), build_body(index, 1_000));
        let writes = vec![Write { request_id, base_size, if_version: None, body, actor: None }];
        connection.fetch_answer(ShardRequest { writes, ..ShardRequest::new(shard, 0) }).await;
    }
}

#[tokio::test]
async fn readers_that_request_leaves_and_read_nothing_hold_little_memory() {
    const SHARD_COUNT: u8 = 32;
    let cluster = TestCluster::start_with_options(InitOptions {
        shard_count: SHARD_COUNT,
        ..Default::default()
    });
    let mut writer = RawConnection::open(&cluster, NODE, "writer").await;
    let mut leaf_reads = Vec::new();
    for shard in (0..SHARD_COUNT).map(ShardId) {
        write_large_leaves(&mut writer, shard, SHARD_COUNT).await;
        let leaf_read = Some(LeafRead::Range { start: 0, count: 16_384 });
        leaf_reads.push(ShardRequest { leaf_read, ..ShardRequest::new(shard, 0) });
    }
    let (initial_mib, mut readers) = (read_peak_memory_mib(&cluster), Vec::new());
    for _ in 0..30 {
        let mut reader = RawConnection::open(&cluster, NODE, "reader").await;
        reader.send_request(build_request(leaf_reads.clone())).await;
        readers.push(reader);
        // A burst could be refused for its size alone.
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    write_large_leaves(&mut writer, ShardId(0), SHARD_COUNT).await;
    wait_until(|| fetch_metric(&cluster, "waiting_requests").unwrap_or(0) == 0);
    let growth_mib = read_peak_memory_mib(&cluster) - initial_mib;
    assert!(growth_mib < 400, "960 MiB of unread answers took {growth_mib} MiB");
    drop(readers);
    for name in ["unsent_response_bytes", "unanswered_request_bytes", "live_requests"] {
        wait_until(|| fetch_metric(&cluster, name) == Some(0));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_of_checks_with_256_group_grants_are_answered() {
    let cluster = TestCluster::start();
    let client = cluster.open_client().await;
    let grants = (0..256)
        .map(|index| DocumentChange::Grant(Principal::Group(build_id(index)), Role::Viewer));
    client
        .write(WriteBody::Document { document: build_id(0), changes: grants.collect() })
        .await
        .unwrap();
    client.add_member(&build_id(255), &Principal::User(build_id(7))).await.unwrap();
    let checks =
        Vec::from_iter((0..200).map(|index| (build_id(0), Principal::User(build_id(index)))));
    for results in join_all((0..6).map(|_| client.check_many(&checks))).await {
        for (index, result) in results.into_iter().enumerate() {
            assert_eq!(result.unwrap().decision == Decision::Denied, index != 7);
        }
    }
}
