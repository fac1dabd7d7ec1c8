"""Prints the results of jobs."""

from pathlib import Path

from job import JobResult

SLOWEST_JOB_COUNT = 25


def print_result(result: JobResult) -> None:
    verdict = "ok" if result.is_success else "FAILED"
    print(f"test {result.job.name} ... {verdict} ({result.wall_seconds:.1f} s)")
    if not result.is_success:
        print(result.output)


def print_summary(results: list[JobResult], times_path: Path) -> None:
    """Print the slowest jobs, the failed ones and the totals. Write all times to `times_path`."""
    rows = [f"{'start s':>8} {'wall s':>8} {'CPU s':>8}  job"] + [
        f"{it.start_seconds:8.1f} {it.wall_seconds:8.1f} {it.cpu_seconds:8.1f}  {it.job.name}"
        for it in sorted(results, key=lambda result: -result.wall_seconds)
    ]
    times_path.write_text("\n".join(rows) + "\n")
    print(f"\nThe slowest jobs ({times_path} has all):", *rows[: SLOWEST_JOB_COUNT + 1], sep="\n")
    wall_seconds = sum(result.wall_seconds for result in results)
    cpu_seconds = sum(result.cpu_seconds for result in results)
    print(f"{'':8} {wall_seconds:8.0f} {cpu_seconds:8.0f}  total of {len(results)} jobs\n")
    failed_names = [result.job.name for result in results if not result.is_success]
    for name in failed_names:
        print(f"FAILED {name}")
    passed_count = sum(result.job.test_count for result in results if result.is_success)
    verdict = "FAILED" if failed_names else "ok"
    print(f"test result: {verdict}. {passed_count} passed; {len(failed_names)} failed")
