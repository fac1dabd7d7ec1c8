//! A node's shards without Raft: the test supplies the committed entries.

use std::path::PathBuf;
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use freshledger_merkle::log::{LeafReader, MemoryLog};
use freshledger_protocol::*;
use freshledger_replica::{CommittedEntry, EntryData, RaftIndex, RaftPosition, ShardVersion};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::host_share::HostShare;
use crate::shards::*;

pub(super) const SHARD: ShardId = ShardId(0);
pub(super) const WRITES_PER_ENTRY: u64 = 100;
const WINDOW: u64 = 1000;
const TIMEOUT: Duration = Duration::from_secs(120);

/// What happens to the responses on each connection to one peer.
#[derive(Clone, Copy)]
pub(super) enum Link {
    Intact,
    CloseAfter { byte_count: usize },
    FlipBit { offset: usize },
}

/// The peers, indexed by node id, those of them that belong to the source of a move, and those that
/// are followers.
#[derive(Default)]
struct Peers(Mutex<Vec<(Weak<Shards>, Link)>>, Mutex<Vec<NodeId>>, Mutex<Vec<Follower>>);

impl PeerConnector for Peers {
    fn list_peers(&self) -> Vec<NodeId> {
        (0..self.0.lock().len() as u32)
            .map(NodeId)
            .filter(|id| !self.1.lock().contains(id))
            .filter(|id| self.2.lock().iter().all(|follower| follower.host != *id))
            .collect()
    }

    fn list_followers(&self) -> Vec<Follower> {
        self.2.lock().clone()
    }

    fn list_move_sources(&self, _shard: ShardId) -> Vec<NodeId> {
        self.1.lock().clone()
    }

    fn connect_follower(&self, host: NodeId) -> ConnectFuture {
        self.connect(host)
    }

    fn connect(&self, peer: NodeId) -> ConnectFuture {
        let (shards, link) = self.0.lock()[peer.0 as usize].clone();
        let is_move_source = self.1.lock().contains(&peer);
        let recipient = if is_move_source { Recipient::Learner } else { Recipient::Member };
        let [
            (request_sender, request_receiver),
            (response_sender, proxy_input),
            (proxy_output, response_receiver),
        ] = [(); 3].map(|()| tokio::io::duplex(64 << 10));
        // The last reference to `Shards` must not be dropped inside a runtime.
        std::thread::spawn(move || {
            if let Some(shards) = shards.upgrade() {
                shards
                    .serve_transfer(tokio::io::join(request_receiver, response_sender), recipient);
            }
        });
        tokio::spawn(forward_responses(proxy_input, proxy_output, link));
        Box::pin(async { Ok(Box::new(tokio::io::join(response_receiver, request_sender)) as _) })
    }
}

async fn forward_responses(
    mut input: impl TransferStream,
    mut output: impl TransferStream,
    link: Link,
) -> std::io::Result<()> {
    let (mut buffer, mut start) = (vec![0; 64 << 10], 0);
    while let length @ 1.. = input.read(&mut buffer).await? {
        match link {
            Link::CloseAfter { byte_count } if start + length > byte_count => break,
            Link::FlipBit { offset } if (start..start + length).contains(&offset) => {
                buffer[offset - start] ^= 1
            }
            _ => {}
        }
        output.write_all(&buffer[..length]).await?;
        start += length;
    }
    Ok(())
}

/// A data directory and the configuration with which it is opened.
pub(super) struct Disk {
    pub(super) manifest: Manifest,
    pub(super) settings: StorageSettings,
    directory: tempfile::TempDir,
}

impl Disk {
    pub(super) fn new() -> Self {
        let manifest = Manifest::new(ClusterId([1; 32]), 1, WINDOW, Vec::new());
        let settings = StorageSettings {
            checkpoint_interval_seconds: 3600.try_into().unwrap(),
            apply_thread_count: Some(4.try_into().unwrap()),
            ..StorageSettings::default()
        };
        Self { manifest, settings, directory: tempfile::tempdir().unwrap() }
    }

    pub(super) fn build_config(&self) -> ShardsConfig<'_> {
        ShardsConfig {
            host_share: HostShare::from_addresses(NodeId(1), &[]),
            is_unverified: false,
            data_directory: self.directory.path(),
            root_key: PublicKey([0; 32]),
            manifest: &self.manifest,
            shards: self.manifest.shards(),
            settings: &self.settings,
        }
    }

    pub(super) fn open_node(&self) -> Result<TestNode, ShardError> {
        let config = self.build_config();
        let (peers, (sender, events)) = (Arc::new(Peers::default()), mpsc::channel());
        let (shards, versions) =
            Shards::open(config, peers.clone(), move |event| drop(sender.send(event)))?;
        Ok(TestNode { shards: Arc::new(shards), version: versions[0].clone(), events, peers })
    }

    /// Opens the node, and applies and checkpoints the entries up to `index`.
    pub(super) fn start_node(&self, index: u64) -> TestNode {
        let mut node = self.open_node().unwrap();
        if index > node.version.position.index.0 {
            node.apply_until(index);
            node.shards.request_checkpoints();
            assert!(
                matches!(node.receive_event(), ShardEvent::CheckpointSaved(SHARD, position, _) if position.index == RaftIndex(index))
            );
        }
        node
    }

    /// Makes the cache too small for a warm-up, so that a restarted node has no resident page.
    pub(super) fn prevent_warmup(&mut self) {
        self.settings.cache_mib = std::num::NonZero::new(1);
    }

    pub(super) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("shards/00").join(name)
    }

    /// Flips a bit in the last byte of the file `name`, and in every 1,000th byte before it, except
    /// for the first 4 KiB.
    pub(super) fn corrupt_file(&self, name: &str) {
        let path = self.get_path(name);
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[4096..].iter_mut().rev().step_by(1000).for_each(|byte| *byte ^= 1);
        std::io::Write::write_all(
            &mut std::fs::File::options().write(true).open(path).unwrap(),
            &bytes,
        )
        .unwrap();
    }
}

