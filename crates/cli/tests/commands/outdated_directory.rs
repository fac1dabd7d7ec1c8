//! Commands in a cluster directory that is outdated, or that an interrupted command has left.

use std::fs;
use std::process::Stdio;

use freshledger_cluster::{HostOptions, InitOptions, PortReservation, SuccessorOptions};
use freshledger_protocol::{HostRole, NodeId};
use freshledger_transport::{PrivateKey, TextFile};

use crate::support::{
    TIMEOUT, TestCluster, build_command, compile_library, list_field, wait_until,
};

const ADD_LEARNER: &str = "cluster add-learner --dir . --cell 0";
const CANCEL: &str = "cluster add-cell --dir . --cancel";

/// Runs `step`, and returns the directory to its state before the rename that ends the step.
fn undo_rename(cluster: &TestCluster, step: impl FnOnce()) {
    let previous = cluster.read_file("manifest");
    step();
    cluster.write_file("manifest.next", cluster.read_file("manifest"));
    cluster.write_file("manifest", previous);
}

#[test]
fn learner_does_not_take_the_id_of_an_unfinished_successor_or_cell() {
    let cluster = TestCluster::start();
    let old_manifest = cluster.read_file("manifest");
    cluster.begin_replacement(NodeId(1), &SuccessorOptions::default(), TIMEOUT).unwrap();
    cluster.write_file("manifest", old_manifest);
    assert_eq!(cluster.run_successfully(ADD_LEARNER)["id"], 7);
    cluster.run_successfully("cluster replace --dir . --node 1");
    undo_rename(&cluster, || drop(cluster.begin_move(None, TIMEOUT).unwrap()));
    cluster.run_json(ADD_LEARNER).expect_error(2, "`cluster add-cell` is unfinished");
    cluster.run_successfully(CANCEL);
    assert_eq!(cluster.run_successfully(ADD_LEARNER)["id"], 13);
}

#[test]
fn outdated_directory_gives_no_node_the_id_of_another() {
    let cluster = TestCluster::start();
    let old_files = ["manifest", "hosts"].map(|name| (name, cluster.read_file(name)));
    let mut identities = Vec::new();
    for (command, expected_id) in [
        (ADD_LEARNER, 6),
        ("cluster replace --dir . --node 1", 7),
        (ADD_LEARNER, 8),
        ("cluster add-cell --dir .", 9),
    ] {
        old_files.iter().for_each(|(name, contents)| cluster.write_file(name, contents));
        let report = cluster.run_successfully(command);
        assert_eq!(*report.get("id").unwrap_or(&report["nodes"][0]["id"]), expected_id);
        let path = format!("nodes/{expected_id}/tls.pem");
        identities.push((cluster.read_file(&path), path));
        assert!(identities.iter().all(|(identity, path)| cluster.read_file(path) == *identity));
    }
}

#[test]
fn directory_with_an_old_list_upgrades_and_removes_nothing() {
    let cluster = crate::upgrade::start_old_cluster_with_learner();
    fs::remove_file(cluster.path().join("learners")).unwrap();
    for command in ["replace --node 1", "remove-learner --node 6", "upgrade"] {
        cluster
            .run_json(&format!("cluster {command} --dir ."))
            .expect_error(2, "has a newer learners file");
    }
    assert_eq!(cluster.load_manifest().unwrap().get_rank(), (false, 1));
}

#[test]
fn cancellation_signs_and_deletes_nothing_without_a_majority() {
    let cluster = TestCluster::start();
    let old_hosts = cluster.read_file("hosts");
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.kill_nodes(&[1, 2, 3].map(NodeId)).unwrap();
    cluster.run_command(&format!("{CANCEL} --timeout 1s")).expect_error(3, "expected 3");
    assert!(cluster.path().join("nodes/6/signing.key").exists());
    assert!(!cluster.path().join("manifest.next").exists());

    // The nodes keep the discarded ids for a directory that has lost its copy.
    cluster.start_node(NodeId(1)).unwrap();
    cluster.run_successfully(CANCEL);
    cluster.write_file("hosts", old_hosts);
    assert_eq!(cluster.run_successfully(ADD_LEARNER)["id"], 11);
}

#[test]
fn move_that_is_canceled_between_its_steps_is_not_reported_as_complete() {
    let (cluster, ports) = (TestCluster::start(), PortReservation::new(15).unwrap());
    // These names are not loopback addresses, so the command asks the operator to start the nodes.
    let nodes = "aabbc".chars().zip((ports.base_port()..).step_by(3)).map(|(zone, port)| {
        format!("[[nodes]]\naddress = 'node-{port}.localhost:{port}'\nzone = '{zone}'\n")
    });
    cluster.write_file("cell.toml", String::from_iter(nodes));
    let (library, flag_path) =
        (compile_library(&cluster, "blocked_output"), cluster.path().join("blocked"));
    let mut command =
        build_command(cluster.path(), "cluster add-cell --dir . --topology cell.toml");
    command.env("LD_PRELOAD", library).env("BLOCKED_FILE", &flag_path);
    command.env("BLOCKED_TEXT", "Waiting for node").stdout(Stdio::null()).stderr(Stdio::piped());
    let child = command.spawn().unwrap();
    wait_until(|| flag_path.exists());
    let cancellation = cluster.run_json(CANCEL);
    fs::remove_file(flag_path).unwrap();
    let output = child.wait_with_output().unwrap();
    cancellation.expect_code(0);
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2), "{stderr}");
    assert!(stderr.contains("has canceled the move"), "{stderr}");
}

