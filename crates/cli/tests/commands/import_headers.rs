//! `import` of files with rows above their header, or with the header of a second table.

use freshledger_cluster::InitOptions;
use freshledger_protocol::{Identifier, NodeId, ObjectKey, ShardId};
use serde_json::json;

use crate::import::count_leaves;
use crate::support::{TestCluster, wait_until};

#[test]
fn row_above_the_header_is_refused() {
    let cluster = TestCluster::start_one_shard();
    for text in [
        "budget,projects,\ndocument,parent,status\nold-projects,,deleted\n",
        "budget,deleted,\ndocument,status,parent\nplan,active,projects\n",
        "group:staff,user:ann,\ngroup,principal,expires_at\n",
        "id,state\nsecret,deleted\ndocument,principal,role\nsecret,anyone,viewer\n",
    ] {
        cluster.write_file("table", text);
        cluster.run_json("import table").expect_error(2, "precedes the header");
    }
    assert_eq!(count_leaves(&cluster), 0);
}

#[test]
fn line_with_only_a_document_is_a_title_unless_it_would_change_that_document() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(
        "set-parent budget old-projects; grant budget user:ann viewer; trash memo; \
         grant Documents user:ann viewer; heads --save cursor",
    );
    let import_with_line = |line: &str| {
        let text = format!("{line}\ndocument,parent,status\nold-projects,,deleted\n");
        cluster.write_file("table", text);
        cluster.run_json("import table --since cursor")
    };
    for line in ["budget,,", "memo,,"] {
        import_with_line(line).expect_error(2, "line 1: a row precedes the header");
    }
    assert_eq!(cluster.check_access("budget user:ann"), "viewer");
    for line in ["Export of all documents,,", "Documents,,", "budget"] {
        import_with_line(line).expect_json(0);
    }
}

#[test]
fn second_header_with_mapped_names_is_refused() {
    let cluster = TestCluster::start_one_shard();
    for second_table in
        ["folder_id,id\nhr,handbook", "id,status\nsecret,deleted", "id,state\nsecret,deleted"]
    {
        cluster.write_file("table", format!("id,folder_id\nplan,projects\n{second_table}\n"));
        let output = cluster.run_json("import table --map-column document=id,parent=folder_id");
        output.expect_error(2, "line 3: the row looks like the header of another table");
    }
    assert_eq!(count_leaves(&cluster), 0);
}

#[test]
fn title_that_names_a_document_of_the_file_does_not_prevent_a_repetition() {
    let cluster = TestCluster::start_one_shard();
    cluster.write_file("table", "Projects,,\ndocument,parent,status\nProjects,Company,trashed\n");
    for _ in 0..2 {
        cluster.run_successfully("import table");
    }
    cluster.write_file("table", "Projects,,\ndocument,parent,status\nplan,Projects,\n");
    cluster.run_json("import table").expect_error(2, "line 1: a row precedes the header");
}

#[test]
fn title_is_compared_only_with_the_columns_of_its_table() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("set-parent Projects Company; trash Archive");
    for (title, table) in
        [("Projects,", "document,status\nplan,trashed"), ("Archive,", "document,parent\nmemo,team")]
    {
        cluster.write_file("table", format!("{title}\n{table}\n"));
        cluster.run_successfully("import table");
    }
}

