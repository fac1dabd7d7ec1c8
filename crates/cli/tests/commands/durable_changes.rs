//! A change of members, cells or learners survives a crash of the nodes or of the operator's host.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use freshledger_protocol::{Manifest, NodeId, ShardId, SignedManifest};
use freshledger_transport::{PrivateKey, TextFile};
use freshledger_wire::MovePlan;
use walkdir::WalkDir;

use crate::raw_connection::find_document;
use crate::support::{
    TIMEOUT, TestCluster, build_command, collect_output, compile_library, copy_directory,
    list_field, wait_until,
};

const ADD_CELL: &str = "cluster add-cell --dir . --cells 2";

/// Starts a cluster with learner 6, whose nodes 1 to 3 finish no sync while the file `hung` exists.
fn start_with_hanging_majority() -> TestCluster {
    let cluster = TestCluster::start();
    let (library, nodes) = (compile_library(&cluster, "hung_sync"), [1, 2, 3].map(NodeId));
    cluster.kill_nodes(&nodes).unwrap();
    let preload_library = |command: &mut Command| {
        command.env("LD_PRELOAD", &library).env("HUNG_SYNC_FILE", cluster.path().join("hung"));
    };
    cluster.start_nodes(&nodes, cluster.launcher(), preload_library).unwrap();
    cluster.wait_until_active(TIMEOUT).unwrap();
    cluster.run_successfully("cluster add-learner --dir . --cell 0");
    cluster.write_file("hung", "");
    cluster
}

#[test]
fn learner_is_removed_only_when_a_majority_has_saved_the_removal() {
    let (cluster, command) =
        (start_with_hanging_majority(), "cluster remove-learner --dir . --node 6");
    let old_hosts = cluster.read_file("hosts");
    cluster.run_command(&format!("{command} --timeout 1s")).expect_code(3);
    fs::remove_file(cluster.path().join("hung")).unwrap();
    cluster.run_successfully(command);
    // Only the cell's log can tell this directory of the removal.
    cluster.simulate_power_loss();
    cluster.write_file("hosts", old_hosts);
    (1..=5).for_each(|node| cluster.start_node(NodeId(node)).unwrap());
    wait_until(|| list_field(&cluster.read_status()["nodes"], "id") == [1, 2, 3, 4, 5]);
}

#[test]
fn manifest_is_committed_only_when_a_majority_has_saved_it() {
    let cluster = start_with_hanging_majority();
    cluster.run_command(&format!("{ADD_CELL} --timeout 1s")).expect_code(3);
    assert_eq!(cluster.load_manifest().unwrap().version, 1);
    fs::remove_file(cluster.path().join("hung")).unwrap();
    cluster.run_successfully(ADD_CELL);
}

fn save_manifest(cluster: &TestCluster, manifest: Manifest, path: &str) {
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    SignedManifest::new(manifest, &key).save(&cluster.path().join(path)).unwrap();
}

#[test]
fn move_resumes_after_the_source_has_lost_the_first_manifest() {
    let cluster = TestCluster::start();
    let copy_source_files = |from: &str, to: &str| {
        cluster.simulate_power_loss();
        for directory in (1..=5).map(|node| cluster.node_directory(NodeId(node))) {
            let [from, to] = [from, to].map(|it| move |name| format!("{name}{it}"));
            copy_directory(&directory.join(from("data")), &directory.join(to("data")));
            fs::copy(directory.join(from("manifest")), directory.join(to("manifest"))).unwrap();
        }
        (1..=5).for_each(|node| cluster.start_node(NodeId(node)).unwrap());
    };
    copy_source_files("", ".old");
    cluster.wait_until_active(TIMEOUT).unwrap();
    cluster.begin_move(None, TIMEOUT).unwrap();
    // The new nodes have not run, but a power loss removes their runtime directories too.
    for node in (6..=10).map(NodeId) {
        fs::create_dir(cluster.load_node_config(node).unwrap().runtime_directory).unwrap();
    }
    copy_source_files(".old", "");
    assert_eq!(cluster.run_successfully(ADD_CELL)["cell"], 1);
}

