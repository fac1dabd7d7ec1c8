"""The agent's reads and writes on a healthy cluster."""

import contextlib
import json
import re
from concurrent.futures import ThreadPoolExecutor

import openapi_spec_validator
import pytest

from independent_verifier.check_rules import Decision
from independent_verifier.saved_check import verify_saved_check
from independent_verifier.saved_heads import verify_saved_heads
from local_agent import JSON_HEADERS, OPENAPI, build_grant, build_write
from local_cluster import REPOSITORY, run_program


def test_openapi_description_is_valid_and_lists_every_route(agent):
    assert agent.get("/openapi.json").body == OPENAPI
    openapi_spec_validator.validate(OPENAPI)
    source = "".join(path.read_text() for path in (REPOSITORY / "crates/agent/src").rglob("*.rs"))
    assert set(re.findall(r'"(/[\w./-]*\w)"', source)) == set(OPENAPI["paths"])
    for path, operations in OPENAPI["paths"].items():
        reply = agent.send_request("PUT", path)
        assert reply.status == 405
        assert [reply.headers["Allow"].split(",")[0].lower()] == list(operations)
    assert agent.get("/v1/unknown").status == 404


def test_document_life_cycle(agent, document):
    access = {"document": document, "principal": "user:ann"}
    assert agent.get_decision(**access) == "denied"
    receipt = agent.post("/v1/grant", **access, role="editor")
    assert receipt["changed"]
    assert not agent.post("/v1/grant", **access, role="editor")["changed"]
    result = agent.post("/v1/check", **access, role="editor")
    assert (result["decision"], result["version"]) == ("allowed", receipt["leaf_index"])
    assert agent.get_decision(**access, role="owner") == "denied"
    for path, expected in [("/v1/trash", "trashed"), ("/v1/untrash", "allowed")]:
        agent.post(path, document=document)
        assert agent.get_decision(**access) == expected
    agent.post("/v1/revoke", **access)
    assert agent.get_decision(**access) == "denied"
    agent.post("/v1/delete", document=document)
    assert agent.get_decision(**access) == "deleted"
    assert agent.post("/v1/document-status", document=document)["status"] == "deleted"
    assert agent.post("/v1/grant", 409, **access, role="owner")["rejection"] == "document_deleted"
    entries = agent.post("/v1/history", document=document)["entries"]
    actions = [entry["changes"][0]["action"] for entry in entries]
    assert actions == ["grant", "grant", "trash", "untrash", "revoke", "delete", "grant"]


def test_groups_and_accounts(agent, document):
    group, user = f"group:{document}", f"user:{document}"
    member = {"group": group, "principal": user}
    agent.post("/v1/grant", document=document, principal=group, role="viewer")
    for path, is_member in [("/v1/group/add", True), ("/v1/group/remove", False)]:
        agent.post(path, **member)
        assert agent.post("/v1/group/check", **member) == {"member": is_member}
        assert (agent.get_decision(document, user) == "allowed") == is_member
    agent.post(
        "/v1/write", kind="group", group=group, changes=[{"action": "add", "principal": user}]
    )
    assert agent.get_decision(document, user) == "allowed"
    agent.post("/v1/delete-account", principal=user)
    assert not agent.post("/v1/write", kind="delete_account", account=user)["changed"]
    assert agent.get_decision(document, user) == "denied"
    assert agent.post("/v1/account-status", principal=user)["status"] == "deleted"
    assert agent.post("/v1/group/list", group=group)["entries"] == [
        {"principal": user, "is_deleted": True}
    ]
    assert len(agent.post("/v1/history", group=group)["entries"]) == 3
    assert len(agent.post("/v1/history", account=user)["entries"]) == 2


def test_listed_link_hash_revokes_but_does_not_open(agent, document):
    agent.post("/v1/grant", document=document, principal="link:secret-0123456789", role="viewer")
    (entry,) = agent.post("/v1/acl", document=document)["entries"]
    assert agent.get_decision(document, "link:secret-0123456789") == "allowed"
    agent.post("/v1/check", 400, document=document, principal=entry["principal"])
    agent.post("/v1/revoke", document=document, principal=entry["principal"])
    assert agent.get_decision(document, "link:secret-0123456789") == "denied"