#[test]
fn learner_does_not_count_as_the_member_whose_id_it_has() {
    let cluster = crate::upgrade::start_old_cluster_with_learner();
    // Release 0.2.0 could give a successor and a learner the same id and addresses.
    let (manifest, list) = (cluster.load_manifest().unwrap(), cluster.load_learners().unwrap());
    let mut successor = manifest.cells[0].members[0].clone();
    (successor.id, successor.public_key) = (NodeId(6), PrivateKey::generate().to_public_key());
    successor.address = list.learners[0].address.clone();
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    let next = manifest.replace_member(NodeId(1), successor).unwrap();
    freshledger_protocol::SignedManifest::new(next, &key)
        .save(&cluster.path().join("manifest"))
        .unwrap();
    fs::remove_file(cluster.path().join("learners")).unwrap();
    wait_until(|| cluster.read_status()["nodes"][4]["detail"].to_string().contains("a learner"));
    assert_eq!(cluster.read_status()["nodes"][4]["state"], "unreachable");
}

#[test]
fn promotion_resumes_without_another_cell_and_not_with_an_unreadable_configuration() {
    let options = InitOptions { node_count: 10, shard_count: 2, ..InitOptions::default() };
    let (cluster, learner) = (TestCluster::start_with_options(options), NodeId(11));
    cluster.run_successfully(&format!("{ADD_LEARNER} --zone a"));
    cluster.kill_nodes(&[6, 7, 8, 9, 10].map(NodeId)).unwrap();
    let options = SuccessorOptions { learner: Some(learner), ..SuccessorOptions::default() };
    let successor = cluster.begin_replacement(NodeId(1), &options, TIMEOUT).unwrap();
    let (path, config) = ("nodes/13/node.toml", cluster.read_file("nodes/13/node.toml"));
    cluster.write_file(path, "damaged");
    cluster.finish_promotion(&successor, TIMEOUT).unwrap_err();
    cluster.write_file(path, config);
    cluster.finish_promotion(&successor, TIMEOUT).unwrap();
    cluster.run_successfully("cluster replace --dir . --node 1 --learner 11");
    assert_eq!(list_field(&cluster.read_status()["nodes"], "role"), ["voter"; 10]);
}

#[test]
fn next_manifest_that_is_older_than_the_manifest_blocks_no_command() {
    let cluster = TestCluster::start();
    cluster.run_successfully("cluster replace --dir . --node 1");
    let obsolete = cluster.read_file("manifest");
    for command in ["replace --node 2", "add-learner --cell 0", "add-cell"] {
        cluster.write_file("manifest.next", &obsolete);
        cluster.run_successfully(&format!("cluster {command} --dir ."));
    }
    assert_eq!(cluster.load_manifest().unwrap().cells.len(), 2);
}

#[test]
fn outdated_directory_renews_no_certificate_of_a_retired_node() {
    let cluster = TestCluster::start();
    let old_manifest = cluster.read_file("manifest");
    cluster.run_script("cluster replace --dir . --node 1");
    cluster.write_file("manifest", old_manifest);
    let stdout = cluster.run_command("cluster renew-certificates --dir .").expect_code(0).stdout;
    assert!(stdout.contains("nodes/6/tls.pem"), "{stdout}");
    assert!(!cluster.path().join("nodes/1/tls.pem").exists());
}

#[test]
fn nodes_get_the_ids_of_a_canceled_cell_before_the_cancellation() {
    let cluster = TestCluster::start();
    cluster.begin_move(None, TIMEOUT).unwrap();
    // The directory cannot record the ids, so the cell does not get them.
    let (hosts, path) = (cluster.read_file("hosts"), cluster.path().join("hosts"));
    fs::remove_file(&path)
        .and_then(|()| std::os::unix::fs::symlink("missing/hosts", &path))
        .unwrap();
    cluster.run_json(CANCEL).expect_error(2, "hosts");
    fs::remove_file(path).unwrap();
    cluster.write_file("hosts", hosts);
    let status = cluster.read_status();
    assert!(!list_field(&status["nodes"], "manifest_version").contains(&&3.into()), "{status}");
    cluster.run_successfully(CANCEL);
}

#[test]
fn repeated_addition_of_a_learner_at_one_address_resumes() {
    let (cluster, ports) = (TestCluster::start_one_shard(), PortReservation::new(3).unwrap());
    let address = format!("127.0.0.1:{}", ports.base_port());
    let options = HostOptions {
        address: Some(address.parse().unwrap()),
        ..HostOptions::new(HostRole::Learner(0))
    };
    cluster.add_host(&options, TIMEOUT).unwrap();
    for _ in 0..2 {
        assert_eq!(
            cluster.run_successfully(&format!("{ADD_LEARNER} --address {address}"))["id"],
            6
        );
    }
    cluster.run_json(&format!("{ADD_LEARNER} --address {address} --zone z")).expect_code(2);
}
