//! `import` beside `remove-all` and other narrowings of its objects.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use freshledger_client::{Client, Error};
use freshledger_import::ImportError;
use freshledger_protocol::limits::CANCELED_WRITE_VALIDITY_MAX;
use freshledger_protocol::{Identifier, Write};
use serde_json::json;

use crate::import_hierarchy::{InterceptingClient, import_with_client};
use crate::support::TestCluster;

const MEMBERS: &str = "group,principal\ngroup:staff,user:ann\ngroup:staff,user:bob\n";

fn build_group_id() -> Identifier {
    Identifier::parse("group", "staff").unwrap()
}

async fn remove_other_member(client: &Client) -> Result<(), Error> {
    client.remove_member(&build_group_id(), &"user:other".parse().unwrap()).await.map(drop)
}

#[tokio::test]
async fn batch_that_is_paused_during_remove_all_adds_no_member() {
    // The second attempt follows a rejection, and so has an expiry.
    for paused_attempt in [0, 1] {
        let cluster = TestCluster::start_one_shard();
        cluster.write_file("tree", MEMBERS);
        let (client, attempt_count) = (cluster.open_client().await, Arc::new(AtomicUsize::new(0)));
        let client = InterceptingClient(client, move |client: Client, _: Vec<Write>| {
            let attempt = attempt_count.fetch_add(1, Ordering::Relaxed);
            async move {
                match attempt == paused_attempt {
                    true => client.remove_all_members(&build_group_id(), &[]).await.map(drop),
                    false => remove_other_member(&client).await,
                }
            }
        });
        let summary = import_with_client(&cluster, &client).await.unwrap();
        assert_eq!(cluster.run_successfully("group list group:staff")["entries"], json!([]));
        assert_eq!(summary.emptied_object_lines, [2, 3]);
    }
}

#[tokio::test]
async fn import_whose_every_attempt_is_late_fails_at_its_timeout() {
    let cluster = TestCluster::start_one_shard();
    cluster.write_file("tree", MEMBERS);
    let other_client = cluster.open_client().await;
    let client = other_client.with_timeout(Duration::from_secs(2));
    let client = InterceptingClient(client, move |_, _: Vec<Write>| {
        let other_client = other_client.clone();
        async move {
            tokio::time::sleep(CANCELED_WRITE_VALIDITY_MAX).await;
            remove_other_member(&other_client).await
        }
    });
    let error = import_with_client(&cluster, &client).await.unwrap_err();
    let is_unavailable = |error| matches!(error, Error::Unavailable(_) | Error::OutcomeUnknown(_));
    assert!(matches!(error, ImportError::Client(error) if is_unavailable(error.clone())));
    assert_eq!(cluster.run_successfully("import tree")["imported_count"], 2);
}
