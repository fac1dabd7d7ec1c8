"""Known issues of requests and files that the manual or a specification permits."""

import json
import tomllib

from cluster_operator import start_operator
from known_issue import expect_result, known_issue
from local_agent import build_evaluation, build_grant, build_write
from local_cluster import reserve_ports, run_program


def format_topology(addresses, zones, extra_field=""):
    nodes = zip(addresses, zones, strict=True)
    return "".join(
        f'[[nodes]]\naddress = "{it}"\nzone = "{zone}"\n{extra_field}\n' for it, zone in nodes
    )


@known_issue
def test_agent_accepts_a_body_with_a_byte_order_mark(agent, document):
    body = json.dumps({"document": document, "principal": "user:ann"}).encode("utf-8-sig")
    expect_result(agent.send_request("POST", "/v1/check", body).status, right=200, known=400)


@known_issue
def test_authzen_batch_with_an_incomplete_item_is_refused(agent, document):
    """Section 10.1.1 of AuthZEN 1.0 requires status 400 for a missing required attribute."""
    body = build_evaluation(document) | {"evaluations": [{}, {"resource": {"type": "document"}}]}
    reply = agent.send_request("POST", "/access/v1/evaluations", json.dumps(body))
    expect_result(reply.status, right=400, known=200)


@known_issue
def test_authzen_search_with_limit_0_and_no_results_has_no_next_token(agent, document):
    body = build_evaluation(document) | {"subject": {"type": "user"}, "page": {"limit": 0}}
    result = agent.post("/access/v1/search/subject", **body)
    assert result["results"] == []
    expect_result(bool(result["page"]["next_token"]), right=False, known=True)


@known_issue
def test_saved_decision_only_proof_does_not_grow_with_other_grants(
    cluster, agent, document, tmp_path
):
    group, byte_counts = f"group:{document}", []
    agent.post("/v1/group/add", group=group, principal=f"user:{document}")
    for other_count in (0, 255):
        target = f"{document}-{other_count}"
        groups = [group, *(f"{group}-{index}" for index in range(other_count))]
        agent.post("/v1/write", **build_write(target, *map(build_grant, groups)))
        options = ("--decision-only", "--save-proof", tmp_path / target)
        cluster.run_client("check", target, f"user:{document}", *options)
        byte_counts.append((tmp_path / target).stat().st_size)
    expect_result(byte_counts[1] < 2 * byte_counts[0], right=True, known=False)


@known_issue
def test_metrics_port_does_not_move_the_default_peer_port(tmp_path):
    addresses = [f"ledger-{index}.example:7400" for index in range(5)]
    topology_path, directory = tmp_path / "topology.toml", tmp_path / "cluster"
    topology_path.write_text(format_topology(addresses, "aabbc", "metrics_port = 9100"))
    run_program("cluster", "init", "--dir", directory, "--topology", topology_path, "--shards", 1)
    config = tomllib.loads((directory / "nodes/1/node.toml").read_text())
    expect_result(config["peer_listen_address"].rpartition(":")[2], right="7401", known="9101")


@known_issue
def test_add_cell_accepts_an_appended_topology_after_a_replacement(tmp_path):
    with start_operator() as operator, reserve_ports(15) as base_port:
        nodes = operator.cluster.list_nodes()
        addresses = [it["address"] for it in nodes]
        addresses += [f"127.0.0.1:{base_port + 3 * index}" for index in range(5)]
        topology_path = tmp_path / "topology.toml"
        topology_path.write_text(format_topology(addresses, [it["zone"] for it in nodes] * 2))
        operator.run_command("cluster", "replace", "--node", 1)
        arguments = ("cluster", "add-cell", "--topology", topology_path)
        message = operator.run_command(*arguments, exit_codes=(0, 2)).get("message", "")
        expect_result("6 nodes that are not members" in message, right=False, known=True)
