//! Nested groups, restricted documents and blocks, through every command.

use freshledger_protocol::{Edge, IndexWrite, Read, WriteBody};
use serde_json::json;

use crate::support::{TestCluster, list_field};

#[test]
fn subgroup_gives_access_until_an_edge_is_removed() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "grant plan group:staff editor; group add group:staff group:sales; \
         group add group:sales group:emea; group add group:emea user:ann; heads --save cursor",
    );
    assert_eq!(cluster.check_access("plan user:ann"), "editor");
    let listing = cluster.run_successfully("group list group:staff");
    assert_eq!(list_field(&listing["entries"], "principal"), ["group:sales"]);
    for (arguments, expected) in [
        ("group:emea group:staff", "cycle"),
        ("group:emea group:emea", "cycle"),
        ("group:emea anyone", "expected user:ID, service:ID or group:ID"),
    ] {
        cluster.run_json(&format!("group add {arguments}")).expect_error(2, expected);
    }
    cluster.run_successfully("group remove group:sales group:emea");
    assert_eq!(cluster.check_access("plan user:ann"), "denied");
    cluster.write_file("ids", "plan\n");
    let changes = cluster.run_successfully("reconcile ids --since cursor");
    assert_eq!(changes["changed_groups"], json!(["group:sales"]));
    let summary = cluster.run_successfully("group remove-all group:staff --except group:sales");
    assert_eq!(summary["kept"], json!(["group:sales"]));
    cluster.run_successfully("audit");
}

#[test]
fn restricted_document_inherits_blocks_and_deletion_but_no_grant() {
    let cluster = TestCluster::start();
    cluster.run_script(
        "grant team anyone editor; set-parent plan team --no-inherit; set-parent notes plan; \
         grant plan user:ann viewer; grant plan user:eve owner; heads --save cursor; block team user:eve",
    );
    for (user, expected) in [("ann", "viewer"), ("bob", "denied"), ("eve", "denied")] {
        assert_eq!(cluster.check_access(&format!("notes user:{user}")), expected, "{user}");
    }
    cluster.write_file("ids", "notes\nother\n");
    assert_eq!(
        cluster.run_successfully("reconcile ids --since cursor")["changed"],
        json!(["notes"])
    );
    for command in ["acl", "document-status"] {
        assert_eq!(cluster.run_successfully(&format!("{command} plan"))["no_inherit"], true);
        assert!(cluster.run_successfully(&format!("{command} notes")).get("no_inherit").is_none());
        let output = cluster.run_command(&format!("{command} plan --timeout 2m"));
        assert!(output.stdout.contains("parent: team (no-inherit)"), "{output:?}");
    }
    assert_eq!(cluster.run_successfully("acl team")["blocked"], json!(["user:eve"]));
    assert!(cluster.run_command("acl team --timeout 2m").stdout.contains("\nblocked: user:eve\n"));
    cluster.run_json("block team group:staff").expect_error(2, "expected user:ID or service:ID");

    cluster.run_successfully("unblock team user:eve");
    assert_eq!(cluster.check_access("notes user:eve"), "owner");
    assert!(cluster.run_successfully("acl team").get("blocked").is_none());
    let history = cluster.run_successfully("history team");
    let unblock = json!([{ "action": "unblock", "principal": "user:eve" }]);
    assert_eq!(history["entries"][2]["changes"], unblock);
    let restriction = json!([{ "action": "set_parent", "parent": "team", "no_inherit": true }]);
    assert_eq!(cluster.run_successfully("history plan")["entries"][0]["changes"], restriction);
    assert_eq!(cluster.run_successfully("revoke-all plan --except user:ann")["revoked_count"], 1);
    cluster.run_script("delete team; audit");
    assert_eq!(cluster.check_access("notes user:ann"), "deleted");
}