#[test]
fn move_resumes_after_both_cells_have_lost_the_handover() {
    let cluster = TestCluster::start();
    let access = format!("{} user:ann", find_document(ShardId(3)));
    cluster.run_successfully(&format!("grant {access} editor"));
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_stopped_nodes().unwrap();
    save_manifest(
        &cluster,
        cluster.load_manifest().unwrap().hand_over_shards().unwrap(),
        "manifest",
    );
    cluster.run_successfully(ADD_CELL);
    assert_eq!(cluster.check_access(&access), "editor");
}

#[test]
fn new_cell_that_has_lost_the_last_manifest_obtains_it_from_its_source() {
    let cluster = TestCluster::start();
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_stopped_nodes().unwrap();
    cluster.hand_over_shards(TIMEOUT).unwrap();
    cluster.wait_until_active(TIMEOUT).unwrap();
    cluster.kill_nodes(&cluster.list_node_ids().unwrap()).unwrap();
    let complete = cluster.load_manifest().unwrap().finish_move().unwrap();
    for path in (1..=5).map(|node| format!("nodes/{node}/manifest")).chain(["manifest".into()]) {
        save_manifest(&cluster, complete.clone(), &path);
    }
    cluster.start_stopped_nodes().unwrap();
    wait_until(|| list_field(&cluster.read_status()["nodes"], "manifest_version") == [4; 10]);
    cluster.run_successfully("cluster replace --dir . --node 6");
}

#[test]
fn commands_sync_each_rename_and_removal_in_the_directory() {
    let cluster = TestCluster::start();
    let (library, trace_path) =
        (compile_library(&cluster, "traced_files"), cluster.path().join("trace"));
    cluster.run_successfully("cluster add-learner --dir . --cell 0 --zone a");
    // A running node deletes its own key.
    cluster.kill_node(NodeId(1)).unwrap();
    for (arguments, expected_paths) in [
        ("cluster replace --dir . --node 1 --learner 6", &["7/data", "1/signing.key"][..]),
        (ADD_CELL, &["manifest"]),
    ] {
        let mut command = build_command(cluster.path(), arguments);
        collect_output(command.env("LD_PRELOAD", &library).env("TRACE_FILE", &trace_path))
            .expect_code(0);
        let (trace, mut unsynced_paths) = (cluster.read_file("trace"), Vec::new());
        for (call, path) in trace.lines().map(|line| line.split_once(' ').unwrap()) {
            match call {
                "fsync" => unsynced_paths.retain(|it: &&Path| it.parent() != Some(Path::new(path))),
                _ => unsynced_paths.push(Path::new(path)),
            }
        }
        assert_eq!(unsynced_paths, [] as [&Path; 0]);
        assert!(expected_paths.iter().all(|path| trace.contains(&format!("/{path}\n"))), "{trace}");
        fs::remove_file(&trace_path).unwrap();
    }
}

#[test]
fn node_syncs_its_copied_files_before_it_starts_and_skips_its_data_after_a_restart() {
    let (cluster, node) = (TestCluster::start_one_shard(), NodeId(1));
    cluster.run_successfully("grant plan user:ann editor");
    let (library, trace_path) =
        (compile_library(&cluster, "traced_files"), cluster.path().join("trace"));
    let directory = cluster.node_directory(node).canonicalize().unwrap();
    let trace_start = || {
        let preload_library = |command: &mut Command| {
            command.env("LD_PRELOAD", &library).env("TRACE_FILE", &trace_path);
        };
        cluster.start_nodes(&[node], cluster.launcher(), preload_library).unwrap();
        cluster.wait_until_active(TIMEOUT).unwrap();
        cluster.kill_node(node).unwrap();
        let trace = cluster.read_file("trace");
        fs::remove_file(&trace_path).unwrap();
        move |path: &Path| trace.contains(&format!("fsync {}\n", path.display()))
    };
    cluster.kill_node(node).unwrap();
    // A new host has no runtime mark.
    fs::remove_dir_all(cluster.load_node_config(node).unwrap().runtime_directory).unwrap();
    let state_files = WalkDir::new(directory.join("data/shards")).into_iter();
    let mut paths = Vec::from_iter(state_files.map(|entry| entry.unwrap().into_path()));
    let names = ["node.toml", "manifest", "signing.key", "tls.pem", "data", "data/wal"];
    paths.extend(names.map(|name| directory.join(name)));
    paths.extend(directory.ancestors().take(3).map(PathBuf::from));
    let is_synced = trace_start();
    paths.retain(|path| !is_synced(path));
    assert_eq!(paths, [] as [PathBuf; 0]);

    let is_synced = trace_start();
    assert!(is_synced(&directory.join("node.toml")));
    assert!(!is_synced(&directory.join("data/shards/00/state/checkpoint")));
}

