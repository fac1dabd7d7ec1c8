//! One-line text files, `LABEL v1 HEX`, and atomic file replacement.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{
    Enrollment, Identity, PublicKey, Signed, SignedCredential, SignedManifest, SigningKey, decode,
    encode,
};
use freshledger_wire::SignedLearnerList;

const FORMAT_VERSION: &str = "v1";

/// A file that cannot be read, written or parsed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{path:?}: {reason}")]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// The cause. It never quotes the file's contents, which may be secret.
    pub reason: String,
}

impl FileError {
    /// Creates an error for `path`.
    pub fn new(path: &Path, reason: impl ToString) -> Self {
        Self { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// Who may read a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileAccess {
    /// Mode 0600.
    Private,
    /// Mode 0644, less the umask.
    Public,
    /// Mode 0644, whatever the umask.
    WorldReadable,
}

/// Reads the UTF-8 file at `path`.
pub fn read_text_file(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(|error| FileError::new(path, error))
}

/// Durably replaces the file at `path`. A reader or a crash sees the old or the new `contents`.
pub fn write_file_atomically(
    path: &Path,
    contents: &[u8],
    access: FileAccess,
) -> Result<(), FileError> {
    let replace_file = || -> io::Result<()> {
        let path = resolve_regular_file(path)?;
        let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        let directory = parent.unwrap_or(Path::new("."));
        let mode = if access == FileAccess::Private { 0o600 } else { 0o644 };
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(directory)?;
        if access == FileAccess::WorldReadable {
            // The umask applies to the mode of `open`, but not to that of `fchmod`.
            file.as_file().set_permissions(Permissions::from_mode(mode))?;
        }
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    replace_file().map_err(|error| FileError::new(path, error))
}

/// Returns the file that `path` names, which need not exist yet, even behind a symbolic link.
///
/// A rename onto `path` itself would replace that link, or a device such as `/dev/null`.
pub fn resolve_regular_file(path: &Path) -> io::Result<PathBuf> {
    match fs::metadata(path) {
        Ok(metadata) if metadata.is_file() => path.canonicalize(),
        Ok(_) => Err(io::Error::other("expected a regular file or a new path")),
        // A cycle of links gives another error, so the recursion ends.
        Err(error) if error.kind() == io::ErrorKind::NotFound && path.is_symlink() => {
            resolve_regular_file(&path.with_file_name(path.read_link()?))
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(path.to_owned()),
        Err(error) => Err(error),
    }
}

/// A value that is stored as one line of text: its label, a format version, and its encoding in hex.
pub trait TextFile: BorshSerialize + BorshDeserialize {
    /// The first word of the line.
    const LABEL: &str;
    /// Who may read the file.
    const ACCESS: FileAccess;

    /// Returns the line, without a line break.
    fn to_text(&self) -> String {
        format!("{} {FORMAT_VERSION} {}", Self::LABEL, hex::encode(encode(self)))
    }

    /// Parses the output of [`Self::to_text`]. An error never quotes `text`.
    fn from_text(text: &str) -> Result<Self, String> {
        let label = Self::LABEL;
        match text.split_whitespace().collect::<Vec<_>>()[..] {
            [first, FORMAT_VERSION, digits] if first == label => hex::decode(digits)
                .ok()
                .and_then(|bytes| decode(&bytes).ok())
                .ok_or_else(|| format!("the {label} value is truncated or corrupt")),
            _ => Err(format!("expected one line of the form `{label} {FORMAT_VERSION} HEX`")),
        }
    }

    /// If `text` has this type's label and a later format version, returns it with this program's.
    fn relabel_newer_format(text: &str) -> Option<String> {
        let parse_version = |word: &str| word.strip_prefix('v')?.parse::<u32>().ok();
        let mut words = text.split_whitespace();
        let is_newer = words.next() == Some(Self::LABEL)
            && words.next().and_then(parse_version) > parse_version(FORMAT_VERSION);
        is_newer.then(|| {
            Vec::from_iter([Self::LABEL, FORMAT_VERSION].into_iter().chain(words)).join(" ")
        })
    }

    /// Reads the file at `path`.
    fn load(path: &Path) -> Result<Self, FileError> {
        Self::from_text(&read_text_file(path)?).map_err(|reason| FileError::new(path, reason))
    }

    /// Atomically replaces the file at `path`.
    fn save(&self, path: &Path) -> Result<(), FileError> {
        write_file_atomically(path, (self.to_text() + "\n").as_bytes(), Self::ACCESS)
    }
}

impl TextFile for SignedCredential {
    const LABEL: &str = "freshledger-credential";
    const ACCESS: FileAccess = FileAccess::Private;
}

impl TextFile for SignedManifest {
    const LABEL: &str = "freshledger-manifest";
    const ACCESS: FileAccess = FileAccess::Public;
}

/// The name of the root key of the cluster whose backup a rehearsal holds, in the directory of a
/// manifest file. That key signed the earlier part of each log.
pub const ORIGINAL_ROOT_KEY_FILE: &str = "original-root-key";

impl TextFile for freshledger_protocol::PublicKey {
    const LABEL: &str = "freshledger-public-key";
    const ACCESS: FileAccess = FileAccess::Public;
}

/// The name of the list of learners, in the directory of a manifest file.
pub const LEARNERS_FILE: &str = "learners";

impl TextFile for SignedLearnerList {
    const LABEL: &str = "freshledger-learners";
    const ACCESS: FileAccess = FileAccess::Public;
}

/// The name of a host's enrollment, in the directory of its manifest file.
pub const ENROLLMENT_FILE: &str = "enrollment";
/// The name of the directory beside that, which has a subdirectory for each id of an identity.
pub const IDENTITIES_DIRECTORY: &str = "identities";
/// The name of the signed identity in such a subdirectory.
pub const IDENTITY_FILE: &str = "identity";
/// The name of an identity's signing key.
pub const SIGNING_KEY_FILE: &str = "signing.key";
/// The name of an identity's TLS key and certificate.
pub const TLS_IDENTITY_FILE: &str = "tls.pem";

impl TextFile for Signed<Enrollment> {
    const LABEL: &str = "freshledger-enrollment";
    const ACCESS: FileAccess = FileAccess::Public;
}

impl TextFile for Signed<Identity> {
    const LABEL: &str = "freshledger-identity";
    const ACCESS: FileAccess = FileAccess::Public;
}

impl TextFile for PrivateKey {
    const LABEL: &str = "freshledger-private-key";
    const ACCESS: FileAccess = FileAccess::Private;
}

/// The storable seed of an Ed25519 key: the cluster's root key, or a node's signing key.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct PrivateKey {
    pub(crate) seed: [u8; 32],
}

impl PrivateKey {
    /// Creates a key from the operating system's random generator.
    pub fn generate() -> Self {
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).expect("the operating system provides randomness");
        Self { seed }
    }

    /// Returns the key in the form that signs.
    pub fn to_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.seed)
    }

    /// Returns the matching public key.
    pub fn to_public_key(&self) -> PublicKey {
        self.to_signing_key().public_key()
    }
}

impl std::fmt::Debug for PrivateKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "PrivateKey(public: {})", hex::encode(self.to_public_key().0))
    }
}
