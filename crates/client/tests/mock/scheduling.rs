//! Batching and credit on Tokio. The tests in `../engine` cover their timing.

use std::pin::pin;

use freshledger_protocol::limits::SHARD_READS_MAX;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{ObjectKey, Read};
use futures_util::FutureExt;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{Cluster, build_id, build_user, check_access};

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

/// Relays one connection to `address`, and counts the client's encrypted TLS records.
async fn relay_records(
    listener: &TcpListener,
    address: &str,
    record_count: &mut usize,
) -> io::Result<u64> {
    const APPLICATION_DATA: u8 = 23;
    let (mut from_client, mut to_client) = listener.accept().await?.0.into_split();
    let (mut from_node, mut to_node) = TcpStream::connect(address).await?.into_split();
    tokio::spawn(async move { io::copy(&mut from_node, &mut to_client).await });
    let mut header = [0; 5];
    loop {
        from_client.read_exact(&mut header).await?;
        *record_count += usize::from(header[0] == APPLICATION_DATA);
        let length = u16::from_be_bytes([header[3], header[4]]);
        to_node.write_all(&header).await?;
        io::copy(&mut (&mut from_client).take(length.into()), &mut to_node).await?;
    }
}

#[tokio::test]
async fn hello_shares_a_record_with_the_request_of_a_restore() {
    let mut cluster = Cluster::start(16).await;
    let address = cluster.ledger.lock().manifest.cells[0].members[0].address.clone();
    let listeners = cluster.replace_addresses().await;
    let (client, mut exchanges) =
        (cluster.create_pinned_client(), cluster.intercept_requests(|_| true));
    // A restore of this size builds its request after the greeting, and fits into one record.
    let (checks, mut record_count) = (vec![(build_id(0), build_user(0)); 64], 0);
    tokio::select! {
        _ = exchanges.recv() => {}
        _ = client.restore(&checks) => panic!("the restore ended without a response"),
        result = relay_records(&listeners[0], &address, &mut record_count) => panic!("{result:?}"),
    }
    assert_eq!(record_count, 2, "expected the Finished message and one record of frames");
}