#[test]
fn node_syncs_a_moved_data_directory_and_every_copy_into_its_archive() {
    let (volume, node) = (tempfile::tempdir().unwrap(), NodeId(1));
    let archive = volume.path().canonicalize().unwrap();
    let cluster = crate::storage::start_cluster(&format!("archive.directory = {archive:?}"));
    cluster.run_successfully("grant plan user:ann editor");
    let library = compile_library(&cluster, "traced_files");
    let data_directory = cluster.node_directory(node).canonicalize().unwrap().join("data");
    let trace_path = cluster.path().join("trace");
    let is_synced =
        |path: &Path| cluster.read_file("trace").contains(&format!("fsync {}\n", path.display()));
    // The node itself never syncs these files, and keeps its runtime mark.
    for (name, is_linked) in [("", false), ("shards", true)] {
        cluster.kill_node(node).unwrap();
        let (directory, old_directory) = (data_directory.join(name), cluster.path().join("old"));
        let directory = directory.canonicalize().unwrap();
        let copy =
            if is_linked { data_directory.with_file_name("volume") } else { directory.clone() };
        fs::write(directory.join("segment"), "leaves").unwrap();
        fs::rename(&directory, &old_directory).unwrap();
        copy_directory(&old_directory, &copy);
        fs::remove_dir_all(old_directory).unwrap();
        if is_linked {
            std::os::unix::fs::symlink(&copy, directory).unwrap();
        }
        let preload_library = |command: &mut Command| {
            command.env("LD_PRELOAD", &library).env("TRACE_FILE", &trace_path);
        };
        cluster.start_nodes(&[node], cluster.launcher(), preload_library).unwrap();
        cluster.wait_until_active(TIMEOUT).unwrap();
        assert!(is_synced(&copy.join("segment")), "{copy:?}");
    }

    let path = archive.join(hex::encode(cluster.root_key().to_cluster_id().0)).join("01/segment");
    fs::create_dir(path.parent().unwrap()).unwrap();
    fs::write(&path, "leaves").unwrap();
    wait_until(|| is_synced(&path) && is_synced(path.parent().unwrap()));
}

/// A start that notices the archive's new volume has accessed it, and would hang with it.
#[test]
fn start_ignores_the_volume_of_the_default_archive_and_syncs_it_in_the_background() {
    let (cluster, node) = (TestCluster::start_one_shard(), NodeId(1));
    cluster.run_successfully("grant plan user:ann editor");
    let library = compile_library(&cluster, "traced_files");
    let data_directory = cluster.node_directory(node).canonicalize().unwrap().join("data");
    wait_until(|| data_directory.join("archive-identity").exists());
    cluster.kill_node(node).unwrap();
    let (archive, volume) =
        (data_directory.join("archive"), data_directory.with_file_name("volume"));
    let name = hex::encode(cluster.root_key().to_cluster_id().0) + "/segment";
    fs::write(archive.join(&name), "leaves").unwrap();
    copy_directory(&archive, &volume);
    fs::remove_dir_all(&archive).unwrap();
    std::os::unix::fs::symlink(&volume, archive).unwrap();
    let record = fs::read(data_directory.join("synced")).unwrap();

    let preload_library = |command: &mut Command| {
        command.env("LD_PRELOAD", &library).env("TRACE_FILE", cluster.path().join("trace"));
    };
    cluster.start_nodes(&[node], cluster.launcher(), preload_library).unwrap();
    cluster.wait_until_active(TIMEOUT).unwrap();
    assert_eq!(fs::read(data_directory.join("synced")).unwrap(), record);
    let expected_line = format!("fsync {}\n", volume.join(name).display());
    wait_until(|| cluster.read_file("trace").contains(&expected_line));
}

