//! The head file. Each `Client::open` stands for a process: it has its own file lock.

use std::fs;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use freshledger_client::{Client, ClientConfig, Error, SavedHeads, load_cursor, save_cursor};
use freshledger_protocol::{ShardId, SignedManifest};
use freshledger_transport::TextFile;
use freshledger_wire::Request;
use futures_util::future::join_all;

use crate::cluster::{Cluster, OPTIONS, SHORT_TIMEOUT, build_grant, check_access};

pub(crate) fn read_sizes(config: &ClientConfig) -> Vec<u64> {
    let heads = load_cursor(&config.head_file, &config.root_key).unwrap();
    heads.heads().iter().map(|head| head.size).collect()
}

#[tokio::test]
async fn heads_are_stored_in_the_background_and_detect_a_later_rollback() {
    let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
    let config = cluster.write_config(directory.path());
    let (client, started_at) = (Client::open(&config, OPTIONS).await.unwrap(), Instant::now());
    client.write(build_grant(0, 0)).await.unwrap();
    while !config.head_file.exists() || read_sizes(&config) != [1] {
        assert!(started_at.elapsed() < OPTIONS.timeout, "the head file was not written");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    cluster.ledger.lock().replace_history(0);
    let restarted = Client::open(&config, OPTIONS).await.unwrap();
    assert!(matches!(check_access(&restarted).await, Err(Error::Fork(_))));
}

#[tokio::test]
async fn concurrent_processes_lose_no_head() {
    let (cluster, directory) = (Cluster::start(16).await, tempfile::tempdir().unwrap());
    let config = &cluster.write_config(directory.path());
    let clients = join_all((0..16).map(|shard| async move {
        let client = Client::open(config, OPTIONS).await.unwrap();
        client.fetch_head(ShardId(shard)).await.unwrap();
        client
    }));
    assert!(join_all(clients.await.iter().map(Client::flush)).await.iter().all(Result::is_ok));
    assert_eq!(read_sizes(config).len(), 16);
}

#[tokio::test]
async fn cursor_is_linked_on_every_shard() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_client();
    (0..40).for_each(|index| cluster.ledger.lock().write(build_grant(index, 0)));
    let cursor = client.fetch_heads().await.unwrap();
    (40..80).for_each(|index| cluster.ledger.lock().write(build_grant(index, 0)));
    let heads = client.fetch_heads_since(&cursor).await.unwrap();
    assert_eq!(heads.heads().iter().map(|head| head.size).sum::<u64>(), 80);
}

#[tokio::test]
async fn log_root_at_size_zero_is_that_of_an_unwritten_shard() {
    let cluster = Cluster::start(1).await;
    let client = cluster.create_client().with_timeout(SHORT_TIMEOUT);
    let empty = cluster.create_client().fetch_head(ShardId(0)).await.unwrap();
    cluster.ledger.lock().write(build_grant(0, 0));
    let head = cluster.create_client().fetch_head(ShardId(0)).await.unwrap();
    // A real node refuses this size.
    cluster.set_handler(drop);
    assert_eq!(client.fetch_log_root(&head, 0).await, Ok(empty.log_root));
}

#[tokio::test]
async fn merge_keeps_the_larger_head_and_detects_a_fork() {
    for is_forked in [false, true] {
        let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
        let config = cluster.write_config(directory.path());
        let client = Client::open(&config, OPTIONS).await.unwrap();
        // The test is the other process, and holds the lock against the background flush.
        let lock = fs::File::create(directory.path().join("heads.json.lock")).unwrap();
        lock.lock().unwrap();
        (0..3).for_each(|index| cluster.ledger.lock().write(build_grant(index, 0)));
        client.fetch_heads().await.unwrap();
        let result = client.with_timeout(Duration::from_millis(20)).flush().await;
        assert!(matches!(result, Err(Error::Unavailable(_))));
        if is_forked {
            cluster.ledger.lock().replace_history(3);
        }
        cluster.ledger.lock().write(build_grant(3, 0));
        let newer = cluster.create_client().fetch_heads().await.unwrap();
        save_cursor(&config.head_file, &newer).unwrap();
        drop(lock);
        match client.flush().await {
            Err(Error::Fork(_)) => assert!(is_forked && check_access(&client).await.is_err()),
            result => assert_eq!((result, is_forked), (Ok(()), false)),
        }
        assert_eq!(read_sizes(&config), [4]);
    }
}

#[tokio::test]
async fn corrupt_head_file_is_an_error_and_is_not_replaced() {
    let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
    let config = cluster.write_config(directory.path());
    let client = Client::open(&config, OPTIONS).await.unwrap();
    client.write(build_grant(0, 0)).await.unwrap();
    client.flush().await.unwrap();
    let text = fs::read_to_string(&config.head_file).unwrap();
    for corrupt in ["", &text[..text.len() / 2], &text.replace("\"size\": 1", "\"size\": 0")] {
        fs::write(&config.head_file, corrupt).unwrap();
        assert!(matches!(Client::open(&config, OPTIONS).await, Err(Error::File(_))));
        client.write(build_grant(0, 0)).await.unwrap();
        assert!(matches!(client.flush().await, Err(Error::File(_))));
        assert_eq!(fs::read_to_string(&config.head_file).unwrap(), corrupt);
    }
}

