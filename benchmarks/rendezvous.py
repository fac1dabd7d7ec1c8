"""Barriers for the hosts of a benchmark, and the exchange of their files.

The first load machine serves both without authentication, including the keys of spares and
gateways. Use it only on a private network.
"""

import socketserver
import sys
import threading
import time
import xmlrpc.client
import xmlrpc.server
import zlib
from collections import defaultdict
from pathlib import Path

PORT = 7399
CONNECT_TIMEOUT_SECONDS = 120


class ThreadingServer(socketserver.ThreadingMixIn, xmlrpc.server.SimpleXMLRPCServer):
    daemon_threads = True
    request_queue_size = 1024


class RendezvousServer:
    def __init__(self, address: str, hosts: list[str], parts_directory: Path) -> None:
        self.hosts, self.parts_directory = set(hosts), parts_directory
        self.arrivals: dict[str, set[str]] = defaultdict(set)
        self.release_times: dict[str, float] = {}
        self.condition = threading.Condition()
        server = ThreadingServer((address, PORT), logRequests=False, use_builtin_types=True)
        server.register_instance(self)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def wait_for_hosts(self, barrier: str, host: str, timeout_seconds: float) -> float:
        """Returns the time of the release. No later barrier waits for a host that misses one."""
        with self.condition:
            self.arrivals[barrier].add(host)
            self.condition.wait_for(lambda: self.hosts <= self.arrivals[barrier], timeout_seconds)
            if missing_hosts := self.hosts - self.arrivals[barrier]:
                print(f"{barrier}: continuing without {sorted(missing_hosts)}", file=sys.stderr)
                self.hosts -= missing_hosts
            self.condition.notify_all()
            return self.release_times.setdefault(barrier, time.time())

    def save_part(self, name: str, compressed_contents: bytes) -> bool:
        (self.parts_directory / Path(name).name).write_bytes(zlib.decompress(compressed_contents))
        return True

    def load_part(self, name: str) -> bytes:
        return (self.parts_directory / Path(name).name).read_bytes()


class RendezvousClient:
    def __init__(self, server_host: str, own_host: str) -> None:
        self.proxy = xmlrpc.client.ServerProxy(
            f"http://{server_host}:{PORT}", use_builtin_types=True
        )
        self.own_host = own_host

    def wait_for_hosts(self, barrier: str, timeout_seconds: float = 180) -> float:
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while True:
            try:
                release_time = self.proxy.wait_for_hosts(barrier, self.own_host, timeout_seconds)
            except ConnectionError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)
            else:
                assert isinstance(release_time, float)
                return release_time

    def upload_part(self, path: Path) -> None:
        self.proxy.save_part(path.name, zlib.compress(path.read_bytes()))

    def download_part(self, name: str) -> bytes:
        contents = self.proxy.load_part(name)
        assert isinstance(contents, bytes)
        return contents
