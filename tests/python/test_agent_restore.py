"""The agent's first calls are a restore, and its later ones are not."""

import http.client
import re
import sqlite3
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from local_agent import Agent, build_evaluation, build_grant, build_write, start_agent
from local_cluster import REPOSITORY, Cluster, start_cluster, start_process, wait_until

CELL_COUNT = 2
# After these, the agent's readiness fetches the first heads by itself, and probes its credential.
FIRST_CALL_TIMEOUT_SECONDS = 0.5
ANSWER_AGE_SECONDS_MAX = 1
CHECKS = [{"document": f"d{index}", "principal": "user:ann"} for index in range(256)]


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """A cluster without other clients, on which `user:ann` has each of CHECKS through a group."""
    with start_cluster(node_count=5 * CELL_COUNT) as running:
        with start_agent(running.config_path) as agent:
            for index in range(8):
                agent.post("/v1/group/add", group=f"group:g{index}", principal="user:ann")
            writes = [
                build_write(check["document"], build_grant(f"group:g{index % 8}"))
                for index, check in enumerate(CHECKS)
            ]
            agent.post("/v1/writes", writes=writes)
        yield running


class RequestCounter:
    """Counts the nodes' requests by class, their certified nonces and their refusals."""

    def __init__(self, cluster: Cluster) -> None:
        self._addresses = [node["metrics_address"] for node in cluster.list_nodes()]
        self._previous: Counter[str] = Counter()
        self.take_counts()

    def take_counts(self) -> Counter[str]:
        """Return the increase since the previous call."""
        totals: Counter[str] = Counter()
        pattern = r'(?:request_seconds_count\{class="(\w+)"\}|round_nonces_total) (\d+)'
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for address in self._addresses:
            with opener.open(f"http://{address}/metrics", timeout=60) as response:
                text = response.read().decode()
            for request_class, count in re.findall(pattern, text):
                totals[request_class or "nonces"] += int(count)
            totals["refusals"] += sum(map(int, re.findall(r"refusals_total\{.*\} (\d+)", text)))
        increase, self._previous = totals - self._previous, totals
        return increase


def send_first_call(agent: Agent, kind: str) -> None:
    if kind == "checks":
        results = agent.post("/v1/checks", checks=CHECKS)["results"]
        assert all(result["decision"] == "allowed" for result in results)
        assert None not in [result["version"] for result in results]
    elif kind == "omit_versions":
        results = agent.post("/v1/checks", checks=CHECKS, omit_versions=True)["results"]
        assert {(result["decision"], "version" in result) for result in results} == {
            ("allowed", False)
        }
    elif kind == "check":
        assert agent.get_decision("d0", "user:ann") == "allowed"
    elif kind == "evaluation":
        assert agent.post("/access/v1/evaluation", **build_evaluation("d0"))["decision"]
    else:
        agent.post("/v1/reconcile", documents=[])


@pytest.mark.parametrize("kind", ["checks", "check", "evaluation", "reconcile"])
def test_first_call_and_readiness_share_one_certificate(
    cluster: Cluster, config_path: Path, kind: str
) -> None:
    counter = RequestCounter(cluster)
    # A node can count a request that was moved away from it after that agent has exited.
    retry_counts = []

    def restore_agent() -> bool:
        """Return False only if a late call, a refusal or a retry explains further requests."""
        started_at = time.monotonic()
        with start_agent(config_path) as agent:
            send_first_call(agent, kind)
            is_late = time.monotonic() - started_at >= FIRST_CALL_TIMEOUT_SECONDS
            wait_until(lambda: agent.get("/ready").status == 200)
            is_late |= time.monotonic() - started_at >= ANSWER_AGE_SECONDS_MAX
            retry_counts.append(agent.fetch_samples()["node_retries_total"])
        counts = counter.take_counts()
        is_shared = counts["nonces"] == CELL_COUNT and set(counts) == {"nonces", "restore"}
        assert is_shared or is_late or counts["refusals"] or any(retry_counts[-2:]), counts
        return is_shared

    wait_until(restore_agent)


