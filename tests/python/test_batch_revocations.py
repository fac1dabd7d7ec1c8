"""A batch's revocation needs no cell that only its other items need."""

import pytest

from local_agent import build_grant, build_write, start_agent
from local_cluster import wait_until
from test_agent_deadlines import find_documents, pause_second_cell


def revoke_beside_stopped_cell(cluster, agent, config_path, document, build_writes):
    """Send a batch that revokes `anyone` on `document`, and return the later decision."""
    agent.post("/v1/grant", document=document, principal="anyone", role="editor")
    revocation = build_write(document, {"action": "revoke", "principal": "anyone"})
    with start_agent(config_path, timeout="12s") as batch_agent:
        wait_until(lambda: batch_agent.get("/ready").status == 200)
        with pause_second_cell(cluster):
            batch_agent.send_request("POST", "/v1/writes", {"writes": build_writes(revocation)})
    return agent.get_decision(document, "anyone")


@pytest.mark.parametrize("other_items", ["move", "expiry", "swap"])
def test_revocation_after_a_deferred_move_needs_no_other_cell(
    cluster, manifest, agent, config_path, document, other_items
):
    outer, inner = find_documents(manifest.cells[0], document, 2)
    folder, child = find_documents(manifest.cells[1], document, 2)
    agent.post("/v1/set-parent", document=inner, parent=outer)
    if other_items == "swap":
        agent.post("/v1/set-parent", document=folder, parent=child)
    first_change = {"action": "clear_parent"} if other_items == "swap" else build_grant("user:ann")
    last_write = build_write(child, {"action": "set_parent", "parent": folder})
    if other_items == "expiry":
        last_write = build_write(folder, build_grant("user:bob") | {"expires_at": "1h"})

    def build_writes(revocation):
        return [
            build_write(inner, {"action": "clear_parent"}),
            build_write(outer, {"action": "set_parent", "parent": inner}),
            revocation,
            build_write(folder, first_change),
            last_write,
        ]

    decision = revoke_beside_stopped_cell(cluster, agent, config_path, outer, build_writes)
    assert decision == "denied"


def test_short_link_in_a_paused_cell_fails_no_revocation(
    cluster, manifest, agent, config_path, document
):
    local, remote = (find_documents(cell, document, 1)[0] for cell in manifest.cells)
    grant = build_write(remote, build_grant("link:short"))
    decision = revoke_beside_stopped_cell(
        cluster, agent, config_path, local, lambda revocation: [revocation, grant]
    )
    assert decision == "denied"
