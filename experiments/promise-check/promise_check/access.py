"""The rules of docs/guide/permissions.md, evaluated over the time interval of a call."""

from collections.abc import Callable, Iterator
from enum import Enum, auto
from math import inf
from typing import Any, NamedTuple

from .timeline import Entry, Key, Timeline, Version

GROUP_LEVELS_MAX = 16
# Expiries and the programs' clocks have a resolution of 1 ms.
CLOCK_RESOLUTION_SECONDS = 0.002


class Mode(Enum):
    ATOMIC = auto()
    """All records of a path can have held at one instant."""
    SEPARATE = auto()
    """Each record of a path can have held at some instant."""
    CERTAIN = auto()
    """Each record of a path held during the whole interval."""
    UNCHANGED = auto()
    """As CERTAIN, and each record had one version."""


class Instants(NamedTuple):
    """The times, and each shard's log sizes, at which the records selected so far all held."""

    start: float
    end: float
    sizes: dict[int, tuple[float, float]]


def get_expiry(value: Any) -> float:
    return value.expiry if isinstance(value, Entry) else inf


def is_absent(value: Any) -> bool:
    return value is None


class View:
    def __init__(self, timeline: Timeline, mode: Mode, start: float, end: float) -> None:
        self.timeline, self.mode = timeline, mode
        self.interval = Instants(start, end, {})

    def select_values(
        self, key: Key, accepts: Callable[[Any], bool], instants: Instants
    ) -> list[tuple[Any, Instants]]:
        """Return the unexpired values of `key` that satisfy `accepts` under this view's mode."""
        versions = self.timeline.list_versions(key, instants.start, instants.end)
        if self.mode in (Mode.CERTAIN, Mode.UNCHANGED):
            end = instants.end + CLOCK_RESOLUTION_SECONDS
            holds = all(accepts(it.value) and get_expiry(it.value) > end for it in versions)
            needs_one_version = self.mode is Mode.UNCHANGED or key[0] == "parent"
            is_selected = holds and versions and (len(versions) == 1 or not needs_one_version)
            return [(versions[0].value, instants)] if is_selected else []
        start = instants.start - CLOCK_RESOLUTION_SECONDS
        accepted = [it for it in versions if accepts(it.value) and get_expiry(it.value) > start]
        if self.mode is Mode.SEPARATE:
            values = {it.value for it in (accepted if key[0] == "parent" else accepted[:1])}
            return [(value, instants) for value in values]
        narrowed = [(it.value, self.intersect_instants(key, it, instants)) for it in accepted]
        return [(value, remaining) for value, remaining in narrowed if remaining]

    def intersect_instants(self, key: Key, version: Version, instants: Instants) -> Instants | None:
        if key not in self.timeline.versions:
            return instants
        shard = self.timeline.shards[key[1]]
        size_min, size_max = instants.sizes.get(shard, (0, inf))
        size_min, size_max = max(size_min, version.size_min), min(size_max, version.size_max)
        start = max(instants.start, version.start)
        end = min(instants.end, version.end, get_expiry(version.value) + CLOCK_RESOLUTION_SECONDS)
        if start > end or size_min > size_max:
            return None
        return Instants(start, end, {**instants.sizes, shard: (size_min, size_max)})

    def has_value(self, key: Key, accepts: Callable[[Any], bool]) -> bool:
        return bool(self.select_values(key, accepts, self.interval))

    def list_ancestors(self, document: str) -> list[str]:
        """Return `document` and its ancestors, for any mode but ATOMIC."""
        found = [document]
        for name in found:
            for link, _ in self.select_values(("parent", name), bool, self.interval):
                if link.parent not in found:
                    found.append(link.parent)
        return found

    def has_status(self, document: str, *statuses: str) -> bool:
        """Return whether `document` or an ancestor has one of `statuses`."""
        ancestors = self.list_ancestors(document)
        return any(self.has_value(("status", it), statuses.__contains__) for it in ancestors)

    def list_chains(
        self,
        path: tuple[str, ...],
        principal: str,
        statuses: tuple[str | None, ...],
        instants: Instants,
    ) -> Iterator[tuple[list[str], Instants]]:
        """Yield each chain above `path[-1]` that has only `statuses` and no block of `principal`.

        The list holds the documents whose grants count.
        """
        document = path[-1]
        for _, live in self.select_values(("status", document), statuses.__contains__, instants):
            for _, unblocked in self.select_values(("block", document, principal), is_absent, live):
                for link, linked in self.select_values(
                    ("parent", document), lambda it: not it or it.parent not in path, unblocked
                ):
                    if not link:
                        yield [document], linked
                        continue
                    for rest, chained in self.list_chains(
                        (*path, link.parent), principal, statuses, linked
                    ):
                        yield [document, *([] if link.is_restricted else rest)], chained

    def has_member(self, path: tuple[str, ...], principal: str, instants: Instants) -> bool:
        """Return whether `principal` is in the group `path[-1]`, directly or through others."""
        if self.select_values(("entry", path[-1], principal), bool, instants):
            return True
        reachable = self.timeline.find_reachable_objects(principal)
        return len(path) < GROUP_LEVELS_MAX and any(
            self.has_member((*path, member), principal, remaining)
            for member in reachable.intersection(self.timeline.principals.get(path[-1], ()))
            if member.startswith("group:") and member not in path
            for _, remaining in self.select_values(("entry", path[-1], member), bool, instants)
        )

    def has_grant(
        self, document: str, principal: str, rank: int, instants: Instants, uses_anyone: bool
    ) -> bool:
        reachable = self.timeline.find_reachable_objects(principal)
        for grantee in self.timeline.principals.get(document, ()):
            is_direct = grantee == principal or (uses_anyone and grantee == "anyone")
            if is_direct or grantee in reachable:
                for _, remaining in self.select_values(
                    ("entry", document, grantee), lambda it: bool(it) and it.rank >= rank, instants
                ):
                    if is_direct or self.has_member((grantee,), principal, remaining):
                        return True
        return False

    def has_access(
        self,
        document: str,
        principal: str,
        rank: int,
        *,
        uses_anyone: bool = True,
        ignores_trash: bool = False,
    ) -> bool:
        statuses = (None, "trashed") if ignores_trash else (None,)
        return any(
            self.has_grant(name, principal, rank, instants, uses_anyone)
            for _, active in self.select_values(("status", principal), is_absent, self.interval)
            for chain, instants in self.list_chains((document,), principal, statuses, active)
            for name in chain
        )