pub(super) struct TestNode {
    pub(super) shards: Arc<Shards>,
    /// The last reported version of [`SHARD`].
    pub(super) version: Arc<ShardVersion>,
    events: mpsc::Receiver<ShardEvent>,
    peers: Arc<Peers>,
}

impl TestNode {
    pub(super) fn add_peer(&self, peer: &Self, link: Link) {
        self.peers.0.lock().push((Arc::downgrade(&peer.shards), link));
    }

    /// Adds a follower. Without `peer`, it never answers.
    pub(super) fn add_follower(&self, peer: Option<&Self>, was_member: bool) {
        let mut peers = self.peers.0.lock();
        self.peers.2.lock().push(Follower { host: NodeId(peers.len() as u32), was_member });
        peers.push((peer.map(|it| Arc::downgrade(&it.shards)).unwrap_or_default(), Link::Intact));
    }

    pub(super) fn set_move_sources(&self, sources: &[u32]) {
        *self.peers.1.lock() = sources.iter().copied().map(NodeId).collect();
    }

    pub(super) fn receive_event(&self) -> ShardEvent {
        self.events.recv_timeout(TIMEOUT).unwrap()
    }

    pub(super) fn apply_until(&mut self, index: u64) {
        self.shards
            .apply(SHARD, (self.version.position.index.0 + 1..=index).map(make_entry).collect());
        while self.version.position.index < RaftIndex(index) {
            let ShardEvent::Applied(mut entries) = self.receive_event() else {
                panic!("expected Applied")
            };
            self.version = entries.pop().unwrap().version;
        }
        assert_eq!(self.version.head.size, index * WRITES_PER_ENTRY);
    }

    /// Applies the next entry with another timestamp, which forks the node's history.
    pub(super) fn apply_forked_entry(&mut self) {
        let entry = make_entry(self.version.position.index.0 + 1);
        let mut data: EntryData = decode(&entry.data).unwrap();
        data.timestamp_ms += 1;
        self.shards.apply(SHARD, vec![CommittedEntry { data: encode(&data).into(), ..entry }]);
        let ShardEvent::Applied(mut entries) = self.receive_event() else {
            panic!("expected Applied")
        };
        self.version = entries.pop().unwrap().version;
    }

    /// Returns whether a snapshot was installed.
    pub(super) fn fetch_snapshot(&mut self, index_min: RaftIndex) -> bool {
        self.shards.fetch_snapshot(SHARD, NodeId(0), index_min);
        match self.receive_event() {
            ShardEvent::SnapshotInstalled(version) => self.version = version,
            ShardEvent::SnapshotFailed(SHARD) => return false,
            event => panic!("unexpected {event:?}"),
        }
        true
    }

    /// Returns whether all leaves are readable and have the head's root.
    pub(super) fn is_log_complete(&self) -> bool {
        let leaves = self.shards.find_log(SHARD).unwrap().blocking_reader().read_leaves(
            0,
            self.version.head.size,
            usize::MAX,
        );
        leaves.is_ok_and(|leaves| MemoryLog::from_iter(leaves).root() == self.version.head.log_root)
    }
}

/// Returns the entry at `index`: grants on new documents.
pub(super) fn make_entry(index: u64) -> CommittedEntry {
    let base_size = (index - 1) * WRITES_PER_ENTRY;
    let make_command = |number: u64| {
        let body = WriteBody::Document {
            document: Identifier::parse("document", format!("document-{number}")).unwrap(),
            changes: vec![DocumentChange::Grant(Principal::Anyone, Role::Viewer)],
        };
        let write = Write {
            request_id: RequestId(u128::from(number).to_le_bytes()),
            base_size,
            if_version: None,
            body,
            actor: None,
        };
        encode(&Command::Write(CredentialId(1), write))
    };
    let data = EntryData {
        timestamp_ms: index,
        commands: (base_size..base_size + WRITES_PER_ENTRY).map(make_command).collect(),
    };
    CommittedEntry {
        position: RaftPosition { term: 1, index: RaftIndex(index) },
        data: encode(&data).into(),
    }
}

#[track_caller]
pub(super) fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
