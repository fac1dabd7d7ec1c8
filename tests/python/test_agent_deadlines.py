"""No request hangs or ends the agent, and an outage fails only the items that need its cell."""

import itertools

from independent_verifier import keys
from local_agent import start_agent
from local_cluster import pause_nodes, run_program

OVERFLOWING_DURATION = f"{2**64 - 1}s 1000000000ns"
LONGEST_DURATION = f"{2**64 - 1}s"


def find_documents(cell, prefix, count):
    names = (f"{prefix}-{index}" for index in range(1000))
    shards = ((name, keys.get_shard(keys.get_document_object(name), 64)) for name in names)
    return [name for name, shard in shards if cell.shards >> shard & 1][:count]


def pause_second_cell(cluster):
    return pause_nodes([node for node in cluster.list_nodes() if node["cell"] == 1])


def test_batch_of_checks_with_an_unavailable_ancestor_ends(
    cluster, manifest, agent, config_path, document
):
    top_level, *chain = find_documents(manifest.cells[0], document, 17)
    chain += find_documents(manifest.cells[1], document, 1)
    for child, parent in itertools.pairwise(chain):
        agent.post("/v1/set-parent", document=child, parent=parent)
    nested = {"document": chain[0], "principal": "anyone"}
    checks = [nested | {"document": top_level}] + [nested] * 9_999
    with start_agent(config_path, timeout="4s") as batch_agent:
        # These use up the restore class, and give the agent its hints for the ancestors.
        batch_agent.send_request("POST", "/v1/checks", {"checks": checks[:1] * 10_000})
        batch_agent.send_request("POST", "/v1/check", nested)
        with pause_second_cell(cluster):
            results = batch_agent.post("/v1/checks", 503, checks=checks)["results"]
    assert {result.get("error") for result in results[1:]} == {"unavailable"}


def test_overflowing_expiry_is_bad_input(cluster, config_path, document):
    grant = {"document": document, "principal": "user:ann", "role": "viewer"}
    with start_agent(config_path) as agent:
        for expiry in (OVERFLOWING_DURATION, LONGEST_DURATION):
            assert agent.post("/v1/grant", 400, **grant, expires_at=expiry)["error"] == "bad_input"
        assert agent.get_decision(document, "user:ann") == "denied"
    arguments = ("grant", *grant.values(), "--config", config_path)
    for option in ("--expires", "--timeout"):
        run_program(*arguments, option, OVERFLOWING_DURATION, exit_codes=(2,))
