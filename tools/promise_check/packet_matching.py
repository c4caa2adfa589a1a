"""Finds the packet that carried a delivery of a drivable robot.

Such a robot's applications can see other sequence numbers than its connection has, and an
operator's always do. Packets are encrypted, but their channel, lifetime, size and time are
readable. The true packet is always among a delivery's candidates, so a single one is exact.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import pairwise

from .plan import CHANNELS, NODES, Role
from .records import DataPacket, Delivery, Offer

CONTROL_CHANNEL = 255
# These leave room for the fields of a later release. A loose bound only adds candidates.
MAX_STREAM_HEADER_SIZE = 32
MAX_COMMAND_HEADER_SIZE = 64

Candidates = dict[int, list[DataPacket]]  # By payload identifier.


def can_precede(packet: DataPacket, other: DataPacket) -> bool:
    return packet.connection_id != other.connection_id or packet.sequence < other.sequence


def list_candidates(packets: list[DataPacket], offer: Offer,
                    delivery: Delivery) -> list[DataPacket]:
    """`packets` are those of the delivery's robot and direction, by time."""
    channel, max_header_size = {
        Role.GATEWAY: (offer.channel, 0),
        Role.ROBOT: (offer.channel, MAX_STREAM_HEADER_SIZE),
        Role.OPERATOR: (CONTROL_CHANNEL, MAX_COMMAND_HEADER_SIZE)}[NODES[offer.node].role]
    start = bisect.bisect_left(packets, offer.time, key=lambda packet: packet.time)
    end = bisect.bisect(packets, delivery.time, key=lambda packet: packet.time)
    return [packet for packet in packets[start:end] if packet.channel == channel
            and packet.lifetime_s == CHANNELS[offer.channel].lifetime_s
            and 0 <= packet.end - offer.size <= max_header_size]


def narrow_candidates(candidates: Candidates, flows: Iterable[list[int]]) -> None:
    """A packet has one payload, and the payloads of a flow are numbered in their order."""
    for payload_ids in flows:
        for first, second in pairwise(payload_ids):
            if len(candidates[second]) > 1:
                candidates[second] = [packet for packet in candidates[second] if any(
                    can_precede(other, packet) for other in candidates[first])]
        for second, first in pairwise(reversed(payload_ids)):
            if len(candidates[first]) > 1:
                candidates[first] = [packet for packet in candidates[first] if any(
                    can_precede(packet, other) for other in candidates[second])]
    matched = {packets[0] for packets in candidates.values() if len(packets) == 1}
    for payload_id, packets in candidates.items():
        if len(packets) > 1:
            candidates[payload_id] = [packet for packet in packets if packet not in matched]


def match_packets(packets: Iterable[DataPacket], offers: Mapping[int, Offer],
                  deliveries: Iterable[Delivery]) -> Candidates:
    """Return the packets of a drivable robot's own leg that can have ended each delivery."""
    packets_by_direction = defaultdict(list)
    for packet in packets:
        if packet.ends_datagram and NODES[packet.node].is_drivable:
            packets_by_direction[packet.node, packet.is_uplink].append(packet)
    for packet_list in packets_by_direction.values():
        packet_list.sort(key=lambda packet: packet.time)
    candidates: Candidates = {}
    flows = defaultdict(list)
    for delivery in deliveries:
        offer = offers.get(delivery.payload_id)
        if (offer and NODES[delivery.robot].is_drivable and offer.payload_id not in candidates
                and delivery.robot in (offer.node, delivery.node)):
            candidates[offer.payload_id] = list_candidates(
                packets_by_direction[delivery.robot, offer.node == delivery.robot], offer, delivery)
            flows[offer.node, delivery.robot, offer.channel].append(offer.payload_id)
    narrow_candidates(candidates, map(sorted, flows.values()))
    return candidates
