//! The commands that empty an ACL or a group.

use clap::Args;
use freshledger_client::{RevocationSummary, TargetStatus};
use freshledger_protocol::{Identifier, InputError, Principal};

use crate::client_arguments::{ActorArgument, ClientArguments, RoleArgument};
use crate::output::Report;
use crate::quoting::quote_id;
use crate::unknown_target::ReadTarget;
use crate::values::parse_document;

#[derive(Debug, Args)]
pub(crate) struct RevokeAllArguments {
    /// The document's id
    document: String,
    #[command(flatten)]
    exceptions: Exceptions,
    /// Succeed even if the document still inherits access from a parent
    #[arg(long)]
    keep_inherited: bool,
    #[command(flatten)]
    actor: ActorArgument,
    #[command(flatten)]
    role: RoleArgument,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Debug, Args)]
pub(crate) struct RemoveAllArguments {
    /// group:ID
    group: String,
    #[command(flatten)]
    exceptions: Exceptions,
    #[command(flatten)]
    actor: ActorArgument,
}

#[derive(Debug, Args)]
struct Exceptions {
    /// Keep this principal; repeat the option for several
    #[arg(long, value_name = "PRINCIPAL")]
    except: Vec<String>,
}

impl Exceptions {
    fn parse_principals(
        &self,
        parse_principal: fn(&str) -> Result<Principal, InputError>,
    ) -> Result<Vec<Principal>, InputError> {
        self.except.iter().map(|text| parse_principal(text)).collect()
    }
}

pub(crate) fn run_revoke_all(arguments: &RevokeAllArguments) -> anyhow::Result<Report> {
    let RevokeAllArguments { document, exceptions, keep_inherited, actor, role, client } =
        arguments;
    let document = parse_document(document)?;
    let except = exceptions.parse_principals(Principal::parse_listed)?;
    let summary = client.run_operation(async |client| {
        let client = role.build_client(&actor.build_client(client)?)?;
        Ok(match keep_inherited {
            true => client.revoke_own_grants(&document, &except).await?,
            false => client.revoke_all(&document, &except).await?,
        })
    })?;
    Ok(build_report(&summary, ReadTarget::Document(&document)))
}

pub(crate) fn run_remove_all(
    client: &ClientArguments,
    arguments: &RemoveAllArguments,
) -> anyhow::Result<Report> {
    let group = Identifier::parse_group(&arguments.group)?;
    let except = arguments.exceptions.parse_principals(Principal::parse_member)?;
    let summary = client.run_operation(async |client| {
        Ok(arguments.actor.build_client(client)?.remove_all_members(&group, &except).await?)
    })?;
    Ok(build_report(&summary, ReadTarget::Group(&group)))
}

fn build_report(summary: &RevocationSummary, target: ReadTarget) -> Report {
    let kept = Vec::from_iter(summary.kept.iter().map(quote_id));
    let kept = if kept.is_empty() { "none".to_owned() } else { kept.join(" ") };
    let description = (summary.target != TargetStatus::Known).then(|| target.describe_unknown().1);
    Report::new(format!("revoked {}, kept {kept}", summary.revoked_count), summary)
        .with_target(summary.target, description)
}
