//! The directory or S3 store of a backup, and the statuses of such a store.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;

use freshledger_protocol::NodeId;

use crate::backup::{BACKUP, lose_all_disks};
use crate::backup_cut::PREVIEW;
use crate::mock_s3::MockS3;
use crate::support::{PROGRAM, TestCluster, collect_output, copy_directory, wait_until};

const S3_BACKUP: &str = "cluster backup --dir . --to s3://ledger/backup --timeout 2m";

#[test]
fn delayed_upload_of_a_failed_backup_does_not_replace_a_later_backup() {
    for has_earlier_backup in [false, true] {
        let (cluster, (store, settings)) = (TestCluster::start_one_shard(), MockS3::start());
        let run_with_s3 = |arguments| MockS3::run_command(&cluster, &settings, arguments);
        if has_earlier_backup {
            run_with_s3(S3_BACKUP).expect_code(0);
        }
        cluster.run_successfully("grant plan user:bob viewer");
        *store.delayed_suffix.lock().unwrap() = Some("heads.json");
        run_with_s3(S3_BACKUP).expect_code(3);
        cluster.run_successfully("revoke plan user:bob");
        run_with_s3(S3_BACKUP).expect_code(0);
        store.apply_delayed_upload();
        let preview = run_with_s3("cluster restore --dir . --from s3://ledger/backup --json");
        assert_eq!(preview.expect_json(2)["leaf_count"], 2);
    }
}

#[test]
fn backup_outlasts_throttling_and_refuses_a_store_without_conditional_writes() {
    let (cluster, (store, settings)) = (TestCluster::start_one_shard(), MockS3::start());
    *store.upload_failures.lock().unwrap() = ("503 Slow Down", 4);
    MockS3::run_command(&cluster, &settings, S3_BACKUP).expect_code(0);
    store.ignores_conditions.store(true, Relaxed);
    MockS3::run_command(&cluster, &settings, S3_BACKUP).expect_error(2, "If-Match");
}

#[test]
fn node_takes_neither_501_nor_409_for_an_enforced_condition() {
    let (cluster, node) = (TestCluster::start_one_shard(), NodeId(1));
    let config = cluster.read_file("nodes/1/node.toml");
    cluster.stop_node(node).unwrap();
    // Three conflicts outlast the retries of one request.
    for failures in [("501 Not Implemented", usize::MAX), ("409 Conflict", 3)] {
        let (store, settings) = MockS3::start();
        store.ignores_conditions.store(true, Relaxed);
        *store.upload_failures.lock().unwrap() = failures;
        cluster.write_file("nodes/1/node.toml", format!("{config}{settings}"));
        fs::remove_file(cluster.path().join("nodes/1/data/archive-identity")).ok();
        cluster.write_file("nodes/1/node.log", "");
        let _ = cluster.start_node(node);
        wait_until(|| cluster.read_file("nodes/1/node.log").contains("not enforce If-None-Match"));
        let _ = cluster.stop_node(node);
    }
}

#[test]
fn mistyped_url_and_missing_parent_are_refused() {
    let cluster = TestCluster::start_one_shard();
    for location in ["s3:/bucket/ledger", "s3:bucket", "s3//bucket/ledger", "volume/backup"] {
        let output = cluster.run_json(&format!("cluster backup --dir . --to {location}"));
        output.expect_error(2, "s3://BUCKET/PREFIX");
        assert!(!cluster.path().join(location).exists(), "{location}");
    }
    cluster.run_successfully("cluster backup --dir . --to ./12:00");
}

#[test]
fn other_users_cannot_read_a_backup() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("grant plan user:bob viewer");
    let mut command = Command::new("sh");
    command.args(["-c", &format!("umask 022; exec \"$0\" {BACKUP} --timeout 2m"), PROGRAM]);
    collect_output(command.current_dir(cluster.path())).expect_code(0);
    let chunk = fs::read_dir(cluster.path().join("backup/00")).unwrap().next().unwrap().unwrap();
    for path in chunk.path().ancestors().take(3) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o007, 0, "{path:?}");
    }
}

#[test]
fn location_is_refused_while_it_lacks_its_last_backup() {
    let cluster = TestCluster::start_one_shard();
    let [path, volume_path, older_path] =
        ["backup", "volume", "older"].map(|name| cluster.path().join(name));
    cluster.run_successfully(BACKUP);
    copy_directory(&path, &older_path);
    cluster.run_script(&format!("revoke plan user:bob; {BACKUP}"));
    fs::rename(&path, &volume_path).unwrap();
    cluster.run_json(BACKUP).expect_error(2, "mount its volume");
    fs::create_dir(&path).unwrap();
    cluster.run_json(&format!("{BACKUP}/")).expect_error(2, "mount its volume");
    cluster.write_file("backup/placeholder", "");
    cluster.run_json(BACKUP).expect_error(2, "mount its volume");
    copy_directory(&older_path, &path);
    cluster.run_json(BACKUP).expect_error(2, "mount its volume");
    fs::remove_dir_all(&path).unwrap();
    fs::rename(&volume_path, &path).unwrap();
    fs::remove_file(path.join("heads.json")).unwrap();
    cluster.run_successfully(BACKUP);
}

#[test]
fn disks_alternate_at_one_mount_point_and_an_unmounted_one_is_refused() {
    let cluster = TestCluster::start_one_shard();
    // This is another file system than the cluster directory's.
    let (volume, link) = (tempfile::tempdir_in("/dev/shm").unwrap(), cluster.path().join("backup"));
    let [mounted, spare] = ["mounted", "spare"].map(|name| volume.path().join(name));
    fs::create_dir(&mounted).and_then(|()| symlink(&mounted, &link)).unwrap();
    cluster.run_successfully(BACKUP);
    copy_directory(&mounted, &spare);
    cluster.run_script(&format!("revoke plan user:bob; {BACKUP}"));
    copy_directory(&spare, &mounted);
    assert_eq!(cluster.run_successfully(BACKUP)["added_leaf_count"], 1);

    fs::remove_file(&link).unwrap();
    copy_directory(&spare, &link);
    cluster.run_json(BACKUP).expect_error(2, "mount its volume");
}

#[test]
fn restore_from_an_older_disk_warns_of_the_last_backup_at_that_path() {
    let cluster = TestCluster::start_one_shard();
    let [path, older_path] = ["backup", "older"].map(|name| cluster.path().join(name));
    cluster.run_successfully(BACKUP);
    copy_directory(&path, &older_path);
    cluster.run_script(&format!("revoke plan user:bob; {BACKUP}"));
    lose_all_disks(&cluster);
    assert_eq!(cluster.run_command(PREVIEW).expect_json(2)["is_older_than_last_backup"], false);
    copy_directory(&older_path, &path);
    for (option, code) in [("", 2), (" --yes", 0)] {
        let output = cluster.run_command(&format!("{PREVIEW}{option}"));
        let report = output.expect_error(code, "Another disk may hold").expect_json(code);
        assert_eq!(report["is_older_than_last_backup"], true);
    }
}
