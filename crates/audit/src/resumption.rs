//! Reads that outlast an outage or an overload, and keep the results that they already have.

use freshledger_client::{Client, Error, LeafPage, ProvenRead, SavedHeads, Unavailable};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{LeafRead, ObjectKey, Read, ShardId};

/// A herd of reconciliations shares the capacity that checks leave, so one can wait for minutes.
const TIMEOUT_FACTOR: u32 = 60;

fn extend_timeout(client: &Client) -> Client {
    client.with_timeout(client.timeout().saturating_mul(TIMEOUT_FACTOR))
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
                Unavailable::Timeout(_) | Unavailable::Refused(_, Refusal::Overloaded { .. }),
            )) => {}
            result => return result,
        }
    }
    client.fetch_heads_since(cursor).await
}

/// Like [`Client::read_leaves`], with a second attempt of [`TIMEOUT_FACTOR`] timeouts.
pub(crate) async fn read_leaves_with_resumption(
    client: &Client,
    shard: ShardId,
    read: LeafRead,
) -> Result<LeafPage, Error> {
    match client.read_leaves(shard, read).await {
        Err(Error::Unavailable(_)) => extend_timeout(client).read_leaves(shard, read).await,
        result => result,
    }
}

/// Returns the result of each of `reads`. After a timeout it repeats the unanswered ones, until
/// [`TIMEOUT_FACTOR`] timeouts have passed without an answer.
pub(crate) async fn read_with_resumption(
    client: &Client,
    reads: &[(ShardId, Read)],
) -> Result<Vec<ProvenRead>, Error> {
    let mut results = vec![None; reads.len()];
    let mut unanswered = Vec::from_iter(0..reads.len());
    // The first attempt is short, so that an invalid proof is reported after one timeout.
    let mut retry_client = None;
    while !unanswered.is_empty() {
        let (attempt, mut last_error) = (std::mem::take(&mut unanswered), None);
        let attempt_client = retry_client.as_ref().unwrap_or(client);
        let answers =
            attempt_client.read_on_shards(attempt.iter().map(|&it| reads[it]).collect()).await?;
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
        let was_retry = retry_client.replace(extend_timeout(client)).is_some();
        last_error
            .filter(|_| was_retry && unanswered.len() == attempt.len())
            .map_or(Ok(()), Err)?;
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
