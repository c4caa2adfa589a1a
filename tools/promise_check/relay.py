"""The faulty network between one robot or operator and all gateways."""

import heapq
import itertools
import selectors
import socket
import time
from dataclasses import dataclass, replace

from .plan import (HOST, PATH_COUNT, PATH_DEATH_DURATION_S, PATH_DEATH_OFFSETS_S, Address,
                   FaultKind, Node, Plan, list_gateways)
from .records import DataPacket, Recorder
from .workload import PLAINTEXT_MARKER

# The last datagrams are lost, so only the sender's progress reports can reveal their gap.
TAIL_LOSS_DURATION_S = 0.3
MAX_REPLAY_DELAY_S = 8
MAX_QUEUE_DELAY_S = 0.2
ZONE_LOSS_RATIO = 0.08

DCCP_DATA_TYPE = 2
CONNECTION_ID_BYTES = slice(18, 26)
MULTIPATH_OPTION_BYTE = 26  # A part of a gateway list is a Data packet with another option there.
MULTIPATH_OPTION_TYPE = 46
MP_SEQ_BYTES = slice(29, 35)
LIFETIME_BYTES = slice(45, 47)
LIFETIME_UNITS_PER_SECOND = 20_000
CHANNEL_BYTE = 47
DATAGRAM_FLAGS_BYTE = 51
FRAGMENT_FLAG = 0x08
FRAGMENT_OFFSET_BYTES = slice(52, 55)
MESSAGE_SIZE_BYTES = slice(55, 58)
MESSAGE_NUMBER_BYTES = slice(59, 63)
HEADER_WORD_COUNT_BYTE = 4
TAG_SIZE = 16


@dataclass(frozen=True)
class LinkState:
    delay_s: float
    jitter_s: float = 0
    loss_ratio: float = 0
    duplicate_ratio: float = 0
    corrupt_ratio: float = 0
    replay_ratio: float = 0


LINK_FAULTS: list[dict[str, float]] = [
    {}, {}, {}, {}, {"loss_ratio": 0.03}, {"loss_ratio": 0.3}, {"loss_ratio": 1},
    {"delay_s": 0.001}, {"delay_s": 0.055}, {"delay_s": 0.14}, {"delay_s": 0.4},
    {"jitter_s": 0.03}, {"jitter_s": 0.2}, {"duplicate_ratio": 0.3}, {"corrupt_ratio": 0.2},
    {"replay_ratio": 0.3},
]


def parse_data_packet(packet: bytes, node: str, is_uplink: bool) -> DataPacket:
    is_fragment = packet[DATAGRAM_FLAGS_BYTE] & FRAGMENT_FLAG
    offset = int.from_bytes(packet[FRAGMENT_OFFSET_BYTES], "big") if is_fragment else 0
    size = len(packet) - 4 * packet[HEADER_WORD_COUNT_BYTE] - TAG_SIZE
    message_number = int.from_bytes(packet[MESSAGE_NUMBER_BYTES], "big") if is_fragment else None
    message_size = int.from_bytes(packet[MESSAGE_SIZE_BYTES], "big") if is_fragment else size
    return DataPacket(int.from_bytes(packet[CONNECTION_ID_BYTES], "big"), is_uplink,
                      int.from_bytes(packet[MP_SEQ_BYTES], "big"), offset, offset + size,
                      PLAINTEXT_MARKER in packet, message_number, offset + size == message_size,
                      time.time(), node, packet[CHANNEL_BYTE],
                      int.from_bytes(packet[LIFETIME_BYTES], "big") / LIFETIME_UNITS_PER_SECOND)


def open_socket(address: Address) -> socket.socket:
    udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    udp_socket.bind(address)
    return udp_socket


@dataclass
class Route:
    """One path to one gateway. Its two `gateway_sockets` are alternative NAT mappings."""

    gateway: Node
    path_index: int
    robot_socket: socket.socket
    gateway_sockets: list[socket.socket]
    robot_address: Address | None = None


