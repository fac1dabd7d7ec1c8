"""The agent fails closed."""

import contextlib
import http.client
import json
import shutil

import pytest

from independent_verifier import keys
from local_agent import JSON_HEADERS, build_evaluation, start_agent
from local_cluster import pause_nodes, run_program, start_cluster, wait_until


def find_document(cell):
    names = (f"fault-{index}" for index in range(1000))
    return next(
        n for n in names if cell.shards >> keys.get_shard(keys.get_document_object(n), 64) & 1
    )


def pause_majority(cluster):
    return pause_nodes([node for node in cluster.list_nodes() if node["cell"] == 0][:3])


def test_outage_is_never_a_decision(cluster, manifest, config_path):
    stalled, healthy = map(find_document, manifest.cells)
    checks = [{"document": document, "principal": "anyone"} for document in (stalled, healthy)]
    for document in (stalled, healthy):
        cluster.run_client("grant", document, "anyone", "viewer")
    with start_agent(config_path, timeout="500ms") as agent:

        def get_batch_outcomes():
            results = agent.post("/v1/checks", 503, checks=checks)["results"]
            assert results[0]["error"] == "unavailable"
            return [result.get("decision") for result in results]

        wait_until(lambda: agent.send_request("POST", "/v1/check", checks[0]).status == 200)
        with pause_majority(cluster):
            for path, body in [
                ("/v1/reconcile", {"documents": [stalled]}),
                ("/v1/check", checks[0]),
                ("/v1/acl", {"document": stalled}),
                ("/v1/changes", {}),
                ("/access/v1/evaluation", build_evaluation(stalled)),
                ("/access/v1/evaluations", {"evaluations": [build_evaluation(stalled)]}),
            ]:
                reply = agent.send_request("POST", path, body)
                assert (reply.status, reply.headers["Retry-After"]) == (503, "1"), path
            wait_until(lambda: get_batch_outcomes() == [None, "allowed"])
        wait_until(lambda: agent.send_request("POST", "/v1/check", checks[0]).status == 200)


def test_outage_aborts_a_change_stream(cluster, agent, config_path):
    body = json.dumps({"since": agent.post("/v1/heads")["cursor"], "follow": True})
    with (
        start_agent(config_path, timeout="3s") as follower,
        contextlib.closing(follower.open_connection()) as connection,
    ):
        wait_until(lambda: follower.get("/ready").status == 200)
        connection.request("POST", "/v1/changes", body, JSON_HEADERS)
        stream = connection.getresponse()
        assert json.loads(stream.readline())["is_caught_up"]
        with pause_majority(cluster), pytest.raises(http.client.IncompleteRead):
            stream.read()


def test_ready_lists_the_uncertified_shards(cluster, manifest, config_path):
    expected = [shard for shard in range(64) if manifest.cells[0].shards >> shard & 1]
    with contextlib.ExitStack() as outage:
        outage.enter_context(pause_majority(cluster))
        with start_agent(config_path, timeout="2s") as agent:
            wait_until(lambda: agent.get("/ready").body["uncertified_shards"] == expected)
            wait_until(lambda: "unavailable" in agent.get("/ready").body.get("message", ""))
            assert agent.get("/ready").status == 503
            outage.close()
            wait_until(lambda: agent.get("/ready").status == 200)
            assert agent.get("/ready").body == {
                "ready": True,
                "uncertified_shards": [],
                "forked_shards": [],
            }


def test_agent_is_unready_while_it_cannot_store_its_heads(config_path, document):
    lock_path = config_path.with_suffix("") / "heads.lock"
    unusable_lock_path = lock_path.with_name("unusable")

    def prevent_writes():
        # File permissions would not stop a test that runs as root.
        unusable_lock_path.symlink_to(".")
        unusable_lock_path.replace(lock_path)

    with start_agent(config_path) as agent:
        wait_until(lambda: agent.get("/ready").status == 200)
        prevent_writes()
        agent.post("/v1/trash", document=document)
        wait_until(lambda: agent.get("/ready").status == 503)
        assert lock_path.name in agent.get("/ready").body["message"]
        lock_path.unlink()
        wait_until(lambda: agent.get("/ready").status == 200)
    prevent_writes()
    # The stored heads are current, so this agent has no new head to store.
    with start_agent(config_path) as agent:

        def has_reported_the_cause():
            reply = agent.get("/ready")
            assert reply.status == 503
            return lock_path.name in reply.body.get("message", "")

        wait_until(has_reported_the_cause)
        agent.process.terminate()
        assert agent.process.wait(timeout=120) == 2


def test_unacknowledged_write_has_an_unknown_outcome(document):
    with start_cluster() as cluster, start_agent(cluster.config_path, timeout="3s") as agent:
        wait_until(lambda: agent.get("/ready").status == 200)
        with pause_nodes(cluster.list_nodes()):
            assert agent.post("/v1/delete", 503, document=document)["error"] == "outcome_unknown"


def test_rollback_of_every_disk_is_reported_with_evidence(document):
    access = {"document": document, "principal": "user:ann"}
    with start_cluster() as cluster, start_agent(cluster.config_path, "--no-fork-report") as agent:
        agent.post("/v1/grant", **access, role="owner")
        nodes = cluster.list_nodes()
        run_program("cluster", "down", "--dir", cluster.directory)
        for node in nodes:
            shutil.copytree(node["data_directory"], node["data_directory"] + ".backup")
        run_program("cluster", "up", "--dir", cluster.directory)
        shard = agent.post("/v1/revoke", **access)["shard"]
        run_program("cluster", "down", "--dir", cluster.directory)
        for node in nodes:
            shutil.rmtree(node["data_directory"])
            shutil.rmtree(node["runtime_directory"], ignore_errors=True)
            shutil.move(node["data_directory"] + ".backup", node["data_directory"])
        run_program("cluster", "up", "--dir", cluster.directory)

        assert agent.post("/v1/check", 502, **access)["error"] == "verification_failed"
        ready = agent.get("/ready")
        assert (ready.status, ready.body["forked_shards"]) == (503, [shard])
        (evidence_path,) = agent.socket_path.parent.glob("fork-*.json")
        result = cluster.run_client("verify", evidence_path, exit_codes=(4,))
        assert result["evidence"] == "reported_rollback"
        agent.stop()
        assert not any(node["fenced_shards"] for node in cluster.list_nodes())
        with start_agent(cluster.config_path) as restarted:
            restarted.post("/v1/check", 502, **access)
            shards = list(range(64))
            wait_until(lambda: all(it["fenced_shards"] == shards for it in cluster.list_nodes()))
            restarted.post("/v1/check", 502, **access)
