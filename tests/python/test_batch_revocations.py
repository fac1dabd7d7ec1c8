"""A batch's revocations and moves need no cell that only its other items need."""

import pytest

from local_agent import build_grant, build_write, start_agent
from local_cluster import wait_until
from test_agent_deadlines import find_documents, pause_second_cell


def send_beside_stopped_cell(cluster, config_path, writes):
    with start_agent(config_path, timeout="12s") as agent:
        wait_until(lambda: agent.get("/ready").status == 200)
        with pause_second_cell(cluster):
            agent.send_request("POST", "/v1/writes", {"writes": writes})


def revoke_beside_stopped_cell(cluster, agent, config_path, document, build_writes):
    """Send a batch that revokes `anyone` on `document`, and return the later decision."""
    agent.post("/v1/grant", document=document, principal="anyone", role="editor")
    revocation = build_write(document, {"action": "revoke", "principal": "anyone"})
    send_beside_stopped_cell(cluster, config_path, build_writes(revocation))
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


def test_revocation_waits_for_no_move_below_an_unread_folder(
    cluster, manifest, agent, config_path, document
):
    outer, inner = find_documents(manifest.cells[0], document, 2)
    (remote,) = find_documents(manifest.cells[1], document, 1)
    agent.post("/v1/set-parent", document=inner, parent=outer)
    moves = [
        build_write(remote, {"action": "clear_parent"}),
        build_write(inner, {"action": "set_parent", "parent": remote}),
        build_write(outer, {"action": "set_parent", "parent": inner}),
    ]
    decision = revoke_beside_stopped_cell(
        cluster, agent, config_path, outer, lambda revocation: [*moves, revocation]
    )
    assert decision == "denied"


def test_revocation_waits_for_no_deferred_move_of_its_document(
    cluster, manifest, agent, config_path, document
):
    outer, inner = find_documents(manifest.cells[0], document, 2)
    (remote,) = find_documents(manifest.cells[1], document, 1)
    agent.post("/v1/set-parent", document=outer, parent=remote)
    agent.post("/v1/set-parent", document=inner, parent=outer)
    moves = [
        build_write(remote, {"action": "clear_parent"}),
        build_write(inner, {"action": "clear_parent"}),
        build_write(outer, {"action": "set_parent", "parent": inner}),
    ]
    decision = revoke_beside_stopped_cell(
        cluster, agent, config_path, outer, lambda revocation: [*moves, revocation]
    )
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


def test_move_into_a_paused_cell_fails_no_other_move(
    cluster, manifest, agent, config_path, document
):
    root, folder, child, other = find_documents(manifest.cells[0], document, 4)
    (remote,) = find_documents(manifest.cells[1], document, 1)
    agent.post("/v1/set-parent", document=folder, parent=root)
    agent.post("/v1/grant", document=root, principal="anyone", role="viewer")
    moves = [(child, folder), (other, remote)]
    writes = [build_write(it, {"action": "set_parent", "parent": parent}) for it, parent in moves]
    send_beside_stopped_cell(cluster, config_path, writes)
    assert agent.get_decision(child, "anyone") == "allowed"