#[test]
fn restriction_survives_moves_until_one_lifts_it() {
    let cluster = TestCluster::start();
    cluster.run_script("grant company user:bob viewer; clear-parent salaries --no-inherit");
    for command in ["set-parent salaries finance", "clear-parent salaries"] {
        cluster.run_successfully(command);
        assert_eq!(cluster.run_successfully("document-status salaries")["no_inherit"], true);
    }
    for command in ["acl", "document-status"] {
        let output = cluster.run_command(&format!("{command} salaries --timeout 2m"));
        assert!(output.stdout.contains("no parent (no-inherit)"), "{output:?}");
    }
    let restriction = json!([{ "action": "clear_parent", "no_inherit": true }]);
    assert_eq!(cluster.run_successfully("history salaries")["entries"][0]["changes"], restriction);
    cluster.run_command("clear-parent salaries --inherit --no-inherit").expect_code(2);
    let admin_options = "--override-deletion --config admin.toml";
    for (options, expected) in [("", "denied"), (admin_options, "denied"), ("--inherit", "viewer")]
    {
        cluster.run_successfully(format!("set-parent salaries company {options}").trim_end());
        assert_eq!(cluster.check_access("salaries user:bob"), expected, "{options}");
    }
    cluster.run_successfully("audit");
}

#[test]
fn import_writes_subgroups_restrictions_and_blocks_and_undoes_none() {
    let cluster = TestCluster::start();
    let blocks = String::from_iter((0..300).map(|index| format!("team,user:{index}\n")));
    cluster.write_file("blocks", format!("document,blocked\n{blocks}"));
    cluster.write_file(
        "documents",
        "document,parent,no_inherit\nplan,team,false\nsalaries,team,true\n",
    );
    cluster.write_file(
        "groups",
        "group,principal\ngroup:staff,group:sales\ngroup:sales,user:ann\ngroup:sales,user:7\n",
    );
    cluster.run_script(
        "import blocks; import documents; import groups; grant team group:staff viewer",
    );
    for (arguments, expected) in
        [("plan user:ann", "viewer"), ("plan user:7", "denied"), ("salaries user:ann", "denied")]
    {
        assert_eq!(cluster.check_access(arguments), expected, "{arguments}");
    }
    assert_eq!(cluster.run_successfully("acl team")["blocked"].as_array().unwrap().len(), 300);

    cluster.run_successfully("unblock team user:7");
    let summary = cluster.run_successfully("import blocks");
    assert_eq!([&summary["already_imported_count"], &summary["superseded_count"]], [299, 1]);
    cluster.write_file(
        "documents",
        "document,parent,no_inherit\nplan,team,true\nsalaries,team,false\n",
    );
    assert_eq!(cluster.run_successfully("import documents")["superseded_lines"], json!([3]));
    for document in ["plan", "salaries"] {
        assert_eq!(cluster.check_access(&format!("{document} user:ann")), "denied", "{document}");
    }
    cluster.write_file("cycle", "group,principal\ngroup:sales,group:staff\ngroup:sales,user:bob\n");
    assert_eq!(cluster.run_json("import cycle").expect_json(1)["rejected_lines"], json!([2]));
    assert_eq!(cluster.check_access("team user:bob"), "viewer");
    cluster.run_successfully("audit");
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_reports_a_member_without_its_reverse_record() {
    let cluster = TestCluster::start();
    cluster.run_script("group add group:staff user:ann; group add group:sales user:ann; audit");
    let (client, member) = (cluster.open_client().await, "user:ann".parse().unwrap());
    let records = client.read(Read::for_memberships(&member, 2)).await.unwrap();
    let record = records.reverse_records().iter().find(|it| it.target.as_str() == "staff").unwrap();
    let edges = vec![(Edge::Member { group: record.target.clone(), member }, record.written_index)];
    // This writer omits the confirmation that must precede it.
    let prune = IndexWrite::PruneReverse { shard: records.shard(), edges };
    client.write(WriteBody::from(prune)).await.unwrap();
    let findings = &cluster.run_json("audit").expect_json(4)["findings"];
    assert_eq!(list_field(findings, "kind"), ["unindexed_member"]);
    assert!(findings[0]["message"].as_str().unwrap().contains("group:staff"), "{findings}");
    cluster.run_script("group add group:staff user:ann; audit");
}
