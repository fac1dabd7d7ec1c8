//! A proxy between clients and one node. It has the node's TLS identity, but not its signing key.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use freshledger_client::{ClientParts, SavedHeads, TrustedManifest};
use freshledger_cluster::ClusterDirectory;
use freshledger_compact::{ResponseDecoder, ResponseEncoder};
use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, Refusal};
use freshledger_protocol::{Chain, Manifest, NodeId, Read, ShardId, ShardMask, WriteBody};
use freshledger_transport::{NodeTls, PrivateKey, TextFile};
use freshledger_wire::{Greeting, Hello, Request, RequestFrame, Response, ResponseFrame};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, JoinSet};

use super::frame_tampering::OldMessages;
use super::{FrameTampering, RawConnection, RestoreTampering, load_node_tls};

const DELAY_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// What the proxy does. An *old* response is the first one that it saw for the same reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Tampering {
    /// Returns the old response.
    ReplayResponse,
    /// Puts the old heads and proofs under the fresh certificate.
    SpliceAnswers,
    /// Gives the old response the fresh nonce root and nonce proof.
    SpliceNonce,
    /// Puts the old state proofs and leaves under the fresh heads.
    SpliceProofs,
    /// Repeats one signature three times.
    RepeatSignature,
    /// Claims that an applied write was outside the duplicate window.
    HideWrite,
    /// Claims that the request of an applied write was invalid.
    RefuseWrite,
    /// Sends every request to the node twice.
    DuplicateRequest,
    /// Keeps requests that hold writes, and does not send them to the node. Writes of the index pass.
    HoldWrites,
    /// Delays the part of each request that is for `shard`, until the tampering ends.
    DelayShard {
        shard: ShardId,
        /// The number of such parts that pass first.
        part_index: u8,
    },
    /// Alters one compact frame. Needs [`Encoding::Verbatim`].
    Frame(FrameTampering),
    /// Alters the greeting, the hints or the follow-up responses. Needs [`Encoding::Verbatim`].
    Restore(RestoreTampering),
}

/// The form in which the proxy sends the node's responses.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Encoding {
    /// Borsh, without a credit or a greeting.
    Borsh,
    /// The compact encoding against the proxy's own state, without a greeting.
    Compact,
    /// The node's bytes and its greeting. They depend on every earlier frame, so only
    /// [`Tampering::Frame`] and [`Tampering::Restore`] alter them.
    Verbatim,
}

/// For each answered shard, its reads and its number of writes.
type ResponseKey = Vec<(ShardId, Vec<Read>, usize)>;

#[derive(Default)]
struct State {
    tampering: Option<Tampering>,
    old_responses: HashMap<ResponseKey, CertifiedResponse>,
    old_messages: OldMessages,
    held_requests: Vec<RequestFrame>,
    tampered_count: usize,
    /// The parts of requests that [`Tampering::DelayShard`] let pass, and that have no answer yet.
    unanswered_shards: ShardMask,
}

pub(crate) struct TamperingProxy {
    /// The inputs of a client that reaches the node through this proxy.
    pub(crate) client_parts: ClientParts,
    state: Arc<Mutex<State>>,
    task: JoinHandle<()>,
}

impl TamperingProxy {
    /// Starts a proxy to `node` that does not tamper yet.
    pub(crate) async fn start(
        cluster: &ClusterDirectory,
        parts: ClientParts,
        node: NodeId,
        encoding: Encoding,
    ) -> anyhow::Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        // Addresses are signed, so the clients get a manifest that differs in this one.
        let mut manifest = Manifest::clone(parts.heads.manifest());
        for member in manifest.cells[0].members.iter_mut().filter(|member| member.id == node) {
            member.address = listener.local_addr()?.to_string();
        }
        let root_key = PrivateKey::load(&cluster.path().join("root.key"))?.to_signing_key();
        let manifest = TrustedManifest::open(&cluster.root_key(), Chain::new(manifest, &root_key))?;
        let client_parts = ClientParts { heads: SavedHeads::new(manifest, []), ..parts.clone() };
        let state = Arc::<Mutex<State>>::default();
        let tls = load_node_tls(cluster, node)?;
        let relay = Arc::new(Relay { state: Arc::clone(&state), tls, parts, node, encoding });
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((stream, _)) = listener.accept().await {
                connections.spawn(Arc::clone(&relay).relay_connection(stream));
            }
        });
        Ok(Self { client_parts, state, task })
    }

    pub(crate) fn set_tampering(&self, tampering: Option<Tampering>) {
        self.state.lock().tampering = tampering;
    }

    /// Returns the number of messages that the proxy altered, duplicated or held.
    pub(crate) fn get_tampered_count(&self) -> usize {
        self.state.lock().tampered_count
    }

    /// Returns whether the proxy delays a part of a request, and all other parts are answered.
    pub(crate) fn has_only_delayed_requests(&self) -> bool {
        let state = self.state.lock();
        state.tampered_count > 0 && state.unanswered_shards.is_empty()
    }

    pub(crate) fn take_held_request(&self) -> Option<RequestFrame> {
        self.state.lock().held_requests.pop()
    }
}

