//! The fields of etcd's v3 gRPC API (`etcdserverpb`) that the benchmark uses.
//!
//! A `oneof` is declared as optional fields, which have the same encoding. `serializable` is left
//! unset, so every read is linearizable.

use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use prost::Message;
use prost::bytes::Bytes;
use tokio::time::{Instant, sleep, timeout_at};
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstCodec;

use crate::system::Traffic;

const RETRY_DELAY: Duration = Duration::from_millis(25);

/// The request of a unary method.
pub(super) trait Method: Message + 'static {
    const PATH: &str;
    type Response: Message + Default + 'static;
}

#[derive(Message)]
pub(super) struct RangeRequest {
    #[prost(string, tag = "1")]
    pub(super) key: String,
}

#[derive(Message)]
pub(super) struct RangeResponse {
    #[prost(bytes = "bytes", tag = "1")]
    header: Bytes,
    #[prost(message, repeated, tag = "2")]
    pub(super) kvs: Vec<KeyValue>,
    #[prost(int64, tag = "4")]
    count: i64,
}

#[derive(Message)]
pub(super) struct KeyValue {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(int64, tag = "2")]
    create_revision: i64,
    #[prost(int64, tag = "3")]
    mod_revision: i64,
    #[prost(int64, tag = "4")]
    version: i64,
    #[prost(string, tag = "5")]
    pub(super) value: String,
}

#[derive(Message)]
pub(super) struct PutRequest {
    #[prost(string, tag = "1")]
    pub(super) key: String,
    #[prost(string, tag = "2")]
    pub(super) value: String,
}

#[derive(Message)]
pub(super) struct PutResponse {
    #[prost(bytes = "bytes", tag = "1")]
    header: Bytes,
}

#[derive(Message)]
pub(super) struct RequestOp {
    #[prost(message, optional, tag = "1")]
    pub(super) range: Option<RangeRequest>,
    #[prost(message, optional, tag = "2")]
    pub(super) put: Option<PutRequest>,
}

#[derive(Message)]
pub(super) struct ResponseOp {
    #[prost(message, optional, tag = "1")]
    pub(super) range: Option<RangeResponse>,
}

#[derive(Message)]
pub(super) struct TxnRequest {
    #[prost(message, repeated, tag = "2")]
    pub(super) success: Vec<RequestOp>,
}

#[derive(Message)]
pub(super) struct TxnResponse {
    #[prost(bytes = "bytes", tag = "1")]
    header: Bytes,
    #[prost(bool, tag = "2")]
    succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub(super) responses: Vec<ResponseOp>,
}

impl Method for RangeRequest {
    const PATH: &str = "/etcdserverpb.KV/Range";
    type Response = RangeResponse;
}

impl Method for PutRequest {
    const PATH: &str = "/etcdserverpb.KV/Put";
    type Response = PutResponse;
}

impl Method for TxnRequest {
    const PATH: &str = "/etcdserverpb.KV/Txn";
    type Response = TxnResponse;
}

/// One HTTP/2 connection to one member, opened by the first request.
pub(super) struct Connection {
    channel: Channel,
    timeout: Duration,
    traffic: Mutex<Traffic>,
}

impl Connection {
    pub(super) fn new(address: &str, timeout: Duration) -> Self {
        let endpoint = Endpoint::from_shared(format!("http://{address}"));
        let channel = endpoint.expect("a member's address is IP:PORT").connect_lazy();
        Self { channel, timeout, traffic: Mutex::default() }
    }

    /// Sends the result of `build_request`, again after each error until the timeout, as
    /// freshledger's client does. An election fails the requests that it interrupts.
    pub(super) async fn send_request<M: Method>(
        &self,
        build_request: impl Fn() -> M,
    ) -> Result<M::Response> {
        let deadline = Instant::now() + self.timeout;
        loop {
            match timeout_at(deadline, self.send_once(build_request())).await? {
                Err(_) if Instant::now() + RETRY_DELAY < deadline => sleep(RETRY_DELAY).await,
                result => return result,
            }
            self.traffic.lock().retry_count += 1;
        }
    }

    async fn send_once<M: Method>(&self, request: M) -> Result<M::Response> {
        self.traffic.lock().request_count += 1;
        let mut grpc = Grpc::new(self.channel.clone()).max_decoding_message_size(usize::MAX);
        grpc.ready().await?;
        let (path, codec) = (PathAndQuery::from_static(M::PATH), ProstCodec::default());
        let response: M::Response =
            grpc.unary(tonic::Request::new(request), path, codec).await?.into_inner();
        self.traffic.lock().response_bytes += response.encoded_len() as u64;
        Ok(response)
    }

    pub(super) fn get_traffic(&self) -> Traffic {
        *self.traffic.lock()
    }
}
