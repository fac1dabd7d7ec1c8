"""Known issues of the amount of the log that `import` reads."""

import contextlib
import http.client

from known_issue import expect_result, known_issue
from local_agent import build_write
from local_cluster import start_cluster
from test_agent_long_reads import apply_writes


def fetch_response_bytes(cluster):
    address = cluster.list_nodes()[0]["metrics_address"]
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    return sum(float(it.split()[-1]) for it in lines if it.startswith("freshledger_response_bytes"))


def measure_import(cluster, header, rows):
    """Import `rows` through node 1, and return that node's response bytes for each row."""
    path = cluster.directory / "table.csv"
    path.write_text("\n".join([header, *rows, ""]))
    initial_bytes = fetch_response_bytes(cluster)
    cluster.run_client("import", path, "--node", 1)
    return (fetch_response_bytes(cluster) - initial_bytes) / len(rows)


@known_issue
def test_import_of_a_tree_does_not_read_the_log_again_for_each_level():
    chains = [f"{index:0200}" for index in range(20)]
    rows = [f"{it}-{level + 1},{it}-{level}" for it in chains for level in range(32)]
    with start_cluster(shard_count=1) as cluster:
        row_bytes = measure_import(cluster, "document,parent", rows)
    # A row takes about 3 KB in a tree of 4 levels, and 32 KB here.
    expect_result(row_bytes < 10_000, right=True, known=False)


@known_issue
def test_repeated_import_of_a_group_reads_its_history_once():
    rows = [f"group:staff,user:{index:0256}" for index in range(3_200)]
    with start_cluster(shard_count=1) as cluster:
        measure_import(cluster, "group,principal", rows)
        # `import` reads the objects' histories if the log has over 8 leaves for each row.
        writes = [build_write(f"other-{index}", {"action": "trash"}) for index in range(9_000)]
        for _ in range(3):
            apply_writes(cluster.config_path, writes)
        row_bytes = measure_import(cluster, "group,principal", rows)
    # A row takes about 270 bytes in a group of 400 members, and 1,600 here.
    expect_result(row_bytes < 800, right=True, known=False)
