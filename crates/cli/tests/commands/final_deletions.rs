//! An inherited deletion is final for the commands that move a document.

use crate::support::TestCluster;

fn start_with_deleted_folder() -> TestCluster {
    let cluster = TestCluster::start();
    cluster.run_script(
        "set-parent page folder; set-parent folder workspace; grant page anyone editor; \
         grant note anyone viewer; heads --save cursor; delete workspace",
    );
    cluster
}

#[test]
fn move_needs_an_admins_override_if_an_ancestor_is_deleted() {
    let cluster = start_with_deleted_folder();
    for command in ["clear-parent page", "set-parent folder other", "set-parent note folder"] {
        cluster.run_command(command).expect_error(2, "is deleted with its ancestor \"workspace\"");
    }
    cluster
        .run_command("clear-parent page --override-deletion")
        .expect_error(2, "this call needs admin");
    let check_documents = || ["page anyone", "note anyone"].map(|it| cluster.check_access(it));
    assert_eq!(check_documents(), ["deleted", "viewer"]);
    cluster.run_script(
        "clear-parent page --override-deletion --config admin.toml; \
         set-parent note folder --override-deletion --config admin.toml",
    );
    assert_eq!(check_documents(), ["editor", "deleted"]);
}

#[test]
fn import_skips_the_move_of_a_document_whose_ancestor_is_deleted() {
    let cluster = start_with_deleted_folder();
    cluster.write_file("moves.csv", "document,parent\npage,\nfolder,other\nnote,other\n");
    for command in ["import moves.csv --since cursor --dry-run", "import moves.csv --since cursor"]
    {
        let summary = cluster.run_successfully(command);
        assert_eq!([&summary["deleted_document_count"], &summary["imported_count"]], [2, 1]);
    }
    assert_eq!(cluster.check_access("page anyone"), "deleted");
}
