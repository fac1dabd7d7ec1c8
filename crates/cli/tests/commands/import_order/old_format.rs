//! Imports into a cluster of format version 5, which cannot restrict a document without a parent.

use freshledger_cluster::InitOptions;
use freshledger_protocol::FormatVersion;
use freshledger_server::{format_node, get_wal_directory};
use serde_json::json;

use crate::import_hierarchy::write_tree;
use crate::support::TestCluster;

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::create(InitOptions { shard_count: 2, ..Default::default() });
    for node in cluster.list_node_ids().unwrap() {
        let config = cluster.load_node_config(node).unwrap();
        std::fs::remove_dir_all(get_wal_directory(&config)).unwrap();
        format_node(&config, FormatVersion::V5).unwrap();
    }
    cluster.run_script("cluster up --dir .");
    cluster
}

#[test]
fn restricted_top_level_folder_is_imported_and_restricted_after_the_upgrade() {
    let cluster = start_cluster();
    let rows = "root,,true,\nold,,,trashed\nplan,old,,\nsecret,root,true,\n";
    cluster.write_file("tree", format!("document,parent,no_inherit,status\n{rows}"));
    // The first import finds an empty ledger.
    cluster.run_script("import tree; grant plan anyone viewer; import tree --dry-run; import tree");
    assert_eq!(cluster.check_access("plan anyone"), "trashed");
    assert_eq!(cluster.read_status()["format_version"], 5);
    cluster.run_script(
        "cluster upgrade --dir .; import tree; grant shared anyone viewer; set-parent root shared",
    );
    assert_eq!(cluster.check_access("root anyone"), "denied");
}

#[test]
fn only_the_rows_that_would_end_a_restriction_at_the_top_level_are_rejected() {
    let cluster = start_cluster();
    cluster.run_script(
        "set-parent secret team --no-inherit; set-parent salaries team --no-inherit; \
         set-parent lifted team --no-inherit; set-parent memo team; grant team anyone viewer; \
         heads --save cursor",
    );
    let rows = "secret,,\nsalaries,,true\nlifted,,false\nmemo,,true\n";
    cluster.write_file("tree", format!("document,parent,no_inherit\n{rows}"));
    for option in [" --dry-run", "", ""] {
        let summary = cluster.run_json(&format!("import tree --since cursor{option}"));
        assert_eq!(summary.expect_json(1)["rejected_lines"], json!([2, 3]));
    }
    assert_eq!(cluster.run_successfully("acl secret")["parent"], "team");
}

#[test]
fn restricted_documents_follow_moves_that_wait_for_each_other() {
    let cluster = start_cluster();
    cluster.run_script(
        "set-parent plan a; set-parent secret b --no-inherit; set-parent a left; set-parent b right; \
         set-parent inner outer --no-inherit; set-parent note inner --no-inherit; heads --save cursor",
    );
    for rows in
        ["a,right, b,left, plan,b, secret,a,", "outer,other, inner,new, new,next, note,outer,"]
    {
        write_tree(&cluster, rows);
        cluster.run_successfully("import tree --since cursor");
    }
    let parents = ["secret", "note"].map(|it| cluster.run_successfully(&format!("acl {it}")));
    assert_eq!(parents.map(|it| it["parent"].clone()), ["a", "outer"]);
}
