"""The independent verifier as a client of real nodes."""

import contextlib
import dataclasses
import os
import time

import pytest

from independent_verifier import keys, log_tree, messages, records
from independent_verifier.borsh import decode_value, encode_value
from independent_verifier.certificate import get_cell, verify_greeting, verify_manifest
from independent_verifier.connection import Connection, read_hex_file
from independent_verifier.messages import CertifiedResponse, LeafRead, ShardRequest
from independent_verifier.primitives import VerificationError
from independent_verifier.records import Grant, Position, Role, User
from independent_verifier.response import verify_reads, verify_response
from local_cluster import pause_nodes
from mutations import mutate_response

TRANSIENT_REFUSALS = (messages.Overloaded, messages.NotActive, messages.Lagging, messages.NoQuorum)
READ_SCHEDULE = messages.Schedule(messages.RequestClass.READ, 60_000)
GRANTS = [Grant(User(f"u{index}"), Role(index % 4)) for index in range(20)] + [
    Grant(keys.parse_principal(text), Role.VIEWER)
    for text in ("anyone", "group:0f8fad5b-d9cb-469f-a165-70867728950e", "link:token", "service:s")
]


class DocumentClient:
    """Reads and writes one document, and keeps the last exchange so that tests can alter it."""

    def __init__(self, cluster, manifest, document, default_schedule):
        self.default_schedule = default_schedule
        self.manifest, self.document = manifest, document
        self.object = keys.get_document_object(document)
        self.shard = keys.get_shard(self.object, manifest.shard_count)
        self.member = get_cell(manifest, self.shard).members[0]
        self.credential = read_hex_file(
            cluster.directory / cluster.config["credential_file"], "credential"
        )
        self.connection = Connection(
            self.member, cluster.root_key, self.credential, shard_count=manifest.shard_count
        )
        self.head = None
        self.fetch_answer()

    def fetch_answer(self, schedule=None, **fields):
        schedule = schedule or self.default_schedule
        self.trusted_heads = {self.shard: self.head} if self.head else {}
        self.request = ShardRequest(self.shard, self.head.size if self.head else 0, **fields)
        deadline = time.monotonic() + 60
        while True:
            self.nonce = os.urandom(32)
            self.connection.send_request(
                messages.CertifiedRequest(self.nonce, self.manifest.version, False, [self.request]),
                schedule,
            )
            self.response = self.connection.receive_response()
            while schedule and isinstance(self.response, messages.Pending | messages.GroupHints):
                self.response = self.connection.receive_response()
            if isinstance(self.response, CertifiedResponse):
                break
            assert isinstance(self.response, messages.Refused), self.response
            assert isinstance(self.response.refusal, TRANSIENT_REFUSALS), self.response
            assert time.monotonic() < deadline, self.response
            time.sleep(0.1)
        answer = self.verify_response(self.response)
        self.head = answer.head
        return answer

    def verify_response(self, response):
        (answer,) = verify_response(
            self.manifest, self.nonce, [self.request], response, self.trusted_heads
        )
        return answer

    def build_write(self, changes, if_version=None):
        assert self.head is not None
        body = records.DocumentBody(self.document, changes)
        return records.Write(os.urandom(16), self.head.size, if_version, None, None, body)

    def write_changes(self, changes, if_version=None):
        return self.fetch_answer(writes=[self.build_write(changes, if_version)]).writes[0]

    def assert_every_altered_byte_is_rejected(self):
        assert isinstance(self.response, CertifiedResponse), self.response
        # A live response may carry signatures that are ignored, and those may hold any bytes.
        certificate = self.response.certificate
        covering = [item for item in certificate.signatures if item.shard_mask >> self.shard & 1]
        certificate.signatures = covering[:3]
        self.verify_response(self.response)
        for tampered in mutate_response(encode_value(self.response)):
            with contextlib.suppress(VerificationError):
                response = decode_value(CertifiedResponse, tampered)
                self.verify_response(response)
                pytest.fail(f"accepted {response} in place of {self.response}")


@pytest.fixture(params=[None, READ_SCHEDULE], ids=["borsh", "compact"])
def client(cluster, manifest, request):
    client = DocumentClient(cluster, manifest, request.node.name, request.param)
    yield client
    client.connection.close()


