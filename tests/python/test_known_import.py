"""Known issues of `audit --archive` and of split lists for `/v1/reconcile`."""

import json
import shutil
from pathlib import Path
from typing import Any

from cluster_operator import ANY_EXIT_CODE, start_operator
from known_issue import expect_result, known_issue
from local_agent import Agent
from local_cluster import Cluster, run_program, wait_until

# A node archives a segment of 65,536 leaves once it precedes the window of 131,072.
DOCUMENT_COUNT = 200_000
SHARED_GRANT = {"document": "shared", "principal": "user:eve", "role": "viewer"}


def import_rows(cluster: Cluster, rows: list[Any], *options: object) -> Any:
    path = cluster.directory.with_name("rows.jsonl")
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return cluster.run_client("import", path, *options, exit_codes=(0, 1))


@known_issue
def test_audit_fails_for_an_archive_that_lost_a_shard_directory(tmp_path: Path) -> None:
    with start_operator(shard_count=1) as operator:
        cluster = operator.cluster
        operator.stop_nodes([1])
        with operator.get_node_path(1, "node.toml").open("a") as config:
            config.write("\n[storage]\nlocal_leaves_mib = 0\ncheckpoint_interval_seconds = 1\n")
        operator.run_command("cluster", "up")
        rows = [SHARED_GRANT | {"document": f"d{index}"} for index in range(DOCUMENT_COUNT)]
        import_rows(cluster, rows)
        archive, copy = operator.get_node_path(1, "data/archive"), tmp_path / "copy"
        wait_until(lambda: any(archive.glob("*/00/*.leaves")))
        shutil.copytree(archive, copy, ignore=shutil.ignore_patterns("00"))
        options = ("--config", cluster.config_path, "--json", "--timeout", "60s")
        result = run_program("audit", "--archive", copy, *options, exit_codes=ANY_EXIT_CODE)
        assert json.loads(result.stdout)["archived_leaf_count"] == 0
        expect_result(result.returncode == 0, right=False, known=True)


@known_issue
def test_first_cursor_of_a_split_list_hides_no_change(agent: Agent, document: str) -> None:
    """The caller follows the manual of 0.2.0, and ignores `cursor_not_advanced` in later parts."""
    first, changed = f"{document}-first", f"{document}-007"
    for name in (first, changed):
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    since = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/revoke", document=changed, principal="user:ann")
    cursor = agent.post("/v1/reconcile", documents=[first], since=since)["cursor"]
    agent.post("/v1/reconcile", documents=[f"{document}-7"], since=since, documents_only=True)
    result = agent.post("/v1/reconcile", documents=[changed], since=cursor)
    expect_result(result["changed"], right=[changed], known=[])
