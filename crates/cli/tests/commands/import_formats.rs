//! `import` and `reconcile`: PostgreSQL's exports, stray quotes, escapes and truncated files.

use std::path::Path;

use serde_json::json;

use crate::import::count_leaves;
use crate::support::{TestCluster, build_command, collect_output, copy_directory};

/// The tables of `tests/postgresql/export.sql`, as document, principal and role.
const GRANTS: [[&str; 3]; 8] = [
    ["salaries", "user:ceo", "owner"],
    ["lunch", "anyone", "editor"],
    ["rack", "user:nan", "viewer"],
    ["notes", "group:NA", "commenter"],
    ["zoë, \"Q3\"", "user:7", "viewer"],
    ["untitled", "user:7", "editor"],
    ["path", "user:7", "owner"],
    ["end", "user:7", "viewer"],
];
const BACKSLASH_GRANTS: [[&str; 3]; 2] =
    [[r"\x00ff5c", r"user:\xdead", "owner"], [r"\\host\new", r"user:corp\tom", "viewer"]];

fn start_with_exports() -> TestCluster {
    let cluster = TestCluster::start_one_shard();
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/postgresql");
    copy_directory(&source, &cluster.path().join("exports"));
    cluster
}

/// Asserts that each document has exactly its one grant.
fn assert_grants(cluster: &TestCluster, grants: &[[&str; 3]]) {
    for [document, principal, role] in grants {
        let mut command = build_command(cluster.path(), "acl --json --timeout 2m");
        let acl = collect_output(command.arg(document)).expect_json(0);
        let expected = json!([{ "principal": principal, "role": role, "is_deleted": false }]);
        assert_eq!(acl["entries"], expected, "{document}");
    }
}

/// Asserts that `import` with each of `argument_lists` reads exactly `grants`.
fn assert_imports_equal(cluster: &TestCluster, argument_lists: &[&str], grants: &[[&str; 3]]) {
    for (index, arguments) in argument_lists.iter().enumerate() {
        let summary = cluster.run_successfully(&format!("import {arguments}"));
        let counts = [&summary["imported_count"], &summary["already_imported_count"]];
        let expected = if index == 0 { [grants.len(), 0] } else { [0, grants.len()] };
        assert_eq!(json!(counts), json!(expected), "{arguments}");
        assert_grants(cluster, grants);
    }
}

#[test]
fn postgresql_exports_import_as_their_table() {
    let cluster = start_with_exports();
    let columns = "--columns document,title,principal,role,revoked_at";
    let argument_lists = [
        "grants.csv",
        "grants-tab.csv --format csv",
        "grants-tab.csv",
        "grants-quoted.csv",
        &format!("grants-headerless.csv {columns}"),
        "grants.text --format text",
        "grants-comma.text --format text",
        &format!("grants-headerless.text --format text {columns}"),
    ]
    .map(|arguments| format!("exports/{arguments} --ignore-column title"));
    assert_imports_equal(&cluster, &argument_lists.each_ref().map(String::as_str), &GRANTS);
    let argument_lists = ["exports/backslashes.text --format text", "exports/backslashes.csv"];
    assert_imports_equal(&cluster, &argument_lists, &BACKSLASH_GRANTS);
}

