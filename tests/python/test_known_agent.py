"""Known issues of the agent."""

from known_issue import expect_result, known_issue
from local_agent import build_grant, build_write, start_agent
from local_cluster import wait_until
from test_agent_deadlines import find_documents, pause_second_cell


def revoke_beside_stopped_cell(cluster, agent, config_path, document, build_writes):
    """Send a batch that revokes `anyone` on `document`, and return the later decision."""
    agent.post("/v1/grant", document=document, principal="anyone", role="editor")
    revocation = build_write(document, {"action": "revoke", "principal": "anyone"})
    with start_agent(config_path, timeout="6s") as batch_agent:
        wait_until(lambda: batch_agent.get("/ready").status == 200)
        with pause_second_cell(cluster):
            batch_agent.send_request("POST", "/v1/writes", {"writes": build_writes(revocation)})
    return agent.get_decision(document, "anyone")


@known_issue
def test_revocation_after_a_deferred_move_needs_no_other_cell(
    cluster, manifest, agent, config_path, document
):
    outer, inner = find_documents(manifest.cells[0], document, 2)
    folder, child = find_documents(manifest.cells[1], document, 2)
    agent.post("/v1/set-parent", document=inner, parent=outer)

    def build_writes(revocation):
        return [
            build_write(inner, {"action": "clear_parent"}),
            build_write(outer, {"action": "set_parent", "parent": inner}),
            revocation,
            build_write(folder, build_grant("user:ann")),
            build_write(child, {"action": "set_parent", "parent": folder}),
        ]

    decision = revoke_beside_stopped_cell(cluster, agent, config_path, outer, build_writes)
    expect_result(decision, right="denied", known="allowed")


@known_issue
def test_short_link_in_a_paused_cell_fails_no_revocation(
    cluster, manifest, agent, config_path, document
):
    local, remote = (find_documents(cell, document, 1)[0] for cell in manifest.cells)
    grant = build_write(remote, build_grant("link:short"))
    decision = revoke_beside_stopped_cell(
        cluster, agent, config_path, local, lambda revocation: [revocation, grant]
    )
    expect_result(decision, right="denied", known="allowed")
