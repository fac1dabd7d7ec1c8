//! Writes a history file, and owns its clock.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Instant, UNIX_EPOCH};

use anyhow::Context;
use borsh::BorshSerialize;
use freshledger_protocol::Manifest;
use freshledger_wire::NodeStatus;
use parking_lot::Mutex;

use crate::history::{Event, FILE_PREFIX, HistoryHeader, PositionSample};
use crate::namespace::Namespace;

/// Several seconds of full load, so that a slow disk does not delay the clients.
const QUEUED_EVENTS_MAX: usize = 1 << 18;

/// The destination of all events of one recording.
#[derive(Debug)]
pub struct Recorder {
    pub(crate) header: HistoryHeader,
    start: Instant,
    operation_count: AtomicU64,
    client_count: AtomicU32,
    sender: SyncSender<Event>,
    writer: Mutex<Option<JoinHandle<io::Result<()>>>>,
}

impl Recorder {
    /// Starts a recording of the cluster of `manifest` in a file at `path`.
    pub fn create(path: &Path, manifest: &Manifest) -> anyhow::Result<Self> {
        let file = File::create_new(path).with_context(|| format!("cannot create {path:?}"))?;
        let (sender, receiver) = sync_channel(QUEUED_EVENTS_MAX);
        let header = HistoryHeader {
            namespace: Namespace(rand::random()),
            start_unix_ns: UNIX_EPOCH.elapsed()?.as_nanos() as u64,
            shard_count: manifest.shard_count,
            window: manifest.window,
        };
        sender.send(Event::InitialMembers(manifest.members().map(|member| member.id).collect()))?;
        Ok(Self {
            header,
            start: Instant::now(),
            operation_count: AtomicU64::new(0),
            client_count: AtomicU32::new(0),
            sender,
            writer: Mutex::new(Some(thread::spawn(move || write_events(file, header, receiver)))),
        })
    }

    pub(crate) fn read_clock_ns(&self) -> u64 {
        self.start.elapsed().as_nanos() as u64
    }

    /// Returns the id of an operation, which the caller must record.
    pub(super) fn allocate_operation_id(&self) -> u64 {
        self.operation_count.fetch_add(1, Ordering::Relaxed)
    }

    pub(super) fn allocate_client_id(&self) -> u32 {
        self.client_count.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn record_event(&self, event: Event) {
        // The channel closes only after a write error, which `close_file` returns.
        let _ = self.sender.send(event);
    }

    /// Records the commit positions in `status`, which a node has just sent.
    pub(crate) fn record_positions(&self, status: &NodeStatus) {
        let sizes = status.replicas.iter().map(|replica| (replica.shard, replica.size)).collect();
        let sample = PositionSample { node: status.node, time_ns: self.read_clock_ns(), sizes };
        self.record_event(Event::PositionSample(sample));
    }

    /// Completes the file. Every operation must have returned.
    pub fn close_file(&self) -> anyhow::Result<()> {
        self.record_event(Event::End);
        let writer = self.writer.lock().take().context("the history is already closed")?;
        writer.join().expect("the writer does not panic").context("cannot write the history")
    }
}

fn write_events(file: File, header: HistoryHeader, events: Receiver<Event>) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(1 << 20, file);
    (FILE_PREFIX, header).serialize(&mut writer)?;
    for event in events {
        event.serialize(&mut writer)?;
        if matches!(event, Event::End) {
            break;
        }
    }
    writer.flush()
}
