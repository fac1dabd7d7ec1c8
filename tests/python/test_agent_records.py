"""Parents, expiries, suspensions and actors through the agent."""

from collections.abc import Iterator

import pytest

from local_agent import Agent, build_grant, build_write, start_agent
from local_cluster import start_cluster


@pytest.fixture(scope="module")
def agent() -> Iterator[Agent]:
    """Run on a separate cluster, because an expiry makes all later certificates timed."""
    with start_cluster() as cluster, start_agent(cluster.config_path) as started:
        yield started


def test_decision_only_omits_the_highest_role(agent: Agent, document: str) -> None:
    access = {"document": document, "principal": "user:ann"}
    agent.post("/v1/grant", **access, role="editor")
    checks = [access | {"role": role} for role in ("viewer", "editor", "owner")]
    singles = [agent.post("/v1/check", **check, decision_only=True) for check in checks]
    for results in (
        singles,
        agent.post("/v1/checks", checks=checks, decision_only=True)["results"],
    ):
        assert [result["decision"] for result in results] == ["allowed", "allowed", "denied"]
        assert all(result["role"] is None and "version" not in result for result in results)
    proof = agent.post("/v1/check", **checks[2], decision_only=True, include_proof=True)["proof"]
    assert (proof["decision"], proof["sufficient_role"]) == ("denied", "owner")


def test_document_inherits_from_its_folder(agent: Agent, document: str) -> None:
    folder, access = f"{document}-folder", {"document": document, "principal": "user:ann"}
    agent.post("/v1/grant", document=folder, principal="anyone", role="editor")
    agent.post("/v1/set-parent", document=document, parent=folder)
    assert agent.post("/v1/check", **access)["grant"]["inherited_from"] == folder
    assert agent.post("/v1/check", **access, role="owner")["reason"] == "role_too_low"
    assert "cycle" in agent.post("/v1/set-parent", 400, document=folder, parent=document)["message"]
    assert agent.post("/v1/revoke-all", 409, document=document)["error"] == "inherited_access"
    assert agent.post("/v1/revoke-all", document=document, keep_inherited=True)["parent"] == folder
    assert agent.post("/v1/acl", document=document)["parent"] == folder
    agent.post("/v1/trash", document=folder)
    result = agent.post("/v1/check", **access)
    assert (result["decision"], result["role"]) == ("trashed", None)
    assert (result["role_if_untrashed"], result["ancestor"]) == ("editor", folder)
    assert agent.post("/v1/document-status", document=document)["status"] == "trashed"
    agent.post("/v1/clear-parent", document=document)
    assert agent.post("/v1/check", **access)["reason"] == "no_grant"


def test_expiry_and_suspension_deny(agent: Agent, document: str) -> None:
    group, user = f"group:{document}", f"user:{document}"
    access, member = {"document": document, "principal": user}, {"group": group, "principal": user}
    agent.post("/v1/grant", document=document, principal=group, role="viewer", expires_at="30d")
    agent.post("/v1/group/add", **member, expires_at="2001-01-01T01:00:00+01:00")
    assert agent.post("/v1/check", **access)["reason"] == "expired"
    (entry,) = agent.post("/v1/group/list", group=group)["entries"]
    assert entry["expires_at"] == "2001-01-01T00:00:00Z"
    for invalid in (None, 30, "soon"):
        agent.post("/v1/group/add", 400, **member, expires_at=invalid)
    agent.post("/v1/group/remove", 400, **member, expires_at="30d")
    agent.post("/v1/group/add", **member)
    agent.post("/v1/suspend-account", principal=user)
    assert agent.post("/v1/check", **access)["reason"] == "account_suspended"
    agent.post("/v1/resume-account", principal=user)
    assert agent.get_decision(**access) == "allowed"


def test_history_shows_each_write_as_it_was_sent(agent: Agent, document: str) -> None:
    changes = [
        build_grant("anyone") | {"expires_at": "2999-01-01T00:00:00Z"},
        {"action": "clear_parent"},
        {"action": "set_parent", "parent": f"{document}-folder"},
    ]
    account = f"user:{document}"
    suspension = {"kind": "suspend_account", "account": account, "actor": "service:hr"}
    agent.post("/v1/writes", writes=[build_write(document, *changes), suspension], actor="user:ann")
    (entry,) = agent.post("/v1/history", document=document)["entries"]
    assert (entry["changes"], entry["actor"]) == (changes, "user:ann")
    (entry,) = agent.post("/v1/history", account=account)["entries"]
    assert entry == entry | suspension


def test_reconcile_reports_ancestors_and_suspensions(agent: Agent, document: str) -> None:
    parent, suspended, resumed = f"{document}-folder", f"user:{document}", f"service:{document}"
    agent.post("/v1/set-parent", document=document, parent=parent)
    agent.post("/v1/suspend-account", principal=resumed)
    cursor = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/grant", document=parent, principal="anyone", role="viewer")
    agent.post("/v1/trash", document=parent)
    agent.post("/v1/suspend-account", principal=suspended)
    agent.post("/v1/resume-account", principal=resumed)
    result = agent.post("/v1/reconcile", documents=[document], since=cursor)
    assert (result["trashed"], result["changed"]) == ([document], [document])
    assert (result["suspended_accounts"], result["resumed_accounts"]) == ([suspended], [resumed])


