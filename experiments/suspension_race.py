"""Delays a released client's read of a document until its account is suspended and then granted.

Usage: suspension_race.py NEW_PROGRAM OLD_PROGRAM BASE_PORT

The account never has access, so the check must not print `allowed`.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from typing import Any

new_program, old_program, base_port = sys.argv[1:]


def run_command(arguments: str) -> Any:
    return json.loads(subprocess.check_output([new_program, *arguments.split(), "--json"]))


def race_check(directory: str, user: str) -> None:
    writer, reader = f"--config {directory}/client.toml", f"--config {directory}/reader.toml"
    cell = run_command(f"acl plan {writer}")["shard"]
    if run_command(f"account-status {user} {writer}")["shard"] == cell:
        return
    nodes = run_command(f"cluster status --dir {directory}")["nodes"]
    node = next(node for node in nodes if node["cell"] == cell)
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        arguments = f"check plan {user} {reader} --node {node['id']} --timeout 20s"
        check = subprocess.Popen([old_program, *arguments.split()])
        time.sleep(0.5)
        run_command(f"suspend-account {user} {writer}")
        run_command(f"grant plan {user} owner {writer}")
    finally:
        os.kill(node["pid"], signal.SIGCONT)
    check.wait()


with tempfile.TemporaryDirectory() as cluster_directory:
    run_command(
        f"cluster up --dir {cluster_directory} --nodes 10 --shards 2 --base-port {base_port}"
    )
    try:
        # About half of the accounts are in the other cell.
        for number in range(8):
            race_check(cluster_directory, f"user:{number}")
    finally:
        run_command(f"cluster down --dir {cluster_directory}")
