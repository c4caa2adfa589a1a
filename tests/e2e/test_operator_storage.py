"""An operator whose disk fails, and the retention of its logs."""

import os
import shutil
import time

import pytest

from daemons import Fleet
from takeover import Takeover, send_command


@pytest.mark.parametrize("fault", ["unwritable", "stalled"])
def test_takeover_does_not_need_its_log_or_its_stored_epoch(fleet, fault):
    takeover = Takeover(fleet, 1)
    state_directory = fleet.directory / "alice.state"
    state_directory.mkdir()
    if fault == "unwritable":
        (state_directory / "log").touch()
        (state_directory / "epoch.new").mkdir()
    else:
        os.mkfifo(state_directory / "epoch.new")
    send_command(takeover.start_operator("alice"), takeover.link, b"drive")


def test_retention_applies_to_the_link_logs_of_earlier_releases(fleet: Fleet) -> None:
    takeover = Takeover(fleet, 1)
    used, unused = (fleet.directory / "alice.state" / name for name in ("log", "gateway-0/log"))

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
