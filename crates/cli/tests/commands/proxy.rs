//! A misbehaving node: it takes over node 1's address and key, and edits its traffic with node 2.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use borsh::BorshSerialize;
use freshledger_compact::ResponseDecoder;
use freshledger_protocol::limits::RESPONSE_BYTES_MAX;
use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{DecodeError, NodeId, PublicKey, decode};
use freshledger_transport::{ClientTls, FrameReader, FrameWriter, NodeTls, TlsIdentity, TlsStream};
use freshledger_wire::{Hello, Request, RequestFrame, Response, ResponseFrame};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::support::{Output, TestCluster, wait_until};

type Reader = FrameReader<ReadHalf<TlsStream>>;
type Writer = FrameWriter<WriteHalf<TlsStream>>;

enum Edit {
    Requests(Box<dyn FnMut(&mut ShardRequest) + Send>),
    Responses(Box<dyn FnMut(&mut CertifiedResponse) + Send>),
}

pub(crate) struct Proxy {
    shared: Arc<Shared>,
    _runtime: Runtime,
}

struct Shared {
    root_key: PublicKey,
    shard_count: u8,
    tls: NodeTls,
    upstream_address: SocketAddr,
    edit: Mutex<Option<Edit>>,
}

impl Proxy {
    pub(crate) fn start(cluster: &TestCluster) -> Self {
        let [config, upstream] = [1, 2].map(|id| cluster.load_node_config(NodeId(id)).unwrap());
        cluster.stop_node(config.id).unwrap();
        let identity = TlsIdentity::load(&config.tls_identity_file).unwrap();
        let shared = Arc::new(Shared {
            root_key: cluster.root_key(),
            shard_count: cluster.load_manifest().unwrap().shard_count,
            tls: NodeTls::new(&cluster.root_key(), &identity).unwrap(),
            upstream_address: upstream.listen_address,
            edit: Mutex::default(),
        });
        let (runtime, task_shared) = (Runtime::new().unwrap(), Arc::clone(&shared));
        let listener = runtime.block_on(TcpListener::bind(config.listen_address)).unwrap();
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(relay_connection(Arc::clone(&task_shared), stream));
            }
        });
        Self { shared, _runtime: runtime }
    }

    /// Node 2 then answers another question than the client asked, with valid proofs.
    pub(crate) fn edit_requests(&self, edit: impl FnMut(&mut ShardRequest) + Send + 'static) {
        *self.shared.edit.lock().unwrap() = Some(Edit::Requests(Box::new(edit)));
    }

    pub(crate) fn edit_responses(&self, edit: impl FnMut(&mut CertifiedResponse) + Send + 'static) {
        *self.shared.edit.lock().unwrap() = Some(Edit::Responses(Box::new(edit)));
    }
}

/// Runs a command through the proxy, and expects an invalid proof.
///
/// The client retries until its timeout. If a slow machine lets that pass before the first edited
/// response, the command reports an outage and is run again.
#[track_caller]
pub(crate) fn expect_invalid_proof(cluster: &TestCluster, arguments: &str) -> Output {
    let mut output = None;
    let arguments = format!("{arguments} --node 1 --timeout 500ms");
    wait_until(|| output.insert(cluster.run_command(&arguments)).code != Some(3));
    output.unwrap().expect_error(4, "invalid proof")
}

async fn relay_connection(shared: Arc<Shared>, stream: TcpStream) -> anyhow::Result<()> {
    let (mut client_reader, client_writer) = split_stream(shared.tls.accept_client(stream).await?);
    let upstream = TcpStream::connect(shared.upstream_address).await?;
    let upstream = ClientTls::new(&shared.root_key).connect(upstream, None).await?;
    let (node_reader, mut node_writer) = split_stream(upstream);
    let Some(hello) = client_reader.read_message::<Hello>().await? else { return Ok(()) };
    node_writer.send_message(&hello).await?;
    let requests = Mutex::new(HashMap::new());
    let edit_request = |frame: &mut RequestFrame| {
        if let Request::Certified(request) = &mut frame.request
            && let Some(Edit::Requests(edit)) = &mut *shared.edit.lock().unwrap()
        {
            request.shards.iter_mut().for_each(edit);
        }
        // The proxy does not hold what the client declares.
        frame.declaration = None;
        requests.lock().unwrap().insert(frame.id, frame.clone());
    };
    let edit_response = |frame: &mut ResponseFrame| {
        if let Response::Certified(response) = &mut frame.response
            && let Some(Edit::Responses(edit)) = &mut *shared.edit.lock().unwrap()
        {
            edit(response);
        }
    };
    let mut decoder = ResponseDecoder::new(shared.shard_count, Default::default());
    let decode_response = |payload: &[u8]| {
        let requests = requests.lock().unwrap();
        decoder.decode_frame_with_checks(
            payload,
            |id| requests.get(&id)?.as_certified(),
            |id| requests.get(&id)?.as_checks(),
        )
    };
    tokio::select! {
        result = relay_frames(client_reader, node_writer, decode, edit_request) => result,
        result = relay_frames(node_reader, client_writer, decode_response, edit_response) => result,
    }
}

fn split_stream(stream: TlsStream) -> (Reader, Writer) {
    let (read_half, write_half) = tokio::io::split(stream);
    (FrameReader::new(read_half, RESPONSE_BYTES_MAX), FrameWriter::new(write_half))
}

async fn relay_frames<T: BorshSerialize>(
    mut reader: Reader,
    mut writer: Writer,
    mut decode_frame: impl FnMut(&[u8]) -> Result<T, DecodeError>,
    edit: impl Fn(&mut T),
) -> anyhow::Result<()> {
    while let Some(payload) = reader.read_frame().await? {
        let mut frame = decode_frame(payload)?;
        edit(&mut frame);
        writer.send_message(&frame).await?;
    }
    Ok(())
}
