"""Marks the tests of the bugs in docs/known-issues.md.

Such a test asserts the right result with `expect_result`. It fails the run if that result holds,
so that the mark is removed with the bug, and also if any other step fails.
"""

import pytest


class KnownIssueError(Exception):
    """The result is wrong in the way that docs/known-issues.md describes."""


known_issue = pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a known issue")


def expect_result(actual: object, *, right: object, known: object) -> None:
    """Require that `actual` is `right`, and tell the `known` wrong result from any other."""
    if actual == known:
        raise KnownIssueError(f"the result is {actual!r}; expected {right!r}")
    assert actual == right, f"the result is {actual!r}; expected {right!r} or {known!r}"
