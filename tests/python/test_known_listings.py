"""Known issues of large listings."""

import pytest

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from local_agent import build_grant, build_write, start_agent
from test_agent_long_reads import apply_writes


@pytest.fixture
def operator():
    with start_operator(shard_count=2) as operator:
        yield operator


def build_addition(group, *members):
    changes = [{"action": "add", "principal": it} for it in members]
    return {"kind": "group", "group": group, "changes": changes}


def fetch_last_page(agent, path, **fields):
    """Return the reply that ends the listing, which may be an error."""
    while "next_page_token" in (reply := agent.send_request("POST", path, fields)).body:
        fields["page_token"] = reply.body["next_page_token"]
    return reply


@known_issue
def test_full_page_needs_no_request_for_each_trashed_document(operator):
    item_count, trashed_count = 10, 1_000
    config_path, grant = operator.cluster.config_path, build_grant("user:ann")
    folder = operator.find_document(shard=0)
    move = {"action": "set_parent", "parent": folder}
    writes = [build_write(f"child-{it}", move) for it in range(item_count - 1)]
    trash = {"action": "trash"}
    writes += [build_write(f"trashed-{it}", grant, trash) for it in range(trashed_count)]
    apply_writes(config_path, [build_write(folder, grant), *writes])
    with start_agent(config_path, "--node", 1, timeout="10m") as agent:
        page = agent.post("/v1/list-documents", principal="user:ann", limit=item_count)
        assert len(page["documents"]) == item_count
        request_count = agent.fetch_samples()["node_requests_total"]
    expect_result(request_count < trashed_count / 5, right=True, known=False)


@known_issue
def test_account_in_too_many_groups_does_not_fail_the_listing_of_other_principals(operator):
    teams = [f"group:team-{index}" for index in range(1_200)]
    writes = [build_addition("group:company", *it) for it in (teams[:600], teams[600:])]
    writes += [build_addition(team, f"user:{index}") for index, team in enumerate(teams)]
    writes += [build_addition(teams[1], "service:indexer")]
    writes += [build_write("handbook", build_grant("group:company"))]
    config_path = operator.cluster.config_path
    apply_writes(config_path, writes)
    for part in range(4):
        groups = (f"group:project-{part}-{index}" for index in range(5_000))
        apply_writes(config_path, [build_addition(it, "service:indexer") for it in groups])
    with start_agent(config_path, timeout="10m") as agent:
        reply = fetch_last_page(agent, "/v1/list-principals", document="handbook", limit=100)
    expect_result(reply.body.get("error"), right=None, known="bad_input")


@known_issue
def test_error_of_a_listing_without_a_limit_does_not_advise_omitting_the_limit(operator):
    config_path, folders = operator.cluster.config_path, [f"folder-{it}" for it in range(10_000)]
    apply_writes(config_path, [build_write(it, build_grant("user:ann")) for it in folders])
    moves = [build_write(f"in-{it}", {"action": "set_parent", "parent": it}) for it in folders]
    apply_writes(config_path, moves)
    with start_agent(config_path, timeout="10m") as agent:
        reply = fetch_last_page(agent, "/v1/list-documents", principal="user:ann")
    assert reply.status in (200, 400), reply.body
    expect_result("without a limit" in reply.body.get("message", ""), right=False, known=True)
