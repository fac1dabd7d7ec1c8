"""The clients' operations. `python -m promise_check.workload DIRECTORY NAME SEED` runs some.

The stage `old` uses only what release 0.3.0 has, `upgrading` also tries the newer calls, and `new`
adds those whose promises need format 5.
"""

import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

from .client import Client, build_document_write, build_group_write
from .history import ROLES, Json, Recorder

DOCUMENTS = [f"d{index}" for index in range(36)]
FOLDER_COUNT = 12
GROUPS = [f"group:g{index}" for index in range(8)]
USERS = [f"user:u{index}" for index in range(6)]
ROTATION_COUNT = 3
ROLE_LOSSES = ["revoke", "block", "block_ancestor", "revoke_all", "remove", "suspend", "restrict"]


def is_old_stage(client: Client) -> bool:
    return bool(client.settings["stage"] == "old")


def build_expiry(client: Client) -> Json:
    if client.random.random() < 0.7:
        return {}
    expiry = datetime.fromtimestamp(time.time() + client.random.uniform(0.05, 3), UTC)
    return {"expires_at": expiry.isoformat(timespec="milliseconds")}


def build_random_writes(client: Client) -> list[Json]:
    """Return a write, and for a denial of a whole account or subtree also its reversal."""
    generator, has_hierarchy = client.random, not is_old_stage(client)
    index = int(len(DOCUMENTS) * generator.random() ** 1.5)
    document, user, group = DOCUMENTS[index], generator.choice(USERS), generator.choice(GROUPS)
    # Each document has few possible grantees, so that revocations usually find a grant.
    grantees = [*USERS, *GROUPS, *GROUPS[:3], "anyone"]
    grantee = grantees[(index * 7 + generator.randrange(3) * 5) % len(grantees)]
    subgroups = GROUPS[GROUPS.index(group) + 1 :][:2] or GROUPS[:1]
    member = generator.choice(subgroups) if has_hierarchy and generator.random() < 0.5 else user
    add_share = 0.25 if member == user else 0.65
    kinds = ["grant", "revoke", "move", "member", "trash", "suspend", "block", "required_role"]
    weights = [20, 20, 16, 30, 3, 3, 5 * has_hierarchy, 5 * has_hierarchy]
    match generator.choices(kinds, weights)[0]:
        case "grant":
            fields = {"principal": grantee, "role": generator.choice(ROLES), **build_expiry(client)}
            return [build_document_write(document, "grant", **fields)]
        case "revoke":
            return [build_document_write(document, "revoke", principal=grantee)]
        case "move" if index and generator.random() < 0.85:
            fields = {"parent": generator.choice(DOCUMENTS[: min(index, FOLDER_COUNT)])}
            if has_hierarchy and (draw := generator.random()) < 0.7:
                fields["no_inherit"] = draw < 0.2
            return [build_document_write(document, "set_parent", **fields)]
        case "move":
            return [build_document_write(document, "clear_parent")]
        case "member" if generator.random() < add_share:
            return [build_group_write(group, "add", member, **build_expiry(client))]
        case "member":
            return [build_group_write(group, "remove", member)]
        case "trash":
            return [build_document_write(document, it) for it in ("trash", "untrash")]
        case "suspend":
            return [{"kind": it, "account": user} for it in ("suspend_account", "resume_account")]
        case "block":
            return [
                build_document_write(document, it, principal=user) for it in ("block", "unblock")
            ]
    write = build_document_write(document, "revoke", principal=f"user:{client.create_id()}")
    return [{**write, "actor": user, "require_role": generator.choice(ROLES)}]


def save_persistently(client: Client, *writes: Json) -> bool:
    return any(client.save_writes(*writes) for _ in range(8))


def write_randomly(client: Client) -> None:
    generator = client.random
    if generator.random() < 0.005:
        document = generator.choice(DOCUMENTS)
        client.send_writes([{"kind": "revoke_all", "document": document, "keep_inherited": True}])
    write, *reversals = build_random_writes(client)
    timeout = generator.choice([0.02, 0.1, 0.5, 4, 4, 4])
    client.send_writes([write], timeout, uses_cli=generator.random() < 0.05)
    time.sleep(generator.uniform(0, 0.08))
    for reversal in reversals:
        save_persistently(client, reversal)


