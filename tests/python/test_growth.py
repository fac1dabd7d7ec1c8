"""A running agent and the independent verifier follow shards to a new cell."""

from pathlib import Path

from independent_verifier.check_rules import Decision
from independent_verifier.saved_check import verify_saved_check
from independent_verifier.saved_heads import verify_saved_heads
from local_agent import start_agent
from local_cluster import run_program, start_cluster

DOCUMENTS = [f"document-{index}" for index in range(8)]


def test_agent_and_saved_files_work_after_a_move(tmp_path: Path) -> None:
    with start_cluster() as cluster, start_agent(cluster.config_path) as agent:
        for document in DOCUMENTS:
            cluster.run_client("grant", document, "user:ann", "editor")
            assert agent.get_decision(document, "user:ann") == "allowed"
        run_program("cluster", "add-cell", "--dir", cluster.directory)

        path = tmp_path / "saved"
        for document in DOCUMENTS:
            result = cluster.run_client("check", document, "user:ann", "--save-proof", path)
            arguments = (cluster.root_key, bytes.fromhex(result["nonce"]), document, "user:ann")
            assert verify_saved_check(path.read_text(), *arguments) == Decision("allowed", "editor")
            path.unlink()
            cluster.run_client("revoke", document, "user:ann")
            assert agent.get_decision(document, "user:ann") == "denied"
        cluster.run_client("heads", "--save", path)
        heads = verify_saved_heads(path.read_text(), cluster.root_key)
        assert [head.epoch for head in heads] == [1] * 32 + [2] * 32
