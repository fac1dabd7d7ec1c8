"""Upgrades a loopback cluster one node at a time, under the load of the old release's clients.

Usage: PYTHONPATH=tests/python FRESHLEDGER_PROGRAM=OLD_PROGRAM \\
    rolling_upgrade.py NEW_PROGRAM [LOAD_DURATION [WRITE_RATE]]

Each program needs its `freshledger-fault-test` beside it. Each records and checks a history across
the upgrade. The old CLI and one old agent are checked at every stage.
A node of each release rebuilds from peers of the other. Finally `cluster upgrade` runs under the
new release's load, and the old programs must be refused.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import local_cluster
from local_agent import JSON_HEADERS, Agent, build_evaluation, build_grant, build_write, start_agent
from local_cluster import PROGRAM, start_cluster, start_process, wait_until

NEW_PROGRAM = sys.argv[1]
LOAD_DURATION = sys.argv[2] if len(sys.argv) > 2 else "120s"
WRITE_RATE = int(sys.argv[3]) if len(sys.argv) > 3 else 2_000
RATE_OPTIONS = ("--write-rate", WRITE_RATE, "--read-rate", 2 * WRITE_RATE)


def run_command(program, arguments, expected_code=0):
    command = [program, "--json", *arguments.split()]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert expected_code in (None, result.returncode), result
    return result.stdout


def post_request(agent, path, expected_status=200, **fields):
    """Unlike `Agent.post`, does not apply the new release's OpenAPI description."""
    with contextlib.closing(agent.open_connection()) as connection:
        connection.request("POST", path, json.dumps(fields), JSON_HEADERS)
        response = connection.getresponse()
        assert response.status == expected_status, response.read()
        if response.headers.get_content_type() == "application/x-ndjson":
            return [json.loads(line) for line in response]
        return json.load(response)


def check_old_endpoints(agent, name):
    def post(path, **fields):
        return post_request(agent, f"/v1/{path}", **fields)

    user, group = f"user:{name}", f"group:{name}"
    check, membership = {"document": name, "principal": user}, {"group": group, "principal": user}
    cursor = post("heads")["cursor"]
    post("write", **build_write(name, build_grant(group)))
    post("writes", writes=[build_write(name, build_grant(group, "editor"))])
    for path, fields, expected in [
        ("group/add", membership, "allowed"),
        ("trash", {"document": name}, "trashed"),
        ("untrash", {"document": name}, "allowed"),
        ("group/remove", membership, "denied"),
        ("group/add", membership, "allowed"),
    ]:
        assert post(path, **fields)["changed"]
        assert post("checks", checks=[check])["results"][0]["decision"] == expected
    assert post("group/check", **membership)["member"]
    assert post("delete-account", principal=user)["changed"]
    assert post("account-status", principal=user)["status"] == "deleted"
    assert not post("group/check", **membership)["member"]
    batch = {"evaluations": [build_evaluation(name, name)]}
    assert not post_request(agent, "/access/v1/evaluations", **batch)["evaluations"][0]["decision"]
    assert [entry["principal"] for entry in post("acl", document=name)["entries"]] == [group]
    assert [entry["principal"] for entry in post("group/list", group=group)["entries"]] == [user]
    assert post("delete", document=name)["changed"]
    assert post("document-status", document=name)["status"] == "deleted"
    output = post("reconcile", documents=[name], since=cursor)
    assert output["deleted"] == [name], output
    assert group in output["changed_groups"], output
    assert user in output["deleted_accounts"], output
    assert sum(name in str(change) for change in post("changes", since=cursor)) == 9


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
    run_command(PROGRAM, f"group check group:{name} user:{name}", 1)
    assert f"user:{name}" in run_command(PROGRAM, f"group list group:{name}")
    assert "deleted" in run_command(PROGRAM, f"account-status user:{name}", None)
    assert "active" in run_command(PROGRAM, f"document-status {name}")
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


def restart_node(cluster, node, program, is_disk_emptied=False):
    pid = cluster.list_nodes()[node - 1]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{pid}/exe").exists())
    if is_disk_emptied:
        shutil.rmtree(cluster.directory / f"nodes/{node}/data")
    run_command(program, f"cluster up --dir {cluster.directory}")
    assert Path(f"/proc/{cluster.list_nodes()[node - 1]['pid']}/exe").samefile(program)


def check_new_commands(deleted_names):
    """Checks the accounts that were deleted after `first-cursor.json`, at any format version."""
    output = json.loads(run_command(NEW_PROGRAM, "reconcile plan.txt --since first-cursor.json"))
    for name in deleted_names:
        assert f"user:{name}" in output["deleted_accounts"], name
        assert f"group:{name}" in output["changed_groups"], name
    command = (NEW_PROGRAM, "agent", "--json", "--socket", Path("new.sock").absolute())
    with start_process(*command) as process:
        agent = Agent(process)
        assert agent.get_decision("plan", "user:ann") == "allowed"
        assert all(agent.get_decision("plan", f"user:{name}") == "denied" for name in deleted_names)
        agent.stop()


