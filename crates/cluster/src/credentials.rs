//! Issuing credentials, and the client configurations that use them.

use std::fs;
use std::path::{Path, PathBuf};

use freshledger_client::{ClientConfig, HOSTS_FILE, TrustedManifest};
use freshledger_protocol::{
    Credential, CredentialId, CredentialRole, InputError, SignedCredential,
};
use freshledger_transport::{
    FileAccess, LEARNERS_FILE, ORIGINAL_ROOT_KEY_FILE, PrivateKey, TextFile, read_text_file,
    write_file_atomically,
};

use crate::directory::{CLIENT_CONFIG_FILE, CLIENTS_DIRECTORY, CredentialRecord, MANIFEST_FILE};
use crate::error::WithPath;
use crate::files::{
    create_private_directory, is_present, read_toml, sync_parent_directory, write_toml,
};
use crate::{ClusterDirectory, ClusterError};

const CREDENTIAL_FILE: &str = "credential";
const HEAD_FILE: &str = "heads";
/// Holds an empty file for each revoked id, so that a revocation needs no lock.
const REVOCATIONS_DIRECTORY: &str = "revoked-credentials";
const NAME_BYTES_MAX: usize = 64;

impl ClusterDirectory {
    /// Lists the credentials that were issued in this directory, revoked ones included.
    pub fn list_credentials(&self) -> Result<Vec<CredentialRecord>, ClusterError> {
        Ok(self.load_record()?.credentials)
    }

    /// Returns the path of the configuration in the self-contained directory of credential `name`.
    pub fn credential_config_path(&self, name: &str) -> PathBuf {
        self.credential_directory(name).join(CLIENT_CONFIG_FILE)
    }

    fn credential_directory(&self, name: &str) -> PathBuf {
        self.path.join(CLIENTS_DIRECTORY).join(name)
    }

    /// Issues a credential. It is valid at once, since nodes check only the root key's signature.
    pub fn issue_credential(
        &self,
        name: &str,
        role: CredentialRole,
    ) -> Result<CredentialRecord, ClusterError> {
        validate_name(name)?;
        let root = self.load_root_private_key()?;
        let _lock = self.lock_subdirectory(CLIENTS_DIRECTORY)?;
        let mut cluster = self.load_record()?;
        if cluster.credentials.iter().any(|record| record.name == name)
            || self.credential_directory(name).exists()
        {
            return Err(InputError::new("name", format!("{name:?} is already issued")).into());
        }
        // A counter would repeat ids after this directory is restored from a backup.
        let id = std::iter::repeat_with(|| CredentialId(rand::random()))
            .filter(|id| *id != CredentialId::RECOVERY)
            .find(|id| cluster.credentials.iter().all(|record| record.id != *id))
            .expect("the iterator is infinite");
        let record = CredentialRecord { id, name: name.to_owned(), role };
        // Recorded first, so that no usable credential is ever missing from the list.
        cluster.credentials.push(record.clone());
        self.save_record(&cluster)?;
        self.write_client_files(&record, &root)?;
        Ok(record)
    }

    /// Makes `client.toml`, `reader.toml` or `admin.toml` use `record`, according to its role.
    /// The configuration keeps its trusted heads.
    pub fn set_default_credential(&self, record: &CredentialRecord) -> Result<(), ClusterError> {
        let path = match record.role {
            CredentialRole::Checker => {
                return Err(InputError::new("role", "checker has no default configuration").into());
            }
            CredentialRole::Reader => self.reader_config_path(),
            CredentialRole::Writer => self.client_config_path(),
            CredentialRole::Admin => self.admin_config_path(),
        };
        let mut config = self.build_client_config(&Path::new(CLIENTS_DIRECTORY).join(&record.name));
        if path.exists() {
            config = ClientConfig { credential_file: config.credential_file, ..read_toml(&path)? };
        }
        write_toml(&path, &config)
    }

