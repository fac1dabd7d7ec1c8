"""The step rules of "Version 3 of a saved check" in docs/reference/saved-files.md."""

import math
from dataclasses import dataclass, replace

from . import keys
from .check_rules import Check, Decision, Record, decide_role, list_reads_to_repeat
from .messages import AccessRead, EntryRead, Read, TimeRead
from .records import Anyone, Entry, Group, Role, Status

ANCESTOR_COUNT_MAX = 16


@dataclass
class _Chain:
    """The document and its ancestors, nearest first."""

    documents: list[Record]
    is_invalid: bool = False
    unread_parent: Read | None = None

    def list_links(self) -> list[Record]:
        return [replace(document, is_link=True) for document in self.documents]

    def find_source_depth(self) -> int | None:
        statuses = [document.state.status for document in self.documents]
        present = (status for status in (Status.DELETED, Status.TRASHED) if status in statuses)
        return next(map(statuses.index, present), None)

    def list_status_set(self) -> list[Record]:
        if self.is_invalid:
            return self.list_links()
        depth = self.find_source_depth()
        return [] if depth is None else [*self.list_links()[:depth], self.documents[depth]]


@dataclass
class _Grant:
    """An unexpired grant on the document at index `depth` of a chain."""

    entry: Entry
    role: Role
    depth: int
    record: Record
    membership_read: Read | None = None

    def get_rank(self) -> tuple[int, float, int, int]:
        """Return the key whose maximum selects the base grant."""
        expires_at = math.inf if self.entry.expires_at is None else self.entry.expires_at
        return self.role, expires_at, -self.depth, -(self.record.get_start_index() or 0)


@dataclass
class _Conclusion:
    """What the records decide, and the reads on which that still depends."""

    decision: Decision
    missing_reads: list[Read]
    early_reads: list[Read]
    has_common_instant: bool


class CheckV3(Check):
    def _decide_step(self, current: Record, previous: Record | None) -> Decision | None:
        chain = self._build_chain(current)
        conclusion = self._draw_conclusion(chain)
        replaced = self._draw_conclusion(self._build_chain(previous or current))
        reads = conclusion.missing_reads
        if not reads and any(
            item.decision == conclusion.decision and item.has_common_instant
            for item in (conclusion, replaced)
            if not item.missing_reads
        ):
            return conclusion.decision
        if not current.state.parent:
            if self._step_count == 1 and any(isinstance(read, EntryRead) for read in reads):
                reads.append(self._document_read)
            reads += self._account_reads
        if not chain.unread_parent:
            reads += conclusion.early_reads
        self._next_reads = list(dict.fromkeys(reads))
        return None

    def _draw_conclusion(self, chain: _Chain) -> _Conclusion:
        missing_reads = [chain.unread_parent] if chain.unread_parent else []
        depth, decision = chain.find_source_depth(), Decision("denied")
        if not chain.is_invalid and depth is not None:
            decision = Decision(chain.documents[depth].state.status.name.lower())
        elif not chain.is_invalid and not self._has_inactive_account():
            reads = (grant.membership_read for grant in self._list_raising_grants(chain))
            missing_reads += [read for read in reads if read and read not in self._newest_records]
            missing_reads += self._list_missing_time(chain)
            if grants := self._list_deciding_grants(chain):
                return self._build_allow(chain, grants, missing_reads)
        early_reads = list_reads_to_repeat(chain.list_status_set())
        return _Conclusion(decision, missing_reads, early_reads, not early_reads)

    def _build_allow(
        self, chain: _Chain, grants: list[_Grant], missing_reads: list[Read]
    ) -> _Conclusion:
        sets = [(grant.depth, *self._list_early_reads(chain, grant)) for grant in grants]
        has_early_record, _, selected_depth = min(
            (bool(first or second), bool(second), depth) for depth, first, second in sets
        )
        selected = (first + second for depth, first, second in sets if depth == selected_depth)
        early_reads = [read for reads in selected for read in reads]
        decision = decide_role(grants[0].role)
        return _Conclusion(decision, missing_reads, early_reads, not has_early_record)

    def _build_chain(self, document: Record) -> _Chain:
        documents = [document]
        while parent := documents[-1].state.parent:
            read = AccessRead(keys.get_document_object(parent.document), self._position)
            if len(documents) > ANCESTOR_COUNT_MAX or any(item.read == read for item in documents):
                return _Chain(documents, is_invalid=True)
            if read not in self._newest_records:
                return _Chain(documents, unread_parent=read)
            documents.append(self._newest_records[read])
        return _Chain(documents)

    def _list_unexpired_entries(self, record: Record) -> list[Entry]:
        now = max(self._times, default=-1)
        entries = record.state.entries
        return [entry for entry in entries if entry.expires_at is None or entry.expires_at > now]

    def _list_grants(self, chain: _Chain) -> list[_Grant]:
        return [
            _Grant(entry, entry.role, depth, replace(document, grant=entry))
            for depth, document in enumerate(chain.documents)
            for entry in self._list_unexpired_entries(document)
            if entry.role is not None
        ]

    def _find_base_grant(self, chain: _Chain) -> _Grant | None:
        holders = (self._principal, Anyone())
        grants = (grant for grant in self._list_grants(chain) if grant.entry.principal in holders)
        return max(grants, key=_Grant.get_rank, default=None)

    def _list_raising_grants(self, chain: _Chain) -> list[_Grant]:
        base = self._find_base_grant(chain)
        return [
            replace(
                grant, membership_read=EntryRead(keys.get_group_object(group.id), self._position)
            )
            for grant in self._list_grants(chain)
            if self._account_reads and isinstance(group := grant.entry.principal, Group)
            if base is None or grant.role > base.role
        ]

    def _list_memberships(self, grant: _Grant) -> list[Record]:
        """List the unexpired membership in the group of `grant`, if one has been read."""
        record = self._newest_records.get(grant.membership_read) if grant.membership_read else None
        return [record] if record and self._list_unexpired_entries(record) else []

    def _list_deciding_grants(self, chain: _Chain) -> list[_Grant]:
        grants = list(filter(self._list_memberships, self._list_raising_grants(chain)))
        if not grants:
            base = self._find_base_grant(chain)
            return [base] if base else []
        role = max(grant.role for grant in grants)
        return [grant for grant in grants if grant.role == role]

    def _list_records(self, read_class: type) -> list[Record]:
        return [item for item in self._newest_records.values() if isinstance(item.read, read_class)]

    def _list_missing_time(self, chain: _Chain) -> list[Read]:
        if self._list_records(TimeRead):
            return []
        groups = sorted(self._list_records(EntryRead), key=lambda item: item.read.object.digest)
        for record in chain.documents + groups:
            if record.state.has_expiry and not record.is_timed:
                return [TimeRead(record.read.object)]
        return []

    def _list_early_reads(self, chain: _Chain, grant: _Grant) -> tuple[list[Read], list[Read]]:
        """List the reads of the early records in each of the two record sets of `grant`."""
        memberships = self._list_memberships(grant)
        first = [grant.record, *self._list_accounts(), *memberships, *chain.list_links()]
        if (grant.entry.expires_at is not None and not grant.record.is_timed) or any(
            record.state.has_expiry and not record.is_timed for record in memberships
        ):
            first += self._list_records(TimeRead)
        second = [chain.documents[0], *memberships] if grant.depth == 0 else []
        return list_reads_to_repeat(first), list_reads_to_repeat(second)
