"""One stopped cell fails only the items of a request that need it."""

import os
import signal

import pytest

from independent_verifier import keys
from independent_verifier.certificate import verify_manifest
from independent_verifier.connection import read_hex_file
from local_agent import build_grant, build_write, start_agent
from local_cluster import run_program, start_cluster
from test_agent_deadlines import find_documents

# It must also cover the healthy items on a saturated host.
TIMEOUT = "12s"


def find_accounts(cell, count):
    accounts = (f"user:{index}" for index in range(4 * count + 100))
    objects = ((it, keys.get_account_object(keys.parse_principal(it))) for it in accounts)
    return [it for it, target in objects if cell.shards >> keys.get_shard(target, 64) & 1][:count]


@pytest.fixture(scope="module")
def outage():
    """A cluster and its manifest. Its second cell is down."""
    with start_cluster(node_count=10) as cluster:
        encoded = read_hex_file(cluster.directory / cluster.config["manifest_file"], "manifest")
        manifest = verify_manifest(encoded, cluster.root_key)
        (public,) = find_documents(manifest.cells[0], "public", 1)
        cluster.run_client("grant", public, "anyone", "viewer")
        cluster.run_client("suspend-account", find_accounts(manifest.cells[1], 1)[0])
        for node in cluster.list_nodes():
            if node["cell"] == 1:
                os.kill(node["pid"], signal.SIGKILL)
        yield cluster, manifest


def test_suspended_account_of_the_stopped_cell_is_not_allowed(outage):
    cluster, manifest = outage
    check = find_documents(manifest.cells[0], "public", 1) + find_accounts(manifest.cells[1], 1)
    arguments = ("check", *check, "--config", cluster.config_path, "--timeout", "2s")
    run_program(*arguments, exit_codes=(3,))


def test_listings_wait_only_once_for_an_account_of_the_stopped_cell(outage):
    cluster, manifest = outage
    documents = find_documents(manifest.cells[0], "repeated", 2)
    (active,), (suspended,) = (find_accounts(cell, 1) for cell in manifest.cells)
    with start_agent(cluster.config_path, timeout=TIMEOUT) as agent:
        for document, account in zip(documents, (suspended, active), strict=True):
            agent.post("/v1/grant", document=document, principal=account, role="viewer")
        # A timeout for each read-ahead of 256 would exceed the connection's 120 s.
        lines = agent.post("/v1/acls", documents=[documents[0]] * 5_000 + [documents[1]] * 1_000)
    assert [line.get("error") for line in lines] == ["unavailable"] * 5_000 + [None] * 1_000
    principals = [entry["principal"] for line in lines[5_000:] for entry in line["entries"]]
    assert principals == [active] * 1_000


def test_items_for_the_stopped_cell_fail_no_other_write_of_their_batch(outage):
    cluster, manifest = outage
    (local,) = find_documents(manifest.cells[0], "local", 1)
    (decomposed,) = find_documents(manifest.cells[1], "re\u0301sume\u0301", 1)
    (remote,) = find_documents(manifest.cells[1], "remote", 1)
    (resumed,), (suspended,) = (find_accounts(cell, 1) for cell in manifest.cells)
    revocation = {"action": "revoke", "principal": "user:ann"}
    writes = [
        build_write(local, revocation),
        {"kind": "resume_account", "account": resumed},
        build_write(decomposed, revocation),
        {"kind": "suspend_account", "account": suspended},
    ]
    link_writes = [
        build_write(local, revocation),
        build_write(local, build_grant("anyone")),
        build_write(remote, build_grant("link:short")),
    ]
    with start_agent(cluster.config_path, timeout=TIMEOUT) as agent:
        for batch, saved_count in [(writes, 2), (link_writes, 1)]:
            results = agent.post("/v1/writes", 503, writes=batch)["results"]
            expected = [None] * saved_count + ["unavailable"] * 2
            assert [result.get("error") for result in results] == expected
        assert agent.get_decision(local, "anyone") == "denied"


def test_dependent_move_waits_for_no_item_of_the_stopped_cell(outage):
    cluster, manifest = outage
    outer, inner = find_documents(manifest.cells[0], "folder", 2)
    (remote,) = find_documents(manifest.cells[1], "remote", 1)
    revocation = {"action": "revoke", "principal": "user:ann"}
    writes = [
        build_write(inner, {"action": "clear_parent"}),
        build_write(outer, {"action": "set_parent", "parent": inner}),
        build_write(outer, revocation),
        build_write(remote, revocation),
    ]
    with start_agent(cluster.config_path, timeout=TIMEOUT) as agent:
        agent.post("/v1/set-parent", document=inner, parent=outer)
        results = agent.post("/v1/writes", 503, writes=writes)["results"]
    assert [result.get("error") for result in results] == [None] * 3 + ["unavailable"]