#[test]
fn ambiguous_postgresql_export_is_refused_with_the_line() {
    let cluster = start_with_exports();
    for (arguments, expected) in [
        ("grants.text", "line 2: a quote opens a field"),
        ("grants-comma.text", "line 2: a quote opens a field"),
        ("grants-headerless.text", "pass --columns"),
        (
            "grants-headerless.text --columns document,role",
            "--columns has no column named principal",
        ),
        ("backslashes.text", "line 2: a backslash or quote gives the row two readings"),
        ("backslashes.text --verbatim-ids", "line 2: a backslash or quote"),
        ("backslashes.csv --format text", "line 2: a backslash starts no escape"),
        ("backslashes-json.text", r#"line 1: the document id "\\x00ff5c" has a backslash"#),
    ] {
        let command = format!("import exports/{arguments} --ignore-column title");
        cluster.run_json(&command).expect_error(2, expected);
    }
    assert_eq!(count_leaves(&cluster), 0);
}

#[test]
fn revocation_matches_an_imported_bytea_id() {
    let cluster = start_with_exports();
    let export = cluster.read_file("exports/backslashes.text");
    cluster.write_file("bytea.text", String::from_iter(export.split_inclusive('\n').take(2)));
    cluster.run_successfully("import bytea.text --format text");
    assert_eq!(cluster.check_access(r"\x00ff5c user:\xdead"), "owner");
    cluster.run_successfully(r"revoke \x00ff5c user:\xdead");
    assert_eq!(cluster.run_successfully("import bytea.text --format text")["superseded_count"], 1);
}

#[test]
fn stray_quotes_never_join_rows() {
    let cluster = TestCluster::start_one_shard();
    for separator in [",", ";", "\t", "|"] {
        for table in [
            "document,title,principal,role\na,\"Draft,user:a,owner\nb,The \"best\" one,anyone,editor\n",
            "document,title,principal,role\na,\"Draft,user:a,owner\nb,19\",anyone,editor\n",
            "document,title,principal,role\na,\"Draft,user:a,admin\nb,19\",anyone,editor\n",
            "document,principal,role,title\na,user:a,owner,\"Draft\nb,anyone,editor,19\"\n",
            "title,document,principal,role\n\"Draft,a,user:a,owner\n\n19\",b,anyone,editor\n",
        ] {
            cluster.write_file("grants", table.replace(',', separator));
            cluster
                .run_json("import grants --ignore-column title")
                .expect_error(2, "line 2: a quote");
        }
    }
    assert_eq!(count_leaves(&cluster), 0);
    cluster.run_successfully("import grants --ignore-column title --format text");
    assert_grants(&cluster, &[["a", "user:a", "owner"], ["b", "anyone", "editor"]]);
}

#[test]
fn file_that_ends_in_an_unquoted_id_is_refused() {
    let cluster = TestCluster::start_one_shard();
    let table = "role,document,principal\nviewer,plan,user:777\nowner,memo,user:12";
    cluster.write_file("grants", table);
    for options in ["", " --format text", " --verbatim-ids"] {
        let output = cluster.run_json(&format!("import grants{options}"));
        output.expect_error(2, "line 3: the file ends in an unquoted id without a line ending");
    }
    assert_eq!(count_leaves(&cluster), 0);
    cluster.write_file("terminated", format!("{table}\n"));
    cluster.write_file("quoted", table.replace("user:12", "\"user:12\""));
    let grants = [["plan", "user:777", "viewer"], ["memo", "user:12", "owner"]];
    assert_imports_equal(&cluster, &["terminated", "quoted"], &grants);
}

#[test]
fn integer_ids_names_like_markers_and_column_lists_are_accepted() {
    let cluster = TestCluster::start_one_shard();
    let build_row = |document, principal| {
        format!(r#"{{"document":{document},"principal":"{principal}","role":"owner","a":1,"b":2}}"#)
    };
    for (document, expected) in [
        ("42.0", "line 1: the document is neither"),
        ("1e21", "line 1: the document is neither"),
        ("1234567890123456800", "line 1: the document id is a number rounded"),
    ] {
        cluster.write_file("grants", build_row(document, "anyone"));
        cluster.run_json("import grants --ignore-column a,b").expect_error(2, expected);
    }
    let grants =
        [["42", "user:nan", "owner"], ["123456789012345678901234567", "group:NA", "owner"]];
    cluster
        .write_file("grants", grants.map(|[id, principal, _]| build_row(id, principal)).join("\n"));
    assert_imports_equal(&cluster, &["grants --ignore-column a,b"], &grants);
}

#[test]
fn reconcile_decodes_the_escapes_of_a_postgresql_export() {
    let cluster = start_with_exports();
    cluster.run_script(r"delete \x00ff5c; delete \\host\new");
    let expected = json!([r"\x00ff5c", r"\\host\new"]);
    assert_eq!(cluster.run_successfully("reconcile exports/documents.text")["deleted"], expected);
    cluster.write_file("padded", cluster.read_file("exports/documents.text").replace('\n', " ,\n"));
    assert_eq!(cluster.run_successfully("reconcile padded")["deleted"], expected);
    cluster.run_successfully(r"grant \\x00ff5c anyone viewer");
    let output = cluster.run_json("reconcile exports/documents.text");
    output.expect_error(2, r#"line 1 names the document "\x00ff5c" once its quotes or escapes"#);
    cluster.write_file("ids", [r#""\\x00ff5c""#, r"\x00ff5c", r"\\host\new"].join("\n"));
    assert_eq!(cluster.run_successfully("reconcile ids")["deleted"], expected);
}

#[test]
fn reconcile_refuses_a_quoted_line_that_names_two_documents() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(r#"delete plan; grant "plan" anyone viewer"#);
    cluster.write_file("ids", "\"plan\"\n");
    cluster.run_json("reconcile ids").expect_error(2, r#"line 1 names the document "plan" once"#);
    cluster.write_file("ids", "\"\"\"plan\"\"\"\nplan\n");
    let result = cluster.run_successfully("reconcile ids");
    assert_eq!([&result["deleted"], &result["unknown_count"]], [&json!(["plan"]), &json!(0)]);
}