def test_write_is_proven_by_its_leaf(cluster, client):
    content = client.write_changes([Grant(User("ann"), Role.EDITOR)])
    assert (content.outcome, content.previous_leaf_index) == (records.Changed(), None)
    assert cluster.run_client("check", client.document, "user:ann")["role"] == "editor"
    client.assert_every_altered_byte_is_rejected()
    client.request.writes[0].body.changes[0].role = Role.OWNER
    with pytest.raises(VerificationError, match="different write"):
        client.verify_response(client.response)


def test_outcomes_follow_the_documented_rules(client):
    grant, revoke = Grant(User("ann"), Role.EDITOR), records.Revoke(User("ann"))
    late_write = client.build_write([grant])
    first = client.write_changes([grant], records.ExpectedVersion(None))
    assert first.outcome == records.Changed()
    assert client.fetch_answer(writes=[first.write]).writes == [first]
    assert client.write_changes([grant]).outcome == records.Unchanged()
    mismatch = client.write_changes([revoke], records.ExpectedVersion(None))
    assert mismatch.outcome == records.Rejection.VERSION_MISMATCH
    assert client.write_changes([revoke]).outcome == records.Changed()
    assert (
        client.fetch_answer(writes=[late_write]).writes[0].outcome == records.Rejection.STALE_BASE
    )
    client.write_changes([records.Delete()])
    assert client.write_changes([grant]).outcome == records.Rejection.DOCUMENT_DELETED


def test_paged_listing_is_complete(client):
    client.write_changes(GRANTS)
    entries, start, limit = [], keys.HEADER_POSITION, 7
    while True:
        (page,) = client.fetch_answer(reads=[messages.ListRead(client.object, start, limit)]).reads
        client.assert_every_altered_byte_is_rejected()
        entries += page.entries
        if len(page.entries) < limit:
            break
        last = encode_value(keys.get_position(entries[-1].principal))
        start = decode_value(Position, (int.from_bytes(last) + 1).to_bytes(len(last)))
    expected = sorted(GRANTS, key=lambda grant: encode_value(keys.get_position(grant.principal)))
    assert [Grant(entry.principal, entry.role) for entry in entries] == expected


