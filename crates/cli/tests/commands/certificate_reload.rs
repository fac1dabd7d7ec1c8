//! A node's reload of its TLS certificate.

use std::fs::{self, File};
use std::io::Write;

use rustix::fs::{CWD, Mode, mkfifoat};

use crate::support::{TestCluster, wait_until};

#[test]
fn load_that_fails_once_is_repeated() {
    let cluster = TestCluster::start_one_shard();
    let count_loads = || cluster.read_file("nodes/1/node.log").matches("loaded the TLS").count();
    wait_until(|| count_loads() == 1);
    let contents = cluster.read_file("nodes/1/tls.pem") + "\n";
    let [path, next_path] = ["nodes/1/tls.pem", "next"].map(|name| cluster.path().join(name));
    let install_pipe = || {
        mkfifoat(CWD, &next_path, Mode::RWXU).unwrap();
        fs::rename(&next_path, &path).unwrap();
    };
    // The node first reads the new contents, and then an empty file when it loads them.
    install_pipe();
    let mut first_pipe = File::create(&path).unwrap();
    install_pipe();
    first_pipe.write_all(contents.as_bytes()).unwrap();
    drop(first_pipe);
    let second_pipe = File::create(&path).unwrap();
    fs::write(&next_path, contents).and_then(|()| fs::rename(&next_path, &path)).unwrap();
    drop(second_pipe);
    wait_until(|| count_loads() == 2);
}
