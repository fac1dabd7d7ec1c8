"""Current disks that start beside nodes which are still on fenced ones."""

import contextlib

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from local_cluster import wait_until
from test_missed_fence import fence_without_first_zone
from test_recoveries import reboot_on_disks


@known_issue
def test_current_disk_without_a_record_stays_unfenced_beside_three_fenced_ones():
    with start_operator(shard_count=1) as operator:
        fence_without_first_zone(operator)
        operator.start_nodes([3, 4, 5])
        reboot_on_disks(operator, "current", [1])
        # A node that waits shows no event, so only the timeout ends this in the right case.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: operator.get_node(1)["fenced_shards"])
        expect_result(operator.get_node(1)["fenced_shards"], right=[], known=[0])
