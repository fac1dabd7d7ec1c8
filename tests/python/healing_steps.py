"""Spares, replacements and blocked writes, for the tests of a cell's healing."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

from cluster_operator import Operator
from local_cluster import wait_until

# A cell replaces a failed voter after 8 s.
HEALING_TIMEOUT_SECONDS = 20


def compile_library(name: str, output_directory: Path) -> str:
    """Compile `name`.c beside this file, and return the value for LD_PRELOAD."""
    source_path, path = Path(__file__).with_name(f"{name}.c"), output_directory / f"{name}.so"
    subprocess.run(["cc", source_path, "-shared", "-fPIC", "-ldl", "-o", path], check=True)
    return str(path)


class WriteBlocker:
    """Blocks the file writes of the process that has `environment`."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        self._rule_path, self._marker_path = directory / "rule", directory / "is-blocked"
        self.environment = {
            "LD_PRELOAD": compile_library("blocked_writes", directory),
            "BLOCKED_WRITES_RULE_FILE": str(self._rule_path),
            "BLOCKED_WRITES_MARKER_FILE": str(self._marker_path),
        }

    def block_writes(self, path_substring: str, content: str | None = None) -> None:
        self._rule_path.write_text(f"{path_substring}\n{content}" if content else path_substring)

    def is_blocked(self) -> bool:
        """Return whether any write has been blocked."""
        return self._marker_path.exists()

    def unblock_writes(self) -> None:
        self._rule_path.unlink()


def poll_condition(
    condition: Callable[[], object], timeout_seconds: int = HEALING_TIMEOUT_SECONDS
) -> bool:
    """Return whether `condition` becomes true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (is_true := bool(condition())) and time.monotonic() < deadline:
        time.sleep(0.5)
    return is_true


def get_cell(operator: Operator, cell: int = 0) -> Any:
    return operator.run_command("cluster", "status", exit_codes=(0, 3))["cells"][cell]


def get_healing(operator: Operator, voter: int) -> Any:
    """Return the voter's own view of the healing, which is empty if it does not answer."""
    return operator.get_node(voter).get("healing") or {}


def add_spare(operator: Operator, *options: object) -> int:
    return int(operator.run_command("cluster", "add-spare", "--timeout", "120s", *options)["id"])


def wait_for_five_voters(operator: Operator, cell: int = 0) -> None:
    wait_until(lambda: get_cell(operator, cell)["active_replica_count"] == 5)


def wait_for_ready_spare(operator: Operator, voters: Collection[int]) -> None:
    """Wait until each of `voters` has logged a spare's enrollment, and counts it as ready."""
    wait_until(lambda: all(get_healing(operator, it).get("ready_spare_count") for it in voters))


def restart_node(operator: Operator, node_id: int, **environment: str) -> None:
    operator.stop_nodes([node_id])
    operator.start_nodes([node_id], **environment)
    wait_until(lambda: operator.get_node(node_id)["state"] == "active")


def append_settings(operator: Operator, node_id: int, settings: str) -> None:
    with operator.get_node_path(node_id, "node.toml").open("a") as file:
        file.write(f"\n{settings}\n")


def kill_nodes_together(operator: Operator, node_ids: list[int]) -> None:
    for process_id in [it["pid"] for it in operator.cluster.list_nodes() if it["id"] in node_ids]:
        os.kill(process_id, signal.SIGKILL)


def kill_and_wait_for_replacement(operator: Operator, voter: int, cell: int = 0) -> None:
    operator.kill_nodes([voter])
    wait_until(lambda: voter not in operator.list_members(cell))
    wait_for_five_voters(operator, cell)