#[test]
fn error_names_the_title_whose_cell_is_stopped() {
    let options = InitOptions { node_count: 10, shard_count: 2, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    let mut ids = (0..).map(|index| Identifier::parse("document", format!("d{index}")).unwrap());
    let title = ids.find(|id| ObjectKey::for_document(id).compute_shard(2) == ShardId(1)).unwrap();
    cluster.kill_nodes(&[6, 7, 8, 9, 10].map(NodeId)).unwrap();
    cluster.write_file("table", format!("\n{title},\ndocument,status\n"));
    // On a slow host, the request for the heads of the running cell may time out first.
    wait_until(|| {
        let output = cluster.run_command("import table --timeout 1s").expect_code(3);
        output.stderr.contains("line 2: cannot read the document")
    });
}

#[test]
fn row_that_resembles_a_title_is_refused() {
    let cluster = TestCluster::start_one_shard();
    for (text, options) in [
        ("budget, trash, \ndocument,parent,status\n", ""),
        ("budget:,trash,\ndocument,parent,status\n", ""),
        ("\"budget\ttrash\t\ndocument\tparent\tstatus\n", " --format text"),
        ("ID,FOLDER_ID\nbudget,trash\nDOCUMENT,PRINCIPAL,ROLE\n", ""),
        ("Document,Parent\nbudget,trash\nDocument,User,Role\n", " --map-column principal=User"),
    ] {
        cluster.write_file("table", text);
        cluster.run_json(&format!("import table{options}")).expect_error(2, "precedes the header");
    }
}

#[test]
fn second_header_in_another_case_or_with_an_id_suffix_is_refused() {
    let cluster = TestCluster::start_one_shard();
    for header in ["ID,STATE", "parent_id,id", "document_id,status", "FolderId,DocumentId"] {
        cluster.write_file("table", format!("id,folder_id\nplan,team\n{header}\nsecret,deleted\n"));
        let output = cluster.run_json("import table --map-column document=id,parent=folder_id");
        output.expect_error(2, "line 3: the row looks like the header of another table");
    }
}

#[test]
fn only_a_line_with_one_filled_field_is_a_title_and_it_is_reported() {
    let cluster = TestCluster::start_one_shard();
    for (refused, title, table) in [
        (
            "Documents, May 2030",
            "\"Documents, May 2030\"",
            "parent,document,status\nprojects,plan,",
        ),
        ("Status,Suspended,", "Status,,", "document,principal,role\nplan,user:ann,viewer"),
        ("group:staff,ann,", "group:staff,,", "group,principal,expires_at\ngroup:staff,user:ann,"),
    ] {
        cluster.write_file("table", format!("\n{refused}\n{table}\n"));
        cluster.run_json("import table").expect_error(2, "line 2: ");
        cluster.write_file("table", format!("\n{title}\n{table}\n"));
        assert_eq!(cluster.run_successfully("import table")["title_lines"], json!([2]));
        let output = cluster.run_command("import table --dry-run").expect_code(0);
        assert!(output.stdout.contains("skipped as titles, lines: [2]"), "{}", output.stdout);
    }
}

#[test]
fn padded_title_may_contain_the_separators_of_other_tables() {
    let cluster = TestCluster::start_one_shard();
    for (title, separator) in
        [("Permissions, 2030", ";"), ("Jan 10, 2030", "\t"), ("Example | Export", ",")]
    {
        let table = "document,principal,role\nplan,user:ann,viewer\n".replace(',', separator);
        cluster.write_file("table", format!("{title}{separator}{separator}\n{table}"));
        assert_eq!(cluster.run_successfully("import table --dry-run")["title_lines"], json!([1]));
    }
    cluster.write_file("table", "budget,bin;\ndocument,parent\nplan,team\n");
    cluster.run_json("import table").expect_error(2, "line 1: a row precedes the header");
}

#[test]
fn random_id_without_a_digit_is_no_column_name() {
    let cluster = TestCluster::start_one_shard();
    let rows = String::from_iter((0..20).map(|it| format!("Xq{it}vTb,Lm{it}ZkR\n")));
    cluster.write_file("table", format!("document,parent\nQwZrTbYk,pLmXnVcA\n{rows}"));
    assert_eq!(cluster.run_successfully("import table --dry-run")["imported_count"], 21);
}

/// Imports `text`, which moves `budget` into the trash, and fails if `user:bob` silently keeps access.
fn assert_move_is_applied_or_refused(text: &str) {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("trash bin; grant budget user:bob viewer");
    cluster.write_file("table", text);
    if cluster.run_json("import table").code != Some(2) {
        let access = cluster.check_access("budget user:bob");
        assert_eq!(access, "trashed", "the move was dropped");
    }
}

#[test]
fn table_with_unknown_names_above_the_header_is_not_dropped() {
    assert_move_is_applied_or_refused(
        "key,folder\nbudget,bin\ndocument,principal,role\nplan,user:ann,viewer\n",
    );
}

#[test]
fn invalid_row_above_the_header_is_not_dropped() {
    assert_move_is_applied_or_refused("budget, bin\ndocument,parent,status\nplan,projects,\n");
}

#[test]
fn second_header_with_unknown_names_is_not_read_as_a_row() {
    assert_move_is_applied_or_refused("document,parent\nplan,projects\nfolder,key\nbin,budget\n");
}

#[test]
fn unreferenced_row_of_column_names_is_refused() {
    let cluster = TestCluster::start_one_shard();
    let import_with_line = |line: &str, options: &str| {
        let text =
            format!("document,parent\nd1,f1\nd2,f1\n{line}\nd3,f2\nd4,f2\nd5,f2\nd6,f2\nd7,f2\n");
        cluster.write_file("table", text);
        cluster.run_json(&format!("import table --dry-run{options}"))
    };
    for lines in ["Parent Key,itemRef\nplan,team\nmemo,team\nnote,team", "dir,key\nfile,key"] {
        import_with_line(lines, "").expect_error(2, "line 4: the row looks like the header");
        import_with_line(lines, " --verbatim-ids").expect_json(0);
    }
    for lines in [
        "Ordner,Schlüssel",
        "shared,root\nd8,shared",
        "page,folder\nd8,folder",
        "plan,team\nmemo,hr\nq1,hr\nq2,it",
        "Finance,root\nReports,Finance\nf1,Reports",
        "Archive,root\nSales,root\nf1,Sales",
        "welcome,onboarding\nonboarding,f1",
    ] {
        import_with_line(lines, "").expect_json(0);
    }
    cluster.write_file("table", "document,parent\npage,folder\n");
    cluster.run_successfully("import table --dry-run");
    cluster.write_file("lines", r#"{"document": "folder", "parent": "key"}"#.to_owned() + "\n");
    cluster.run_successfully("import lines");
}
