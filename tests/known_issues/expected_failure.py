"""Marks the tests of docs/known-issues.md, and of some documented limits, as expected to fail."""

import pytest


class BrokenPromiseError(Exception):
    """The only failure that `known_issue` expects. A failed `assert` is a fault of the set-up."""


def known_issue(title, is_deterministic=False):
    """Returns the mark of a test for the known issue `title`.

    A deterministic test fails once the issue is fixed. Any other may pass by chance.
    """
    return pytest.mark.xfail(reason=title, raises=BrokenPromiseError, strict=is_deterministic)


def check_promise(is_kept, observation):
    if not is_kept:
        raise BrokenPromiseError(observation)
