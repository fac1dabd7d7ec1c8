//! `cluster init`. No test here starts a node or opens a connection.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use freshledger_cluster::ClusterDirectory;
use freshledger_server::NodeConfig;

use crate::support::run_command;

const TOPOLOGY: &str = include_str!("../../../../deploy/topology.toml");

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[test]
fn secrets_are_private_and_no_node_holds_the_root_key() {
    let directory = tempfile::tempdir().unwrap();
    let report = run_command(directory.path(), "cluster init --dir . --json").expect_json(0);
    assert_eq!((&report["node_count"], &report["shard_count"]), (&5.into(), &64.into()));
    let root_key = fs::read_to_string(directory.path().join("root.key")).unwrap();
    let mut secret_count = 0;
    for path in list_files(directory.path()) {
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap()).into_owned();
        assert_eq!(text.contains(root_key.trim()), path.ends_with("root.key"));
        if ["private-key", "PRIVATE KEY", "freshledger-credential"]
            .iter()
            .any(|it| text.contains(it))
        {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{path:?}");
            secret_count += 1;
        }
    }
    assert_eq!(secret_count, 1 + 2 * 5 + 3);
}

#[test]
fn init_overwrites_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    fs::write(path.join("client.toml"), "original").unwrap();
    run_command(path, "cluster init --dir .").expect_error(2, "refusing to overwrite");
    assert_eq!(fs::read_dir(path).unwrap().count(), 1);
    assert_eq!(fs::read_to_string(path.join("client.toml")).unwrap(), "original");

    run_command(path, "cluster init --dir cluster").expect_code(0);
    let root_key = fs::read(path.join("cluster/root.key")).unwrap();
    run_command(path, "cluster init --dir cluster").expect_error(2, "refusing to overwrite");
    assert_eq!(fs::read(path.join("cluster/root.key")).unwrap(), root_key);
}

#[test]
fn failed_init_names_the_cause_and_leaves_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    fs::write(path.join("majority"), TOPOLOGY.replace("zone = \"c\"", "zone = \"a\"")).unwrap();
    fs::write(path.join("misspelled"), TOPOLOGY.replace("zone =", "zones =")).unwrap();
    // This error is found only after the first files are written.
    fs::write(path.join("setting"), format!("{TOPOLOGY}\n[settings.clients]\nthreads = 1"))
        .unwrap();
    for (options, expected) in [
        ("--nodes 7", "7 is not a multiple of 5"),
        ("--nodes 0", "between 5 and 320"),
        ("--shards 65", "1..=64"),
        ("--nodes 15 --shards 2", "one for each cell"),
        ("--base-port 65530", "between 1 and 65521"),
        ("--topology missing", "No such file"),
        ("--topology majority", "majority"),
        ("--topology majority --nodes 10", "--nodes is 10"),
        ("--topology misspelled", "unknown field `zones`"),
        ("--topology setting", "unknown field `threads`"),
    ] {
        run_command(path, &format!("cluster init --dir new/cluster {options}"))
            .expect_error(2, expected);
        assert!(!path.join("new").exists(), "{options}");
    }
    run_command(path, "cluster status --dir new").expect_error(2, "holds no cluster");
}

#[test]
fn restart_of_real_hosts_needs_a_command() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    fs::write(path.join("topology.toml"), TOPOLOGY).unwrap();
    run_command(path, "cluster init --dir . --topology topology.toml").expect_code(0);
    run_command(path, "cluster restart --dir .").expect_error(2, "pass --command");
}

#[test]
fn topology_yields_relocatable_node_directories() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    fs::write(path.join("topology.toml"), TOPOLOGY).unwrap();
    run_command(path, "cluster init --dir . --topology topology.toml").expect_code(0);
    let manifest = ClusterDirectory::open(path).unwrap().load_manifest().unwrap();
    assert_eq!(manifest.cells[0].members[4].peer_address, "ledger-c1.example:7401");

    fs::rename(path.join("nodes/5"), path.join("host")).unwrap();
    let config = NodeConfig::load(&path.join("host/node.toml")).unwrap();
    assert_eq!(config.listen_address.to_string(), "0.0.0.0:7400");
    assert!(config.runtime_directory.starts_with("/run/freshledger"));
    for file in [
        config.manifest_file,
        config.signing_key_file,
        config.tls_identity_file,
        config.data_directory,
    ] {
        assert!(file.starts_with(path.join("host")) && file.exists(), "{file:?}");
    }
}
