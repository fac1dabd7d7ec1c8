"""Creates the jobs of the Python tests."""

import os
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator

import pytest

from job import REPOSITORY, Job


class TestCollector:
    """A pytest plugin that records, for each test, whether it uses a fixture that others share."""

    def __init__(self) -> None:
        self.has_shared_fixture: dict[str, bool] = {}

    def pytest_collection_modifyitems(self, items: list[pytest.Function]) -> None:
        for item in items:
            self.has_shared_fixture[item.nodeid] = any(
                fixture.scope != "function" and fixture.func.__module__.split(".")[0] != "_pytest"
                for fixtures in item._fixtureinfo.name2fixturedefs.values()
                for fixture in fixtures
            )
        items.clear()


def collect_python_jobs(is_selected: Callable[[str], bool]) -> Iterator[Job]:
    """A module's tests with shared fixtures form one job, so that their cluster starts once."""
    collector = TestCollector()
    exit_code = pytest.main(["--collect-only", "-qq"], plugins=[collector])
    if exit_code != pytest.ExitCode.NO_TESTS_COLLECTED:
        sys.exit(f"pytest's collection failed with exit code {exit_code}")
    test_ids_by_job = defaultdict(list)
    for test_id, has_shared_fixture in collector.has_shared_fixture.items():
        name = test_id.removeprefix("tests/")
        if is_selected(name):
            test_ids_by_job[name.partition("::")[0] if has_shared_fixture else name].append(test_id)
    for name, test_ids in test_ids_by_job.items():
        command = [sys.executable, "-m", "pytest", "--quiet", "-p", "no:cacheprovider", *test_ids]
        yield Job(name, len(test_ids), command, REPOSITORY, dict(os.environ))
