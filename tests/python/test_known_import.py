"""Known issues of `import`, `audit --archive` and split lists for `/v1/reconcile`."""

import json
import shutil
from pathlib import Path
from typing import Any

import pytest

from cluster_operator import ANY_EXIT_CODE, start_operator
from known_issue import expect_result, known_issue
from local_agent import Agent, start_agent
from local_cluster import Cluster, run_program, start_cluster, wait_until

# A node archives a segment of 65,536 leaves once it precedes the window of 131,072.
DOCUMENT_COUNT = 200_000
SHARED_GRANT = {"document": "shared", "principal": "user:eve", "role": "viewer"}


def import_rows(cluster: Cluster, rows: list[Any], *options: object) -> Any:
    path = cluster.directory.with_name("rows.jsonl")
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return cluster.run_client("import", path, *options, exit_codes=(0, 1))


def build_move(document: str, parent: str) -> dict[str, str]:
    return {"document": document, "parent": parent}


@known_issue
@pytest.mark.parametrize(
    ("rows", "safe_order"),
    [
        pytest.param(
            [build_move("folder", "shared"), build_move("child", "private")],
            ["child", "folder"],
            id="move-out-of-a-moved-folder",
        ),
        pytest.param(
            [SHARED_GRANT | {"expires_at": "2001-01-01T00:00:00Z"}, build_move("child", "shared")],
            ["shared", "child"],
            id="expiry-on-the-new-parent",
        ),
    ],
)
def test_unfinished_import_allows_no_more_than_both_states(
    rows: list[Any], safe_order: list[str], tmp_path: Path
) -> None:
    """Between the two writes in the reverse of `safe_order`, `user:eve` may read `child`."""
    with start_cluster(shard_count=1) as cluster, start_agent(cluster.config_path) as agent:
        import_rows(cluster, [SHARED_GRANT, build_move("child", "folder")])
        assert agent.get_decision("child", "user:eve") == "denied"
        cursor, cursor_path = agent.post("/v1/heads")["cursor"], tmp_path / "cursor.json"
        cursor_path.write_text(json.dumps(cursor))
        assert import_rows(cluster, rows, "--since", cursor_path)["imported_count"] == 2
        assert agent.get_decision("child", "user:eve") == "denied"
        lines = agent.post("/v1/changes", since=cursor)
        order = [line["document"] for line in lines if "document" in line]
        expect_result(order, right=safe_order, known=safe_order[::-1])


@known_issue
def test_dry_run_predicts_a_move_that_a_deletion_makes_valid() -> None:
    with start_cluster(shard_count=1) as cluster:
        cluster.run_client("set-parent", "inner", "outer")
        rows = [{"document": "inner", "status": "deleted"}, build_move("outer", "inner")]
        preview = import_rows(cluster, rows, "--dry-run")
        assert import_rows(cluster, rows)["rejected_count"] == 0
        expect_result(preview["rejected_count"], right=0, known=1)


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


@known_issue
def test_grant_does_not_reach_a_document_whose_deletion_is_rejected() -> None:
    with start_cluster(shard_count=1) as cluster:
        cluster.run_client("set-parent", "secret", "project")
        cluster.run_client("set-parent", "note", "secret")
        cursor_path, rows_path = cluster.directory / "cursor", cluster.directory / "rows.jsonl"
        cluster.run_client("heads", "--save", cursor_path)
        rows = [
            {"document": "secret", "status": "deleted"},
            {"document": "note", "status": "active"},
            {"document": "project", "principal": "anyone", "role": "viewer"},
        ]
        rows_path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
        cluster.run_client("import", rows_path, "--since", cursor_path, exit_codes=(1, 2))
        result = cluster.run_client("check", "secret", "anyone", exit_codes=(0, 1))
        expect_result(result["decision"], right="denied", known="allowed")