/// Returns a stopped cluster with learner 6, whose restore has saved only the directory's manifest.
fn fail_restore_after_commit() -> TestCluster {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("cluster add-learner --dir . --cell 0; grant plan user:alice editor");
    cluster.run_successfully(crate::backup::BACKUP);
    crate::backup::lose_all_disks(&cluster);
    // The learner's manifest is the first file that follows the directory's.
    let learner_path = cluster.path().join("nodes/6/manifest");
    fs::remove_file(&learner_path).and_then(|()| fs::create_dir(&learner_path)).unwrap();
    cluster
        .run_command("cluster restore --dir . --from backup --yes")
        .expect_error(2, "6/manifest");
    fs::remove_dir(learner_path).unwrap();
    cluster
}

#[test]
fn restore_that_fails_after_its_commit_is_finished_by_repeating_it() {
    let cluster = fail_restore_after_commit();
    let first = cluster.load_manifest().unwrap();
    crate::backup::restore_and_start(&cluster);
    // The first run's members may have been deployed, so their ids, keys and epoch are spent.
    let manifest = cluster.load_manifest().unwrap();
    assert!(manifest.cells[0].epoch > first.cells[0].epoch);
    for member in first.members() {
        assert!(
            manifest.members().all(|it| it.id != member.id && it.public_key != member.public_key)
        );
    }
    assert_eq!(cluster.check_access("plan user:alice --node 6 --config reader.toml"), "editor");
}

#[test]
fn cluster_up_finishes_a_restore_that_fails_after_its_commit() {
    let cluster = fail_restore_after_commit();
    cluster.run_successfully("cluster up --dir .");
    assert_eq!(cluster.check_access("plan user:alice --node 6 --config reader.toml"), "editor");
}

#[test]
fn repeated_restore_rebuilds_the_data_that_was_moved_away_after_its_commit() {
    let cluster = fail_restore_after_commit();
    for member in cluster.load_manifest().unwrap().members() {
        fs::remove_dir_all(cluster.node_directory(member.id).join("data")).unwrap();
    }
    cluster.run_command("cluster restore --dir . --from backup --yes").expect_code(0);
    for member in cluster.load_manifest().unwrap().members() {
        assert!(cluster.node_directory(member.id).join("data").exists(), "node {}", member.id);
    }
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(cluster.check_access("plan user:alice"), "editor");
}

#[test]
fn members_of_a_restore_that_fails_before_its_commit_have_no_manifest_to_start_with() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully(crate::backup::BACKUP);
    crate::backup::lose_all_disks(&cluster);
    // The old keys are deleted after the new members' data is built, and before the commit.
    let key_path = cluster.path().join("nodes/5/signing.key");
    fs::remove_file(&key_path).and_then(|()| fs::create_dir(&key_path)).unwrap();
    let output = cluster.run_command("cluster restore --dir . --from backup --yes");
    output.expect_error(2, "5/signing.key");
    for directory in (6..=10).map(|node| cluster.path().join(format!("nodes/{node}"))) {
        assert!(directory.join("data").exists(), "{directory:?}");
        assert!(!directory.join("manifest").exists(), "{directory:?}");
    }
    fs::remove_dir(key_path).unwrap();
    crate::backup::restore_and_start(&cluster);
}
