"""A known issue of chains of 17 to 100 ancestors that format 4 has stored."""

import contextlib
import socket
import subprocess
import tempfile
from pathlib import Path

from cluster_operator import Operator
from known_issue import expect_result, known_issue
from local_cluster import BLOCK_COUNT, PORT_MIN, REPOSITORY, Cluster, wait_until

FIXTURE_PATH = REPOSITORY / "crates/cli/tests/fixtures/0.3.0-format-4.tar.xz"


@contextlib.contextmanager
def start_stored_cluster():
    """Yield an `Operator` of the fixture's cluster, whose manifest fixes its ports to block 0."""
    with contextlib.ExitStack() as stack:

        def reserve_block():
            with contextlib.suppress(OSError):
                guard_address = ("127.0.0.1", PORT_MIN - BLOCK_COUNT)
                return stack.enter_context(socket.create_server(guard_address))
            return None

        wait_until(reserve_block, timeout_seconds=600)
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="freshledger-")))
        subprocess.run(["tar", "-xf", FIXTURE_PATH, "-C", directory], check=True)
        # The Rust tests use the fixture's runtime directories, also from other network namespaces.
        runtime_root = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        for path in directory.glob("nodes/*/node.toml"):
            path.write_text(path.read_text().replace("/dev/shm", runtime_root))
        operator = Operator(Cluster(directory), shard_count=2)
        stack.callback(operator.run_command, "cluster", "down")
        operator.run_command("cluster", "up")
        yield operator


@known_issue
def test_rejected_write_after_an_upgrade_changes_no_decision():
    with start_stored_cluster() as operator:
        run_client = operator.cluster.run_client

        def get_decision():
            return run_client("check", "level-19", "user:ann", exit_codes=(0, 1))["decision"]

        # The last move joins two valid chains, and gives level-19 its 19 ancestors.
        for level in [*range(1, 10), *range(11, 20), 10]:
            run_client("set-parent", f"level-{level}", f"level-{level - 1}")
        run_client("grant", "level-0", "user:ann", "owner")
        assert get_decision() == "denied"
        operator.run_command("cluster", "upgrade")
        decision = get_decision()
        grant = ("grant", "level-19", "user:bob", "viewer", "--if-version", 999_999)
        assert "version_mismatch" in run_client(*grant, exit_codes=(1,)).values()
        decisions = (decision, get_decision())
        expect_result(decisions, right=("allowed", "allowed"), known=("denied", "allowed"))
