"""Checks each decision, status and listing against the values that its records can have had."""

from collections import Counter
from collections.abc import Iterator
from math import inf

from .access import Mode, View, is_absent
from .history import RANKS, History, Json, Report
from .timeline import Link, Timeline, compute_closure, parse_entry


def list_decisions(call: Json) -> Iterator[tuple[Json, Json]]:
    """Yield the query and the result of each check that `call` answered."""
    queries = call["body"].get("checks", [call["body"]])
    results = call["response"].get("results", [call["response"]])
    for query, result in zip(queries, results, strict=False):
        if "decision" in result:
            yield query, result


def get_item_id(item: Json) -> str:
    return str(item.get("document") or item.get("principal") or item["group"])


class ReadRules:
    def __init__(self, history: History, timeline: Timeline, report: Report) -> None:
        self.history, self.timeline, self.report = history, timeline, report
        self.require = report.require_condition
        self.roots: dict[tuple[int, int], tuple[str, str]] = {}
        # The end of the first call that reported each document as deleted.
        self.deletion_times: dict[str, float] = {}
        for call in history.records["read"]:
            for query, result in list_decisions(call):
                if result["decision"] == "deleted":
                    earlier = self.deletion_times.get(query["document"], inf)
                    self.deletion_times[query["document"]] = min(earlier, call["end"])

    def create_view(self, mode: Mode, call: Json) -> View:
        return View(self.timeline, mode, call["start"], call["end"])

    def check_reads(self) -> None:
        for call in self.history.records["read"]:
            self.check_read(call)
        for listing in self.history.records["listing"]:
            self.check_listing(listing)

    def check_read(self, call: Json) -> None:
        for query, result in list_decisions(call):
            self.check_decision(call, query, result)
        if "error" in call["response"]:
            return
        match call["endpoint"]:
            case "acl" | "group/list":
                self.check_entries(call)
            case "group/check":
                self.check_membership(call)
            case "heads":
                for head in call["response"]["heads"]:
                    roots = (head["log_root"], head["state_root"])
                    first_roots = self.roots.setdefault((head["shard"], head["size"]), roots)
                    self.require(roots == first_roots, "P3", "two heads have one size", call)

    def check_allow(self, call: Json, document: str, principal: str, rank: int) -> None:
        self.report.checked.update(["P4", "R4"])
        if not self.create_view(Mode.ATOMIC, call).has_access(document, principal, rank):
            has_path = self.create_view(Mode.SEPARATE, call).has_access(document, principal, rank)
            message = f"no instant gives {principal} rank={rank} on {document}"
            self.report.add_violation("R4" if has_path else "P4", message, call)

    def check_decision(self, call: Json, query: Json, result: Json) -> None:
        document, principal, decision = query["document"], query["principal"], result["decision"]
        required_rank, rank = RANKS[query["role"]], RANKS.get(result["role"], 0)
        certain, separate = (self.create_view(it, call) for it in (Mode.CERTAIN, Mode.SEPARATE))
        self.count_decision(call, result)
        self.report.coverage["decisions of restricted documents"] += certain.has_value(
            ("parent", document), lambda link: link and link.is_restricted
        )
        if self.deletion_times.get(document, inf) < call["start"]:
            message = f"{document} is {decision} after a call reported it as deleted"
            self.require(decision == "deleted", "R8", message, call)
        if decision == "allowed":
            self.check_allow(call, document, principal, max(rank, required_rank))
            is_highest = not rank or not certain.has_access(document, principal, rank + 1)
            self.require(is_highest, "P2", "a higher role held during the call", query, call)
            return
        if not separate.has_access(document, principal, required_rank):
            self.report.checked["P4"] += 1
        elif not self.create_view(Mode.ATOMIC, call).has_access(document, principal, required_rank):
            self.report.coverage["denials whose path existed only at separate instants"] += 1
        has_access = certain.has_access(document, principal, required_rank)
        self.require(not has_access, "P2", "a path held during the whole call", query, call)
        match result.get("reason", decision):
            case "deleted" | "trashed":
                is_possible = separate.has_status(document, decision)
            case "account_suspended" | "account_deleted" as reason:
                status = reason.removeprefix("account_")
                is_possible = separate.has_value(("status", principal), lambda it: it == status)
            case "blocked":
                is_possible = separate.has_value(
                    ("block", str(result.get("ancestor", document)), principal), bool
                )
            case _:
                is_possible = True
        is_possible &= decision == "deleted" or not certain.has_status(document, "deleted")
        self.require(is_possible, "W1", "no state gives this decision and reason", query, call)

    def count_decision(self, call: Json, result: Json) -> None:
        coverage, grant = self.report.coverage, result.get("grant", {})
        coverage[f"decisions {result.get('reason', result['decision'])}"] += 1
        coverage[f"decisions through {call['client']}"] += 1
        if result["decision"] == "allowed":
            coverage["allows through nested groups"] += bool(grant.get("via_groups"))
            coverage["allows through over 8 groups or 20 folders"] += (
                len(grant.get("via_groups", ())) > 8 or len(grant.get("via_folders", ())) > 20
            )
            coverage["allows through ancestors"] += bool(grant.get("inherited_from"))

    def check_entries(self, call: Json) -> None:
        (name,), response = call["body"].values(), call["response"]
        timeline, size = self.timeline, response["size"]
        entries = {
            principal: entry
            for principal in timeline.principals.get(name, ())
            if (entry := timeline.get_value(("entry", name, principal), size))
        }
        blocked = {
            it
            for it in timeline.blocked.get(name, ())
            if timeline.get_value(("block", name, it), size)
        }
        link = timeline.get_value(("parent", name), size)
        status = timeline.get_value(("status", name), size) or "active"
        actual = (
            {it["principal"]: parse_entry(it) for it in response["entries"]},
            set(response.get("blocked", ())),
            Link(response["parent"], "no_inherit" in response) if "parent" in response else None,
        )
        is_equal = status == "deleted" or actual == (entries, blocked, link)
        message = f"expected {status} {entries} {blocked} {link}"
        self.require(is_equal and response["status"] == status, "W7", message, call)

    def check_membership(self, call: Json) -> None:
        principal, is_member = call["body"]["principal"], call["response"]["member"]
        view = self.create_view(Mode.ATOMIC if is_member else Mode.CERTAIN, call)
        has_path = any(
            view.has_member((call["body"]["group"],), principal, instants)
            for _, instants in view.select_values(("status", principal), is_absent, view.interval)
        )
        self.require(has_path == is_member, "R4" if is_member else "P2", "wrong membership", call)

    def check_listing(self, listing: Json) -> None:
        pages, query = listing["pages"], listing["body"]
        names = Counter(get_item_id(item) for page in pages for item in page["items"])
        self.require(max(names.values(), default=1) == 1, "LS3", "an item repeats", listing)
        is_bounded = all(len(page["items"]) <= query["limit"] for page in pages)
        self.require(is_bounded and not listing["is_endless"], "LS3", "too long", listing)
        for page in pages:
            for item in page["items"]:
                self.check_item(listing, page, item)
        if not listing["is_complete"]:
            return
        self.report.coverage[f"complete {listing['endpoint']}"] += 1
        self.report.coverage["listings of several pages"] += len(pages) > 1
        view = View(self.timeline, Mode.UNCHANGED, pages[0]["start"], pages[-1]["end"])
        for name in self.list_required_items(listing["endpoint"], query, view):
            self.require(name in names, "LS2", f"the listing omits {name}", listing)

    def check_item(self, listing: Json, page: Json, item: Json) -> None:
        query, name = listing["body"], get_item_id(item)
        view = self.create_view(Mode.SEPARATE, page)
        if listing["endpoint"] == "list-groups":
            is_possible = view.has_member((name,), query["principal"], view.interval)
        elif listing["endpoint"] == "list-children":
            link = Link(query["document"], "no_inherit" in item)
            status = None if item["status"] == "active" else item["status"]
            is_possible = view.has_value(("parent", name), lambda it: it == link)
            is_possible &= view.has_value(("status", name), lambda it: it == status)
        else:
            document, principal = query.get("document", name), query.get("principal", name)
            rank = RANKS[item["role"]]
            self.check_allow({**page, "body": query}, document, principal, rank)
            certain = self.create_view(Mode.CERTAIN, page)
            # The filters may rest on records that an earlier page read.
            view = View(self.timeline, Mode.SEPARATE, listing["pages"][0]["start"], page["end"])
            is_possible = (
                rank >= RANKS[query["role"]]
                and not certain.has_access(document, principal, rank + 1)
                and self.matches_filters(query, document, 1, view)
            )
        self.require(is_possible, "LS1", f"no state gives the item {item}", listing)

    def matches_filters(self, query: Json, document: str, rank: int, view: View) -> bool:
        if "under" in query and query["under"] not in view.list_ancestors(document)[1:]:
            return False
        return not query.get("shared") or view.has_grant(
            document, query["principal"], rank, view.interval, uses_anyone=False
        )

    def list_required_items(self, endpoint: str, query: Json, view: View) -> list[str]:
        timeline, rank = self.timeline, RANKS[query.get("role", "viewer")]
        if endpoint == "list-children":
            return [
                name
                for name in timeline.children.get(query["document"], ())
                if view.has_value(("parent", name), lambda it: it and it[0] == query["document"])
                and view.has_value(("status", name), lambda it: it != "deleted")
            ]
        if endpoint == "list-principals":
            reachable = compute_closure(view.list_ancestors(query["document"]), timeline.principals)
            return [
                name
                for name in reachable
                if name.startswith(("user:", "service:", "anyone"))
                and view.has_access(query["document"], name, rank, uses_anyone=False)
            ]
        reachable = timeline.find_reachable_objects(query["principal"])
        groups = [name for name in reachable if name.startswith("group:")]
        if endpoint == "list-groups":
            return [
                name
                for name in groups
                if name != query["principal"]
                and view.has_member((name,), query["principal"], view.interval)
            ]
        shared = {name for name in reachable if ":" not in name} | timeline.objects["anyone"]
        return [
            name
            for name in compute_closure(list(shared), timeline.children)
            if view.has_access(name, query["principal"], rank)
            and self.matches_filters(query, name, rank, view)
        ]
