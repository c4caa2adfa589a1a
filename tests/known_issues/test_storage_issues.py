"""Known issues of the log."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest

from deployment import ALL_MODEMS
from expected_failure import check_promise, known_issue


@known_issue("Flash wear on btrfs")
@pytest.mark.skipif(not shutil.which("mkfs.btrfs"), reason="mkfs.btrfs is missing")
def test_robot_writes_under_one_gigabyte_per_day_on_btrfs(network, deployment, tmp_path):
    image, state_directory = tmp_path / "image", tmp_path / "robot.state"
    state_directory.mkdir()
    subprocess.run(["truncate", "--size=512M", image], check=True)
    subprocess.run(["mkfs.btrfs", "-q", image], check=True)
    mount_command = [*network.robot.prefix, "mount", "-o", "loop", image, state_directory]
    if subprocess.run(mount_command).returncode:
        pytest.skip("mounting the image needs a loop device and btrfs")
    device = network.robot.run_script(f"findmnt -no SOURCE {state_directory}").strip()
    statistics_path = Path("/sys/block", Path(device).name, "stat")
    network.attach_modems()
    deployment.start_daemons(ALL_MODEMS)
    deployment.exchange_datagrams()
    deployment.send_stream(500)
    start_time, initial_count = time.monotonic(), int(statistics_path.read_text().split()[6])
    deployment.send_stream(1200)
    written_size = 512 * (int(statistics_path.read_text().split()[6]) - initial_count)
    assert written_size > 0
    size_per_day = written_size * 86400 / (time.monotonic() - start_time)
    check_promise(size_per_day < 1e9, f"{size_per_day / 1e9:.1f} GB per day")
