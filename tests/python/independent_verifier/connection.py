"""One synchronous connection to a node: "Client messages" in docs/reference/wire-protocol.md."""

import socket
import ssl
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509

from .borsh import U16, U32, decode_value, decode_with_trailer, encode_value
from .compact import COMPACT_TAG, RELATIVE_TAG, STATE_PROOFS_TAG, CompactDecoder
from .json_file import parse_hex
from .messages import (
    CertifiedRequest,
    Greeting,
    Request,
    RequestFrame,
    Response,
    ResponseFrame,
    Schedule,
)
from .primitives import require, verify_signature
from .records import Member

WIRE_VERSION = 4
GREETING_PROTOCOL = "freshledger/4"
FRAME_BYTES_MAX = 64 << 20
TIMEOUT_SECONDS = 60


def read_hex_file(path: Path, kind: str) -> bytes:
    """Return the encoded structure in the credential or manifest file at `path`."""
    text, prefix = path.read_text(), f"freshledger-{kind} v1 "
    require(text.startswith(prefix), f"{path} does not start with {prefix!r}")
    return parse_hex(text.removeprefix(prefix))


def _verify_node_certificate(der: bytes, root_key: bytes, node: int) -> None:
    certificate = x509.load_der_x509_certificate(der)
    verify_signature(root_key, certificate.signature, certificate.tbs_certificate_bytes)
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    require(start <= datetime.now(UTC) <= end, f"the certificate is valid from {start} to {end}")
    extension = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
    names = extension.value.get_values_for_type(x509.DNSName)
    require(f"node-{node}.freshledger.internal" in names, f"the certificate is for {names}")


class Connection:
    """Sends one request at a time, and returns unverified responses."""

    def __init__(
        self,
        member: Member,
        root_key: bytes,
        credential: bytes,
        wire_version: int = WIRE_VERSION,
        shard_count: int = 64,
    ) -> None:
        # The ssl module cannot take a bare public key as a trust anchor. The handshake still proves
        # possession of the certificate's key, and the certificate is verified before `credential`
        # is sent.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        context.set_alpn_protocols([GREETING_PROTOCOL])
        host, port = member.address.rsplit(":", 1)
        self._socket = context.wrap_socket(
            socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
        )
        self._stream = self._socket.makefile("rb")
        self._request_id = 0
        self._decoder = CompactDecoder(shard_count)
        self._request: Request | None = None
        self.last_credit: int | None = None
        self.greeting: Greeting | None = None
        try:
            _verify_node_certificate(self._socket.getpeercert(True) or b"", root_key, member.id)
            if self._socket.selected_alpn_protocol() == GREETING_PROTOCOL:
                self.greeting = decode_value(Greeting, self._receive_frame())
            self._send_frame(encode_value(wire_version, U16) + credential)
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self._stream.close()
        self._socket.close()

    def send_request(self, request: Request, schedule: Schedule | None = None) -> None:
        self._request_id += 1
        self._request = request
        trailer = encode_value(schedule) if schedule else b""
        self._send_frame(encode_value(RequestFrame(self._request_id, request)) + trailer)

    def receive_response(self) -> Response:
        data = self._receive_frame()
        if isinstance(self._request, CertifiedRequest) and set(data[8:9]) & {
            COMPACT_TAG,
            RELATIVE_TAG,
        }:
            frame, self.last_credit = self._decoder.decode_frame(data, self._request)
        elif STATE_PROOFS_TAG in data[8:9]:
            frame, self.last_credit = self._decoder.decode_state_proofs(data)
        else:
            frame, self.last_credit = decode_with_trailer(ResponseFrame, U32, data)
        require(frame.id in (0, self._request_id), f"unexpected response id {frame.id}")
        return frame.response

    def _receive_frame(self) -> bytes:
        length = int.from_bytes(self._stream.read(4), "little")
        require(length <= FRAME_BYTES_MAX, f"frame has {length} bytes, limit {FRAME_BYTES_MAX}")
        return self._stream.read(length)

    def _send_frame(self, message: bytes) -> None:
        self._socket.sendall(encode_value(message))
