//! A restore that is killed right after its write of `manifest` or `restore.pending`.

use freshledger_protocol::NodeId;

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::backup_cut::start_two_cells;
use crate::support::{TestCluster, build_command, collect_output, compile_library};

#[test]
fn replacement_needs_only_its_own_cell_after_a_restore_is_killed_at_its_commit() {
    let cluster = start_two_cells();
    cluster.run_successfully(BACKUP);
    lose_all_disks(&cluster);
    let mut command = build_command(cluster.path(), "cluster restore --dir . --from backup --yes");
    command.env("LD_PRELOAD", compile_library(&cluster, "killed_after_replacement"));
    let output = collect_output(command.env("WATCHED_FILE", cluster.path().join("manifest")));
    assert_eq!(output.code, None, "{}", output.stderr);

    cluster.run_successfully("cluster up --dir .");
    cluster.kill_nodes(&Vec::from_iter((11..=15).map(NodeId))).unwrap();
    assert_eq!(cluster.run_successfully("cluster replace --dir . --node 16")["id"], 22);
}

#[test]
fn restore_is_repeated_after_a_kill_at_its_commit_and_another_before_the_next_commit() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!("grant plan user:bob editor; {BACKUP}"));
    lose_all_disks(&cluster);
    let library = compile_library(&cluster, "killed_after_replacement");
    for name in ["manifest", "restore.pending", "restore.pending"] {
        let mut command =
            build_command(cluster.path(), "cluster restore --dir . --from backup --yes");
        command.env("LD_PRELOAD", &library).env("WATCHED_FILE", cluster.path().join(name));
        let output = collect_output(&mut command);
        assert_eq!(output.code, None, "{name}: {}", output.stderr);
    }
    restore_and_start(&cluster);
    assert_eq!(cluster.check_access("plan user:bob"), "editor");
}
