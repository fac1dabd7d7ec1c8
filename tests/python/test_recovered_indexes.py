"""A recovery loses the removal of a subgroup, whose reverse record another cell has pruned."""

import itertools

from cluster_operator import Operator, start_operator
from independent_verifier import keys
from known_issue import expect_result, known_issue
from local_agent import start_agent
from local_cluster import wait_until
from test_recoveries import stop_current_nodes


def find_group(shard: int) -> str:
    ids = (f"team-{index}" for index in itertools.count())
    return next(
        f"group:{it}" for it in ids if keys.get_shard(keys.get_group_object(it), 3) == shard
    )


def decide_after_lost_removal(operator: Operator, stopped_cell: int) -> str:
    """Return the decision for a member, after a recovery of cell 0 without `stopped_cell`."""
    client, group, subgroup = operator.cluster, find_group(0), find_group(1)
    document, account = operator.find_document(1), operator.find_account(1)
    for shard in range(3):
        client.run_client("grant", operator.find_document(shard), group, "viewer")
    client.run_client("group", "add", subgroup, account)
    client.run_client("group", "add", group, subgroup)
    stop_current_nodes(operator, [1, 2], operator.find_document(0))

    def read_size() -> int:
        return int(client.run_client("document-status", document)["size"])

    with start_agent(operator.create_client().config_path) as agent:

        def remove_and_prune() -> bool:
            """Return whether the removal has pruned the record, which it gives up after 1 s."""
            client.run_client("group", "add", group, subgroup)
            size = read_size()
            agent.post("/v1/group/remove", group=group, principal=subgroup)
            return read_size() > size

        wait_until(remove_and_prune)
    operator.lose_disks([3, 4, 5])
    operator.run_command("cluster", "down", "--cell", stopped_cell)
    assert operator.recover_cell(0)["needs_backfill"]
    operator.run_command("cluster", "up")
    return operator.get_decision(document, account)


def test_serving_cell_denies_no_member_before_the_backfill() -> None:
    with start_operator(node_count=15, shard_count=3) as operator:
        assert decide_after_lost_removal(operator, stopped_cell=2) == "allowed"


@known_issue
def test_cell_that_was_down_during_the_recovery_denies_no_member_before_the_backfill() -> None:
    with start_operator(node_count=15, shard_count=3) as operator:
        decision = decide_after_lost_removal(operator, stopped_cell=1)
        expect_result(decision, right="allowed", known="denied")
