//! Bounds the memory of all listings, histories, proofs and change streams, until their responses have been sent.
//!
//! Their size is unknown in advance, so each page counts when it has arrived. A request that does not
//! fit is refused. Waiting with its earlier pages could deadlock. A read ahead is optional, so it
//! counts in advance, and is postponed if it does not fit.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ErrorKind};
use crate::limits::{READ_BYTES_MAX, UNMETERED_PAGES_MAX, UNMETERED_READ_BYTES};

/// The memory for each byte of a node's response in a proof: its copies, decoded and as JSON.
const PROOF_EXPANSION_FACTOR: usize = 12;

pub(crate) struct ReadMemory {
    /// One permit for each byte.
    bytes: Arc<Semaphore>,
    /// One permit for each page of a change stream that is being read without a reservation.
    pub(crate) unmetered_pages: Arc<Semaphore>,
}

impl Default for ReadMemory {
    fn default() -> Self {
        Self {
            bytes: Arc::new(Semaphore::new(READ_BYTES_MAX)),
            unmetered_pages: Arc::new(Semaphore::new(UNMETERED_PAGES_MAX)),
        }
    }
}

impl ReadMemory {
    /// Returns an empty reservation.
    pub(crate) fn begin_read(&self) -> ReadReservation {
        let permit = Arc::clone(&self.bytes).try_acquire_many_owned(0);
        ReadReservation { permit: permit.expect("the semaphore is never closed"), byte_count: 0 }
    }

    /// Reserves `byte_count` for a read ahead of a request that has `read_count` such reads. Half of
    /// the memory remains for reads that would be refused, and a request leaves as much as it takes.
    pub(crate) fn try_reserve_read_ahead(
        &self,
        byte_count: usize,
        read_count: usize,
    ) -> Option<OwnedSemaphorePermit> {
        let free_bytes = self.bytes.available_permits().saturating_sub(READ_BYTES_MAX / 2);
        if free_bytes < read_count * byte_count {
            return None;
        }
        Arc::clone(&self.bytes).try_acquire_many_owned(byte_count as u32).ok()
    }
}

/// One read's part of the [`ReadMemory`], until it is dropped.
pub(crate) struct ReadReservation {
    pub(crate) permit: OwnedSemaphorePermit,
    byte_count: usize,
}

impl ReadReservation {
    /// Raises the reservation to at least `byte_count`.
    pub(crate) fn reserve_total(&mut self, byte_count: usize) -> Result<(), ApiError> {
        self.byte_count = self.byte_count.max(byte_count);
        let missing_count =
            self.byte_count.saturating_sub(UNMETERED_READ_BYTES + self.permit.num_permits());
        let semaphore = Arc::clone(self.permit.semaphore());
        let permit = semaphore.try_acquire_many_owned(missing_count.try_into().unwrap_or(u32::MAX));
        self.permit.merge(permit.map_err(|_| {
            let message = format!(
                "listings, histories and proofs in progress exceed the limit of {READ_BYTES_MAX} \
                 bytes; this one needs at least {byte_count}"
            );
            ApiError::new(ErrorKind::Overloaded, message)
        })?);
        Ok(())
    }

    /// Makes `frames` hold the reservation until they are dropped.
    pub(crate) fn attach_to_stream<T: 'static>(
        self,
        frames: BoxStream<'static, T>,
    ) -> BoxStream<'static, T> {
        let permit = self.permit;
        frames.inspect(move |_| _ = permit.num_permits()).boxed()
    }

    /// Adds the memory of a proof's further `response_bytes`.
    pub(crate) fn reserve_proof(&mut self, response_bytes: usize) -> Result<(), ApiError> {
        self.reserve_total(self.byte_count + PROOF_EXPANSION_FACTOR * response_bytes)
    }
}
