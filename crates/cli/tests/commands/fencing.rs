//! A client that has seen a newer head fences a cell whose five disks were restored.

use std::path::Path;

use freshledger_client::{Client, Error, Unavailable};
use freshledger_cluster::InitOptions;
use freshledger_protocol::{Identifier, NodeId, Principal, ShardId};
use serde_json::json;
use tokio::task::block_in_place;

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::lost_disks::recover_cells;
use crate::raw_connection::{fetch_endpoint, find_document};
use crate::support::{TIMEOUT, TestCluster, copy_directory, list_field, wait_until};

const READER_CHECK: &str = "check plan user:alice --config reader.toml";
const FENCED_ERROR: &str = "because a client proved a rollback or fork";

/// Reboots all hosts, and meanwhile calls `copy` with each data directory and its backup.
fn reboot_cell(cluster: &TestCluster, copy: impl Fn(&Path, &Path)) {
    cluster.simulate_power_loss();
    for node in cluster.list_node_ids().unwrap() {
        let data_directory = cluster.load_node_config(node).unwrap().data_directory;
        copy(&data_directory, &data_directory.with_extension("backup"));
    }
    cluster.start_stopped_nodes().unwrap();
    cluster.wait_until_active(TIMEOUT).unwrap();
}

/// Makes the cell lose a revocation that the writer has seen, and returns its shard.
fn lose_revocation(cluster: &TestCluster) -> u64 {
    cluster.run_successfully("grant plan user:alice editor");
    reboot_cell(cluster, copy_directory);
    let receipt = cluster.run_successfully("revoke plan user:alice");
    reboot_cell(cluster, |data, backup| {
        copy_directory(data, &data.with_extension("current"));
        copy_directory(backup, data);
    });
    assert_eq!(cluster.run_successfully(READER_CHECK)["role"], "editor");
    receipt["shard"].as_u64().unwrap()
}

fn wait_until_fenced(cluster: &TestCluster) {
    let shards = json!(Vec::from_iter(0..cluster.load_manifest().unwrap().shard_count));
    wait_until(|| list_field(&cluster.read_status()["nodes"], "fenced_shards") == [&shards; 5]);
}

#[test]
fn a_command_fences_a_restored_cell_across_a_reboot_and_a_replacement() {
    let cluster = TestCluster::create(InitOptions { shard_count: 4, ..InitOptions::default() });
    crate::upgrade::revert_to_old_release(&cluster);
    cluster.start_stopped_nodes().unwrap();
    fence_and_reboot_cell(&cluster);
    cluster.run_successfully("cluster replace --dir . --node 1");
    wait_until_fenced(&cluster);
    let check = format!("{READER_CHECK} --node 6 --timeout 2m");
    cluster.run_command(&check).expect_error(3, FENCED_ERROR);
}

#[test]
fn fenced_cell_with_a_chain_replaces_no_member() {
    let cluster = TestCluster::start();
    fence_and_reboot_cell(&cluster);
    wait_until_fenced(&cluster);
    cluster.run_json("cluster replace --dir . --node 1").expect_error(3, "cell 0 is fenced");
    assert!(!cluster.node_directory(NodeId(6)).exists());
    cluster.run_command(&format!("{READER_CHECK} --timeout 2m")).expect_error(3, FENCED_ERROR);
}

