//! Which reports count toward the quorum sizes of a greeting.

use freshledger_protocol::{Epoch, NodeId, decode, encode};

use super::cluster::Cluster;
use super::membership::sign_manifest;
use crate::consensus::Tuning;
use crate::consensus::frame::PeerMessage;

/// Returns the quorum size in the greeting of `node`, and the size in its statement.
fn get_greeting_sizes(cluster: &Cluster, node: u32) -> (u64, Option<u64>) {
    let greeting = cluster.driver(node).build_greeting();
    (greeting.sizes[0], greeting.statement.map(|statement| statement.sizes[0]))
}

#[test]
fn only_replicas_that_are_active_in_the_current_epoch_count() {
    let mut cluster = Cluster::start();
    cluster.commit_command(1, "first");
    cluster.wait_until(|cluster| get_greeting_sizes(cluster, 1) == (1, Some(1)));
    cluster.run_for_ms(500);
    // Without Raft messages, no replica can activate the new epoch.
    cluster.set_filter(|_, to, message| to <= 5 && !matches!(message, PeerMessage::Raft(..)));
    cluster.driver_mut(1).handle_manifest(sign_manifest(&[5])).unwrap();
    assert_eq!(get_greeting_sizes(&cluster, 1), (0, None));
    cluster.run_for_ms(500);
    assert_eq!(get_greeting_sizes(&cluster, 1), (0, Some(0)));
}

#[test]
fn a_report_counts_only_from_its_signer_and_with_one_size_for_each_shard() {
    // The sender, the signer, and the lengths of `applied_sizes` and of the signed sizes.
    for (from, signer, lengths, expected) in [
        (2, 2, [1, 1], Some(9)),
        (2, 3, [1, 1], None),
        (6, 6, [1, 1], None),
        (2, 2, [0, 1], None),
        (2, 2, [1, 2], None),
    ] {
        let mut cluster = Cluster::format(1, Tuning::default());
        cluster.start_nodes(&[1]);
        let [applied_sizes, sizes] = lengths.map(|length| vec![9_u64; length]);
        let report = encode(&(Epoch(1), applied_sizes, NodeId(signer), sizes, [0_u8; 64]));
        cluster.driver_mut(1).handle_size_report(NodeId(from), decode(&report).unwrap());
        assert_eq!(get_greeting_sizes(&cluster, 1), (0, expected), "{from}, {signer}, {lengths:?}");
    }
}
