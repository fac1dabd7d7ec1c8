"""The memory of a long history, and of many long listings, does not follow their size."""

import json
import time

import pytest

from local_agent import build_grant, build_write, start_agent
from local_cluster import start_cluster
from test_agent_bounds import get_peak_memory_bytes, post_bytes


@pytest.fixture(scope="module")
def cluster():
    """Other tests read the whole log of the shared cluster, which these writes would slow."""
    with start_cluster(shard_count=1) as running:
        yield running


def apply_writes(config_path, writes):
    with start_agent(config_path, timeout="10m") as agent:
        # Without a deadline, a stall of 1 s fails the batch.
        body = {"writes": writes, "deadline_ms": int(time.time() + 600) * 1000}
        assert post_bytes(agent, "/v1/writes", json.dumps(body).encode())[0] == 200


def fetch_with_memory_growth(config_path, path, **fields):
    with start_agent(config_path, timeout="10m") as agent:
        agent.post("/v1/heads")
        initial_bytes = get_peak_memory_bytes(agent)
        status, text = post_bytes(agent, path, json.dumps(fields).encode())
        assert status == 200, text
        return text, get_peak_memory_bytes(agent) - initial_bytes


def test_long_history_is_complete_and_not_held_in_memory(config_path, document):
    # JSON escapes each quotation mark, which doubles the response.
    grants = [build_grant(f"user:{index}" + '"' * 250) for index in range(1_000)]
    for _ in range(10):
        apply_writes(config_path, [build_write(document, *grants)] * 25)
    text, growth_bytes = fetch_with_memory_growth(config_path, "/v1/history", document=document)
    indexes = [entry["index"] for entry in json.loads(text)["entries"]]
    assert (len(indexes), indexes) == (250, sorted(set(indexes)))
    assert growth_bytes < len(text)


def test_many_long_listings_are_complete_and_not_held_in_memory(config_path, document):
    users = [f"user:{index:0256}" for index in range(2_000)]
    for part in (users[:1_000], users[1_000:]):
        apply_writes(config_path, [build_write(document, *map(build_grant, part))])
    documents = [document, f"{document}-unknown"] * 200
    text, growth_bytes = fetch_with_memory_growth(config_path, "/v1/acls", documents=documents)
    listings = map(json.loads, text.splitlines())
    assert [[it["principal"] for it in line["entries"]] for line in listings] == [users, []] * 200
    assert growth_bytes < len(text)


def test_changed_groups_of_a_reconciliation_are_not_held_in_memory():
    changes = [{"action": "add", "principal": "user:ann"}]
    with start_cluster(shard_count=1) as cluster:
        with start_agent(cluster.config_path, timeout="10m") as agent:
            since = agent.post("/v1/heads")["cursor"]
        for start in range(0, 100_000, 10_000):
            # JSON escapes each quotation mark, which doubles the response.
            groups = [f"group:{index}" + '"' * 250 for index in range(start, start + 10_000)]
            writes = [{"kind": "group", "group": it, "changes": changes} for it in groups]
            apply_writes(cluster.config_path, writes)
        text, growth_bytes = fetch_with_memory_growth(
            cluster.config_path, "/v1/reconcile", since=since, documents=[], assume_complete=True
        )
    assert text.count(b"group:") == 100_000
    assert growth_bytes < len(text)
