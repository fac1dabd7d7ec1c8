"""Creates one job for each test that `cargo test` runs."""

import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from job import REPOSITORY, Job


def collect_rust_jobs(cargo_arguments: list[str], include_ignored: bool) -> Iterator[Job]:
    """Run `cargo test`, which builds, runs the doctests, and reports each other test program."""
    with tempfile.NamedTemporaryFile("r") as records:
        runner = [sys.executable, str(Path(__file__).with_name("record_program.py")), records.name]
        setting = f"target.'cfg(all())'.runner={json.dumps(runner)}"
        command = ["cargo", "test", "--quiet", "--config", setting, *cargo_arguments]
        subprocess.run(command, cwd=REPOSITORY, check=True)
        programs = [json.loads(line) for line in records]
    for program in programs:
        path, directory = program["command"][0], Path(program["directory"])
        program_name = Path(path).name.rpartition("-")[0]
        test_names = list_tests(program["command"])
        if not include_ignored:
            test_names -= list_tests([path, "--ignored"])
        for test_name in sorted(test_names):
            name = f"{directory.name}/{program_name}::{test_name}"
            command = [path, "--include-ignored", "--exact", test_name]
            yield Job(name, 1, command, directory, program["environment"])


def list_tests(command: list[str]) -> set[str]:
    lines = subprocess.check_output([*command, "--list"], text=True).splitlines()
    return {line.removesuffix(": test") for line in lines if line.endswith(": test")}
