//! Who may call the agent: its own user on the Unix socket, or a holder of its token.

use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use freshledger_transport::{FileError, read_text_file};
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use subtle::ConstantTimeEq;

const TOKEN_BYTES_MIN: usize = 32;
/// The group may read the token file, which is how an operator shares it with another user.
const FORBIDDEN_MODE_BITS: u32 = 0o027;

pub(crate) struct AccessControl {
    owner_uid: u32,
    token: String,
}

impl AccessControl {
    /// Reads the token at `token_path`, after creating it if it is missing.
    pub(crate) fn open(token_path: &Path) -> Result<Self, FileError> {
        let describe_error = |error| FileError::new(token_path, error);
        if !token_path.exists() {
            create_token_file(token_path).map_err(describe_error)?;
        }
        let mode = token_path.metadata().map_err(describe_error)?.permissions().mode() & 0o777;
        if mode & FORBIDDEN_MODE_BITS != 0 {
            let reason = format!("the token file has mode {mode:o}; expected 600 or 640");
            return Err(FileError::new(token_path, reason));
        }
        let token = read_text_file(token_path)?.trim().to_owned();
        if token.len() < TOKEN_BYTES_MIN || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            let reason = format!("expected at least {TOKEN_BYTES_MIN} visible ASCII characters");
            return Err(FileError::new(token_path, reason));
        }
        Ok(Self { owner_uid: rustix::process::geteuid().as_raw(), token })
    }

    /// `peer_uid` is the user that the kernel reports for the connection; TCP has none.
    pub(crate) fn is_authenticated(&self, peer_uid: Option<u32>, headers: &HeaderMap) -> bool {
        peer_uid == Some(self.owner_uid)
            || get_bearer_token(headers)
                .is_some_and(|token| token.as_bytes().ct_eq(self.token.as_bytes()).into())
    }
}

fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim_start())
}

/// Never replaces a token, which an agent that starts at the same time may already have read.
fn create_token_file(path: &Path) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
    writeln!(file, "freshledger-agent-v1-{}", hex::encode(rand::random::<[u8; 32]>()))?;
    // The start does not wait for the disk. A token that a power loss leaves empty is refused.
    let written_file = file.as_file().try_clone()?;
    tokio::task::spawn_blocking(move || written_file.sync_all());
    match file.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_user_needs_the_token() {
        let access = AccessControl { owner_uid: 1000, token: "secret".to_owned() };
        let build_headers =
            |value: &str| HeaderMap::from_iter([(AUTHORIZATION, value.parse().unwrap())]);
        assert!(access.is_authenticated(Some(1000), &HeaderMap::new()));
        for peer_uid in [None, Some(0), Some(1001)] {
            assert!(!access.is_authenticated(peer_uid, &HeaderMap::new()));
            assert!(access.is_authenticated(peer_uid, &build_headers("bearer  secret")));
            for value in ["Bearer ", "Bearer secre", "Bearer secrets", "Basic secret", "secret"] {
                assert!(!access.is_authenticated(peer_uid, &build_headers(value)), "{value}");
            }
        }
    }
}
