//! The durable record of where the log stood when an import first began.
//!
//! A run continues an earlier import if it has the same rows or the same path, so neither renaming
//! nor editing a file resets the start. A start only ever moves backwards.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use freshledger_client::{ClientConfig, SavedHeads};
use freshledger_protocol::{Hash, PublicKey, RequestId};
use freshledger_transport::{FileAccess, FileError, write_file_atomically};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::ImportError;

const FORMAT_VERSION: u32 = 1;
const TAG_BYTES: usize = 8;

/// The first bytes of the request id of every write that one version of a file causes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tag(#[serde(with = "hex")] [u8; TAG_BYTES]);

impl Tag {
    pub(crate) fn from_prefix(bytes: &[u8]) -> Self {
        Self(*bytes.first_chunk().expect("digests and request ids are longer than a tag"))
    }

    pub(crate) fn generate_request_id(self) -> RequestId {
        let mut id = RequestId(rand::random());
        id.0[..TAG_BYTES].copy_from_slice(&self.0);
        id
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Start {
    /// A shard without a head starts at size 0.
    pub(crate) heads: SavedHeads,
    /// The tags of the file's earlier versions, then its own. Only their grants may be replaced.
    pub(crate) tags: Vec<Tag>,
}

#[derive(Serialize, Deserialize)]
struct StartFile {
    format_version: u32,
    tags: Vec<Tag>,
    cursor: serde_json::Value,
}

/// The `imports` directory beside a client's head file.
#[derive(Debug)]
pub struct StartStore {
    directory: PathBuf,
    root_key: PublicKey,
}

impl StartStore {
    /// Returns the store of the client that `config` describes.
    pub fn new(config: &ClientConfig) -> Self {
        Self { directory: config.head_file.with_file_name("imports"), root_key: config.root_key }
    }

    /// Records that an import of `input` began no later than `heads`, and returns its start.
    pub(crate) fn record_path(
        &self,
        input: &Path,
        heads: SavedHeads,
    ) -> Result<SavedHeads, ImportError> {
        let Some(record) = self.find_path_record(input) else { return Ok(heads) };
        let _lock = self.acquire_lock()?;
        let start = self.load_start(&record, heads)?;
        save_start(&record, &start)?;
        Ok(start.heads)
    }

    /// Records that `input` holds the rows with `digest`, and returns their start.
    pub(crate) fn record_content(
        &self,
        input: &Path,
        digest: &Hash,
        heads: SavedHeads,
    ) -> Result<Start, ImportError> {
        let _lock = self.acquire_lock()?;
        let (tag, content_record) =
            (Tag::from_prefix(digest), self.build_record_path("rows", digest));
        let mut start = self.load_start(&content_record, heads)?;
        if let Some(path_record) = self.find_path_record(input) {
            let mut path_start = self.load_start(&path_record, start.heads.clone())?;
            path_start.tags.retain(|earlier| *earlier != tag);
            path_start.tags.push(tag);
            save_start(&path_record, &path_start)?;
            // Known rows keep their tags, so repeating an old version cannot undo a newer one.
            if start.tags.is_empty() {
                start = path_start;
            }
        } else if start.tags.is_empty() {
            start.tags.push(tag);
        }
        save_start(&content_record, &start)?;
        Ok(start)
    }

    pub(crate) fn remove_records(&self, input: &Path, digest: &Hash) -> Result<(), ImportError> {
        let _lock = self.acquire_lock()?;
        let records = self
            .find_path_record(input)
            .into_iter()
            .chain([self.build_record_path("rows", digest)]);
        for record in records.filter(|record| record.exists()) {
            fs::remove_file(&record).map_err(|error| FileError::new(&record, error))?;
        }
        Ok(())
    }

    /// Returns `None` for a pipe, whose path says nothing about its contents.
    fn find_path_record(&self, input: &Path) -> Option<PathBuf> {
        let input = input.canonicalize().ok().filter(|input| input.is_file())?;
        Some(self.build_record_path("path", input.as_os_str().as_bytes()))
    }

    fn build_record_path(&self, kind: &str, identity: &[u8]) -> PathBuf {
        let digest = Sha256::new_with_prefix(self.root_key.0).chain_update(identity).finalize();
        self.directory.join(format!("{kind}-{}.json", hex::encode(&digest[..16])))
    }

    fn acquire_lock(&self) -> Result<File, FileError> {
        fs::create_dir_all(&self.directory)
            .and_then(|()| File::open(self.directory.join(".."))?.sync_all())
            .and_then(|()| File::open(&self.directory))
            .and_then(|directory| directory.lock().map(|()| directory))
            .map_err(|error| FileError::new(&self.directory, error))
    }

    /// Reads `record` if it exists, with each head replaced by the one in `heads` if that is older.
    fn load_start(&self, record: &Path, heads: SavedHeads) -> Result<Start, FileError> {
        let text = match fs::read_to_string(record) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok(Start { heads, tags: Vec::new() });
            }
            result => result.map_err(|error| FileError::new(record, error))?,
        };
        let StartFile { format_version, tags, cursor } =
            serde_json::from_str(&text).map_err(|error| FileError::new(record, error))?;
        if format_version != FORMAT_VERSION {
            let reason = format!("format_version is {format_version}; expected {FORMAT_VERSION}");
            return Err(FileError::new(record, reason));
        }
        let stored = SavedHeads::from_json(&cursor.to_string(), &self.root_key)
            .map_err(|error| FileError::new(record, error))?;
        let older_heads = heads.heads().iter().filter_map(|head| {
            Some(std::cmp::min_by_key(stored.get_head(head.shard)?, head, |head| head.size).clone())
        });
        let manifest = std::cmp::max_by_key(stored.manifest(), heads.manifest(), |it| it.version);
        Ok(Start { heads: SavedHeads::new(manifest.clone(), older_heads), tags })
    }
}

fn save_start(record: &Path, Start { heads, tags }: &Start) -> Result<(), FileError> {
    let cursor = serde_json::from_str(&heads.to_json()).expect("a cursor is JSON");
    let file = StartFile { format_version: FORMAT_VERSION, tags: tags.clone(), cursor };
    let text = serde_json::to_vec(&file).expect("every key is a string");
    write_file_atomically(record, &text, FileAccess::Private)
}
