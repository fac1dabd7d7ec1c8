//! The serving end of a transfer connection.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use borsh::BorshSerialize;
use freshledger_merkle::log::{LeafReader, prove_consistency, prove_leaves};
use freshledger_merkle::state::{PageAccess, Query};
use freshledger_protocol::{ShardMask, encode};
use freshledger_storage::log::SEGMENT_LEAF_COUNT;
use freshledger_transport::{FrameReader, FrameWriter};
use tokio::time::timeout;

use super::messages::*;
use super::{Recipient, TransferStream};
use crate::shards::Shards;
use crate::shards::context::StorageContext;

const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

type AnyError = Box<dyn Error + Send + Sync>;

impl Shards {
    /// Refuses every later snapshot request for `shards`.
    pub(crate) fn set_uncopyable_shards(&self, shards: ShardMask) {
        self.context.pinned_versions.uncopyable_shards.store(shards.0, Relaxed);
    }
}

/// Answers requests until the peer closes `stream`.
pub(in crate::shards) async fn serve_connection(
    context: Arc<StorageContext>,
    stream: impl TransferStream,
    recipient: Recipient,
) -> Result<(), AnyError> {
    let threads =
        if recipient == Recipient::Spare { &context.bulk_threads } else { &context.runtime };
    let (reader, writer) = tokio::io::split(stream);
    let (mut reader, mut writer) =
        (FrameReader::new(reader, REQUEST_BYTES_MAX), FrameWriter::new(writer));
    while let Some(request) = timeout(IDLE_TIMEOUT, reader.read_message()).await?? {
        let task_context = context.clone();
        let frame = threads
            .spawn_blocking(move || answer_request(&task_context, request, recipient))
            .await?
            .unwrap_or_else(|error| encode(&TransferResponse::<()>::Err(error.to_string())));
        let delay = context.record_outgoing_chunk(recipient, frame.len() as u64);
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        writer.queue_frame(&frame);
        timeout(IDLE_TIMEOUT, writer.flush()).await??;
    }
    Ok(())
}

fn answer_request(
    context: &StorageContext,
    request: TransferRequest,
    recipient: Recipient,
) -> Result<Vec<u8>, AnyError> {
    let shard = context.shards.find_shard(request.shard).ok_or("the shard is not on this node")?;
    let reader = shard.log.blocking_reader();
    match request.operation {
        Operation::PinVersion { index_min, known_size } => {
            if ShardMask(context.pinned_versions.uncopyable_shards.load(Relaxed)).contains(shard.id)
            {
                return Err("the replica has diverged from its cell, or is not a voter's".into());
            }
            let version = shard.get_version();
            let (position, head, record_count) =
                (version.position, version.head, version.state.record_count());
            if position.index < index_min {
                return Err(format!("applied index {} is below {index_min}", position.index).into());
            }
            let consistency_proof = prove_consistency(&reader, known_size, head.size)?;
            context.pinned_versions.insert(version);
            Ok(encode_success(PinnedHead { position, head, consistency_proof, record_count }))
        }
        Operation::ReadRecords { pinned_index, first, last, limit } => {
            let version = match pinned_index {
                Some(index) => {
                    context.pinned_versions.get(shard.id, index).ok_or("the pin has expired")?
                }
                None => shard.get_version(),
            };
            if limit > CHUNK_RECORD_COUNT_MAX {
                return Err(format!("limit {limit} exceeds {CHUNK_RECORD_COUNT_MAX}").into());
            }
            let proof = version.state.prove(&[Query { first, last, limit }], PageAccess::Load)?;
            Ok(encode_success(RecordChunk { state_root: version.head.state_root, proof }))
        }
        Operation::ReadLeaves { start, end, size } => {
            let count = end.saturating_sub(start).min(SEGMENT_LEAF_COUNT);
            let leaves = reader.read_leaves(start, count, CHUNK_LEAF_BYTES_MAX)?;
            let indexes: Vec<u64> = (start..start + leaves.len() as u64).collect();
            Ok(encode_success(LeafChunk { leaves, proof: prove_leaves(&reader, &indexes, size)? }))
        }
        Operation::ListHeldSegments => shard.read_inventory(|inventory, sealed_count| {
            let ranges =
                inventory.list_held(sealed_count).ok_or("the segments are not listed yet")?;
            // The recipient cannot ask this cell's followers, so it must not give a segment up first.
            let sealed_count = match inventory.find_oldest_unconfirmed() {
                Some(segment) if recipient != Recipient::Member => sealed_count.min(segment),
                _ => sealed_count,
            };
            Ok(encode_success(HeldSegments {
                process_nonce: context.process_nonce,
                sealed_count,
                ranges,
            }))
        }),
        Operation::ReportFullDisk { must_stop_growth } => {
            if must_stop_growth && recipient == Recipient::Member {
                context.full_members.stop_growth();
            }
            Ok(encode_success(context.disk_space.is_nearly_full()))
        }
        Operation::ReadSegmentRoots { start, end } => {
            let end = end.min(start.saturating_add(CHUNK_SEGMENT_COUNT_MAX));
            Ok(encode_success(shard.log.list_sealed_segments(start..end)))
        }
    }
}

fn encode_success(value: impl BorshSerialize) -> Vec<u8> {
    encode(&TransferResponse::Ok(value))
}
