"""A running agent's reports of a rollback, across the runbook's recovery."""

from cluster_operator import start_operator
from local_agent import start_agent
from local_cluster import wait_until

ACCESS = {"document": "plan", "principal": "user:bob"}


def test_agent_fences_each_rollback_but_not_the_current_disks():
    with start_operator(shard_count=1) as operator:
        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        operator.save_disks("old")
        with start_agent(operator.create_client().config_path, timeout="60s") as agent:

            def install_disks(name):
                operator.install_disks(name)
                operator.run_command("cluster", "up")

            def require_fork():
                response = agent.send_request("POST", "/v1/check", ACCESS)
                assert response.body["error"] == "verification_failed"

            agent.post("/v1/revoke", **ACCESS)
            operator.save_disks("current")
            install_disks("old")
            for user in ("user:carol", "user:dave"):
                operator.cluster.run_client("grant", "notes", user, "viewer")
            require_fork()
            wait_until(operator.list_fenced_shards)

            operator.install_disks("current")
            operator.recover_cell(0)
            for _ in range(5):
                require_fork()
                assert operator.get_decision("plan", "user:bob") == "denied"
            assert operator.list_fenced_shards() == []

        members = operator.list_members(0)
        operator.save_disks("recovered", members)
        with start_agent(operator.create_client().config_path, timeout="60s") as agent:
            agent.post("/v1/revoke", **ACCESS)
            operator.install_disks("recovered", members)
            operator.run_command("cluster", "up")
            require_fork()
            wait_until(operator.list_fenced_shards)


def test_one_agent_reports_a_second_rollback_after_its_first() -> None:
    with start_operator(node_count=10) as operator:
        accesses = [ACCESS | {"document": operator.find_document(shard)} for shard in (0, 1)]
        cells = [operator.list_members(cell) for cell in (0, 1)]
        for access in accesses:
            operator.cluster.run_client("grant", *access.values(), "editor")
        operator.save_disks("old", cells[0] + cells[1])
        with start_agent(operator.create_client().config_path, timeout="60s") as agent:
            for access in accesses:
                agent.post("/v1/revoke", **access)

            def roll_back_cell(cell: int) -> None:
                operator.install_disks("old", cells[cell])
                operator.start_nodes(cells[cell])
                access = accesses[cell] | {"principal": "anyone"}
                response = agent.send_request("POST", "/v1/check", access)
                assert response.body["error"] == "verification_failed"
                wait_until(lambda: operator.list_fenced_shards() == list(range(cell + 1)))

            roll_back_cell(0)
            roll_back_cell(1)
