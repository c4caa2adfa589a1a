"""An operator whose disk fails, and the retention of its logs."""

import os
import shutil
import time

import pytest

from daemons import Fleet
from takeover import Takeover, send_command


@pytest.mark.parametrize("fault", ["unwritable", "stalled"])
def test_takeover_does_not_need_the_directory_of_a_link(fleet, fault):
    takeover = Takeover(fleet, 1)
    link_directory = fleet.directory / "alice.state/gateway-0"
    link_directory.parent.mkdir()
    if fault == "unwritable":
        link_directory.touch()
    else:
        link_directory.mkdir()
        os.mkfifo(link_directory / "epoch.new")
    send_command(takeover.start_operator("alice"), takeover.link, b"drive")


def test_retention_applies_to_the_log_of_a_removed_link(fleet: Fleet) -> None:
    takeover = Takeover(fleet, 1)
    used, unused = (fleet.directory / f"alice.state/gateway-{index}/log" for index in (0, 1))

    def run_takeover() -> None:
        operator = takeover.start_operator("alice", "--timeout-s=30", "--log-retention-days=1")
        send_command(operator, takeover.link, str(time.monotonic()).encode())
        assert operator.stop() == 0

    run_takeover()
    run_takeover()
    shutil.copytree(used, unused)
    oldest_name = min(used.glob("*.mlog")).name
    for directory in (used, unused):
        os.utime(directory / oldest_name, (time.time() - 2 * 86400,) * 2)
    run_takeover()
    assert not (used / oldest_name).exists()
    assert not (unused / oldest_name).exists()
    assert len(list(unused.glob("*.mlog"))) == 1
