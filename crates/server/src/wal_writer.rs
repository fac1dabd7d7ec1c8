//! The thread that group-commits the WAL and keeps the runtime mark.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use freshledger_replica::Mark;
use freshledger_storage::StorageError;
use freshledger_storage::mark::{self, MarkFile};
use freshledger_storage::wal::{SEGMENT_BYTES, Wal, WalSegment};

use crate::context::NodeContext;
use crate::events::{CoreHandle, Event};
use crate::marker_file::MarkerFile;

/// Each time the WAL grows by this much beyond the last truncation, checkpoints are requested.
/// The regular checkpoint cycle is half as long, so this only happens when it falls behind.
const CHECKPOINT_TRIGGER_BYTES: usize = 512 << 20;
const MARK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum WalCommand {
    Append { sequence: u64, record: Vec<u8>, mark: Mark },
    Truncate { sequence: u64 },
    ListSegments(mpsc::Sender<Vec<WalSegment>>),
    CloseSegment { number: u64 },
}

pub(crate) struct WalWriter {
    pub(crate) wal: Wal,
    pub(crate) mark_file: MarkFile,
    /// Present until a shard has completed log recovery in this process.
    pub(crate) start_file: Option<MarkerFile>,
    pub(crate) core: CoreHandle,
    pub(crate) context: Arc<NodeContext>,
}

impl WalWriter {
    /// Starts the thread. The core bounds the queue: it stops accepting entries while too many
    /// bytes are unsynced.
    pub(crate) fn spawn(mut self) -> io::Result<mpsc::Sender<WalCommand>> {
        let (sender, commands) = mpsc::channel();
        self.context.metrics.runtime_mark_missing.set((!self.mark_file.is_enabled()).into());
        thread::Builder::new().name("wal".into()).spawn(move || {
            if let Err(error) = self.run_commands(&commands) {
                self.core.send(Event::Failed(error.into()));
            }
        })?;
        Ok(sender)
    }

    fn run_commands(&mut self, commands: &mpsc::Receiver<WalCommand>) -> Result<(), StorageError> {
        let mut checked_at = Instant::now();
        loop {
            match commands.recv_timeout(MARK_CHECK_INTERVAL.saturating_sub(checked_at.elapsed())) {
                Ok(first) => self.commit_group(iter::once(first).chain(commands.try_iter()))?,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            if checked_at.elapsed() >= MARK_CHECK_INTERVAL {
                self.repair_mark();
                checked_at = Instant::now();
            }
        }
    }

    /// A failure does not stop the node: without a mark, its next start recovers from its peers.
    fn repair_mark(&mut self) {
        let result = self.mark_file.repair_file();
        let is_missing = !matches!(result, Ok(true));
        let was_missing = self.context.metrics.runtime_mark_missing.set(is_missing.into()) == 1;
        if is_missing && !was_missing {
            let error = result.err().map(|error| error.to_string());
            tracing::error!(error, "runtime_directory can no longer hold the runtime mark");
        }
    }

    fn commit_group(
        &mut self,
        commands: impl Iterator<Item = WalCommand>,
    ) -> Result<(), StorageError> {
        let mut newest_mark = None;
        let (mut first_needed_sequence, mut byte_count) = (0, 0);
        for command in commands {
            match command {
                WalCommand::Append { sequence, record, mark } => {
                    assert_eq!(
                        self.wal.append(&record),
                        sequence,
                        "WAL sequence diverged from the core"
                    );
                    newest_mark = Some(mark);
                    byte_count += record.len() as u64;
                }
                WalCommand::Truncate { sequence } => first_needed_sequence = sequence,
                WalCommand::ListSegments(reply) => drop(reply.send(self.wal.list_segments())),
                WalCommand::CloseSegment { number } => self.wal.close_segment(number),
            }
        }
        let previous_bytes = self.count_bytes();
        if let Some(Mark { incarnation, recovered_shards }) = newest_mark {
            self.context.shards.wait_for_wal_space(byte_count);
            let start = Instant::now();
            let wal_position = self.wal.sync()?;
            self.context.metrics.wal_fsync_seconds.observe(start.elapsed().as_secs_f64());
            // The mark precedes the event, because the event releases dependent messages.
            self.mark_file.write(&mark::Mark {
                incarnation,
                recovered_shard_mask: recovered_shards.0,
                wal_position,
            })?;
            // A node that was started before its formatted data arrived has acknowledged nothing.
            if let Some(start_file) = self.start_file.take_if(|_| !recovered_shards.is_empty()) {
                start_file.write_copies();
            }
            self.core.send(Event::WalSynced(wal_position.sequence));
        }
        if self.count_bytes() / CHECKPOINT_TRIGGER_BYTES > previous_bytes / CHECKPOINT_TRIGGER_BYTES
        {
            self.core.send(Event::WalLarge);
        }
        self.wal.remove_segments_below(first_needed_sequence);
        self.context.metrics.wal_bytes.set(self.count_bytes() as i64);
        self.context
            .shards
            .set_retained_wal_bytes(self.count_bytes().saturating_sub(SEGMENT_BYTES) as u64);
        Ok(())
    }

    fn count_bytes(&self) -> usize {
        self.wal.segment_count() * SEGMENT_BYTES
    }
}
