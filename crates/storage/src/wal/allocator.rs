//! The background thread that creates, recycles and removes WAL segments.
//!
//! An fdatasync that only overwrites allocated blocks needs no file system journal commit, so all
//! metadata changes happen here, off the write path.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use super::{SEGMENT_BYTES, get_segment_path};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{remove_file_if_present, sync_path, write_blocks};

/// Zero-filled segments are created while fewer spares than this exist.
const SPARE_COUNT_MIN: usize = 1;
/// Released segments are kept as spares up to this count, which saves zero-filling new ones.
const SPARE_COUNT_MAX: usize = 64;

enum Request {
    ReplaceSpare,
    Release { number: u64 },
}

/// The handle of the thread. Each channel holds at most one message for each segment file.
pub(super) struct Allocator {
    requests: Option<Sender<Request>>,
    spares: Receiver<Result<u64, StorageError>>,
    thread: Option<JoinHandle<()>>,
}

impl Allocator {
    /// `spare_numbers` are the existing unused segments; `next_number` is above every segment.
    pub(super) fn start(
        directory: &Path,
        spare_numbers: &[u64],
        next_number: u64,
    ) -> Result<Self, StorageError> {
        let (requests, request_receiver) = channel();
        let (spare_sender, spares) = channel();
        for &number in spare_numbers {
            spare_sender.send(Ok(number)).expect("the receiver is in scope");
        }
        let mut worker = Worker {
            directory: directory.to_owned(),
            spares: spare_sender,
            spare_count: spare_numbers.len(),
            next_number,
        };
        let thread = std::thread::Builder::new().name("wal-allocator".into()).spawn(move || {
            if let Err(error) = worker.serve_requests(&request_receiver) {
                worker.send_result(Err(error));
            }
        });
        Ok(Self { requests: Some(requests), spares, thread: Some(thread.with_path(directory)?) })
    }

    /// Returns the number of the next segment if one is ready, or the error that ended the thread.
    pub(super) fn take_spare(&self) -> Result<Option<u64>, StorageError> {
        let number = self.spares.try_recv().ok().transpose()?;
        Ok(number.inspect(|_| self.send_request(Request::ReplaceSpare)))
    }

    pub(super) fn release_segment(&self, number: u64) {
        self.send_request(Request::Release { number });
    }

    fn send_request(&self, request: Request) {
        if let Some(requests) = &self.requests {
            // If the thread has ended, `take_spare` reports its error.
            let _ = requests.send(request);
        }
    }
}

impl Drop for Allocator {
    /// Joins the thread, so that the directory no longer changes when it is opened again.
    fn drop(&mut self) {
        self.requests = None;
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

struct Worker {
    directory: PathBuf,
    spares: Sender<Result<u64, StorageError>>,
    spare_count: usize,
    next_number: u64,
}

impl Worker {
    fn serve_requests(&mut self, requests: &Receiver<Request>) -> Result<(), StorageError> {
        loop {
            while self.spare_count < SPARE_COUNT_MIN {
                self.create_spare()?;
            }
            match requests.recv() {
                Ok(Request::ReplaceSpare) => self.spare_count -= 1,
                Ok(Request::Release { number }) => self.release_segment(number)?,
                Err(_) => return Ok(()),
            }
        }
    }

    fn create_spare(&mut self) -> Result<(), StorageError> {
        let path = self.directory.join("spare.tmp");
        let mut file = fs::File::create(&path).with_path(&path)?;
        write_blocks(&mut file, &vec![0; SEGMENT_BYTES]).with_path(&path)?;
        file.sync_all().with_path(&path)?;
        self.rename_to_spare(&path)
    }

    /// Each removal is durable before the next, so that a crash leaves no gap in the chain.
    fn release_segment(&mut self, number: u64) -> Result<(), StorageError> {
        let path = get_segment_path(&self.directory, number);
        // The scrub repairs a missing segment by having it released.
        if self.spare_count < SPARE_COUNT_MAX && path.try_exists().with_path(&path)? {
            return self.rename_to_spare(&path);
        }
        remove_file_if_present(&path)?;
        sync_path(&self.directory)
    }

    fn rename_to_spare(&mut self, path: &Path) -> Result<(), StorageError> {
        fs::rename(path, get_segment_path(&self.directory, self.next_number)).with_path(path)?;
        sync_path(&self.directory)?;
        self.send_result(Ok(self.next_number));
        self.next_number += 1;
        self.spare_count += 1;
        Ok(())
    }

    fn send_result(&self, result: Result<u64, StorageError>) {
        self.spares.send(result).expect("the allocator joins this thread before it is dropped");
    }
}
