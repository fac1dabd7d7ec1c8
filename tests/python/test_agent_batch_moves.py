"""A batch forms no cycle if one of its moves fails, and the example reports its partial effect."""

import runpy

import pytest

from local_agent import build_grant, build_write
from local_cluster import REPOSITORY
from test_agent_deadlines import find_documents
from test_batch_revocations import send_beside_stopped_cell


@pytest.mark.parametrize("is_first_rejected", [False, True])
def test_move_that_depends_on_an_earlier_one_waits_for_it(agent, document, is_first_rejected):
    inner, outer = f"{document}-inner", f"{document}-outer"
    agent.post("/v1/grant", document=outer, principal="user:ann", role="owner")
    agent.post("/v1/set-parent", document=inner, parent=outer)
    condition = {"if_version": None} if is_first_rejected else {}
    writes = [
        build_write(inner, {"action": "clear_parent"}) | condition,
        build_write(outer, {"action": "set_parent", "parent": inner}),
        build_write(outer, build_grant("user:bob")),
        build_write(document, build_grant("user:bob")),
    ]
    results = agent.post("/v1/writes", 409 if is_first_rejected else 200, writes=writes)["results"]
    expected = ["rejected", "bad_input", "bad_input", None] if is_first_rejected else [None] * 4
    assert [result.get("error") for result in results] == expected
    assert agent.get_decision(outer, "user:ann") == "allowed"


def test_example_claims_no_effect_only_if_there_was_none(agent, document):
    example = runpy.run_path(str(REPOSITORY / "examples/python/ledger.py"))
    ledger, deleted = example["Ledger"](str(agent.socket_path)), f"{document}-deleted"
    ledger.post("/v1/delete", document=deleted)
    ledger.post("/v1/set-parent", document=document, parent=f"{document}-folder")
    writes = [build_write(name, build_grant("anyone")) for name in (deleted, document)]
    for path, fields, expected in [
        ("/v1/writes", {"writes": writes}, "LedgerError"),
        ("/v1/revoke-all", {"document": document}, "LedgerError"),
        ("/v1/write", writes[0], "DocumentDeletedError"),
        ("/v1/trash", {"document": ""}, "InvalidInputError"),
    ]:
        with pytest.raises(example["LedgerError"]) as error:
            ledger.post(path, **fields)
        assert error.type.__name__ == expected, path


@pytest.mark.parametrize("unread_index", [0, 1])
def test_earlier_move_hides_no_unread_ancestor(
    cluster, manifest, agent, config_path, document, unread_index
):
    *chain, outer, other = find_documents(manifest.cells[0], document, 4)
    (chain[unread_index],) = find_documents(manifest.cells[1], document, 1)
    inner, middle = chain
    agent.post("/v1/grant", document=outer, principal="user:ann", role="owner")
    agent.post("/v1/set-parent", document=middle, parent=outer)
    agent.post("/v1/set-parent", document=inner, parent=middle)
    writes = [
        build_write(inner, {"action": "clear_parent"}) | {"if_version": None},
        build_write(outer, {"action": "set_parent", "parent": inner}),
        build_write(outer, build_grant("user:bob")),
        build_write(other, build_grant("user:bob")),
    ]
    send_beside_stopped_cell(cluster, config_path, writes)
    assert agent.get_decision(outer, "user:ann") == "allowed"
    assert [agent.get_decision(it, "user:bob") for it in (inner, other)] == ["denied", "allowed"]


def test_deletion_follows_earlier_moves_and_is_final_for_later_ones(agent, document):
    folder, saved, lost = (f"{document}-{name}" for name in ("folder", "saved", "lost"))
    for name in (saved, lost):
        agent.post("/v1/set-parent", document=name, parent=folder)
        agent.post("/v1/grant", document=name, principal="user:ann", role="viewer")
    actions = [(saved, "clear_parent"), (folder, "delete"), (lost, "clear_parent")]
    writes = [build_write(name, {"action": action}) for name, action in actions]
    results = agent.post("/v1/writes", 400, writes=writes)["results"]
    assert [result.get("error") for result in results] == [None, None, "bad_input"]
    agent.post("/v1/clear-parent", 400, document=lost)
    agent.post("/v1/set-parent", 400, document=saved, parent=lost)
    assert [agent.get_decision(name, "user:ann") for name in (saved, lost)] == [
        "allowed",
        "deleted",
    ]
