"""Fixtures for tests that run the mpdgram binary."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from daemons import Fleet
from deployment import Deployment
from namespaces import Network, find_missing_support
from real_time import RealTimeChecks


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--real-time", action="store_true",
                     help="run only the tests with the real_time fixture, and check their limits")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    if config.getoption("--real-time"):
        items[:] = [item for item in items if "real_time" in item.fixturenames]


@pytest.fixture
def real_time(request: pytest.FixtureRequest) -> Iterator[RealTimeChecks]:
    with contextlib.closing(RealTimeChecks(request.config.getoption("--real-time"))) as instance:
        yield instance


@pytest.fixture(scope="session")
def repository_root():
    return Path(__file__).resolve().parents[1]


@pytest.fixture(scope="session")
def mpdgram_binary(repository_root):
    """The absolute path of $MPDGRAM_BINARY, which defaults to build/mpdgram."""
    path = Path(os.environ.get("MPDGRAM_BINARY", repository_root / "build" / "mpdgram")).resolve()
    assert path.is_file(), f"{path} does not exist; run scripts/build.sh or set MPDGRAM_BINARY"
    return path


@pytest.fixture
def fleet(mpdgram_binary, tmp_path):
    """A Fleet whose processes end with the test."""
    with contextlib.closing(Fleet(mpdgram_binary, tmp_path)) as instance:
        yield instance


@pytest.fixture
def link(fleet):
    """One robot and one gateway, with a UDP application at each end."""
    return fleet.start_link()


@pytest.fixture
def network():
    """A Network. Skips the test without the privileges for one."""
    if reason := find_missing_support():
        pytest.skip(f"network namespaces with veth and NAT are unavailable: {reason}")
    with contextlib.closing(Network()) as instance:
        yield instance


@pytest.fixture
def deployment(network, fleet):
    return Deployment(fleet, network)
