"""Runs one scenario and checks its history. See README.md."""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from .checker import check_history
from .corruptions import run_corruptions
from .history import Report, load_history
from .scenarios import SCENARIOS, Options, record_scenario

# Every process of a run ends with this one.
NAMESPACE_COMMAND = ["setpriv", "--pdeathsig", "KILL"]
NAMESPACE_COMMAND += ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
REQUIRED_PROMISES = "P1 P2 P3 P4 P5 R1 R4 R6 R7 R8 W1 W5 W7 W8 LS1 LS2 LS3 A1 A2 G2 I1 U8"
REQUIRED_COVERAGE = [
    *(f"decisions {it}" for it in ("allowed", "blocked", "deleted", "trashed", "expired")),
    *(f"decisions through {it}" for it in ("an agent", "a restored agent", "the CLI")),
    *(f"complete list-{it}" for it in ("documents", "principals", "children", "groups")),
    "decisions account_suspended",
    "allows through nested groups",
    "allows through over 8 groups or 20 folders",
    "denials whose path existed only at separate instants",
    "decisions of restricted documents",
    "races of moves and deletions",
    "writes rejected as missing_role",
]
SCENARIO_COVERAGE = {
    "gateways": ["replacements", "old disks", "empty disks"],
    "large_writes": ["replacements", "padding leaves"],
    "zone_loss": ["replacements", "zones lost and returned"],
    "successions": ["replacements"],
    "lying_gateways": ["gateway altered responses", "gateway replays of old responses"],
    "upgrade": ["completed upgrades"],
}
ROLLBACK_VIOLATIONS = {"P1", "P4"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promise_check", description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("directory", type=Path, help="a new directory for the history and logs")
    parser.add_argument("--program", type=Path, required=True, help="the freshledger to test")
    parser.add_argument("--old-program", type=Path, help="release 0.3.0, for the scenario upgrade")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=0, help="the least duration of faults")
    parser.add_argument("--recheck", action="store_true", help="check the history in DIRECTORY")
    parser.add_argument("--record", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def print_report(report: Report) -> None:
    for name, counts in (("coverage", report.coverage), ("checked", report.checked)):
        print(f"{name}:", ", ".join(f"{key}={count}" for key, count in sorted(counts.items())))
    for promise in sorted({violation[0] for violation in report.violations}):
        violations = [it for it in report.violations if it[0] == promise]
        print(f"{promise} has {len(violations)} violations")
        for _, message, evidence in violations[:3]:
            print(f"  {message[:1500]}: {json.dumps(evidence)[:1500]}")


def check_directory(directory: Path, scenario: str, seed: int) -> bool:
    history = load_history(directory)
    report, timeline = check_history(history)
    print_report(report)
    violated = {violation[0] for violation in report.violations}
    if scenario == "rollback":
        problems = [f"no violation of {it}" for it in ROLLBACK_VIOLATIONS - violated]
    else:
        problems = [f"{it} is violated" for it in sorted(violated)]
        problems += [
            f"{it} is unchecked" for it in REQUIRED_PROMISES.split() if not report.checked[it]
        ]
        required = REQUIRED_COVERAGE + SCENARIO_COVERAGE.get(scenario, [])
        problems += [f"no {it}" for it in required if not report.coverage[it]]
        problems += [] if violated else run_corruptions(history, timeline, seed)
    summary = {**vars(report), "problems": problems}
    (directory / "report.json").write_text(json.dumps(summary))
    print(f"{'FAIL' if problems else 'PASS'}: scenario={scenario} seed={seed} {problems}")
    return not problems


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.directory.resolve()
    if arguments.record:
        old_program = arguments.old_program and arguments.old_program.resolve()
        program = arguments.program.resolve()
        options = Options(directory, program, old_program, arguments.seed, arguments.seconds)
        record_scenario(SCENARIOS[arguments.scenario], options)
        return 0
    if not arguments.recheck:
        directory.mkdir(parents=True)
        command = [sys.executable, "-B", "-m", "promise_check", *sys.argv[1:], "--record"]
        with (directory / "steps.log").open("w") as log:
            result = subprocess.run(
                NAMESPACE_COMMAND + command, stdout=log, stderr=log, start_new_session=True
            )
        if result.returncode:
            print(f"ERROR: the recording exited with {result.returncode}; see {log.name}")
            return 2
    return 0 if check_directory(directory, arguments.scenario, arguments.seed) else 1


sys.exit(main())
