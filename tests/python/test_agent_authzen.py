"""The agent against the OpenID AuthZEN Authorization API 1.0."""

import json
from collections.abc import Mapping

import pytest

from local_agent import JSON_HEADERS, build_evaluation, start_agent

EVALUATION, EVALUATIONS = "/access/v1/evaluation", "/access/v1/evaluations"
DISCOVERY = "/.well-known/authzen-configuration"
ACTIONS = ["read", "view", "can_read", "comment", "write", "edit", "share", "delete", "can_delete"]


@pytest.mark.parametrize(
    ("role", "permitted_count"), [("viewer", 3), ("commenter", 4), ("editor", 6), ("owner", 9)]
)
def test_role_permits_its_actions(agent, document, role, permitted_count):
    agent.post("/v1/grant", document=document, principal="user:ann", role=role)
    evaluations = [build_evaluation(document, action=action) for action in ACTIONS]
    decisions = [agent.post(EVALUATION, **evaluation) for evaluation in evaluations]
    denial = {"decision": False, "context": {"reason": "denied"}}
    denied_count = len(ACTIONS) - permitted_count
    assert decisions == [{"decision": True}] * permitted_count + [denial] * denied_count
    assert agent.post(EVALUATIONS, evaluations=evaluations) == {"evaluations": decisions}


@pytest.mark.parametrize(
    ("override", "reason"),
    [
        ({"action": {"name": "publish"}}, "unknown_action"),
        ({"subject": {"type": "device", "id": "ann"}}, "unknown_subject_type"),
        ({"subject": {"type": "user:a", "id": "b"}}, "unknown_subject_type"),
        ({"resource": {"type": "folder", "id": "f"}}, "unknown_resource_type"),
        ({"subject": {"type": "user", "id": ""}}, "invalid_id"),
        ({"subject": {"type": "link", "id": "sha256:" + "0" * 64}}, "invalid_id"),
        ({"resource": {"type": "document", "id": "d" * 257}}, "invalid_id"),
    ],
)
def test_unknown_entity_is_denied_even_on_a_public_document(agent, document, override, reason):
    agent.post("/v1/grant", document=document, principal="anyone", role="owner")
    reply = agent.post(EVALUATIONS, **build_evaluation(document), evaluations=[override, {}])
    denial, permit = reply["evaluations"]
    assert (denial["decision"], denial["context"]["reason"]) == (False, reason)
    assert permit == {"decision": True}
    assert agent.post(EVALUATION, **build_evaluation(document) | override) == denial


@pytest.mark.parametrize("principal", ["service:s", "group:g", "link:0123456789abcdef", "anyone"])
def test_subject_types_and_document_states(agent, document, principal):
    subject_type, _, subject_id = principal.partition(":")
    request = build_evaluation(document) | {"subject": {"type": subject_type, "id": subject_id}}
    assert not agent.post(EVALUATION, **request)["decision"]
    agent.post("/v1/grant", document=document, principal=principal, role="viewer")
    assert agent.post(EVALUATION, **request)["decision"]
    for path, reason in [("/v1/trash", "trashed"), ("/v1/delete", "deleted")]:
        agent.post(path, document=document)
        assert agent.post(EVALUATION, **request) == {
            "decision": False,
            "context": {"reason": reason},
        }


@pytest.mark.parametrize(
    ("semantic", "actions", "expected"),
    [
        ("execute_all", ["read", "edit", "read"], [True, False, True]),
        ("deny_on_first_deny", ["read", "edit", "read"], [True, False]),
        ("permit_on_first_permit", ["edit", "read", "edit"], [False, True]),
    ],
)
def test_evaluations_semantics(agent, document, semantic, actions, expected):
    agent.post("/v1/grant", document=document, principal="user:ann", role="viewer")
    reply = agent.post(
        EVALUATIONS,
        **build_evaluation(document),
        evaluations=[{"action": {"name": action}} for action in actions],
        options={"evaluations_semantic": semantic, "unknown": 1},
    )
    assert [item["decision"] for item in reply["evaluations"]] == expected


def test_unknown_fields_are_ignored_and_an_empty_batch_is_one_evaluation(agent, document):
    agent.post("/v1/grant", document=document, principal="user:ann", role="viewer")
    request = build_evaluation(document) | {"context": {"ip": "::1"}, "unknown": [1]}
    request["subject"]["properties"] = {"department": "sales"}
    extra: Mapping[str, object]
    for path, extra in [(EVALUATION, {}), (EVALUATIONS, {}), (EVALUATIONS, {"evaluations": []})]:
        assert agent.post(path, **request, **extra) == {"decision": True}


@pytest.mark.parametrize("field", ["subject", "action", "resource"])
def test_mistyped_field_fails_the_whole_request(agent, field):
    complete = build_evaluation("d")
    invalid = complete | {field: "text"}
    assert field in agent.post(EVALUATION, 400, **invalid)
    assert field in agent.post(EVALUATIONS, 400, **invalid, evaluations=[{}])
    message = agent.post(EVALUATIONS, 400, evaluations=[complete, invalid])
    assert f"evaluations[1].{field}" in message


@pytest.mark.parametrize("field", ["subject", "action", "resource"])
def test_missing_field_fails_a_single_evaluation(agent, field):
    complete = build_evaluation("d")
    missing = {name: value for name, value in complete.items() if name != field}
    for invalid in (missing, complete | {field: {}}):
        assert field in agent.post(EVALUATION, 400, **invalid)


@pytest.mark.parametrize("field", ["subject", "action", "resource"])
def test_missing_field_denies_only_its_item_of_a_batch(agent, document, field):
    agent.post("/v1/grant", document=document, principal="anyone", role="owner")
    complete = build_evaluation(document)
    cases = {field: {name: value for name, value in complete.items() if name != field}}
    for key in complete[field]:
        partial = {name: value for name, value in complete[field].items() if name != key}
        cases[f"{field}.{key}"] = complete | {field: partial}
    body: object
    for path, invalid in cases.items():
        denial = {"decision": False, "context": {"reason": "missing_field", "message": path}}
        for body in (
            {"evaluations": [invalid, complete]},
            invalid | {"evaluations": [{}, complete]},
        ):
            reply = agent.send_request("POST", EVALUATIONS, json.dumps(body))
            assert reply.body == {"evaluations": [denial, {"decision": True}]}


def test_request_id_is_echoed_on_success_and_error(agent):
    headers = JSON_HEADERS | {"X-Request-ID": "request 7"}
    body: object
    for body, use_tcp, status in [
        (build_evaluation("d"), False, 200),
        ({}, False, 400),
        (None, True, 401),
    ]:
        reply = agent.send_request("POST", EVALUATION, body, headers, use_tcp)
        assert (reply.status, reply.headers["X-Request-ID"]) == (status, "request 7")


def test_discovery_names_the_url_that_was_asked(agent, config_path):
    headers = {"Authorization": f"Bearer {agent.token_path.read_text().strip()}"}
    assert agent.send_request("GET", DISCOVERY, None, headers, use_tcp=True).body == {
        "policy_decision_point": agent.url,
        "access_evaluation_endpoint": agent.url + EVALUATION,
        "access_evaluations_endpoint": agent.url + EVALUATIONS,
        "search_subject_endpoint": agent.url + "/access/v1/search/subject",
        "search_resource_endpoint": agent.url + "/access/v1/search/resource",
        "search_action_endpoint": agent.url + "/access/v1/search/action",
    }
    with start_agent(config_path, "--public-url", "https://pdp.example/") as proxied:
        assert proxied.get(DISCOVERY).body["policy_decision_point"] == "https://pdp.example"
