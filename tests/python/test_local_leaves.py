"""`storage.local_leaves_mib` holds in bytes, also for the largest writes."""

from cluster_operator import FIRST_CELL, start_operator
from local_agent import build_grant, build_write
from local_cluster import wait_until
from test_agent_long_reads import apply_writes

LIMIT_MIB = 128
# They take 150 MiB.
WRITE_COUNT = 600


def test_large_writes_stay_within_the_limit_of_local_leaves() -> None:
    changes = [{"action": "revoke", "principal": f"user:{index:0255}"} for index in range(1_000)]
    with start_operator(shard_count=1) as operator:
        operator.stop_nodes(FIRST_CELL)
        with operator.get_node_path(1, "node.toml").open("a") as config:
            config.write(f"\n[storage]\nlocal_leaves_mib = {LIMIT_MIB}\n")
            config.write("checkpoint_interval_seconds = 1\n")
        operator.run_command("cluster", "up")
        for _ in range(WRITE_COUNT // 25):
            apply_writes(operator.cluster.config_path, [build_write("plan", *changes)] * 25)
        apply_writes(operator.cluster.config_path, [build_write("plan", build_grant("user:ann"))])

        def sum_leaves_mib(name: str) -> int:
            paths = operator.get_node_path(1, f"data/{name}").rglob("*.leaves")
            try:
                return sum(path.stat().st_size for path in paths) >> 20
            except FileNotFoundError:
                return sum_leaves_mib(name)

        wait_until(lambda: sum_leaves_mib("archive") > 0 and sum_leaves_mib("shards") < LIMIT_MIB)

        operator.stop_nodes(FIRST_CELL)
        operator.run_command("cluster", "up")
        assert operator.get_decision("plan", "user:ann") == "allowed"
        operator.create_client().run_client("audit")
        operator.make_backup()
        operator.restore_backup()
        assert operator.get_decision("plan", "user:ann") == "allowed"
