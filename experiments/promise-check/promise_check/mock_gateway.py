"""A gateway that lies (R9): a TLS proxy with the certificate of the real gateway behind it.

`python -m promise_check.mock_gateway NODE_DIRECTORY RUN_DIRECTORY SEED` forwards CLIENT_PORT to
BACKEND_PORT of its host. It alters frames while the file `RUN_DIRECTORY/lie` exists.
"""

import asyncio
import base64
import contextlib
import random
import ssl
import sys
from collections import defaultdict
from pathlib import Path

from .history import Recorder

CLIENT_PORT, BACKEND_PORT = 7400, 7500
ALPN_PROTOCOL = "freshledger/4"
# A frame begins with its u32 length and its u64 request id.
HEADER_SIZE = 12


async def read_frame(reader: asyncio.StreamReader) -> bytes:
    length = await reader.readexactly(4)
    return length + await reader.readexactly(int.from_bytes(length, "little"))


def alter_byte(frame: bytes, generator: random.Random) -> bytes:
    """Change one byte, preferably a small one, since most of those are tags, counts or flags."""
    indexes = [
        generator.randrange(HEADER_SIZE, len(frame)) for _ in range(generator.choice([1, 8]))
    ]
    index = min(indexes, key=frame.__getitem__)
    value = frame[index] ^ generator.choice([1, 1, 2, 3, 4, 0x40, 0x80])
    return frame[:index] + bytes([value]) + frame[index + 1 :]


class MockGateway:
    def __init__(self, directory: Path, name: str, seed: int) -> None:
        self.switch_path, self.random = directory / "lie", random.Random(f"{seed} {name}")
        self.recorder = Recorder(directory, name)
        # The responses of an earlier connection, by the length of its first request.
        self.recordings: dict[int, list[bytes]] = defaultdict(list)
        self.backend_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.backend_context.check_hostname = False
        self.backend_context.verify_mode = ssl.CERT_NONE

    def select_fault(self, connection: "Connection", name: str, probability: float) -> bool:
        is_selected = connection.is_client and self.random.random() < probability
        if is_selected := is_selected and self.switch_path.exists():
            self.recorder.append_record("event", name=f"gateway {name}", count=1)
        return is_selected

    async def serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        protocol = writer.get_extra_info("ssl_object").selected_alpn_protocol()
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            self.backend_context.set_alpn_protocols([protocol or "none"])
            backend_reader, backend_writer = await asyncio.open_connection(
                "127.0.0.1", BACKEND_PORT, ssl=self.backend_context
            )
            connection = Connection(self, writer, backend_writer)
            tasks = [
                asyncio.create_task(connection.forward_requests(reader)),
                asyncio.create_task(connection.forward_responses(backend_reader)),
            ]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            # The gateway keeps the connection, so that delayed requests still arrive.
            asyncio.get_running_loop().call_later(2, backend_writer.close)


class Connection:
    def __init__(
        self, mock: MockGateway, client: asyncio.StreamWriter, backend: asyncio.StreamWriter
    ) -> None:
        self.mock, self.client, self.backend = mock, client, backend
        # The operator's commands come from the router, whose addresses end in 1.
        self.is_client = not (client.get_extra_info("peername") or [".1"])[0].endswith(".1")
        self.responses: list[bytes] = []

    async def forward_requests(self, reader: asyncio.StreamReader) -> None:
        mock = self.mock
        self.backend.write(await read_frame(reader))
        while frame := await read_frame(reader):
            if len(frame) > 64 and not self.responses:
                recording = mock.recordings[len(frame)]
                if recording and mock.select_fault(self, "replays of old responses", 0.25):
                    self.client.writelines(recording)
                    continue
                if not recording or mock.random.random() < 0.1:
                    mock.recordings[len(frame)] = self.responses
            if mock.select_fault(self, "delayed or repeated requests", 0.2):
                asyncio.get_running_loop().call_later(
                    mock.random.uniform(0, 1.5), self.backend.write, frame
                )
                if mock.random.random() < 0.3:
                    continue
            self.backend.write(frame)

    async def forward_responses(self, reader: asyncio.StreamReader) -> None:
        mock = self.mock
        while frame := await read_frame(reader):
            if any(frame[4:HEADER_SIZE]) and len(frame) > 200:
                self.responses.append(frame)
                del self.responses[8:]
            if len(frame) > HEADER_SIZE and mock.select_fault(self, "altered responses", 0.15):
                frame = alter_byte(frame, mock.random)
            self.client.write(frame)


def convert_identity(path: Path) -> Path:
    """Copy a `tls.pem` with its Ed25519 key in PKCS #8 version 1, which OpenSSL 3.0 needs."""
    certificate, marker, rest = path.read_text().partition("-----BEGIN PRIVATE KEY-----\n")
    key = base64.b64decode(rest.partition("-----")[0])
    encoded = base64.b64encode(bytes.fromhex("302e020100") + key[5:48]).decode()
    converted = path.with_name("mock.pem")
    converted.write_text(f"{certificate}{marker}{encoded}\n-----END PRIVATE KEY-----\n")
    return converted


async def serve_clients(node_directory: Path, directory: Path, seed: int) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(convert_identity(node_directory / "tls.pem"))
    context.set_alpn_protocols([ALPN_PROTOCOL])
    mock = MockGateway(directory, node_directory.name, seed)
    server = await asyncio.start_server(mock.serve_connection, "0.0.0.0", CLIENT_PORT, ssl=context)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(serve_clients(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])))