def start_recorder(cluster, program, history, duration=LOAD_DURATION):
    options = ("--config", cluster.config_path, "--output", history, "--duration", duration)
    # The load begins before the activation of format version 5.
    rates = (*RATE_OPTIONS, "--hierarchy-rate", 0) if program == NEW_PROGRAM else RATE_OPTIONS
    return start_process(f"{program}-fault-test", "record", *options, *rates)


def run_upgrade(cluster, agent):
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        recorder = stack.enter_context(start_recorder(cluster, PROGRAM, "old-history"))
        agent_load = pool.submit(run_agent_load, agent, recorder)
        for node in range(1, 6):
            time.sleep(5)
            print("new check:", run_command(NEW_PROGRAM, "check plan anyone", None), end="")
            restart_node(cluster, node, NEW_PROGRAM)
            if node == 1:
                restart_node(cluster, 1, PROGRAM)
                restart_node(cluster, 1, NEW_PROGRAM, is_disk_emptied=True)
            if node == 3:
                new_recorder = stack.enter_context(
                    start_recorder(cluster, NEW_PROGRAM, "new-history")
                )
            if node == 4:
                restart_node(cluster, 5, PROGRAM, is_disk_emptied=True)
            check_old_endpoints(agent, f"agent-{node}")
            for coordinator in [1, 5]:
                check_old_commands(f"stage-{node}-{coordinator}", coordinator)
            if node < 5:
                refusal = run_command(NEW_PROGRAM, f"cluster upgrade --dir {cluster.directory}", 3)
                assert re.findall(r"node (\d) runs", refusal) == list("12345"[node:]), refusal
            print(f"{node} upgraded", flush=True)
        assert recorder.poll() is None, "the load ended before the upgrade"
        print(f"old agent: {agent_load.result()} writes")
        assert [recorder.wait(), new_recorder.wait()] == [0, 0]


def run_activation(cluster, agent):
    """The old `agent` has an open connection. Ends with node 5 stopped."""
    check = {"document": "plan", "principal": "anyone"}
    post_request(agent, "/v1/check", **check)
    with start_recorder(cluster, NEW_PROGRAM, "activation-history", "30s") as recorder:
        time.sleep(5)
        started_at = time.monotonic()
        run_command(NEW_PROGRAM, f"cluster upgrade --dir {cluster.directory}")
        print(f"activated in {time.monotonic() - started_at:.2f} s", flush=True)
        assert "too old" in str(post_request(agent, "/v1/check", 503, **check))
        assert "too old" in run_command(PROGRAM, "check plan anyone", 3)
        assert recorder.poll() is None, "the load ended before the activation"
        assert recorder.wait() == 0
    check_history(cluster, NEW_PROGRAM, "activation-history")
    pid = cluster.list_nodes()[4]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{pid}/exe").exists())
    output = run_command(PROGRAM, f"node --config {cluster.directory}/nodes/5/node.toml", None)
    print("old node:", output)


def check_history(cluster, program, history):
    options = ("--config", str(cluster.config_path), "--history", history)
    subprocess.run([f"{program}-fault-test", "check", *options], check=True)


with start_cluster() as cluster, contextlib.chdir(cluster.directory.parent):
    os.environ["FRESHLEDGER_CONFIG"] = str(cluster.config_path)
    run_command(PROGRAM, "heads --save first-cursor.json")
    Path("plan.txt").write_text("plan")
    check_old_commands("stage-0", 1)
    run_command(PROGRAM, "grant plan anyone viewer")
    run_command(PROGRAM, "audit --state audit")
    old_check = json.loads(run_command(PROGRAM, "check plan anyone --save-proof old.json"))
    with start_agent(cluster.config_path, timeout="5s") as agent:
        run_upgrade(cluster, agent)
    check_old_commands("stage-6", 1)
    names = ["stage-0", "stage-6", *(f"stage-{node}-5" for node in range(1, 6))]
    check_new_commands(names)
    run_command(NEW_PROGRAM, f"verify old.json --nonce {old_check['nonce']}")
    run_command(NEW_PROGRAM, "audit --state audit")
    new_check = json.loads(run_command(NEW_PROGRAM, "check plan anyone --save-proof new.json"))
    for arguments in [f"verify new.json --nonce {new_check['nonce']}", "audit"]:
        print(f"old {arguments.split()[0]}:", run_command(PROGRAM, arguments, None)[:600])
    for program, history in [(PROGRAM, "old-history"), (NEW_PROGRAM, "new-history")]:
        check_history(cluster, program, history)
    check_old_credential_commands(cluster.directory)
    run_command(PROGRAM, f"cluster status --dir {cluster.directory}")
    with start_agent(cluster.config_path, timeout="5s") as agent:
        local_cluster.PROGRAM = NEW_PROGRAM
        run_activation(cluster, agent)
    check_new_commands(names)
    run_command(NEW_PROGRAM, f"verify old.json --nonce {old_check['nonce']}")
    run_command(NEW_PROGRAM, "audit --state audit")
    print("passed")
