//! A `Write` that its caller made before a restore, and sends after it.

use freshledger_client::{Client, ClientConfig, ClientOptions, Error, WriteRequest};
use freshledger_protocol::{
    DocumentChange, Head, Identifier, Principal, Rejection, RequestId, Role, ShardId, Write,
    WriteBody,
};

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::support::{TIMEOUT, TestCluster, open_client};

const SHARD: ShardId = ShardId(0);

/// Returns a grant to `anyone` on `document`, whose base is the present head.
async fn store_grant(client: &Client, document: &str) -> (Write, Head) {
    let head = *client.fetch_head(SHARD).await.unwrap();
    let body = WriteBody::Document {
        document: Identifier::parse("document", document).unwrap(),
        changes: vec![DocumentChange::Grant(Principal::Anyone, Role::Viewer)],
    };
    let request_id = RequestId(u128::from(head.size).to_le_bytes());
    (Write { request_id, base_size: head.size, if_version: None, actor: None, body }, head)
}

async fn append_leaves(client: &Client, leaf_count: usize) {
    let document = Identifier::parse("document", "other").unwrap();
    for _ in 0..leaf_count {
        client.revoke(&document, &Principal::Anyone).await.unwrap();
    }
}

/// Opens a client that has no heads, and the manifest that is in the directory now.
async fn open_new_client(cluster: &TestCluster, name: &str) -> Client {
    let config = cluster.load_client_config();
    let (head_file, manifest_file) =
        (cluster.path().join(name), cluster.path().join(format!("{name}.manifest")));
    std::fs::copy(&config.manifest_file, &manifest_file).unwrap();
    let config = ClientConfig { head_file, manifest_file, ..config };
    open_client(config, ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() }).await
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_write_applies_after_a_restore_only_if_its_base_has_survived() {
    let cluster = TestCluster::start_one_shard();
    let (old_client, idle_client) =
        (open_new_client(&cluster, "old").await, open_new_client(&cluster, "idle").await);
    append_leaves(&old_client, 1).await;
    let surviving = store_grant(&old_client, "memo").await;
    cluster.run_successfully(BACKUP);
    append_leaves(&old_client, 40).await;
    let lost = store_grant(&old_client, "plan").await;
    lose_all_disks(&cluster);
    restore_and_start(&cluster);

    let receipt = cluster.run_successfully("revoke plan anyone");
    assert!(receipt["size"].as_u64().unwrap() < lost.1.size);
    let client = open_new_client(&cluster, "new").await;
    let build_request =
        |(write, head): &(Write, Head)| WriteRequest::from_write(write.clone(), *head);
    let stale_base = Err(Error::Rejected(Rejection::StaleBase));
    assert_eq!(client.write(build_request(&lost)).await, stale_base);
    append_leaves(&client, 40).await;
    assert!(old_client.write(build_request(&lost)).await.is_err());
    let results =
        idle_client.write_many(vec![build_request(&lost), build_request(&surviving)]).await;
    assert_eq!(results[0], stale_base);
    assert!(results[1].as_ref().unwrap().is_changed);
    assert_eq!(cluster.check_access("plan anyone"), "denied");

    let error = client.write(WriteRequest::from_write(lost.0, surviving.1)).await.unwrap_err();
    assert!(matches!(&error, Error::InvalidInput(it) if it.field == "base_head"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn write_in_progress_is_not_sent_to_a_restored_log() {
    let cluster = TestCluster::start_one_shard();
    let client = open_new_client(&cluster, "old").await;
    cluster.run_successfully(BACKUP);
    append_leaves(&client, 1).await;
    let (write, head) = store_grant(&client, "plan").await;
    lose_all_disks(&cluster);
    let call =
        tokio::spawn(async move { client.write(WriteRequest::from_write(write, head)).await });
    restore_and_start(&cluster);
    assert!(call.await.unwrap().is_err());
    assert_eq!(cluster.check_access("plan anyone"), "denied");
}
