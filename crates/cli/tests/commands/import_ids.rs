//! `import` writes to the ids that its file names, or refuses the line.

use serde_json::{Value, json};

use crate::import::count_leaves;
use crate::support::{Output, TestCluster, build_command, collect_output};

fn import_text(cluster: &TestCluster, text: &str, options: &str) -> Output {
    cluster.write_file("table", text);
    cluster.run_json(format!("import table {options}").trim_end())
}

/// Returns the `field` of the ACL of `document`, which may contain spaces.
fn read_acl_field(cluster: &TestCluster, document: &str, field: &str) -> Value {
    let mut command = build_command(cluster.path(), "acl --json --timeout 2m");
    collect_output(command.arg(document)).expect_json(0)[field].clone()
}

#[test]
fn outer_space_of_an_id_is_refused_or_kept() {
    let cluster = TestCluster::start_one_shard();
    for (text, options, expected) in [
        ("account,status\nuser:kim ,deleted\n", "", "line 2: the account id \"kim \""),
        ("account, status\nuser:kim , deleted\n", "", "line 2: the account id \"kim \""),
        ("document,status\n plan,deleted\n", "", "line 2: the document id \" plan\""),
        ("document,parent\nplan, root\n", "", "line 2: the parent id \" root\""),
        ("document, parent\nplan, root\n", "--verbatim-ids", "line 2: the spaces around"),
    ] {
        import_text(&cluster, text, options).expect_error(2, expected);
    }
    assert_eq!(count_leaves(&cluster), 0);
    let text = "document,principal,role\nplan ,user:lee ,owner\n";
    import_text(&cluster, text, "--verbatim-ids").expect_code(0);
    assert_eq!(read_acl_field(&cluster, "plan ", "entries")[0]["principal"], "user:lee ");
    assert_eq!(cluster.check_access("plan user:lee"), "denied");
}

#[test]
fn typed_spaces_after_separators_are_padding() {
    let cluster = TestCluster::start_one_shard();
    for text in [
        "document, parent\na, root\n",
        "document,parent,status\nb, root, active\n",
        "document | parent\nc        | root\n",
        "role,document,principal\nviewer, root, user:lee\n",
    ] {
        import_text(&cluster, text, "").expect_code(0);
    }
    let checks = ["a user:lee", "b user:lee", "c user:lee"];
    assert_eq!(checks.map(|it| cluster.check_access(it)), ["viewer"; 3]);
}

#[test]
fn separator_in_an_id_does_not_split_a_table_without_a_header() {
    let cluster = TestCluster::start_one_shard();
    for (text, options) in [("17|plan,root\n", ""), ("17;plan,root\n", "--format csv")] {
        import_text(&cluster, text, format!("--columns document,parent {options}").trim_end())
            .expect_error(2, "line 1: the separator may be");
    }
    import_text(&cluster, "plan,trashed\n", "--columns document,parent,status")
        .expect_error(2, "line 1: the row has fewer fields");
    import_text(&cluster, "t|plan,root,x\n", "--columns document,parent --format csv")
        .expect_error(2, "line 1: the separator may be");
    import_text(&cluster, "root\t\\N\n", "--columns document,parent --format text").expect_code(0);
    assert_eq!(count_leaves(&cluster), 0);
    for (document, fields, options) in [
        ("17|plan", ",root", "--columns document,parent --format csv"),
        ("18|plan", "\troot", "--columns document,parent"),
        ("19|plan", ",root,active", "--columns document,parent,status"),
        ("20,plan", "|root|active", "--columns document,parent,status --format csv"),
    ] {
        import_text(&cluster, &format!("{document}{fields}\n"), options).expect_code(0);
        assert_eq!(read_acl_field(&cluster, document, "parent"), "root");
    }
    let options = "--columns account,status --format text";
    import_text(&cluster, "user:idp|123\tsuspended\n", options).expect_code(0);
    assert_eq!(cluster.run_successfully("account-status user:idp|123")["status"], "suspended");
}

#[test]
fn parent_that_is_named_like_null_is_refused_or_kept() {
    let cluster = TestCluster::start_one_shard();
    for (text, options) in [
        ("document,parent\na,NULL\n", ""),
        ("document,parent\na,NULL\n", "--verbatim-ids"),
        ("document,parent\na,\\N\n", "--format csv"),
        ("\n{\"document\":\"a\",\"parent\":\"NULL\"}\n", ""),
    ] {
        import_text(&cluster, text, options).expect_error(2, "line 2: the parent");
    }
    for (document, field, options, expected) in [
        ("a", "NULL", "--format csv --verbatim-ids", json!("NULL")),
        ("b", r"\N", "--format csv --verbatim-ids", json!(r"\N")),
        ("c", r"\\N", "--format text --verbatim-ids", json!(r"\N")),
        ("d", r"\N", "--format text --verbatim-ids", Value::Null),
        ("e", r"\N", "", Value::Null),
    ] {
        let text = format!("document,parent\n{document},{field}\n");
        import_text(&cluster, &text, options).expect_code(0);
        assert_eq!(read_acl_field(&cluster, document, "parent"), expected, "{document}");
    }
}

#[test]
fn file_that_ends_after_a_separator_is_refused() {
    let cluster = TestCluster::start_one_shard();
    for text in [
        "document,principal,role,expires_at\na,anyone,viewer,",
        "document,principal,role,revoked_at\na,anyone,viewer, ",
        "document,parent,status\na,root,",
    ] {
        import_text(&cluster, text, "").expect_error(2, "line 2: the file ends before the column");
    }
    assert_eq!(count_leaves(&cluster), 0);
    let text = "document,principal,role,note\na,anyone,viewer,";
    import_text(&cluster, text, "--ignore-column note").expect_code(0);
}

#[test]
fn highest_prefers_an_unexpired_row_in_any_order() {
    let cluster = TestCluster::start_one_shard();
    let text = "document,principal,role,expires_at\n\
                a,anyone,owner,2001-01-01T00:00:00Z\na,anyone,viewer,\n\
                b,anyone,viewer,\nb,anyone,owner,2001-01-01T00:00:00Z\n";
    import_text(&cluster, text, "--on-conflict highest").expect_code(0);
    assert_eq!(["a anyone", "b anyone"].map(|it| cluster.check_access(it)), ["viewer"; 2]);
}
