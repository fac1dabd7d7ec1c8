//! `client.toml`, and the options of one client.

use std::path::{Path, PathBuf};
use std::time::Duration;

use freshledger_protocol::{NodeId, PublicKey};
use freshledger_transport::{FileError, LEARNERS_FILE, TextFile, read_text_file};
use freshledger_wire::{LearnerList, NodeLocation, SignedLearnerList};
use serde::{Deserialize, Serialize};

use crate::cluster_copy::require_original_config;
use crate::{HOSTS_FILE, HostList};

/// The contents of `client.toml`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The cluster's root public key, as 64 hex digits.
    pub root_key: PublicKey,
    /// The file that holds the client's credential. The client adopts a new one within a second.
    pub credential_file: PathBuf,
    /// The file that holds a manifest of any age. The client replaces it with newer ones.
    pub manifest_file: PathBuf,
    /// The file that holds the trusted heads. The client creates it.
    pub head_file: PathBuf,
    /// `host:port` names that resolve to current nodes, for when the manifest's members are gone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seeds: Vec<String>,
}

impl ClientConfig {
    /// Reads the optional lists of hosts beside `manifest_file`. Without a usable one, the client
    /// hears of the learners from the voters.
    pub fn load_learners(&self) -> Vec<NodeLocation> {
        self.load_hosts().list_learners(self.load_learner_list().as_ref())
    }

    /// Checks no signature, because the client authenticates each host by TLS.
    pub(crate) fn load_hosts(&self) -> HostList {
        let mut hosts =
            HostList::load(&self.manifest_file.with_file_name(HOSTS_FILE)).unwrap_or_default();
        hosts.retain_cluster(self.root_key.to_cluster_id());
        hosts
    }

    pub(crate) fn load_learner_list(&self) -> Option<LearnerList> {
        let signed = SignedLearnerList::load(&self.manifest_file.with_file_name(LEARNERS_FILE));
        let list = signed.ok().map(SignedLearnerList::into_unverified);
        list.filter(|it| it.cluster_id == self.root_key.to_cluster_id())
    }

    /// Reads the file at `path`. Relative paths in it resolve against its directory.
    ///
    /// It refuses a file in a copy of a local cluster's directory, which would reach the original.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        let mut config =
            Self::parse(&read_text_file(path)?).map_err(|reason| FileError::new(path, reason))?;
        let absolute = std::path::absolute(path).map_err(|error| FileError::new(path, error))?;
        let directory = absolute.parent().expect("a file has a parent directory");
        require_original_config(directory, &config.root_key)
            .map_err(|error| FileError::new(path, error))?;
        for file in [&mut config.credential_file, &mut config.manifest_file, &mut config.head_file]
        {
            *file = directory.join(&*file);
        }
        Ok(config)
    }

    fn parse(text: &str) -> Result<Self, String> {
        let config: Self = toml::from_str(text).map_err(|error| describe_error(text, &error))?;
        let files = [
            ("credential_file", &config.credential_file),
            ("manifest_file", &config.manifest_file),
            ("head_file", &config.head_file),
        ];
        if let Some((field, _)) = files.iter().find(|(_, path)| path.file_name().is_none()) {
            return Err(format!("invalid {field}: expected the path of a file"));
        }
        let is_address = |seed: &str| {
            seed.rsplit_once(':')
                .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
        };
        match config.seeds.iter().find(|seed| !is_address(seed)) {
            Some(seed) => Err(format!("invalid seeds: {seed:?} is not HOST:PORT")),
            None => Ok(config),
        }
    }
}

/// Names the line and its field. The line itself is not quoted: the file may be a secret one.
fn describe_error(text: &str, error: &toml::de::Error) -> String {
    let message = error.message().replace(char::is_control, " ");
    let span = error.span().filter(|span| span.end > 0);
    let Some(prefix) = span.and_then(|span| text.get(..span.start)) else { return message };
    let line_number = prefix.matches('\n').count() + 1;
    match prefix.rsplit('\n').next().and_then(|line| line.split_once('=')) {
        Some((field, _)) => {
            format!("line {line_number}: invalid {}: {message}", field.trim().escape_debug())
        }
        None => format!("line {line_number}: {message}"),
    }
}

/// The behavior of one client.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ClientOptions {
    /// The time limit of each call, with all its retries. The default is 5 seconds.
    pub timeout: Duration,
    /// The only coordinator to use for that node's cell. Other cells are not affected.
    pub coordinator: Option<NodeId>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(5), coordinator: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_text() -> String {
        let files = "credential_file = 'a'\nmanifest_file = '/b'\nhead_file = 'c/d'\n";
        format!("root_key = '{}'\n{files}", "ab".repeat(32))
    }

    #[test]
    fn relative_paths_resolve_against_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("client.toml");
        std::fs::write(&path, build_text()).unwrap();
        let config = ClientConfig::load(&path).unwrap();
        assert_eq!(config.head_file, directory.path().join("c/d"));
        assert_eq!(config.manifest_file, Path::new("/b"));
    }

    #[test]
    fn errors_name_the_field_and_quote_no_secret() {
        let text = build_text();
        for (text, expected) in [
            (text.replace("head_file", "heads"), "unknown field `heads`"),
            (text.replace("head_file = 'c/d'", ""), "missing field `head_file`"),
            (text.replace("'c/d'", "7"), "line 4: invalid head_file"),
            (text.replace("'c/d'", "''"), "invalid head_file: expected the path"),
            (text.replacen("ab", "", 1), "line 1: invalid root_key"),
            (text + "seeds = ['localhost']", "invalid seeds: \"localhost\""),
            ("freshledger-credential v1 secret".to_owned(), "line 1"),
        ] {
            let reason = ClientConfig::parse(&text).unwrap_err();
            assert!(reason.contains(expected) && !reason.contains("secret"), "{reason}");
        }
    }
}
