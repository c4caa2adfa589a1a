"""Prints the CPU time per datagram through the Python API, with the loop of api_cost.cpp.

Needs bindings/python/src and examples/python in PYTHONPATH.
"""

import tempfile
import time
from pathlib import Path

import mpdgram
from loopback_echo import open_endpoints

BURST_SIZE = 10
MEASURED_SECONDS = 2


def transfer_burst(robot: mpdgram.Robot, gateway: mpdgram.Gateway, payload: bytes) -> int:
    """Send one burst, and return the number of datagrams received."""
    for _ in range(BURST_SIZE):
        try:
            robot.send(payload)
        except mpdgram.RefusedError:
            pass
    received_count = 0
    for endpoint in (robot, gateway):
        endpoint.process()
        while endpoint.receive():
            received_count += 1
        while endpoint.poll_event():
            pass
    return received_count


def print_costs(robot: mpdgram.Robot, gateway: mpdgram.Gateway) -> None:
    for payload in map(bytes, (64, 1200, 30_000, 262_144)):
        start_time = time.process_time()
        received_count = 0
        while time.process_time() - start_time < MEASURED_SECONDS:
            received_count += transfer_burst(robot, gateway, payload)
        print(f"Python, {len(payload)} bytes: {1e6 * MEASURED_SECONDS / received_count:.2f} us")


def main() -> None:
    with tempfile.TemporaryDirectory() as state_directory:
        robot, gateway = open_endpoints(Path(state_directory))
        with robot, gateway:
            print_costs(robot, gateway)


if __name__ == "__main__":
    main()