    /// Durably records that `credential` is to be revoked, so that a restore of an earlier backup
    /// revokes it again.
    pub fn record_revocation(&self, credential: CredentialId) -> Result<(), ClusterError> {
        let directory = self.path.join(REVOCATIONS_DIRECTORY);
        create_private_directory(&directory)?;
        sync_parent_directory(&directory)?;
        Ok(write_file_atomically(
            &directory.join(credential.0.to_string()),
            &[],
            FileAccess::Private,
        )?)
    }

    /// Lists the credentials of [`Self::record_revocation`].
    pub fn list_revocations(&self) -> Result<Vec<CredentialId>, ClusterError> {
        let (directory, mut credentials) = (self.path.join(REVOCATIONS_DIRECTORY), Vec::new());
        if is_present(&directory)? {
            for entry in fs::read_dir(&directory).with_path(&directory)? {
                // Any other name is that of a temporary file.
                let name = entry.with_path(&directory)?.file_name();
                credentials.extend(name.to_string_lossy().parse().map(CredentialId));
            }
        }
        Ok(credentials)
    }

    /// Reads the credential of `admin.toml`.
    pub fn load_admin_credential(&self) -> Result<SignedCredential, ClusterError> {
        Ok(SignedCredential::load(&ClientConfig::load(self.admin_config_path())?.credential_file)?)
    }

    pub(crate) fn write_client_files(
        &self,
        CredentialRecord { id, name, role }: &CredentialRecord,
        root: &PrivateKey,
    ) -> Result<(), ClusterError> {
        let directory = self.credential_directory(name);
        create_private_directory(&directory)?;
        sync_parent_directory(&directory)?;
        SignedCredential::new(Credential { id: *id, role: *role }, &root.to_signing_key())
            .save(&directory.join(CREDENTIAL_FILE))?;
        self.load_manifest()?.signed().save(&directory.join(MANIFEST_FILE))?;
        self.copy_host_lists(&directory)?;
        write_toml(&self.credential_config_path(name), &self.build_client_config(Path::new("")))
    }

    /// Gives the clients whose directories are here `manifest` and the lists of hosts.
    pub(crate) fn update_clients(&self, manifest: &TrustedManifest) -> Result<(), ClusterError> {
        for directory in self.list_client_directories()? {
            manifest.signed().save(&directory.join(MANIFEST_FILE))?;
            self.copy_host_lists(&directory)?;
        }
        Ok(())
    }

    /// Copies the lists of hosts and the original root key, if this directory has them, into `directory`.
    pub(crate) fn copy_host_lists(&self, directory: &Path) -> Result<(), ClusterError> {
        for name in [HOSTS_FILE, LEARNERS_FILE, ORIGINAL_ROOT_KEY_FILE] {
            if is_present(&self.path.join(name))? {
                let text = read_text_file(&self.path.join(name))?;
                write_file_atomically(&directory.join(name), text.as_bytes(), FileAccess::Public)?;
            }
        }
        Ok(())
    }

    /// Lists the directories of the clients whose manifest is still here.
    pub(crate) fn list_client_directories(&self) -> Result<Vec<PathBuf>, ClusterError> {
        let records = self.list_credentials()?.into_iter();
        let directories = records.map(|record| self.credential_directory(&record.name));
        Ok(directories.filter(|directory| directory.join(MANIFEST_FILE).exists()).collect())
    }

    fn build_client_config(&self, relative_directory: &Path) -> ClientConfig {
        ClientConfig {
            root_key: self.root_key,
            credential_file: relative_directory.join(CREDENTIAL_FILE),
            manifest_file: relative_directory.join(MANIFEST_FILE),
            head_file: relative_directory.join(HEAD_FILE),
            seeds: Vec::new(),
        }
    }
}

/// A name becomes a directory name, and must not be mistaken for a numeric id.
fn validate_name(name: &str) -> Result<(), InputError> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if name.starts_with(|first: char| first.is_ascii_alphabetic()) && name.bytes().all(is_name_byte)
    {
        return InputError::check_limit("name", name.len(), "bytes", NAME_BYTES_MAX);
    }
    let reason = format!("{name:?} is not a letter followed by letters, digits, '-', '_' or '.'");
    Err(InputError::new("name", reason))
}
