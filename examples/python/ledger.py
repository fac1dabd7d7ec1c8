"""A client of `freshledger agent` that needs only the standard library."""

import contextlib
import http.client
import json
import socket
import time
from typing import Any

LISTING_RESTART_COUNT_MAX = 2


class LedgerError(Exception):
    """There is no verified answer. Never treat this as permission."""


class RejectedError(LedgerError):
    """The ledger proved that the write had no effect."""


class DocumentDeletedError(RejectedError):
    """The write's document is deleted."""


class InvalidInputError(LedgerError):
    """The agent refused the request, which had no effect."""


# A status cannot tell these from `partial_failure` and `inherited_access`, which have an effect.
ERROR_TYPES: dict[str, type[LedgerError]] = {
    "bad_input": InvalidInputError,
    "rejected": RejectedError,
    "document_deleted": DocumentDeletedError,
}


class Ledger:
    def __init__(self, socket_path: str, timeout_seconds: float = 60) -> None:
        self._socket_path = socket_path
        self._timeout_seconds = timeout_seconds

    def post(self, path: str, **fields: object) -> Any:
        """Send `fields` to the endpoint `path`, and return its verified answer."""
        return json.loads(self._send_request(path, fields))

    def write(self, path: str, **fields: object) -> Any:
        """Like `post`, for a write. The agent does not send it after this call times out."""
        deadline_ms = int((time.time() + self._timeout_seconds) * 1000)
        return self.post(path, **fields, deadline_ms=deadline_ms)

    def list_items(self, path: str, items_field: str, **fields: object) -> list[Any]:
        """Return the items in `items_field` of every page of the listing `path`."""
        # Writes between two pages can outdate a token, and the listing then begins again.
        for _ in range(LISTING_RESTART_COUNT_MAX):
            with contextlib.suppress(InvalidInputError):
                return self._read_pages(path, items_field, fields)
        return self._read_pages(path, items_field, fields)

    def _read_pages(self, path: str, items_field: str, fields: dict[str, object]) -> list[Any]:
        page = self.post(path, **fields)
        items: list[Any] = page[items_field]
        while "next_page_token" in page:
            page = self.post(path, **fields, page_token=page["next_page_token"])
            items += page[items_field]
        return items

    def _send_request(self, path: str, fields: dict[str, object]) -> bytes:
        try:
            with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
                connection.sock = socket.socket(socket.AF_UNIX)
                connection.sock.settimeout(self._timeout_seconds)
                connection.sock.connect(self._socket_path)
                headers = {"Content-Type": "application/json"}
                connection.request("POST", path, json.dumps(fields), headers)
                response = connection.getresponse()
                body = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise LedgerError(f"no response from {self._socket_path}: {error}") from error
        if response.status != 200:
            is_json = response.headers.get_content_type() == "application/json"
            reply = json.loads(body) if is_json else {}
            error_type = ERROR_TYPES.get(reply.get("error", ""), LedgerError)
            if error_type is RejectedError:
                error_type = ERROR_TYPES.get(reply.get("rejection", ""), error_type)
            raise error_type(f"{path} returned status {response.status}: {body.decode()}")
        return body
