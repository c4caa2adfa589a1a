"""Fixtures for the Python package. The library is $MPDGRAM_LIBRARY, by default in build/."""

import contextlib
import os
from pathlib import Path

import pytest

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
os.environ.setdefault("MPDGRAM_LIBRARY", str(REPOSITORY_ROOT / "build" / "libmpdgram.so"))

from loopback_pair import LoopbackPair  # noqa: E402 (the import loads the library)


@pytest.fixture
def include_directory():
    return REPOSITORY_ROOT / "include"


@pytest.fixture
def unopened_pair(tmp_path):
    with contextlib.closing(LoopbackPair(tmp_path)) as instance:
        yield instance


@pytest.fixture
def pair(unopened_pair):
    """A gateway and a robot that is connected to it over two paths."""
    unopened_pair.open_gateway()
    unopened_pair.open_robot()
    unopened_pair.wait_until_connected()
    return unopened_pair
