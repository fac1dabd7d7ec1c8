//! A client's `ClientHello`. One that begins a restore waits for that call's admission.

use std::io;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use freshledger_service::{AdmittedCall, Completion, Notification};
use freshledger_transport::{ClientHandshake, wait_for_input};
use freshledger_wire::schedule::{CallHeader, CallNotice};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::ClientHost;
use crate::listener::EvictionEntry;

/// Limits each of the `ClientHello`, the rest of TLS, and the hello, on a node that a herd keeps busy.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the handshake once it may continue, with its restore if it has one.
pub(super) async fn admit_handshake(
    context: &impl ClientHost,
    stream: TcpStream,
    eviction_entry: EvictionEntry,
) -> io::Result<(ClientHandshake, Option<AdmittedCall>)> {
    let accepted_at = Instant::now();
    let read_hello = async {
        eviction_entry.run_step(wait_for_input(&stream)).await.ok_or(io::ErrorKind::TimedOut)??;
        ClientHandshake::read_hello(stream).await
    };
    let mut handshake = timeout(HANDSHAKE_TIMEOUT, read_hello).await??;
    context.get_metrics().accept_seconds.observe(accepted_at.elapsed().as_secs_f64());
    let Some(header) = handshake.find_call_header() else { return Ok((handshake, None)) };
    match wait_for_admission(context, &mut handshake, header).await? {
        Ok(call) => Ok((handshake, Some(call))),
        Err(notice) => {
            context.get_metrics().count_call_notice(notice);
            handshake.close_with_notice(notice)?;
            Err(io::ErrorKind::ResourceBusy.into())
        }
    }
}

/// Returns the call, or the last notice for its client.
async fn wait_for_admission(
    context: &impl ClientHost,
    handshake: &mut ClientHandshake,
    header: CallHeader,
) -> io::Result<Result<AdmittedCall, CallNotice>> {
    let (sender, mut completions) = mpsc::unbounded_channel();
    let queued_call = match context.get_service().admit_handshake(Instant::now(), header, sender) {
        Ok(call) => return Ok(Ok(call)),
        Err(queued_call) => queued_call,
    };
    context.deliver_notifications();
    let mut completion = completions.try_recv().ok();
    while completion.is_none() {
        let (notice, interval) = queued_call.build_notice(Instant::now());
        if let Some(notice) = notice {
            handshake.send_notice(notice)?;
        }
        tokio::select! {
            biased;
            () = handshake.wait_for_close() => return Err(io::ErrorKind::UnexpectedEof.into()),
            received = completions.recv() => completion = received,
            () = sleep(interval) => {}
        }
    }
    let Some(Completion::Notified(Notification::CallDecided(decision))) = completion else {
        unreachable!("only the queue of calls has the sender");
    };
    Ok(decision.result)
}
