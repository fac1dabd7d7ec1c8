//! `/v1/revoke-all` and `/v1/group/remove-all`.

use serde::Deserialize;

use super::writes::Writer;
use crate::deadline::Deadline;
use crate::input::{Document, Grantee, Group, Member, RoleName};
use crate::json_types::Optional;
use crate::response::{ApiResult, build_success};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RevokeAllInput {
    document: Document,
    #[serde(default)]
    except: Vec<Grantee>,
    #[serde(default)]
    keep_inherited: bool,
    #[serde(default)]
    require_role: Optional<RoleName>,
    #[serde(default)]
    actor: Optional<Grantee>,
    #[serde(default)]
    deadline_ms: Deadline,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RemoveAllInput {
    group: Group,
    #[serde(default)]
    except: Vec<Member>,
    #[serde(default)]
    actor: Optional<Grantee>,
    #[serde(default)]
    deadline_ms: Deadline,
}

pub(crate) async fn handle_revoke_all(writer: Writer<'_>, input: RevokeAllInput) -> ApiResult {
    let except = Vec::from_iter(input.except.into_iter().map(|grantee| grantee.0));
    let client = writer.build_client(input.deadline_ms, input.actor, true)?;
    let client =
        input.require_role.0.map(|role| client.with_required_role(role.0)).unwrap_or(client);
    Ok(build_success(&match input.keep_inherited {
        true => client.revoke_own_grants(&input.document.0, &except).await?,
        false => client.revoke_all(&input.document.0, &except).await?,
    }))
}

pub(crate) async fn handle_remove_all(writer: Writer<'_>, input: RemoveAllInput) -> ApiResult {
    let except = Vec::from_iter(input.except.into_iter().map(|member| member.0));
    let client = writer.build_client(input.deadline_ms, input.actor, true)?;
    Ok(build_success(&client.remove_all_members(&input.group.0, &except).await?))
}
