"""A cell that accepts connections but certifies nothing fails no call for an unmarked account."""

import os
import signal

import pytest

from independent_verifier.certificate import verify_manifest
from independent_verifier.connection import read_hex_file
from local_agent import build_grant, build_write, start_agent
from local_cluster import run_program, start_cluster
from test_agent_deadlines import find_documents
from test_agent_outages import CHECK_COUNTS, TIMEOUT, find_accounts


@pytest.fixture(scope="module")
def outage():
    """A cluster whose second cell has two live members, its manifest and a public document."""
    with start_cluster(node_count=10) as cluster:
        run_program("cluster", "activate-filter", "--dir", cluster.directory)
        encoded = read_hex_file(cluster.directory / cluster.config["manifest_file"], "manifest")
        manifest = verify_manifest(encoded, cluster.root_key)
        (document,) = find_documents(manifest.cells[0], "public", 1)
        (suspended,) = find_accounts(manifest.cells[0], 1)
        grantees = ["anyone", suspended, *find_accounts(manifest.cells[1], 1)]
        with start_agent(cluster.config_path) as agent:
            agent.post("/v1/write", **build_write(document, *map(build_grant, grantees)))
            agent.post("/v1/suspend-account", principal=suspended)
            agent.post("/v1/suspend-account", principal=find_accounts(manifest.cells[1], 2)[1])
        for node in [node for node in cluster.list_nodes() if node["cell"] == 1][:3]:
            os.kill(node["pid"], signal.SIGKILL)
        yield cluster, manifest, document


@pytest.mark.parametrize("check_count", CHECK_COUNTS)
def test_new_agent_checks_unmarked_accounts(outage, check_count):
    cluster, manifest, document = outage
    accounts = find_accounts(manifest.cells[1], 2 + check_count)[2:]
    checks = [{"document": document, "principal": account} for account in accounts]
    with start_agent(cluster.config_path, timeout=TIMEOUT) as agent:
        results = agent.post("/v1/checks", checks=checks)["results"]
    assert [result["decision"] for result in results] == ["allowed"] * check_count


def test_suspended_account_of_that_cell_is_not_allowed(outage):
    cluster, manifest, document = outage
    check = (document, find_accounts(manifest.cells[1], 2)[1])
    run_program(
        "check", *check, "--config", cluster.config_path, "--timeout", "2s", exit_codes=(3,)
    )


def test_listing_reads_only_the_headers_of_marked_accounts(outage):
    cluster, manifest, document = outage
    (suspended,), (active,) = (find_accounts(cell, 1) for cell in manifest.cells)
    with start_agent(cluster.config_path, timeout=TIMEOUT) as agent:
        entries = agent.post("/v1/acl", document=document)["entries"]
    suspensions = {entry["principal"]: entry.get("is_suspended", False) for entry in entries}
    assert suspensions == {"anyone": False, suspended: True, active: False}
