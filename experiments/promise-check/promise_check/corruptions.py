"""Corrupts a history that has passed, to show that the rules can fail.

A corrupted answer is still legal if it overlaps a write, so each corruption is applied to a sample
of records, and the rules must report at least one of them under the expected promise.
"""

import copy
import random
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from .checker import check_history
from .history import History, Json, Report
from .read_rules import ReadRules, list_decisions
from .timeline import Timeline

SAMPLE_SIZE = 200
# Changes a record in place, and returns whether the corruption applies to it.
Corruption = Callable[[Json], object]


def replace_decision(reason: str, decision: str, call: Json, document_prefix: str = "") -> bool:
    for query, result in list_decisions(call):
        is_selected = query["document"].startswith(document_prefix)
        if is_selected and result.get("reason", result["decision"]) == reason:
            result.pop("reason", None)
            result.update(decision=decision, role=None)
            return True
    return False


def omit_item(endpoint: str, listing: Json) -> object:
    is_selected = listing["endpoint"] == endpoint and listing["is_complete"]
    return is_selected and (items := listing["pages"][-1]["items"]) and items.pop()


def insert_item(endpoint: str, item: Json, listing: Json) -> bool:
    if listing["endpoint"] != endpoint or not listing["pages"]:
        return False
    listing["pages"][0]["items"].append(item)
    return True


def repeat_page(listing: Json) -> object:
    listing["pages"] += listing["pages"][-1:]
    return listing["pages"] and listing["pages"][-1]["items"]


def omit_entry(call: Json) -> object:
    return call["response"].get("entries") and call["response"]["entries"].pop()


def replay_answer(call: Json) -> bool:
    call.update(start=call["start"] + 0.5, end=call["end"] + 0.5)
    return "size" in call["response"]


def advance_deadline(call: Json) -> bool:
    call["deadline"] = call["start"] - 0.5
    return bool(call["body"].get("changes", [{}])[0].get("action") == "add")


def refuse_write(call: Json) -> object:
    was_saved, call["outcome"] = call["outcome"] == "saved", "refused"
    return was_saved and "leaf_index" in call["response"]


def raise_required_role(call: Json) -> bool:
    is_selected = call["outcome"] == "saved" and call["body"].get("require_role") == "editor"
    call["body"]["require_role"] = "owner"
    return bool(is_selected)


def lower_role_bound(loss: Json) -> bool:
    loss["size"] = max(0, loss["size"] - 50)
    return True


def extend_outage(outage: Json) -> bool:
    outage["start"] -= 2
    return True


def reject_leaf(action: str, leaf: Json) -> bool:
    is_selected = (
        leaf.get("outcome") == "changed" and leaf.get("changes", [{}])[0].get("action") == action
    )
    leaf["outcome"] = "rejected"
    return is_selected


def apply_rejected_leaf(leaf: Json) -> bool:
    is_selected = leaf.get("rejection") == "stale_base"
    leaf["outcome"] = "changed"
    return is_selected


DENIALS = ["no_grant", "blocked", "expired", "account_suspended", "trashed", "deleted"]
FOREIGN_ITEMS = {
    "list-documents": {"document": "d35", "role": "owner"},
    "list-principals": {"principal": "user:u5", "role": "owner"},
    "list-children": {"document": "d11", "status": "active"},
    "list-groups": {"group": "group:g7"},
}
# The name, the type of the corrupted records, the expected promise, and the corruption.
READ_CORRUPTIONS: list[tuple[str, str, str, Corruption]] = [
    *(
        (f"allow for {it}", "read", "P4", partial(replace_decision, it, "allowed"))
        for it in DENIALS
    ),
    (
        "allow on a path that rotates",
        "read",
        "R4",
        partial(replace_decision, "no_grant", "allowed", document_prefix="r0-"),
    ),
    ("denial for an allow", "read", "P2", partial(replace_decision, "allowed", "denied")),
    ("denial for a deletion", "read", "R8", partial(replace_decision, "deleted", "denied")),
    ("deletion for a denial", "read", "W1", partial(replace_decision, "no_grant", "deleted")),
    ("omitted entry", "read", "W7", omit_entry),
    *((f"omission in {it}", "listing", "LS2", partial(omit_item, it)) for it in FOREIGN_ITEMS),
    *(
        (
            f"excess in {name}",
            "listing",
            "P4" if "role" in item else "LS1",
            partial(insert_item, name, item),
        )
        for name, item in FOREIGN_ITEMS.items()
    ),
    ("repeated page", "listing", "LS3", repeat_page),
]
TIMELINE_CORRUPTIONS: list[tuple[str, str, str, Corruption]] = [
    ("answer replayed after 500 ms", "read", "R1", replay_answer),
    ("answer during an outage", "outage", "P5", extend_outage),
    ("widening after its deadline", "write", "R7", advance_deadline),
    ("refused write that applied", "write", "G2", refuse_write),
    ("write without the role", "write", "A1", raise_required_role),
    ("write after a loss of the role", "role_loss", "A2", lower_role_bound),
    ("lost revocation", "leaf", "P1", partial(reject_leaf, "revoke")),
    ("write that applied twice", "leaf", "W8", apply_rejected_leaf),
]


def corrupt_sample(records: list[Json], corruption: Corruption, seed: int) -> dict[int, Json]:
    """Return corrupted copies of up to SAMPLE_SIZE of `records`, by their index."""
    sample = {}
    for index in random.Random(seed).sample(range(len(records)), len(records)):
        if corruption(record := copy.deepcopy(records[index])):
            sample[index] = record
        if len(sample) == SAMPLE_SIZE:
            break
    return sample


def check_corrupted_history(
    history: History, record_type: str, corruption: Corruption, seed: int
) -> tuple[int, Report]:
    # Most of the checker's time goes to the reads, which only R1's corruption needs.
    records = defaultdict(list, {**history.records, "listing": [], "read": []})
    logs = defaultdict(list, history.logs)
    original = history.logs[0] if record_type == "leaf" else history.records[record_type]
    sample = corrupt_sample(original, corruption, seed)
    corrupted = [sample.get(index, record) for index, record in enumerate(original)]
    if record_type == "leaf":
        logs[0] = corrupted
    else:
        records[record_type] = list(sample.values()) if record_type == "read" else corrupted
    return len(sample), check_history(History(records, logs))[0]


def run_corruptions(history: History, timeline: Timeline, seed: int) -> list[str]:
    """Return a message for each corruption that no rule reported."""
    results = []
    rules = ReadRules(history, timeline, report := Report())
    for name, record_type, promise, corruption in READ_CORRUPTIONS:
        sample = corrupt_sample(history.records[record_type], corruption, seed)
        report.violations.clear()
        for record in sample.values():
            (rules.check_read if record_type == "read" else rules.check_listing)(record)
        results.append((name, len(sample), sum(it[0] == promise for it in report.violations)))
    for name, record_type, promise, corruption in TIMELINE_CORRUPTIONS:
        sample_size, report = check_corrupted_history(history, record_type, corruption, seed)
        results.append((name, sample_size, sum(it[0] == promise for it in report.violations)))
    print("violations/corrupted records:", ", ".join(f"{n}={v}/{c}" for n, c, v in results))
    return [f"undetected corruption: {name}" for name, _, count in results if not count]