def build_random_query(client: Client) -> Json:
    document, user, role = map(client.random.choice, (DOCUMENTS, USERS, ROLES))
    return {"document": document, "principal": user, "role": role}


def build_rotation_query(client: Client) -> Json:
    index = client.random.randrange(ROTATION_COUNT)
    return {"document": f"r{index}-page", "principal": f"user:r{index}", "role": "viewer"}


def send_checks(
    client: Client, queries: list[Json], uses_cli: bool = False, socket_path: str = ""
) -> None:
    options = ["decision_only"] * (not is_old_stage(client))
    options += ["omit_versions"] * (len(queries) > 1)
    body = {name: True for name in options if client.random.random() < 0.4}
    if len(queries) > 1:
        client.send_read("checks", {"checks": queries, **body}, socket_path=socket_path)
    else:
        client.send_read("check", {**queries[0], **body}, uses_cli, socket_path)


def read_randomly(client: Client) -> None:
    generator = client.random
    group = generator.choice(GROUPS)
    match generator.randrange(12):
        case 0:
            client.send_read("acl", {"document": generator.choice(DOCUMENTS)})
        case 1:
            client.send_read("group/list", {"group": group})
        case 2:
            client.send_read("group/check", {"group": group, "principal": generator.choice(USERS)})
        case 3:
            client.send_read("heads", {})
        case _:
            query_count = generator.choice([1, 1, 4, 20])
            send_checks(client, [build_random_query(client) for _ in range(query_count)])
    time.sleep(generator.uniform(0, 0.04))


def list_randomly(client: Client) -> None:
    generator = client.random
    if is_old_stage(client):
        return time.sleep(0.5)
    query = generator.choice([build_random_query] * 3 + [build_rotation_query])(client)
    folder, role = generator.choice(DOCUMENTS[:FOLDER_COUNT]), {"role": query["role"]}
    principal = {"principal": query["principal"]}
    endpoint, body = generator.choice(
        [
            ("list-documents", {**principal, **role}),
            ("list-documents", {**principal, **role, "under": folder}),
            ("list-documents", {**principal, **role, "shared": True}),
            ("list-principals", {"document": query["document"], **role}),
            ("list-children", {"document": folder}),
            ("list-groups", principal),
        ]
    )
    limit = generator.choice([1, 3, 10, 1000])
    client.read_listing(endpoint, {**body, "limit": limit}, limit > 3 and generator.random() < 0.1)
    time.sleep(generator.uniform(0, 0.1))


def list_conditions(index: int, has_hierarchy: bool) -> list[tuple[Json, Json]]:
    """Return the writes that establish and break each record on one path to `r{index}-page`."""
    page, folder, top = (f"r{index}-{name}" for name in ("page", "folder", "top"))
    user, groups = f"user:r{index}", [f"group:r{index}-{level}" for level in range(3)]
    members = [groups[1], groups[2], user] if has_hierarchy else [user]
    build = build_document_write
    conditions = [
        (build_group_write(group, "add", member), build_group_write(group, "remove", member))
        for group, member in zip(groups, members, strict=False)
    ] + [
        (
            build(top, "grant", principal=groups[0], role="editor"),
            build(top, "revoke", principal=groups[0]),
        ),
        (build(page, "set_parent", parent=folder), build(page, "clear_parent")),
        (build(folder, "untrash"), build(folder, "trash")),
        ({"kind": "resume_account", "account": user}, {"kind": "suspend_account", "account": user}),
    ]
    if not has_hierarchy:
        link = build(folder, "set_parent", parent=top)
        return [*conditions, (link, build(folder, "clear_parent"))]
    return [
        *conditions,
        (
            build(folder, "set_parent", parent=top, no_inherit=False),
            build(folder, "set_parent", parent=top, no_inherit=True),
        ),
        (build(page, "unblock", principal=user), build(page, "block", principal=user)),
        (build(top, "unblock", principal=user), build(top, "block", principal=user)),
    ]


