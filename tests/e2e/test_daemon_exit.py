"""A daemon starts, reloads and exits whatever blocks around it."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from daemons import TIMEOUT_S, wait_until


def make_gateway_command(fleet, key_path):
    return [fleet.binary, "gateway", "--listen", fleet.allocate_address(), "--key", key_path,
            "--robots", fleet.robots_path, "--state-dir", fleet.directory / "state"]


def fill_pipe(descriptor):
    os.set_blocking(descriptor, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")
    os.set_blocking(descriptor, True)


def test_blocked_standard_error_does_not_prevent_exit(fleet):
    read_descriptor, write_descriptor = os.pipe()
    fleet.callback(os.close, read_descriptor)
    fleet.callback(os.close, write_descriptor)
    fill_pipe(write_descriptor)
    command = make_gateway_command(fleet, fleet.create_key("gateway").path)
    gateway = subprocess.Popen(command, stderr=write_descriptor)
    fleet.callback(gateway.kill)
    wait_until((fleet.directory / "state/status.sock").exists, "the gateway has started")
    gateway.terminate()
    assert gateway.wait(TIMEOUT_S) == 0


def test_stalled_capture_does_not_prevent_exit(fleet):
    capture_path = fleet.directory / "capture"
    os.mkfifo(capture_path)
    descriptor = os.open(capture_path, os.O_RDWR)
    fleet.callback(os.close, descriptor)
    fill_pipe(descriptor)
    gateway = fleet.start_gateway("--capture", capture_path)
    gateway.send_signal(signal.SIGTERM)
    gateway.wait_for_log("shutting down")
    assert gateway.stop() == 0


def test_blocked_reload_does_not_prevent_exit(fleet):
    gateway = fleet.start_gateway()
    os.mkfifo(fleet.directory / "fifo")
    os.rename(fleet.directory / "fifo", fleet.robots_path)
    with open(fleet.robots_path, "w"):  # Returns once the gateway is reading.
        gateway.send_signal(signal.SIGINT)
        assert gateway.stop() == 0


def test_blocked_operators_file_delays_no_revocation_of_a_robot(fleet, link):
    os.mkfifo(fleet.directory / "fifo")
    os.rename(fleet.directory / "fifo", fleet.operators_path)
    with open(fleet.operators_path, "w"):  # Returns once the gateway is reading.
        fleet.robots_path.write_text("# nobody\n")
        link.robot.wait_for_log("revoked")
        wait_until(lambda: "does not answer a read" in link.gateway.run_status(), "the error")


def test_hangup_while_settings_are_read_is_a_reload(fleet):
    key_path = fleet.directory / "fifo"
    os.mkfifo(key_path)
    gateway = fleet.start_process("gateway", *make_gateway_command(fleet, key_path))
    with open(key_path, "w") as key_file:
        gateway.send_signal(signal.SIGHUP)
        key_file.write(fleet.create_key("gateway").path.read_text())
    gateway.wait_for_log("reloaded the keys")


def test_first_connection_needs_no_new_thread(fleet):
    key = fleet.authorize_robot("r1")
    gateway = fleet.start_gateway()
    gateway.get_status()
    task_directory = Path(f"/proc/{gateway.popen.pid}/task")
    initial_threads = set(task_directory.iterdir())
    fleet.start_robot(key, [gateway])
    gateway.wait_for_log(": connected")
    assert set(task_directory.iterdir()) <= initial_threads
