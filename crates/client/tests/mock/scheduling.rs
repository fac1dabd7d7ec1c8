//! Batching and credit on Tokio. The tests in `../engine` cover their timing.

use std::pin::pin;

use freshledger_protocol::limits::SHARD_READS_MAX;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{ObjectKey, Read};
use futures_util::FutureExt;

use crate::cluster::{Cluster, build_id, check_access};

/// A buffered stream does not poll its calls while its consumer awaits another call.
#[tokio::test]
async fn answered_call_that_is_not_polled_blocks_no_other_call() {
    let cluster = Cluster::start(1).await;
    let client = cluster.create_pinned_client();
    let read = Read::Header { object: ObjectKey::for_document(&build_id(0)) };
    let reads = vec![read; 16 * SHARD_READS_MAX];
    let mut unpolled_call = pin!(client.read_many(&reads));
    assert!(unpolled_call.as_mut().now_or_never().is_none());
    check_access(&client).await.unwrap();
    assert!(unpolled_call.await.iter().all(Result::is_ok));
    check_access(&client).await.unwrap();
}

#[tokio::test]
async fn refused_jobs_are_repeated_in_one_request() {
    let cluster = Cluster::start(16).await;
    let client = cluster.create_pinned_client();
    let mut exchanges = cluster.intercept_requests(|_| true);
    let call = tokio::spawn(async move { client.fetch_heads().await });
    for refusal_count in (0..8).rev() {
        let exchange = exchanges.recv().await.unwrap();
        assert_eq!(exchange.get_certified().unwrap().shards.len(), 16);
        match refusal_count {
            0 => exchange.send_answer(),
            _ => exchange.send_refusal(Refusal::Overloaded { retry_after_ms: 1 }),
        }
    }
    call.await.unwrap().unwrap();
}
