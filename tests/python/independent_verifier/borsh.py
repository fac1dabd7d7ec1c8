"""The encoding of docs/reference/formats.md, driven by type annotations.

A dataclass is a structure, and a union's tag is the index of its variant. `Annotated[int, n]` and
`Annotated[bytes, n]` are `n` bytes wide. A class with `read_from` and `encode` has its own format.
"""

import dataclasses
import functools
import unicodedata
from enum import IntEnum
from types import NoneType, UnionType
from typing import Annotated, Any, TypeVar, Union, cast, get_args, get_origin, get_type_hints

from .primitives import VerificationError, require

T = TypeVar("T")
U8 = Annotated[int, 1]
U16 = Annotated[int, 2]
U32 = Annotated[int, 4]
U64 = Annotated[int, 8]
Id = Annotated[str, 256]


@dataclasses.dataclass(frozen=True)
class Omissible:
    """Annotates an optional value that takes no bytes if absent, and otherwise follows `prefix`."""

    prefix: bytes = b""


class Reader:
    """A bounds-checked cursor over bytes."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def read_bytes(self, count: int) -> bytes:
        end = self._offset + count
        require(end <= len(self._data), f"truncated input: {count} bytes at offset {self._offset}")
        value, self._offset = self._data[self._offset : end], end
        return value

    def read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self.read_bytes(byte_count), "little")

    def read_tag(self, variant_count: int) -> int:
        tag = self.read_integer(1)
        require(tag < variant_count, f"unknown tag {tag}, expected less than {variant_count}")
        return tag

    def skip_prefix(self, prefix: bytes) -> bool:
        """Consume `prefix`, unless the remaining input is empty or starts with other bytes."""
        is_present = not self.is_at_end() and self._data.startswith(prefix, self._offset)
        self._offset += len(prefix) if is_present else 0
        return is_present

    def is_at_end(self) -> bool:
        return self._offset == len(self._data)

    def require_end(self) -> None:
        require(self.is_at_end(), f"trailing bytes at offset {self._offset}")


def decode_value(schema: type[T], data: bytes) -> T:
    """Decode all of `data` as one value of type `schema`."""
    reader = Reader(data)
    value = read_value(schema, reader)
    reader.require_end()
    return cast(T, value)


def decode_with_trailer(schema: type[T], trailer_schema: Any, data: bytes) -> tuple[T, Any]:
    """Decode all of `data` as one `schema`, and one `trailer_schema` if any bytes remain."""
    reader = Reader(data)
    value = read_value(schema, reader)
    trailer = None if reader.is_at_end() else read_value(trailer_schema, reader)
    reader.require_end()
    return value, trailer


@functools.cache
def _get_fields(schema: Any) -> dict[str, Any]:
    return get_type_hints(schema, include_extras=True)


def _read_string(reader: Reader) -> str:
    try:
        return reader.read_bytes(reader.read_integer(4)).decode()
    except UnicodeDecodeError as error:
        raise VerificationError("string is not UTF-8") from error


def _read_annotated(base: type, byte_count: int, reader: Reader) -> int | bytes | str:
    if base is int:
        return reader.read_integer(byte_count)
    if base is bytes:
        return reader.read_bytes(byte_count)
    text = _read_string(reader)
    require(1 <= len(text.encode()) <= byte_count, f"id must have 1 to {byte_count} bytes")
    require("Cc" not in map(unicodedata.category, text), "id has a control character")
    return text


def read_value(schema: Any, reader: Reader) -> Any:
    origin, arguments = get_origin(schema), get_args(schema)
    if origin is Annotated and isinstance(arguments[1], Omissible):
        is_present = reader.skip_prefix(arguments[1].prefix)
        return read_value(get_args(arguments[0])[0], reader) if is_present else None
    if origin is Annotated:
        return _read_annotated(arguments[0], arguments[1], reader)
    if origin is list:
        return [read_value(arguments[0], reader) for _ in range(reader.read_integer(4))]
    if NoneType in arguments:
        return read_value(arguments[0], reader) if reader.read_tag(2) else None
    if origin in (Union, UnionType):
        return read_value(arguments[reader.read_tag(len(arguments))], reader)
    if schema is bool:
        return bool(reader.read_tag(2))
    if schema is bytes:
        return reader.read_bytes(reader.read_integer(4))
    if schema is str:
        return _read_string(reader)
    if issubclass(schema, IntEnum):
        return schema(reader.read_tag(len(schema)))
    if hasattr(schema, "read_from"):
        return schema.read_from(reader)
    return schema(*(read_value(field, reader) for field in _get_fields(schema).values()))


def encode_value(value: Any, schema: Any = None) -> bytes:
    """Encode `value` as type `schema`, which defaults to the class of `value`."""
    origin, arguments = get_origin(schema), get_args(schema)
    if origin is Annotated and isinstance(omissible := arguments[1], Omissible):
        present_schema = get_args(arguments[0])[0]
        return b"" if value is None else omissible.prefix + encode_value(value, present_schema)
    if NoneType in arguments:
        return b"\0" if value is None else b"\1" + encode_value(value, arguments[0])
    if origin in (Union, UnionType):
        return bytes([arguments.index(type(value))]) + encode_value(value)
    if origin is list:
        elements = (encode_value(element, arguments[0]) for element in value)
        return encode_value(len(value), U32) + b"".join(elements)
    if isinstance(value, bool | IntEnum):
        return bytes([value])
    if isinstance(value, int):
        return value.to_bytes(arguments[1], "little")
    if isinstance(value, str):
        return encode_value(value.encode())
    if isinstance(value, bytes):
        return value if origin is Annotated else encode_value(len(value), U32) + value
    if hasattr(value, "read_from"):
        return cast(bytes, value.encode())
    assert dataclasses.is_dataclass(value)
    fields = _get_fields(cast(Any, type(value))).items()
    return b"".join(encode_value(getattr(value, name), field) for name, field in fields)
