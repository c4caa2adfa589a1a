"""Who may connect to a client socket whose directory is read-only."""

import os
import socket
import tempfile
from pathlib import Path

import pytest

DAEMON_ID, OTHER_ID = 60001, 60002

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")


def is_accepted(directory, group):
    status = directory.stat()
    name = f"\0mpdgram/{status.st_dev}/{status.st_ino}/client.sock".ljust(108, "\0")
    with socket.socket(socket.AF_UNIX) as client:
        os.setegid(group)
        os.seteuid(OTHER_ID)
        try:
            client.connect(name)
        finally:
            os.seteuid(0)
            os.setegid(0)
        return client.recv(1) != b""


def test_permissions_of_a_read_only_directory_apply(fleet):
    root = Path(fleet.enter_context(tempfile.TemporaryDirectory()))
    directory, key_path = root / "sockets", root / "robot.key"
    directory.mkdir(0o550)
    key = fleet.create_key("gateway")
    key_path.write_bytes(fleet.create_key("r1").path.read_bytes())
    key_path.chmod(0o600)
    for path in root, directory, key_path:
        os.chown(path, DAEMON_ID, DAEMON_ID)
    fleet.start_process(
        "robot", "setpriv", f"--reuid={DAEMON_ID}", f"--regid={DAEMON_ID}", "--clear-groups",
        fleet.binary, "robot", f"--gateway={key.public_key}@{fleet.allocate_address()}",
        "--path=name=a", "--key", key_path, "--state-dir", root / "state",
        "--client-socket", directory / "client.sock",
    ).wait_for_log("started with public key")

    for root_mode, mode, directory_group, expected_groups in [
        (0o755, 0o550, DAEMON_ID, [DAEMON_ID]),
        (0o755, 0o500, DAEMON_ID, []),
        (0o700, 0o555, DAEMON_ID, []),
        (0o755, 0o2555, OTHER_ID, [OTHER_ID]),
    ]:
        os.chown(directory, DAEMON_ID, directory_group)
        root.chmod(root_mode)
        directory.chmod(mode)
        accepted = [group for group in (DAEMON_ID, OTHER_ID) if is_accepted(directory, group)]
        assert accepted == expected_groups, oct(mode)
