"""`freshledger-bench herd --interface agent`, which needs both programs."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from local_cluster import PROGRAM

CLIENT_COUNT = 12


def test_herd_of_agents_restores_with_a_zone_down_and_leaves_nothing() -> None:
    arguments = (
        f"herd --interface agent --clients {CLIENT_COUNT} --arrival-window 1s --nodes 10 "
        "--shards 4 "
        "--records 5000 --write-rate 100 --group-share 0.3 --warmup 0s --timeout 120s "
        "--processes 2 --json"
    )
    with tempfile.TemporaryDirectory() as directory:
        command = [str(Path(PROGRAM).with_name("freshledger-bench")), *arguments.split()]
        output = subprocess.check_output(command, env=os.environ | {"TMPDIR": directory})
        assert not list(Path(directory).iterdir())
        assert directory not in subprocess.check_output(["ps", "-ewwo", "args"], text=True)
    report = json.loads(output)
    counts = [report[field] for field in ("completed_count", "failed_count", "wrong_count")]
    assert counts == [CLIENT_COUNT, 0, 0]
    # These are the agents' own counters. Only a restore sends follow-ups.
    assert report["connection_count"] >= CLIENT_COUNT
    assert report["follow_up_count"] > 0
