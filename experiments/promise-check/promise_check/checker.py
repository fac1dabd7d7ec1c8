"""Applies all rules to a history."""

import re

from .history import History, Json, Report
from .read_rules import ReadRules
from .timeline import Timeline, list_heads
from .write_rules import WriteRules

OUTAGE_ERRORS = {
    "unavailable",
    "overloaded",
    "outcome_unknown",
    "connection_lost",
    "request_timeout",
    "partial_failure",
}


def check_errors(call: Json, report: Report) -> None:
    """No fault in the fault model may cause a failed verification or an internal error."""
    response = call["response"]
    for part in [response, *response.get("results", ())]:
        if error := part.get("error"):
            message = re.sub(r'"[^"]*"|\S*\d\S*', "_", part.get("message", ""))[:90]
            is_refusal = call["type"] == "write" and error in ("rejected", "bad_input")
            report.coverage[f"error {error}" + f": {message}" * (error == "bad_input")] += 1
            is_expected = is_refusal or error in OUTAGE_ERRORS or call.get("may_be_unsupported")
            is_expected = is_expected and error not in ("verification_failed", "internal")
            report.require_condition(is_expected, "G1", f"unexpected error {error}", call)
    if "exit_code" in call:
        codes = {None: 0, "rejected": 1, "bad_input": 2, "unavailable": 3, "outcome_unknown": 3}
        is_denied = response.get("decision", "allowed") != "allowed"
        expected = (
            1 if is_denied or response.get("member") is False else codes.get(response.get("error"))
        )
        report.require_condition(call["exit_code"] == expected, "I1", "wrong exit code", call)


def check_outage(outage: Json, calls: list[Json], report: Report) -> None:
    for call in calls:
        if outage["start"] < call["start"] < outage["end"]:
            shards = {head["shard"] for head in list_heads(call)}
            is_answered = call["end"] < outage["end"] and shards & set(outage["shards"])
            message = "a shard answered without a majority"
            report.require_condition(not is_answered, "P5", message, outage, call)


def check_history(history: History) -> tuple[Report, Timeline]:
    report, records = Report(), history.records
    for shard, log in history.logs.items():
        is_contiguous = [leaf["index"] for leaf in log] == list(range(len(log)))
        report.require_condition(is_contiguous, "P3", f"the log of shard={shard} has a gap")
        report.coverage["padding leaves"] += sum(leaf["kind"] == "padding" for leaf in log)
    timeline = Timeline(history, report)
    WriteRules(history, timeline, report).check_writes()
    ReadRules(history, timeline, report).check_reads()
    calls = records["write"] + records["read"]
    for call in calls:
        intervals = records["lying_interval"]
        if any(it["start"] < call["end"] and call["start"] < it["end"] for it in intervals):
            # A gateway that lies may cause any error, but all other rules hold.
            report.coverage[f"beside lies: {call['response'].get('error', 'answered')}"] += 1
        else:
            check_errors(call, report)
    for outage in records["outage"]:
        check_outage(outage, calls, report)
    for assertion in records["assertion"]:
        report.require_condition(assertion["holds"], assertion["promise"], assertion["message"])
    for event in records["event"]:
        report.coverage[event["name"]] += event["count"]
        if event["name"].startswith("gateway "):
            report.checked["R9"] += 1
    return report, timeline
