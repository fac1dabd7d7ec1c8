//! Passes a connection's first large read through the node's restore window.

use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Waker};

use freshledger_protocol::wire::{Request, RequestFrame, Response, ResponseFrame};
use freshledger_protocol::{Credential, CredentialRole};
use freshledger_transport::{SharedStream, Socket};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::admission::{Class, estimate_cost};
use super::restore_window::RESTORE_COST_MIN;
use super::session::list_requested_shards;
use super::{ClientService, Completion, CompletionSender};

/// Other requests of the connection do not wait, also while its restore does.
pub(super) struct RestoreGate {
    service: Arc<ClientService>,
    stream: SharedStream,
    address: IpAddr,
    completions: CompletionSender,
    restore: Option<Restore>,
    /// Whether any request got a certified answer. The client is then running, and waits at most once.
    has_answer: bool,
}

struct Restore {
    request_id: u64,
    /// Reports that the request's first response is queued, and whether it is certified.
    response_sender: Option<oneshot::Sender<bool>>,
    _task: Option<AbortOnDropHandle<()>>,
}

impl RestoreGate {
    pub(super) fn new(
        service: Arc<ClientService>,
        stream: SharedStream,
        address: IpAddr,
        completions: CompletionSender,
    ) -> Self {
        Self { service, stream, address, completions, restore: None, has_answer: false }
    }

    /// Returns `frame`, unless it is the restore, which comes back as a [`Completion`].
    pub(super) fn filter_request(
        &mut self,
        frame: RequestFrame,
        frame_bytes: usize,
        credential: Credential,
    ) -> Option<RequestFrame> {
        let (None, Request::Certified(request)) = (&self.restore, &frame.request) else {
            return Some(frame);
        };
        let (Class::Read, cost @ RESTORE_COST_MIN..) =
            estimate_cost(request, credential.role, frame_bytes)
        else {
            return Some(frame);
        };
        if self.service.credentials.authorize(credential, CredentialRole::Reader).is_err() {
            return Some(frame);
        }
        let shards = list_requested_shards(request);
        let (service, stream) = (Arc::clone(&self.service), self.stream.clone());
        let (address, completions, request_id) = (self.address, self.completions.clone(), frame.id);
        let (response_sender, response) = oneshot::channel();
        let mut pace_restore = Box::pin(async move {
            let share = match service.restore_window.acquire_share(address, cost).await {
                Ok(share) => share,
                Err(refusal) => {
                    let completion = Completion::RestoreRefused(request_id, shards, refusal);
                    return drop(completions.send(completion));
                }
            };
            drop(completions.send(Completion::RestoreAdmitted(frame, frame_bytes)));
            let count_bytes = || stream.with_socket(Socket::count_unacknowledged_bytes);
            let count_retransmissions = || stream.with_socket(Socket::count_retransmissions);
            let response = async { response.await == Ok(true) };
            share.release_after_delivery(response, count_bytes, count_retransmissions).await;
            let size = service.restore_window.capacity.get_size();
            service.context.metrics.restore_window_reads.set(size as i64);
        });
        // While the window has space, this admits the request before the next one is read.
        let poll = pace_restore.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        let _task = poll.is_pending().then(|| AbortOnDropHandle::new(tokio::spawn(pace_restore)));
        let response_sender = Some(response_sender);
        self.restore = Some(Restore { request_id, response_sender, _task });
        None
    }

    /// Must be called for each response before it is written.
    pub(super) fn record_response(&mut self, frame: &ResponseFrame) {
        let is_certified = matches!(frame.response, Response::Certified(_));
        self.has_answer |= is_certified;
        let Some(restore) = self.restore.as_mut().filter(|it| it.request_id == frame.id) else {
            return;
        };
        if is_certified {
            self.service.restore_window.record_answer();
        }
        if !self.has_answer {
            // The retry is a restore again.
            self.restore = None;
        } else if let Some(sender) = restore.response_sender.take() {
            _ = sender.send(is_certified);
            self.stream.with_socket(Socket::delay_acknowledgements);
        }
    }
}
