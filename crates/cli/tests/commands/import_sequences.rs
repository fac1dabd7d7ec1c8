//! `import` of a later export, which narrows what an earlier one has set, and of malformed exports.

use serde_json::{Value, json};

use crate::import::count_leaves;
use crate::import_order::{build_grant, write_rows};
use crate::support::TestCluster;

/// Imports `rows` after a dry run, which must predict the summary.
#[track_caller]
fn import_rows(cluster: &TestCluster, rows: &[Value], options: &str) -> Value {
    write_rows(cluster, rows);
    let preview = cluster.run_successfully(&format!("import tree{options} --dry-run"));
    let summary = cluster.run_successfully(&format!("import tree{options}"));
    assert_eq!(summary, preview);
    summary
}

fn build_statuses(account_status: &str, document_status: &str) -> [Value; 2] {
    [
        json!({ "account": "user:kim", "status": account_status }),
        json!({ "document": "salaries", "status": document_status }),
    ]
}

#[test]
fn suspension_and_trash_follow_an_imported_resumption_and_untrash() {
    for options in ["", " --since cursor"] {
        let cluster = TestCluster::start_one_shard();
        cluster.run_script("grant plan user:kim editor; grant salaries user:lee viewer");
        import_rows(&cluster, &build_statuses("suspended", "trashed"), "");
        cluster.run_successfully("heads --save cursor");
        let active_rows = build_statuses("active", "active");
        assert_eq!(import_rows(&cluster, &active_rows, " --since cursor")["imported_count"], 2);
        let summary = import_rows(&cluster, &build_statuses("suspended", "trashed"), options);
        assert_eq!(summary["imported_count"], 2);
        assert_eq!(import_rows(&cluster, &active_rows, options)["superseded_count"], 2);
        assert_ne!(cluster.check_access("plan user:kim"), "editor");
        assert_eq!(cluster.check_access("salaries user:lee"), "trashed");
    }
}

fn build_lower_grant_and_member() -> [Value; 2] {
    [build_grant("plan", "group:staff"), json!({ "group": "group:staff", "principal": "user:lee" })]
}

#[test]
fn lower_role_with_a_later_expiry_narrows_an_imported_grant() {
    let (cluster, expiry) = (TestCluster::start_one_shard(), "2090-01-01T00:00:00Z");
    let grant = json!({ "document": "plan", "principal": "group:staff", "role": "owner", "expires_at": expiry });
    import_rows(&cluster, &[grant], "");
    let rows = build_lower_grant_and_member();
    assert_eq!(import_rows(&cluster, &rows, "")["superseded_lines"], json!([1]));
    assert_eq!(cluster.check_access("plan user:lee"), "viewer");
    assert_eq!(cluster.run_successfully("acl plan")["entries"][0]["expires_at"], expiry);
    let leaf_count = count_leaves(&cluster);
    assert_eq!(import_rows(&cluster, &rows, "")["superseded_lines"], json!([1]));
    assert_eq!(count_leaves(&cluster), leaf_count);
}

#[test]
fn row_narrows_a_grant_that_revoke_all_has_kept() {
    for (grant_options, count_name) in
        [("", "imported_count"), (" --expires 30d", "superseded_count")]
    {
        let cluster = TestCluster::start_one_shard();
        cluster.run_script(&format!(
            "grant plan group:staff owner{grant_options}; heads --save cursor; \
             revoke-all plan --except group:staff"
        ));
        let get_expiry = || cluster.run_successfully("acl plan")["entries"][0]["expires_at"].take();
        let expiry = get_expiry();
        let [grant, _] = build_lower_grant_and_member();
        let member = json!({ "group": "group:staff", "principal": "user:new" });
        let rows = [grant, member, build_grant("plan", "user:eve")];
        let summary = import_rows(&cluster, &rows, " --since cursor");
        let decisions = ["plan user:new", "plan user:eve"].map(|it| cluster.check_access(it));
        assert_eq!(decisions, ["viewer", "denied"]);
        assert_eq!(get_expiry(), expiry);
        assert_eq!(summary["emptied_object_lines"], json!([3]));
        assert_eq!(summary[count_name], if grant_options.is_empty() { 2 } else { 1 });
    }
}

#[test]
fn changes_that_a_reconciliation_has_not_covered_are_not_overwritten() {
    let cluster = TestCluster::start_one_shard();
    let rows = [
        build_grant("salaries", "user:bob"),
        build_grant("salaries", "group:staff"),
        json!({ "group": "group:staff", "principal": "user:carl" }),
    ];
    import_rows(&cluster, &rows, "");
    cluster.write_file("documents", "plan\n");
    cluster.write_file("principals", "user:ann\n");
    cluster.run_script(
        "grant plan user:ann viewer; group add group:other user:ann; heads --save backup; \
         revoke salaries user:bob; group remove group:staff user:carl; \
         reconcile documents --principals principals --since backup --save cursor",
    );
    assert_eq!(import_rows(&cluster, &rows, " --since cursor")["superseded_lines"], json!([1, 3]));
    let decisions = ["salaries user:bob", "salaries user:carl"].map(|it| cluster.check_access(it));
    assert_eq!(decisions, ["denied"; 2]);
}

#[test]
fn table_of_documents_with_misaligned_rows_is_refused() {
    let cluster = TestCluster::start_one_shard();
    for (text, expected) in [
        ("document,title,parent\n17,Salaries,2024,\n", "line 2: the row has 4 fields"),
        (
            "document|title|parent|status\n31|Offer\ndraft|root|deleted\n",
            "line 2: the row has only 2",
        ),
        (
            "document,parent,status\naccount,status\nuser:7,suspended\n",
            "line 2: the row looks like",
        ),
    ] {
        cluster.write_file("table", text);
        cluster.run_json("import table --ignore-column title").expect_error(2, expected);
    }
    assert_eq!(count_leaves(&cluster), 0);
}
