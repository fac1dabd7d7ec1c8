//! Complete listings of a document's ACL and of a group's members.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::limits::IDENTIFIER_BYTES_MAX;
use freshledger_protocol::{Identifier, ObjectKey, ShardMask};
use freshledger_transport::FileError;
use freshledger_verifier::{ListedEntry, Listing, ListingScan, ListingStep};

use super::entry_sorter::{EntrySorter, SortedEntries};
use crate::call::CallContext;
use crate::{Client, Error, Unavailable};

/// The entries whose accounts are read under one timeout.
const BATCH_ENTRY_COUNT: usize = 32_768;
/// The read of an entry's account, and the entry as JSON.
const BATCH_ENTRY_BYTES: usize = 1 << 10;
/// A stream moves this many entries to each temporary file: about 25 MB of memory for UUIDs.
const RUN_ENTRY_COUNT: usize = 262_144;

/// A listing of any length in bounded memory. See [`Client::stream_listing`].
pub struct ListingStream {
    client: Client,
    scan: Arc<ListingScan>,
    summary: Listing,
    sorted: SortedEntries,
    /// Entries whose accounts are unread.
    batch: Vec<ListedEntry>,
    /// What the last page has left of its timeout, for the first batch. So a short listing has one.
    first_timeout: Option<Duration>,
    /// A temporary file has failed, so entries may be lost.
    failure: Option<Error>,
    /// Shards that get no reads of accounts.
    avoided_shards: ShardMask,
}

impl ListingStream {
    async fn open(
        client: &Client,
        object: ObjectKey,
        run_entry_count: usize,
    ) -> Result<Self, Error> {
        Self::open_metered(client, object, run_entry_count, |_| Ok(())).await
    }

