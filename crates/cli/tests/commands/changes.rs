//! `changes` and `history`.

use std::fs::File;
use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Child;

use freshledger_protocol::{LeafRead, NodeId};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::{Value, json};

use crate::proxy::{Proxy, expect_invalid_proof};
use crate::support::{TestCluster, build_command, collect_output, list_field, wait_until};

fn parse_lines(text: &str) -> Value {
    let complete_lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    complete_lines.map(|line| serde_json::from_str::<Value>(line).unwrap()).collect()
}

#[track_caller]
pub(crate) fn read_changes(cluster: &TestCluster, arguments: &str) -> Value {
    parse_lines(&cluster.run_json(&format!("changes {arguments}")).expect_code(0).stdout)
}

struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn changes_continue_at_a_saved_cursor() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant a user:a viewer; heads --save cursor; revoke a user:a");
    cluster.run_script("revoke a user:a; group add group:g user:b; delete a");
    cluster.run_json("grant a user:a owner").expect_code(1);

    let all = read_changes(&cluster, "--since cursor --all");
    assert_eq!(list_field(&all, "index"), [1, 2, 3, 4, 5, 6]);
    assert_eq!(all[2]["kind"], "index");
    assert_eq!([&all[1]["outcome"], &all[5]["rejection"]], ["unchanged", "document_deleted"]);

    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = build_command(cluster.path(), "changes --save cursor --timeout 2m");
    collect_output(command.stdout(writer)).expect_error(2, "no cursor is saved");

    let changes = read_changes(&cluster, "--since cursor --save cursor");
    assert_eq!(list_field(&changes, "index"), [1, 4, 5]);
    assert_eq!(changes[0]["changes"], json!([{"action": "revoke", "principal": "user:a"}]));
    assert_eq!([&changes[0]["document"], &changes[1]["group"]], ["a", "group:g"]);
    assert_eq!(read_changes(&cluster, "--since cursor --save cursor"), json!([]));
    cluster.run_successfully("delete-account user:b");
    assert_eq!(list_field(&read_changes(&cluster, "--since cursor"), "account"), ["user:b"]);
}

#[test]
fn consumer_that_exits_with_unread_output_gets_no_cursor() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant a user:a viewer; heads --save cursor; revoke a user:a");
    cluster.write_file("ids", "a");
    for command in ["changes", "reconcile ids", "reconcile ids --json"] {
        let arguments = format!("{command} --since cursor --save next --timeout 2m");
        let (mut reader, writer) = std::io::pipe().unwrap();
        let consumer = std::thread::spawn(move || reader.read_exact(&mut [0]).unwrap());
        let output = collect_output(build_command(cluster.path(), &arguments).stdout(writer));
        consumer.join().unwrap();
        output.expect_error(2, "no cursor is saved: standard output closed early");
        assert!(!cluster.path().join("next").exists());
    }
}

/// Node.js connects a child's standard output to a socket pair.
#[test]
fn cursor_is_saved_only_if_the_reader_of_a_socket_takes_every_byte() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant a user:a viewer; heads --save cursor; revoke a user:a");
    cluster.write_file("ids", "a");
    let next_path = cluster.path().join("next");
    for command in ["changes", "reconcile ids", "reconcile ids --json"] {
        let arguments = format!("{command} --since cursor --save next --timeout 2m");
        let run_with_output = |output: OwnedFd| {
            collect_output(build_command(cluster.path(), &arguments).stdout(output))
        };

        let (mut reader, writer) = UnixStream::pair().unwrap();
        let consumer = std::thread::spawn(move || reader.read_exact(&mut [0]).unwrap());
        run_with_output(writer.into()).expect_code(2);
        consumer.join().unwrap();
        assert!(!next_path.exists());

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let writer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        run_with_output(writer.into()).expect_error(2, "no cursor is saved: standard output is a");
        assert!(!next_path.exists());

        let (reader, writer) = UnixStream::pair().unwrap();
        let consumer = std::thread::spawn(move || std::io::read_to_string(reader).unwrap());
        run_with_output(writer.into()).expect_code(0);
        assert_eq!(consumer.join().unwrap().lines().count(), 1);
        std::fs::remove_file(&next_path).unwrap();

        for path in [&cluster.path().join("output"), Path::new("/dev/null")] {
            run_with_output(File::create(path).unwrap().into()).expect_code(0);
            std::fs::remove_file(&next_path).unwrap();
        }
    }
}

#[test]
fn cursor_is_saved_on_a_terminal_only_until_it_hangs_up() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant a user:a viewer; heads --save cursor");
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let emulator = openpt(flags).unwrap();
    unlockpt(&emulator).unwrap();
    let terminal = ioctl_tiocgptpeer(&emulator, flags).unwrap();
    // There is no change to print, so no failed write reveals the hangup.
    let run_changes = || {
        let arguments = "changes --since cursor --save next --timeout 2m";
        collect_output(
            build_command(cluster.path(), arguments).stdout(terminal.try_clone().unwrap()),
        )
    };
    run_changes().expect_code(0);
    std::fs::remove_file(cluster.path().join("next")).unwrap();
    drop(emulator);
    run_changes().expect_error(2, "no cursor is saved");
    assert!(!cluster.path().join("next").exists());
}

