"""A robot whose state directory is read-only, or on a file system that amplifies writes."""

import os
import socket
import subprocess
import time
from pathlib import Path

import pytest

from deployment import ALL_MODEMS

NOBODY = 65534


def test_robot_works_after_state_directory_became_read_only(network, deployment):
    deployment.start_on_both_modems()
    robot = deployment.robot
    assert robot.stop() == 0
    network.robot.run_script(f"mount --bind -o ro {robot.state_directory} {robot.state_directory}")
    robot.start()
    deployment.exchange_datagrams()

    binary = robot.command[len(network.robot.prefix)]
    status = network.robot.run_script(f"{binary} status {robot.state_directory} || true")
    assert "Read-only file system" in status

    directory = os.stat(robot.state_directory)
    name = f"\0mpdgram/{directory.st_dev}/{directory.st_ino}/status.sock".ljust(108, "\0")
    replies = {}
    for user in (0, NOBODY):
        with network.robot.enter_network():
            client = socket.socket(socket.AF_UNIX)
        with client:
            os.setegid(user)
            os.seteuid(user)
            try:
                client.connect(name)
            finally:
                os.seteuid(0)
                os.setegid(0)
            replies[user] = client.recv(1)
    assert replies == {0: b"{", NOBODY: b""}


def test_robot_commits_rarely_where_direct_writes_are_buffered(network, deployment, tmp_path):
    image, state_directory = tmp_path / "image", deployment.fleet.directory / "robot.state"
    state_directory.mkdir()
    options = ["-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0"]
    subprocess.run(["mkfs.ext4", *options, image, "600M"], check=True)
    mount_command = ["mount", "-o", "loop,data=journal", image, state_directory]
    if subprocess.run([*network.robot.prefix, *mount_command]).returncode:
        pytest.skip("mounting an image needs a loop device")
    device = network.robot.run_script(f"mountpoint -d {state_directory}").strip()

    def count_written_bytes():
        return 512 * int(Path(f"/sys/dev/block/{device}/stat").read_text().split()[6])

    network.attach_modems()
    deployment.start_daemons(ALL_MODEMS)
    deployment.exchange_datagrams()
    deployment.send_stream(500)
    start_time, initial_size = time.monotonic(), count_written_bytes()
    deployment.send_stream(1200)
    days = (time.monotonic() - start_time) / 86400
    assert 0 < (count_written_bytes() - initial_size) / days < 2e9
