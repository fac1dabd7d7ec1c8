//! The `group` commands.

use clap::{Args, Subcommand};
use freshledger_client::ParsedExpiry;
use freshledger_protocol::{GroupChange, Identifier, Principal, WriteBody};
use serde_json::json;

use super::history::print_history;
use super::listing::run_listing;
use super::revoke_all::{RemoveAllArguments, run_remove_all};
use super::write::{WriteCondition, submit_write};
use crate::client_arguments::ClientArguments;
use crate::exit::ExitStatus;
use crate::output::Report;
use crate::unknown_target::ReadTarget;
use crate::values::parse_expiry;

#[derive(Debug, Args)]
pub(crate) struct GroupArguments {
    #[command(subcommand)]
    command: GroupCommand,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Debug, Subcommand)]
enum GroupCommand {
    /// Add an account or another group as a member
    Add {
        #[command(flatten)]
        change: ChangeArguments,
        /// End the membership at an RFC 3339 time, or after a duration such as 30d; by default it has no end
        #[arg(long, value_name = "WHEN", value_parser = parse_expiry)]
        expires: Option<ParsedExpiry>,
    },
    /// Remove a member
    Remove(ChangeArguments),
    /// Remove every member, including any whose addition had an unknown outcome
    RemoveAll(RemoveAllArguments),
    /// List all direct members
    List {
        /// group:ID
        group: String,
    },
    /// List every write to a group: who changed what, and when
    History {
        /// group:ID
        group: String,
    },
    /// Decide whether a principal is a member
    Check(MemberArguments),
}

#[derive(Debug, Args)]
struct MemberArguments {
    /// group:ID
    group: String,
    /// user:ID or service:ID
    principal: String,
}

#[derive(Debug, Args)]
struct ChangeArguments {
    /// group:ID
    group: String,
    /// user:ID, service:ID or group:ID
    principal: String,
    #[command(flatten)]
    condition: WriteCondition,
}

pub(crate) fn run_group_command(
    GroupArguments { command, client }: GroupArguments,
    is_json: bool,
) -> anyhow::Result<Report> {
    match command {
        GroupCommand::Add { change, expires } => {
            let time = expires.map(|expiry| expiry.time);
            change_group(&client, &change, expires, |member| GroupChange::for_member(member, time))
        }
        GroupCommand::Remove(arguments) => {
            change_group(&client, &arguments, None, GroupChange::Remove)
        }
        GroupCommand::RemoveAll(arguments) => run_remove_all(&client, &arguments),
        GroupCommand::List { group } => {
            run_listing(&client, ReadTarget::Group(&Identifier::parse_group(&group)?), is_json)
        }
        GroupCommand::History { group } => {
            let group = Identifier::parse_group(&group)?;
            let target = ReadTarget::Group(&group);
            print_history(&client, target.to_object(), target.describe_unknown().1, is_json)
        }
        GroupCommand::Check(arguments) => check_membership(&client, &arguments),
    }
}

fn change_group(
    client: &ClientArguments,
    ChangeArguments { group, principal, condition }: &ChangeArguments,
    expiry: Option<ParsedExpiry>,
    build_change: impl FnOnce(Principal) -> GroupChange,
) -> anyhow::Result<Report> {
    let group = Identifier::parse_group(group)?;
    let changes = vec![build_change(Principal::parse_member(principal)?)];
    submit_write(client, condition, WriteBody::Group { group, changes }, expiry)
}

fn check_membership(
    client: &ClientArguments,
    arguments: &MemberArguments,
) -> anyhow::Result<Report> {
    let (group, account) = (
        Identifier::parse_group(&arguments.group)?,
        Principal::parse_account(&arguments.principal)?,
    );
    let is_member =
        client.run_operation(async |client| Ok(client.is_member(&group, &account).await?))?;
    let (text, status) = if is_member {
        ("member", ExitStatus::Success)
    } else {
        ("not a member", ExitStatus::NotAllowed)
    };
    Ok(Report::new(text, json!({ "member": is_member })).with_status(status))
}
