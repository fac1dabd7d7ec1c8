"""A document server that is safe to restore from any backup. See docs/guide/restore-guide.md.

The X-User header stands in for a login, so this server listens only on loopback.
It stores only contents. The ledger has all permissions and folders, and answers every listing.
A folder is a document that is the parent of others. X-Link-Token holds the token of a link.
"""

import argparse
import contextlib
import json
import secrets
import sqlite3
import sys
import threading
import time
import uuid
from collections.abc import Callable
from functools import partial
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any
from urllib.parse import unquote, urlsplit

from ledger import DocumentDeletedError, InvalidInputError, Ledger, LedgerError, RejectedError

# Its members may offboard a user.
ADMIN_GROUP = "group:admins"
RECONCILE_BATCH_SIZE = 50_000
# The agent keeps a reconciliation going through 300 s of an outage or an overload.
RECONCILE_TIMEOUT_SECONDS = 600
SCHEMA = """
    PRAGMA secure_delete = ON;
    CREATE TABLE IF NOT EXISTS documents (id TEXT PRIMARY KEY, content BLOB NOT NULL);
"""


class AccessDeniedError(Exception):
    """The ledger proved that the principal has no access."""


def retry_until_answered(send_request: Callable[[], Any]) -> Any:
    while True:
        try:
            return send_request()
        except LedgerError as error:
            print(f"Cannot reconcile, retrying: {error}", file=sys.stderr)
            time.sleep(1)


def refuse_lockout(owner: str, removed: str) -> None:
    if removed == owner:
        raise InvalidInputError("an owner cannot remove their own access")


def decode_header(value: str) -> str:
    """`http.server` decodes `value` as Latin-1, but curl sends UTF-8, as the path does."""
    try:
        return value.encode("latin-1").decode()
    except UnicodeError:
        return value


