//! Calls through the gateways of real nodes, and through a dedicated one.

use std::fs;

use freshledger_client::{Decision, HOSTS_FILE, HostList, Route};
use freshledger_cluster::InitOptions;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    DocumentChange, Identifier, NodeId, Principal, Role, ShardId, WriteBody,
};
use freshledger_transport::TextFile;
use freshledger_wire::{Request, Response};
use futures_util::future::join_all;

use crate::raw_connection::{
    RawConnection, build_grants, build_request, fetch_endpoint, fetch_node_metric,
};
use crate::support::{TIMEOUT, TestCluster, wait_until};

fn sum_metric(cluster: &TestCluster, node_count: u32, name: &str) -> u64 {
    (1..=node_count).map(|id| fetch_node_metric(cluster, NodeId(id), name).unwrap()).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn restores_on_two_cells_see_inherited_grants_and_their_revocation() {
    let options = InitOptions { node_count: 10, shard_count: 8, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    cluster.run_script(
        "group add group:staff user:alice; grant root group:staff viewer; set-parent folder root",
    );
    let documents = Vec::from_iter(
        (0..8).map(|index| Identifier::parse("id", format!("page-{index}")).unwrap()),
    );
    documents.iter().for_each(|page| cluster.run_script(&format!("set-parent {page} folder")));
    let user: Principal = "user:alice".parse().unwrap();
    let checks = Vec::from_iter(documents.into_iter().map(|page| (page, user.clone())));
    for expected in [Decision::Allowed(Role::Viewer), Decision::Denied] {
        let call_count = sum_metric(&cluster, 10, "gateway_calls_total");
        let clients = join_all((0..20).map(|_| cluster.open_client())).await;
        let restores = clients.iter().map(async |client| {
            client.set_route(Route::Gateway);
            client.with_timeout(TIMEOUT).restore(&checks).await
        });
        for restored in join_all(restores).await {
            assert_eq!(restored.heads.unwrap().heads().len(), 8);
            assert!(restored.checks.into_iter().all(|result| result.unwrap().decision == expected));
        }
        assert!(sum_metric(&cluster, 10, "gateway_calls_total") >= call_count + 20);
        cluster.run_script("group remove group:staff user:alice");
    }
    assert_eq!(sum_metric(&cluster, 10, "gateway_invalid_responses_total"), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn dedicated_gateway_serves_no_shard_and_no_revoked_credential() {
    let (cluster, gateway) = (TestCluster::start(), NodeId(6));
    cluster.run_script("cluster add-gateway --dir .; grant plan user:alice editor");
    assert_eq!(fetch_endpoint(&cluster, gateway, "/ready").unwrap().1, "ready\n");
    let mut connection = RawConnection::open(&cluster, gateway, "writer").await;
    let response = connection.run_request(build_request(vec![build_grants(ShardId(0), 1)])).await;
    assert!(matches!(response, Response::Refused(_, Refusal::Invalid(_))), "{response:?}");
    assert!(matches!(connection.run_request(Request::GetManifest).await, Response::Manifest(_)));

    cluster.run_successfully("credential revoke writer --dir .");
    let proof = Request::GetConsistencyProof { shard: ShardId(0), from: 1, to: 1 };
    for request in [Request::GetManifest, proof] {
        let response = connection.run_request(request).await;
        assert!(matches!(response, Response::Refused(_, Refusal::Unauthorized(_))), "{response:?}");
    }
}

#[test]
fn gateway_finds_the_successors_of_all_members_in_its_manifest() {
    let (cluster, gateway) = (TestCluster::start_one_shard(), NodeId(6));
    cluster.run_script("cluster add-gateway --dir .");
    let read_file = |name: &str| fs::read(cluster.node_directory(gateway).join(name)).ok();
    let write_file = |name: &str, contents: &[u8]| {
        fs::write(cluster.node_directory(gateway).join(name), contents).unwrap()
    };
    let (manifest, config) = (read_file("manifest").unwrap(), read_file("node.toml").unwrap());
    let mut successors = Vec::new();
    for node in 1..=5 {
        let report = cluster.run_successfully(&format!("cluster replace --dir . --node {node}"));
        successors.push(NodeId(report["id"].as_u64().unwrap() as u32));
        cluster.run_script(&format!("cluster remove-spare --dir . --node {node}"));
    }
    let hosts_path = cluster.node_directory(gateway).join(HOSTS_FILE);
    wait_until(|| {
        HostList::load(&hosts_path).is_ok_and(|it| it.find_host(successors[4]).is_some())
    });
    let seed = cluster.load_node_config(successors[0]).unwrap().listen_address;
    for has_seed in [false, true] {
        cluster.kill_nodes(&[1, 2, 3, 4, 5, 6].map(NodeId)).unwrap();
        write_file("manifest", &manifest);
        if has_seed {
            fs::remove_file(&hosts_path).unwrap();
            write_file(
                "node.toml",
                &[format!("seeds = [\"{seed}\"]\n").as_bytes(), &config].concat(),
            );
        }
        cluster.start_node(gateway).unwrap();
        wait_until(|| {
            fetch_endpoint(&cluster, gateway, "/ready").is_ok_and(|it| it.1 == "ready\n")
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_below_folders_with_256_groups_takes_few_reads_on_two_cells() {
    const CHECK_COUNT: usize = 1_000;
    let options = InitOptions { node_count: 10, shard_count: 8, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    let client = cluster.open_client().await.with_timeout(TIMEOUT);
    let build_id = |name: String| Identifier::parse("id", name).unwrap();
    let build_folder = |depth: usize| build_id(format!("folder-{depth}"));
    let build_group = |depth: usize, index: usize| build_id(format!("group-{depth}-{index}"));
    for depth in 0..3 {
        let groups = (0..256).map(|index| Principal::Group(build_group(depth, index)));
        let changes = groups.map(|group| DocumentChange::Grant(group, Role::Viewer)).collect();
        client.write(WriteBody::Document { document: build_folder(depth), changes }).await.unwrap();
        client.set_parent(&build_folder(depth), &build_folder(depth + 1)).await.unwrap();
    }
    let checks = Vec::from_iter((0..CHECK_COUNT).map(|index| {
        (build_id(format!("page-{index}")), Principal::User(build_id(format!("user-{index}"))))
    }));
    // Only the users with an even index have a group.
    let writes = checks.iter().enumerate().map(async |(index, (page, user))| {
        client.set_parent(page, &build_folder(0)).await.unwrap();
        if index % 2 == 0 {
            client.add_member(&build_group(index % 3, index % 256), user).await.unwrap();
        }
    });
    join_all(writes).await;

    client.set_route(Route::Gateway);
    let previous_count = sum_metric(&cluster, 10, "gateway_reads_total");
    for (index, result) in client.check_many(&checks).await.into_iter().enumerate() {
        let expected = [Decision::Allowed(Role::Viewer), Decision::Denied][index % 2];
        assert_eq!(result.unwrap().decision, expected, "check {index}");
    }
    // A search from the groups would read 768 memberships for each check.
    let read_count = (sum_metric(&cluster, 10, "gateway_reads_total") - previous_count) as usize;
    assert!((CHECK_COUNT..256 * CHECK_COUNT).contains(&read_count), "{read_count} reads");
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_gateway_does_not_blame_a_valid_credential() {
    let (cluster, gateway) = (TestCluster::start_one_shard(), NodeId(6));
    cluster.run_script("cluster add-gateway --dir .; grant plan user:alice editor");
    let mut connection = RawConnection::open(&cluster, gateway, "writer").await;
    // As on another host, the command finds no process to stop.
    let directory = cluster.node_directory(gateway);
    std::fs::rename(&directory, cluster.path().join("moved")).unwrap();
    cluster.run_script("cluster remove-gateway --dir . --node 6");
    std::fs::rename(cluster.path().join("moved"), &directory).unwrap();
    // Two members may have yet to apply the removal.
    let refusal = tokio::time::timeout(TIMEOUT, async {
        loop {
            let proof = Request::GetConsistencyProof { shard: ShardId(0), from: 1, to: 1 };
            if let Response::Refused(_, refusal) = connection.run_request(proof).await {
                break refusal;
            }
        }
    });
    assert!(!matches!(refusal.await.unwrap(), Refusal::Unauthorized(_)));
}

#[test]
fn gateway_is_added_although_the_directory_names_another_archive() {
    let cluster = TestCluster::start_one_shard();
    for node in 1..=5 {
        let name = format!("nodes/{node}/node.toml");
        cluster.write_file(
            &name,
            cluster.read_file(&name) + "\n[storage.archive]\ndirectory = \"other\"\n",
        );
    }
    cluster.run_command("cluster add-spare --dir . --cell 0").expect_error(2, "archive");
    cluster.run_successfully("cluster add-gateway --dir .");
    assert!(!cluster.read_file("nodes/6/node.toml").contains("archive"));
}
