"""Known issues of `import`, and of split lists for `/v1/reconcile`."""

import json

from known_issue import expect_result, known_issue
from local_agent import Agent
from local_cluster import start_cluster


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
def test_grant_does_not_reach_a_document_whose_move_is_skipped_after_revoke_all() -> None:
    with start_cluster(shard_count=1) as cluster:
        cluster.run_client("set-parent", "secret", "project")
        cursor_path, rows_path = cluster.directory / "cursor", cluster.directory / "rows.jsonl"
        cluster.run_client("heads", "--save", cursor_path)
        cluster.run_client("revoke-all", "secret", "--keep-inherited")
        rows = [
            {"document": "secret", "parent": "private"},
            {"document": "project", "principal": "anyone", "role": "viewer"},
        ]
        rows_path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
        cluster.run_client("import", rows_path, "--since", cursor_path, exit_codes=(0, 1))
        result = cluster.run_client("check", "secret", "anyone", exit_codes=(0, 1))
        expect_result(result["decision"], right="denied", known="allowed")
