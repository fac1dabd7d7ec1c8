//! A TLS stream whose socket stays accessible while a reader and a writer use it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{Socket, TlsStream};

/// Clones use the same stream, like the halves from `tokio::io::split`. The last one closes it.
#[derive(Debug, Clone)]
pub struct SharedStream(Arc<Mutex<TlsStream>>);

impl SharedStream {
    /// Takes an established `stream`.
    pub fn new(stream: TlsStream) -> Self {
        Self(Arc::new(Mutex::new(stream)))
    }

    /// Calls `function` with the stream below TLS.
    pub fn with_socket<T>(&self, function: impl FnOnce(&Socket) -> T) -> T {
        function(self.0.lock().get_ref().0)
    }
}

impl AsyncRead for SharedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, output)
    }
}

impl AsyncWrite for SharedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
