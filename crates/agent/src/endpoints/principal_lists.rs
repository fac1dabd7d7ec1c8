//! The changed groups and accounts of `/v1/reconcile`, in bounded memory.
//!
//! Each page adds to all four lists, so their JSON waits in temporary files. That also gives every
//! failed read its HTTP status.

use bytes::Bytes;
use freshledger_audit::PrincipalChanges;
use futures_util::{StreamExt, stream};
use hyper::body::Frame;
use hyper::header::CONTENT_LENGTH;
use serde::Serialize;

use crate::error::ApiError;
use crate::read_memory::{ReadMemory, ReadReservation};
use crate::response::{ApiResult, build_json_stream_response};
use crate::spool::{MEMORY_BYTES_MAX, Spool};

const LIST_NAMES: [&str; 4] =
    ["changed_groups", "deleted_accounts", "suspended_accounts", "resumed_accounts"];
/// The key by which the reconciliation reports each principal once, in a hash table that is resizing.
const PRINCIPAL_KEY_BYTES: usize = 128;
/// The memory for each byte of a page's JSON: the responses, the entries and the principals.
const PAGE_EXPANSION_FACTOR: usize = 4;
/// The principals in one part of a spool, which becomes one frame.
const PART_PRINCIPALS_MAX: usize = 256;

pub(super) struct PrincipalLists {
    /// The elements of each of [`LIST_NAMES`].
    spools: [Spool; 4],
    principal_count: usize,
    reservation: ReadReservation,
}

impl PrincipalLists {
    pub(super) fn new(memory: &ReadMemory) -> Self {
        Self { spools: Default::default(), principal_count: 0, reservation: memory.begin_read() }
    }

    pub(super) fn append_page(&mut self, page: &PrincipalChanges) -> Result<(), ApiError> {
        let lists = [
            &page.changed_groups,
            &page.deleted_accounts,
            &page.suspended_accounts,
            &page.resumed_accounts,
        ];
        let mut page_bytes = 0;
        for (spool, list) in self.spools.iter_mut().zip(lists) {
            self.principal_count += list.len();
            for part in list.chunks(PART_PRINCIPALS_MAX) {
                let mut json = serde_json::to_vec(part).expect("principals are strings");
                page_bytes += PAGE_EXPANSION_FACTOR * json.len();
                // A comma replaces the opening bracket of each part but the first.
                json[0] = b',';
                let start = usize::from(spool.get_byte_count() == 0);
                spool.append_part(&json[start..json.len() - 1])?;
            }
        }
        self.reserve_memory(page_bytes + self.principal_count * PRINCIPAL_KEY_BYTES)
    }

    /// Reserves the memory of the spools and `other_bytes`.
    fn reserve_memory(&mut self, other_bytes: usize) -> Result<(), ApiError> {
        let spooled_bytes = self.spools.iter().map(|it| it.get_byte_count().min(MEMORY_BYTES_MAX));
        self.reservation.reserve_total(spooled_bytes.sum::<usize>() + other_bytes)
    }

    /// Returns one JSON object with the lists and the fields of `output`, which must have some.
    pub(super) fn build_response(mut self, output: &impl Serialize) -> ApiResult {
        let mut prefix = serde_json::to_string(output).expect("responses have only string keys");
        prefix.pop();
        // A stream does not hold the permit of its request's body.
        self.reserve_memory(prefix.len())?;
        let mut length = prefix.len() + 1;
        let build_frame = |text: String| Ok(Frame::data(Bytes::from(text)));
        let mut frames = stream::iter([build_frame(prefix)]).boxed();
        for (name, spool) in LIST_NAMES.into_iter().zip(self.spools) {
            let start = format!(r#","{name}":["#);
            length += start.len() + spool.get_byte_count() + 1;
            let list = [build_frame(start)].into_iter().chain(spool.into_frames());
            frames = frames.chain(stream::iter(list.chain([build_frame("]".into())]))).boxed();
        }
        let frames = frames.chain(stream::iter([build_frame("}".into())])).boxed();
        let mut response = build_json_stream_response(self.reservation.attach_to_stream(frames));
        response.headers_mut().insert(CONTENT_LENGTH, length.into());
        Ok(response)
    }
}
