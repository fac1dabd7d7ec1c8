//! Narrowings with stray characters that are not revocations.

use crate::support::TestCluster;
use crate::targets::run_with_stray;

#[test]
fn lower_role_or_earlier_expiry_is_refused_if_stray_characters_would_make_it_miss() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan user:3 editor; group add group:staff user:3");
    cluster.run_script("grant plan link:0123456789abcdef editor");
    for template in [
        "grant plan user:3# viewer",
        "grant plan# user:3 viewer",
        "grant plan# user:3# viewer",
        "grant plan user:3# owner --expires 1d",
        "grant plan link:0123456789abcdef# editor --expires 1d",
        "grant plan# link:0123456789abcdef viewer",
        "group add group:staff user:3# --expires 1d",
        "group add group:staff# user:3 --expires 1d",
    ] {
        let output = run_with_stray(&cluster, template, " ").expect_error(2, "--exact-ids");
        assert!(!output.stderr.contains("0123456789abcdef"), "{output:?}");
    }
    assert_eq!(cluster.run_successfully("heads")["heads"][0]["size"], 4);
    // These narrow nothing under the clean id, are confirmed, or name an entry that exists as given.
    for template in [
        "grant plan user:4# viewer --expires 1d",
        "grant memo# user:3 viewer",
        "grant plan user:3# editor",
        "grant plan user:3# viewer",
        "group add group:staff user:3# --expires 1d --exact-ids",
    ] {
        assert_eq!(run_with_stray(&cluster, template, " ").expect_json(0)["changed"], true);
    }
    assert_eq!(cluster.check_access("plan user:3"), "editor");
}

#[test]
fn block_or_move_is_refused_for_a_stray_id_of_a_folder_without_a_record() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan user:3 editor; set-parent plan folder");
    for template in [
        "block folder# user:3",
        "set-parent folder# archive",
        "set-parent memo folder#",
        "trash folder#",
    ] {
        run_with_stray(&cluster, template, " ").expect_error(2, "--exact-ids");
    }
    // These are confirmed, or their clean ids are not in use.
    for template in ["block folder# user:3 --exact-ids", "set-parent memo# drafts#"] {
        assert_eq!(run_with_stray(&cluster, template, " ").expect_json(0)["changed"], true);
    }
    assert_eq!(cluster.check_access("plan user:3"), "editor");
}

#[test]
fn trash_or_deletion_is_refused_for_a_stray_id_of_a_folder_without_a_record() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan anyone viewer; set-parent plan folder");
    for template in ["trash folder#", "delete folder#"] {
        run_with_stray(&cluster, template, " ").expect_error(2, "--exact-ids");
    }
    run_with_stray(&cluster, "trash folder# --exact-ids", " ").expect_json(0);
    run_with_stray(&cluster, "delete folder#", " ").expect_json(0);
    assert_eq!(cluster.check_access("plan user:3"), "viewer");
}