def test_new_link_grant_needs_a_token_of_16_bytes(agent, document):
    short_link = "link:" + "t" * 15
    for link in (short_link, "link:sha256:" + "0" * 64):
        reply = agent.post("/v1/grant", 400, document=document, principal=link, role="viewer")
        assert "at least 16 bytes" in reply["message"]
        agent.post("/v1/write", 400, **build_write(document, build_grant(link)))
        agent.post("/v1/writes", 400, writes=[build_write(document, build_grant(link))])
    writes = [build_write(document, build_grant(name)) for name in ("user:ann", short_link)]
    assert "writes[1]" in agent.post("/v1/writes", 400, writes=writes)["message"]
    assert agent.post("/v1/history", document=document)["entries"] == []
    assert agent.get_decision(document, short_link) == "denied"
    agent.post("/v1/revoke", document=document, principal=short_link)
    agent.post("/v1/grant", document=document, principal=short_link + "t", role="viewer")


def test_narrowing_that_stray_characters_would_make_miss_is_refused(agent, document):
    user = f"user:{document}"
    agent.post("/v1/grant", document=document, principal=user, role="viewer")
    for path, fields in [
        ("/v1/revoke", {"document": document, "principal": f"{user} "}),
        ("/v1/trash", {"document": f"{document}\u200b"}),
        ("/v1/delete-account", {"principal": f"{user} "}),
    ]:
        assert "nothing was written" in agent.post(path, 400, **fields)["message"]
    writes = [{"kind": "delete_account", "account": f"{user}{stray}"} for stray in ("\xa0", "-2")]
    refusal = agent.post("/v1/writes", 400, writes=writes)
    assert refusal["error"] == "bad_input"
    assert refusal["message"].startswith("writes[0]")
    assert agent.post("/v1/account-status", principal=f"{user}-2")["status"] == "active"
    revocation = build_write(document, {"action": "revoke", "principal": f"{user} "})
    refused, saved = agent.post("/v1/writes", 400, writes=[revocation, writes[1]])["results"]
    assert (refused["error"], saved["changed"]) == ("bad_input", True)

    assert agent.post("/v1/writes", writes=writes, exact_ids=True)["results"][0]["changed"]
    assert agent.post("/v1/delete-account", principal=f"{user} ", exact_ids=True)["changed"]
    assert agent.get_decision(document, user) == "allowed"


def test_unknown_target_is_reported(agent, document):
    access = {"document": document, "principal": "user:ann"}
    member = {"group": f"group:{document}", "principal": "user:ann"}
    for path, fields, expected in [
        ("/v1/acl", {"document": document}, "unknown_document"),
        ("/v1/document-status", {"document": document}, "unknown_document"),
        ("/v1/group/list", {"group": member["group"]}, "unknown_group"),
        ("/v1/grant", access | {"role": "viewer"}, "unknown_document"),
        ("/v1/acl", {"document": document}, "known"),
        ("/v1/revoke", access | {"principal": "user:Ann"}, "unknown_grant"),
        ("/v1/revoke", access, "known"),
        ("/v1/group/add", member, "unknown_group"),
        ("/v1/group/remove", member | {"principal": "user:bob"}, "unknown_member"),
        ("/v1/delete", {"document": f"user:{document}"}, "unknown_document"),
        ("/v1/delete-account", {"principal": f"user:{document}"}, "untracked"),
    ]:
        assert agent.post(path, **fields)["target"] == expected, path


def test_null_if_version_is_a_condition(agent, document):
    write = build_write(document, build_grant("user:ann"), build_grant("user:bob"))
    version = agent.post("/v1/write", **write, if_version=None)["leaf_index"]
    assert agent.post("/v1/write", 409, **write, if_version=None)["rejection"] == "version_mismatch"
    for wrong_version in (None, version + 1):
        agent.post("/v1/trash", 409, document=document, if_version=wrong_version)
    assert agent.post("/v1/trash", document=document, if_version=version)["changed"]