def test_one_proof_answers_many_overlapping_reads(client):
    client.write_changes(GRANTS[::2])
    reads = [
        messages.EntryRead(client.object, keys.get_position(grant.principal)) for grant in GRANTS
    ]
    listing = messages.ListRead(client.object, keys.HEADER_POSITION, 5)
    *states, page = client.fetch_answer(reads=[*reads, listing]).reads
    assert [len(state.entries) for state in states] == [1, 0] * (len(GRANTS) // 2)
    assert len(page.entries) == 5


def test_repeated_read_beside_a_group_gives_the_same_records(client):
    group = next(
        name
        for name in map(str, range(10_000))
        if keys.get_shard(keys.get_group_object(name), client.manifest.shard_count) == client.shard
    )
    body = records.GroupBody(group, [records.AddMember(User("ann"))])
    client.fetch_answer(writes=[dataclasses.replace(client.build_write([]), body=body)])
    client.write_changes(GRANTS)
    read = messages.ListRead(client.object, keys.HEADER_POSITION, 100)
    for _ in range(2):
        assert len(client.fetch_answer(reads=[read]).reads[0].entries) == len(GRANTS)


def test_consistency_proofs_link_every_older_head(client):
    heads = []
    for grant in GRANTS[:9]:
        client.write_changes([grant])
        heads.append(client.head)
    assert client.response.answers[0].consistency_proof
    client.assert_every_altered_byte_is_rejected()
    new = client.head
    for old in heads:
        client.connection.send_request(messages.ConsistencyRequest(new.shard, old.size, new.size))
        proof = client.connection.receive_response().proof
        trees = (old.size, old.log_root, new.size, new.log_root)
        log_tree.verify_wire_consistency(*trees, proof)
        for index in range(len(proof) + 1):
            with pytest.raises(VerificationError):
                log_tree.verify_wire_consistency(
                    *trees, [*proof[:index], bytes(32), *proof[index + 1 :]]
                )


def test_head_must_extend_the_trusted_head(client):
    client.write_changes(GRANTS[:1])
    client.write_changes(GRANTS[1:2])
    client.trusted_heads[client.shard].log_root = bytes(32)
    with pytest.raises(VerificationError):
        client.verify_response(client.response)
    client.fetch_answer()
    client.trusted_heads = {client.shard: dataclasses.replace(client.head, state_root=b"\1" * 32)}
    with pytest.raises(VerificationError):
        client.verify_response(client.response)


def test_replayed_response_is_rejected(client):
    client.fetch_answer()
    replayed = client.response
    client.fetch_answer()
    with pytest.raises(VerificationError):
        client.verify_response(replayed)


@pytest.mark.parametrize("is_history", [False, True])
def test_leaf_read_has_no_gap(client, is_history):
    start = client.head.size
    written = [client.write_changes([grant]) for grant in GRANTS[:4]]
    read = messages.HistoryRead(start + 3, 10) if is_history else messages.RangeRead(start, 10)
    leaves = client.fetch_answer(leaf_read=LeafRead(read)).leaves
    assert [leaf.content for leaf in leaves.values()] == (written[::-1] if is_history else written)
    client.assert_every_altered_byte_is_rejected()
    read.start = start + 1
    with pytest.raises(VerificationError, match="not requested"):
        client.verify_response(client.response)


def test_node_serves_the_manifest(cluster, client):
    client.connection.send_request(messages.ManifestRequest())
    encoded = encode_value(client.connection.receive_response())
    assert verify_manifest(encoded, cluster.root_key) == client.manifest


def test_node_certificate_must_match_the_root_key_and_node(cluster, client):
    with pytest.raises(VerificationError, match="invalid signature"):
        Connection(client.member, client.member.public_key, client.credential)
    with pytest.raises(VerificationError, match="the certificate is for"):
        Connection(dataclasses.replace(client.member, id=99), cluster.root_key, client.credential)


def test_only_a_request_with_a_schedule_gets_a_credit(client):
    for request_class in messages.RequestClass:
        client.fetch_answer(messages.Schedule(request_class, 60_000))
        assert client.connection.last_credit > 0
    client.default_schedule = None
    client.fetch_answer()
    assert client.connection.last_credit is None


@pytest.mark.parametrize("version", [0, 1, 2, 3, 4, 5])
def test_node_refuses_other_wire_versions(cluster, client, version):
    request = messages.CertifiedRequest(
        os.urandom(32), client.manifest.version, False, [messages.ShardRequest(client.shard, 0)]
    )

    def fetch_response(request):
        connection = Connection(client.member, cluster.root_key, client.credential, version)
        with contextlib.closing(connection):
            connection.send_request(request)
            response = connection.receive_response()
        assert connection.last_credit is None
        return response

    response, status = fetch_response(request), fetch_response(messages.StatusRequest())
    too_old = "this client is too old for the cluster; upgrade it to the nodes' release"
    reason = {4: None, 5: "wire_version is 5; expected at most 4"}.get(version, too_old)
    if reason:
        assert response == status == messages.Refused(0, messages.Invalid(reason))
    else:
        assert isinstance(response, messages.CertifiedResponse), response
        assert isinstance(status, messages.NodeStatus), status
        assert status.node == client.member.id


@pytest.mark.parametrize("client", [None], indirect=True)
def test_watch_reports_a_paused_member(cluster, client):
    member = get_cell(client.manifest, client.shard).members[1]
    client.connection.send_request(messages.WatchRequest(member.id))
    with pause_nodes([node for node in cluster.list_nodes() if node["id"] == member.id]):
        assert client.connection.receive_response() == messages.MemberState(is_down=True)
    assert client.connection.receive_response() == messages.MemberState(is_down=False)


def test_greeting_comes_to_cover_a_write_under_another_members_signature(cluster, client):
    client.write_changes(GRANTS[:1])
    sizes: dict[int, int] = {}
    deadline = time.monotonic() + 60
    while sizes.get(client.shard) != client.head.size:
        assert time.monotonic() < deadline, sizes
        connection = Connection(client.member, cluster.root_key, client.credential)
        connection.close()
        greeting = connection.greeting
        assert greeting is not None
        sizes = verify_greeting(client.manifest, client.member.id, greeting)
    assert greeting is not None
    assert greeting.statement is not None
    with pytest.raises(VerificationError, match="not another member"):
        verify_greeting(client.manifest, greeting.statement.signer, greeting)
    greeting.statement.sizes[0] += 1
    with pytest.raises(VerificationError, match="invalid signature"):
        verify_greeting(client.manifest, client.member.id, greeting)


@pytest.mark.parametrize("parents", [[], ["root"]], ids=["borsh", "compact"])
def test_restore_gets_hints_and_a_follow_up_under_its_certificate(client, parents):
    moves = [records.SetParent(parent, []) for parent in parents]
    client.write_changes([Grant(keys.parse_principal("group:g"), Role.VIEWER), GRANTS[2], *moves])
    positions = [keys.get_position(user) for user in (User("ann"), GRANTS[2].principal)]
    reads: list[messages.Read] = [messages.AccessRead(client.object, item) for item in positions]
    connection, shards = client.connection, [ShardRequest(client.shard, client.head.size, reads)]
    schedule = messages.Schedule(messages.RequestClass.RESTORE, 60_000)
    responses = (
        item for item in iter(connection.receive_response, None) if item != messages.Pending()
    )
    follow_up, deadline = None, time.monotonic() + 60
    # The node retains the certified state only briefly, so a stall needs another attempt.
    while not isinstance(follow_up, messages.StateProofs):
        assert time.monotonic() < deadline, follow_up
        request = messages.CertifiedRequest(os.urandom(32), client.manifest.version, False, shards)
        connection.send_request(request, schedule)
        for parent in parents:
            assert next(responses).chains == [[client.object, keys.get_document_object(parent)]]
        assert next(responses).reads == [
            messages.EntryRead(keys.get_group_object("g"), positions[0])
        ]
        if isinstance(response := next(responses), CertifiedResponse):
            heads = {client.shard: client.head}
            client.head = verify_response(client.manifest, request.nonce, shards, response, heads)[
                0
            ].head
            shard_reads = [messages.ShardReads(client.shard, reads[1:])]
            connection.send_request(messages.FollowUpRequest(request.nonce, shard_reads), schedule)
            follow_up = next(responses)
            assert not isinstance(follow_up, messages.StateProofs), "no hints preceded the proofs"
            if follow_up == messages.GroupHints([]):
                follow_up = next(responses)
    (state,) = verify_reads(reads[1:], client.head, follow_up.proofs[0].proof)
    assert [entry.role for entry in state.entries] == [Role.VIEWER, Role.EDITOR]


def test_indexes_of_listings_name_the_grant_and_the_child(cluster, client):
    grantee, child = User(client.document), f"{client.document}-child"
    start = Position(0, bytes(32))
    client.write_changes([Grant(grantee, Role.EDITOR)])
    cluster.run_client("set-parent", child, client.document)
    position = keys.get_position(grantee)
    prefix = bytes([128 + position.section]) + position.digest[:7]
    index = records.Object(7, prefix + bytes(16) + client.shard.to_bytes(8, "little"))
    reads = [messages.GrantsRead(index, start, 10), messages.ChildrenRead(client.object, start, 10)]
    grants, children = client.fetch_answer(reads=reads).reads
    assert grants.entries == [records.Entry(records.Group(client.document), Role.EDITOR, None)]
    assert [entry.principal for entry in children.entries] == [records.Group(child)]
    client.assert_every_altered_byte_is_rejected()


def test_leaf_holds_the_checked_role_of_its_actor(cluster, client):
    client.write_changes([Grant(User("ann"), Role.OWNER)])
    arguments = ["trash", client.document, "--actor", "user:ann", "--require-role", "editor"]
    index = cluster.run_client(*arguments)["leaf_index"]
    leaf = client.fetch_answer(leaf_read=LeafRead(messages.RangeRead(index, 1))).leaves[index]
    actor = leaf.content.write.checked_actor
    assert (actor.principal, actor.role, actor.grantee) == (User("ann"), Role.EDITOR, User("ann"))
    assert actor.valid_until_ms > leaf.timestamp_ms
