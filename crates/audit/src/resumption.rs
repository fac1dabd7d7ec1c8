//! Reads that outlast an outage or an overload, and keep the results that they already have.

use freshledger_client::{Client, Error, ProvenRead, SavedHeads, Unavailable};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{ObjectKey, Read, ShardId};

/// The headers that a reconciliation reads together.
pub(crate) const BATCH_OBJECT_COUNT: usize = 32_768;

/// A herd of reconciliations shares the capacity that checks leave, so one can wait for minutes.
const TIMEOUT_FACTOR: u32 = 60;

/// Returns a clone of `client` with bulk priority, whose calls retry for [`TIMEOUT_FACTOR`] timeouts.
/// A shorter first attempt would discard the responses that are in flight when it ends.
pub(crate) fn build_bulk_client(client: &Client) -> Client {
    client.with_bulk_priority().with_timeout(client.timeout().saturating_mul(TIMEOUT_FACTOR))
}

/// Like [`Client::fetch_heads_since`], with up to [`TIMEOUT_FACTOR`] attempts while the nodes are
/// reachable and slow. So an outage is reported after one timeout, and an overload is not.
pub(crate) async fn fetch_heads_with_resumption(
    client: &Client,
    cursor: &SavedHeads,
) -> Result<SavedHeads, Error> {
    for _ in 1..TIMEOUT_FACTOR {
        match client.fetch_heads_since(cursor).await {
            Err(Error::Unavailable(
                Unavailable::Timeout(_)
                | Unavailable::NotSent(_)
                | Unavailable::SilentNode(_)
                | Unavailable::Refused(_, Refusal::Overloaded { .. }),
            )) => {}
            result => return result,
        }
    }
    client.fetch_heads_since(cursor).await
}

/// Returns the result of each of `reads`. After a timeout it repeats the unanswered ones, unless
/// the whole attempt had no answer.
pub(crate) async fn read_with_resumption(
    client: &Client,
    reads: &[(ShardId, Read)],
) -> Result<Vec<ProvenRead>, Error> {
    let mut results = vec![None; reads.len()];
    let mut unanswered = Vec::from_iter(0..reads.len());
    // If a shard's reads take several requests, each proves its own key range, so no hash repeats.
    unanswered.sort_unstable_by_key(|&index| (reads[index].0, reads[index].1.object()));
    while !unanswered.is_empty() {
        let (attempt, mut last_error) = (std::mem::take(&mut unanswered), None);
        let answers = client.read_on_shards(attempt.iter().map(|&it| reads[it]).collect()).await?;
        for (&index, answer) in attempt.iter().zip(answers) {
            match answer {
                Ok(read) => results[index] = Some(read),
                Err(error @ Error::Unavailable(_)) => {
                    unanswered.push(index);
                    last_error = Some(error);
                }
                Err(error) => return Err(error),
            }
        }
        last_error.filter(|_| unanswered.len() == attempt.len()).map_or(Ok(()), Err)?;
    }
    Ok(results.into_iter().flatten().collect())
}

/// Like [`read_with_resumption`], for the header of each of `objects`.
pub(crate) async fn read_headers(
    client: &Client,
    objects: &[ObjectKey],
) -> Result<Vec<ProvenRead>, Error> {
    let shard_count = client.manifest().shard_count;
    let build_read =
        |&object: &ObjectKey| (object.compute_shard(shard_count), Read::Header { object });
    read_with_resumption(client, &Vec::from_iter(objects.iter().map(build_read))).await
}
