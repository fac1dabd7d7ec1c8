//! Frames: a little-endian `u32` length, then that many bytes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{DecodeError, decode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const PREFIX_BYTES: usize = 4;
/// The capacity that a buffer keeps while its connection is idle.
const IDLE_BUFFER_BYTES: usize = 4 << 10;
/// A read buffer grows to at most this multiple of the bytes that have actually arrived.
const GROWTH_FACTOR: usize = 8;

/// Why no frame was read. The connection is unusable afterward.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The stream failed, or ended inside a frame.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The length prefix exceeds the reader's limit.
    #[error("a frame of {length} bytes exceeds the limit of {limit}")]
    TooLarge {
        /// The announced length.
        length: usize,
        /// The reader's limit.
        limit: usize,
    },
    /// The payload is not the expected message.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

/// Appends the frame that holds `message` to `buffer`, and returns the length of its payload.
pub fn append_frame<T: BorshSerialize + ?Sized>(buffer: &mut Vec<u8>, message: &T) -> usize {
    let start = buffer.len();
    buffer.extend([0; PREFIX_BYTES]);
    message.serialize(buffer).expect("writing to a Vec cannot fail");
    let length = buffer.len() - start - PREFIX_BYTES;
    buffer[start..start + PREFIX_BYTES].copy_from_slice(&encode_prefix(length));
    length
}

fn encode_prefix(length: usize) -> [u8; PREFIX_BYTES] {
    u32::try_from(length).expect("a frame is shorter than 4 GiB").to_le_bytes()
}

/// Reads frames from a stream. Its methods are cancel safe.
#[derive(Debug)]
pub struct FrameReader<R> {
    stream: R,
    buffer: Vec<u8>,
    /// Offset of the first byte in `buffer` that has not been returned.
    offset: usize,
    frame_bytes_max: usize,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    /// Creates a reader that refuses payloads longer than `frame_bytes_max`.
    pub fn new(stream: R, frame_bytes_max: usize) -> Self {
        Self { stream, buffer: Vec::new(), offset: 0, frame_bytes_max }
    }

    /// Changes the limit, for example once the peer has authenticated.
    pub fn set_limit(&mut self, frame_bytes_max: usize) {
        self.frame_bytes_max = frame_bytes_max;
    }

    /// Returns the received bytes that [`Self::read_frame`] has not returned yet.
    pub fn count_buffered_bytes(&self) -> usize {
        self.buffer.len() - self.offset
    }

    /// Returns the next payload, or `None` if the stream ended between frames.
    pub async fn read_frame(&mut self) -> Result<Option<&[u8]>, FrameError> {
        loop {
            let frame_bytes = self.get_next_frame_bytes()?;
            if self.buffer.len() - self.offset >= frame_bytes {
                let start = self.offset + PREFIX_BYTES;
                self.offset += frame_bytes;
                return Ok(Some(&self.buffer[start..self.offset]));
            }
            self.prepare_buffer(frame_bytes);
            match self.stream.read_buf(&mut self.buffer).await {
                Ok(1..) => {}
                // Frames delimit themselves, so a missing TLS close_notify truncates nothing.
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
                    return Err(error.into());
                }
                _ if self.buffer.is_empty() => return Ok(None),
                _ => return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
            }
        }
    }

    /// Returns the next message, or `None` if the stream ended between frames.
    pub async fn read_message<T: BorshDeserialize>(&mut self) -> Result<Option<T>, FrameError> {
        Ok(self.read_frame().await?.map(decode).transpose()?)
    }

    /// Reads to the end of the stream without parsing it, also after a [`FrameError`].
    pub async fn discard_input(&mut self) -> io::Result<()> {
        tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.map(drop)
    }

    /// Returns the size of the next frame with its prefix, or of the prefix while that is partial.
    fn get_next_frame_bytes(&self) -> Result<usize, FrameError> {
        let prefix = self.buffer[self.offset..].first_chunk();
        let length = prefix.map_or(0, |prefix| u32::from_le_bytes(*prefix) as usize);
        if length > self.frame_bytes_max {
            return Err(FrameError::TooLarge { length, limit: self.frame_bytes_max });
        }
        Ok(PREFIX_BYTES + length)
    }

    fn prepare_buffer(&mut self, frame_bytes: usize) {
        self.buffer.drain(..self.offset);
        self.offset = 0;
        let received_bytes = self.buffer.len();
        if received_bytes == 0 && self.buffer.capacity() > IDLE_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
        let capacity = frame_bytes.min(received_bytes * GROWTH_FACTOR).max(IDLE_BUFFER_BYTES);
        self.buffer.reserve_exact(capacity - received_bytes);
    }
}

