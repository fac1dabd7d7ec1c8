//! The activation of the account filter, beside deletions and faults.

use std::thread::scope;
use std::time::Duration;

use anyhow::Result;
use freshledger_cluster::ClusterDirectory;

use super::check_races::{
    DELETION, allocate_document_on_separate_shard, apply_writes, delete_account_during_check,
};
use super::harness::{Harness, wait_until};
use super::probes::{ALLOWED, DENIED, GRANT};
use crate::model::Kind::{Account, Document};

const DOCUMENT_COUNT: usize = 24;
/// A step that needs a leader of a killed node outlasts it.
const SHORT_STEP_TIMEOUT: Duration = Duration::from_millis(100);
const STEP_TIMEOUT: Duration = Duration::from_secs(5);

/// Deletes accounts before an activation, during one that two killed nodes interrupt, and after it.
pub(super) fn activate_during_deletions(harness: &mut Harness) -> Result<()> {
    let documents = [(); DOCUMENT_COUNT].map(|()| allocate_document_on_separate_shard(harness));
    documents
        .iter()
        .try_for_each(|document| apply_writes(harness, *document, &[(Document, GRANT)]))?;
    let delete_accounts = |harness: &Harness, part_index| {
        let mut part = documents.iter().skip(part_index).step_by(3);
        part.try_for_each(|document| apply_writes(harness, *document, &[(Account, DELETION)]))
    };
    delete_accounts(harness, 0)?;
    let (cluster, nodes) =
        (ClusterDirectory::open(harness.cluster.path())?, harness.shuffle_members());
    scope(|scope| {
        let activation = scope.spawn(|| {
            drop(cluster.activate_account_filter(SHORT_STEP_TIMEOUT));
            wait_until("the filter is complete", || {
                Ok(cluster.activate_account_filter(STEP_TIMEOUT).ok())
            })
        });
        harness.kill_nodes(&nodes[..2])?;
        delete_accounts(harness, 1)?;
        activation.join().expect("the activation does not panic")
    })?;
    // This client relies on the filter from its second check on.
    let client = harness.create_client(None);
    for (index, document) in documents.iter().enumerate() {
        harness.expect_answer(&client, *document, if index % 3 == 2 { ALLOWED } else { DENIED })?;
    }
    harness.start_nodes(&nodes[..2])?;
    delete_accounts(harness, 2)?;
    documents.iter().try_for_each(|document| harness.expect_answer(&client, *document, DENIED))?;
    harness.heal_cluster()?;
    delete_account_during_check(harness)
}
