//! The response of `/v1/history` without a proof, in bounded memory.
//!
//! The log yields the newest page first, and the response begins with the oldest. So the JSON of the
//! pages waits in a temporary file, which also gives every failed read its HTTP status.

use std::io::{self, Read, Seek, SeekFrom, Write};

use bytes::Bytes;
use freshledger_audit::HistoryReader;
use freshledger_client::Client;
use freshledger_protocol::ObjectKey;
use futures_util::{StreamExt, stream};
use hyper::body::Frame;
use tempfile::SpooledTempFile;

use crate::error::{ApiError, ErrorKind};
use crate::response::{ApiResult, build_json_stream_response};

/// A history of up to this many bytes of JSON needs no file.
const UNSPOOLED_BYTES_MAX: usize = 4 << 20;
const ENTRIES_PREFIX: &str = r#"{"entries":["#;

pub(super) async fn send_history(client: &Client, object: ObjectKey) -> ApiResult {
    let mut reader = HistoryReader::open(client, object).await?;
    let (mut file, mut page_lengths) = (SpooledTempFile::new(UNSPOOLED_BYTES_MAX), Vec::new());
    while let Some(mut page) = reader.read_page().await? {
        page.reverse();
        let mut json = serde_json::to_vec(&page).expect("changes have only string keys");
        // A comma replaces the closing bracket of each page but the newest.
        json.pop();
        json.extend(page_lengths.last().map(|_| b','));
        file.write_all(&json[1..]).map_err(describe_file_error)?;
        page_lengths.push(json.len() - 1);
    }
    let summary = serde_json::to_string(&reader.to_summary()).expect("it has only string keys");
    let suffix = summary.strip_prefix(ENTRIES_PREFIX).expect("entries is the first field");
    let mut offset: usize = page_lengths.iter().sum();
    let pages = page_lengths.into_iter().rev().map(move |length| {
        offset -= length;
        read_range(&mut file, offset, length).map_err(describe_file_error)
    });
    let (first, last) = (Ok(Bytes::from(ENTRIES_PREFIX)), Ok(Bytes::from(suffix.to_owned())));
    let frames = [first].into_iter().chain(pages).chain([last]).map(|it| it.map(Frame::data));
    Ok(build_json_stream_response(stream::iter(frames).boxed()))
}

fn read_range(file: &mut SpooledTempFile, offset: usize, length: usize) -> io::Result<Bytes> {
    let mut bytes = vec![0; length];
    file.seek(SeekFrom::Start(offset as u64))?;
    file.read_exact(&mut bytes)?;
    Ok(bytes.into())
}

fn describe_file_error(error: io::Error) -> ApiError {
    let message = format!("cannot use a temporary file in {:?}: {error}", std::env::temp_dir());
    ApiError::new(ErrorKind::Internal, message)
}
