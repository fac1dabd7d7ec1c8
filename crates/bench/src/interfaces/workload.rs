//! The scenarios, their data set and their expected results.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use freshledger_client::{Client, SavedHeads, WriteRequest};
use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::{DocumentChange, Identifier, Principal, Role, WriteBody};
use rand::rngs::SmallRng;
use serde::Serialize;

use crate::dataset::{Dataset, DatasetKind, DatasetOptions};
use crate::ledger::{format_checks, load_part};
use crate::plan::{KeyOptions, Part};
use crate::workload::CheckScope;

pub(super) const TIMEOUT: Duration = Duration::from_secs(60);
const DOCUMENT_COUNT: usize = 200_000;
/// Every document whose index is a multiple of this is deleted. Each other one has one viewer.
const DELETED_STRIDE: usize = 10;
const HIERARCHY_RECORD_COUNT: u64 = 1_000_000;
const SMALL_COUNT: usize = 10;
const LARGE_ACL_COUNT: usize = 50_000;
const LARGE_HISTORY_COUNT: usize = 10_000;

#[derive(Debug, Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Feature {
    Check,
    Authzen,
    Acl,
    History,
    Heads,
    Reconcile,
    Changes,
    Write,
}

#[derive(Debug, Clone, Copy, Serialize)]
pub(super) struct Scenario {
    pub(super) feature: Feature,
    /// The items in the input or the result of one call.
    pub(super) item_count: usize,
    pub(super) caller_count: usize,
}

impl Scenario {
    const fn new(feature: Feature, item_count: usize, caller_count: usize) -> Self {
        Self { feature, item_count, caller_count }
    }

    pub(super) fn get_name(self) -> String {
        format!("{:?}", self.feature).to_lowercase()
    }
}

/// Writes come last, because they would change the results of `Changes`.
pub(super) const SCENARIOS: [Scenario; 19] = [
    Scenario::new(Feature::Check, 1, 1),
    Scenario::new(Feature::Check, 1, 256),
    Scenario::new(Feature::Check, 256, 16),
    Scenario::new(Feature::Check, 10_000, 1),
    Scenario::new(Feature::Authzen, 1, 1),
    Scenario::new(Feature::Authzen, 256, 16),
    Scenario::new(Feature::Acl, SMALL_COUNT, 1),
    Scenario::new(Feature::Acl, LARGE_ACL_COUNT, 1),
    Scenario::new(Feature::History, SMALL_COUNT, 1),
    Scenario::new(Feature::History, LARGE_HISTORY_COUNT, 1),
    Scenario::new(Feature::Heads, 64, 1),
    Scenario::new(Feature::Reconcile, SMALL_COUNT, 1),
    Scenario::new(Feature::Reconcile, 20_000, 1),
    Scenario::new(Feature::Reconcile, DOCUMENT_COUNT, 1),
    Scenario::new(Feature::Changes, SMALL_COUNT, 1),
    Scenario::new(Feature::Changes, DOCUMENT_COUNT, 1),
    Scenario::new(Feature::Write, 1, 1),
    Scenario::new(Feature::Write, 1, 256),
    Scenario::new(Feature::Write, 1_000, 4),
];

pub(super) enum Call {
    Check(Vec<(Identifier, Principal)>),
    Authzen(Vec<(Identifier, Principal)>),
    Acl(Identifier),
    History(Identifier),
    Heads,
    Reconcile(Vec<Identifier>, Arc<Cursor>),
    Changes(Arc<Cursor>),
    /// Grants of the viewer role, on new documents.
    Write(Vec<(Identifier, Principal)>),
}

impl Call {
    /// Returns the digest of a check's decisions, or else the number of results.
    fn get_expected_count(&self, scenario: Scenario) -> usize {
        match self {
            Self::Check(checks) | Self::Authzen(checks) => {
                sum_allowed_positions(checks.iter().map(|(document, _)| !is_deleted(document)))
            }
            Self::Reconcile(documents, _) => documents.iter().filter(|id| is_deleted(id)).count(),
            _ => scenario.item_count,
        }
    }
}

/// Unlike a count, this changes when decisions are reordered.
pub(super) fn sum_allowed_positions(decisions: impl IntoIterator<Item = bool>) -> usize {
    decisions
        .into_iter()
        .zip(1..)
        .map(|(is_allowed, position)| usize::from(is_allowed) * position)
        .sum()
}

pub(super) struct Cursor {
    pub(super) heads: SavedHeads,
    pub(super) json: String,
}

/// The cursors before the last [`SMALL_COUNT`] and the last [`DOCUMENT_COUNT`] writes of the load.
pub(super) struct Workload {
    recent_cursor: Arc<Cursor>,
    old_cursor: Arc<Cursor>,
    /// The source of the checks with `--dataset hierarchy`.
    hierarchy: Option<(Dataset, crate::workload::Workload)>,
}

