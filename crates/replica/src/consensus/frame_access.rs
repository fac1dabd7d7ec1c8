//! Reads and writes the certification messages of encoded peer frames, so that the simulator can
//! act as a coordinator that does not follow the protocol.

use freshledger_protocol::{DecodeError, decode, encode};

use super::frame::{Frame, PeerMessage};
use crate::certification::CertificationMessage;

/// Returns the certification messages of the encoded `frame`.
pub fn list_certification_messages(frame: &[u8]) -> Result<Vec<CertificationMessage>, DecodeError> {
    let messages =
        decode::<Frame>(frame)?.messages.into_iter().filter_map(|message| match message {
            PeerMessage::Certification(message) => Some(message),
            _ => None,
        });
    Ok(messages.collect())
}

/// Encodes a frame that holds only `message`, with the manifest stamp and the incarnation vector
/// of the encoded `template_frame`.
pub fn build_certification_frame(
    template_frame: &[u8],
    message: CertificationMessage,
) -> Result<Vec<u8>, DecodeError> {
    let messages = vec![PeerMessage::Certification(message)];
    Ok(encode(&Frame { messages, ..decode(template_frame)? }))
}
