//! The text form of a log leaf.

use std::fmt::Write;
use std::time::{Duration, UNIX_EPOCH};

use freshledger_audit::{Change, get_operation_name};
use freshledger_protocol::{DocumentChange, GroupChange, LeafContent, Outcome, WriteBody};

use crate::output::format_value;
use crate::quoting::quote_id;

/// The end of the year 9999, after which a time has no RFC 3339 form.
const TIMESTAMP_MS_MAX: u64 = 253_402_300_799_999;

/// Returns the tab-separated index, time, credential, outcome, object and changes.
pub(crate) fn format_change_row(Change { index, leaf, .. }: &Change) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(leaf.timestamp_ms.min(TIMESTAMP_MS_MAX));
    let mut row = format!("{index}\t{}\t", humantime::format_rfc3339_millis(time));
    let result = match &leaf.content {
        LeafContent::Write { credential, write, outcome, .. } => {
            let (outcome, body) = (format_outcome(*outcome), format_body(&write.body));
            let actor = write.actor.as_ref().map(|actor| {
                let role = actor.condition.as_ref().map(|it| format!(" as {}", it.role));
                format!(" (actor {}{})", quote_id(&actor.principal), role.unwrap_or_default())
            });
            write!(row, "{credential}\t{outcome}\t{body}{}", actor.unwrap_or_default())
        }
        LeafContent::Membership(command) => write!(row, "none\tchanged\tmembership\t{command}"),
        LeafContent::Padding => write!(row, "none\tunchanged\tpadding\tnone"),
        LeafContent::Epoch(_) => write!(row, "none\tchanged\tmembership\tbegin an epoch"),
        LeafContent::Activation(epoch, _) => {
            write!(row, "none\tchanged\tmembership\tactivate epoch {epoch}")
        }
    };
    result.expect("writing to a String cannot fail");
    row
}

fn format_outcome(outcome: Outcome) -> String {
    match outcome {
        Outcome::Changed => "changed".to_owned(),
        Outcome::Unchanged => "unchanged".to_owned(),
        Outcome::Rejected(rejection) => format!("rejected: {}", format_value(rejection)),
    }
}

fn format_body(body: &WriteBody) -> String {
    match body {
        WriteBody::Document { document, changes } => {
            let changes = changes.iter().map(|change| match change {
                DocumentChange::Grant(principal, role) => {
                    format!("grant {} {role}", quote_id(principal))
                }
                DocumentChange::Revoke(principal) => format!("revoke {}", quote_id(principal)),
                DocumentChange::GrantUntil(principal, role, time) => {
                    format!("grant {} {role} until {time}", quote_id(principal))
                }
                DocumentChange::SetParent(parent) => {
                    format!("set-parent {}", quote_id(&parent.document))
                }
                DocumentChange::SetRestrictedParent(parent) => {
                    format!("set-parent {} --no-inherit", quote_id(&parent.document))
                }
                DocumentChange::Block(account) => format!("block {}", quote_id(account)),
                DocumentChange::Unblock(account) => format!("unblock {}", quote_id(account)),
                DocumentChange::ClearParent => "clear-parent".to_owned(),
                DocumentChange::ClearRestrictedParent => "clear-parent --no-inherit".to_owned(),
                DocumentChange::Trash => "trash".to_owned(),
                DocumentChange::Untrash => "untrash".to_owned(),
                DocumentChange::Delete => "delete".to_owned(),
            });
            format!("{}\t{}", quote_id(document), Vec::from_iter(changes).join(", "))
        }
        WriteBody::Group { group, changes } => {
            let changes = changes.iter().map(|change| match change {
                GroupChange::Add(member) => format!("add {}", quote_id(member)),
                GroupChange::AddUntil(member, time) => {
                    format!("add {} until {time}", quote_id(member))
                }
                GroupChange::Remove(member) => format!("remove {}", quote_id(member)),
            });
            format!(
                "{}\t{}",
                quote_id(format!("group:{group}")),
                Vec::from_iter(changes).join(", ")
            )
        }
        WriteBody::DeleteAccount(account) => format!("{}\tdelete-account", quote_id(account)),
        WriteBody::SuspendAccount(account) => format!("{}\tsuspend-account", quote_id(account)),
        WriteBody::ResumeAccount(account) => format!("{}\tresume-account", quote_id(account)),
        WriteBody::Index(write) => {
            format!("index\t{}", get_operation_name(write).replace('_', "-"))
        }
        WriteBody::ActivateFormat { version, .. } => {
            format!("format {}\tactivate-format", version.0)
        }
        WriteBody::RevokeCredential { credential, .. } => {
            format!("credential {credential}\trevoke-credential")
        }
    }
}