@pytest.mark.parametrize("kind", ["checks", "omit_versions", "evaluation"])
def test_only_a_reported_version_of_a_new_write_takes_a_second_nonce(
    cluster: Cluster, config_path: Path, kind: str
) -> None:
    def restore_after_write() -> bool:
        """Return False if a refusal or a retry on a busy machine may have changed the count."""
        with start_agent(config_path) as agent:
            wait_until(lambda: agent.get("/ready").status == 200)
            cluster.run_client("grant", "d0", "user:bob", "viewer")
            cluster.run_client("revoke", "d0", "user:bob")
            counter = RequestCounter(cluster)
            send_first_call(agent, kind)
            counts = counter.take_counts()
            if counts["refusals"] or agent.fetch_samples()["node_retries_total"]:
                return False
        assert (counts["nonces"] > CELL_COUNT) == (kind == "checks"), counts
        return True

    for _ in range(3):
        wait_until(restore_after_write)


def test_checks_leave_the_restore_class(cluster: Cluster, config_path: Path) -> None:
    with start_agent(config_path) as agent:
        wait_until(lambda: agent.get("/ready").status == 200)
        counter = RequestCounter(cluster)
        agent.post("/v1/checks", checks=(CHECKS * 40)[:10_000])
        assert counter.take_counts()["restore"] > 0

        def count_requests_of_calls() -> Counter[str]:
            for kind in ("checks", "check", "evaluation", "reconcile"):
                send_first_call(agent, kind)
            return counter.take_counts()

        # A node can count a request that was retried elsewhere at any later time.
        abandoned_count = agent.fetch_samples()["node_retries_total"]
        # The nodes may count the last requests of the restore after the agent has answered.
        count_requests_of_calls()
        counts = count_requests_of_calls()
        assert counts.pop("restore", 0) <= abandoned_count
        assert counts.pop("refusals", 0) <= agent.fetch_samples()["node_retries_total"]
        assert set(counts) == {"nonces", "read"}
        # Those limits grow with each retry, so they alone would permit a persistent refusal.
        wait_until(lambda: set(count_requests_of_calls()) == {"nonces", "read"})


def test_acls_are_those_of_single_requests(config_path: Path) -> None:
    documents = ["d1", "missing", "d0", "d1"]
    with start_agent(config_path) as agent:
        expected = [agent.post("/v1/acl", document=document) for document in documents]
        assert agent.post("/v1/acls", documents=documents) == expected
        assert agent.post("/v1/acls", documents=[]) == []
        assert "10000" in agent.post("/v1/acls", 400, documents=["d"] * 10_001)["message"]


def test_first_start_of_the_app_server_batches_its_listings(
    cluster: Cluster, config_path: Path, tmp_path: Path
) -> None:
    database_path, document_count = tmp_path / "app.db", 4_000
    with closing(sqlite3.connect(database_path)) as database, database:
        database.execute("CREATE TABLE documents (id TEXT PRIMARY KEY, content BLOB NOT NULL)")
        rows = [(f"d{index}",) for index in range(document_count)]
        database.executemany("INSERT INTO documents VALUES (?, '')", rows)
    script, counter = REPOSITORY / "examples/python/app_server.py", RequestCounter(cluster)
    with start_agent(config_path) as agent:
        options = ("--database", database_path, "--agent-socket", agent.socket_path, "--port", 0)
        with start_process(sys.executable, script, *options) as app:
            announcement = app.stdout.readline()
            assert announcement.startswith("Listening on ")
            assert app.stdout.readline() == "Documents purged: 0\n"
            address = announcement.split()[-1]
            with closing(http.client.HTTPConnection(address, timeout=120)) as connection:
                connection.request("GET", "/shared", headers={"X-User": "ann"})
                shared = connection.getresponse().read().decode().split()
        items = agent.post("/v1/list-documents", principal="user:ann", shared=True)["documents"]
    assert counter.take_counts()["nonces"] < document_count / 4
    shares = {
        (it["document"], it["grant"]["principal"]) for it in items if it["document"] in shared
    }
    assert shares == {(f"d{index}", f"group:g{index % 8}") for index in range(len(CHECKS))}
