"""Checks that released clients never allow what a parent, an expiry or a suspension denies.

Usage: PYTHONPATH=tests/python FRESHLEDGER_PROGRAM=NEW_PROGRAM older_clients.py PROGRAM_1 PROGRAM_2

The arguments are the programs of wire versions 1 (`3582383`) and 2 (`dddd2cd`).

With ACCEPTED_ERROR=malformed it accepts an invalid proof instead of the advice to upgrade. That
tests a build whose nodes lack `find_upgrade_refusal`.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from local_cluster import run_program, start_cluster

ACCEPTED_ERROR = os.environ.get("ACCEPTED_ERROR", "upgrade the client")
WRITES = """grant plain anyone viewer; grant plain group:staff editor
group add group:staff user:bob; group add group:staff user:eve --expires 0s
grant trashed anyone viewer; set-parent trashed bin; trash bin
grant deleted anyone viewer; set-parent deleted gone; delete gone
grant former anyone viewer; set-parent former bin; clear-parent former
grant public anyone viewer --expires 0s; grant direct user:ann viewer --expires 0s
grant linked link:0123456789abcdef viewer --expires 0s; grant team group:staff viewer --expires 0s
grant members group:staff viewer; suspend-account user:sam; trash noted --actor user:ann
suspend-account user:tom; resume-account user:tom; group add group:staff user:tom"""
DENIALS = """check trashed user:ann; check deleted user:ann; check public user:ann
check direct user:ann; check linked link:0123456789abcdef; check team user:bob
check members user:eve; check plain user:sam; group check group:staff user:eve"""
REFUSALS = """acl direct; acl trashed; group list group:staff; document-status deleted
account-status user:sam; history noted; changes"""
SUCCESSES = """check plain user:ann; check plain user:bob --role editor
check former user:ann; acl plain; history plain; heads; revoke trashed user:ann; trash bin"""
SUCCESSES += "".join(f"; check plain user:active-{number}" for number in range(20))
RESUMED_CHECKS = "check plain user:tom --role editor; group check group:staff user:tom"


def split_commands(script: str) -> list[list[str]]:
    return [command.split() for command in script.replace("\n", ";").split(";")]


def check_old_program(program: str, config_path: Path, wire_version: int) -> None:
    scripts = [(DENIALS, True), (REFUSALS, True), (SUCCESSES, False)]
    # A suspension's notice is permanent, and only wire version 1 is refused for it.
    for script, is_refused in [*scripts, (RESUMED_CHECKS, wire_version == 1)]:
        for arguments in split_commands(script):
            timeout = "3s" if is_refused and ACCEPTED_ERROR == "malformed" else "60s"
            command = [program, *arguments, "--config", str(config_path), "--timeout", timeout]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            assert (result.returncode != 0) == is_refused, result
            assert (ACCEPTED_ERROR in result.stderr) == is_refused, result
        print(program, len(split_commands(script)), "refused" if is_refused else "succeeded")


with start_cluster() as cluster:
    for write in split_commands(WRITES):
        cluster.run_client(*write)
    # Proofs of other accounts' absence then hold a suspended neighbor.
    for number in range(200):
        cluster.run_client("suspend-account", f"user:neighbor-{number}")
    # Every node then times its rounds.
    for node in range(1, 6):
        for denial in split_commands(DENIALS):
            cluster.run_client(*denial, "--node", node, exit_codes=(1,))
    for version, old_program in zip((1, 2), sys.argv[1:], strict=True):
        options = ("--role", "writer", "--dir", cluster.directory, "--json")
        output = run_program("credential", "issue", f"old-{version}", *options).stdout
        check_old_program(old_program, Path(json.loads(output)["config"]), version)
