"""Upgrades a loopback cluster one node at a time, under the load of the old release's clients.

Usage: PYTHONPATH=tests/python FRESHLEDGER_PROGRAM=OLD_PROGRAM rolling_upgrade.py NEW_PROGRAM

Each program needs its `freshledger-fault-test` beside it. The old one records a history across the
upgrade, and the new one checks it. The old CLI and one old agent are checked at every stage.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_agent import JSON_HEADERS, build_evaluation, start_agent
from local_cluster import PROGRAM, start_cluster, start_process, wait_until

NEW_PROGRAM = sys.argv[1]
LOAD_OPTIONS = ("--duration", "90s", "--write-rate", 2_000, "--read-rate", 4_000)


def run_command(program, arguments, expected_code=0):
    command = [program, "--json", *arguments.split()]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert expected_code in (None, result.returncode), result
    return result.stdout


def post_request(agent, path, **fields):
    """Unlike `Agent.post`, does not apply the new release's OpenAPI description."""
    with contextlib.closing(agent.open_connection()) as connection:
        connection.request("POST", path, json.dumps(fields), JSON_HEADERS)
        response = connection.getresponse()
        assert response.status == 200, response.read()
        return json.load(response)


def run_agent_load(agent, recorder):
    """Returns the number of writes that were read back."""
    grant, write_count = {"document": "agent", "principal": "user:ann"}, 0
    while recorder.poll() is None:
        for path, fields in [("/v1/grant", {"role": "viewer"}), ("/v1/revoke", {})]:
            assert post_request(agent, path, **grant, **fields)["changed"]
            decision = post_request(agent, "/v1/check", **grant)["decision"]
            assert decision == ("allowed" if fields else "denied")
            evaluation = post_request(agent, "/access/v1/evaluation", **build_evaluation("agent"))
            assert evaluation["decision"] == bool(fields)
            write_count += 1
    assert len(post_request(agent, "/v1/history", document="agent")["entries"]) >= write_count
    return write_count


def check_decision(arguments, expected):
    """Checks with and without a saved proof, which both releases must verify."""
    code = int(expected != "allowed")
    for options in ["", "--save-proof proof.json"]:
        output = json.loads(run_command(PROGRAM, f"check {arguments} {options}", code))
        assert output["decision"] == expected, (arguments, output)
    for program in [PROGRAM, NEW_PROGRAM]:
        verified = run_command(program, f"verify proof.json --nonce {output['nonce']}", None)
        assert json.loads(verified).get("decision") == expected, (program, verified)


def check_old_commands(name, node):
    run_command(PROGRAM, "heads --save cursor.json")
    Path("table.csv").write_text(f"document,principal,role\n{name},service:{name},viewer\n")
    for write, expected in [
        (f"grant {name} user:{name} owner", "allowed"),
        (f"grant {name} user:{name} viewer", "allowed"),
        (f"trash {name}", "trashed"),
        (f"untrash {name}", "allowed"),
        (f"revoke {name} user:{name}", "denied"),
        (f"grant {name} group:{name} editor", "denied"),
        (f"group add group:{name} user:{name}", "allowed"),
        (f"delete-account user:{name}", "denied"),
        ("import table.csv", "denied"),
    ]:
        run_command(PROGRAM, f"{write} --node {node}")
        check_decision(f"{name} user:{name} --node {node}", expected)
    check_decision(f"{name} anyone", "denied")
    entries = json.loads(run_command(PROGRAM, f"acl {name}"))["entries"]
    assert sorted(entry["principal"] for entry in entries) == [f"group:{name}", f"service:{name}"]
    history = json.loads(run_command(PROGRAM, f"history {name} --save-proof history.json"))
    assert len(history["entries"]) == 7, history
    for program in [PROGRAM, NEW_PROGRAM]:
        run_command(program, f"verify history.json --nonce {history['nonce']}")
    run_command(PROGRAM, f"delete {name}")
    check_decision(f"{name} service:{name}", "deleted")
    Path("documents.txt").write_text(name)
    output = json.loads(run_command(PROGRAM, "reconcile documents.txt --since cursor.json"))
    assert output["deleted"] == [name], output
    assert f"user:{name}" in output["deleted_accounts"], output
    changes = run_command(PROGRAM, "changes --since cursor.json").splitlines()
    assert sum(name in line for line in changes) == 10


def check_old_credential_commands(directory):
    arguments = f"check plan anyone --config {directory}/clients/app/client.toml"
    run_command(PROGRAM, f"credential issue app --role reader --dir {directory}")
    run_command(PROGRAM, arguments)
    run_command(PROGRAM, f"credential revoke app --dir {directory}")
    wait_until(lambda: "revoked" in run_command(PROGRAM, arguments, None))


def upgrade_node(cluster, node):
    pid = cluster.list_nodes()[node - 1]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{pid}/exe").exists())
    run_command(NEW_PROGRAM, f"cluster up --dir {cluster.directory}")
    programs = [Path(f"/proc/{other['pid']}/exe") for other in cluster.list_nodes()]
    assert sum(program.samefile(NEW_PROGRAM) for program in programs) == node


def run_upgrade(cluster, agent):
    command = (f"{PROGRAM}-fault-test", "record", "--config", cluster.config_path, *LOAD_OPTIONS)
    with ThreadPoolExecutor() as pool, start_process(*command, "--output", "history") as recorder:
        agent_load = pool.submit(run_agent_load, agent, recorder)
        for node in range(1, 6):
            time.sleep(5)
            print("new check:", run_command(NEW_PROGRAM, "check plan anyone", None), end="")
            upgrade_node(cluster, node)
            for coordinator in [1, 5]:
                check_old_commands(f"stage-{node}-{coordinator}", coordinator)
            print(f"{node} upgraded", flush=True)
        assert recorder.poll() is None, "the load ended before the upgrade"
        print(f"old agent: {agent_load.result()} writes;", recorder.communicate()[0])
        assert recorder.returncode == 0


with start_cluster() as cluster, contextlib.chdir(cluster.directory.parent):
    os.environ["FRESHLEDGER_CONFIG"] = str(cluster.config_path)
    check_old_commands("stage-0", 1)
    run_command(PROGRAM, "grant plan anyone viewer")
    run_command(PROGRAM, "audit --state audit")
    old_check = json.loads(run_command(PROGRAM, "check plan anyone --save-proof old.json"))
    with start_agent(cluster.config_path, timeout="5s") as agent:
        run_upgrade(cluster, agent)
    check_old_commands("stage-6", 1)
    check_old_credential_commands(cluster.directory)
    run_command(NEW_PROGRAM, f"verify old.json --nonce {old_check['nonce']}")
    run_command(NEW_PROGRAM, "audit --state audit")
    new_check = json.loads(run_command(NEW_PROGRAM, "check plan anyone --save-proof new.json"))
    for arguments in [f"verify new.json --nonce {new_check['nonce']}", "audit"]:
        print(f"old {arguments.split()[0]}:", run_command(PROGRAM, arguments, None)[:600])
    options = ("--config", str(cluster.config_path), "--history", "history")
    subprocess.run([f"{NEW_PROGRAM}-fault-test", "check", *options], check=True)
