//! Alterations of a node's own bytes: its compact frames, and the greeting, hints and follow-up
//! responses of a restore.

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Identifier, ObjectKey, Read, ShardId, encode};
use freshledger_wire::{Greeting, Response, ResponseFrame};

/// A frame starts with its request id.
const ID_BYTES: usize = size_of::<u64>();

/// What the proxy does to the next compact frame, and to no later one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum FrameTampering {
    /// Inverts the bit at this index, modulo the number of bits after the request id.
    FlipBit(usize),
    /// Removes the last byte.
    Truncate,
    /// Adds a byte.
    Extend,
    /// Sends the previous compact frame under the new request id.
    Replay,
    /// Sends a refusal instead, so the client decodes the later frames against an outdated state.
    Omit,
}

/// What the proxy does to every restore. *Old* data is the last that it relayed unaltered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum RestoreTampering {
    /// Raises the node's sizes and the signed sizes of the greeting.
    InflateGreeting,
    /// Raises the node's sizes, beside the old signed sizes.
    ReplayStatement,
    /// Removes the last shard from both lists of sizes.
    TruncateGreeting,
    /// Removes all hints.
    OmitHints,
    /// Names another group in each hint.
    ForgeHints,
    /// Answers a follow-up with the old proofs.
    ReplayFollowUp,
    /// Inverts the last bit of each proof of a follow-up.
    CorruptFollowUp,
    /// Empties each proof of a follow-up.
    EmptyFollowUp,
}

/// The last messages that the proxy relayed unaltered.
#[derive(Default)]
pub(super) struct OldMessages {
    compact_payload: Vec<u8>,
    greeting: Greeting,
    state_proofs: Vec<(ShardId, Vec<u8>)>,
}

impl OldMessages {
    /// Stores `payload`, which decodes to `frame`, if a tampering may replay it.
    pub(super) fn record_frame(&mut self, payload: &[u8], frame: &ResponseFrame) {
        match &frame.response {
            Response::Certified(_) => self.compact_payload = payload.to_vec(),
            Response::StateProofs(proofs, _) => self.state_proofs.clone_from(proofs),
            _ => {}
        }
    }

    pub(super) fn record_greeting(&mut self, greeting: &Greeting) {
        self.greeting.clone_from(greeting);
    }
}

impl FrameTampering {
    /// Returns the replacement of `payload`, which decodes to `frame`, if it is compact.
    pub(super) fn alter_frame(
        self,
        payload: &[u8],
        frame: &ResponseFrame,
        old: &OldMessages,
    ) -> Option<Vec<u8>> {
        let Response::Certified(response) = &frame.response else { return None };
        if payload == encode(frame) {
            return None;
        }
        let (id, body) = payload.split_at(ID_BYTES);
        let mut body = body.to_vec();
        match self {
            Self::FlipBit(index) => {
                let index = index % (8 * body.len());
                body[index / 8] ^= 1 << (index % 8);
            }
            Self::Truncate => body.truncate(body.len() - 1),
            Self::Extend => body.push(0),
            Self::Replay => body = old.compact_payload.get(ID_BYTES..)?.to_vec(),
            Self::Omit => {
                let shards = response.answers.iter().map(|answer| answer.head.shard).collect();
                let refusal = Response::Refused(shards, Refusal::Overloaded { retry_after_ms: 0 });
                return Some(encode(&ResponseFrame { response: refusal, ..frame.clone() }));
            }
        }
        Some([id, &body].concat())
    }
}

impl RestoreTampering {
    /// Returns the replacement of `greeting`, if this tampering changes it.
    pub(super) fn alter_greeting(self, greeting: &Greeting, old: &OldMessages) -> Option<Greeting> {
        let (mut sizes, mut statement) = (greeting.sizes.clone(), greeting.statement.clone()?);
        match self {
            Self::InflateGreeting => {
                sizes.fill(u64::MAX);
                statement.sizes.fill(u64::MAX);
            }
            Self::ReplayStatement => {
                sizes.fill(u64::MAX);
                statement = old.greeting.statement.clone()?;
            }
            Self::TruncateGreeting => {
                sizes.pop();
                statement.sizes.pop();
            }
            _ => return None,
        }
        Some(Greeting { sizes, statement: Some(statement), ..Greeting::default() })
    }

    /// Returns the encoded replacement of `frame`, if this tampering changes it.
    pub(super) fn alter_frame(self, frame: &ResponseFrame, old: &OldMessages) -> Option<Vec<u8>> {
        let mut altered = frame.clone();
        match (self, &mut altered.response) {
            (Self::OmitHints, Response::GroupHints(reads)) => reads.clear(),
            (Self::ForgeHints, Response::GroupHints(reads)) => {
                for read in reads {
                    if let Read::Entry { object, .. } = read {
                        *object = ObjectKey::for_group(
                            &Identifier::parse("group", "forged").expect("the id is valid"),
                        );
                    }
                }
            }
            (Self::ReplayFollowUp, Response::StateProofs(proofs, _)) => {
                proofs.clone_from(&old.state_proofs);
            }
            (Self::CorruptFollowUp, Response::StateProofs(proofs, _)) => {
                let last_bytes = proofs.iter_mut().filter_map(|(_, proof)| proof.last_mut());
                last_bytes.for_each(|byte| *byte ^= 1);
            }
            (Self::EmptyFollowUp, Response::StateProofs(proofs, _)) => {
                proofs.iter_mut().for_each(|(_, proof)| proof.clear());
            }
            _ => {}
        }
        (altered != *frame).then(|| encode(&altered))
    }
}