class DocumentStore:
    """Hold `lock` during every method except `reconcile_documents`."""

    def __init__(self, database_path: str, ledger: Ledger) -> None:
        self._database = sqlite3.connect(database_path, check_same_thread=False)
        self._database.executescript(SCHEMA)
        self._ledger = ledger
        self.lock = threading.Lock()

    def reconcile_documents(self, ledger: Ledger) -> int:
        """Purge the documents that were deleted after the backup, and return their count.

        It runs beside requests, and repeats only a step that fails. A server that copies grants,
        groups or accounts would also store a cursor, and pass it as `since`.
        """
        with self.lock:
            documents = [row[0] for row in self._database.execute("SELECT id FROM documents")]
        purged_count = 0
        for start in range(0, len(documents), RECONCILE_BATCH_SIZE):
            batch = documents[start : start + RECONCILE_BATCH_SIZE]
            missed = retry_until_answered(partial(ledger.post, "/v1/reconcile", documents=batch))
            with self.lock, self._database:
                for document in missed["deleted"]:
                    self._purge_document(document)
            purged_count += len(missed["deleted"])
        return purged_count

    def create_document(self, user: str, content: bytes) -> str:
        # A restore would rewind a sequence, and a reused id has its old grants or is deleted.
        document = uuid.uuid4().hex
        self._write_acl("/v1/grant", user, document, principal=user, role="owner", if_version=None)
        # A deleted account can be granted a role, but must store no content.
        self._require_role(user, document, "owner")
        with self._database:
            self._database.execute("INSERT INTO documents VALUES (?, ?)", [document, content])
        return document

    def read_document(self, principal: str, document: str) -> bytes | None:
        """Return the content, or `None` if the document was created after the restored backup."""
        self._require_role(principal, document, "viewer")
        query = "SELECT content FROM documents WHERE id = ?"
        row = self._database.execute(query, [document]).fetchone()
        return bytes(row[0]) if row else None

    def list_documents(self, user: str) -> list[str]:
        items = self._ledger.list_items("/v1/list-documents", "documents", principal=user)
        return [item["document"] for item in items if self._has_content(item["document"])]

    def list_shared_documents(self, user: str) -> list[str]:
        """Return "Shared with me": what others have shared, without the contents of folders."""
        query = {"principal": user, "shared": True}
        items = self._ledger.list_items("/v1/list-documents", "documents", **query)
        shared = [item["document"] for item in items if item["role"] != "owner"]
        return [document for document in shared if self._has_content(document)]

    def describe_access(self, user: str, document: str) -> list[Any]:
        """Return the rows of a share dialog: who has which role, and through which grant."""
        self._require_role(user, document, "owner")
        return self._ledger.list_items("/v1/list-principals", "principals", document=document)

    def offboard_user(self, admin: str, user: str) -> None:
        """Suspend the account of `user`, and remove its memberships and grants."""
        if not self._ledger.post("/v1/group/check", group=ADMIN_GROUP, principal=admin)["member"]:
            raise AccessDeniedError("denied")
        removal = {"principal": user, "actor": admin}
        self._ledger.write("/v1/suspend-account", **removal)
        for item in self._ledger.list_items("/v1/list-groups", "groups", principal=user):
            if item["is_direct"]:
                self._ledger.write("/v1/group/remove", group=item["group"], **removal)
        # This also finds the documents that were created after a restored backup.
        query = {"principal": user, "stored": True}
        for item in self._ledger.list_items("/v1/list-documents", "documents", **query):
            # A document that was deleted since the listing has no grants.
            with contextlib.suppress(DocumentDeletedError):
                self._ledger.write("/v1/revoke", document=item["document"], **removal)

    def add_viewer(self, user: str, document: str, viewer: str, **fields: str) -> None:
        # Unlike the check, `require_role` also stops a user who loses the role meanwhile.
        self._require_role(user, document, "owner")
        if viewer == user:
            # A grant would replace the role of the owner.
            return
        grant = {"principal": viewer, "role": "viewer", **fields}
        self._write_acl("/v1/grant", user, document, **grant, require_role="owner")

    def move_document(self, user: str, document: str, parent: str) -> None:
        version = self._require_role(user, document, "owner")
        self._require_role(user, parent, "editor")
        # A move without `no_inherit` keeps a private document private.
        move = {"parent": parent, "require_role": "owner"}
        self._write_acl("/v1/set-parent", user, document, **move, if_version=version)

    def block_user(self, user: str, document: str, blocked: str) -> None:
        self._require_role(user, document, "owner")
        refuse_lockout(user, blocked)
        self._ledger.write("/v1/block", document=document, principal=blocked, actor=user)

    def unblock_user(self, user: str, document: str, blocked: str) -> None:
        self._require_role(user, document, "owner")
        self._write_acl("/v1/unblock", user, document, principal=blocked, require_role="owner")

    def remove_viewer(self, user: str, document: str, viewer: str) -> None:
        # A narrowing has no `if_version`, so that no other write to the document can make it fail.
        self._require_role(user, document, "owner")
        refuse_lockout(user, viewer)
        self._write_acl("/v1/revoke", user, document, principal=viewer)

    def make_private(self, user: str, document: str) -> None:
        version = self._require_role(user, document, "owner")
        if parent := self._ledger.post("/v1/document-status", document=document).get("parent"):
            # The document stays in its folder, so it is still deleted with that.
            restriction = {"action": "set_parent", "parent": parent, "no_inherit": True}
            # `user` may own the document only through the folder.
            grant = {"action": "grant", "principal": user, "role": "owner"}
            write = {"kind": "document", "changes": [restriction, grant]}
            self._write_acl("/v1/write", user, document, **write, if_version=version)
        else:
            # The restriction applies to any later folder. Without `if_version`, no grant can make
            # this fail, but it undoes a concurrent move.
            try:
                self._write_acl("/v1/clear-parent", user, document, no_inherit=True)
            except InvalidInputError as error:
                # Before `cluster upgrade`, only a document in a folder can be restricted.
                if "format_version" not in str(error):
                    raise
        # Revoking each entry of a listing would miss a grant that timed out and is still in flight.
        self._write_acl("/v1/revoke-all", user, document, **{"except": [user]})

    def delete_document(self, user: str, document: str) -> None:
        self._require_role(user, document, "owner")
        # The ledger comes first: after a crash between the two, the next start purges the content.
        self._ledger.write("/v1/delete", document=document, actor=user)
        # A deletion is final, so no descendant can leave the folder afterward.
        deleted = [document]
        while deleted:
            parent = deleted.pop()
            with self._database:
                self._purge_document(parent)
            children = self._ledger.list_items("/v1/list-children", "documents", document=parent)
            deleted.extend(child["document"] for child in children)

    def _require_role(self, user: str, document: str, role: str) -> int:
        """Return the version at which `user` has at least `role` on `document`."""
        result = self._ledger.post("/v1/check", document=document, principal=user, role=role)
        if result["decision"] != "allowed":
            raise AccessDeniedError(result["decision"])
        return int(result["version"])

    def _write_acl(self, path: str, user: str, document: str, **fields: object) -> None:
        self._ledger.write(path, document=document, actor=user, **fields)

    def _has_content(self, document: str) -> bool:
        query = "SELECT 1 FROM documents WHERE id = ?"
        return self._database.execute(query, [document]).fetchone() is not None

    def _purge_document(self, document: str) -> None:
        self._database.execute("DELETE FROM documents WHERE id = ?", [document])


