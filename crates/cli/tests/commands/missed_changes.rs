//! Cells that are down or fenced during a change, and commands that must hear from them.

use std::fs::{self, File};
use std::io::Write;
use std::ops::RangeInclusive;
use std::time::Duration;

use freshledger_protocol::{Manifest, NodeId, SignedManifest};
use freshledger_transport::{PrivateKey, TextFile};
use rustix::fs::{CWD, Mode, OFlags, mkfifoat, open};

use crate::backup_cut::start_two_cells;
use crate::partial_backup::copy_disks;
use crate::raw_connection::fetch_node_metric;
use crate::support::{TIMEOUT, TestCluster, build_command, collect_output, list_field, wait_until};

fn kill_nodes(cluster: &TestCluster, ids: RangeInclusive<u32>) {
    cluster.kill_nodes(&Vec::from_iter(ids.map(NodeId))).unwrap();
}

fn start_nodes(cluster: &TestCluster, ids: RangeInclusive<u32>) {
    ids.for_each(|id| cluster.start_node(NodeId(id)).unwrap());
}

#[test]
fn status_names_the_nodes_with_an_older_manifest_and_the_command_that_repairs_them() {
    let cluster = start_two_cells();
    kill_nodes(&cluster, 6..=10);
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    let next = Manifest { version: 2, ..Manifest::clone(&cluster.load_manifest().unwrap()) };
    let next = SignedManifest::new(next, &key);
    for directory in (6..=10).map(|node| format!("nodes/{node}")).chain([".".into()]) {
        next.save(&cluster.path().join(directory).join("manifest")).unwrap();
    }
    cluster.start_stopped_nodes().unwrap();
    let count_older_nodes = || {
        let status = cluster.read_status();
        list_field(&status["nodes"], "has_older_manifest").iter().filter(|it| ***it == true).count()
    };
    wait_until(|| count_older_nodes() == 5);
    let expected = "nodes 1, 2, 3, 4, 5: their manifest is OLDER than version 2; if that persists, \
                    `cluster add-cell --cells 2` installs it";
    wait_until(|| cluster.run_command("cluster status --dir .").stdout.contains(expected));
    cluster.run_successfully("cluster add-cell --dir . --cells 2");
    wait_until(|| list_field(&cluster.read_status()["nodes"], "manifest_version") == [2; 10]);
    assert_eq!(count_older_nodes(), 0);
}

#[test]
fn learner_gets_no_id_that_only_a_stopped_cell_knows() {
    let cluster = start_two_cells();
    let old_files = ["manifest", "hosts"].map(|name| (name, cluster.read_file(name)));
    kill_nodes(&cluster, 1..=5);
    assert_eq!(cluster.run_successfully("cluster replace --dir . --node 6")["id"], 12);
    kill_nodes(&cluster, 7..=12);
    start_nodes(&cluster, 1..=5);
    wait_until(|| cluster.read_status()["cells"][0]["active_replica_count"] == 5);
    old_files.iter().for_each(|(name, contents)| cluster.write_file(name, contents));
    fs::remove_dir_all(cluster.node_directory(NodeId(12))).unwrap();

    for expected in [11, 13] {
        assert_eq!(
            cluster.run_successfully("cluster add-learner --dir . --cell 0")["id"],
            expected
        );
    }
    assert!(!cluster.node_directory(NodeId(12)).exists());
}

#[test]
fn handover_is_not_signed_while_too_few_members_answer_to_reveal_a_fence() {
    let cluster = TestCluster::start();
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_stopped_nodes().unwrap();
    // The step first reads this file after it has installed the manifest on the source.
    let path = cluster.path().join("root.key");
    let (key, saved_path) = (fs::read(&path).unwrap(), path.with_extension("saved"));
    fs::rename(&path, &saved_path).unwrap();
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let result = std::thread::scope(|scope| {
        let step = scope.spawn(|| cluster.hand_over_shards(Duration::from_secs(15)));
        let mut pipe = None;
        wait_until(|| {
            pipe = open(&path, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
                .ok();
            pipe.is_some()
        });
        fs::rename(&saved_path, &path).unwrap();
        // These members still serve their peers, so the new cell's copy stays current.
        kill_nodes(&cluster, 1..=3);
        for node in (1..=3).map(NodeId) {
            let address = cluster.load_node_config(node).unwrap().listen_address.to_string();
            let name = format!("nodes/{node}/node.toml");
            let config =
                cluster.read_file(&name).replace(&format!("\"{address}\""), "\"127.0.0.1:0\"");
            cluster.write_file(&name, config);
            cluster.start_node(node).unwrap();
        }
        for node in (1..=3).map(NodeId) {
            wait_until(|| fetch_node_metric(&cluster, node, "format_version").is_some());
        }
        wait_until(|| {
            let status = cluster.read_status();
            (5..10).all(|index| status["nodes"][index]["state"] == "catching_up")
        });
        File::from(pipe.unwrap()).write_all(&key).unwrap();
        step.join().unwrap()
    });
    let error = result.unwrap_err().to_string();
    assert!(error.contains("fewer than 3 members of cell 0 answer"), "{error}");
    assert!(!cluster.path().join("manifest.next").exists());
}

#[test]
fn restart_refuses_a_fenced_cell() {
    let (cluster, nodes) = (TestCluster::start_one_shard(), [1, 2, 3, 4, 5].map(NodeId));
    copy_disks(&cluster, &nodes, "data", "old");
    cluster.run_successfully("revoke plan user:bob");
    copy_disks(&cluster, &nodes, "old", "data");
    cluster.run_json("check plan user:bob").expect_error(4, "and fenced");
    wait_until(|| {
        let arguments = "cluster restart --dir . --timeout 1s --command";
        let output =
            collect_output(build_command(cluster.path(), arguments).arg("touch restarted"));
        assert!(!cluster.path().join("restarted").exists(), "{output:?}");
        output.expect_code(3).stderr.contains("has a fenced shard")
    });
}