def test_subgroups_restrictions_and_blocks_decide_checks(agent: Agent, document: str) -> None:
    folder, user = f"{document}-folder", f"user:{document}"
    outer, inner = f"group:{document}-outer", f"group:{document}-inner"
    cursor = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/grant", document=folder, principal=outer, role="editor")
    agent.post("/v1/group/add", group=outer, principal=inner)
    agent.post("/v1/group/add", group=inner, principal=user)
    assert "cycle" in agent.post("/v1/group/add", 400, group=inner, principal=outer)["message"]
    for no_inherit, expected in [(True, "denied"), (False, "allowed")]:
        agent.post("/v1/set-parent", document=document, parent=folder, no_inherit=no_inherit)
        assert agent.get_decision(document, user) == expected
        assert agent.post("/v1/acl", document=document).get("no_inherit", False) == no_inherit
    for path, expected, blocked in [("block", "denied", [user]), ("unblock", "allowed", None)]:
        agent.post(f"/v1/{path}", document=folder, principal=user)
        assert agent.get_decision(document, user) == expected
        assert agent.post("/v1/acl", document=folder).get("blocked") == blocked
    agent.post("/v1/block", 400, document=folder, principal=outer)
    agent.post("/v1/group/remove", group=outer, principal=inner)
    assert agent.get_decision(document, user) == "denied"

    restriction = {"action": "set_parent", "parent": folder, "no_inherit": True}
    changes = [restriction, {"action": "block", "principal": user}]
    agent.post("/v1/write", 400, **build_write(document, restriction | {"no_inherit": "false"}))
    agent.post("/v1/write", **build_write(document, *changes))
    assert agent.post("/v1/document-status", document=document)["no_inherit"] is True
    lines = agent.post("/v1/changes", since=cursor, all=True)
    assert changes in [line.get("changes") for line in lines]
    assert "add_reverse" in [line.get("operation") for line in lines]


def test_move_keeps_a_restriction_unless_it_lifts_it(agent, document):
    folder, user = f"{document}-folder", f"user:{document}"
    agent.post("/v1/grant", document=folder, principal=user, role="editor")
    entry: dict[str, object] = {"action": "set_parent", "parent": folder}
    exit_move: dict[str, object] = {"action": "clear_parent"}
    agent.post("/v1/clear-parent", document=document, no_inherit=True)
    agent.post("/v1/set-parent", document=document, parent=folder)
    assert agent.get_decision(document, user) == "denied"
    agent.post("/v1/clear-parent", document=document)
    for changes, expected in [
        ([entry], "denied"),
        ([exit_move | {"no_inherit": False}, entry], "allowed"),
        ([exit_move | {"no_inherit": True}, entry], "denied"),
    ]:
        agent.post("/v1/writes", writes=[build_write(document, *changes)])
        assert agent.get_decision(document, user) == expected, changes
    agent.post("/v1/clear-parent", document=document, no_inherit=False)
    assert "no_inherit" not in agent.post("/v1/document-status", document=document)


def test_required_role_decides_single_writes_and_batches(agent: Agent, document: str) -> None:
    other, user = f"{document}-other", f"user:{document}"
    guard = {"actor": user, "require_role": "editor"}
    share = {"document": document, "principal": "user:eve", "role": "viewer"}
    assert agent.post("/v1/grant", 409, **share, **guard)["rejection"] == "missing_role"
    assert agent.post("/v1/revoke-all", 409, document=document, **guard)["error"] == "rejected"
    agent.post("/v1/grant", document=document, principal=user, role="editor")
    assert agent.post("/v1/grant", **share, **guard)["changed"]
    writes = [build_write(document, build_grant(f"user:{index}")) for index in range(100)]
    writes += [build_write(other, build_grant("anyone")), writes[0] | {"require_role": "owner"}]
    results = agent.post("/v1/writes", 409, writes=writes, **guard)["results"]
    assert [result.get("rejection") for result in results] == [None] * 100 + ["missing_role"] * 2
    assert agent.get_decision(other, "user:eve") == "denied"

    suspension = {"kind": "suspend_account", "account": user}
    agent.post("/v1/writes", 400, writes=[suspension], **guard)
    agent.post("/v1/group/add", 400, group="group:staff", principal=user, **guard)
    agent.post("/v1/grant", 400, **share, require_role="editor")
    agent.post("/v1/grant", 400, **share, actor=user, require_role=None)
    summary = agent.post("/v1/revoke-all", document=document, **guard, **{"except": [user]})
    assert summary["revoked_count"] == 101
