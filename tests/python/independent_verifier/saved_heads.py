"""Cursors and head stores: "Saved heads" in docs/reference/saved-files.md."""

import json
from dataclasses import dataclass
from typing import Annotated

from .borsh import U8, U64, decode_value, encode_value
from .certificate import verify_heads, verify_manifest
from .json_file import get_fields, parse_file, parse_hex
from .messages import Certificate, Head
from .primitives import hash_parts, require
from .records import Hash, SignedManifest


@dataclass
class _HeadReference:
    shard: U8
    size: U64
    certification_index: U64


@dataclass
class _Certification:
    certificate: Certificate
    heads: list[Head]
    heads_proof: list[Hash]


@dataclass
class _SavedCertification:
    manifest_index: U64
    certification: _Certification


@dataclass
class _SavedHeads:
    heads: list[_HeadReference]
    certifications: list[_SavedCertification]
    manifests: list[SignedManifest]


@dataclass
class _PreviousCursor:
    sizes: list[U64]
    has_principal_list: bool
    reported_objects: list[Annotated[bytes, 8]]


def _validate_previous(data: bytes) -> None:
    prefixes = decode_value(_PreviousCursor, data).reported_objects
    require(prefixes == sorted(set(prefixes)), "reported_objects is not strictly ascending")


def _parse_saved_heads(text: str) -> _SavedHeads:
    names = ["heads", "certifications", "manifests", "checksum"]
    if json.loads(text).get("format_version") == 3:
        names.append("previous")
    version, heads, certifications, manifests, checksum, *previous = parse_file(
        text, "freshledger-heads", range(1, 4), *names
    )
    pairs = (get_fields(item, "manifest_index", "certification") for item in certifications)
    saved = _SavedHeads(
        [
            _HeadReference(*get_fields(head, "shard", "size", "certification_index"))
            for head in heads
        ],
        [
            _SavedCertification(index, decode_value(_Certification, parse_hex(data)))
            for index, data in pairs
        ],
        [decode_value(SignedManifest, parse_hex(manifest)) for manifest in manifests],
    )
    encoding = encode_value(saved)
    for data in map(parse_hex, previous):
        _validate_previous(data)
        encoding += data
    require(hash_parts(encoding) == parse_hex(checksum), "checksum mismatch")
    is_timed = any(item.certification.certificate.times for item in saved.certifications)
    expected_versions = (2 if is_timed else 1, 3)
    require(version in expected_versions, f"format_version {version} does not match the times")
    return saved


def verify_saved_heads(text: str, root_key: bytes) -> list[Head]:
    """Return the certified heads of the cursor or head store in `text`."""
    saved = _parse_saved_heads(text)
    manifests = [verify_manifest(encode_value(signed), root_key) for signed in saved.manifests]
    certified = {}
    for index, item in enumerate(saved.certifications):
        require(item.manifest_index < len(manifests), f"no manifest at {item.manifest_index}")
        manifest, value = manifests[item.manifest_index], item.certification
        verify_heads(manifest, value.certificate, value.heads, value.heads_proof)
        certified.update({(head.shard, head.size, index): head for head in value.heads})
    references = [(head.shard, head.size, head.certification_index) for head in saved.heads]
    require(certified.keys() >= set(references), "a head is not in its certification")
    return [certified[reference] for reference in references]
