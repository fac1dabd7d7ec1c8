//! Loads a new cluster, and times each feature of this crate on a small and a large input.
//!
//! Usage: `audit_cost CLIENT_TOML DOCUMENT_COUNT`. Beside the configuration it leaves
//! `documents.txt` and `cursor.json`, to time the same work through the command line.

use std::error::Error;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::{Duration, Instant};

use freshledger_audit::{ChangeFeed, ChangeFilter, Reconciliation, read_history};
use freshledger_client::{
    Client, ClientConfig, ClientOptions, SavedHeads, WriteRequest, save_cursor,
};
use freshledger_protocol::{DocumentChange, Identifier, ObjectKey, Principal, Role, WriteBody};
use freshledger_replay::{AuditOptions, audit_ledger};
use rustix::time::{ClockId, clock_gettime};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GRANTS_PER_DOCUMENT: usize = 4;
const LONG_HISTORY_LENGTH: usize = 50_000;

#[tokio::main]
async fn main() -> Result {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, path, count] = &arguments[..] else {
        return Err("usage: audit_cost CLIENT_TOML DOCUMENT_COUNT".into());
    };
    let path = Path::new(path);
    let options = ClientOptions { timeout: Duration::from_secs(60), coordinator: None };
    let client = Client::open(&ClientConfig::load(path)?, options).await?;
    let documents = Vec::from_iter((0..count.parse()?).map(build_id));
    let lines = String::from_iter(documents.iter().map(|document| format!("{document}\n")));
    std::fs::write(path.with_file_name("documents.txt"), lines)?;
    measure_cost("audit, empty ledger", run_audit(&client)).await?;
    let cursor = load_ledger(&client, &documents).await?;
    save_cursor(&path.with_file_name("cursor.json"), &cursor)?;

    for count in [10, 20_000, documents.len()].map(|count| count.min(documents.len())) {
        measure_cost("reconcile", run_reconcile(&client, &documents[..count], None)).await?;
        let with_cursor = run_reconcile(&client, &documents[..count], Some(&cursor));
        measure_cost("reconcile with the cursor", with_cursor).await?;
    }
    for since in [Some(&client.fetch_heads().await?), Some(&cursor), None] {
        measure_cost("changes", count_changes(&client, since)).await?;
    }
    for object in [1, 0].map(|index| ObjectKey::for_document(&build_id(index))) {
        let history = async { Ok(read_history(&client, object).await?.entries.len()) };
        measure_cost("history", history).await?;
    }
    measure_cost("audit", run_audit(&client)).await?;

    // The worst case: each of these documents needs a read of its history.
    let trashed = Vec::from_iter((documents.len()..).take(20_000).map(build_id));
    write_changes(&client, trashed.iter().map(|id| (id, DocumentChange::Trash))).await?;
    let reconcile_trashed = async {
        let mut reconciliation = Reconciliation::begin(&client, Some(&cursor)).await?;
        Ok(reconciliation.reconcile_documents(&trashed).await?.trashed.len())
    };
    measure_cost("reconcile, all trashed after the cursor", reconcile_trashed).await
}

/// Returns an id of the length of a UUID.
fn build_id(index: usize) -> Identifier {
    Identifier::parse("id", format!("{index:036}")).expect("digits form an id")
}

/// Writes the grants, takes a cursor, and then changes 4% of the documents.
async fn load_ledger(client: &Client, documents: &[Identifier]) -> Result<SavedHeads> {
    let build_grant = |user| DocumentChange::Grant(Principal::User(build_id(user)), Role::Editor);
    for user in 0..GRANTS_PER_DOCUMENT {
        write_changes(client, documents.iter().map(|id| (id, build_grant(user)))).await?;
    }
    let history = (0..LONG_HISTORY_LENGTH).map(|user| (&documents[0], build_grant(user)));
    write_changes(client, history).await?;
    let cursor = client.fetch_heads().await?;
    let revocation = DocumentChange::Revoke(Principal::User(build_id(0)));
    let changes =
        [build_grant(usize::MAX), revocation, DocumentChange::Trash, DocumentChange::Delete];
    write_changes(client, documents.iter().step_by(25).zip(changes.into_iter().cycle())).await?;
    Ok(cursor)
}

async fn write_changes(
    client: &Client,
    changes: impl Iterator<Item = (&Identifier, DocumentChange)>,
) -> Result {
    let writes = Vec::from_iter(changes.map(|(document, change)| {
        let body = WriteBody::Document { document: document.clone(), changes: vec![change] };
        WriteRequest::from(body)
    }));
    for batch in writes.chunks(20_000) {
        client.write_many(batch.to_vec()).await.into_iter().try_for_each(|it| it.map(drop))?;
    }
    Ok(())
}

async fn run_reconcile(
    client: &Client,
    documents: &[Identifier],
    since: Option<&SavedHeads>,
) -> Result<usize> {
    let mut reconciliation = Reconciliation::begin(client, since).await?;
    let changes = reconciliation.reconcile_documents(documents).await?;
    assert!(changes.trashed.iter().eq(documents.iter().skip(50).step_by(100)));
    assert!(changes.deleted.iter().eq(documents.iter().skip(75).step_by(100)));
    while since.is_some() && reconciliation.read_principal_changes().await?.is_some() {}
    Ok(documents.len())
}

async fn count_changes(client: &Client, since: Option<&SavedHeads>) -> Result<usize> {
    let (mut feed, mut count) = (ChangeFeed::open(client, since, ChangeFilter::All).await?, 0);
    while let Some(changes) = feed.read_changes().await? {
        count += changes.len();
    }
    Ok(count)
}

async fn run_audit(client: &Client) -> Result<usize> {
    let directory = tempfile::tempdir()?;
    let options = AuditOptions {
        original_root_key: None,
        state_directory: directory.path().to_owned(),
        archive: None,
        skips_verified_segments: false,
        thread_count: NonZeroUsize::try_from(8)?,
        cache_bytes: 2 << 30,
    };
    let report = audit_ledger(client, options, &Default::default()).await?;
    assert_eq!(report.findings, []);
    Ok(report.shards.iter().map(|shard| shard.replayed_leaf_count as usize).sum())
}

async fn measure_cost(name: &str, operation: impl Future<Output = Result<usize>>) -> Result {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (start, start_cpu_time) = (Instant::now(), read_cpu_time()?);
    let item_count = operation.await?;
    let (elapsed, cpu_time) = (start.elapsed(), read_cpu_time()? - start_cpu_time);
    println!("{name}: {item_count} items in {elapsed:.1?}, CPU {cpu_time:.1?}");
    Ok(())
}
