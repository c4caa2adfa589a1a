"""`reconcile` and `events` on old and partly unreadable inputs."""

import json
import os
import shutil
import struct
import subprocess
import sys
import zlib
from pathlib import Path

import pytest

FIRST_RELEASE = Path(__file__).parent / "fixtures/release-0.1.0"


def test_events_lists_each_connection_of_format_1(fleet):
    result = fleet.run_command("events", "--json", FIRST_RELEASE / "robot-state")
    assert [event["event"] for event in json.loads(result.stdout)["events"]] == [
        "connected", "reset", "connected"]


@pytest.mark.parametrize("command", ["reconcile", "events"])
@pytest.mark.parametrize(("name", "exit_status"), [("lost+found", 0), ("log", 1)])
def test_unreadable_subdirectory_and_link_cycle_are_skipped(fleet, command, name, exit_status):
    directory = shutil.copytree(FIRST_RELEASE, fleet.directory / "logs")
    (directory / name).mkdir(mode=0)
    (directory / "cycle").symlink_to(directory)
    prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    result = subprocess.run([*prefix, fleet.binary, command, directory],
                            capture_output=True, text=True)
    assert result.returncode == exit_status, result.stderr
    assert f"{name}: Permission denied" in result.stderr


def test_reconcile_needs_under_one_kilobyte_per_segment(fleet):
    if b"san.so" in subprocess.check_output(["ldd", fleet.binary]):
        pytest.skip("a sanitizer changes the size of each allocation")
    directory = fleet.directory / "robot/log"
    directory.mkdir(parents=True)

    def measure_peak_size(segment_indexes):
        for index in segment_indexes:
            header = struct.pack(">8sHBHQQQ", b"MPDGLOG\n", 2, 0, 0, index, index, 0)
            header += struct.pack(">I", zlib.crc32(header))
            (directory / f"000-{index:010}-{index:016x}.mlog").write_bytes(header)
        # A child inherits its parent's peak, so the parent must be a small process.
        program = ("import os, resource, sys; os.spawnv(os.P_WAIT, sys.argv[1], sys.argv[1:]); "
                   "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)")
        output = subprocess.check_output(
            [sys.executable, "-c", program, fleet.binary, "reconcile", "robot"],
            cwd=fleet.directory)
        return 1024 * int(output.split()[-1])

    initial_size = measure_peak_size(range(5000))
    assert 0 < measure_peak_size(range(5000, 15000)) - initial_size < 1000 * 10000
