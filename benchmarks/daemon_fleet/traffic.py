"""The UDP applications of one host, and the records that they write.

A payload repeats its header. Records are written without a buffer, so they survive SIGKILL.
"""

import heapq
import random
import selectors
import socket
import struct
import time
from pathlib import Path
from typing import NamedTuple

from .plan import Address, Endpoint, Flow

# Channel, robot, index in the flow.
HEADER = struct.Struct("<HHI")
# The time after a batch was sent, its first header, and its datagram count.
SEND_RECORD = struct.Struct("<dHHIH")
# The kernel's receive time (seconds, nanoseconds), the header, and the receiver's role and number.
# A corrupt payload has CORRUPT_HEADER.
DELIVERY_RECORD = struct.Struct("<qqHHIBH")
CORRUPT_HEADER = bytes(HEADER.size)
SO_TIMESTAMPNS = 35
RECEIVE_BUFFER_SIZE = 32 << 20
MAX_READ_COUNT = 256
# As in `mpdgram run`, an application that stalls for longer skips its batches.
MAX_SEND_DELAY_S = 0.1


class Source(NamedTuple):
    flow: Flow
    robot: int
    channel_address: Address


def make_payload(header: bytes, size: int) -> bytes:
    return (header * (size // HEADER.size + 1))[:size]


def send_traffic(sources: list[Source], start_time: float, duration_s: float, seed: int,
                 record_path: Path) -> None:
    generator = random.Random(seed)
    schedule = sorted((start_time + generator.random() * source.flow.get_batch_interval_s(), index)
                      for index, source in enumerate(sources))
    sent_counts = [0] * len(sources)
    with socket.socket(type=socket.SOCK_DGRAM) as sender, open(record_path, "xb", 0) as records:
        while schedule and schedule[0][0] < start_time + duration_s:
            due_time, index = schedule[0]
            flow, robot, address = sources[index]
            heapq.heapreplace(schedule, (due_time + flow.get_batch_interval_s(), index))
            time.sleep(max(0, due_time - time.time()))
            if time.time() > due_time + MAX_SEND_DELAY_S:
                continue
            first_index, count = sent_counts[index], generator.randint(*flow.burst_bounds)
            sent_counts[index] += count
            for datagram_index in range(first_index, first_index + count):
                header = HEADER.pack(flow.channel, robot, datagram_index)
                sender.sendto(make_payload(header, flow.size_bytes), address)
            records.write(SEND_RECORD.pack(time.time(), flow.channel, robot, first_index, count))


def open_receiver(address: Address) -> socket.socket:
    receiver = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_SIZE)
    receiver.bind(address)
    return receiver


def receive_traffic(receivers: dict[Endpoint, socket.socket], flows: list[Flow],
                    record_path: Path) -> None:
    sizes = {flow.channel: flow.size_bytes for flow in flows}
    selector = selectors.DefaultSelector()
    for endpoint, receiver in receivers.items():
        selector.register(receiver, selectors.EVENT_READ, (receiver, struct.pack("<BH", *endpoint)))
    with open(record_path, "ab", 0) as records:
        while True:
            for key, _ in selector.select():
                receiver, packed_endpoint = key.data
                records.write(read_datagrams(receiver, packed_endpoint, sizes))


def read_datagrams(receiver: socket.socket, endpoint: bytes, sizes: dict[int, int]) -> bytes:
    """Return the records of the datagrams that wait in `receiver`."""
    fields: list[bytes] = []
    for _ in range(MAX_READ_COUNT):
        try:
            payload, control_messages, _, _ = receiver.recvmsg(2048, 32)
        except BlockingIOError:
            break
        header = payload[:HEADER.size]
        is_intact = payload and payload == make_payload(header, sizes.get(header[0], 0))
        fields += control_messages[0][2], header if is_intact else CORRUPT_HEADER, endpoint
    return b"".join(fields)
