//! The calls through the Rust client.

use anyhow::Result;
use freshledger_audit::{ChangeFeed, ChangeFilter, Reconciliation, read_history};
use freshledger_client::Client;
use freshledger_protocol::{DocumentChange, Role};

use super::Caller;
use super::workload::{Call, build_write, send_writes, sum_allowed_positions};

impl Caller for Client {
    async fn send_call(&mut self, call: &Call) -> Result<usize> {
        Ok(match call {
            Call::Check(checks) | Call::Authzen(checks) => {
                let results = match &checks[..] {
                    [(document, principal)] => vec![self.check(document, principal).await?],
                    _ => self.check_many(checks).await.into_iter().collect::<Result<_, _>>()?,
                };
                sum_allowed_positions(results.iter().map(|result| result.decision.role().is_some()))
            }
            Call::Acl(document) => self.list_acl(document).await?.entries.len(),
            Call::History(document) => {
                let object = freshledger_protocol::ObjectKey::for_document(document);
                read_history(self, object).await?.entries.len()
            }
            Call::Heads => self.fetch_heads().await?.heads().len(),
            Call::Reconcile(documents, cursor) => {
                let mut reconciliation = Reconciliation::begin(self, Some(&cursor.heads)).await?;
                let changes = reconciliation.reconcile_documents(documents).await?;
                while reconciliation.read_principal_changes().await?.is_some() {}
                changes.deleted.len()
            }
            Call::Changes(cursor) => {
                let mut feed =
                    ChangeFeed::open(self, Some(&cursor.heads), ChangeFilter::Effective).await?;
                let mut change_count = 0;
                while let Some(changes) = feed.read_changes().await? {
                    change_count += changes.len();
                }
                change_count
            }
            Call::Write(grants) => {
                let writes = Vec::from_iter(grants.iter().cloned().map(|(document, user)| {
                    build_write(document, vec![DocumentChange::Grant(user, Role::Viewer)])
                }));
                send_writes(self, writes.into_iter()).await?
            }
        })
    }
}
