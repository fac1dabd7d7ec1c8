//! `import` beside `remove-all` and other narrowings of its objects.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use freshledger_client::{Client, Error, Receipt};
use freshledger_import::{ImportError, ShardClient};
use freshledger_protocol::limits::CANCELED_WRITE_VALIDITY_MAX;
use freshledger_protocol::{Assignment, GroupChange, Identifier, Write, WriteBody};
use serde_json::json;

use crate::import_hierarchy::{InterceptingClient, has_assignment, import_with_client};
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
    // The guard and the reissue follow a rejection, and so have an expiry.
    for paused_attempt in [0, 1, 2] {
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

/// Revokes the next principal of its list before each batch, and renews the expiry of the second
/// batch. So the guard of a reissue is unexpired, as on a fast host, however slow this one is.
#[derive(Clone)]
struct ContendedClient(Client, [&'static str; 2], Arc<AtomicUsize>);

impl ShardClient for ContendedClient {
    fn get_reader(&self) -> Client {
        self.0.clone()
    }

    async fn submit_writes(&self, mut writes: Vec<Write>) -> Vec<Result<Receipt, Error>> {
        let attempt = self.2.fetch_add(1, Ordering::Relaxed);
        if let Some(principal) = self.1.get(attempt) {
            let changes = vec![GroupChange::Remove(principal.parse().unwrap())];
            let body = WriteBody::Group { group: build_group_id(), changes };
            self.0.write_many(vec![body.into()]).await.remove(0).unwrap();
        }
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        for write in writes.iter_mut().filter(|_| attempt == 1) {
            write.request_id = write.request_id.with_expiry(now_ms + 8_000);
        }
        self.0.submit_writes(writes).await
    }
}

/// If its first fence is slow, `remove-all` of 0.2.0 returns without waiting for a reissue to expire.
#[tokio::test]
async fn fence_rejects_an_unexpired_reissue_and_other_removals_do_not() {
    for (removed, expected) in
        [("service:revoke-all-fence-1", &[][..]), ("user:third", &["user:ann", "user:bob"])]
    {
        let cluster = TestCluster::start_one_shard();
        cluster.write_file("tree", MEMBERS);
        let client = cluster.open_client().await;
        let client = ContendedClient(client, ["user:other", removed], Arc::default());
        import_with_client(&cluster, &client).await.unwrap();
        let entries = cluster.run_successfully("group list group:staff")["entries"].take();
        let entries = entries.as_array().unwrap().iter();
        let mut members = Vec::from_iter(entries.map(|it| it["principal"].as_str().unwrap()));
        members.sort_unstable();
        assert_eq!(members, expected);
        let summary = cluster.run_successfully("import tree");
        assert_eq!(summary["already_imported_count"], expected.len());
    }
}

/// Narrows the group before the first batch and before the one with the given index, and renews each
/// expiry. The flag makes the latter a `remove-all`. So no wait of `remove-all` protects it, as none may in release 0.2.0.
#[derive(Clone)]
struct UnexpiringClient(Client, usize, Arc<AtomicUsize>, bool);

impl ShardClient for UnexpiringClient {
    fn get_reader(&self) -> Client {
        self.0.clone()
    }

    async fn submit_writes(&self, mut writes: Vec<Write>) -> Vec<Result<Receipt, Error>> {
        let batch_index = self.2.fetch_add(1, Ordering::Relaxed);
        if batch_index == 0 || (batch_index == self.1 && !self.3) {
            remove_other_member(&self.0).await.unwrap();
        } else if batch_index == self.1 {
            self.0.remove_all_members(&build_group_id(), &[]).await.unwrap();
        }
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        for write in writes.iter_mut().filter(|_| batch_index > 0) {
            write.request_id = write.request_id.with_expiry(now_ms + 8_000);
        }
        self.0.submit_writes(writes).await
    }
}

#[tokio::test]
async fn unexpired_reissue_does_not_survive_remove_all() {
    // The batches are the rejected rows, the guard, the reissue and the guard's removal.
    for batch_index in 1..=3 {
        let cluster = TestCluster::start_one_shard();
        cluster.write_file("tree", MEMBERS);
        let client =
            UnexpiringClient(cluster.open_client().await, batch_index, Arc::default(), true);
        import_with_client(&cluster, &client).await.unwrap();
        assert_eq!(list_members(&cluster), [""; 0], "batch_index={batch_index}");
    }
}

#[tokio::test]
async fn unexpired_reissue_survives_the_removal_of_another_member() {
    for batch_index in 1..=3 {
        let cluster = TestCluster::start_one_shard();
        cluster.write_file("tree", MEMBERS);
        let client =
            UnexpiringClient(cluster.open_client().await, batch_index, Arc::default(), false);
        import_with_client(&cluster, &client).await.unwrap();
        assert_eq!(list_members(&cluster), ["user:ann", "user:bob"], "batch_index={batch_index}");
    }
}

fn list_members(cluster: &TestCluster) -> Vec<String> {
    let entries = cluster.run_successfully("group list group:staff")["entries"].take();
    let entries = entries.as_array().unwrap().iter();
    let mut members =
        Vec::from_iter(entries.map(|it| it["principal"].as_str().unwrap().to_owned()));
    members.sort_unstable();
    members
}

/// Imports [`MEMBERS`] after one rejection, and fails at the first removal that the import sends.
async fn interrupt_contended_import(cluster: &TestCluster) {
    cluster.write_file("tree", MEMBERS);
    let batch_count = Arc::new(AtomicUsize::new(0));
    let client = cluster.open_client().await;
    let client = InterceptingClient(client, move |client: Client, writes: Vec<Write>| {
        let batch_index = batch_count.fetch_add(1, Ordering::Relaxed);
        async move {
            match has_assignment(&writes, |it| matches!(it, Assignment::Entry(_, None))) {
                true => Err(Error::Unauthorized("injected".into())),
                false if batch_index == 0 => remove_other_member(&client).await,
                false => Ok(()),
            }
        }
    });
    import_with_client(cluster, &client).await.unwrap_err();
}

#[tokio::test]
async fn revocation_of_a_leftover_guard_makes_no_import_skip_rows() {
    let cluster = TestCluster::start_one_shard();
    interrupt_contended_import(&cluster).await;
    let guard = list_members(&cluster).remove(0);
    assert!(guard.starts_with("service:"), "{guard}");
    cluster.run_successfully(&format!("group remove group:staff {guard}"));
    cluster.write_file("tree", "group,principal\ngroup:staff,user:new\n");
    assert_eq!(cluster.run_successfully("import tree")["imported_count"], 1);
}

#[tokio::test]
async fn repetition_leaves_only_the_rows_of_the_file_and_a_dry_run_removes_nothing() {
    let cluster = TestCluster::start_one_shard();
    interrupt_contended_import(&cluster).await;
    cluster.run_successfully("import tree --dry-run");
    assert_eq!(list_members(&cluster).len(), 3);
    assert_eq!(cluster.run_successfully("import tree")["already_imported_count"], 2);
    assert_eq!(list_members(&cluster), ["user:ann", "user:bob"]);
}

/// An import of 0.2.0 takes every removal of a fence's principal for a `remove-all`.
#[tokio::test]
async fn contended_import_writes_no_principal_of_a_fence() {
    let cluster = TestCluster::start_one_shard();
    cluster.write_file("tree", MEMBERS);
    let client = UnexpiringClient(cluster.open_client().await, usize::MAX, Arc::default(), true);
    import_with_client(&cluster, &client).await.unwrap();
    assert_eq!(list_members(&cluster), ["user:ann", "user:bob"]);
    let history = cluster.run_successfully("group history group:staff").to_string();
    assert!(!history.contains("revoke-all-fence"), "{history}");
}
