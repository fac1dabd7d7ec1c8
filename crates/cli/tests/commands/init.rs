//! `cluster init`. No test here starts a node or opens a connection.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use freshledger_cluster::ClusterDirectory;
use freshledger_server::NodeConfig;

use crate::support::run_command;

/// Returns the example topology with documentation addresses, because `init` would look up its names.
fn load_example_topology() -> String {
    let example = include_str!("../../../../deploy/topology.toml").to_owned();
    ["a1", "a2", "b1", "b2", "c1"].iter().zip(1..).fold(example, |text, (name, number)| {
        text.replace(&format!("ledger-{name}.example"), &format!("192.0.2.{number}"))
    })
}

/// Builds a topology in which each node has a zone of its own. A host may be `CLIENT/PEER`.
fn build_topology(hosts: &str) -> String {
    let build_node = |(index, host): (usize, &str)| {
        let (client, peer) = host.split_once('/').unwrap_or((host, host));
        format!(
            "[[nodes]]\naddress = '{client}:740{index}'\npeer_address = '{peer}:750{index}'\n\
             zone = 'z{index}'\n"
        )
    };
    hosts.split(' ').enumerate().map(build_node).collect()
}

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
    assert_eq!(secret_count, 1 + 2 * 8 * 5 + 3);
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
    fs::write(
        path.join("majority"),
        load_example_topology().replace("zone = \"c\"", "zone = \"a\""),
    )
    .unwrap();
    fs::write(path.join("misspelled"), load_example_topology().replace("zone =", "zones ="))
        .unwrap();
    // This error is found only after the first files are written.
    fs::write(path.join("setting"), load_example_topology() + "\n[settings.clients]\nthreads = 1")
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
    fs::write(path.join("topology.toml"), load_example_topology()).unwrap();
    run_command(path, "cluster init --dir . --topology topology.toml").expect_code(0);
    run_command(path, "cluster restart --dir .").expect_error(2, "pass --command");
}

#[test]
fn topology_yields_relocatable_node_directories() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    fs::write(path.join("topology.toml"), load_example_topology()).unwrap();
    run_command(path, "cluster init --dir . --topology topology.toml").expect_code(0);
    let manifest = ClusterDirectory::open(path).unwrap().load_manifest().unwrap();
    assert_eq!(manifest.cells[0].members[4].peer_address, "192.0.2.5:7401");

    fs::rename(path.join("nodes/5"), path.join("host")).unwrap();
    let config = NodeConfig::load(&path.join("host/node.toml")).unwrap();
    assert_eq!(config.listen_address.to_string(), "0.0.0.0:7400");
    assert!(config.runtime_directory.starts_with("/run/freshledger"));
    for file in [
        config.manifest_file,
        config.signing_key_file.unwrap(),
        config.tls_identity_file,
        config.data_directory,
    ] {
        assert!(file.starts_with(path.join("host")) && file.exists(), "{file:?}");
    }
}

#[test]
fn real_host_with_a_majority_of_a_cell_is_refused_under_any_spelling() {
    for (hosts, is_refused) in [
        ("192.0.2.1 192.0.2.1 192.0.2.1", true),
        ("192.0.2.1 [::ffff:192.0.2.1] [::FFFF:c000:201]", true),
        // Only the resolver reads these forms, as it does a name, but it sends no query for them.
        ("192.0.2.1 3221225985 192.0.513", true),
        ("[2001:db8::1] [2001:DB8:0::1] [2001:0db8::0001]", true),
        ("192.0.2.1/192.0.2.9 192.0.2.2/192.0.2.9 192.0.2.3/192.0.2.9", true),
        ("192.0.2.1 192.0.2.2 192.0.2.1/192.0.2.2", true),
        ("192.0.2.1 192.0.2.1 192.0.2.4", false),
        ("127.0.0.1 127.0.0.1 127.0.0.1", false),
        ("localhost localhost localhost", false),
        // Two members of each of two cells.
        ("192.0.2.1 192.0.2.1 192.0.2.1 192.0.2.1 192.0.2.2 192.0.2.2 192.0.2.2 192.0.2.2", false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        fs::write(path.join("topology"), build_topology(&format!("{hosts} 192.0.2.4 192.0.2.5")))
            .unwrap();
        let output = run_command(path, "cluster init --dir cluster --topology topology");
        assert_eq!(path.join("cluster").exists(), !is_refused, "{hosts}: {output:?}");
        if is_refused {
            output.expect_error(2, "would hold nodes 1, 2, 3, a majority");
        }
    }
}
