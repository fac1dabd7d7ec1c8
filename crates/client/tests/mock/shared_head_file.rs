//! A head file that has several names, was replaced, or holds heads that cannot be linked.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use freshledger_client::{Client, ClientConfig, Error, SavedHeads, TrustedManifest, save_cursor};
use freshledger_protocol::{Chain, Member, NodeId, ShardId};
use freshledger_transport::TextFile;
use freshledger_verifier::HeadTracker;
use freshledger_wire::Request;

use crate::cluster::{Cluster, OPTIONS, SHORT_TIMEOUT, build_grant, check_access};
use crate::head_store::read_sizes;
use crate::ledger::derive_node_key;

#[tokio::test]
async fn symbolic_link_shares_the_file_and_the_lock_of_its_target() {
    let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
    let config = cluster.write_config(directory.path());
    let head_file = directory.path().join("link");
    symlink("heads.json", &head_file).unwrap();
    let linked_config = ClientConfig { head_file, ..config.clone() };
    let client = Client::open(&linked_config, OPTIONS).await.unwrap();
    // The target exists only in the second iteration.
    for size in 1..=2 {
        let lock = fs::File::create(directory.path().join("heads.json.lock")).unwrap();
        lock.lock().unwrap();
        client.write(build_grant(size, 0)).await.unwrap();
        let result = client.with_timeout(Duration::from_millis(20)).flush().await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        drop(lock);
        client.flush().await.unwrap();
        assert_eq!(read_sizes(&config), [size as u64]);
        assert!(linked_config.head_file.is_symlink());
    }
}

#[tokio::test]
async fn flush_links_its_stored_head_to_a_file_that_was_refilled() {
    for is_forked in [false, true] {
        let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
        let config = cluster.write_config(directory.path());
        let client = Client::open(&config, OPTIONS).await.unwrap();
        client.write(build_grant(0, 0)).await.unwrap();
        client.flush().await.unwrap();
        if is_forked {
            cluster.ledger.lock().replace_history(1);
        }
        cluster.ledger.lock().write(build_grant(1, 0));
        let larger = cluster.create_client().fetch_heads().await.unwrap();
        save_cursor(&config.head_file, &larger).unwrap();
        match client.flush().await {
            Err(Error::Fork(_)) => assert!(is_forked && check_access(&client).await.is_err()),
            result => assert_eq!((result, is_forked), (Ok(()), false)),
        }
    }
}

#[tokio::test]
async fn shard_without_a_proof_keeps_its_stored_head_and_blocks_no_other() {
    let (cluster, directory) = (Cluster::start(2).await, tempfile::tempdir().unwrap());
    let config = cluster.write_config(directory.path());
    let client = Client::open(&config, OPTIONS).await.unwrap();
    let write_grants = |indexes: std::ops::Range<usize>| {
        indexes.for_each(|index| cluster.ledger.lock().write(build_grant(index, 0)))
    };
    write_grants(0..20);
    let stored = cluster.create_client().fetch_head(ShardId(0)).await.unwrap();
    save_cursor(&config.head_file, &SavedHeads::new(client.manifest(), [stored.clone()])).unwrap();
    write_grants(20..40);
    let _unanswered = cluster.intercept_requests(|exchange| {
        matches!(exchange.request, Request::GetConsistencyProof { .. })
    });
    let heads = client.fetch_heads().await.unwrap();
    let sizes = Vec::from_iter(heads.heads().iter().map(|head| head.size));
    let result = client.with_timeout(3 * SHORT_TIMEOUT).flush().await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    assert_eq!(read_sizes(&config), [stored.size, sizes[1]]);
    cluster.set_handler(|exchange| exchange.send_answer());
    client.flush().await.unwrap();
    assert_eq!(read_sizes(&config), sizes);
}

/// Returns a manifest in which node 6 has replaced node 1, and a higher version in which it has not.
fn build_conflicting_manifests(cluster: &Cluster) -> [TrustedManifest; 2] {
    let first = cluster.create_client().manifest();
    [(1, 2), (2, 9)].map(|(retired, version)| {
        let (retired, id) = (&first.cells[0].members[retired - 1], NodeId(6));
        let public_key = derive_node_key(id).public_key();
        let successor = Member { id, public_key, ..retired.clone() };
        let mut manifest = first.replace_member(retired.id, successor).unwrap();
        manifest.version = version;
        let signed = Chain::new(manifest, &cluster.root_key.to_signing_key());
        TrustedManifest::open(first.root_key(), signed).unwrap()
    })
}

#[tokio::test]
async fn conflicting_history_of_members_is_adopted_from_no_file() {
    let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
    let config = cluster.write_config(directory.path());
    let [known, conflicting] = build_conflicting_manifests(&cluster);
    let save_heads = |manifest: &TrustedManifest| {
        save_cursor(&config.head_file, &SavedHeads::new(manifest.clone(), [])).unwrap()
    };
    save_heads(&known);
    conflicting.signed().save(&config.manifest_file).unwrap();
    let error = Client::open(&config, OPTIONS).await.unwrap_err();
    assert!(error.to_string().contains("different histories of members"), "{error}");

    known.signed().save(&config.manifest_file).unwrap();
    let client = Client::open(&config, OPTIONS).await.unwrap();
    save_heads(&conflicting);
    assert!(matches!(client.force_flush().await, Err(Error::File(_))));
    assert_eq!(client.manifest(), known);
}

#[tokio::test]
async fn conflicting_history_of_members_is_adopted_from_no_node() {
    let cluster = Cluster::start(1).await;
    let [known, conflicting] = build_conflicting_manifests(&cluster);
    let mut tracker = HeadTracker::new(cluster.create_client().manifest());
    assert!(tracker.update_manifest(known));
    assert!(!tracker.update_manifest(conflicting));
}

#[tokio::test]
async fn replacement_is_abandoned_only_for_three_unretired_members_and_before_its_first_head() {
    let cluster = Cluster::start(1).await;
    let [known, conflicting] = build_conflicting_manifests(&cluster);
    let mut tracker = HeadTracker::from_saved(&SavedHeads::new(known.clone(), []));
    let mut activated_tracker = tracker.clone();
    // `known` retires node 1, and `conflicting` node 2.
    assert!(!tracker.abandon_replacement(conflicting.clone(), &[1, 2, 3, 4, 4].map(NodeId)));
    assert!(tracker.abandon_replacement(conflicting.clone(), &[3, 4, 5].map(NodeId)));
    assert!(!tracker.abandon_replacement(known.clone(), &[3, 4, 5].map(NodeId)));

    let mut head = *cluster.create_client().fetch_head(ShardId(0)).await.unwrap().head();
    head.epoch = known.cells[0].epoch;
    activated_tracker.pin_head(head).unwrap();
    assert!(!activated_tracker.abandon_replacement(conflicting, &[3, 4, 5].map(NodeId)));
}
