"""`reconcile` and `events` on old and partly unreadable inputs."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

FIRST_RELEASE = Path(__file__).parent / "fixtures/release-0.1.0"


def test_events_lists_each_connection_of_format_1(fleet):
    result = fleet.run_command("events", "--json", FIRST_RELEASE / "robot-state")
    assert [event["event"] for event in json.loads(result.stdout)["events"]] == [
        "connected", "reset", "connected"]


@pytest.mark.parametrize("command", ["reconcile", "events"])
def test_unreadable_subdirectory_and_link_cycle_are_skipped(fleet, command):
    directory = shutil.copytree(FIRST_RELEASE, fleet.directory / "logs")
    (directory / "lost+found").mkdir(mode=0)
    (directory / "cycle").symlink_to(directory)
    prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    result = subprocess.run([*prefix, fleet.binary, command, directory],
                            capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert "lost+found: Permission denied" in result.stderr
