//! An accepted connection between its `ClientHello` and the rest of TLS.
//!
//! In an overload most connections end in this state. So it sets no socket option, and registers the
//! socket with a runtime only while it waits.

use std::io::{self, Write};
use std::net::TcpStream;

use freshledger_wire::schedule::{CallHeader, CallNotice};
use rustls::server::{Accepted, Acceptor};

use crate::call_notices::{decode_header, encode_notice};
use crate::register_socket;

/// Returns once the nonblocking `stream` has input, has ended or has failed.
pub async fn wait_for_input(stream: &TcpStream) -> io::Result<()> {
    match stream.peek(&mut [0]) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            wait_until_readable(stream).await
        }
        result => result.map(drop),
    }
}

async fn wait_until_readable(stream: &TcpStream) -> io::Result<()> {
    register_socket(stream)?.readable().await.map(drop)
}

/// A client's connection, of which the node has read only the `ClientHello`.
pub struct ClientHandshake {
    pub(crate) hello: Accepted,
    pub(crate) stream: TcpStream,
}

impl ClientHandshake {
    /// Waits for the first message on the nonblocking `stream`.
    pub async fn read_hello(mut stream: TcpStream) -> io::Result<Self> {
        let mut acceptor = Acceptor::default();
        loop {
            match acceptor.read_tls(&mut stream) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(_) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    wait_until_readable(&stream).await?
                }
                Err(error) => return Err(error),
            }
            match acceptor.accept() {
                Ok(Some(hello)) => return Ok(Self { hello, stream }),
                Ok(None) => {}
                Err((error, mut alert)) => {
                    drop(alert.write_all(&mut stream));
                    return Err(io::Error::new(io::ErrorKind::InvalidData, error));
                }
            }
        }
    }

    /// Returns the header of the restore for which the client connects.
    pub fn find_call_header(&self) -> Option<CallHeader> {
        self.hello.client_hello().alpn()?.find_map(decode_header)
    }

    /// Sends `notice` to a client that has stated a header. All notices fit in the socket's buffer.
    pub fn send_notice(&mut self, notice: CallNotice) -> io::Result<()> {
        self.stream.write_all(&encode_notice(notice))
    }

    /// Like [`Self::send_notice`], and closes the connection in the same packet.
    pub fn close_with_notice(mut self, notice: CallNotice) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.stream).set_tcp_cork(true)?;
        self.send_notice(notice)
    }

    /// Returns once the client has closed the connection, or has sent more than TLS permits here.
    pub async fn wait_for_close(&self) {
        drop(wait_until_readable(&self.stream).await);
    }
}
