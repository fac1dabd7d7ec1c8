"""Checks each write's outcome against the final log."""

from collections import defaultdict
from math import inf
from typing import Any

from .access import Mode, View
from .history import RANKS, History, Json, Report
from .timeline import Key, Link, Timeline, get_object, get_tag, is_object_leaf, list_assignments

# permissions.md: the bound for a canceled grant, and for a write whose actor has lost the role.
LATE_WRITE_SECONDS = 0.65


def is_widening(key: Key, old: Any, new: Any) -> bool:
    if key[0] == "entry":
        return bool(new) and (not old or new.rank > old.rank or new.expiry > old.expiry)
    return bool(old != new) if key[0] == "parent" else bool(old and not new)


def is_narrowing(key: Key, new: Any) -> bool:
    return key[0] not in ("parent", "restriction") and (new is None) == (key[0] == "entry")


class WriteRules:
    def __init__(self, history: History, timeline: Timeline, report: Report) -> None:
        self.history, self.timeline, self.report = history, timeline, report
        self.applied: dict[str | None, list[Json]] = defaultdict(list)
        # The start of the latest narrowing of each object, and of each key, in the log so far.
        self.narrowing_starts: dict[str | Key, float] = defaultdict(lambda: -inf)

    def check_writes(self) -> None:
        for log in self.history.logs.values():
            for leaf in filter(is_object_leaf, log):
                call = self.timeline.get_call(leaf)
                if not call:
                    self.report.add_violation("W5", "no call sent this leaf", leaf)
                elif leaf["outcome"] != "rejected":
                    self.applied[get_tag(leaf)].append(leaf)
                    self.check_leaf(leaf, call)
                    self.check_lateness(leaf, call)
                    if "require_role" in call["body"]:
                        self.check_required_role(leaf, call)
        for call in self.history.records["write"]:
            self.report.coverage[f"writes {call['outcome']}"] += 1
            if call["body"]["kind"] != "revoke_all":
                self.check_outcome(call)
            elif call["outcome"] == "saved":
                self.check_revoke_all(call)
        for loss in self.history.records["role_loss"]:
            self.check_role_loss(loss)

    def check_leaf(self, leaf: Json, call: Json) -> None:
        require, name, index = self.report.require_condition, get_object(leaf), leaf["index"]
        assignments = list_assignments(leaf)
        if call["body"]["kind"] != "revoke_all":
            was_restricted = bool(self.timeline.get_value(("restriction", name), index))
            is_equal = assignments == list_assignments(call["body"], was_restricted)
            require(is_equal, "W5", "the leaf differs from its call", leaf, call)
        changed = [
            it for it in assignments if self.timeline.get_value(it, index) != assignments[it]
        ]
        is_right = bool(changed) == (leaf["outcome"] == "changed")
        require(is_right, "W5", f"the outcome contradicts the changed keys {changed}", leaf)
        if not changed:
            return
        is_live = self.timeline.get_value(("status", name), index) != "deleted"
        require(is_live, "R8", "a deleted object changed", leaf)
        if ("parent", name) in changed:
            self.check_move(leaf, assignments["parent", name])

    def check_move(self, leaf: Json, new_link: Link | None) -> None:
        """A move may follow a deletion only if its document is deleted both before and after."""
        timeline, shard, index = self.timeline, leaf["shard"], leaf["index"]
        start, end = timeline.earliest[shard][index], timeline.latest[shard][index]
        old_link = timeline.get_value(("parent", leaf["document"]), index)
        before = View(timeline, Mode.CERTAIN, start, start)
        after = View(timeline, Mode.SEPARATE, start, end)
        was_deleted = old_link and before.has_status(old_link.parent, "deleted")
        is_deleted = new_link and after.has_status(new_link.parent, "deleted")
        message = "a move revived its document"
        self.report.require_condition(is_deleted or not was_deleted, "R8", message, leaf)
        is_late = new_link and before.has_status(new_link.parent, "deleted")
        may_be_deleted = old_link and after.has_status(old_link.parent, "deleted")
        message = "a move put a live document into a deleted folder"
        self.report.require_condition(may_be_deleted or not is_late, "R8", message, leaf)

    def check_lateness(self, leaf: Json, call: Json) -> None:
        name, assignments = get_object(leaf), list_assignments(leaf)
        key_bound = min(call["deadline"], call["end"])
        is_canceled = call["response"].get("error") == "connection_lost"
        object_bound = min(call["deadline"], call["end"] + LATE_WRITE_SECONDS * is_canceled)
        for key, value in assignments.items():
            if is_widening(key, self.timeline.get_value(key, leaf["index"]), value):
                is_timely = (
                    self.narrowing_starts[key] <= key_bound
                    and self.narrowing_starts[name] <= object_bound
                )
                message = "a widening follows a narrowing that began after its deadline"
                self.report.require_condition(is_timely, "R7", message, leaf, call)
                self.report.coverage["widenings applied with an unknown outcome"] += (
                    call["outcome"] == "unknown"
                )
        for key, value in assignments.items():
            if is_narrowing(key, value):
                for scope in (name, key):
                    self.narrowing_starts[scope] = max(self.narrowing_starts[scope], call["start"])

    def check_required_role(self, leaf: Json, call: Json) -> None:
        shard, index, body = leaf["shard"], leaf["index"], call["body"]
        start = max(call["start"], self.timeline.send_times[shard][index] - LATE_WRITE_SECONDS)
        view = View(self.timeline, Mode.ATOMIC, start, self.timeline.latest[shard][index])
        has_role = view.has_access(
            body["document"],
            body["actor"],
            RANKS[body["require_role"]],
            ignores_trash=body["changes"][0]["action"] in ("revoke", "block"),
        )
        is_blocked = self.timeline.get_value(("block", body["document"], body["actor"]), index)
        message = "a write applied although its actor lacked the role"
        self.report.require_condition(has_role and not is_blocked, "A1", message, leaf, call)

    def check_role_loss(self, loss: Json) -> None:
        """The actor never regains the role, so no write of hers may follow `loss["size"]`."""
        late = [
            leaf
            for leaf in self.history.logs[loss["shard"]][loss["size"] :]
            if leaf.get("actor") == loss["actor"] and leaf["outcome"] != "rejected"
        ]
        message = "a write applied after the bound for its actor's loss of the role"
        self.report.require_condition(not late, "A2", message, loss, late)

    def check_outcome(self, call: Json) -> None:
        require, body, response = self.report.require_condition, call["body"], call["response"]
        leaves = self.applied[call["tag"]]
        require(len(leaves) <= 1, "W8", "a write applied twice", call, leaves)
        if call["outcome"] == "saved":
            receipt = (response["shard"], response["leaf_index"], response["changed"])
            found = [(it["shard"], it["index"], it["outcome"] == "changed") for it in leaves]
            require(receipt in found, "P1", "the log lacks an acknowledged write", call, leaves)
            is_certified = response["leaf_index"] < response["size"]
            require(is_certified, "R6", "the receipt's head lacks its leaf", call)
        elif call["outcome"] == "refused":
            require(not leaves, "G2", "a refused write applied", call, leaves)
        if response.get("rejection") == "missing_role":
            view = View(self.timeline, Mode.CERTAIN, call["start"], call["end"])
            has_role = view.has_access(body["document"], body["actor"], RANKS[body["require_role"]])
            require(not has_role, "A1", "an actor with the role was rejected", call)
            self.report.coverage["writes rejected as missing_role"] += 1

    def check_revoke_all(self, call: Json) -> None:
        view = View(self.timeline, Mode.UNCHANGED, call["start"], call["end"])
        document = call["body"]["document"]
        remaining = [
            principal
            for principal in self.timeline.principals.get(document, ())
            if view.has_value(("entry", document, principal), bool)
        ]
        is_empty = not remaining or View(
            self.timeline, Mode.SEPARATE, call["start"], call["end"]
        ).has_status(document, "deleted")
        self.report.require_condition(is_empty, "W10", f"revoke-all left {remaining}", call)
