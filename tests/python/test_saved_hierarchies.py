"""The independent verifier on nested groups, blocks, restrictions and sufficient roles."""

import json
from pathlib import Path

import pytest

from independent_verifier.check_rules import Decision
from independent_verifier.primitives import VerificationError
from known_issue import expect_result, known_issue
from local_cluster import run_program, start_cluster
from test_saved_proofs import SavedProof

WRITES = """
    grant team group:staff editor
    grant team user:eve owner
    group add group:staff group:sales
    group add group:sales group:emea
    group add group:staff group:former --expires 2001-01-01T00:00:00Z
    group add group:emea user:ann
    group add group:emea user:returned
    group add group:emea user:removed
    group remove group:emea user:removed
    group add group:former user:bob
    set-parent plan team
    set-parent salaries team --no-inherit
    grant salaries user:ann viewer
    grant salaries user:eve viewer
    block team user:eve
    block team user:returned
    unblock team user:returned
"""
CASES = {
    "plan user:ann": Decision("allowed", "editor"),
    "plan user:returned": Decision("allowed", "editor"),
    "plan user:removed": Decision("denied"),
    "plan user:bob": Decision("denied"),
    "plan user:eve": Decision("denied"),
    "plan group:emea": Decision("allowed", "editor"),
    "salaries group:emea": Decision("denied"),
    "salaries user:ann": Decision("allowed", "viewer"),
    "salaries user:returned": Decision("denied"),
    "salaries user:eve": Decision("denied"),
    "plan user:ann --role commenter --decision-only": Decision("allowed", "editor"),
    "plan user:ann --role owner --decision-only": Decision("denied"),
}


@pytest.fixture(scope="module")
def cluster():
    """Run a separate cluster, because an expiry makes a node's later certificates timed."""
    with start_cluster() as running:
        yield running


@pytest.fixture(scope="module")
def save_proof(cluster, tmp_path_factory):
    for command in WRITES.strip().splitlines():
        cluster.run_client(*command.split())
    path = tmp_path_factory.mktemp("proofs") / "proof.json"

    def run_check(case):
        output = cluster.run_client("check", *case.split(), "--save-proof", path, exit_codes=(0, 1))
        content, nonce = json.loads(path.read_text()), bytes.fromhex(output["nonce"])
        return SavedProof(content, cluster.root_key, nonce, *case.split()[:2])

    return run_check


@pytest.mark.parametrize("case", CASES)
def test_proof_supports_only_the_expected_decision(save_proof, case):
    proof = save_proof(case)
    assert proof.verify() == CASES[case]
    for claim in set(CASES.values()) - {CASES[case]}:
        with pytest.raises(VerificationError, match="the claim differs"):
            proof.verify(decision=claim.decision, role=claim.role)
    for count in range(1, len(proof.content["steps"])):
        with pytest.raises(VerificationError, match="reaches no decision"):
            proof.verify(steps=proof.content["steps"][:count], reads=proof.content["reads"][:count])


def test_denial_of_a_subgroup_by_release_0_4_0_verifies_with_its_limitation(tmp_path):
    saved = json.loads((Path(__file__).parent / "fixtures/group-check-0.4.0.json").read_text())
    root_key, nonce, path = saved["root_key"], saved["nonce"], tmp_path / "proof.json"
    keys = bytes.fromhex(root_key), bytes.fromhex(nonce)
    assert SavedProof(saved["proof"], *keys, "plan", "group:sales").verify() == Decision("denied")
    arguments = "verify", path, "--root-key", root_key, "--nonce", nonce, "--json"
    path.write_text(json.dumps(saved["proof"]))
    assert "ignores the groups above" in json.loads(run_program(*arguments).stdout)["limitation"]
    path.write_text(json.dumps(saved["proof"] | {"format_version": 5}))
    run_program(*arguments, exit_codes=(4,))


@known_issue
def test_allow_of_a_subgroup_is_no_denial_of_version_4(save_proof, tmp_path):
    proof, path = save_proof("plan group:emea"), tmp_path / "proof.json"
    steps = {name: proof.content[name][:2] for name in ("steps", "reads")}
    claim = {"format_version": 4, "decision": "denied", "role": None}
    path.write_text(json.dumps(proof.content | steps | claim))
    options = "--root-key", proof.root_key.hex(), "--nonce", proof.nonce.hex()
    result = run_program("verify", path, *options, exit_codes=(0, 4))
    expect_result(result.returncode, right=4, known=0)