/// Queues frames, and writes all queued ones together.
#[derive(Debug)]
pub struct FrameWriter<W> {
    stream: W,
    buffer: Vec<u8>,
    /// Offset of the first byte in `buffer` that the stream has not accepted.
    offset: usize,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    /// Creates a writer with an empty queue.
    pub fn new(stream: W) -> Self {
        Self { stream, buffer: Vec::new(), offset: 0 }
    }

    /// Queues `message`, and returns the length of its payload.
    pub fn queue_message<T: BorshSerialize + ?Sized>(&mut self, message: &T) -> usize {
        // Growing the buffer by doubling would copy a large response twice.
        self.buffer.reserve(PREFIX_BYTES + borsh::object_length(message).unwrap_or(0));
        append_frame(&mut self.buffer, message)
    }

    /// Queues an encoded `payload`.
    pub fn queue_frame(&mut self, payload: &[u8]) {
        self.buffer.reserve(PREFIX_BYTES + payload.len());
        self.buffer.extend(encode_prefix(payload.len()));
        self.buffer.extend_from_slice(payload);
    }

    /// Returns the number of queued bytes, which the caller must bound.
    pub fn queued_bytes(&self) -> usize {
        self.buffer.len() - self.offset
    }

    /// Writes all queued frames. It is cancel safe: the next call continues at the same byte.
    pub async fn flush(&mut self) -> io::Result<()> {
        while self.offset < self.buffer.len() {
            match self.stream.write(&self.buffer[self.offset..]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => self.offset += byte_count,
            }
            // A caller that cancels and queues more may never let the buffer empty.
            if self.offset >= self.queued_bytes() {
                self.buffer.drain(..self.offset);
                self.offset = 0;
            }
        }
        if self.buffer.capacity() > IDLE_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
        self.stream.flush().await
    }

    /// Queues `message` and flushes.
    pub async fn send_message<T: BorshSerialize + ?Sized>(
        &mut self,
        message: &T,
    ) -> io::Result<()> {
        self.queue_message(message);
        self.flush().await
    }

    /// Flushes, and closes the writing direction of the stream.
    pub async fn shutdown(&mut self) -> io::Result<()> {
        self.flush().await?;
        self.stream.shutdown().await
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    fn poll_and_cancel(future: impl Future) {
        assert!(pin!(future).poll(&mut Context::from_waker(Waker::noop())).is_pending());
    }

    #[tokio::test]
    async fn frames_survive_fragmentation_and_cancellation() {
        let payloads = [0, 1, 4_092, 4_093, 100_000, 3].map(|length| vec![length as u8; length]);
        let (near, far) = tokio::io::duplex(7);
        let (mut writer, mut reader) = (FrameWriter::new(near), FrameReader::new(far, 100_000));
        payloads.iter().rev().for_each(|payload| writer.queue_frame(payload));
        poll_and_cancel(reader.read_frame());
        poll_and_cancel(writer.flush());
        let read_all = async {
            for expected in payloads.iter().rev() {
                assert_eq!(reader.read_frame().await.unwrap(), Some(&expected[..]));
            }
            assert_eq!(reader.read_frame().await.unwrap(), None);
        };
        tokio::join!(writer.shutdown(), read_all).0.unwrap();
        assert!(reader.buffer.capacity().max(writer.buffer.capacity()) <= IDLE_BUFFER_BYTES);
    }

    #[tokio::test]
    async fn length_prefix_alone_allocates_no_payload() {
        let (mut near, far) = tokio::io::duplex(64);
        near.write_all(&encode_prefix(64 << 20)).await.unwrap();
        let mut reader = FrameReader::new(far, 64 << 20);
        poll_and_cancel(reader.read_frame());
        assert_eq!((reader.buffer.len(), reader.buffer.capacity()), (4, IDLE_BUFFER_BYTES));
    }

    #[tokio::test]
    async fn oversized_truncated_and_malformed_frames_are_errors() {
        let read = async |bytes: &[u8]| FrameReader::new(bytes, 8).read_message::<u16>().await;
        assert!(matches!(read(&[2, 0, 0, 0, 7, 0]).await, Ok(Some(7))));
        assert!(matches!(read(&[9, 0, 0, 0]).await, Err(FrameError::TooLarge { length: 9, .. })));
        assert!(matches!(read(&[2, 0, 0, 0, 7]).await, Err(FrameError::Io(_))));
        assert!(matches!(read(&[1, 0, 0, 0, 7]).await, Err(FrameError::Malformed(_))));
    }
}
