"""While a cell is paused, only the listings and the checks that need it fail or wait."""

import contextlib

from local_agent import start_agent
from test_agent_deadlines import find_documents, pause_second_cell
from test_agent_memory import send_request


def test_listing_for_a_stopped_cell_fails_no_other(cluster, manifest, config_path, document):
    local, remote = (find_documents(cell, document, 1)[0] for cell in manifest.cells)
    with start_agent(config_path, timeout="6s") as agent, pause_second_cell(cluster):
        lines = agent.post("/v1/acls", documents=[remote, local] * 5_000)
        assert [line.get("error") for line in lines] == ["unavailable", None] * 5_000
        assert agent.post("/v1/acls", 503, documents=[remote] * 2)["error"] == "unavailable"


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
        for checks in [[local] * 255 + [remote]] * 32 + [[local, remote] * 5_000] * 8:
            send_request(stack, agent, "/v1/checks", {"checks": checks})
        # The first attempts may overtake those batches. Each fails after 120 s without a response.
        for check_count in [1] * 500 + [2_000]:
            agent.post("/v1/checks", checks=[local] * check_count)
