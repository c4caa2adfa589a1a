#!/usr/bin/env python3
"""Measures what UDP_SEGMENT and UDP_GRO save between two hosts.

Start `udp_offload.py receive` on one host, then `udp_offload.py send HOST` on the other. Each
prints its kernel CPU time per packet, without interrupt work on other cores.
"""

import argparse
import json
import resource
import socket
import sys
import time

UDP_SEGMENT = 103
UDP_GRO = 104
PACKET_SIZE = 1268
BURST_SIZE = 8
BURSTS_PER_TICK = 2
TICK_SECONDS = 0.001
IDLE_TIMEOUT_SECONDS = 0.3


def get_kernel_seconds() -> float:
    return resource.getrusage(resource.RUSAGE_SELF).ru_stime


def send_bursts(udp_socket: socket.socket, arguments: argparse.Namespace) -> tuple[int, int]:
    """Returns the numbers of packets and of messages."""
    udp_socket.setsockopt(socket.SOL_UDP, UDP_SEGMENT, PACKET_SIZE if arguments.offload else 0)
    udp_socket.connect((arguments.host, arguments.port))
    packets = [bytes(PACKET_SIZE)] * BURST_SIZE
    messages = ([b"".join(packets)] if arguments.offload else packets) * BURSTS_PER_TICK
    tick_count = round(arguments.duration / TICK_SECONDS)
    for _ in range(tick_count):
        for message in messages:
            udp_socket.send(message)
        time.sleep(TICK_SECONDS)
    return tick_count * BURSTS_PER_TICK * BURST_SIZE, tick_count * len(messages)


def receive_bursts(udp_socket: socket.socket, arguments: argparse.Namespace) -> tuple[int, int]:
    """Reads once per tick until the traffic ends. Returns the numbers of packets and messages."""
    udp_socket.setsockopt(socket.SOL_UDP, UDP_GRO, arguments.offload)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
    udp_socket.bind((arguments.host, arguments.port))
    udp_socket.recv(1, socket.MSG_PEEK)
    buffer = bytearray(1 << 16)
    packet_count = message_count = 0
    receive_time = time.monotonic()
    while time.monotonic() - receive_time < IDLE_TIMEOUT_SECONDS:
        try:
            packet_count += udp_socket.recv_into(buffer, 0, socket.MSG_DONTWAIT) // PACKET_SIZE
            message_count += 1
            receive_time = time.monotonic()
        except BlockingIOError:
            time.sleep(TICK_SECONDS)
    return packet_count, message_count


def main() -> None:
    roles = {"send": send_bursts, "receive": receive_bursts}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=roles)
    parser.add_argument("host", nargs="?", default="0.0.0.0", help="the receiver's address")
    parser.add_argument("--port", type=int, default=9100)
    parser.add_argument("--duration", type=float, default=3, help="seconds to send")
    parser.add_argument("--offload", action="store_true", help="use UDP_SEGMENT or UDP_GRO")
    arguments = parser.parse_args()
    start_seconds = get_kernel_seconds()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        packet_count, message_count = roles[arguments.role](udp_socket, arguments)
    if packet_count == 0:
        sys.exit("no packet was transferred")
    microseconds = 1e6 * (get_kernel_seconds() - start_seconds)
    print(json.dumps({
        "packets": packet_count,
        "packets_per_message": round(packet_count / message_count, 2),
        "kernel_us_per_packet": round(microseconds / packet_count, 2),
    }))


if __name__ == "__main__":
    main()
