"""Gives each host a network namespace. The caller's own private namespace is their router."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

ROUTER_RULES = """table ip faults {
  set dropped { type ipv4_addr . ipv4_addr; }
  set lossy { type ipv4_addr . ipv4_addr; }
  chain forward {
    type filter hook forward priority 0;
    ip saddr . ip daddr @dropped drop
    ip saddr . ip daddr @lossy numgen random mod 100 < 10 drop
  }
}
"""


def wait_until(predicate: Callable[[], object], timeout: float, interval: float = 0.2) -> bool:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def run_script(command: list[str], script: str) -> None:
    subprocess.run(command, input=script, text=True, check=True)


def create_router() -> None:
    run_script(["ip", "-batch", "-"], "link set lo up\n")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    run_script(["nft", "-f", "-"], ROUTER_RULES)


class Host:
    """A network namespace with one restartable process."""

    def __init__(self, number: int, directory: Path, log_path: Path) -> None:
        self.address, self.directory, self.log_path = f"10.88.{number}.2", directory, log_path
        self.runtime_directory = directory.with_suffix(".run")
        self.command: list[str] = []
        self.zone = ""
        self.process: subprocess.Popen[bytes] | None = None
        self.unexpected_exit_codes: list[int] = []
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        namespace = f"/proc/{holder.pid}/ns/net"
        wait_until(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/net"), 30, 0.002)
        self.prefix = ["nsenter", f"--net={namespace}"]
        run_script(
            ["ip", "-batch", "-"],
            f"link add host{number} type veth peer name eth0 netns {holder.pid}\n"
            f"address add 10.88.{number}.1/24 dev host{number}\nlink set host{number} up\n",
        )
        run_script(
            [*self.prefix, "ip", "-batch", "-"],
            f"link set lo up\naddress add {self.address}/24 dev eth0\nlink set eth0 up\n"
            f"route add default via 10.88.{number}.1\n",
        )

    def start_process(self) -> None:
        """Start the process, or resume it if it is paused."""
        if self.process and self.process.poll() is None:
            return self.process.send_signal(signal.SIGCONT)
        self.kill_process()
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.prefix + self.command, stdout=log, stderr=log)

    def pause_process(self) -> None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()
            if self.process.wait() != -signal.SIGKILL:
                self.unexpected_exit_codes.append(self.process.returncode)
        self.process = None

    def clear_runtime_directory(self) -> None:
        """Remove what a reboot removes."""
        shutil.rmtree(self.runtime_directory, ignore_errors=True)

    def save_image(self) -> None:
        self.pause_process()
        shutil.rmtree(self.directory.with_suffix(".image"), ignore_errors=True)
        run_script(["cp", "-a", str(self.directory), str(self.directory.with_suffix(".image"))], "")
        self.start_process()

    def restore_image(self, subdirectory: str) -> None:
        shutil.rmtree(self.directory / subdirectory)
        source = self.directory.with_suffix(".image") / subdirectory
        run_script(["cp", "-a", str(source), str(self.directory / subdirectory)], "")

    def empty_disk(self) -> None:
        shutil.rmtree(self.directory / "data")
        (self.directory / "data").mkdir()


Links = list[tuple[Host, Host]]


def list_links(first: Iterable[Host], second: list[Host]) -> Links:
    """Return the links between two sets of hosts, in both directions."""
    return [link for one in first for other in second for link in ((one, other), (other, one))]


def set_link_faults(dropped: Links | None = None, lossy: Links | None = None) -> None:
    script = ""
    for name, links in (("dropped", dropped), ("lossy", lossy)):
        script += f"flush set ip faults {name}\n"
        if links:
            elements = ", ".join(
                {f"{source.address} . {target.address}" for source, target in links}
            )
            script += f"add element ip faults {name} {{ {elements} }}\n"
    run_script(["nft", "-f", "-"], script)
