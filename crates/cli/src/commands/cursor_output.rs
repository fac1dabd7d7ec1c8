//! `--save` of `reconcile` and `changes`: a cursor is saved only after the output that it covers.
//!
//! A successful write proves only that the kernel holds the bytes. The reader of a pipe or socket
//! can exit without reading them, and a power failure can keep the synced cursor and lose the
//! unsynced output.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use freshledger_client::{SavedHeads, save_cursor};
use freshledger_transport::get_send_queue_size;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::sockopt::{socket_domain, socket_error, socket_type};
use rustix::net::{AddressFamily, SocketType};

/// Without it, a parent that reads the pipe only after this process exits would wait forever.
const READER_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };
const CLOSED_MESSAGE: &str = "standard output closed early";

/// Saves `cursor` at `path` once the output is delivered. `is_written` is `false` after a broken pipe.
pub(super) fn save_cursor_after_output(
    path: &Path,
    cursor: &SavedHeads,
    is_written: bool,
) -> anyhow::Result<()> {
    confirm_output(is_written).context("no cursor is saved")?;
    Ok(save_cursor(path, cursor)?)
}

fn confirm_output(is_written: bool) -> anyhow::Result<()> {
    ensure!(is_written, CLOSED_MESSAGE);
    io::stdout().flush()?;
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let file_type = output.metadata()?.file_type();
    if file_type.is_file() || file_type.is_block_device() {
        output.sync_all().context("cannot sync standard output")
    } else if file_type.is_fifo() {
        wait_until_drained(&output, |pipe| Ok(ioctl_fionread(pipe)?), READER_TIMEOUT)
    } else if file_type.is_socket() {
        confirm_socket_output(&output)
    } else {
        // A terminal shows what it accepts, and `/dev/null` is asked to discard it.
        ensure!(!poll_hangup(&output)?, CLOSED_MESSAGE);
        Ok(())
    }
}

fn confirm_socket_output(socket: &File) -> anyhow::Result<()> {
    // TCP acknowledges bytes that the reader has not taken, and datagrams are discarded silently.
    ensure!(
        socket_domain(socket)? == AddressFamily::UNIX && socket_type(socket)? == SocketType::STREAM,
        "standard output is a network or datagram socket, which does not show what was read; \
         expected a file, a pipe, a Unix stream socket or a terminal"
    );
    wait_until_drained(socket, get_send_queue_size, READER_TIMEOUT)?;
    // A reader that closes with unread bytes also empties the queue, but first sets `ECONNRESET`.
    socket_error(socket)?.ok().context(CLOSED_MESSAGE)
}

/// Fails if the reader closes `output` with unread bytes in it, or reads none for `timeout`.
fn wait_until_drained<T: AsFd>(
    output: &T,
    get_unread_size: impl Fn(&T) -> io::Result<u64>,
    timeout: Duration,
) -> anyhow::Result<()> {
    let (mut unread_size, mut progress_time) = (get_unread_size(output)?, Instant::now());
    while unread_size > 0 {
        let is_closed = poll_hangup(output)?;
        if std::mem::replace(&mut unread_size, get_unread_size(output)?) != unread_size {
            progress_time = Instant::now();
            continue;
        }
        ensure!(!is_closed, CLOSED_MESSAGE);
        ensure!(progress_time.elapsed() < timeout, "standard output was not read for {timeout:?}");
    }
    Ok(())
}

/// Returns whether `output` has no reader, or loses it within [`POLL_INTERVAL`].
fn poll_hangup(output: &impl AsFd) -> io::Result<bool> {
    // With no requested event, the kernel reports only an error or a hangup.
    let mut descriptors = [PollFd::new(output, PollFlags::empty())];
    Ok(retry_on_intr(|| poll(&mut descriptors, Some(&POLL_INTERVAL)))? > 0)
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn pipe_is_drained_only_by_a_read_of_every_byte() {
        let (mut reader, mut writer) = io::pipe().unwrap();
        let get_unread_size = |pipe: &io::PipeWriter| Ok(ioctl_fionread(pipe)?);
        writer.write_all(b"ab").unwrap();
        reader.read_exact(&mut [0]).unwrap();
        let error = wait_until_drained(&writer, get_unread_size, Duration::ZERO).unwrap_err();
        assert!(error.to_string().contains("was not read"));
        reader.read_exact(&mut [0]).unwrap();
        drop(reader);
        wait_until_drained(&writer, get_unread_size, Duration::ZERO).unwrap();
    }
}
