//! `reconcile` lists each changed document, or keeps the cursor.

use freshledger_protocol::{Identifier, ObjectKey};
use serde_json::json;

use crate::proxy::Proxy;
use crate::support::{TestCluster, run_command};

fn build_id(text: &str) -> Identifier {
    Identifier::parse("document", text).unwrap()
}

#[test]
fn document_in_an_overlong_chain_follows_all_its_ancestors() {
    let cluster = TestCluster::start();
    let ids = ["near", "far", "deleted", "shared", "same"];
    // Each move is of a top folder, which the client accepts whatever is below it.
    let build_links = |levels: std::ops::Range<usize>| {
        let links = ids.iter().flat_map(|id| {
            levels.clone().map(move |level| format!("{id}-{level},{id}-{}\n", level + 1))
        });
        format!("document,parent\n{}", String::from_iter(links))
    };
    cluster.write_file("lower", build_links(0..10));
    cluster.write_file("upper", build_links(10..20));
    cluster.run_script(
        "import lower; import upper; heads --save cursor; trash near-1; trash far-19; \
         delete deleted-19; grant shared-20 anyone viewer",
    );
    cluster.write_file("ids", ids.map(|id| format!("{id}-0\n")).concat());
    let result = cluster.run_successfully("reconcile ids --since cursor");
    let lists = ["trashed", "deleted", "changed"].map(|list| &result[list]);
    assert_eq!(json!(lists), json!([["near-0", "far-0"], ["deleted-0"], ["shared-0"]]));

    cluster.write_file("statuses", "document,status\nsame-0,active\nsame-20,deleted\n");
    assert_eq!(cluster.run_json("import statuses").expect_json(1)["rejected_lines"], json!([3]));
}

#[test]
fn document_below_a_cycle_follows_its_trash() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent plan a; set-parent a b");
    // The second move passes its validation before the first is applied, as concurrent moves can.
    let (proxy, mut directory) = (Proxy::start(&cluster), Some(cluster.path().to_owned()));
    proxy.edit_requests(move |request| {
        if let Some(directory) = directory.take_if(|_| !request.writes.is_empty()) {
            let arguments = "set-parent b c --config admin.toml --node 2 --timeout 2m";
            run_command(&directory, arguments).expect_code(0);
        }
    });
    cluster.run_script("set-parent c a --node 1; heads --save cursor");
    assert_eq!(cluster.run_json("check plan anyone").expect_json(1)["reason"], "parent_cycle");
    cluster.write_file("ids", "plan");
    assert_eq!(cluster.run_successfully("reconcile ids --since cursor")["changed"], json!([]));
    cluster.run_successfully("trash c");
    assert_eq!(
        cluster.run_successfully("reconcile ids --since cursor")["trashed"],
        json!(["plan"])
    );
}

#[test]
fn untrash_is_reported_although_the_folder_is_trashed_during_the_call() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent plan team; trash team; heads --save cursor; untrash team");
    cluster.write_file("ids", "plan");
    let (proxy, directory) = (Proxy::start(&cluster), cluster.path().to_owned());
    // The folder is in the trash from its first read until the next read of the document.
    let mut steps = vec![("plan", "untrash team"), ("team", "trash team")];
    proxy.edit_requests(move |request| {
        let is_read = |id| {
            request.reads.iter().any(|it| *it.object() == ObjectKey::for_document(&build_id(id)))
        };
        if let Some((_, command)) = steps.pop_if(|(id, _)| is_read(id)) {
            let arguments = format!("{command} --config admin.toml --node 2 --timeout 2m");
            run_command(&directory, &arguments).expect_code(0);
        }
    });
    let result = cluster.run_successfully("reconcile ids --since cursor --node 1");
    assert_eq!([&result["changed"], &result["trashed"]], [&json!(["plan"]), &json!([])]);
}

#[test]
fn damaged_id_keeps_the_cursor_however_its_document_has_changed() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "set-parent 007 inner; set-parent inner outer; set-parent left outer; clear-parent left; \
         set-parent gone outer; delete gone; set-parent unrelated other; heads --save before; \
         grant outer anyone viewer",
    );
    let reconcile_ids = |ids: &str, cursor| {
        cluster.write_file("ids", ids.replace(' ', "\n"));
        cluster.run_json(&format!("reconcile ids --since {cursor} --save next"))
    };
    reconcile_ids("outer inner 7", "before").expect_error(2, "lacks \"007\"");
    reconcile_ids("outer 007 INNER", "before").expect_error(2, "lacks \"inner\"");
    cluster.run_script("heads --save older; grant 008 anyone viewer");
    reconcile_ids("outer inner 007 8", "older").expect_error(2, "lacks \"008\"");
    assert!(!cluster.path().join("next").exists());
    // No other unlisted document is below the changed folder, so the header line is harmless.
    reconcile_ids("id outer inner 007 008", "before").expect_code(0);
}
