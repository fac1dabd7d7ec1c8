"""Manifests and quorum certificates, as docs/reference/formats.md defines them."""

import functools
from itertools import pairwise, zip_longest

from . import log_tree
from .borsh import U32, decode_value, encode_value
from .messages import Certificate, Greeting, Head, SizeStatement
from .primitives import hash_parts, require, verify_signature
from .records import Cell, ChainLink, Manifest, Replacement, RoundStatement, SignedManifest

CELL_SIZE = 5
QUORUM_SIZE = 3


@functools.lru_cache(maxsize=8)
def verify_manifest(encoded: bytes, root_key: bytes) -> Manifest:
    """Decode the `Chain` in `encoded`, verify it against `root_key`, and apply its links."""
    signed = decode_value(SignedManifest, encoded)
    manifest = signed.value
    domain = b"freshledger/v5/manifest\0" if manifest.is_chained else b"freshledger/v1/manifest\0"
    verify_signature(root_key, signed.signature, domain + encode_value(manifest))
    require(manifest.cluster_id == hash_parts(root_key), "cluster_id is not the root key's hash")
    require(1 <= manifest.shard_count <= 64, f"shard_count {manifest.shard_count} is not 1 to 64")
    shards = [shard for shard in range(64) for cell in manifest.cells if cell.shards >> shard & 1]
    require(shards == list(range(manifest.shard_count)), "a shard is not in exactly one cell")
    for cell in manifest.cells:
        require(len(cell.members) == CELL_SIZE, f"a cell has {len(cell.members)} members")
    members = [member for cell in manifest.cells for member in cell.members]
    require(len({member.id for member in members}) == len(members), "duplicate member id")
    require(len({member.public_key for member in members}) == len(members), "duplicate member key")
    order = [(link.transition.cell, link.transition.epoch) for link in signed.links]
    require(order == sorted(order), "the links are not in order of cell and epoch")
    for link in signed.links:
        apply_link(manifest, link, root_key)
    return manifest


def apply_link(manifest: Manifest, link: ChainLink, root_key: bytes) -> None:
    """Verify `link`, and start the next epoch of its cell in `manifest`."""
    transition, identity = link.transition, link.transition.successor
    require(transition.cell < len(manifest.cells), f"a link names cell {transition.cell}")
    cell, successor = manifest.cells[transition.cell], identity.member
    require(transition.epoch == cell.epoch + 1, f"no link precedes epoch {transition.epoch}")
    cluster_ids = {transition.cluster_id, identity.cluster_id}
    require(cluster_ids == {manifest.cluster_id}, "a link belongs to another cluster")
    message = b"freshledger/v5/identity\0" + encode_value(identity)
    verify_signature(root_key, transition.successor_signature, message)
    keys = {member.id: member.public_key for member in cell.members}
    pairs = b"".join(encode_value(node, U32) + keys[node] for node in sorted(keys))
    digest = hash_parts(b"freshledger/v5/members\0", encode_value(len(keys), U32), pairs)
    require(transition.previous == digest, "a link follows other members")
    signers = [item.node for item in link.signatures]
    require(signers == sorted(keys.keys() & signers), "a link lacks three ascending members")
    message = b"freshledger/v5/transition\0" + encode_value(transition)
    for item in link.signatures:
        verify_signature(keys[item.node], item.signature, message)
    used_ids = keys.keys() | {item.retired.id for item in cell.replacements}
    is_unused = successor.id not in used_ids and successor.public_key not in keys.values()
    require(is_unused, f"the id or key of node {successor.id} is used again")
    require(transition.retired in keys, f"node {transition.retired} is not a member")
    index = list(keys).index(transition.retired)
    cell.replacements.append(Replacement(cell.members[index], successor.id))
    cell.members[index], cell.epoch = successor, transition.epoch


def get_cell(manifest: Manifest, shard: int) -> Cell:
    return next(cell for cell in manifest.cells if cell.shards >> shard & 1)


def verify_heads(
    manifest: Manifest, certificate: Certificate, heads: list[Head], heads_proof: list[bytes]
) -> int:
    """Verify that a quorum signed each of `heads`, and return the count of ignored signatures."""
    require(bool(heads), "the response has no head")
    leaves = [(head.shard, encode_value(head)) for head in heads]
    log_tree.verify_leaves(leaves, manifest.shard_count, certificate.heads_root, heads_proof)
    cell = get_cell(manifest, heads[0].shard)
    for head in heads:
        require(get_cell(manifest, head.shard) is cell, f"shard {head.shard} is in another cell")
        require(head.epoch == cell.epoch, f"head has epoch {head.epoch}, expected {cell.epoch}")
    for left, right in pairwise(certificate.signatures):
        require(left.node < right.node, "signatures do not ascend strictly by node")

    public_keys = {member.id: member.public_key for member in cell.members}
    signer_counts = {head.shard: 0 for head in heads}
    ignored_count = 0
    for signature, time in zip_longest(certificate.signatures, certificate.times):
        covered_shards = [
            shard
            for shard, count in signer_counts.items()
            if count < QUORUM_SIZE and signature.shard_mask >> shard & 1
        ]
        if signature.node not in public_keys or not covered_shards:
            ignored_count += 1
            continue
        statement = RoundStatement(
            manifest.cluster_id,
            certificate.nonce_root,
            certificate.heads_root,
            signature.shard_mask,
            time,
        )
        domain = b"freshledger/v1/round\0" if time is None else b"freshledger/v3/timed-round\0"
        message = domain + encode_value(statement)
        verify_signature(public_keys[signature.node], signature.signature, message)
        for shard in covered_shards:
            signer_counts[shard] += 1
    for shard, count in signer_counts.items():
        require(count == QUORUM_SIZE, f"shard {shard} has {count} signers, expected {QUORUM_SIZE}")
    return ignored_count


def verify_greeting(manifest: Manifest, node: int, greeting: Greeting) -> dict[int, int]:
    """Return the quorum size that the `greeting` of `node` proves for each shard, if any."""
    if (signed := greeting.statement) is None:
        return {}
    cell = next(cell for cell in manifest.cells if any(item.id == node for item in cell.members))
    other_keys = {member.id: member.public_key for member in cell.members if member.id != node}
    require(signed.signer in other_keys, f"signer {signed.signer} is not another member")
    shards = [shard for shard in range(manifest.shard_count) if cell.shards >> shard & 1]
    require(len(greeting.sizes) == len(signed.sizes) == len(shards), "expected a size per shard")
    statement = SizeStatement(manifest.cluster_id, cell.epoch, cell.shards, signed.sizes)
    message = b"freshledger/v2/quorum-sizes\0" + encode_value(statement)
    verify_signature(other_keys[signed.signer], signed.signature, message)
    return dict(zip(shards, map(min, greeting.sizes, signed.sizes), strict=True))
