//! Every version opens the files of an earlier version's cluster that was upgraded to format 5 and
//! has healed itself: a chain, a promoted spare, a retired voter, and a host of every other role.

use std::path::Path;

use freshledger_cluster::InitOptions;
use serde_json::json;

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::fixtures::{Fixtures, RENEW_CERTIFICATES, create_cluster, pack_cluster};
use crate::hosts::{list_hosts_of_role, lose_voters, summarize_replacements, wait_for_ready_spare};
use crate::stored_hierarchies::{
    check_hierarchy, check_saved_hierarchy_files, write_folders_and_members, write_hierarchy,
};
use crate::support::{TestCluster, copy_directory};
use crate::upgrade::revert_to_old_release;

const FIXTURES: Fixtures = Fixtures("tests/fixtures/memberships");
/// A reader with the manifest and the head file from before the upgrade.
const OLD_CONFIG_PATH: &str = "old-reader/client.toml";

#[test]
fn memberships_of_all_versions_open_with_their_contents() {
    FIXTURES.check_released(check_fixture);
}

#[test]
fn membership_fixture_of_this_version_opens_with_its_contents() {
    FIXTURES.check_new(write_fixture, check_fixture);
}

fn write_fixture(path: &Path) {
    let cluster = create_cluster(InitOptions { shard_count: 2, ..InitOptions::default() });
    revert_to_old_release(&cluster);
    cluster.start_stopped_nodes().unwrap();
    write_folders_and_members(&cluster);
    cluster.run_script("heads --config reader.toml");
    copy_directory(&cluster.path().join("clients/reader"), &cluster.path().join("old-reader"));
    cluster.run_script("cluster upgrade --dir .");
    cluster.run_command(RENEW_CERTIFICATES).expect_code(0);
    cluster.run_script("cluster add-spare --dir . --cell 0");
    lose_voters(&cluster, &[5]);
    cluster.start_stopped_nodes().unwrap();
    wait_for_ready_spare(&cluster);
    cluster.write_file("documents.txt", "drive\nreport\nmoved\ndiscarded\n");
    cluster.run_script("heads --save cursor.json --config reader.toml");
    write_hierarchy(&cluster);
    cluster.run_script(&format!(
        "cluster add-spare --dir .; cluster add-learner --dir . --cell 0; \
         cluster add-gateway --dir .; cluster add-gateway --dir .; \
         cluster remove-gateway --dir . --node 10; audit --state audit; {BACKUP}"
    ));
    cluster.kill_nodes(&cluster.list_node_ids().unwrap()).unwrap();
    pack_cluster(&cluster, path, &["ballast"]);
}

fn check_fixture(cluster: TestCluster) {
    cluster.start_stopped_nodes().unwrap();
    // A stall of this machine can add a replacement, which exchanges a voter's and a spare's roles.
    assert!(summarize_replacements(&cluster.read_status()).contains(&json!([5, 6, "silent"])));
    assert_eq!(list_hosts_of_role(&cluster, "spare").len(), 2);
    assert_eq!(list_hosts_of_role(&cluster, "learner"), [8]);
    assert_eq!(list_hosts_of_role(&cluster, "gateway"), [9]);
    check_hierarchy(&cluster, OLD_CONFIG_PATH);
    check_saved_hierarchy_files(&cluster);
    let changes = cluster.run_successfully("reconcile documents.txt --since cursor.json");
    assert_eq!(changes["deleted"], json!(["discarded"]), "{changes}");

    // The stored identities of both spares extend the stored chain.
    lose_voters(&cluster, &[1, 2]);
    check_hierarchy(&cluster, "reader.toml");
    cluster.run_script("audit; audit --state audit; cluster remove-gateway --dir . --node 9");

    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    for name in ["reader", "writer"] {
        std::fs::remove_file(cluster.path().join(format!("clients/{name}/heads"))).unwrap();
    }
    check_hierarchy(&cluster, "reader.toml");
}
