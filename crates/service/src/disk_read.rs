//! Tracks each unfinished disk read for the [probe](crate::delay_probe).

use std::sync::Arc;
use std::time::Instant;

use crate::{AnswerJob, Service};

/// Counts a disk read as unfinished until it is dropped, also after its session has ended.
pub struct DiskRead<Address> {
    service: Arc<Service<Address>>,
    id: u64,
}

impl<Address: Clone> Service<Address> {
    /// Notes that the runtime starts an [`Action::ReadDisk`](crate::Action::ReadDisk) for `job`.
    /// A read of leaves does not count, because it may wait for the archive.
    pub fn track_disk_read(
        self: &Arc<Self>,
        now: Instant,
        job: &AnswerJob,
    ) -> Option<DiskRead<Address>> {
        job.request.leaf_read.is_none().then(|| {
            let id = self.generate_id();
            self.delays.lock().disk_reads.insert(id, now);
            DiskRead { service: Arc::clone(self), id }
        })
    }
}

impl<Address> Drop for DiskRead<Address> {
    fn drop(&mut self) {
        self.service.delays.lock().disk_reads.remove(&self.id);
    }
}