def test_batches_keep_their_order(agent, document):
    documents = [f"{document}-{index}" for index in range(600)]
    writes = [build_write(name, build_grant("user:ann", "editor")) for name in documents[::3]]
    assert len(agent.post("/v1/writes", writes=writes)["results"]) == 200
    checks = [
        {"document": name, "principal": "user:ann", "role": ["editor", "owner"][index % 2]}
        for index, name in enumerate(documents)
    ]
    decisions = [
        result["decision"] for result in agent.post("/v1/checks", checks=checks)["results"]
    ]
    assert decisions == (["allowed"] + ["denied"] * 5) * 100
    assert (
        agent.post("/v1/checks", checks=[])
        == agent.post("/v1/writes", writes=[])
        == {"results": []}
    )


def test_batch_with_a_rejected_write_is_no_success(agent, document):
    grant = build_grant("user:ann")
    writes = [build_write(document, grant), build_write(document + "2", grant) | {"if_version": 0}]
    reply = agent.post("/v1/writes", 409, writes=writes)
    assert reply["error"] == "partial_failure"
    assert [result.get("error") for result in reply["results"]] == [None, "rejected"]


@pytest.mark.parametrize(
    "changes",
    [[], [{"action": "delete", "principal": "user:ann"}], [{"action": "trash"}] * 1001],
    ids=["empty", "delete with a principal", "too many"],
)
def test_batch_with_an_invalid_write_changes_nothing(agent, document, changes):
    writes = [build_write(document, build_grant("user:ann")), build_write(document, *changes)]
    assert "writes[1]" in agent.post("/v1/writes", 400, writes=writes)["message"]
    assert agent.post("/v1/history", document=document)["entries"] == []


CHECK = {"document": "d", "principal": "user:ann"}


@pytest.mark.parametrize(
    ("path", "body", "expected_message"),
    [
        ("/v1/check", CHECK | {"roles": "owner"}, "unknown field `roles`"),
        ("/v1/check", CHECK | {"role": None}, "role: invalid type: null"),
        ("/v1/check", CHECK | {"role": "admin"}, "invalid role"),
        ("/v1/check", CHECK | {"document": "d" * 257}, "limit of 256"),
        ("/v1/check", CHECK | {"document": "a\nb"}, "control character"),
        ("/v1/check", {"document": "d"}, "missing field `principal`"),
        ("/v1/check", '{"document": "d", "document": "e"}', "duplicate field"),
        ("/v1/check", json.dumps(CHECK) + "}", "trailing characters"),
        ("/v1/check", '["d", "user:ann"]', "JSON object"),
        ("/v1/check", "", "JSON object"),
        ("/v1/checks", {"checks": [CHECK, CHECK | {"principal": "ann"}]}, "checks[1].principal"),
        ("/v1/checks", {"checks": [CHECK] * 10_001}, "limit of 10000"),
        ("/v1/group/list", {"group": "staff"}, "expected group:ID"),
        ("/v1/account-status", {"principal": "anyone"}, "expected user:ID or service:ID"),
        ("/v1/history", {"document": "d", "group": "group:g"}, "exactly one"),
        ("/v1/changes", {"since": {}}, "invalid since"),
    ],
)
def test_invalid_input_names_its_cause(agent, path, body, expected_message):
    reply = agent.send_request("POST", path, body)
    assert (reply.status, reply.body["error"]) == (400, "bad_input")
    assert expected_message in reply.body["message"]


def test_body_must_be_json_within_the_size_limit(agent):
    assert (
        agent.send_request("POST", "/v1/check", CHECK, {"Content-Type": "text/plain"}).status == 415
    )
    chunks = (character.encode() for character in json.dumps(CHECK))
    headers = {"Content-Type": "Application/JSON; charset=utf-8"}
    assert agent.send_request("POST", "/v1/check", chunks, headers).status == 200
    assert agent.send_request("POST", "/v1/check", json.dumps(CHECK).ljust(16 << 20)).status == 200
    headers = JSON_HEADERS | {"Content-Length": str((16 << 20) + 1)}
    assert agent.send_request("POST", "/v1/check", None, headers).status == 413


def test_check_sees_another_clients_revocation(cluster, agent, document):
    agent.post("/v1/grant", document=document, principal="user:ann", role="owner")
    assert agent.get_decision(document, "user:ann") == "allowed"
    cluster.run_client("revoke", document, "user:ann")
    assert agent.get_decision(document, "user:ann") == "denied"


