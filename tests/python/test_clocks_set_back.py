"""A restart does not hide that the cell's clocks were set back."""

import subprocess

from cluster_operator import FIRST_CELL, start_operator
from local_cluster import REPOSITORY, wait_until


def test_no_member_accepts_expiries_after_a_restart_with_earlier_clocks(tmp_path):
    library_path = tmp_path / "shifted_clock.so"
    source_path = REPOSITORY / "crates/cli/tests/commands/shifted_clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", source_path, "-o", library_path], check=True)
    with start_operator(shard_count=1) as operator:

        def list_acceptances():
            return [
                (it["clock"] or {}).get("accepts_expiries") for it in operator.cluster.list_nodes()
            ]

        def restart_with_earlier_clocks():
            operator.stop_nodes(FIRST_CELL)
            shift = {"LD_PRELOAD": str(library_path), "CLOCK_SHIFT_SECONDS": "-3600"}
            operator.start_nodes(FIRST_CELL, **shift)
            operator.run_command("cluster", "up")

        def write_through_every_member():
            for node_id in FIRST_CELL:
                operator.cluster.run_client("revoke", "plan", "user:bob", "--node", node_id)

        write_through_every_member()
        restart_with_earlier_clocks()
        write_through_every_member()

        def is_refused_by_all():
            # A node whose status query times out is `None`.
            acceptances = list_acceptances()
            assert True not in acceptances
            return acceptances == [False] * 5

        for _ in range(10):
            wait_until(is_refused_by_all)

        # The runbook's way to end the suspension.
        restart_with_earlier_clocks()
        wait_until(lambda: list_acceptances() == [True] * 5)
