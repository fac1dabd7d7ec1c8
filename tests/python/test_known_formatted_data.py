"""A known issue of formatted data directories."""

from cluster_operator import ANY_EXIT_CODE, FIRST_CELL
from known_issue import expect_result, known_issue
from test_formatted_data import initialize_cluster
from test_recoveries import reboot_on_disks


@known_issue
def test_formatted_data_certifies_nothing_on_reinstalled_hosts(tmp_path):
    with initialize_cluster(tmp_path / "cluster") as operator:
        operator.copy_disks("formatted", FIRST_CELL)
        operator.run_command("cluster", "up")
        operator.cluster.run_client("grant", "plan", "user:bob", "editor")
        operator.stop_nodes(FIRST_CELL)
        for path in operator.directory.glob("nodes/*/*.started"):
            path.unlink()
        reboot_on_disks(operator, "formatted")
        client = operator.create_client()
        result = client.run_client("check", "plan", "user:bob", exit_codes=ANY_EXIT_CODE)
        expect_result(
            result.get("decision") or result["error"], right="unavailable", known="denied"
        )