class Relay:
    def __init__(self, plan: Plan, node: Node, launch_id: int) -> None:
        self._plan = plan
        self._node = node
        self._recorder = Recorder(f"relay-{launch_id:06}")
        self._generator = plan.make_generator("packets", node.name)
        self._link_generator = plan.make_generator("links", node.name)
        self._healthy_links = {(index, is_uplink): LinkState(delay_s=0.015 - 0.005 * index)
                               for index in range(PATH_COUNT) for is_uplink in (True, False)}
        self._faulty_links = dict(self._healthy_links)
        self._downlink_idle_times = [0.0] * PATH_COUNT
        self._next_change_time = plan.fault_start_time
        self._queue: list[tuple[float, int, socket.socket, bytes, Address]] = []
        self._packet_indices = itertools.count()
        self._routes = [
            Route(gateway, index, open_socket(node.get_relay_address(gateway, index)),
                  [open_socket((HOST, node.get_relay_address(gateway, index)[1] + port_offset))
                   for port_offset in (4000, 8000)])
            for gateway in list_gateways(node) for index in range(PATH_COUNT)]

    def run_loop(self) -> None:
        selector = selectors.DefaultSelector()
        sockets = {}
        for route in self._routes:
            for udp_socket in (route.robot_socket, *route.gateway_sockets):
                sockets[selector.register(udp_socket, selectors.EVENT_READ, route).fd] = udp_socket
        while True:
            for key, _ in selector.select(self._queue[0][0] - time.time() if self._queue else None):
                self._receive_packet(key.data, sockets[key.fd])
            now = time.time()
            while self._queue and self._queue[0][0] <= now:
                _, _, udp_socket, packet, destination = heapq.heappop(self._queue)
                udp_socket.sendto(packet, destination)
            while self._next_change_time <= min(now, self._plan.fault_end_time):
                self._change_path()

    def _change_path(self) -> None:
        generator = self._link_generator
        self._next_change_time += generator.uniform(0.1, 1.5)
        path_index = generator.randrange(PATH_COUNT)
        fault = generator.choice(LINK_FAULTS)
        for is_uplink in generator.choice(([True], [False], [True, False])):
            link = (path_index, is_uplink)
            self._faulty_links[link] = replace(self._healthy_links[link], **fault)
        if generator.random() < 0.1:
            for route in self._routes:
                if route.path_index == path_index:
                    route.gateway_sockets.reverse()

    def _is_blackholed(self, route: Route, now: float) -> bool:
        elapsed_s = now - self._plan.start_time
        is_dead = route.path_index == PATH_COUNT - 1 and any(
            0 <= elapsed_s - offset_s < PATH_DEATH_DURATION_S for offset_s in PATH_DEATH_OFFSETS_S)
        return is_dead or any(self._plan.has_fault(node, FaultKind.PARTITION, now)
                              for node in (self._node, route.gateway))

    def _receive_packet(self, route: Route, udp_socket: socket.socket) -> None:
        packet, source = udp_socket.recvfrom(2048)
        now = time.time()
        is_uplink = udp_socket is route.robot_socket
        if is_uplink:
            route.robot_address = source
        if (packet[8] >> 1 & 0xF == DCCP_DATA_TYPE
                and packet[MULTIPATH_OPTION_BYTE] == MULTIPATH_OPTION_TYPE):
            self._recorder.write_record(parse_data_packet(packet, self._node.name, is_uplink))
            if now > self._plan.traffic_end_time - TAIL_LOSS_DURATION_S:
                return
        if self._is_blackholed(route, now) or (
                self._plan.has_fault(route.gateway, FaultKind.PACKET_LOSS, now)
                and self._generator.random() < ZONE_LOSS_RATIO):
            return
        links = self._faulty_links if self._plan.is_fault_phase(now) else self._healthy_links
        link = links[route.path_index, is_uplink]
        if is_uplink:
            self._forward_packet(
                packet, link, route.gateway_sockets, route.gateway.get_listen_address())
        elif route.robot_address:
            queue_delay_s = max(0, self._downlink_idle_times[route.path_index] - now)
            if queue_delay_s > MAX_QUEUE_DELAY_S:
                return
            queue_delay_s += 8 * len(packet) / self._node.downlink_bits_per_second
            self._downlink_idle_times[route.path_index] = now + queue_delay_s
            if queue_delay_s:
                link = replace(link, delay_s=link.delay_s + queue_delay_s)
            self._forward_packet(packet, link, [route.robot_socket], route.robot_address)

    def _forward_packet(self, packet: bytes, link: LinkState, sockets: list[socket.socket],
                        destination: Address) -> None:
        generator = self._generator

        def queue_packet(udp_socket: socket.socket, content: bytes, max_jitter_s: float) -> None:
            due_time = time.time() + link.delay_s + generator.uniform(0, max_jitter_s)
            heapq.heappush(self._queue,
                           (due_time, next(self._packet_indices), udp_socket, content, destination))

        if generator.random() < link.loss_ratio:
            return
        if generator.random() < link.corrupt_ratio:
            damaged = bytearray(packet)
            damaged[generator.randrange(len(packet))] ^= 1 << generator.randrange(8)
            packet = generator.choice((bytes(damaged), packet[:generator.randrange(len(packet))]))
        queue_packet(sockets[0], packet, link.jitter_s)
        if generator.random() < link.duplicate_ratio:
            queue_packet(sockets[0], packet, link.delay_s)
        if generator.random() < link.replay_ratio:
            queue_packet(generator.choice(sockets), packet, MAX_REPLAY_DELAY_S)
