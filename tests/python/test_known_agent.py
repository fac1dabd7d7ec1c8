"""Known issues of the agent."""

import contextlib
import json
import select

from known_issue import expect_result, known_issue
from local_agent import JSON_HEADERS, build_evaluation, start_agent
from test_agent_deadlines import find_documents, pause_second_cell

BLOCKING_BATCH_COUNT = 8


@known_issue
def test_authzen_denies_a_batch_item_without_an_id(agent, document):
    evaluations = [{}, {"resource": {"type": "document"}}]
    request = build_evaluation(document) | {"evaluations": evaluations}
    status = agent.send_request("POST", "/access/v1/evaluations", request).status
    expect_result(status, right=200, known=400)


@known_issue
def test_listing_for_a_stopped_cell_fails_no_other(cluster, manifest, config_path, document):
    documents = [find_documents(cell, document, 1)[0] for cell in reversed(manifest.cells)]
    with start_agent(config_path, timeout="3s") as agent, pause_second_cell(cluster):
        status = agent.send_request("POST", "/v1/acls", {"documents": documents}).status
    expect_result(status, right=200, known=503)


@known_issue
def test_batches_that_wait_for_a_stopped_cell_block_no_other(cluster, manifest, config_path):
    local, remote = (
        {"document": find_documents(cell, "blocked", 1)[0], "principal": "anyone"}
        for cell in manifest.cells
    )
    with contextlib.ExitStack() as stack:
        agent = stack.enter_context(start_agent(config_path, timeout="10m"))
        # This uses up the restore class, whose batches wait for the heads of all cells.
        agent.post("/v1/checks", checks=[local] * 10_000)
        stack.enter_context(pause_second_cell(cluster))

        def send_batch(checks):
            connection = stack.enter_context(contextlib.closing(agent.open_connection()))
            connection.request("POST", "/v1/checks", json.dumps({"checks": checks}), JSON_HEADERS)
            return connection.sock

        for _ in range(BLOCKING_BATCH_COUNT):
            send_batch([local] * 255 + [remote])
        # The first attempts may overtake those batches.
        attempts = (select.select([send_batch([local])], [], [], 10)[0] for _ in range(500))
        expect_result(all(attempts), right=True, known=False)
