"""Checks of the sequence numbers at a drivable robot, which may exceed those of its connection."""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .delivery_checks import can_have_missed_expiry
from .history import History, Position, get_incoming_stream, is_operator
from .log_reader import DELIVERED, FORWARDED, GAP
from .packet_matching import CONTROL_CHANNEL, MAX_COMMAND_HEADER_SIZE
from .plan import NODES
from .records import ConnectionEvent, DataPacket, Delivery, Discard, Gap
from .timing_checks import Measurement, measure_ratio

MIN_CONTROL_LIFETIME_S = 0.5
MAX_AMBIGUOUS_RATIO = 0.01
# A status reports the excess, and padding removes it. The relays' round trips are at most 30 ms.
MAX_RENUMBERING_DURATION_S = 0.2


def list_downlink_deliveries(history: History) -> list[Delivery]:
    """Return each drivable robot's deliveries in their order."""
    return sorted((delivery for delivery in history.deliveries if NODES[delivery.node].is_drivable),
                  key=lambda delivery: delivery.node)


def list_renumbered_deliveries(history: History) -> list[tuple[Position, Delivery]]:
    return [(position, delivery) for position, delivery in history.deliveries_by_position.items()
            if position != (get_incoming_stream(delivery), delivery.sequence)]


def is_payload(packet: DataPacket) -> bool:
    """Return whether `packet` ends an application's datagram, and no lease message or padding."""
    return packet.ends_datagram and (packet.channel != CONTROL_CHANNEL or (
        packet.lifetime_s < MIN_CONTROL_LIFETIME_S and packet.end > MAX_COMMAND_HEADER_SIZE))


def check_matched_was_transmitted(history: History) -> Iterator[str]:
    """Also shows that the headers have the sizes that the matching assumes."""
    for payload_id, packets in history.candidate_packets.items():
        if not packets:
            yield f"{history.offers_by_payload[payload_id]} was delivered, and no relay has seen it"


def check_downlink_log_is_accurate(history: History) -> Iterator[str]:
    """Extends `check_log_is_accurate` to ambiguous packets, and to logged reads without one."""
    gaps = history.get_logged_positions(GAP)
    read_positions = set()
    for delivery in list_downlink_deliveries(history):
        positions = history.list_candidate_positions(delivery.payload_id)
        read_positions.update(positions)
        if positions and gaps.issuperset(positions):
            yield f"{delivery} is logged as a gap at {positions}"
    logged = history.get_logged_positions(DELIVERED) | history.get_logged_positions(FORWARDED)
    for packet in history.packets:
        if NODES[packet.node].is_drivable and not packet.is_uplink and is_payload(packet):
            position = history.find_position(packet)
            if position in logged and position not in read_positions:
                yield f"{position} was logged, and not delivered"


def can_have_missed_numbers(history: History, previous: Delivery, delivery: Delivery) -> bool:
    """Return whether the application need not know of all numbers between two deliveries."""
    process_exit = history.find_exit(delivery.node, history.get_offer_time(delivery))
    has_reset = any(event[:3] == delivery[:3] and event.kind == "reset"
                    and event.time < process_exit.time for event in history.events)
    can_have_attached = NODES[delivery.node].has_client and (
        previous.epoch != delivery.epoch
        or history.has_client_kill(delivery.node, previous.time, delivery.time))
    return (can_have_attached or (process_exit.signal == "SIGKILL" and not has_reset)
            or can_have_missed_expiry(history, delivery))


def can_await_old_gateway(history: History, command: Delivery, new_epoch: int) -> bool:
    """Return whether the robot has connected in `new_epoch` while that of `command` was open."""
    kinds = [(event.epoch, event.kind) for event in history.events if event.node == command.node
             and (event.epoch, event.kind) in ((new_epoch, "connected"), (command.epoch, "reset"))]
    return command.epoch < new_epoch and kinds[:1] == [(new_epoch, "connected")]


def check_renumbering_is_minimal(history: History) -> Iterator[str]:
    """An application sees the connection's number, or the first unused one if that is taken.

    Only a command can take a number of another connection: of the old one while a move awaits that
    gateway's applications, and of the new one afterwards.
    """
    known: list[Delivery | Gap | Discard] = [*history.deliveries, *history.gaps, *history.discards]
    used_positions = {record[:4] for record in known if NODES[record.node].is_drivable}
    predecessors = {delivery.payload_id: previous
                    for previous, delivery in pairwise(list_downlink_deliveries(history))}
    for (stream, sequence), delivery in list_renumbered_deliveries(history):
        if delivery.epoch != stream.epoch and not is_operator(delivery.sender):
            yield f"{delivery} names another connection than its packet, which is of {stream}"
        elif ((delivery.epoch, delivery.sequence) < (stream.epoch, sequence)
              and not can_await_old_gateway(history, delivery, stream.epoch)):
            yield f"{delivery} precedes its packet, which has {sequence} in {stream}"
        elif (delivery.sequence > 0 and (*delivery[:3], delivery.sequence - 1) not in used_positions
              and (previous := predecessors.get(delivery.payload_id))
              and not can_have_missed_numbers(history, previous, delivery)):
            yield f"{delivery} skips unused numbers: its packet has {sequence} in {stream}"


def measure_renumbering_duration_s(history: History) -> Measurement:
    """On healthy paths, from a gap, a move or a held command to a renumbered gateway's datagram."""
    cause_times = defaultdict(list)
    causes: list[Gap | ConnectionEvent | Delivery] = [*history.gaps, *history.events]
    by_position = sorted(item for item in history.deliveries_by_position.items()
                         if NODES[item[1].node].is_drivable)
    causes += [first for (_, first), (_, second) in pairwise(by_position)
               if first.node == second.node and first[:4] > second[:4]]
    for cause in sorted(causes, key=lambda cause: cause.time):
        cause_times[cause.node].append(cause.time)
    renumbered_ids = {delivery.payload_id for _, delivery in list_renumbered_deliveries(history)}
    durations = []
    for delivery in list_downlink_deliveries(history):
        if not is_operator(delivery.sender) and delivery.time < history.plan.fault_start_time:
            times = cause_times[delivery.node]
            index = bisect.bisect(times, delivery.time)
            durations.append((delivery.payload_id in renumbered_ids) * (
                delivery.time - (times[index - 1] if index else history.plan.start_time)))
    return Measurement(max(durations, default=0), MAX_RENUMBERING_DURATION_S, len(durations))


def measure_ambiguous_packet_ratio(history: History) -> Measurement:
    """The rules about one position omit a delivery with several candidates."""
    return measure_ratio([len(packets) > 1 for packets in history.candidate_packets.values()],
                         MAX_AMBIGUOUS_RATIO)
