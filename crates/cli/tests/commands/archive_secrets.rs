//! The secrets among the S3 options stay in the node's configuration.

use std::fs;

use crate::mock_s3::MockS3;
use crate::storage::start_cluster;
use crate::support::wait_until;

#[test]
fn record_of_the_archive_location_holds_no_secret() {
    let settings = MockS3::start().1.replace("'a'", "'hidden-1'").replace("'b'", "'hidden-2'");
    let cluster = start_cluster(&format!("{settings}\naws_session_token = 'hidden-3'"));
    let path = cluster.path().join("nodes/1/data/archive-location");
    wait_until(|| path.exists());
    let record = fs::read_to_string(path).unwrap();
    assert!(record.contains("ledger/prefix") && !record.contains("hidden"), "{record}");
}