#[test]
fn follower_survives_an_outage_and_each_printed_cursor_resumes_without_a_gap() {
    let cluster = TestCluster::start();
    let arguments = "changes --follow --print-cursors --json --timeout 3s";
    let [stdout, stderr] = ["out", "err"].map(|it| File::create(cluster.path().join(it)).unwrap());
    let child = build_command(cluster.path(), arguments).stdout(stdout).stderr(stderr).spawn();
    let _child = ChildGuard(child.unwrap());
    cluster.run_script("delete a; delete b; delete c");
    cluster.kill_nodes(&[1, 2, 3].map(NodeId)).unwrap();
    wait_until(|| cluster.read_file("err").contains("retrying"));
    cluster.start_stopped_nodes().unwrap();
    cluster.run_script("delete d; delete e; delete f");

    let list_documents = |lines: &[Value]| {
        let mut ids = Vec::from_iter(lines.iter().filter_map(|line| line["document"].as_str()));
        ids.sort_unstable();
        ids.concat()
    };
    let read_lines = || parse_lines(&cluster.read_file("out")).as_array().unwrap().clone();
    wait_until(|| list_documents(&read_lines()) == "abcdef");
    wait_until(|| read_lines().last().unwrap()["cursor"].is_object());
    let lines = read_lines();
    for (index, line) in lines.iter().enumerate().filter(|(_, line)| line["cursor"].is_object()) {
        cluster.write_file("cursor", line["cursor"].to_string());
        let resumed = read_changes(&cluster, "--since cursor");
        assert_eq!(list_documents(resumed.as_array().unwrap()), list_documents(&lines[index..]));
    }
}

#[test]
fn history_lists_every_write_to_the_document_and_no_other() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant a user:a editor; trash b; revoke a user:b; delete b; delete a");
    cluster.run_json("untrash a").expect_code(1);

    let history = cluster.run_successfully("history a");
    let entries = &history["entries"];
    assert_eq!(list_field(entries, "index"), [0, 2, 4, 5]);
    assert_eq!(list_field(entries, "outcome"), ["changed", "unchanged", "changed", "rejected"]);
    let expected = json!([{"action": "grant", "principal": "user:a", "role": "editor"}]);
    assert_eq!(entries[0]["changes"], expected);
    assert!(entries[0]["credential"].is_u64() && entries[0]["timestamp_ms"].as_u64() > Some(0));
    assert_eq!(json!([history["status"], history["version"]]), json!(["deleted", 4]));
    assert_eq!(cluster.run_successfully("history unknown")["entries"], json!([]));
    let text = cluster.run_command("history a --timeout 2m").expect_code(0).stdout;
    assert!(text.contains("grant user:a editor") && text.contains("rejected: document_deleted"));
}

#[test]
fn saved_history_verifies_offline_only_for_its_nonce() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant a user:a editor; trash b; revoke a user:a");
    let expected = cluster.run_successfully("history a --save-proof proof");
    assert_eq!(expected["entries"], cluster.run_successfully("history a")["entries"]);
    assert_eq!(list_field(&expected["entries"], "index"), [0, 2]);

    cluster.kill_nodes(&[1, 2, 3, 4, 5].map(NodeId)).unwrap();
    assert_eq!(expected["valid"], true);
    let nonce = expected["nonce"].as_str().unwrap();
    assert_eq!(cluster.run_successfully(&format!("verify proof --nonce {nonce}")), expected);
    cluster.run_json(&format!("verify proof --nonce {}", "0".repeat(64))).expect_code(4);
    cluster.run_json("verify proof").expect_code(2);
}

#[test]
fn node_cannot_omit_a_leaf() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant a user:a editor; revoke a user:a; trash a");
    let proxy = Proxy::start(&cluster);

    // A short page is valid, so the client must ask for the rest.
    let shorten_pages = |replace_start: fn(u64) -> u64| {
        proxy.edit_requests(move |request| {
            if let Some(LeafRead::Range { start, count } | LeafRead::History { start, count }) =
                &mut request.leaf_read
            {
                (*start, *count) = (replace_start(*start), 1);
            }
        });
    };
    shorten_pages(|start| start);
    assert_eq!(list_field(&read_changes(&cluster, "--node 1"), "index"), [0, 1, 2]);
    for command in ["history a --node 1", "history a --node 1 --save-proof proof"] {
        assert_eq!(list_field(&cluster.run_successfully(command)["entries"], "index"), [0, 1, 2]);
    }

    // The node replaces the revocation with another proven leaf, or with none.
    let replacements: [fn(u64) -> u64; 2] =
        [|start| if start == 1 { 2 } else { start }, |start| if start == 1 { 9 } else { start }];
    for replace_start in replacements {
        shorten_pages(replace_start);
        assert!(!expect_invalid_proof(&cluster, "changes --save cursor").stdout.contains("trash"));
        assert!(!cluster.path().join("cursor").exists());
        assert_eq!(expect_invalid_proof(&cluster, "history a").stdout, "");
        expect_invalid_proof(&cluster, "history a --save-proof incomplete");
        assert!(!cluster.path().join("incomplete").exists());
    }
}
