//! Scrubs what a start needs besides the shards: the WAL, the manifest, the keys and `node.toml`.

use std::sync::{Arc, mpsc};
use std::{io, thread};

use freshledger_protocol::PublicKey;
use freshledger_storage::StorageError;
use freshledger_storage::wal::{SEGMENT_BYTES, WalSegment};
use freshledger_transport::{FileError, PrivateKey, TextFile};

use crate::NodeConfig;
use crate::context::NodeContext;
use crate::shards::{Cancelled, ScrubTarget};
use crate::wal_writer::WalCommand;

pub(crate) struct NodeScrub {
    pub(crate) config: NodeConfig,
    pub(crate) context: Arc<NodeContext>,
    pub(crate) wal: mpsc::Sender<WalCommand>,
    /// Of the signing key with which the process started.
    pub(crate) public_key: Option<PublicKey>,
    /// Loads the TLS identity as a start does.
    pub(crate) check_tls_identity: fn(&NodeConfig) -> Result<(), FileError>,
}

impl NodeScrub {
    pub(crate) fn spawn(self) -> io::Result<()> {
        thread::Builder::new().name("node-scrub".into()).spawn(move || self.run_passes()).map(drop)
    }

    /// The operator's files are never rewritten: deleting the keys is how a node is retired.
    fn run_passes(&self) -> Result<(), Cancelled> {
        let mut was_wal_damaged = false;
        self.context.shards.run_file_scrub(vec![
            ScrubTarget::new("manifest_file", || {
                self.context.manifests.scrub_file().map(u64::from)
            }),
            ScrubTarget::new("the list of learners", || {
                self.context.learners.scrub_file().map(u64::from)
            }),
            ScrubTarget::new("signing_key_file", || self.check_signing_key().map(|()| 0)),
            ScrubTarget::new("tls_identity_file", || {
                (self.check_tls_identity)(&self.config).map(|()| 0)
            }),
            ScrubTarget::new("the configuration", || {
                self.config.source_file.as_deref().map(NodeConfig::load).transpose().map(|_| 0)
            }),
            ScrubTarget::new("the WAL", || self.scrub_wal(&mut was_wal_damaged)),
        ])
    }

    fn check_signing_key(&self) -> Result<(), FileError> {
        let Some(path) = &self.config.signing_key_file else { return Ok(()) };
        if Some(PrivateKey::load(path)?.to_public_key()) != self.public_key {
            return Err(FileError::new(path, "the key differs from the one that the node uses"));
        }
        Ok(())
    }

    /// A damaged segment is not rewritten. Checkpoints make its records obsolete, and the next
    /// truncation removes it. `was_damaged` lets a later call count that repair.
    fn scrub_wal(&self, was_damaged: &mut bool) -> Result<u64, StorageError> {
        let shards = &self.context.shards;
        for segment in self.list_wal_segments() {
            // A read that overlaps appends can see a frame without its predecessor.
            if let Err(error) = segment.verify_records().or_else(|_| segment.verify_records())
                && self.list_wal_segments().iter().any(|listed| listed.number == segment.number)
            {
                *was_damaged = true;
                drop(self.wal.send(WalCommand::CloseSegment { number: segment.number }));
                shards.request_wal_truncation();
                return Err(error);
            }
            // After a cancellation the caller stops.
            let _ = shards.throttle_scrub(SEGMENT_BYTES as u64);
        }
        Ok(std::mem::take(was_damaged).into())
    }

    /// Returns no segment if the WAL thread has failed, which stops the node.
    fn list_wal_segments(&self) -> Vec<WalSegment> {
        let (reply, segments) = mpsc::channel();
        drop(self.wal.send(WalCommand::ListSegments(reply)));
        segments.recv().unwrap_or_default()
    }
}
