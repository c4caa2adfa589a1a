"""Host 0 answers polls with its wall clock and the start of the traffic."""

import contextlib
import socket
import struct
import time
from typing import NamedTuple

from .plan import Address

# The request's time, the time of host 0, and the start of the traffic on that clock.
MESSAGE = struct.Struct("<3d")
POLL_COUNT = 20
POLL_TIMEOUT_S = 0.2


class ClockSample(NamedTuple):
    error_s: float
    local_time: float
    start_time: float  # Of the traffic, on the local clock.


def answer_polls(server: socket.socket, start_time: float) -> None:
    while True:
        request, source = server.recvfrom(MESSAGE.size)
        if len(request) == MESSAGE.size:
            server.sendto(MESSAGE.pack(MESSAGE.unpack(request)[0], time.time(), start_time), source)


def measure_clock(server_address: Address, timeout_s: float) -> ClockSample:
    """Return the sample with the shortest round trip of POLL_COUNT."""
    samples: list[ClockSample] = []
    deadline = time.monotonic() + timeout_s
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(POLL_TIMEOUT_S)
        while len(samples) < POLL_COUNT:
            if time.monotonic() > deadline:
                raise TimeoutError(f"host 0 at {server_address} did not reply in {timeout_s} s")
            client.sendto(MESSAGE.pack(time.time(), 0, 0), server_address)
            with contextlib.suppress(TimeoutError):
                request_time, server_time, start_time = MESSAGE.unpack(client.recv(MESSAGE.size))
                error_s = (time.time() - request_time) / 2
                local_time = request_time + error_s
                samples.append(
                    ClockSample(error_s, local_time, local_time + start_time - server_time))
    return min(samples)