def rotate_conditions(client: Client) -> None:
    """Break one record of a path before another is restored, so that they never all hold."""
    index, has_hierarchy = int(client.name[-1]), client.settings["stage"] == "new"
    conditions = list_conditions(index, has_hierarchy)
    if has_hierarchy:
        client.save_writes(build_group_write(f"group:r{index}-0", "remove", f"user:r{index}"))
    if not save_persistently(client, *(establish for establish, _ in conditions)):
        return
    time.sleep(0.03)
    # The last condition's block takes 650 ms, so it is rarely selected.
    selected = client.random.sample(conditions[: None if client.random.random() < 0.2 else -1], 3)
    previous = None
    for establish, invalidate in selected[: client.random.choice([2, 3])] * 8:
        if not client.save_writes(invalidate) or (previous and not client.save_writes(previous)):
            return
        previous = establish
        if invalidate is conditions[-1][1] and client.random.random() < 0.5:
            return


def read_rotation(client: Client) -> None:
    send_checks(client, [build_rotation_query(client) for _ in range(client.random.choice([1, 2]))])
    time.sleep(client.random.uniform(0, 0.01))


def check_after_restore(client: Client, queries: list[Json]) -> None:
    """Check as a restored app server does, with a new agent, an old manifest and old heads."""
    socket_path = f"{client.settings['scratch_directory']}/{client.create_id()}.sock"
    with client.restore_backup() as prefix:
        command = [*prefix, "agent", "--socket", socket_path, "--timeout", "2s"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as agent:
            assert agent.stdout
            agent.stdout.readline()
            send_checks(client, queries, socket_path=socket_path)
            agent.kill()


def restore_client(client: Client) -> None:
    for build_query in (build_rotation_query, build_rotation_query, build_random_query):
        send_checks(client, [build_query(client)], uses_cli=True)
    queries = [build_random_query(client) for _ in range(client.random.choice([5, 60]))]
    check_after_restore(client, queries + [build_rotation_query(client) for _ in range(4)])
    time.sleep(0.1)


def race_deletion(client: Client) -> None:
    """Move parts of two chains while a folder is deleted, and check every document meanwhile."""
    if client.settings["stage"] != "new":
        return time.sleep(0.5)
    generator, prefix = client.random, client.create_id()
    names = top, middle, inner, page, other, target = [f"{prefix}-{it}" for it in range(6)]
    user, build = f"user:{prefix}", build_document_write
    links = [(middle, top), (inner, middle), (page, inner), (target, other)]
    setup = [build(child, "set_parent", parent=parent) for child, parent in links]
    setup += [build(it, "grant", principal=user, role="viewer") for it in (page, inner, other)]
    if not client.save_writes(*setup):
        return
    queries = [{"document": it, "principal": user, "role": "viewer"} for it in names]
    moves = [build(it, "clear_parent") for it in (middle, inner, page)]
    moves += [build(it, "set_parent", parent=target) for it in (middle, inner, page)]
    moves += [build(page, "set_parent", parent=top), build(top, "set_parent", parent=other)]
    deletions = [build(it, "delete") for it in (top, middle, inner, other)]
    writes = generator.sample(moves, 3) + generator.sample(deletions, generator.choice([1, 1, 2]))

    def send_after_delay(write: Json) -> None:
        time.sleep(generator.random() * generator.choice([0.003, 0.02, 0.06]))
        client.send_writes([write], generator.choice([0.01, 0.05, 4, 4, 4]))

    with ThreadPoolExecutor(len(writes)) as pool:
        futures = [pool.submit(send_after_delay, write) for write in writes]
        while not all(future.done() for future in futures):
            send_checks(client, generator.sample(queries, generator.choice([1, 6])))
            time.sleep(0.002)
        for future in futures:
            future.result()
    send_checks(client, queries)
    client.send_writes([generator.choice(moves)])
    client.read_listing("list-documents", {"principal": user, "role": "viewer", "limit": 3})
    client.read_listing("list-children", {"document": generator.choice(names), "limit": 3})
    client.send_writes([{"kind": "delete_account", "account": user}])
    send_checks(client, queries)
    client.recorder.append_record("event", name="races of moves and deletions", count=1)


def race_role_loss(client: Client) -> None:
    """Take the role from an actor who keeps writing, and record the manual's bound for her."""
    if client.settings["stage"] != "new":
        return time.sleep(0.5)
    prefix, cause, build = (
        client.create_id(),
        client.random.choice(ROLE_LOSSES),
        build_document_write,
    )
    page, top, actor, group = f"{prefix}-page", f"{prefix}-top", f"user:{prefix}", f"group:{prefix}"
    granted = (page, actor) if cause == "revoke" else (top, group)
    if not client.save_writes(
        build(page, "set_parent", parent=top),
        build_group_write(group, "add", actor),
        build(granted[0], "grant", principal=granted[1], role="editor"),
    ):
        return
    narrowing, delay = {
        "revoke": (build(page, "revoke", principal=actor), None),
        "block": (build(page, "block", principal=actor), None),
        "block_ancestor": (build(top, "block", principal=actor), 0),
        "revoke_all": ({"kind": "revoke_all", "document": top}, 0),
        "remove": (build_group_write(group, "remove", actor), 0.65),
        "suspend": ({"kind": "suspend_account", "account": actor}, 0.65),
        "restrict": (build(page, "set_parent", parent=top, no_inherit=True), 0.65),
    }[cause]
    end_time = time.time() + 0.4

    def write_as_actor(action: str) -> None:
        while time.time() < end_time:
            fields = {"role": "viewer"} if action == "grant" else {}
            write = build(page, action, principal=f"user:{client.create_id()}", **fields)
            client.send_writes([{**write, "actor": actor, "require_role": "editor"}])
            time.sleep(0.01)

    with ThreadPoolExecutor(2) as pool:
        futures = [pool.submit(write_as_actor, action) for action in ("grant", "revoke")]
        time.sleep(client.random.uniform(0.05, 0.3))
        (bound,) = client.send_writes([narrowing])
        if delay is not None and "error" not in bound:
            time.sleep(delay)
            marker = build(page, "revoke", principal="user:marker")
            bound = (
                client.send_writes([marker])[0]
                if delay
                else client.send_read("acl", {"document": page})
            )
        if "error" not in bound:
            size = bound.get("leaf_index", bound["size"])
            client.recorder.append_record(
                "role_loss", cause=cause, actor=actor, shard=bound["shard"], size=size
            )
        for future in futures:
            future.result()


def race_pages(client: Client) -> None:
    """Change a small, densely shared tree between the pages of its listings."""
    if client.settings["stage"] != "new":
        return time.sleep(0.5)
    generator, prefix, build = client.random, client.create_id(), build_document_write
    documents, user = [f"{prefix}-{index}" for index in range(14)], f"user:{prefix}"
    groups = [f"group:{prefix}-{index}" for index in range(4)]

    def build_move(index: int) -> Json:
        parent, is_restricted = generator.choice(documents[:index]), generator.random() < 0.2
        return build(documents[index], "set_parent", parent=parent, no_inherit=is_restricted)

    def build_write() -> Json:
        index, level = generator.randrange(1, 14), generator.randrange(4)
        document, grantee = generator.choice(documents), generator.choice([user, *groups])
        member = generator.choice([user, *groups[level + 1 :]])
        return generator.choice(
            [
                *[build(document, "grant", principal=grantee, role=generator.choice(ROLES))] * 4,
                *[build_group_write(groups[level], "add", member)] * 2,
                build_group_write(groups[level], "remove", member),
                build(document, "revoke", principal=grantee),
                build_move(index),
            ]
        )

    client.send_writes([*map(build_move, range(1, 14)), *(build_write() for _ in range(25))])
    for _ in range(10):
        document, role = generator.choice(documents), generator.choice(ROLES[:3])
        query: Json = {"principal": user, "role": role}
        endpoint, body = generator.choice(
            [
                *[("list-documents", query)] * 4,
                ("list-documents", {**query, "shared": True}),
                ("list-documents", {**query, "under": documents[0]}),
                ("list-principals", {"document": document, "role": role}),
                ("list-groups", {"principal": user}),
            ]
        )
        client.read_listing(
            endpoint,
            {**body, "limit": generator.choice([1, 2, 4])},
            on_page=lambda: client.send_writes([build_write(), build_write()]),
        )
        time.sleep(0.1)


def write_bulk(client: Client) -> None:
    writes = []
    for index in client.random.sample(range(2000), 60):
        principal, role = f"service:b{client.random.randrange(4)}", client.random.choice(ROLES)
        writes.append(build_document_write(f"bulk{index}", "grant", principal=principal, role=role))
    client.send_writes(writes)
    time.sleep(0.4)


def build_large_hierarchy(client: Client, prefix: str) -> tuple[list[str], list[str], list[Json]]:
    """Return the documents, users and writes of a deep and wide hierarchy."""
    generator, build = client.random, build_document_write
    documents = [f"{prefix}-{index}" for index in range(90)]
    users = [f"user:{prefix}-{index}" for index in range(8)]
    groups = [f"group:{prefix}-{index}" for index in range(160)]
    # The first 16 groups form the longest legal path, and the others form a tree.
    edges = [(groups[index], groups[index + 1]) for index in range(15)] + [(groups[15], users[0])]
    edges += [(generator.choice(groups[16:index]), groups[index]) for index in range(17, 160)]
    for user in users[1:]:
        edges += [(it, user) for it in generator.sample(groups, generator.choice([1, 3, 70]))]
    writes = [build_group_write(group, "add", member) for group, member in edges]
    depth = generator.choice([5, 30, 60])
    for index, document in enumerate(documents[1:], 1):
        parent = documents[index - 1 if index < depth else generator.randrange(index)]
        is_restricted = generator.random() < 0.03
        writes.append(build(document, "set_parent", parent=parent, no_inherit=is_restricted))
    writes.append(build(documents[0], "grant", principal=groups[0], role="commenter"))
    for document in generator.sample(documents[1:], 8):
        changes = [
            {"action": "grant", "principal": it, "role": generator.choice(ROLES)}
            for it in generator.sample(groups + users, generator.choice([1, 2, 20, 150]))
        ]
        writes.append({"kind": "document", "document": document, "changes": changes})
    return documents, users, writes


def check_large_hierarchy(client: Client) -> None:
    if client.settings["stage"] != "new":
        return time.sleep(0.5)
    generator, build = client.random, build_document_write
    documents, users, writes = build_large_hierarchy(client, client.create_id())
    client.send_writes(writes, 10)
    for _ in range(12):
        queries = [
            {"document": generator.choice(documents), "principal": user, "role": role}
            for user in generator.choices(users, k=generator.choice([1, 10, 100, 300]))
            for role in generator.sample(ROLES, 1)
        ]
        if generator.random() < 0.3:
            check_after_restore(client, queries)
        else:
            send_checks(client, queries)
        document, user, role = queries[0].values()
        endpoint, body = generator.choice(
            [
                ("list-documents", {"principal": user, "role": role}),
                ("list-principals", {"document": document, "role": role}),
                ("list-groups", {"principal": user}),
            ]
        )
        client.read_listing(endpoint, {**body, "limit": 40})
        group, member = next(
            (it["group"], it["changes"][0]["principal"])
            for it in generator.sample(writes[:180], 180)
            if "group" in it
        )
        block = build(document, "block", principal=user)
        client.send_writes([generator.choice([block, build_group_write(group, "remove", member)])])
        time.sleep(0.5)


def write_large_leaves(client: Client) -> None:
    """Make a shard pad its log, which soon passes the duplicate window and archives segments."""
    changes = [{"action": "revoke", "principal": f"service:{it:0250}"} for it in range(400)]
    client.send_writes([{"kind": "document", "document": "bulk", "changes": changes}] * 3)
    time.sleep(0.2)


OPERATIONS: dict[str, list[Callable[[Client], None]]] = {
    "rotations": [*[rotate_conditions] * ROTATION_COUNT, *[read_rotation] * 3],
    "random": [*[write_randomly] * 4, *[read_randomly] * 2, *[list_randomly] * 3],
    "races": [race_deletion, race_role_loss, restore_client],
    "large": [check_large_hierarchy, race_pages, write_bulk],
    "padding": [write_large_leaves],
}


def repeat_operation(client: Client, operation: Callable[[Client], None]) -> None:
    while client.settings["stage"] != "stopped":
        operation(client)
        client.load_settings()


def run_operations(directory: Path, name: str, seed: int) -> None:
    recorder = Recorder(directory, name)
    with ThreadPoolExecutor(len(OPERATIONS[name])) as pool:
        futures = [
            pool.submit(repeat_operation, Client(directory, recorder, f"{name}{index}", seed), it)
            for index, it in enumerate(OPERATIONS[name])
        ]
        for future in futures:
            future.result()


if __name__ == "__main__":
    run_operations(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
