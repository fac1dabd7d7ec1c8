"""Strict parsing of the JSON files of docs/reference/saved-files.md."""

import json
from typing import Any

from .primitives import VerificationError, require


def _build_object(fields: list[tuple[str, Any]]) -> dict[str, Any]:
    require(len(dict(fields)) == len(fields), "a field occurs twice")
    return dict(fields)


def parse_file(text: str, expected_format: str, versions: range, *names: str) -> list[Any]:
    """Check the format and version of the JSON in `text`, and return the version and `names`."""
    actual_format, actual_version, *values = get_fields(
        json.loads(text, object_pairs_hook=_build_object), "format", "format_version", *names
    )
    require(actual_format == expected_format, f"format is {actual_format!r}")
    require(actual_version in versions, f"format_version is {actual_version!r}")
    return [actual_version, *values]


def get_fields(value: dict[str, Any], *names: str) -> list[Any]:
    """Return the fields `names` of `value`, which must have no other."""
    require(value.keys() == set(names), f"fields are {list(value)}, expected {names}")
    return [value[name] for name in names]


def parse_hex(text: str) -> bytes:
    try:
        return bytes.fromhex(text)
    except ValueError as error:
        raise VerificationError(f"invalid hex: {error}") from error
