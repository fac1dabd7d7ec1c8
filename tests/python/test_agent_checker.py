"""An agent whose credential has the role checker."""

from local_agent import start_agent
from local_cluster import run_program


def test_checker_restores_and_reconciles_but_does_not_list(cluster, agent, document):
    run_program("credential", "issue", "checker", "--role", "checker", "--dir", cluster.directory)
    group = f"group:{document}"
    cursor = agent.post("/v1/heads")["cursor"]
    agent.post("/v1/grant", document=document, principal=group, role="viewer")
    agent.post("/v1/group/add", group=group, principal="user:ann")
    with start_agent(cluster.directory / "clients/checker/client.toml") as checker:
        assert checker.get_decision(document, "user:ann") == "allowed"
        changes = checker.post("/v1/reconcile", documents=[document], since=cursor)
        assert changes["changed"] == [document]
        assert changes["changed_groups"] == [group]
        assert changes["cursor"] != cursor
        for path in ["/v1/acl", "/v1/history"]:
            assert checker.post(path, 403, document=document)["error"] == "unauthorized"
        assert checker.post("/v1/group/list", 403, group=group)["error"] == "unauthorized"
        assert checker.get_decision(document, "user:ann") == "allowed"
