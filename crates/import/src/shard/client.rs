//! The client through which an import reads and writes.

use freshledger_client::{Client, DeletionPolicy, Error as ClientError, Receipt, WriteRequest};
use freshledger_protocol::Write;

/// The client of an import. Tests wrap a [`Client`] to force races.
pub trait ShardClient: Clone + Send + Sync + 'static {
    /// Returns the client that performs the reads.
    fn get_reader(&self) -> Client;

    /// Sends `writes` without changing their bases, and returns a result for each.
    fn submit_writes(
        &self,
        writes: Vec<Write>,
    ) -> impl Future<Output = Vec<Result<Receipt, ClientError>>> + Send;
}

impl ShardClient for Client {
    fn get_reader(&self) -> Client {
        self.with_bulk_priority()
    }

    async fn submit_writes(&self, writes: Vec<Write>) -> Vec<Result<Receipt, ClientError>> {
        // The import has read each base through this client.
        let (heads, shard_count) = (self.trusted_heads(), self.manifest().shard_count);
        let requests = writes.into_iter().map(|write| {
            let head = heads.get_head(write.body.compute_shard(shard_count));
            WriteRequest::from_write(write, **head.expect("the import has read the shard's log"))
        });
        // The parser has refused damaged ids, unless the caller allowed them.
        let client = self.with_bulk_priority().with_exact_ids();
        // A file may put a document below a folder that it deletes. The plan rejects other such moves.
        client
            .with_deletion_policy(DeletionPolicy::RefuseRevival)
            .write_many(requests.collect())
            .await
    }
}