def test_concurrent_callers_read_their_own_writes(agent, document):
    def alternate_access(index):
        access = {"document": document, "principal": f"user:{index}"}
        for _ in range(10):
            agent.post("/v1/grant", **access, role="viewer")
            assert agent.get_decision(**access) == "allowed"
            agent.post("/v1/revoke", **access)
            assert agent.get_decision(**access) == "denied"

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(alternate_access, range(16)))


def test_included_proof_verifies_offline(cluster, agent, document, tmp_path):
    agent.post("/v1/grant", document=document, principal="user:ann", role="owner")
    result = agent.post("/v1/check", document=document, principal="user:ann", include_proof=True)
    text, nonce = json.dumps(result["proof"]), bytes.fromhex(result["nonce"])
    decision = verify_saved_check(text, cluster.root_key, nonce, document, "user:ann")
    assert decision == Decision("allowed", "owner")
    path = tmp_path / "proof.json"
    path.write_text(text)
    run_program("verify", path, "--nonce", nonce.hex(), "--config", cluster.config_path)


def test_included_history_proof_verifies_offline(cluster, agent, document, tmp_path):
    agent.post("/v1/grant", document=document, principal="user:ann", role="owner")
    agent.post("/v1/trash", document=document)
    result = agent.post("/v1/history", document=document, include_proof=True)
    path = tmp_path / "proof.json"
    path.write_text(json.dumps(result["proof"]))
    verified = cluster.run_client("verify", path, "--nonce", result["nonce"])
    assert len(verified["entries"]) == 2
    assert verified["entries"] == result["entries"]


def test_cursors_are_those_of_the_command_line(cluster, agent, tmp_path):
    path = tmp_path / "cursor.json"
    cluster.run_client("heads", "--save", path)
    cursor = agent.post("/v1/heads", since=json.loads(path.read_text()))["cursor"]
    assert len(verify_saved_heads(json.dumps(cursor), cluster.root_key)) == 64
    cursor["heads"][0]["size"] += 1
    agent.post("/v1/heads", 400, since=cursor)


def test_reconcile_reports_what_the_cursor_missed(agent, document):
    documents = deleted, trashed, changed, _ = [f"{document}-{index}" for index in range(4)]
    group, user = f"group:{document}", f"user:{document}"
    agent.post("/v1/writes", writes=[build_write(name, build_grant(user)) for name in documents])
    cursor = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/delete", document=deleted)
    agent.post("/v1/trash", document=trashed)
    agent.post("/v1/revoke", document=changed, principal=user)
    agent.post("/v1/group/add", group=group, principal=user)
    agent.post("/v1/delete-account", principal=user)

    expected = {
        "deleted": [deleted],
        "trashed": [trashed],
        "changed": [changed],
        "document_count": 5,
        "unknown_count": 1,
    }
    request = {"documents": [*documents, document], "since": cursor}
    assert agent.post("/v1/reconcile", **request, documents_only=True) == expected
    result = agent.post("/v1/reconcile", **request)
    new_cursor = result.pop("cursor")
    expected |= {"suspended_accounts": [], "resumed_accounts": []}
    assert result == expected | {"changed_groups": [group], "deleted_accounts": [user]}
    result = agent.post("/v1/reconcile", documents=documents, since=new_cursor)
    assert (result["deleted"], result["changed"], result["changed_groups"]) == ([deleted], [], [])


@pytest.mark.parametrize("fields", [{}, {"since": None}, {"documents_only": True}])
def test_reconcile_without_a_cursor_returns_only_what_it_computed(agent, document, fields):
    agent.post("/v1/delete", document=document)
    result = agent.post("/v1/reconcile", documents=[document], **fields)
    assert result == {"deleted": [document], "trashed": [], "document_count": 1, "unknown_count": 0}


def test_reconcile_of_a_wrong_list_keeps_the_cursor(agent, document):
    other = f"{document}-other"
    for name in (document, other):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    since = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/revoke", document=document, principal="user:ann")

    def list_changed(result):
        return agent.post("/v1/reconcile", documents=[document], since=result["cursor"])["changed"]

    for documents in ([], [f"{document} "], [f"{document} ", other]):
        result = agent.post("/v1/reconcile", documents=documents, since=since)
        assert list_changed(result) == [document]
        assert result["cursor_not_advanced"]
        result = agent.post("/v1/reconcile", documents=documents, since=since, assume_complete=True)
        assert "cursor_not_advanced" not in result
        lines = agent.post("/v1/changes", since=result["cursor"])
        assert [line.get("document") for line in lines] == [document, None]
        assert result["cursor"]["heads"] != since["heads"]
        assert list_changed(result) == [document]


