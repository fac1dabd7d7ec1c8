//! Damage that only the scrub or the archive check can find.

use std::fs::{self, File};
use std::path::Path;

use freshledger_protocol::NodeId;
use rustix::fs::{Advice, fadvise};

use crate::storage::{get_archived_path, import_documents, start_cluster};
use crate::support::wait_until;

const NODE: NodeId = NodeId(1);

/// Returns the bytes that the thread in `task_directory` has read from a device.
fn read_device_bytes(task_directory: &Path) -> u64 {
    let text = fs::read_to_string(task_directory.join("io")).unwrap();
    text.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap()
}

#[test]
fn page_scrub_reads_from_the_device_in_every_pass() {
    let cluster = start_cluster("scrub_interval_seconds = 1");
    import_documents(&cluster, 2000);
    let path =
        cluster.load_node_config(NodeId(2)).unwrap().data_directory.join("shards/00/state/pages");
    wait_until(|| path.metadata().unwrap().len() > 100_000);
    // Without a device, as in tmpfs, no read is counted.
    let own_directory = Path::new("/proc/thread-self");
    let (file, start_bytes) = (File::open(&path).unwrap(), read_device_bytes(own_directory));
    file.sync_all().and_then(|()| Ok(fadvise(&file, 0, None, Advice::DontNeed)?)).unwrap();
    fs::read(&path).unwrap();
    let pass_bytes = read_device_bytes(own_directory) - start_bytes;

    let pid = cluster.find_pid(NODE).unwrap().unwrap();
    let mut tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap().map(|it| it.unwrap().path());
    let task = tasks.find(|it| fs::read(it.join("comm")).is_ok_and(|name| name == b"page-scrub\n"));
    wait_until(|| read_device_bytes(task.as_ref().unwrap()) >= 2 * pass_bytes);
}

#[test]
fn flipped_bit_in_the_identity_of_the_archive_is_repaired() {
    let cluster = start_cluster("");
    let path = get_archived_path(&cluster, NODE).parent().unwrap().with_file_name("identity");
    wait_until(|| path.exists());
    let expected = fs::read(&path).unwrap();
    // In the identifier, and in its checksum.
    for offset in [20, expected.len() - 1] {
        let mut damaged = expected.clone();
        damaged[offset] ^= 1;
        fs::write(&path, damaged).unwrap();
        wait_until(|| fs::read(&path).unwrap() == expected);
    }
}
