//! `record` and `check` against a cluster that they did not start.

use std::fs;
use std::process::Command;
use std::time::UNIX_EPOCH;

use freshledger_cluster::{InitOptions, TemporaryCluster};

const PROGRAM: &str = env!("CARGO_BIN_EXE_freshledger-fault-test");

#[test]
fn check_reports_its_verdict_in_the_exit_code() {
    let options = InitOptions { shard_count: 2, ..InitOptions::default() };
    let cluster = TemporaryCluster::start(PROGRAM, options).unwrap();
    let assert_result = |arguments: &str, expected_code, expected_text| {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).args(["--config", "client.toml"]);
        let output = command.current_dir(cluster.path()).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{text}");
        assert!(text.contains(expected_text), "{text}");
    };
    let write_file =
        |name, contents: &[u8]| fs::write(cluster.path().join(name), contents).unwrap();
    // The second recording adds leaves that the check of the first must ignore.
    for name in ["first", "second"] {
        let rates = "--write-rate 200 --read-rate 200";
        assert_result(&format!("record --duration 1s {rates} --output {name}"), 0, "");
    }
    assert_result("record --duration 1s --output first", 2, "cannot create");

    let end_seconds = UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
    write_file("faults", format!("\npause 0.5 {end_seconds}\n").as_bytes());
    assert_result("check --history first --faults faults", 0, "\npause ");
    write_file("faults", format!("outage 0 {end_seconds} no-majority").as_bytes());
    assert_result("check --history second --faults faults", 1, "violations of P5");
    // Node 1 answered for shard 0. The cluster has no node 9.
    let isolation = format!("partition 0 {end_seconds} isolated");
    write_file("faults", format!("{isolation} 1 shards 0").as_bytes());
    assert_result("check --history first --faults faults", 1, "violations of P5");
    write_file("faults", format!("{isolation} 9 shards 0").as_bytes());
    assert_result("check --history first --faults faults", 0, "no violation");
    write_file("faults", format!("{isolation} 1").as_bytes());
    assert_result("check --history first --faults faults", 2, "shards SHARD");
    write_file("faults", b"outage 0");
    assert_result("check --history first --faults faults", 2, "line 1");

    let history = fs::read(cluster.path().join("first")).unwrap();
    write_file("truncated", &history[..history.len() - 1]);
    assert_result("check --history truncated", 2, "incomplete");

    assert_result("record --duration 4s --write-rate 200 --read-rate 200 --output long", 0, "");
    assert_result("check --history long --self-test", 0, "all 8 corrupted histories");
}
