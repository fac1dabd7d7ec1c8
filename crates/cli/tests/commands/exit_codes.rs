//! An exit code never claims a success or the absence of an effect that is not known.

use std::fs::File;
use std::path::Path;

use crate::support::{TestCluster, build_command, collect_output, run_command};

#[test]
fn help_exits_with_0_only_without_operands() {
    for arguments in
        ["-h", "--version", "help check", "check --help", "group remove -h", "group help"]
    {
        assert!(!run_command(Path::new("."), arguments).expect_code(0).stdout.is_empty());
    }
    for arguments in [
        "check -h3x9Qw user:bob",
        "check -h user:bob",
        "revoke --help user:bob",
        "delete -h3x9Qw",
        "delete -h --timeout 1s",
        "set-parent plan -h",
        "group remove -hx user:bob",
        "verify -hx",
        "-V check plan user:bob",
    ] {
        let output = run_command(Path::new("."), arguments).expect_error(2, "put -- before ids");
        assert_eq!(output.stdout, "", "{arguments}");
        let output = run_command(Path::new("."), &format!("{arguments} --json"));
        assert_eq!(output.expect_json(2)["error"], "bad_input", "{arguments}");
    }
}

#[test]
fn id_with_a_leading_hyphen_works_after_the_separator() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_command("grant --timeout 2m -- -hx user:bob viewer").expect_code(0);
    for (user, expected_code) in [("bob", 0), ("eve", 1)] {
        let arguments = format!("check --timeout 2m -- -hx user:{user}");
        cluster.run_command(&arguments).expect_code(expected_code);
    }
}

#[test]
fn saved_write_is_not_reported_as_without_effect() {
    let cluster = TestCluster::start_one_shard();
    let config = cluster.read_file("client.toml").replace("clients/writer/heads", "missing/heads");
    cluster.write_file("missing.toml", config);
    let output = cluster.run_json("grant first user:bob viewer --config missing.toml");
    assert_eq!(output.expect_json(3)["error"], "outcome_unknown");
    let output = cluster.run_json("check first user:bob --config missing.toml");
    assert_eq!(output.expect_json(2)["error"], "bad_input");

    for (arguments, expected_code) in [
        ("grant second user:bob viewer --timeout 2m", 3),
        ("group add group:team user:bob --timeout 2m", 3),
        ("credential issue app --role writer --dir .", 3),
        ("check second user:bob --timeout 2m", 2),
    ] {
        let mut command = build_command(cluster.path(), arguments);
        let output = collect_output(command.stdout(File::create("/dev/full").unwrap()));
        output.expect_error(expected_code, "the operation completed");
    }
    for document in ["first", "second"] {
        assert_eq!(cluster.check_access(&format!("{document} user:bob")), "viewer");
    }
}
