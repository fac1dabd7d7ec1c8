"""Bounds the time at which each leaf took effect, and derives the versions of each record.

A leaf takes effect after its call began, and after the start of each call whose certified head
lacks it (R1). It takes effect before the end of each call whose head has it. The log's order
extends both bounds to the leaves that no call observed.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from itertools import accumulate
from math import inf
from operator import attrgetter
from typing import Any, NamedTuple

from .history import RANKS, History, Json, Report

Key = tuple[str, ...]
ACCOUNT_STATUSES = {
    "suspend_account": "suspended",
    "resume_account": None,
    "delete_account": "deleted",
}
DOCUMENT_STATUSES = {"trash": "trashed", "untrash": None, "delete": "deleted"}


class Entry(NamedTuple):
    """A grant or a membership. The latter has rank 1."""

    rank: int
    expiry: float


class Link(NamedTuple):
    parent: str
    is_restricted: bool


class Version(NamedTuple):
    """A record has `value` at log sizes `size_min` to `size_max`, from no earlier than `start`
    until no later than `end`."""

    value: Any
    start: float
    end: float
    size_min: int
    size_max: float


INITIAL_VERSIONS = [Version(None, -inf, inf, 0, inf)]


def parse_entry(fields: Json) -> Entry:
    text = fields.get("expires_at")
    expiry = round(datetime.fromisoformat(text).timestamp(), 3) if text else inf
    return Entry(RANKS[fields.get("role", "viewer")], expiry)


def get_object(write: Json) -> str:
    return str(write.get("document") or write.get("group") or write["account"])


def list_assignments(write: Json, was_restricted: bool = False) -> dict[Key, Any]:
    """Return the values that a write, or its leaf, assigns. None is a record's initial value.

    A move without `no_inherit` assigns `was_restricted`.
    """
    name = get_object(write)
    if write["kind"] in ACCOUNT_STATUSES:
        return {("status", name): ACCOUNT_STATUSES[write["kind"]]}
    assignments: dict[Key, Any] = {}
    for change in write["changes"]:
        match action := change["action"]:
            case "grant" | "add":
                assignments["entry", name, change["principal"]] = parse_entry(change)
            case "revoke" | "remove":
                assignments["entry", name, change["principal"]] = None
            case "block" | "unblock":
                assignments["block", name, change["principal"]] = action == "block" or None
            case "set_parent" | "clear_parent":
                is_restricted = change.get("no_inherit", was_restricted)
                link = Link(change["parent"], is_restricted) if "parent" in change else None
                assignments["parent", name] = link
                assignments["restriction", name] = is_restricted or None
            case _:
                assignments["status", name] = DOCUMENT_STATUSES[action]
    return assignments


def get_tag(write: Json) -> str | None:
    """Return the id that is unique to a write: its actor, or with a required role its target."""
    if "require_role" not in write:
        return write.get("actor")
    return str(write["changes"][0].get("principal") or write["changes"][0]["parent"])


def is_object_leaf(leaf: Json) -> bool:
    is_write = leaf["kind"] in ("document", "group", *ACCOUNT_STATUSES)
    if not is_write or get_object(leaf).startswith("group:freshledger:"):
        return False
    return not (get_object(leaf).startswith("clock-probe-") and leaf["outcome"] == "rejected")


def list_heads(call: Json) -> Iterator[Json]:
    """Yield each part of a response that states the `shard` and `size` of a certified head."""
    response = call["response"]
    for part in response.get("results") or response.get("heads") or [response]:
        if "size" in part:
            yield part


def compute_closure(roots: list[str], edges: dict[str, set[str]]) -> set[str]:
    found, pending = set(roots), list(roots)
    while pending:
        successors = edges.get(pending.pop(), set()) - found
        found |= successors
        pending += successors
    return found


class Timeline:
    def __init__(self, history: History, report: Report) -> None:
        self.logs = history.logs
        self.calls = {write["tag"]: write for write in history.records["write"]}
        # The start of the latest call that has a leaf at or before each index.
        self.send_times = {
            shard: list(accumulate(map(self.get_send_time, log), max))
            for shard, log in self.logs.items()
        }
        self.earliest = {shard: [*times, -inf] for shard, times in self.send_times.items()}
        self.latest = {shard: [inf] * (len(log) + 1) for shard, log in self.logs.items()}
        self.apply_heads(history.records["write"] + history.records["read"], report)
        self.versions: dict[Key, list[Version]] = {}
        self.shards: dict[str, int] = {}
        # Every value that a relation has ever had.
        self.principals: dict[str, set[str]] = defaultdict(set)
        self.blocked: dict[str, set[str]] = defaultdict(set)
        self.objects: dict[str, set[str]] = defaultdict(set)
        self.children: dict[str, set[str]] = defaultdict(set)
        self.reachable_objects: dict[str, set[str]] = {}
        for log in self.logs.values():
            for leaf in filter(is_object_leaf, log):
                if leaf["outcome"] != "rejected":
                    self.apply_leaf(leaf)

    def get_call(self, leaf: Json) -> Json | None:
        return self.calls.get(get_tag(leaf)) if is_object_leaf(leaf) else None

    def get_send_time(self, leaf: Json) -> float:
        call = self.get_call(leaf)
        return float(call["start"]) if call else -inf

    def apply_heads(self, calls: list[Json], report: Report) -> None:
        heads = []
        for call in calls:
            for shard, size in {(it["shard"], it["size"]) for it in list_heads(call)}:
                is_prefix = size <= len(self.logs.get(shard, ()))
                message = "the final log is shorter than a certified head"
                if report.require_condition(is_prefix, "P3", message, call):
                    heads.append((shard, size, call))
        for shard, size, call in heads:
            if size:
                self.latest[shard][size - 1] = min(self.latest[shard][size - 1], call["end"])
                is_sent = self.send_times[shard][size - 1] <= call["end"]
                message = "a head precedes the call of a leaf below its size"
                report.require_condition(is_sent, "R6", message, call)
        for times in self.latest.values():
            times[::-1] = accumulate(reversed(times), min)
        for shard, size, call in heads:
            is_fresh = self.latest[shard][size] >= call["start"]
            message = f"shard={shard} size={size} is below a head that an earlier call returned"
            if report.require_condition(is_fresh, "R1", message, call):
                self.earliest[shard][size] = max(self.earliest[shard][size], call["start"])
        for times in self.earliest.values():
            times[:] = accumulate(times, max)

    def apply_leaf(self, leaf: Json) -> None:
        shard, index, name = leaf["shard"], leaf["index"], get_object(leaf)
        self.shards[name] = shard
        for key, value in list_assignments(leaf).items():
            if value == self.versions.get(key, INITIAL_VERSIONS)[-1].value:
                continue
            versions = self.versions.setdefault(key, INITIAL_VERSIONS.copy())
            versions[-1] = versions[-1]._replace(end=self.latest[shard][index], size_max=index)
            versions.append(Version(value, self.earliest[shard][index], inf, index + 1, inf))
            if key[0] == "entry":
                self.principals[name].add(key[2])
                self.objects[key[2]].add(name)
            elif key[0] == "block":
                self.blocked[name].add(key[2])
            elif key[0] == "parent" and value:
                self.children[value.parent].add(name)

    def find_reachable_objects(self, principal: str) -> set[str]:
        """Return the groups and documents that `principal` reaches by entries of any time."""
        if principal not in self.reachable_objects:
            self.reachable_objects[principal] = compute_closure([principal], self.objects)
        return self.reachable_objects[principal]

    def list_versions(self, key: Key, start: float, end: float) -> list[Version]:
        """Return the versions of `key` that can have been current between `start` and `end`."""
        versions = self.versions.get(key)
        if not versions:
            return INITIAL_VERSIONS
        first = bisect_left(versions, start, key=attrgetter("end"))
        return versions[first : bisect_right(versions, end, key=attrgetter("start"))]

    def get_value(self, key: Key, size: int) -> Any:
        versions = self.versions.get(key, INITIAL_VERSIONS)
        return versions[bisect_right(versions, size, key=attrgetter("size_min")) - 1].value