impl Drop for TamperingProxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Relay {
    state: Arc<Mutex<State>>,
    tls: NodeTls,
    parts: ClientParts,
    node: NodeId,
    encoding: Encoding,
}

impl Relay {
    /// Sends the delayed `frames` to `node` if the tampering has ended.
    async fn release_frames(
        &self,
        frames: &mut Vec<RequestFrame>,
        node: &mut RawConnection,
    ) -> anyhow::Result<()> {
        if self.state.lock().tampering.is_none() {
            for frame in frames.drain(..) {
                node.writer.send_message(&frame).await?;
            }
        }
        Ok(())
    }

    async fn relay_connection(self: Arc<Self>, stream: TcpStream) -> anyhow::Result<()> {
        let (mut node, greeting) =
            RawConnection::connect_with_greeting(&self.parts, self.node).await?;
        let get_greeting = || match self.encoding {
            Encoding::Verbatim => self.state.lock().alter_greeting(greeting),
            Encoding::Borsh | Encoding::Compact => Greeting::default(),
        };
        let stream = self.tls.accept_client_with_greeting(stream, get_greeting).await?;
        let mut client = RawConnection::new(stream);
        client.reader.read_message::<Hello>().await?;
        let (mut request_keys, mut requests) = (HashMap::new(), HashMap::new());
        let mut delayed_frames = Vec::new();
        let mut decoder =
            ResponseDecoder::new(self.parts.heads.manifest().shard_count, Default::default());
        let mut encoder = ResponseEncoder::default();
        loop {
            tokio::select! {
                () = tokio::time::sleep(DELAY_POLL_INTERVAL), if !delayed_frames.is_empty() => {
                    self.release_frames(&mut delayed_frames, &mut node).await?;
                }
                frame = client.reader.read_message::<RequestFrame>() => {
                    let Some(mut frame) = frame? else { return Ok(()) };
                    self.release_frames(&mut delayed_frames, &mut node).await?;
                    requests.insert(frame.id, frame.clone());
                    // The proxy does not hold what the client declares.
                    frame.declaration = None;
                    let key = build_key(&frame.request);
                    let frames = {
                        let mut state = self.state.lock();
                        delayed_frames.extend(state.split_delayed_part(&mut frame));
                        state.alter_request(&frame)
                    };
                    request_keys.insert(frame.id, key);
                    for frame in frames {
                        node.writer.send_message(&frame).await?;
                    }
                }
                frame = node.reader.read_frame() => {
                    let Some(payload) = frame? else { return Ok(()) };
                    let frame =
                        decoder.decode_frame_with_checks(payload, |id| requests.get(&id)?.as_certified(), |id| requests.get(&id)?.as_checks())?;
                    // The client does not know the id of a duplicate.
                    let Some(key) = request_keys.get(&frame.id) else { continue };
                    if let Some(payload) = self.build_payload(key, payload, frame, &mut encoder) {
                        client.writer.queue_frame(&payload);
                        client.writer.flush().await?;
                    }
                }
            }
        }
    }

    /// Returns what the client receives for the node's `payload`, which decodes to `frame`.
    fn build_payload(
        &self,
        key: &ResponseKey,
        payload: &[u8],
        frame: ResponseFrame,
        encoder: &mut ResponseEncoder,
    ) -> Option<Vec<u8>> {
        let mut state = self.state.lock();
        // The encoder uses Borsh for a frame without a credit.
        let credit = match self.encoding {
            Encoding::Verbatim => return Some(state.alter_payload(payload, &frame)),
            Encoding::Compact => frame.credit,
            Encoding::Borsh => None,
        };
        let response = match frame.response {
            Response::Certified(response) => state.alter_response(key.clone(), response)?,
            response => response,
        };
        Some(encoder.encode_frame(&ResponseFrame { id: frame.id, response, credit }))
    }
}

fn build_key(request: &Request) -> ResponseKey {
    let Request::Certified(request) = request else { return Vec::new() };
    request.shards.iter().map(|it| (it.shard, it.reads.clone(), it.writes.len())).collect()
}

fn has_object_write(frame: &RequestFrame) -> bool {
    let shards = frame.as_certified().into_iter().flat_map(|request| &request.shards);
    shards.flat_map(|shard| &shard.writes).any(|write| !matches!(write.body, WriteBody::Index(_)))
}

fn has_writes(key: &ResponseKey) -> bool {
    key.iter().any(|(_, _, write_count)| *write_count > 0)
}

impl State {
    fn alter_greeting(&mut self, greeting: Greeting) -> Greeting {
        let Some(Tampering::Restore(tampering)) = self.tampering else {
            self.old_messages.record_greeting(&greeting);
            return greeting;
        };
        let altered = tampering.alter_greeting(&greeting, &self.old_messages);
        self.tampered_count += usize::from(altered.is_some());
        altered.unwrap_or(greeting)
    }