#[tokio::test]
async fn read_only_manifest_file_fails_no_flush_and_a_writable_one_is_replaced() {
    let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
    let config = cluster.write_config(directory.path());
    let manifest = cluster.move_nodes().await;
    save_cursor(&config.head_file, &SavedHeads::new(manifest.clone(), [])).unwrap();
    // No rename can replace an unlinked file, whereas root ignores permission bits.
    let file = tempfile::tempfile().unwrap();
    let manifest_file = PathBuf::from(format!("/dev/fd/{}", file.as_raw_fd()));
    fs::copy(&config.manifest_file, &manifest_file).unwrap();
    let read_only_config = ClientConfig { manifest_file, ..config.clone() };
    for (config, is_replaced) in [(read_only_config, false), (config, true)] {
        let client = Client::open(&config, OPTIONS).await.unwrap();
        client.flush().await.unwrap();
        assert_eq!(client.list_background_errors(), []);
        assert_eq!(client.manifest().version, manifest.version);
        let stored = SignedManifest::load(&config.manifest_file).unwrap();
        assert_eq!(&stored == manifest.signed(), is_replaced);
    }
}

#[tokio::test]
async fn held_lock_becomes_a_background_error_only_if_it_lasts() {
    let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
    let client = Client::open(&cluster.write_config(directory.path()), OPTIONS).await.unwrap();
    let lock = fs::File::create(directory.path().join("heads.json.lock")).unwrap();
    lock.lock().unwrap();
    tokio::time::pause();
    assert!(client.with_timeout(Duration::from_millis(20)).force_flush().await.is_err());
    assert_eq!(client.list_background_errors(), []);
    tokio::time::advance(Duration::from_secs(10)).await;
    assert!(matches!(client.list_background_errors()[..], [Error::Unavailable(_)]));
    tokio::time::resume();
    drop(lock);
    client.flush().await.unwrap();
    assert_eq!(client.list_background_errors(), []);
}

#[tokio::test]
async fn lock_is_free_during_a_link_and_a_head_stored_meanwhile_is_linked_too() {
    for is_forked in [false, true] {
        let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
        let config = cluster.write_config(directory.path());
        let client = Client::open(&config, OPTIONS).await.unwrap();
        let fetch_heads = async || cluster.create_client().fetch_heads().await.unwrap();
        cluster.ledger.lock().write(build_grant(0, 0));
        save_cursor(&config.head_file, &fetch_heads().await).unwrap();
        cluster.ledger.lock().write(build_grant(1, 0));
        let original = is_forked.then(|| cluster.ledger.lock().replace_history(2));
        let mut concurrent_heads = Some(fetch_heads().await);
        if let Some(original) = original {
            *cluster.ledger.lock() = original;
        }
        cluster.ledger.lock().write(build_grant(2, 0));
        let (head_file, (sender, receiver)) = (config.head_file.clone(), mpsc::channel());
        cluster.set_handler(move |exchange| {
            if matches!(exchange.request, Request::GetConsistencyProof { .. }) {
                let lock = fs::File::create(head_file.with_added_extension("lock")).unwrap();
                sender.send(lock.try_lock().is_ok()).unwrap();
                concurrent_heads.take().inspect(|heads| save_cursor(&head_file, heads).unwrap());
            }
            exchange.send_answer();
        });
        client.fetch_heads().await.unwrap();
        match client.flush().await {
            Err(Error::Fork(_)) => assert!(is_forked),
            result => assert_eq!((result, is_forked), (Ok(()), false)),
        }
        assert_eq!(read_sizes(&config), [if is_forked { 2 } else { 3 }]);
        let lock_results = Vec::from_iter(receiver.try_iter());
        assert!(lock_results.len() >= 2 && !lock_results.contains(&false), "{lock_results:?}");
    }
}

#[tokio::test]
async fn process_whose_heads_are_already_stored_needs_no_lock() {
    let (cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
    let config = cluster.write_config(directory.path());
    let client = Client::open(&config, OPTIONS).await.unwrap();
    let lock = fs::File::create(directory.path().join("heads.json.lock")).unwrap();
    lock.lock().unwrap();
    cluster.ledger.lock().write(build_grant(0, 0));
    save_cursor(&config.head_file, &cluster.create_client().fetch_heads().await.unwrap()).unwrap();
    client.fetch_heads().await.unwrap();
    client.flush().await.unwrap();
}

#[tokio::test]
async fn flush_outlasts_its_timeout_only_while_other_processes_write() {
    let (cluster, directory) = (Cluster::start(2).await, tempfile::tempdir().unwrap());
    let config = cluster.write_config(directory.path());
    let client = Client::open(&config, OPTIONS).await.unwrap();
    let lock = fs::File::create(directory.path().join("heads.json.lock")).unwrap();
    lock.lock().unwrap();
    (0..20).for_each(|index| cluster.ledger.lock().write(build_grant(index, 0)));
    client.fetch_head(ShardId(0)).await.unwrap();
    let other_head = cluster.create_client().fetch_head(ShardId(1)).await.unwrap();
    let (timeout, started_at) = (Duration::from_millis(500), Instant::now());
    save_cursor(&config.head_file, &SavedHeads::new(client.manifest(), [other_head])).unwrap();
    let result = client.with_timeout(timeout).flush().await;
    assert!(matches!(result, Err(Error::Unavailable(_))));
    assert!(started_at.elapsed() >= 2 * timeout);
}