    async fn open_metered<E: From<Error>>(
        client: &Client,
        object: ObjectKey,
        run_entry_count: usize,
        admit_total: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<Self, E> {
        let stream =
            Self::open_within(client, object, run_entry_count, usize::MAX, admit_total).await?;
        Ok(stream.expect("the steps have no limit"))
    }

    /// Returns `None` if the listing needs over `step_count_max` reads of pages or leaves.
    async fn open_within<E: From<Error>>(
        client: &Client,
        object: ObjectKey,
        run_entry_count: usize,
        step_count_max: usize,
        mut admit_total: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<Option<Self>, E> {
        let (mut scan, mut sorter) = (ListingScan::new(object), EntrySorter::new(run_entry_count));
        let (mut last_deadline, mut step_count, mut entry_count) = (None, 0, 0);
        while let Some(step) = scan.step() {
            if step_count == step_count_max {
                return Ok(None);
            }
            step_count += 1;
            let context = client.begin_call();
            last_deadline = Some(context.deadline);
            match step {
                ListingStep::Page(read) => {
                    let page = context.read_one(read).await?;
                    entry_count += page.entries().len() + page.blocks().len();
                    admit_total(estimate_listing_bytes(entry_count))?;
                    let entries = scan.handle_page(page);
                    sorter.add_entries(entries).map_err(describe_file_error)?;
                }
                ListingStep::History(shard, read) => {
                    let page = context.read_leaves(shard, read).await?;
                    scan.handle_history(&page.leaves).map_err(Error::InvalidProof)?;
                }
            }
        }
        let first_timeout = last_deadline.map(|it| it - client.begin_call().runtime.get_time());
        let (mut summary, scan) = (scan.list_written_entries(), Arc::new(scan));
        let (written, filter) = (std::mem::take(&mut summary.entries), Arc::clone(&scan));
        let sorted = sorter.merge_entries(move |entry| filter.is_final(entry), written);
        let (client, batch) = (client.clone(), Vec::new());
        Ok(Some(Self {
            client,
            scan,
            summary,
            sorted,
            batch,
            first_timeout,
            failure: None,
            avoided_shards: ShardMask::EMPTY,
        }))
    }

    async fn collect_entries(mut self) -> Result<Listing, Error> {
        let mut entries = Vec::new();
        while let Some(batch) = self.read_entries().await? {
            entries.extend(batch);
        }
        Ok(Listing { entries, ..self.summary })
    }

    /// Returns the listing without its entries.
    pub fn summary(&self) -> &Listing {
        &self.summary
    }

    /// Returns the next entries in ascending order of principal, or `None` after the last.
    ///
    /// After a timeout or a cancellation, the next call continues without a gap.
    pub async fn read_entries(&mut self) -> Result<Option<Vec<ListedEntry>>, Error> {
        if self.batch.is_empty() && self.failure.is_none() {
            match self.sorted.by_ref().take(BATCH_ENTRY_COUNT).collect() {
                Ok(batch) => self.batch = batch,
                Err(error) => self.failure = Some(describe_file_error(error)),
            }
        }
        self.failure.clone().map_or(Ok(()), Err)?;
        let context = self.client.begin_call();
        let first_deadline = self.first_timeout.take().map(|it| context.runtime.get_time() + it);
        let deadline = first_deadline.map_or(context.deadline, |it| it.min(context.deadline));
        let reads = self.scan.list_account_reads(&self.batch);
        let mut shards = reads.iter().map(|read| context.compute_shard(read));
        if let Some(shard) = shards.find(|shard| self.avoided_shards.contains(*shard)) {
            return Err(Unavailable::Timeout(shard).into());
        }
        let results = CallContext { deadline, ..context }.read_many(&reads).await;
        let results: Vec<_> = results.into_iter().collect::<Result<_, _>>()?;
        self.scan.mark_deleted_accounts(&mut self.batch, &results);
        Ok(Some(std::mem::take(&mut self.batch)).filter(|batch| !batch.is_empty()))
    }
}

/// Estimates the peak memory of a stream of `entry_count` entries with the longest ids.
fn estimate_listing_bytes(entry_count: usize) -> usize {
    let entry_bytes = size_of::<ListedEntry>() + IDENTIFIER_BYTES_MAX;
    entry_count.min(RUN_ENTRY_COUNT) * entry_bytes
        + entry_count.min(BATCH_ENTRY_COUNT) * BATCH_ENTRY_BYTES
}

fn describe_file_error(error: io::Error) -> Error {
    FileError::new(&std::env::temp_dir(), error).into()
}

impl Client {
    /// Returns every grant of `document`.
    pub async fn list_acl(&self, document: &Identifier) -> Result<Listing, Error> {
        self.list_entries(ObjectKey::for_document(document)).await
    }

    /// Returns every member of `group`, whose id has no `group:` prefix.
    pub async fn list_members(&self, group: &Identifier) -> Result<Listing, Error> {
        self.list_entries(ObjectKey::for_group(group)).await
    }

    /// Like [`Self::list_acl`], but returns `None` if `document` has 256 grants or more.
    ///
    /// It reads no account in `avoided_shards`, for which the caller has had a timeout. If it
    /// needs one, it returns [`Unavailable::Timeout`] at once.
    pub async fn list_short_acl(
        &self,
        document: &Identifier,
        avoided_shards: ShardMask,
    ) -> Result<Option<Listing>, Error> {
        let object = ObjectKey::for_document(document);
        match ListingStream::open_within(self, object, usize::MAX, 1, |_| Ok::<_, Error>(()))
            .await?
        {
            Some(stream) => {
                ListingStream { avoided_shards, ..stream }.collect_entries().await.map(Some)
            }
            None => Ok(None),
        }
    }

    async fn list_entries(&self, object: ObjectKey) -> Result<Listing, Error> {
        ListingStream::open(self, object, usize::MAX).await?.collect_entries().await
    }

    /// Reads one version of the entries of a document or group, each page under its own timeout.
    /// The entries of a long listing wait in temporary files under `TMPDIR`.
    pub async fn stream_listing(&self, object: ObjectKey) -> Result<ListingStream, Error> {
        ListingStream::open(self, object, RUN_ENTRY_COUNT).await
    }

    /// Like [`Self::stream_listing`]. After each page, `admit_total` gets an estimate of the stream's
    /// peak memory in bytes, and its error ends the call.
    pub async fn stream_metered_listing<E: From<Error>>(
        &self,
        object: ObjectKey,
        admit_total: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<ListingStream, E> {
        ListingStream::open_metered(self, object, RUN_ENTRY_COUNT, admit_total).await
    }
}
