"""A recovery that loses a move out of a folder, which another cell has deleted since."""

import re
from pathlib import Path
from typing import Any

from cluster_operator import Operator, start_operator
from local_agent import start_agent
from local_cluster import Cluster, run_program, wait_until
from test_recoveries import stop_current_nodes

CONFIRM = ("cluster", "recover", "--confirm")


def lose_move(operator: Operator) -> tuple[str, str]:
    """Return a deleted folder of cell 0, and a document whose move out of it cell 1 has lost."""
    folder, document = map(operator.find_document, (0, 1))
    operator.cluster.run_client("grant", document, "user:bob", "editor")
    for child in (document, "left-behind"):
        operator.cluster.run_client("set-parent", child, folder)
    stop_current_nodes(operator, [6, 7], document)
    operator.cluster.run_client("clear-parent", document)
    operator.cluster.run_client("delete", folder)
    operator.recover_from_lost_disks([6, 7], [8, 9, 10])
    return folder, document


def run_reconcile(client: Cluster, path: Path, documents: list[str], exit_code: int) -> Any:
    path.write_text("".join(f"{document}\n" for document in documents))
    return client.run_client("reconcile", path, exit_codes=(exit_code,))


def assert_denied_as_unconfirmed(client: Cluster, document: str) -> None:
    result = client.run_client("check", document, "user:bob", exit_codes=(1,))
    assert (result["decision"], result["reason"]) == ("denied", "unconfirmed_deletion")
    assert "ancestor" not in result


def test_no_call_reports_an_inherited_deletion_before_the_confirmation(tmp_path: Path) -> None:
    with start_operator(node_count=10) as operator:
        folder, document = lose_move(operator)
        client, list_path = operator.create_client(), tmp_path / "documents"
        assert_denied_as_unconfirmed(client, document)
        assert operator.run_command("cluster", "status")["has_unconfirmed_recovery"]
        for refusal in (
            run_reconcile(client, list_path, [document], 3),
            client.run_client("document-status", document, exit_codes=(3,)),
            client.run_client("clear-parent", document, exit_codes=(3,)),
            client.run_client(
                "check", document, "user:bob", "--save-proof", tmp_path / "proof", exit_codes=(3,)
            ),
        ):
            assert "cluster recover --confirm" in refusal["message"]
        assert run_reconcile(client, list_path, [folder], 0)["deleted"] == [folder]

        with start_agent(client.config_path) as agent:
            assert agent.get_decision(document, "user:bob") == "denied"
            config = ("--config", operator.directory / "admin.toml")
            run_program("clear-parent", document, "--override-deletion", *config)
            assert [operator.run_command(*CONFIRM)["is_changed"] for _ in range(2)] == [True, False]
            assert agent.get_decision(document, "user:bob") == "allowed"
            # A call that begins under the earlier manifest still denies.
            wait_until(lambda: agent.get_decision("left-behind", "user:bob") == "deleted")
        changes = run_reconcile(operator.create_client(), list_path, [document, "left-behind"], 0)
        assert changes["deleted"] == ["left-behind"]
        assert not operator.run_command("cluster", "status")["has_unconfirmed_recovery"]
        client.run_client("audit")


def test_confirmation_needs_every_cell_and_a_restore_of_an_earlier_backup_undoes_it() -> None:
    with start_operator(node_count=10) as operator:
        _, document = lose_move(operator)
        operator.run_command("cluster", "down", "--cell", 0)
        refusal = operator.run_command(*CONFIRM, exit_codes=(3,))
        assert "cell 0 has no quorum" in refusal["message"]
        operator.run_command("cluster", "up")
        operator.make_backup()
        operator.run_command(*CONFIRM)
        assert operator.get_decision(document, "user:bob") == "deleted"
        operator.restore_backup()
        assert_denied_as_unconfirmed(operator.create_client(), document)
        operator.run_command(*CONFIRM)
        assert operator.get_decision(document, "user:bob") == "deleted"


def test_children_of_a_deleted_folder_are_listed_only_after_the_confirmation() -> None:
    with start_operator() as operator:
        for child, parent in (("plan", "drafts"), ("drafts", "team"), ("memo", "shared")):
            operator.cluster.run_client("set-parent", child, parent)
        operator.cluster.run_client("delete", "team")
        operator.recover_cell(0)
        operator.run_command("cluster", "upgrade")

        def list_children(folder: str) -> list[str]:
            children = operator.create_client().run_client("list-children", folder)["documents"]
            return [child["document"] for child in children]

        assert list_children("shared") == ["memo"]
        for folder in ("team", "drafts"):
            refusal = operator.cluster.run_client("list-children", folder, exit_codes=(3,))
            assert "cluster recover --confirm" in refusal["message"]
        operator.run_command(*CONFIRM)
        assert [list_children("team"), list_children("drafts")] == [["drafts"], ["plan"]]


def test_cells_are_added_before_and_after_a_confirmation() -> None:
    with start_operator(shard_count=3) as operator:
        operator.run_command("cluster", "add-gateway")
        operator.cluster.run_client("set-parent", "plan", "team")
        operator.cluster.run_client("delete", "team")
        operator.recover_cell(0)
        operator.run_command("cluster", "add-cell")
        assert_denied_as_unconfirmed(operator.cluster, "plan")
        operator.run_command(*CONFIRM)
        assert operator.get_decision("plan", "user:bob") == "deleted"
        operator.run_command("cluster", "replace", "--node", operator.list_members(1)[0])
        operator.run_command("cluster", "add-cell")
        assert operator.get_decision("plan", "user:bob") == "deleted"


def test_guides_steps_for_uncertain_parents_lift_no_deletion_and_no_block() -> None:
    guide = (Path(__file__).parents[2] / "docs/guide/backup.md").read_text()
    steps = guide.partition("### Uncertain parents")[2].partition("###")[0]
    trash_command, move_command = re.findall(r"`([^`]*uncertain-parents[^`]*)`", steps)
    with start_operator(shard_count=1) as operator:
        roots = {"plan": "project", "notes": "team"}
        for document, root in roots.items():
            for child, parent in ((f"{root}/new", root), (document, root)):
                operator.cluster.run_client("set-parent", child, parent)
            operator.cluster.run_client("grant", document, "user:bob", "editor")
        operator.cluster.run_client("set-parent", "memo", "project", "--no-inherit")
        operator.cluster.run_client("grant", "memo", "user:bob", "editor")
        operator.cluster.run_client("block", "team", "user:bob")
        operator.cluster.run_client("delete", "project")
        operator.recover_cell(0)
        config = ("--config", operator.directory / "admin.toml")
        run_program(*trash_command.split(), *config)
        moves = [move_command.replace("DOCUMENT", it) for it in (*roots, "memo")]
        moves += [f"set-parent {document} {root}/new" for document, root in roots.items()]
        for move in moves:
            run_program(*move.split(), "--override-deletion", *config)
            for document in (*roots, "memo"):
                assert operator.get_decision(document, "user:bob") in ("denied", "trashed"), move
        run_program("clear-parent", "memo", "--override-deletion", *config)
        operator.run_command(*CONFIRM)
        decisions = [operator.get_decision(it, "user:bob") for it in (*roots, "memo")]
        assert decisions == ["deleted", "denied", "allowed"]