fn fence_and_reboot_cell(cluster: &TestCluster) {
    let shard = lose_revocation(cluster);
    cluster.run_json("check plan user:alice --no-fork-report").expect_code(4);
    cluster.run_successfully(READER_CHECK);

    cluster.run_json("check plan user:alice").expect_error(4, &format!("and fenced shard {shard}"));
    cluster.run_command(&format!("{READER_CHECK} --timeout 2m")).expect_error(3, FENCED_ERROR);
    wait_until_fenced(cluster);
    let status = cluster.run_command("cluster status --dir .").expect_code(3).stdout;
    assert!(status.contains(&format!("shard {shard}: FENCED on nodes ")), "{status}");
    assert_eq!(fetch_endpoint(cluster, NodeId(1), "/ready").unwrap().0, 503);
    let (_, metrics) = fetch_endpoint(cluster, NodeId(1), "/metrics").unwrap();
    assert!(metrics.contains(&format!("freshledger_replica_fenced{{shard=\"{shard}\"}} 1")));
    let other = find_document(ShardId(shard as u8 ^ 1));
    let read_other = format!("acl {other} --config reader.toml --timeout 2m");
    cluster.run_command(&read_other).expect_error(3, FENCED_ERROR);

    reboot_cell(cluster, |_, _| {});
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_client_fences_after_each_restore_until_a_recovery_from_the_current_disks() {
    let cluster = block_in_place(|| {
        let cluster = TestCluster::start_one_shard();
        lose_revocation(&cluster);
        // The log outgrows the writer's head, so only its roots conflict.
        cluster.run_script("delete a --config admin.toml; delete b --config admin.toml");
        cluster
    });
    let document = Identifier::parse("document", "plan").unwrap();
    let check_access = async |client: &Client| client.check(&document, &Principal::Anyone).await;
    let client = cluster.open_client().await;
    assert!(matches!(check_access(&client).await, Err(Error::Fork(_))));
    block_in_place(|| {
        wait_until_fenced(&cluster);
        // The hosts are reinstalled.
        for node in cluster.list_node_ids().unwrap() {
            let path = cluster.node_directory(node).join(format!("node-{node}.fenced"));
            wait_until(|| std::fs::remove_file(&path).is_ok());
        }
        reboot_cell(&cluster, |data, backup| copy_directory(backup, data));
    });
    for _ in 0..2 {
        assert!(matches!(check_access(&client).await, Err(Error::Fork(_))));
        block_in_place(|| wait_until_fenced(&cluster));
    }
    let result = check_access(&cluster.open_client().await).await;
    assert!(matches!(result, Err(Error::Unavailable(Unavailable::Fenced(_)))), "{result:?}");

    block_in_place(|| {
        cluster.simulate_power_loss();
        for node in cluster.list_node_ids().unwrap() {
            let data = cluster.node_directory(node).join("data");
            copy_directory(&data.with_extension("current"), &data);
        }
        recover_cells(&cluster, "0", "");
    });
    assert_eq!(block_in_place(|| cluster.check_access("plan user:alice")), "denied");
}

#[test]
fn a_fence_holds_through_a_learner_and_ends_with_the_restore_of_a_backup() {
    let (cluster, learner) = (TestCluster::start_one_shard(), NodeId(6));
    cluster.run_script(&format!("grant plan user:alice editor; {BACKUP}"));
    cluster.run_command("credential issue old --role reader --dir .").expect_code(0);
    let old_check = "plan user:alice --config clients/old/client.toml";
    assert_eq!(cluster.check_access(old_check), "editor");
    lose_revocation(&cluster);
    cluster.run_successfully("cluster add-learner --dir . --cell 0");

    let output = cluster.run_json("check plan user:alice --node 6");
    output.expect_error(4, "and fenced shard 0").expect_error(4, "signed heads are saved");
    for command in [READER_CHECK, "delete plan --config admin.toml"] {
        let command = format!("{command} --node 6 --timeout 2m");
        cluster.run_command(&command).expect_error(3, FENCED_ERROR);
    }
    wait_until(|| fetch_endpoint(&cluster, learner, "/ready").unwrap().1 == "a shard is fenced\n");
    cluster.run_json(BACKUP).expect_error(3, FENCED_ERROR);

    cluster.stop_all_nodes().unwrap();
    let data_directory = cluster.load_node_config(learner).unwrap().data_directory;
    copy_directory(&data_directory, &data_directory.with_extension("lost"));
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    for command in ["check plan user:alice", READER_CHECK] {
        cluster.run_json(&format!("{command} --node 6")).expect_code(4);
    }
    assert_eq!(cluster.check_access(&format!("{old_check} --node 6")), "editor");

    // The learner returns with the lost history, in which the grant is never revoked.
    cluster.kill_node(learner).unwrap();
    copy_directory(&data_directory.with_extension("lost"), &data_directory);
    std::fs::remove_file(cluster.load_client_config().head_file).unwrap();
    cluster.run_successfully("revoke plan user:alice");
    cluster.start_node(learner).unwrap();
    let output = cluster.run_command(&format!("check {old_check} --node 6 --timeout 2s"));
    assert!(matches!(output.code, Some(1 | 3)), "{output:?}");
    assert_eq!(cluster.check_access(old_check), "denied");
}

#[test]
fn a_fence_during_the_copy_prevents_the_handover() {
    let cluster = TestCluster::start();
    lose_revocation(&cluster);
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_stopped_nodes().unwrap();
    cluster.run_json("check plan user:alice").expect_error(4, "and fenced shard");
    let error = cluster.hand_over_shards(TIMEOUT).unwrap_err().to_string();
    assert!(error.contains("shard 0 is fenced"), "{error}");
    cluster.run_successfully("cluster add-cell --dir . --cancel");
}