class RequestHandler(BaseHTTPRequestHandler):
    store: DocumentStore

    def handle_request(self) -> None:
        try:
            with self.store.lock:
                status, body = self.route_request()
        except AccessDeniedError as error:
            status, body = HTTPStatus.FORBIDDEN, str(error).encode()
        except InvalidInputError as error:
            status, body = HTTPStatus.BAD_REQUEST, str(error).encode()
        except RejectedError:
            status, body = HTTPStatus.CONFLICT, b"not applied: the document or the role has changed"
        except LedgerError as error:
            self.log_error("%s", error)
            status, body = HTTPStatus.SERVICE_UNAVAILABLE, b"no verified answer"
        self.send_response(status)
        self.send_header("Content-Type", "text/plain; charset=utf-8")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT = do_DELETE = handle_request  # noqa: N815 (http.server's names)

    def route_request(self) -> tuple[HTTPStatus, bytes]:
        upload = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        token, path = self.headers["X-Link-Token"], urlsplit(self.path).path.strip("/")
        try:
            # An id may hold an encoded slash, so the path is split before it is decoded.
            route = [unquote(part.encode("latin-1"), errors="strict") for part in path.split("/")]
        except UnicodeError:
            return HTTPStatus.BAD_REQUEST, b"expected percent-encoded UTF-8 in the path"
        if self.command == "GET" and token:
            user = f"link:{token}"
        elif self.headers["X-User"]:
            user = f"user:{decode_header(self.headers['X-User'])}"
        else:
            return HTTPStatus.UNAUTHORIZED, b"expected the header X-User"
        match [self.command, *route]:
            case ["POST", "documents"]:
                return HTTPStatus.CREATED, self.store.create_document(user, upload).encode()
            case ["POST", "documents", document, "links"]:
                # The body is a lifetime such as 7d. With a token, it replaces that link's expiry.
                token, lifetime = token or secrets.token_hex(), upload.decode(errors="replace")
                self.store.add_viewer(user, document, f"link:{token}", expires_at=lifetime)
                return HTTPStatus.CREATED, token.encode()
            case ["GET", "documents"]:
                return HTTPStatus.OK, "\n".join(self.store.list_documents(user)).encode()
            case ["GET", "shared"]:
                return HTTPStatus.OK, "\n".join(self.store.list_shared_documents(user)).encode()
            case ["GET", "documents", document, "access"]:
                rows = self.store.describe_access(user, document)
                return HTTPStatus.OK, json.dumps(rows).encode()
            case ["GET", "documents", document]:
                content = self.store.read_document(user, document)
                return (HTTPStatus.NOT_FOUND, b"") if content is None else (HTTPStatus.OK, content)
        return self.route_change(user, route), b""

    def route_change(self, user: str, route: list[str]) -> HTTPStatus:
        match [self.command, *route]:
            case ["DELETE", "documents", document]:
                self.store.delete_document(user, document)
            case ["PUT", "documents", document, "viewers", viewer]:
                self.store.add_viewer(user, document, f"user:{viewer}")
            case ["DELETE", "documents", document, "viewers", viewer]:
                self.store.remove_viewer(user, document, f"user:{viewer}")
            case ["PUT", "documents", document, "blocked", blocked]:
                self.store.block_user(user, document, f"user:{blocked}")
            case ["DELETE", "documents", document, "blocked", blocked]:
                self.store.unblock_user(user, document, f"user:{blocked}")
            case ["PUT", "documents", document, "private"]:
                self.store.make_private(user, document)
            case ["PUT", "documents", document, "parent", parent]:
                self.store.move_document(user, document, parent)
            case ["DELETE", "users", name]:
                self.store.offboard_user(user, f"user:{name}")
            case _:
                return HTTPStatus.NOT_FOUND
        return HTTPStatus.OK


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--database", required=True, help="the SQLite file")
    parser.add_argument("--agent-socket", required=True, help="the agent's Unix socket")
    parser.add_argument("--port", type=int, default=8000, help="0 selects a free port")
    arguments = parser.parse_args()

    store = DocumentStore(arguments.database, Ledger(arguments.agent_socket))
    RequestHandler.store = store

    def reconcile_documents() -> None:
        ledger = Ledger(arguments.agent_socket, RECONCILE_TIMEOUT_SECONDS)
        print(f"Documents purged: {store.reconcile_documents(ledger)}", flush=True)

    with HTTPServer(("127.0.0.1", arguments.port), RequestHandler) as server:
        print(f"Listening on 127.0.0.1:{server.server_port}", flush=True)
        # A process cannot know that its disk was restored, so every start reconciles. Every
        # request is checked, so none has to wait for that.
        threading.Thread(target=reconcile_documents, daemon=True).start()
        server.serve_forever()


if __name__ == "__main__":
    main()