impl Workload {
    pub(super) async fn load(
        client: &Client,
        config_path: &Path,
        kind: DatasetKind,
    ) -> Result<Self> {
        let mut hierarchy = None;
        if kind == DatasetKind::Hierarchy {
            let options = DatasetOptions {
                kind,
                record_count: HIERARCHY_RECORD_COUNT,
                seed: 1,
                folder_share: 0.0,
            };
            let path = config_path.to_owned();
            tokio::task::spawn_blocking(move || load_part(&path, options, Part::WHOLE)).await??;
            let (dataset, shard_count) = (options.to_dataset(), client.manifest().shard_count);
            let checks = crate::workload::Workload::new(
                dataset,
                KeyOptions::default(),
                CheckScope::Decision,
                shard_count,
            );
            hierarchy = Some((dataset, checks));
        }
        for count in [SMALL_COUNT, LARGE_ACL_COUNT] {
            let grants = Vec::from_iter((0..count).map(build_grant));
            let to_write = |chunk: &[_]| build_write(build_named_id("acl", count), chunk.to_vec());
            send_writes(client, grants.chunks(WRITE_CHANGES_MAX).map(to_write)).await?;
        }
        for count in [SMALL_COUNT, LARGE_HISTORY_COUNT] {
            let to_write = |grant| build_write(build_named_id("history", count), vec![grant]);
            send_writes(client, (0..count).map(build_grant).map(to_write)).await?;
        }
        let build_document = |index| {
            let document = build_id(index);
            let change =
                if is_deleted(&document) { DocumentChange::Delete } else { build_grant(index) };
            build_write(document, vec![change])
        };
        let old_cursor = fetch_cursor(client).await?;
        send_writes(client, (SMALL_COUNT..DOCUMENT_COUNT).map(build_document)).await?;
        let recent_cursor = fetch_cursor(client).await?;
        send_writes(client, (0..SMALL_COUNT).map(build_document)).await?;
        Ok(Self { recent_cursor, old_cursor, hierarchy })
    }

    /// Returns a call, with the digest of its decisions or else the number of its results.
    pub(super) fn build_call(&self, scenario: Scenario) -> (Call, usize) {
        let mut call = self.build_flat_call(scenario);
        let mut expected = call.get_expected_count(scenario);
        if let (Call::Check(pairs) | Call::Authzen(pairs), Some((dataset, workload))) =
            (&mut call, &self.hierarchy)
        {
            let mut rng: SmallRng = rand::make_rng();
            let checks = Vec::from_iter(pairs.iter().map(|_| workload.sample_check(&mut rng)));
            expected = sum_allowed_positions(checks.iter().map(|it| it.expected.role().is_some()));
            *pairs = format_checks(dataset, &checks);
        }
        (call, expected)
    }

    fn build_flat_call(&self, Scenario { feature, item_count, .. }: Scenario) -> Call {
        let draw_pairs = |indexes: std::ops::Range<usize>| {
            let drawn = (0..item_count).map(|_| rand::random_range(indexes.clone()));
            drawn.map(|index| (build_id(index), Principal::User(build_id(index)))).collect()
        };
        match feature {
            Feature::Check => Call::Check(draw_pairs(0..DOCUMENT_COUNT)),
            Feature::Authzen => Call::Authzen(draw_pairs(0..DOCUMENT_COUNT)),
            Feature::Acl => Call::Acl(build_named_id("acl", item_count)),
            Feature::History => Call::History(build_named_id("history", item_count)),
            Feature::Heads => Call::Heads,
            Feature::Reconcile => {
                Call::Reconcile((0..item_count).map(build_id).collect(), self.recent_cursor.clone())
            }
            Feature::Changes if item_count == SMALL_COUNT => {
                Call::Changes(self.recent_cursor.clone())
            }
            Feature::Changes => Call::Changes(self.old_cursor.clone()),
            Feature::Write => Call::Write(draw_pairs(DOCUMENT_COUNT..usize::MAX)),
        }
    }
}

/// Returns an id as long as a UUID.
fn build_id(index: usize) -> Identifier {
    Identifier::parse("id", format!("{index:036}")).expect("digits are a valid id")
}

fn build_named_id(name: &str, count: usize) -> Identifier {
    Identifier::parse("id", format!("{name}-{count}")).expect("the name is a valid id")
}

fn is_deleted(document: &Identifier) -> bool {
    document.as_str().parse().is_ok_and(|index: usize| index.is_multiple_of(DELETED_STRIDE))
}

fn build_grant(user_index: usize) -> DocumentChange {
    DocumentChange::Grant(Principal::User(build_id(user_index)), Role::Viewer)
}

pub(super) fn build_write(document: Identifier, changes: Vec<DocumentChange>) -> WriteRequest {
    WriteBody::Document { document, changes }.into()
}

/// Returns the number of writes that changed their object.
pub(super) async fn send_writes(
    client: &Client,
    writes: impl Iterator<Item = WriteRequest>,
) -> Result<usize> {
    let receipts = client.write_many(writes.collect()).await;
    receipts.into_iter().map(|receipt| Ok(usize::from(receipt?.is_changed))).sum()
}

async fn fetch_cursor(client: &Client) -> Result<Arc<Cursor>> {
    let heads = client.fetch_heads().await?;
    Ok(Arc::new(Cursor { json: heads.to_json(), heads }))
}
