//! The clients and the writes that a node serves at its active format version.

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{FormatVersion, Write};
use freshledger_wire::{Request, WIRE_VERSION, WIRE_VERSION_MIN};
use tokio::sync::watch;

/// Clients take a reason that starts with `wire_version is` for an outdated node, so this differs.
pub(super) fn build_outdated_client_refusal() -> Refusal {
    let reason = "this client is too old for the cluster; upgrade it to the nodes' release";
    Refusal::Invalid(reason.to_owned())
}

fn is_client_outdated(wire_version: u16, active: FormatVersion) -> bool {
    wire_version == 0 || (wire_version < WIRE_VERSION && active >= FormatVersion::V4)
}

/// Refuses a client of a newer `wire_version`, and one that would misread the leaves of `active`.
pub(super) fn check_wire_version(
    wire_version: u16,
    active: &watch::Sender<FormatVersion>,
) -> Result<(), Refusal> {
    if wire_version == WIRE_VERSION {
        Ok(())
    } else if wire_version > WIRE_VERSION {
        let reason = format!("wire_version is {wire_version}; expected at most {WIRE_VERSION}");
        Err(Refusal::Invalid(reason))
    } else if is_client_outdated(wire_version, *active.borrow()) {
        Err(build_outdated_client_refusal())
    } else {
        Ok(())
    }
}

/// Returns once [`check_wire_version`] refuses the accepted `wire_version`.
pub(super) async fn wait_until_outdated(wire_version: u16, active: &watch::Sender<FormatVersion>) {
    let mut receiver = active.subscribe();
    let result = receiver.wait_for(|active| is_client_outdated(wire_version, *active)).await;
    drop(result.expect("the sender outlives this call"));
}

/// Refuses a client from before [`WIRE_VERSION_MIN`] at any format version. Its hello alone does not
/// identify it, because release 0.3.0 states version 1 or 2 on a connection for a single query.
pub(super) fn check_request_version(wire_version: u16, request: &Request) -> Result<(), Refusal> {
    if wire_version < WIRE_VERSION_MIN
        && matches!(request, Request::Certified(_) | Request::FollowUp(_))
    {
        return Err(build_outdated_client_refusal());
    }
    Ok(())
}

/// Refuses a `write` for which a shard at the version `active` would add no leaf.
pub(super) fn check_write_version(write: &Write, active: FormatVersion) -> Result<(), Refusal> {
    if active == FormatVersion::NEWEST || write.required_version() <= active {
        return Ok(());
    }
    let required = write.required_version().0;
    let reason = format!("the write needs format version {required}; run `cluster upgrade`");
    Err(Refusal::Invalid(reason))
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{RequestId, WriteBody};

    use super::*;

    #[test]
    fn wire_version_0_is_refused_before_the_activation() {
        let active = watch::Sender::new(FormatVersion::V3);
        assert_eq!(check_wire_version(0, &active), Err(build_outdated_client_refusal()));
        assert_eq!(check_wire_version(1, &active), Ok(()));
    }

    #[test]
    fn write_is_refused_below_its_required_version() {
        let body = WriteBody::SuspendAccount("user:ann".parse().unwrap());
        let request_id = RequestId([0; 16]);
        let write = Write { request_id, base_size: 0, if_version: None, actor: None, body };
        let refusal = check_write_version(&write, FormatVersion::V2).unwrap_err().to_string();
        assert!(refusal.contains("needs format version 3; run `cluster upgrade`"), "{refusal}");
        assert_eq!(check_write_version(&write, FormatVersion::V3), Ok(()));
    }
}
