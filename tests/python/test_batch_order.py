"""A batch keeps its order where a role, an expiry or the agent's own validation decides a write."""

import time

from local_agent import build_grant, build_write, start_agent
from local_cluster import wait_until
from test_agent_deadlines import find_documents, pause_second_cell


def test_actor_gives_up_a_folder_after_its_writes_below_it(agent, document):
    children = [f"{document}-{index}" for index in range(200)]
    agent.post("/v1/grant", document=document, principal="user:ann", role="owner")
    move = {"action": "set_parent", "parent": document}
    agent.post("/v1/writes", writes=[build_write(child, move) for child in children])
    grants = [build_write(child, build_grant("user:bob")) for child in children]
    revocation = build_write(document, {"action": "revoke", "principal": "user:ann"})
    writes = [*grants[:100], revocation, *grants[100:]]
    reply = agent.post("/v1/writes", 409, writes=writes, actor="user:ann", require_role="owner")
    rejections = [result.get("rejection") for result in reply["results"]]
    assert rejections == [None] * 101 + ["missing_role"] * 100


def test_write_of_an_actor_follows_the_revocation_of_its_role(agent, document):
    agent.post("/v1/grant", document=document, principal="user:ann", role="owner")
    changes = [{"action": "revoke", "principal": "user:ann"}, build_grant("user:bob")]
    writes = [build_write(document, change) for change in changes]
    reply = agent.post("/v1/writes", 409, writes=writes, actor="user:ann", require_role="owner")
    assert [result.get("rejection") for result in reply["results"]] == [None, "missing_role"]


def test_expired_subgroup_forms_no_cycle(agent, document):
    first, second = f"group:{document}-first", f"group:{document}-second"
    agent.post("/v1/group/add", group=first, principal=second, expires_at="1s")
    time.sleep(1.1)
    agent.post("/v1/group/add", group=second, principal=first)
    assert "cycle" in agent.post("/v1/group/add", 400, group=first, principal=second)["message"]


def test_move_that_the_agent_withholds_keeps_its_folder(
    cluster, manifest, agent, config_path, document
):
    child, folder = find_documents(manifest.cells[0], document, 2)
    (remote,) = find_documents(manifest.cells[1], document, 1)
    agent.post("/v1/set-parent", document=child, parent=folder)
    writes = [
        build_write(child, {"action": "clear_parent"}),
        build_write(folder, {"action": "delete"}),
        build_write(remote, build_grant("link:short")),
    ]
    with start_agent(config_path, timeout="12s") as other_agent:
        wait_until(lambda: other_agent.get("/ready").status == 200)
        with pause_second_cell(cluster):
            other_agent.post("/v1/writes", 503, writes=writes)
    assert agent.post("/v1/document-status", document=child)["status"] == "active"
