//! The wire versions that a node serves.

use freshledger_protocol::wire::{Refusal, Request, WIRE_VERSION, WIRE_VERSION_MIN};

/// Refuses the hello of a newer client. Clients recognize this reason by its first two words.
pub(super) fn check_hello_version(wire_version: u16) -> Result<(), Refusal> {
    if wire_version > WIRE_VERSION {
        let reason = format!("wire_version is {wire_version}; expected at most {WIRE_VERSION}");
        return Err(Refusal::Invalid(reason));
    }
    Ok(())
}

/// Refuses the connection of an older client. Its hello alone does not identify it, because release
/// 0.3.0 states version 1 or 2 on a connection for a single query.
pub(super) fn check_request_version(wire_version: u16, request: &Request) -> Result<(), Refusal> {
    if wire_version < WIRE_VERSION_MIN
        && matches!(request, Request::Certified(_) | Request::FollowUp(_))
    {
        let reason = "this client is too old for the cluster; upgrade it to the nodes' release";
        return Err(Refusal::Invalid(reason.to_owned()));
    }
    Ok(())
}
