"""A relative expiry while no node can read three right clocks."""

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from test_relative_expiries import DAY_MS, ShiftedClock, run_grant


@known_issue
def test_slow_node_does_not_shorten_a_grant_while_two_are_down(tmp_path):
    clock = ShiftedClock(tmp_path)
    clock.set_offset(-DAY_MS)
    with start_operator(shard_count=1) as operator:
        operator.stop_nodes([4, 5])
        # A restart discards the readings of the stopped nodes' clocks.
        for node_id, environment in [(1, clock.environment), (2, {}), (3, {})]:
            operator.stop_nodes([node_id])
            operator.start_nodes([node_id], **environment)
        run_grant(operator.cluster.config_path)
        expect_result(operator.get_decision("plan", "user:ann"), right="allowed", known="denied")