def test_reconcile_reports_only_the_listed_principals(agent, document):
    groups = [f"group:{document}-{index}" for index in range(2)]
    accounts = [f"user:{document}-{index}" for index in range(2)]
    agent.post("/v1/grant", document=document, principal="user:ann", role="viewer")
    request = {"documents": [document], "principals": [groups[0], accounts[0], "user:ann"]}
    since = agent.post("/v1/heads")["cursor"]
    for group, account in zip(groups, accounts, strict=True):
        agent.post("/v1/group/add", group=group, principal="user:ann")
        agent.post("/v1/delete-account", principal=account)
    result = agent.post("/v1/reconcile", since=since, **request)
    assert (result["changed_groups"], result["deleted_accounts"]) == (groups[:1], accounts[:1])
    assert "cursor_not_advanced" not in result
    for fields in ({}, {"since": since, "documents_only": True}):
        assert agent.send_request("POST", "/v1/reconcile", request | fields).status == 400


def test_lists_of_changed_principals_span_several_parts(agent, document):
    since = agent.post("/v1/heads")["cursor"]
    groups = [f"group:{document}-{index}" for index in range(600)]
    changes = [{"action": "add", "principal": "user:ann"}]
    agent.post(
        "/v1/writes", writes=[{"kind": "group", "group": it, "changes": changes} for it in groups]
    )
    agent.post("/v1/suspend-account", principal=f"user:{document}")
    result = agent.post("/v1/reconcile", since=since, documents=[], assume_complete=True)
    assert sorted(result["changed_groups"]) == sorted(groups)
    assert (result["deleted_accounts"], result["suspended_accounts"]) == ([], [f"user:{document}"])


def test_listing_of_several_batches_is_one_json_object(agent, document):
    principals = [f"user:{index:05}" for index in range(66_000)]
    for start in range(0, len(principals), 1_000):
        grants = [build_grant(principal) for principal in principals[start : start + 1_000]]
        agent.post("/v1/writes", writes=[build_write(document, *grants)])
    listing = agent.post("/v1/acl", document=document)
    assert [entry["principal"] for entry in listing["entries"]] == principals
    assert (listing["status"], listing["target"]) == ("active", "known")


def test_long_change_stream_resumes_from_an_intermediate_cursor(agent, document):
    cursor = agent.post("/v1/heads")["cursor"]
    documents = [f"{document}-{index}" for index in range(10_500)]
    for batch in (documents[:10_000], documents[10_000:]):
        agent.post("/v1/writes", writes=[build_write(name, {"action": "trash"}) for name in batch])
    lines = agent.post("/v1/changes", since=cursor)
    assert sorted(line["document"] for line in lines if "document" in line) == sorted(documents)
    middle, last = [index for index, line in enumerate(lines) if line["kind"] == "cursor"]
    assert (lines[middle]["is_caught_up"], lines[last]["is_caught_up"]) == (False, True)
    resumed = agent.post("/v1/changes", since=lines[middle]["cursor"])
    assert len(resumed) < 1000
    assert {line.get("document") for line in lines[:middle] + resumed} == {*documents, None}


def test_change_stream_omits_ineffective_writes_unless_asked(agent, document):
    cursor = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/untrash", document=document)
    assert [line["kind"] for line in agent.post("/v1/changes", since=cursor)] == ["cursor"]
    assert agent.post("/v1/changes", since=cursor, all=True)[0]["outcome"] == "unchanged"


def test_followed_stream_delivers_later_changes(agent, document):
    body = json.dumps({"since": agent.post("/v1/heads")["cursor"], "follow": True})
    with contextlib.closing(agent.open_connection()) as connection:
        connection.request("POST", "/v1/changes", body, JSON_HEADERS)
        lines = map(json.loads, connection.getresponse())
        assert next(lines)["is_caught_up"]
        for action in ("trash", "delete"):
            agent.post(f"/v1/{action}", document=document)
            assert next(lines)["changes"] == [{"action": action}]
            assert next(lines)["is_caught_up"]
