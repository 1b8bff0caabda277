"""Strict expected failures, for the open bugs in the README's known issues."""

from contextlib import contextmanager

import pytest


class PromiseViolation(AssertionError):
    pass


@contextmanager
def check_promise():
    """Encloses the assertions that show a bug, which tells their failure from a set-up error."""
    try:
        yield
    except AssertionError as error:
        raise PromiseViolation(str(error)) from error


def mark_known_bug(bug_id):
    """The test fails unless an assertion inside check_promise() fails."""
    return pytest.mark.xfail(strict=True, raises=PromiseViolation, reason=f"known bug {bug_id}")
