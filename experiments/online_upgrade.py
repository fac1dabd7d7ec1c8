#!/usr/bin/env python3
"""Upgrades a ledger of the previous release under load, and then heals both of its cells.

The ledger has learners, a removed learner, a replaced member and moved shards. Each write is
followed by a check. Exits with 1 if a call fails or an answer is wrong.
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

WORKER_COUNT = 2
HEALING_TIMEOUT_SECONDS = 120


def run_program(program: Path, directory: Path, command: str, exit_code: int = 0) -> Any:
    environment = os.environ | {"FRESHLEDGER_CONFIG": "client.toml"}
    arguments = [str(program), *command.split(), "--json"]
    result = subprocess.run(
        arguments, cwd=directory, env=environment, capture_output=True, text=True, check=False
    )
    if result.returncode != exit_code:
        output = result.stdout + result.stderr
        raise RuntimeError(f"{command!r} exited with {result.returncode}: {output}")
    return json.loads(result.stdout)


def run_load(programs: list[Path], directory: Path, worker: int, stop: threading.Event) -> int:
    """Uses the last of programs until stop is set, and returns the number of calls."""
    for step in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        key = f"document-{worker}-{step % 50} user:ann"
        for write, exit_code in [(f"grant {key} editor", 0), (f"revoke {key}", 1)]:
            run_program(programs[-1], directory, write)
            run_program(programs[-1], directory, f"check {key}", exit_code)
    return 4 * (step + 1)


def heal_cells(program: Path, directory: Path) -> None:
    def run_cluster(command: str) -> Any:
        return run_program(program, directory, f"cluster {command} --dir .")

    for command in ["renew-certificates", "add-spare --cell 0", "add-spare", "add-gateway"]:
        run_cluster(command)
    voters = {it["cell"]: it for it in run_cluster("status")["nodes"] if it["role"] == "voter"}
    for voter in voters.values():
        os.kill(voter["pid"], signal.SIGKILL)
    deadline = time.time() + HEALING_TIMEOUT_SECONDS
    while time.time() < deadline:
        time.sleep(1)
        # The status exits with 3 while a cell changes its epoch.
        with contextlib.suppress(RuntimeError):
            if all(cell["active_replica_count"] == 5 for cell in run_cluster("status")["cells"]):
                return
    raise TimeoutError(f"the cells have not healed in {HEALING_TIMEOUT_SECONDS} s")


def upgrade_ledger(old: Path, new: Path, directory: Path) -> dict[str, int]:
    run_program(old, directory, "cluster up --dir . --shards 8")
    run_program(old, directory, "grant plan user:ann editor")
    commands = ["add-learner --cell 0", "add-learner --cell 0", "remove-learner --node 7"]
    for command in [*commands, "replace --node 2", "add-cell", "add-learner --cell 1"]:
        run_program(old, directory, f"cluster {command} --dir .")
    run_program(old, directory, "heads")
    shutil.copytree(directory / "clients/writer", directory / "old-client")
    programs, stop = [old], threading.Event()
    with ThreadPoolExecutor() as pool:
        loads = [pool.submit(run_load, programs, directory, it, stop) for it in range(WORKER_COUNT)]
        try:
            run_program(new, directory, "cluster restart --dir .")
            programs.append(new)
            # The calls of the old program end before the activation refuses it.
            time.sleep(5)
            run_program(new, directory, "cluster upgrade --dir .")
            heal_cells(new, directory)
        finally:
            stop.set()
    run_program(new, directory, "check plan user:ann --config old-client/client.toml")
    leaf_count = run_program(new, directory, "audit")["leaf_count"]
    return {"call_count": sum(load.result() for load in loads), "leaf_count": leaf_count}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path)
    parser.add_argument("new_program", type=Path)
    options = parser.parse_args()
    old, new = options.old_program.resolve(), options.new_program.resolve()
    with tempfile.TemporaryDirectory() as directory:
        try:
            print(json.dumps(upgrade_ledger(old, new, Path(directory))))
        finally:
            run_program(new, Path(directory), "cluster down --dir .")


if __name__ == "__main__":
    main()
