"""A relative expiry while a slow node cannot read three right clocks."""

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from test_relative_expiries import DAY_MS, ShiftedClock, run_grant


@known_issue
def test_slow_node_that_starts_while_two_are_down_does_not_shorten_a_grant(tmp_path):
    clock = ShiftedClock(tmp_path)
    clock.set_offset(-DAY_MS)
    with start_operator(shard_count=1) as operator:
        operator.stop_nodes([1])
        operator.stop_nodes([4, 5])
        operator.start_nodes([1], **clock.environment)
        run_grant(operator.cluster.config_path)
        expect_result(operator.get_decision("plan", "user:ann"), right="allowed", known="denied")