    fn alter_payload(&mut self, payload: &[u8], frame: &ResponseFrame) -> Vec<u8> {
        let altered = match self.tampering {
            Some(Tampering::Frame(tampering)) => tampering
                .alter_frame(payload, frame, &self.old_messages)
                .inspect(|_| self.tampering = None),
            Some(Tampering::Restore(tampering)) => tampering.alter_frame(frame, &self.old_messages),
            _ => {
                self.old_messages.record_frame(payload, frame);
                None
            }
        };
        self.tampered_count += usize::from(altered.is_some());
        altered.unwrap_or_else(|| payload.to_vec())
    }

    /// Removes the part that [`Tampering::DelayShard`] delays from `frame`, and returns it as a
    /// request with the same id and nonce.
    fn split_delayed_part(&mut self, frame: &mut RequestFrame) -> Option<RequestFrame> {
        let Some(Tampering::DelayShard { shard, part_index }) = &mut self.tampering else {
            return None;
        };
        let Request::Certified(request) = &mut frame.request else { return None };
        let index = request.shards.iter().position(|part| part.shard == *shard)?;
        if *part_index > 0 {
            *part_index -= 1;
            return None;
        }
        self.tampered_count += 1;
        let shards = vec![request.shards.remove(index)];
        let request = Request::Certified(CertifiedRequest { shards, ..request.clone() });
        Some(RequestFrame::new(frame.id, request))
    }

    fn alter_request(&mut self, frame: &RequestFrame) -> Vec<RequestFrame> {
        let frames = match self.tampering {
            Some(Tampering::DuplicateRequest) => {
                vec![RequestFrame { id: !frame.id, ..frame.clone() }, frame.clone()]
            }
            Some(Tampering::HoldWrites) if has_object_write(frame) => {
                self.held_requests.push(frame.clone());
                Vec::new()
            }
            Some(Tampering::DelayShard { .. }) => {
                let shards: ShardMask =
                    build_key(&frame.request).iter().map(|(shard, ..)| *shard).collect();
                self.unanswered_shards = self.unanswered_shards | shards;
                return Vec::from_iter((!shards.is_empty()).then(|| frame.clone()));
            }
            _ => return vec![frame.clone()],
        };
        self.tampered_count += 1;
        frames
    }

    /// Returns `None` for a response that the tampering leaves unchanged. So whatever the client
    /// accepts during the tampering was altered.
    fn alter_response(
        &mut self,
        mut key: ResponseKey,
        fresh: CertifiedResponse,
    ) -> Option<Response> {
        key.retain(|(shard, ..)| fresh.answers.iter().any(|answer| answer.head.shard == *shard));
        key.iter().for_each(|(shard, ..)| self.unanswered_shards.remove(*shard));
        let old = self.old_responses.entry(key.clone()).or_insert_with(|| fresh.clone()).clone();
        let mut altered = fresh.clone();
        // A client needs a bare head as its base before it sends a write.
        let is_bare_head = !has_writes(&key) && key.iter().all(|(_, reads, _)| reads.is_empty());
        match self.tampering.filter(|_| !is_bare_head) {
            None
            | Some(
                Tampering::DuplicateRequest
                | Tampering::HoldWrites
                | Tampering::DelayShard { .. }
                | Tampering::Frame(_)
                | Tampering::Restore(_),
            ) => {
                return Some(Response::Certified(fresh));
            }
            Some(Tampering::ReplayResponse) => altered = old,
            Some(Tampering::SpliceAnswers) => {
                (altered.answers, altered.heads_proof) = (old.answers, old.heads_proof);
            }
            Some(Tampering::SpliceNonce) => {
                (altered.answers, altered.heads_proof) = (old.answers, old.heads_proof);
                altered.certificate = old.certificate;
                altered.certificate.nonce_root = fresh.certificate.nonce_root;
            }
            Some(Tampering::SpliceProofs) => {
                for (answer, old) in altered.answers.iter_mut().zip(old.answers) {
                    (answer.state_proof, answer.leaves) = (old.state_proof, old.leaves);
                    answer.write_leaf_indexes = old.write_leaf_indexes;
                }
            }
            Some(Tampering::RepeatSignature) => {
                altered.certificate.signatures = vec![fresh.certificate.signatures[0]; 3];
            }
            Some(Tampering::HideWrite) => {
                for answer in &mut altered.answers {
                    answer.write_leaf_indexes.fill(None);
                    (answer.leaves, answer.leaves_proof) = (Vec::new(), Vec::new());
                }
            }
            Some(Tampering::RefuseWrite) => {
                self.tampered_count += 1;
                let shards = key.iter().map(|(shard, ..)| *shard).collect();
                return Some(Response::Refused(shards, Refusal::Invalid("injected".into())));
            }
        }
        self.tampered_count += usize::from(altered != fresh);
        (altered != fresh).then_some(Response::Certified(altered))
    }
}
