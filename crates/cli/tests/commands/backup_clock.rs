//! A backup from a host whose clock is wrong.

use std::fs;

use crate::backup::BACKUP;
use crate::backup_cut::{PREVIEW, find_cut_path};
use crate::support::{TestCluster, build_command, collect_output, compile_library};

/// A later start time would let a leaf that is written during the backup become `last_write_time`,
/// although another shard's head precedes that leaf.
#[test]
fn backup_with_a_fast_clock_starts_at_the_newest_earlier_leaf() {
    let cluster = TestCluster::start();
    cluster.run_script("grant other user:bob viewer; grant plan user:bob viewer");
    let timestamps = ["other", "plan"].map(|document| {
        let history = cluster.run_successfully(&format!("history {document}"));
        history["entries"][0]["timestamp_ms"].as_u64().unwrap()
    });
    let expected_ms = timestamps.into_iter().max().unwrap();
    let mut command = build_command(cluster.path(), BACKUP);
    command.env("LD_PRELOAD", compile_library(&cluster, "shifted_clock"));
    collect_output(command.env("CLOCK_SHIFT_SECONDS", "3600")).expect_code(0);

    let cut = fs::read(find_cut_path(&cluster)).unwrap();
    assert_eq!(u64::from_le_bytes(cut[8..16].try_into().unwrap()), expected_ms);
    let report = cluster.run_command(PREVIEW).expect_json(2);
    let time = humantime::parse_rfc3339(report["last_write_time"].as_str().unwrap()).unwrap();
    assert_eq!(time, std::time::UNIX_EPOCH + std::time::Duration::from_millis(expected_ms));
}
