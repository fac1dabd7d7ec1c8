"""The files of a run: one of records for each process, and the ledger's final log."""

import json
import threading
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
ROLES = ["viewer", "commenter", "editor", "owner"]
RANKS = {role: index + 1 for index, role in enumerate(ROLES)}


class Recorder:
    def __init__(self, directory: Path, name: str) -> None:
        self.file = (directory / f"records-{name}.jsonl").open("a", buffering=1)
        self.lock = threading.Lock()

    def append_record(self, record_type: str, **fields: Any) -> None:
        line = json.dumps({"type": record_type, **fields}) + "\n"
        with self.lock:
            self.file.write(line)


@dataclass
class History:
    records: dict[str, list[Json]]
    """The records by their type."""
    logs: dict[int, list[Json]]
    """The leaves of each shard, as `changes --all` printed them after the run."""


def load_history(directory: Path) -> History:
    history = History(defaultdict(list), defaultdict(list))
    for path in sorted(directory.glob("records-*.jsonl")):
        for record in map(json.loads, path.read_text().splitlines()):
            history.records[record["type"]].append(record)
    for leaf in map(json.loads, (directory / "log.jsonl").read_text().splitlines()):
        if "index" in leaf:
            history.logs[leaf["shard"]].append(leaf)
    return history


@dataclass
class Report:
    checked: Counter[str] = field(default_factory=Counter)
    """The number of calls or items that each promise's rules examined."""
    coverage: Counter[str] = field(default_factory=Counter)
    violations: list[tuple[str, str, Any]] = field(default_factory=list)

    def add_violation(self, promise: str, message: str, *evidence: Any) -> None:
        self.violations.append((promise, message, evidence))

    def require_condition(self, condition: Any, promise: str, message: str, *evidence: Any) -> bool:
        self.checked[promise] += 1
        if not condition:
            self.add_violation(promise, message, *evidence)
        return bool(condition)
