//! `reconcile` with parents and suspensions.

use std::sync::mpsc;

use freshledger_protocol::{Identifier, ObjectKey};
use serde_json::json;

use crate::proxy::Proxy;
use crate::support::{TestCluster, run_command};

fn build_key(document: &str) -> ObjectKey {
    ObjectKey::for_document(&Identifier::parse("document", document).unwrap())
}

#[test]
fn reconcile_follows_ancestors() {
    let cluster = TestCluster::start();
    let ids = ["same", "shared", "trashed", "both", "untrashed", "deleted", "moved"];
    for id in ids {
        cluster.run_script(&format!("set-parent {id} {id}-1; set-parent {id}-1 {id}-2"));
    }
    cluster.run_script(
        "trash untrashed-2; heads --save cursor; grant shared-2 anyone viewer; trash trashed-2; \
         grant both-1 anyone viewer; trash both-1; untrash untrashed-2; trash deleted; \
         delete deleted-2; set-parent moved-1 same-2; delete moved-2",
    );
    cluster.write_file("ids", ids.join("\n"));
    for (arguments, changed) in [
        ("", json!(null)),
        ("--since cursor --save next", json!(["shared", "both", "untrashed", "moved"])),
        ("--since next", json!([])),
    ] {
        let result = cluster.run_successfully(format!("reconcile ids {arguments}").trim_end());
        assert_eq!(result["deleted"], json!(["deleted"]));
        assert_eq!(result["trashed"], json!(["trashed", "both"]));
        assert_eq!(result["changed"], changed);
    }
}

#[test]
fn each_ancestor_is_read_once() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent a team; set-parent b team; set-parent team root; delete root");
    cluster.write_file("ids", "a\nb");
    let (proxy, (sender, receiver)) = (Proxy::start(&cluster), mpsc::channel());
    proxy.edit_requests(move |request| _ = sender.send(request.reads.clone()));
    assert_eq!(cluster.run_successfully("reconcile ids --node 1")["deleted"], json!(["a", "b"]));
    let mut requests = Vec::from_iter(receiver.try_iter().filter(|reads| !reads.is_empty()));
    // A retry repeats its request.
    requests.dedup();
    assert_eq!(Vec::from_iter(requests.iter().map(Vec::len)), [2, 1, 1]);
}

#[test]
fn document_that_leaves_before_its_parent_is_deleted_is_not_reported_as_deleted() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent moved team; set-parent kept team");
    cluster.write_file("ids", "moved\nkept");
    let (proxy, mut directory) = (Proxy::start(&cluster), Some(cluster.path().to_owned()));
    proxy.edit_requests(move |request| {
        let reads_parent = request.reads.iter().any(|it| *it.object() == build_key("team"));
        if let Some(directory) = directory.take_if(|_| reads_parent) {
            for command in ["clear-parent moved", "delete team"] {
                let arguments = format!("{command} --config admin.toml --node 2 --timeout 2m");
                run_command(&directory, &arguments).expect_code(0);
            }
        }
    });
    assert_eq!(cluster.run_successfully("reconcile ids --node 1")["deleted"], json!(["kept"]));
}

#[test]
fn reconcile_reports_accounts_by_their_current_status() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "trash plan; suspend-account user:old; suspend-account user:resumed; heads --save cursor; \
         resume-account user:resumed; suspend-account user:new; resume-account user:same; \
         suspend-account user:deleted; delete-account user:deleted",
    );
    cluster.write_file("ids", "plan");
    cluster.write_file("accounts", "user:old\nuser:resumed\nuser:new\nuser:same\nuser:deleted\n");
    for arguments in ["--save next", "--principals accounts"] {
        let result = cluster.run_successfully(&format!("reconcile ids --since cursor {arguments}"));
        assert_eq!(result["suspended_accounts"], json!(["user:new"]));
        assert_eq!(result["resumed_accounts"], json!(["user:resumed"]));
        assert_eq!(result["deleted_accounts"], json!(["user:deleted"]));
    }
}
