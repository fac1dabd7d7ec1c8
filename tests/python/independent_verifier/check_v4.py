"""The decision of a saved check of version 4 or 5, by docs/reference/saved-files.md."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from . import keys
from .check_rules import Check, Decision, Record, decide_role
from .messages import (
    AccessRead,
    BlockRead,
    EntryRead,
    HeaderRead,
    Read,
    ReverseRead,
    SubgroupsRead,
    TimeRead,
)
from .primitives import require
from .records import (
    Anyone,
    Entry,
    Group,
    HeaderFlag,
    Manifest,
    Object,
    Position,
    Principal,
    Role,
    Status,
)

ANCESTOR_COUNT_MAX = 100
OLD_ANCESTOR_COUNT_MAX = 16
GROUP_LEVEL_COUNT_MAX = 16
PAGE_LIMIT = 256


@dataclass(frozen=True)
class _Fact:
    """What `record` proves, which has held since the leaf at `start_index`."""

    record: Record
    start_index: int | None


def _have_common_instant(facts: list[_Fact]) -> bool:
    def starts_before(fact: _Fact, other: Record) -> bool:
        sizes = other.earlier_sizes | {other.shard: other.size}
        return fact.start_index is None or fact.start_index < sizes.get(fact.record.shard, 0)

    return all(starts_before(fact, other.record) for fact in facts for other in facts)


def _build_link(document: Record) -> _Fact:
    header = document.state.header
    if header and header.flags is not None:
        return _Fact(document, header.link_index)
    if isinstance(document.read, AccessRead):
        return _Fact(document, document.get_link_start_index())
    return _Fact(document, document.state.version)


class CheckV4(Check):
    """The file lists the reads of each step. Only the last step decides."""

    def __init__(
        self,
        manifest: Manifest,
        document: str,
        principal: Principal,
        step_reads: list[list[Read]],
        sufficient_role: Role | None,
        claimed_role: Role | None,
    ) -> None:
        super().__init__(manifest, document, principal)
        self._step_reads, self._sufficient_role = step_reads, sufficient_role
        self._claimed_role = claimed_role
        if sufficient_role is not None:
            self._document_read = EntryRead(self._document_read.object, self._position)
            self._next_reads[0], self.needs_version_4 = self._document_read, True
        require(step_reads[:1] == [self._next_reads], "the first step has other reads")

    def _decide_step(self, current: Record, previous: Record | None) -> Decision | None:
        if self._step_count < len(self._step_reads):
            self._next_reads = self._step_reads[self._step_count]
            return None
        chain = self._build_chain()
        if chain is None:
            return None
        links = list(map(_build_link, chain))
        if chain[-1].state.parent:
            return Decision("denied") if _have_common_instant(links) else None
        statuses = [document.state.status for document in chain]
        for status in (Status.DELETED, Status.TRASHED):
            if status in statuses:
                source = chain[statuses.index(status)]
                facts = [*links[: statuses.index(status)], _Fact(source, source.state.version)]
                return Decision(status.name.lower()) if _have_common_instant(facts) else None
        if self._has_inactive_account():
            return Decision("denied")
        return self._decide_by_grants(links)

    def _follows_groups(self) -> bool:
        return bool(self._account_reads)

    def _build_chain(self) -> list[Record] | None:
        """Return `None` if a parent is unread. The last document of an invalid chain has one."""
        chain: list[Record] = []
        target = self._document_read.object
        while all(document.read.object != target for document in chain):
            is_new_format = any(it.state.is_extended for it in chain[: OLD_ANCESTOR_COUNT_MAX + 1])
            if len(chain) > (ANCESTOR_COUNT_MAX if is_new_format else OLD_ANCESTOR_COUNT_MAX):
                break
            other_read = HeaderRead(target) if chain else self._document_read
            records = map(
                self._newest_records.get, [AccessRead(target, self._position), other_read]
            )
            document = next(filter(None, records), None)
            if document is None:
                return None
            block = self._find_block(target)
            chain.append(block if block and block.state.status == Status.DELETED else document)
            if not (parent := chain[-1].state.parent):
                break
            target = keys.get_document_object(parent.document)
        return chain

    def _find_block(self, document: Object) -> Record | None:
        return self._newest_records.get(BlockRead(document, Position(3, self._position.digest)))

    def _decide_by_grants(self, links: list[_Fact]) -> Decision | None:
        facts = links + [_Fact(it, it.state.version) for it in self._list_accounts()]
        may_allow = True
        for depth, link in enumerate(links):
            if not (self._account_reads and link.record.state.has_flag(HeaderFlag.BLOCKS)):
                continue
            record = self._find_block(link.record.read.object)
            block = record.state.block if record else None
            if record:
                facts.append(_Fact(record, block.changed_index if block else None))
            if block and block.is_blocked and _have_common_instant([*links[:depth], facts[-1]]):
                return Decision("denied")
            may_allow &= bool(record) and not (block and block.is_blocked)
        documents = [link.record for link in links]
        restricted = (it for it in documents if it.state.has_flag(HeaderFlag.RESTRICTED))
        documents = documents[: documents.index(next(restricted, documents[-1])) + 1]
        roles = {
            role
            for role, path in self._list_paths(documents)
            if may_allow and _have_common_instant(facts + path)
        }
        lowest_role = self._sufficient_role or Role.VIEWER
        if self._sufficient_role is not None and max(roles, default=-1) >= lowest_role:
            is_claim_proven = (
                self._claimed_role in roles and (self._claimed_role or 0) >= lowest_role
            )
            return decide_role(self._claimed_role if is_claim_proven else max(roles))
        role = max((role for role in roles if role >= lowest_role), default=None)
        higher_roles = [it for it in Role if it >= lowest_role and (role is None or it > role)]
        is_highest = all(self._is_role_excluded(documents, it) for it in higher_roles)
        return decide_role(role) if is_highest else None

    def _list_unexpired_entries(self, record: Record) -> list[Entry]:
        now = max(self._times, default=-1)
        return [it for it in record.state.entries if it.expires_at is None or it.expires_at > now]

    def _list_entries(self, target: Object) -> Iterator[tuple[Entry, list[_Fact]]]:
        """Yield each proven and unexpired entry of the object `target`, with its facts."""
        times = [it for it in self._newest_records.values() if isinstance(it.read, TimeRead)]
        for record in self._newest_records.values():
            if record.read.object != target or isinstance(record.read, ReverseRead):
                continue
            for entry in self._list_unexpired_entries(record):
                start_index = (
                    record.state.version if entry.added_index is None else entry.added_index
                )
                if entry.expires_at is None or record.is_timed:
                    yield entry, [_Fact(record, start_index)]
                else:
                    for time in times:
                        yield entry, [_Fact(record, start_index), _Fact(time, None)]

    def _list_paths(self, documents: list[Record]) -> Iterator[tuple[Role, list[_Fact]]]:
        for document in documents:
            for entry, facts in self._list_entries(document.read.object):
                if entry.role is not None:
                    yield from (
                        (entry.role, facts + it) for it in self._list_edges(entry.principal, [])
                    )

    def _list_edges(self, holder: Principal, groups: list[Principal]) -> Iterator[list[_Fact]]:
        """Yield the memberships of each path from `holder`, below `groups`, to the principal."""
        if holder in (self._principal, Anyone()):
            yield []
        elif (
            isinstance(holder, Group)
            and self._follows_groups()
            and holder not in groups
            and len(groups) < GROUP_LEVEL_COUNT_MAX
        ):
            for entry, facts in self._list_entries(keys.get_group_object(holder.id)):
                yield from (
                    facts + it for it in self._list_edges(entry.principal, [*groups, holder])
                )

    def _is_role_excluded(self, documents: list[Record], role: Role) -> bool:
        if not all(isinstance(document.read, AccessRead) for document in documents):
            return False
        entries = (it for document in documents for it in self._list_unexpired_entries(document))
        holders = [entry.principal for entry in entries if entry.role == role]
        if self._principal in holders or Anyone() in holders:
            return False
        groups = {it.id for it in holders if isinstance(it, Group) and self._follows_groups()}
        return self._is_excluded_downward(groups) or self._is_excluded_upward(groups)

    def _is_edge_absent(self, group: str, member: Principal) -> bool:
        read = EntryRead(keys.get_group_object(group), keys.get_position(member))
        record = self._newest_records.get(read)
        return record is not None and not self._list_unexpired_entries(record)

    def _list_pages(
        self, build_read: Callable[[Position], Read], section: int
    ) -> list[Record] | None:
        """Return all pages of one section, or `None` if one is unread."""
        pages, digest = [], bytes(32)
        while page := self._newest_records.get(build_read(Position(section, digest))):
            pages.append(page)
            if len(page.state.entries) < PAGE_LIMIT:
                return pages
            last_digest = keys.hash_principal(page.state.entries[-1].principal)
            digest = (int.from_bytes(last_digest) + 1).to_bytes(32)
        return None

    def _list_subgroups(self, group: str) -> set[str] | None:
        target = keys.get_group_object(group)
        membership = self._newest_records[EntryRead(target, self._position)]
        if not membership.state.has_flag(HeaderFlag.SUBGROUPS):
            return set()
        pages = self._list_pages(lambda start: SubgroupsRead(target, start, PAGE_LIMIT), 1)
        members = (
            it.principal for page in pages or [] for it in self._list_unexpired_entries(page)
        )
        return {it.id for it in members if isinstance(it, Group)} if pages else None

    def _is_excluded_downward(self, groups: set[str]) -> bool:
        visited = set(groups)
        for level in range(1, GROUP_LEVEL_COUNT_MAX + 1):
            if not all(self._is_edge_absent(group, self._principal) for group in groups):
                return False
            subgroups = [self._list_subgroups(it) for it in groups if level < GROUP_LEVEL_COUNT_MAX]
            if None in subgroups:
                return False
            groups = set().union(*filter(None, subgroups)) - visited
            visited |= groups
        return True

    def _list_possible_groups(self, member: Principal) -> set[str] | None:
        """Return the groups that may hold `member` directly, or `None` if they are unknown."""
        target = keys.get_memberships_object(member)
        pages = self._list_pages(lambda start: ReverseRead(target, start, PAGE_LIMIT), 4)
        if not pages or not all(page.state.is_index_complete for page in pages):
            return None
        targets = (entry.principal for page in pages for entry in page.state.entries)
        groups = (it.id for it in targets if isinstance(it, Group))
        return {group for group in groups if not self._is_edge_absent(group, member)}

    def _is_excluded_upward(self, granted_groups: set[str]) -> bool:
        members: list[Principal] = [self._principal]
        visited: set[str] = set()
        for _ in range(GROUP_LEVEL_COUNT_MAX):
            parents = list(map(self._list_possible_groups, members))
            if None in parents:
                return False
            groups = set().union(*filter(None, parents)) - visited
            members, visited = list(map(Group, groups)), visited | groups
        return not visited & granted_groups


class CheckV5(CheckV4):
    """The principal is a group, and has the access of the groups above it."""

    def _follows_groups(self) -> bool:
        return True
