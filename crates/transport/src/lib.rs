//! Length-prefixed frames over TLS 1.3, and the text files that hold keys, credentials and manifests.
//!
//! The cluster's Ed25519 root key is the only certificate authority.

mod call_notices;
mod client_handshake;
mod connect;
mod file_limit;
mod files;
mod frame;
mod identity;
mod provider;
mod resolver;
mod socket;
mod tls;

pub use client_handshake::{ClientHandshake, wait_for_input};
pub use connect::ConnectStep;
pub use file_limit::raise_file_limit;
pub use files::{
    ENROLLMENT_FILE, FileAccess, FileError, IDENTITIES_DIRECTORY, IDENTITY_FILE, LEARNERS_FILE,
    ORIGINAL_ROOT_KEY_FILE, PrivateKey, SIGNING_KEY_FILE, TLS_IDENTITY_FILE, TextFile,
    read_text_file, resolve_regular_file, write_file_atomically,
};
pub use frame::{FrameError, FrameReader, FrameWriter, append_frame};
pub use identity::{CERTIFICATE_VALIDITY_DEFAULT, TlsIdentity};
pub use resolver::{find_pending_step, resolve_address};
pub use socket::{
    Socket, connect_client_socket, delay_acknowledgements, get_send_queue_size, register_socket,
};
pub use tls::{ClientTls, NodeTls, TlsError, TlsStream, get_remote_node, read_greeting};
