//! `import` of files with rows above their header, or with the header of a second table.

use crate::import::count_leaves;
use crate::support::TestCluster;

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
