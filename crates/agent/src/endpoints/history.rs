//! The response of `/v1/history` without a proof, in bounded memory.
//!
//! The log yields the newest page first, and the response begins with the oldest. So the JSON of the
//! pages waits in a temporary file, which also gives every failed read its HTTP status.

use bytes::Bytes;
use freshledger_audit::HistoryReader;
use freshledger_protocol::ObjectKey;
use futures_util::{StreamExt, stream};
use hyper::body::Frame;

use super::State;
use crate::response::{ApiResult, build_json_stream_response};
use crate::spool::{MEMORY_BYTES_MAX, Spool};

const ENTRIES_PREFIX: &str = r#"{"entries":["#;
/// The memory for each byte of a page's JSON: the response, the leaves, the changes and the JSON.
const PAGE_EXPANSION_FACTOR: usize = 4;

pub(super) async fn send_history(state: &State, object: ObjectKey) -> ApiResult {
    let mut reader = HistoryReader::open(&state.client, object).await?;
    let (mut spool, mut reservation) = (Spool::default(), state.read_memory.begin_read());
    while let Some(mut page) = reader.read_page().await? {
        page.reverse();
        let mut json = serde_json::to_vec(&page).expect("changes have only string keys");
        // A comma replaces the closing bracket of each page but the newest.
        json.pop();
        json.extend((spool.get_byte_count() > 0).then_some(b','));
        let spooled_bytes = spool.get_byte_count().min(MEMORY_BYTES_MAX);
        reservation.reserve_total(spooled_bytes + PAGE_EXPANSION_FACTOR * json.len())?;
        spool.append_part(&json[1..])?;
    }
    let summary = serde_json::to_string(&reader.to_summary()).expect("it has only string keys");
    let suffix = summary.strip_prefix(ENTRIES_PREFIX).expect("entries is the first field");
    let [first, last] =
        [ENTRIES_PREFIX, suffix].map(|text| Ok(Frame::data(Bytes::from(text.to_owned()))));
    let frames = [first].into_iter().chain(spool.into_frames().rev()).chain([last]);
    Ok(build_json_stream_response(reservation.attach_to_stream(stream::iter(frames).boxed())))
}
