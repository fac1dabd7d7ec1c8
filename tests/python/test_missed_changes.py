"""A restored server learns of every change of access, by any sequence of reconcile and changes."""

import random

import pytest

from local_agent import Agent

DOCUMENT_COUNT = 8


class Server:
    """Copies the state of each document's whole chain, and reloads only what it is told to."""

    def __init__(self, agent: Agent, rng: random.Random, prefix: str) -> None:
        self.agent, self.rng = agent, rng
        self.documents = [f"{prefix}-{index}" for index in range(DOCUMENT_COUNT)]
        self.parents: dict[str, str] = {}
        self.change_counts = dict.fromkeys(self.documents, 0)
        for index, document in enumerate(self.documents):
            agent.post("/v1/grant", document=document, principal="user:owner", role="owner")
            if index:
                self.move_document(index)
        self.copies = {document: self.list_chain(document) for document in self.documents}
        self.cursor = agent.post("/v1/heads")["cursor"]

    def list_chain(self, document: str | None) -> list[tuple[str, int]]:
        if document is None:
            return []
        parents = self.list_chain(self.parents.get(document))
        return [(document, self.change_counts[document]), *parents]

    def move_document(self, index: int) -> None:
        document, parent = self.documents[index], self.rng.choice(self.documents[:index])
        self.agent.post("/v1/set-parent", document=document, parent=parent)
        self.parents[document] = parent

    def change_ledger(self) -> None:
        for _ in range(self.rng.randrange(3)):
            index = min(self.rng.randrange(DOCUMENT_COUNT), self.rng.randrange(DOCUMENT_COUNT))
            document = self.documents[index]
            if index and self.rng.random() < 0.2:
                self.move_document(index)
            else:
                self.change_counts[document] += 1
                principal = f"user:{self.change_counts[document]}"
                self.agent.post("/v1/grant", document=document, principal=principal, role="viewer")

    def reconcile_parts(self, parts: list[list[str]]) -> None:
        """Send `parts` in a random order with writes in between, and adopt the first's cursor."""
        since = self.cursor
        for index in self.rng.sample(range(len(parts)), len(parts)):
            fields = {"documents": parts[index], "since": since, "documents_only": index > 0}
            result = self.agent.post("/v1/reconcile", **fields)
            self.copies |= {document: self.list_chain(document) for document in result["changed"]}
            self.cursor = result.get("cursor", self.cursor)
            if len(parts) > 1:
                self.change_ledger()

    def follow_changes(self) -> None:
        *changes, last_line = self.agent.post("/v1/changes", since=self.cursor)
        changed = {change.get("document") for change in changes}
        for document, chain in self.copies.items():
            if changed & dict(chain).keys():
                self.copies[document] = self.list_chain(document)
        self.cursor = last_line["cursor"]

    def list_outdated_copies(self) -> list[str]:
        return [it for it, chain in self.copies.items() if chain != self.list_chain(it)]


@pytest.mark.parametrize("seed", range(8))
def test_no_cursor_hides_an_inherited_change(agent: Agent, document: str, seed: int) -> None:
    rng = random.Random(seed)
    server = Server(agent, rng, document)
    for _ in range(8):
        for _ in range(rng.randrange(1, 4)):
            server.change_ledger()
            listed = rng.sample(server.documents, rng.randrange(2, DOCUMENT_COUNT + 1))
            server.reconcile_parts(rng.choice([[listed], [listed[:1], listed[1:]]]))
        if rng.random() < 0.7:
            server.follow_changes()
        else:
            server.reconcile_parts([server.documents])
        assert server.list_outdated_copies() == []
