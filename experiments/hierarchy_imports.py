"""Measures the seconds and the nodes' CPU seconds of imports of grants, members and moves.

Usage: PYTHONPATH=tests/python FRESHLEDGER_PROGRAM=PROGRAM hierarchy_imports.py
"""

import os
import time
from collections.abc import Iterable
from pathlib import Path

from local_cluster import Cluster, run_program, start_cluster

FOLDER_COUNT = 300
DOCUMENT_COUNT = 30_000


def read_cpu_seconds(process_ids: list[int]) -> float:
    fields = (Path(f"/proc/{it}/stat").read_text().rsplit(")")[-1].split() for it in process_ids)
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def measure_import(cluster: Cluster, name: str, header: str, rows: Iterable[str]) -> None:
    path, process_ids = cluster.directory / "rows.csv", [it["pid"] for it in cluster.list_nodes()]
    path.write_text("\n".join([header, *rows, ""]))
    cursor_path = cluster.directory / f"{name}.cursor"
    cluster.run_client("heads", "--save", cursor_path)
    started_at, cpu_seconds = time.monotonic(), read_cpu_seconds(process_ids)
    options = ["--since", str(cursor_path)] if name == "moves" else []
    run_program("import", path, "--config", cluster.config_path, "--timeout", "60s", *options)
    seconds = time.monotonic() - started_at
    cpu_seconds = read_cpu_seconds(process_ids) - cpu_seconds
    print(f"{name}: {seconds:.2f} s, {cpu_seconds:.2f} CPU s", flush=True)


with start_cluster() as cluster:
    grants = (f"flat-{it},user:{it},viewer" for it in range(100_000))
    measure_import(cluster, "grants", "document,principal,role", grants)
    members = (f"group:{it % 1_000},user:{it}" for it in range(100_000))
    measure_import(cluster, "members", "group,principal", members)
    folders = [f"folder-{it},top" for it in range(FOLDER_COUNT)]
    parents = [f"page-{it},folder-{it % FOLDER_COUNT}" for it in range(DOCUMENT_COUNT)]
    measure_import(cluster, "first parents", "document,parent", folders + parents)
    moves = (f"page-{it},folder-{(it + 1) % FOLDER_COUNT}" for it in range(DOCUMENT_COUNT))
    measure_import(cluster, "moves", "document,parent", moves)
