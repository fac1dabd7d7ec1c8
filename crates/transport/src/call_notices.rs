//! What precedes a TLS handshake that waits for a restore's admission.
//!
//! The client offers its [`CallHeader`] as a further ALPN protocol, which no node selects. Only such a
//! client gets [`CallNotice`]s. Each precedes the `ServerHello`, and begins with a byte that no TLS
//! record has.

use std::io;

use freshledger_protocol::{decode, encode};
use freshledger_wire::schedule::{CallHeader, CallNotice, NOTICE_INTERVAL_MAX};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::ConnectStep;

const HEADER_PREFIX: &[u8] = b"freshledger-call/";
const NOTICE_TYPE: u8 = 0xFE;
/// The type, the variant, and its 32-bit field.
const NOTICE_BYTES: usize = 6;

const _: () =
    assert!(NOTICE_INTERVAL_MAX.as_secs() < ConnectStep::Handshake.get_timeout().as_secs());

pub(crate) fn encode_header(header: CallHeader) -> Vec<u8> {
    [HEADER_PREFIX, &encode(&header)].concat()
}

/// Returns `None` for any other ALPN `protocol`.
pub(crate) fn decode_header(protocol: &[u8]) -> Option<CallHeader> {
    decode(protocol.strip_prefix(HEADER_PREFIX)?).ok()
}

pub(crate) fn encode_notice(notice: CallNotice) -> Vec<u8> {
    encode(&(NOTICE_TYPE, notice))
}

/// Returns the next notice, or `None` once the handshake continues or the connection has closed.
pub(crate) async fn read_notice(stream: &mut TcpStream) -> io::Result<Option<CallNotice>> {
    let read = async {
        let mut bytes = [0; NOTICE_BYTES];
        if stream.peek(&mut bytes[..1]).await? == 0 || bytes[0] != NOTICE_TYPE {
            return Ok(None);
        }
        stream.read_exact(&mut bytes).await?;
        decode(&bytes[1..]).map(Some).map_err(io::Error::other)
    };
    ConnectStep::Handshake.run(read).await
}
