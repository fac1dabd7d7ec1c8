"""The programs in examples/, and the scenario of docs/guide/restore-guide.md."""

import contextlib
import http.client
import importlib
import json
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

import pytest

from local_agent import Agent, start_agent
from local_cluster import REPOSITORY, Cluster, start_cluster, start_process

QUICKSTARTS: dict[str, tuple[str | Path, ...]] = {
    "python": (sys.executable, REPOSITORY / "examples/python/quickstart.py"),
    "node": ("node", REPOSITORY / "examples/node/quickstart.js"),
}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Run on a separate cluster, because an expiry makes all later certificates timed."""
    with start_cluster() as started:
        yield started


@pytest.fixture(scope="module")
def agent(cluster: Cluster) -> Iterator[Agent]:
    with start_agent(cluster.config_path) as started:
        yield started


@pytest.mark.parametrize("language", QUICKSTARTS)
def test_quickstart_prints_only_verified_decisions(cluster, agent, language):
    def run_quickstart(socket_path):
        command = [*QUICKSTARTS[language], socket_path]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        return result.returncode, result.stdout

    assert run_quickstart(agent.socket_path) == (0, "allowed\ndenied\n" * 2)
    with start_agent(cluster.directory / "reader.toml") as reader:
        assert run_quickstart(reader.socket_path) == (1, "")
    assert run_quickstart(reader.socket_path) == (1, "")


class AppServer:
    def __init__(self, process, waits_for_purge):
        self.address = process.stdout.readline().split()[-1]
        if waits_for_purge:
            self.purged_count = int(process.stdout.readline().split()[-1])

    def send_request(self, user, method, path, body=None, token=""):
        with contextlib.closing(
            http.client.HTTPConnection(self.address, timeout=120)
        ) as connection:
            headers = {"X-User": user, "X-Link-Token": token}
            url = path if path.startswith("/") else f"/documents/{path}"
            connection.request(method, url, body, headers)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def create_shared_document(self, content):
        _, document = self.send_request("alice", "POST", "", content)
        assert self.send_request("alice", "PUT", f"{document}/viewers/bob") == (200, "")
        assert self.send_request("bob", "GET", document) == (200, content)
        return document


@contextlib.contextmanager
def start_app_server(database_path, agent, waits_for_purge=True):
    script = REPOSITORY / "examples/python/app_server.py"
    options = ("--database", database_path, "--agent-socket", agent.socket_path, "--port", 0)
    with start_process(sys.executable, script, *options) as process:
        yield AppServer(process, waits_for_purge)


def query_column(database_path, statement, *parameters):
    with contextlib.closing(sqlite3.connect(database_path)) as database:
        return {value for (value,) in database.execute(statement, parameters)}


def test_app_server_stores_no_account(agent: Agent, tmp_path: Path) -> None:
    database_path, name = tmp_path / "app.db", uuid.uuid4().hex
    with start_app_server(database_path, agent) as app:
        document = app.create_shared_document("plan")
        assert app.send_request("alice", "PUT", f"{document}/viewers/{name}") == (200, "")
    assert name.encode() not in database_path.read_bytes()
    agent.post("/v1/delete-account", principal=f"user:{name}")
    with start_app_server(database_path, agent) as app:
        assert app.send_request(name, "POST", "", "notes") == (403, "denied")
        assert app.send_request("alice", "DELETE", f"{document}/viewers/bob") == (200, "")
        assert name.encode() not in database_path.read_bytes()
        assert query_column(database_path, "SELECT tbl_name FROM sqlite_schema") == {"documents"}


def stall_reconciliation(database_path: Path) -> None:
    """Add an id that the agent refuses, so that the reconciliation never ends."""
    with contextlib.closing(sqlite3.connect(database_path)) as database, database:
        database.execute("INSERT INTO documents VALUES ('', '')")


def test_app_server_serves_checked_requests_before_it_has_reconciled(agent, tmp_path):
    database_path = tmp_path / "app.db"
    with start_app_server(database_path, agent) as app:
        kept, deleted = map(app.create_shared_document, ["menu", "salaries"])
    agent.post("/v1/delete", document=deleted)
    stall_reconciliation(database_path)
    with start_app_server(database_path, agent, waits_for_purge=False) as app:
        assert app.send_request("bob", "GET", kept) == (200, "menu")
        assert app.send_request("bob", "GET", deleted) == (403, "deleted")
        assert app.send_request("bob", "GET", "") == (200, kept)
        assert b"salaries" in database_path.read_bytes()


@contextlib.contextmanager
def change_acl_continuously(agent: Agent, document: str) -> Iterator[None]:
    is_stopped = threading.Event()

    def change_acl(principal: str) -> None:
        access = {"document": document, "principal": principal}
        while not is_stopped.is_set():
            agent.send_request("POST", "/v1/grant", access | {"role": "viewer"})
            agent.send_request("POST", "/v1/revoke", access)

    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(change_acl, f"user:writer-{index}") for index in range(4)]
        try:
            yield
        finally:
            is_stopped.set()
    for writer in writers:
        writer.result()


def test_app_server_unshares_and_deletes_a_busy_document(agent: Agent, tmp_path: Path) -> None:
    with start_app_server(tmp_path / "app.db", agent) as app:
        document = app.create_shared_document("plan")
        with change_acl_continuously(agent, document):
            for path, method in [("viewers/bob", "DELETE")] * 20 + [("private", "PUT")]:
                agent.post("/v1/grant", document=document, principal="user:bob", role="viewer")
                assert app.send_request("bob", method, f"{document}/{path}") == (403, "denied")
                assert app.send_request("alice", method, f"{document}/{path}") == (200, "")
                assert app.send_request("bob", "GET", document) == (403, "denied")
            assert app.send_request("alice", "DELETE", document) == (200, "")


def test_restored_app_server_denies_and_purges_with_a_zone_down(tmp_path):
    database_path, backup_path = tmp_path / "app.db", tmp_path / "backup.db"
    with start_cluster() as cluster:
        head_path = cluster.directory / cluster.config["head_file"]
        with (
            start_agent(cluster.config_path, has_direct_callers=False) as agent,
            start_app_server(database_path, agent) as app,
        ):
            kept, revoked, deleted = map(app.create_shared_document, ["menu", "plan", "salaries"])
            assert app.send_request("bob", "DELETE", kept) == (403, "denied")
            # The backup includes the agent's heads, so nothing on the restored host is current.
            query_column(database_path, "VACUUM INTO ?", str(backup_path))
            cluster.run_client("heads")
            old_heads = head_path.read_bytes()
            assert app.send_request("alice", "DELETE", f"{revoked}/viewers/bob") == (200, "")
            assert app.send_request("alice", "DELETE", deleted) == (200, "")

        nodes = cluster.list_nodes()
        zones = [node["zone"] for node in nodes]
        failed_nodes = [node for node in nodes if node["zone"] == max(zones, key=zones.count)]
        assert len(failed_nodes) == 2
        for node in failed_nodes:
            os.kill(node["pid"], signal.SIGKILL)
        shutil.copy(backup_path, database_path)
        head_path.write_bytes(old_heads)
        assert query_column(database_path, "SELECT id FROM documents") == {kept, revoked, deleted}
        assert b"salaries" in database_path.read_bytes()

        with (
            start_agent(cluster.config_path, has_direct_callers=False) as agent,
            start_app_server(database_path, agent) as app,
        ):
            assert app.purged_count == 1
            assert b"salaries" not in database_path.read_bytes()
            assert query_column(database_path, "SELECT id FROM documents") == {kept, revoked}
            assert app.send_request("bob", "GET", revoked) == (403, "denied")
            assert app.send_request("alice", "GET", deleted) == (403, "deleted")
            assert app.send_request("alice", "GET", revoked) == (200, "plan")
            assert app.send_request("bob", "GET", "") == (200, kept)
            cluster.run_client("revoke", kept, "user:bob")
            assert app.send_request("bob", "GET", "") == (200, "")
            agent.stop()
            assert app.send_request("alice", "GET", kept) == (503, "no verified answer")


def test_restored_app_server_misses_no_move_expiry_or_suspension(
    agent: Agent, tmp_path: Path
) -> None:
    database_path, backup_path = tmp_path / "app.db", tmp_path / "backup.db"
    with start_app_server(database_path, agent) as app:
        team, old = map(app.create_shared_document, ["team", "old"])
        private, plan, menu, salaries = (
            app.send_request("alice", "POST", "", content)[1]
            for content in ["private", "plan", "menu", "salaries"]
        )
        for document, parent in [(plan, team), (menu, old), (salaries, old)]:
            assert app.send_request("alice", "PUT", f"{document}/parent/{parent}") == (200, "")
        app.send_request("alice", "PUT", f"{team}/viewers/carol")
        expired, valid = (
            app.send_request("alice", "POST", f"{team}/links", "7d")[1] for _ in range(2)
        )
        for user, token in [("bob", ""), ("carol", ""), ("", expired)]:
            assert app.send_request(user, "GET", plan, token=token) == (200, "plan")

        query_column(database_path, "VACUUM INTO ?", str(backup_path))
        for document, parent in [(plan, private), (menu, team)]:
            assert app.send_request("alice", "PUT", f"{document}/parent/{parent}") == (200, "")
        assert app.send_request("alice", "POST", f"{team}/links", "0s", expired) == (201, expired)
        agent.post("/v1/suspend-account", principal="user:carol")
        assert app.send_request("alice", "DELETE", old) == (200, "")
        assert b"salaries" not in database_path.read_bytes()

    shutil.copy(backup_path, database_path)
    with start_app_server(database_path, agent) as app:
        assert app.purged_count == 2
        assert b"salaries" not in database_path.read_bytes()
        children = agent.post("/v1/list-children", document=team)["documents"]
        assert [child["document"] for child in children] == [menu]
        assert app.send_request("bob", "GET", plan) == (403, "denied")
        assert set(app.send_request("bob", "GET", "")[1].split()) == {team, menu}
        assert app.send_request("", "GET", menu, token=expired) == (403, "denied")
        assert app.send_request("", "GET", menu, token=valid) == (200, "menu")
        assert app.send_request("carol", "GET", menu) == (403, "denied")
        assert app.send_request("carol", "GET", "") == (200, "")
        agent.post("/v1/resume-account", principal="user:carol")
        assert set(app.send_request("carol", "GET", "")[1].split()) == {team, menu}


def test_app_server_authorizes_moves_and_links(agent: Agent, tmp_path: Path) -> None:
    with start_app_server(tmp_path / "app.db", agent) as app:
        team, plan, menu = map(app.create_shared_document, ["team", "plan", "menu"])
        _, notes = app.send_request("bob", "POST", "", "notes")
        assert app.send_request("bob", "PUT", f"{notes}/parent/{team}") == (403, "denied")
        assert app.send_request("bob", "PUT", f"{plan}/parent/{notes}") == (403, "denied")
        assert app.send_request("bob", "POST", f"{plan}/links", "7d") == (403, "denied")
        assert app.send_request("alice", "POST", f"{plan}/links", "")[0] == 400
        for document in (plan, menu):
            assert app.send_request("alice", "PUT", f"{document}/parent/{team}") == (200, "")
        assert app.send_request("alice", "PUT", f"{team}/parent/{plan}")[0] == 400
        assert app.send_request("alice", "PUT", f"{plan}/private") == (200, "")
        assert app.send_request("bob", "GET", plan) == (403, "denied")
        # The database does not know of this move.
        agent.post("/v1/clear-parent", document=menu)
        assert app.send_request("alice", "DELETE", team) == (200, "")
        assert app.send_request("alice", "GET", menu) == (200, "menu")


def test_app_server_keeps_a_document_private_in_its_first_folder(
    agent: Agent, tmp_path: Path
) -> None:
    with start_app_server(tmp_path / "app.db", agent) as app:
        team, plan = map(app.create_shared_document, ["team", "plan"])
        for path in ["private", f"parent/{team}"]:
            assert app.send_request("alice", "PUT", f"{plan}/{path}") == (200, "")
        assert app.send_request("bob", "GET", plan) == (403, "denied")


def test_app_server_blocks_and_restricts_within_a_folder(agent: Agent, tmp_path: Path) -> None:
    with start_app_server(tmp_path / "app.db", agent) as app:
        team, other, plan = map(app.create_shared_document, ["team", "other", "plan"])
        assert app.send_request("alice", "PUT", f"{plan}/parent/{team}") == (200, "")
        for method, expected in [("PUT", (403, "denied")), ("DELETE", (200, "plan"))]:
            assert app.send_request("bob", method, f"{team}/blocked/alice") == (403, "denied")
            assert app.send_request("alice", method, f"{team}/blocked/bob") == (200, "")
            assert app.send_request("bob", "GET", plan) == expected
        for path in ["private", f"parent/{other}"]:
            assert app.send_request("alice", "PUT", f"{plan}/{path}") == (200, "")
            assert app.send_request("bob", "GET", plan) == (403, "denied")
        assert app.send_request("alice", "DELETE", other) == (200, "")
        assert app.send_request("alice", "GET", plan) == (403, "deleted")


@pytest.mark.parametrize("is_reconciled", [True, False])
def test_restored_app_server_purges_below_a_folder_that_its_backup_lacks(
    agent: Agent, tmp_path: Path, is_reconciled: bool
) -> None:
    database_path, backup_path = tmp_path / "app.db", tmp_path / "backup.db"
    with start_app_server(database_path, agent) as app:
        salaries, outer, menu = map(app.create_shared_document, ["salaries", "outer", "menu"])
        query_column(database_path, "VACUUM INTO ?", str(backup_path))
        inner = app.create_shared_document("inner")
        for document, parent in [(inner, outer), (salaries, inner)]:
            assert app.send_request("alice", "PUT", f"{document}/parent/{parent}") == (200, "")
    shutil.copy(backup_path, database_path)
    if not is_reconciled:
        stall_reconciliation(database_path)
    with start_app_server(database_path, agent, waits_for_purge=is_reconciled) as app:
        assert app.send_request("alice", "DELETE", outer) == (200, "")
        assert query_column(database_path, "SELECT id FROM documents WHERE id != ''") == {menu}


@pytest.mark.parametrize(
    ("viewer", "segment"),
    [("kim@corp", "kim%40corp"), ("a/b%41", "a%2Fb%2541"), ("kim", "kim?notify=false")],
)
def test_app_server_revokes_the_viewer_that_the_url_names(
    agent: Agent, tmp_path: Path, viewer: str, segment: str
) -> None:
    with start_app_server(tmp_path / "app.db", agent) as app:
        document = app.create_shared_document("plan")
        agent.post("/v1/grant", document=document, principal=f"user:{viewer}", role="viewer")
        assert app.send_request(viewer, "GET", document) == (200, "plan")
        assert app.send_request("alice", "DELETE", f"{document}/viewers/{segment}") == (200, "")
        assert app.send_request(viewer, "GET", document) == (403, "denied")
        assert app.send_request("alice", "DELETE", f"{document}/viewers/zo%EB")[0] == 400


@pytest.mark.parametrize(
    ("viewer", "encoding"), [("zoë", "utf-8"), ("zoë", "latin-1"), ("山田à", "utf-8")]
)
def test_app_server_reads_a_non_ascii_user_as_its_url_names_it(
    agent: Agent, tmp_path: Path, viewer: str, encoding: str
) -> None:
    with start_app_server(tmp_path / "app.db", agent) as app:
        document = app.create_shared_document("plan")
        path, header = f"{document}/viewers/{quote(viewer)}", viewer.encode(encoding)
        assert app.send_request("alice", "PUT", path) == (200, "")
        assert app.send_request(header, "GET", document) == (200, "plan")
        assert app.send_request("alice", "DELETE", path) == (200, "")
        assert app.send_request(header, "GET", document) == (403, "denied")


def test_app_server_lists_shares_and_offboards_beyond_its_backup(
    agent: Agent, tmp_path: Path
) -> None:
    database_path, backup_path = tmp_path / "app.db", tmp_path / "backup.db"
    agent.post("/v1/group/add", group="group:admins", principal="user:root")
    agent.post("/v1/group/add", group="group:guests", principal="user:guest")
    with start_app_server(database_path, agent) as app:
        team, plan, menu = map(app.create_shared_document, ["team", "plan", "menu"])
        assert app.send_request("guest", "POST", "", "notes")[0] == 201
        assert app.send_request("alice", "PUT", f"{plan}/parent/{team}") == (200, "")
        assert app.send_request("alice", "PUT", f"{team}/viewers/guest") == (200, "")
        agent.post("/v1/grant", document=menu, principal="group:guests", role="editor")
        assert set(app.send_request("guest", "GET", "/shared")[1].split()) == {team, menu}
        assert app.send_request("guest", "GET", f"{plan}/access") == (403, "denied")
        rows = json.loads(app.send_request("alice", "GET", f"{plan}/access")[1])
        sources = {row["principal"]: (row["role"], row["grant"]["inherited_from"]) for row in rows}
        assert sources.keys() == {"user:alice", "user:bob", "user:guest"}
        assert sources["user:guest"] == ("viewer", team)
        query_column(database_path, "VACUUM INTO ?", str(backup_path))
        later = app.create_shared_document("later")
        assert app.send_request("alice", "PUT", f"{later}/viewers/guest") == (200, "")
    shutil.copy(backup_path, database_path)
    with start_app_server(database_path, agent) as app:
        assert app.send_request("alice", "DELETE", "/users/guest") == (403, "denied")
        assert app.send_request("root", "DELETE", "/users/guest") == (200, "")
    assert agent.post("/v1/account-status", principal="user:guest")["status"] == "suspended"
    agent.post("/v1/resume-account", principal="user:guest")
    assert {agent.get_decision(it, "user:guest") for it in (team, plan, menu, later)} == {"denied"}


def test_app_server_offboards_grants_that_give_no_access_now(agent: Agent, tmp_path: Path) -> None:
    agent.post("/v1/group/add", group="group:admins", principal="user:root")
    with start_app_server(tmp_path / "app.db", agent) as app:
        documents = trashed, blocked = list(map(app.create_shared_document, ["plan", "menu"]))
        for document in documents:
            assert app.send_request("alice", "PUT", f"{document}/viewers/leaver") == (200, "")
        agent.post("/v1/trash", document=trashed)
        agent.post("/v1/block", document=blocked, principal="user:leaver")
        assert app.send_request("root", "DELETE", "/users/leaver") == (200, "")
    agent.post("/v1/untrash", document=trashed)
    agent.post("/v1/unblock", document=blocked, principal="user:leaver")
    agent.post("/v1/resume-account", principal="user:leaver")
    assert {agent.get_decision(it, "user:leaver") for it in documents} == {"denied"}


def test_app_server_never_locks_out_an_owner(agent: Agent, tmp_path: Path) -> None:
    with start_app_server(tmp_path / "app.db", agent) as app:
        document = app.create_shared_document("plan")
        assert app.send_request("alice", "PUT", f"{document}/viewers/alice") == (200, "")
        assert app.send_request("alice", "PUT", f"{document}/blocked/alice")[0] == 400
        assert app.send_request("alice", "DELETE", f"{document}/viewers/alice")[0] == 400
        assert app.send_request("alice", "DELETE", document) == (200, "")


def test_app_server_refuses_to_create_a_document_with_a_used_id(
    agent: Agent, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.syspath_prepend(REPOSITORY / "examples/python")
    app_server = importlib.import_module("app_server")
    used_id = uuid.uuid4()
    agent.post("/v1/grant", document=used_id.hex, principal="anyone", role="viewer")
    monkeypatch.setattr(uuid, "uuid4", lambda: used_id)
    ledger = app_server.Ledger(str(agent.socket_path))
    store = app_server.DocumentStore(str(tmp_path / "app.db"), ledger)
    with pytest.raises(app_server.RejectedError):
        store.create_document("user:alice", b"salaries")
    assert query_column(tmp_path / "app.db", "SELECT id FROM documents") == set()


def test_app_server_offboards_beside_the_deletion_of_a_listed_document(
    agent: Agent, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.syspath_prepend(REPOSITORY / "examples/python")
    app_server, user = importlib.import_module("app_server"), "user:departed"
    agent.post("/v1/group/add", group="group:admins", principal="user:root")
    for _ in range(2):
        agent.post("/v1/grant", document=uuid.uuid4().hex, principal=user, role="viewer")
    ledger = app_server.Ledger(str(agent.socket_path))
    list_items = ledger.list_items

    def list_and_delete(path: str, field: str, **fields: object) -> list[dict[str, str]]:
        items: list[dict[str, str]] = list_items(path, field, **fields)
        if field == "documents":
            agent.post("/v1/delete", document=items[0]["document"])
        return items

    monkeypatch.setattr(ledger, "list_items", list_and_delete)
    app_server.DocumentStore(str(tmp_path / "app.db"), ledger).offboard_user("user:root", user)
    assert agent.post("/v1/list-documents", principal=user, stored=True) == {"documents": []}


def test_app_server_revokes_the_viewers_of_a_private_document_before_the_upgrade(
    agent: Agent, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.syspath_prepend(REPOSITORY / "examples/python")
    app_server = importlib.import_module("app_server")
    ledger = app_server.Ledger(str(agent.socket_path))
    store = app_server.DocumentStore(str(tmp_path / "app.db"), ledger)
    document, write = store.create_document("user:alice", b"plan"), ledger.write
    agent.post("/v1/grant", document=document, principal="user:bob", role="viewer")

    def write_at_version_5(path: str, **fields: object) -> object:
        if path == "/v1/clear-parent":
            raise app_server.InvalidInputError("invalid format_version: nothing was written")
        return write(path, **fields)

    monkeypatch.setattr(ledger, "write", write_at_version_5)
    store.make_private("user:alice", document)
    assert agent.get_decision(document=document, principal="user:bob") == "denied"
