//! `document-status` follows the whole chain, and reports the version at which its status held. Neither it
//! nor a listing combines records from before and after two writes.

use freshledger_protocol::{Identifier, ObjectKey, Read};
use serde_json::json;

use crate::proxy::Proxy;
use crate::support::{TestCluster, run_command};

#[test]
fn status_in_an_overlong_chain_equals_that_of_reconcile() {
    let cluster = TestCluster::start();
    let build_links = |id: &str| {
        String::from_iter((0..60).map(|level| format!("{id}-{level},{id}-{}\n", level + 1)))
    };
    cluster.write_file(
        "links",
        format!("document,parent\n{}{}", build_links("lower"), build_links("upper")),
    );
    cluster.write_file("ids", "lower-0");
    cluster.run_script("import links; set-parent lower-60 upper-0");
    assert_eq!(cluster.run_json("check lower-0 anyone").expect_json(1)["reason"], "chain_too_long");
    for (write, status, ancestor) in [
        ("trash", "trashed", "upper-50"),
        ("trash", "trashed", "lower-1"),
        ("delete", "deleted", "upper-60"),
    ] {
        cluster.run_successfully(&format!("{write} {ancestor}"));
        let summary = cluster.run_successfully("document-status lower-0");
        assert_eq!(json!([summary["status"], summary["ancestor"]]), json!([status, ancestor]));
        assert_eq!(cluster.run_successfully("reconcile ids")[status], json!(["lower-0"]));
    }
}

#[test]
fn status_has_the_version_and_the_parent_of_the_read_that_decided() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("trash bin");
    let proxy = Proxy::start(&cluster);
    for (document, write) in [("a", "trash a"), ("b", "delete b"), ("c", "set-parent c bin")] {
        cluster.run_successfully(&format!("set-parent {document} team"));
        let command = format!("document-status {document}");
        let mut directory = Some(cluster.path().to_owned());
        let earlier = cluster.run_successfully(&format!("{command} --node 2"));
        // The write applies between the read of the header and the check of the ancestors.
        proxy.edit_requests(move |request| {
            let is_check = request.reads.iter().any(|read| matches!(read, Read::Access { .. }));
            if let Some(directory) = directory.take_if(|_| is_check) {
                let arguments = format!("{write} --config admin.toml --node 2 --timeout 2m");
                run_command(&directory, &arguments).expect_code(0);
            }
        });
        let racing = cluster.run_successfully(&format!("{command} --node 1"));
        let later = cluster.run_successfully(&format!("{command} --node 2"));
        let [earlier, racing, later] = [earlier, racing, later]
            .map(|it| ["status", "version", "parent", "ancestor"].map(|field| it[field].clone()));
        assert!(earlier != later && (racing == earlier || racing == later), "{racing:?}");
    }
}

/// Runs `command` on node 1, and `writes` before its first request with a read that `is_late` selects.
fn run_with_race(
    cluster: &TestCluster,
    command: &str,
    writes: [&'static str; 2],
    is_late: impl Fn(&Read) -> bool + Send + 'static,
) -> serde_json::Value {
    let (proxy, mut directory) = (Proxy::start(cluster), Some(cluster.path().to_owned()));
    proxy.edit_requests(move |request| {
        if let Some(directory) = directory.take_if(|_| request.reads.iter().any(&is_late)) {
            for write in writes {
                let arguments = format!("{write} --config admin.toml --node 2 --timeout 2m");
                run_command(&directory, &arguments).expect_code(0);
            }
        }
    });
    cluster.run_successfully(&format!("{command} --node 1"))
}

fn is_read_of_bin(read: &Read) -> bool {
    *read.object() == ObjectKey::for_document(&Identifier::parse("document", "bin").unwrap())
}

#[test]
fn document_that_is_trashed_before_its_folder_leaves_the_trash_is_never_active() {
    for (command, field, expected) in [
        ("document-status plan", "status", json!("trashed")),
        ("reconcile ids", "trashed", json!(["plan"])),
    ] {
        let cluster = TestCluster::start_one_shard();
        cluster.run_script("set-parent plan bin; trash bin");
        cluster.write_file("ids", "plan");
        let writes = ["trash plan", "untrash bin"];
        assert_eq!(run_with_race(&cluster, command, writes, is_read_of_bin)[field], expected);
    }
}

#[test]
fn listing_follows_a_document_that_leaves_a_folder_before_that_is_trashed() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent plan bin; grant plan user:ann viewer");
    let writes = ["clear-parent plan", "trash bin"];
    let page = run_with_race(&cluster, "list-principals plan --limit 2000", writes, is_read_of_bin);
    assert_eq!(page["principals"][0]["principal"], "user:ann");
}

#[test]
fn listing_follows_a_member_who_joins_a_group_and_leaves_another() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "group add group:a user:ann; grant plan group:a viewer; grant plan group:b viewer",
    );
    let writes = ["group add group:b user:ann", "group remove group:a user:ann"];
    let is_edge = |read: &Read| matches!(read, Read::Entry { .. });
    let page = run_with_race(&cluster, "list-documents user:ann --limit 2000", writes, is_edge);
    assert_eq!(page["documents"][0]["document"], "plan");
}
