//! `--save` of `reconcile` and `changes`: a cursor is saved only after the output that it covers.
//!
//! A successful write proves only that the kernel holds the bytes. A pipe's reader can exit without
//! reading them, and a power failure can keep the synced cursor and lose the unsynced output.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use freshledger_client::{SavedHeads, save_cursor};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};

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
    if file_type.is_file() {
        output.sync_all().context("cannot sync standard output")?;
    } else if file_type.is_fifo() {
        wait_until_drained(&output, READER_TIMEOUT)?;
    }
    Ok(())
}

/// Fails if the reader closes `pipe` with unread bytes in it, or reads none for `timeout`.
fn wait_until_drained(pipe: &impl AsFd, timeout: Duration) -> anyhow::Result<()> {
    let (mut unread_count, mut progress_time) = (ioctl_fionread(pipe)?, Instant::now());
    while unread_count > 0 {
        // With no requested event, the kernel reports only that the pipe has no reader.
        let mut descriptors = [PollFd::new(pipe, PollFlags::empty())];
        let is_closed = retry_on_intr(|| poll(&mut descriptors, Some(&POLL_INTERVAL)))? > 0;
        if std::mem::replace(&mut unread_count, ioctl_fionread(pipe)?) != unread_count {
            progress_time = Instant::now();
            continue;
        }
        ensure!(!is_closed, CLOSED_MESSAGE);
        ensure!(progress_time.elapsed() < timeout, "standard output was not read for {timeout:?}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn pipe_is_drained_only_by_a_read_of_every_byte() {
        let (mut reader, mut writer) = io::pipe().unwrap();
        writer.write_all(b"ab").unwrap();
        reader.read_exact(&mut [0]).unwrap();
        let error = wait_until_drained(&writer, Duration::ZERO).unwrap_err();
        assert!(error.to_string().contains("was not read"));
        reader.read_exact(&mut [0]).unwrap();
        drop(reader);
        wait_until_drained(&writer, Duration::ZERO).unwrap();
    }
}
