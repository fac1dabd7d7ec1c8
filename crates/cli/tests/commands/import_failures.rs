//! `import` with a stopped cell, and after a failure that follows its first writes.

use freshledger_cluster::InitOptions;
use freshledger_protocol::{Identifier, NodeId, ObjectKey, ShardId};

use crate::proxy::Proxy;
use crate::support::{TestCluster, run_command, wait_until};

#[test]
fn import_that_loses_its_credential_after_a_write_has_an_unknown_outcome() {
    let cluster = TestCluster::start_one_shard();
    let rows = r#"{"document":"old","status":"trashed"}
                  {"document":"new","principal":"anyone","role":"viewer"}"#;
    cluster.write_file("rows", rows);
    let (proxy, mut directory) = (Proxy::start(&cluster), Some(cluster.path().to_owned()));
    let mut has_written = false;
    proxy.edit_requests(move |request| {
        has_written |= !request.writes.is_empty();
        if let Some(directory) = directory.take_if(|_| has_written && request.leaf_read.is_some()) {
            let arguments = "credential revoke writer --dir . --timeout 2m";
            run_command(&directory, arguments).expect_code(0);
        }
    });
    let output = cluster.run_json("import rows --node 1").expect_error(3, "credential");
    assert_eq!(output.expect_json(3)["error"], "outcome_unknown");
    assert_eq!(cluster.check_access("old anyone --config admin.toml --node 2"), "trashed");
}

#[test]
fn stopped_cell_fails_only_its_own_rows() {
    let options = InitOptions { node_count: 10, shard_count: 2, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    let list_documents = |shard| {
        let ids = (0..).map(|index| Identifier::parse("document", format!("d{index}")).unwrap());
        ids.filter(move |id| ObjectKey::for_document(id).compute_shard(2) == ShardId(shard))
    };
    let [first, second] = [0, 1].map(|index| list_documents(0).nth(index).unwrap());
    let unavailable = list_documents(1).next().unwrap();
    cluster.run_script(&format!("untrash {first}; heads --save cursor"));
    cluster.kill_nodes(&[6, 7, 8, 9, 10].map(NodeId)).unwrap();
    // The stopped cell takes the whole timeout, so that is short. A slow host may need a repetition.
    cluster.write_file("rows", format!("document,status\n{first},trashed\n"));
    wait_until(|| cluster.run_command("import rows --since cursor --timeout 1s").code == Some(0));
    assert_eq!(cluster.check_access(&format!("{first} anyone")), "trashed");
    cluster
        .write_file("rows", format!("document,status\n{second},trashed\n{unavailable},trashed\n"));
    wait_until(|| {
        cluster.run_command("import rows --timeout 1s").expect_code(3);
        cluster.check_access(&format!("{second} anyone")) == "trashed"
    });
}

#[test]
fn dependent_moves_need_no_cell_besides_those_of_their_documents() {
    let options = InitOptions { node_count: 10, shard_count: 2, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    let compute_shard = |id: &str| {
        ObjectKey::for_document(&Identifier::parse("document", id).unwrap()).compute_shard(2)
    };
    let stopped_shard = compute_shard("import-placeholder-1-1");
    let mut ids =
        (0..).map(|index| format!("d{index}")).filter(|id| compute_shard(id) != stopped_shard);
    let [root, team, child, other] = [(); 4].map(|()| ids.next().unwrap());
    cluster.run_script(&format!(
        "set-parent {child} {team}; set-parent {other} {child}; grant {root} anyone viewer; \
         heads --save cursor"
    ));
    let manifest = cluster.load_manifest().unwrap();
    let cell = &manifest.cells[manifest.find_shard_cell(stopped_shard).unwrap()];
    cluster.kill_nodes(&Vec::from_iter(cell.members.iter().map(|member| member.id))).unwrap();
    cluster.write_file("rows", format!("document,parent\n{team},{root}\n{other},{team}\n"));
    wait_until(|| cluster.run_command("import rows --since cursor --timeout 1s").code == Some(0));
    assert_eq!(cluster.run_successfully(&format!("acl {other}"))["parent"], team);
}
