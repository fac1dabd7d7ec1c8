"""The unit of scheduling, and its result."""

from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Job:
    """One process, which runs one test or several that share a fixture."""

    name: str
    test_count: int
    command: list[str]
    working_directory: Path
    environment: dict[str, str]
    is_low_priority: bool = False


@dataclass(frozen=True)
class JobResult:
    job: Job
    is_success: bool
    output: str
    start_seconds: float
    wall_seconds: float
    cpu_seconds: float
