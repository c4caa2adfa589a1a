"""Safety checks of what receivers got. Each yields its violations, and holds at any CPU load."""

import itertools
from collections import Counter
from collections.abc import Hashable, Iterable, Iterator
from dataclasses import replace

from .history import History, Position, get_incoming_stream, has_takeovers, is_observer, is_operator
from .plan import CHANNELS, GATEWAY_NAMES, NODES, ApplicationKind, Role, list_nodes
from .records import Delivery, Gap
from .workload import MAX_UDP_PAYLOAD_SIZE

# The resolution of lifetimes on the wire, and the wall clock's slew over one lifetime.
CLOCK_TOLERANCE_S = 0.0002
MAX_LIFETIME_S = max(channel.lifetime_s for channel in CHANNELS.values())


def find_repetitions(keys: Iterable[Hashable]) -> Iterator[str]:
    return (f"{key} occurs {count} times" for key, count in Counter(keys).items() if count > 1)


def check_no_duplicate(history: History) -> Iterator[str]:
    """A payload reaches one endpoint and one driver, and each observer once."""
    yield from find_repetitions(
        (delivery.payload_id, is_operator(delivery.node) and delivery.node)
        for delivery in history.deliveries)
    yield from find_repetitions(
        delivery.payload_id for delivery in history.deliveries
        if is_operator(delivery.node) and not history.can_be_observed(delivery))


def check_integrity(history: History) -> Iterator[str]:
    for delivery in history.deliveries:
        offer = history.offers_by_payload.get(delivery.payload_id)
        if not offer or (offer.checksum, offer.channel) != (delivery.checksum, delivery.channel):
            yield f"{delivery} differs from {offer}"


def check_large_messages_are_whole(history: History) -> Iterator[str]:
    """A part of `check_integrity`, whose own mutation shows that such messages were delivered."""
    return check_integrity(replace(history, deliveries=[
        delivery for delivery in history.deliveries
        if (offer := history.offers_by_payload.get(delivery.payload_id))
        and offer.size > MAX_UDP_PAYLOAD_SIZE]))


def check_sender_and_recipient(history: History) -> Iterator[str]:
    for delivery in history.deliveries:
        offer = history.offers_by_payload.get(delivery.payload_id)
        # The one peer of a robot's client is the current gateway, which need not be the sender.
        is_robot_client = delivery.node == delivery.robot and NODES[delivery.node].has_client
        is_command = NODES[delivery.node].is_drivable and is_operator(delivery.sender)
        senders = (GATEWAY_NAMES.values() if is_robot_client and not is_command
                   else [delivery.sender])
        if offer and (offer.node not in senders or offer.robot not in ("", delivery.robot)):
            yield f"{offer} arrived as {delivery}"


def check_authorization(history: History) -> Iterator[str]:
    return (str(event) for event in history.events if not NODES[event.robot].is_authorized)


def check_encryption(history: History) -> Iterator[str]:
    return (str(packet) for packet in history.packets if packet.has_plaintext)


def check_no_retransmission(history: History) -> Iterator[str]:
    """No two datagrams have one sequence number, and no two fragments a byte in common."""
    ends = sorted(packet[:3] for packet in history.packets if packet.ends_datagram)
    yield from (f"{end} is repeated" for end, other in itertools.pairwise(ends) if end == other)
    fragments = sorted(((*packet[:2], packet.message_number), packet.offset, packet.end)
                       for packet in history.packets if packet.message_number is not None)
    for first, second in itertools.pairwise(fragments):
        if first[0] == second[0] and second[1] < first[2]:
            yield f"{second} repeats {first}"


def check_order(history: History) -> Iterator[str]:
    """(epoch, sequence) increases across restarts."""
    positions: dict[tuple[str, str], tuple[int, int]] = {}
    for delivery in history.deliveries:
        receiver = (delivery.node, delivery.robot)
        if (delivery.epoch, delivery.sequence) <= positions.get(receiver, (0, 0)):
            yield f"{delivery} follows position {positions[receiver]}"
        positions[receiver] = (delivery.epoch, delivery.sequence)


def check_channel_order(history: History) -> Iterator[str]:
    """Each channel keeps the order of its offers, whatever their priorities."""
    payload_ids: dict[tuple[str, str, str, int], int] = {}
    for delivery in history.deliveries:
        offer = history.offers_by_payload.get(delivery.payload_id)
        sender = offer.node if offer else delivery.sender
        flow = (delivery.node, delivery.robot, sender, delivery.channel)
        if delivery.payload_id < payload_ids.get(flow, 0):
            yield f"{delivery} follows payload {payload_ids[flow]}"
        payload_ids[flow] = delivery.payload_id


def check_planned_move_keeps_order(history: History) -> Iterator[str]:
    """One application behind both gateways would read each channel in the order of its offers."""
    planned_moves = {(event.robot, event.epoch) for event in history.events
                     if event.is_planned_move and event.node == event.robot}
    latest_deliveries: dict[tuple[str, int], Delivery] = {}
    for delivery in sorted((item for item in history.deliveries
                            if NODES[item.node].role == Role.GATEWAY),
                           key=lambda item: item.payload_id):
        previous = latest_deliveries.get((delivery.robot, delivery.channel), delivery)
        latest_deliveries[delivery.robot, delivery.channel] = delivery
        if (previous.node != delivery.node and (previous.robot, previous.epoch) in planned_moves
                and max(delivery.time, delivery.read_time) < get_min_read_time(history, previous)):
            yield f"{delivery} has passed {previous}"


def get_min_read_time(history: History, delivery: Delivery) -> float:
    """A move waits for no read from a plain socket, and for none after the deadline."""
    kind = history.plan.get_application_kind(delivery.node)
    if kind == ApplicationKind.ENDPOINT:
        return delivery.earliest_time
    is_awaited = (kind != ApplicationKind.PLAIN_SOCKET
                  and delivery.read_time < delivery.time + delivery.remaining_lifetime_s)
    return delivery.read_time if is_awaited else delivery.time


def check_batches_are_contiguous(history: History) -> Iterator[str]:
    """No datagram of the same robot and priority comes between two of one batch."""
    received = set()
    latest_ids: dict[tuple[str, str, int], int] = {}
    for delivery in history.deliveries:
        if delivery.batch_flags:
            flow, previous_id = (*delivery[:2], delivery.priority), delivery.payload_id - 1
            # A daemon forms the batches of a UDP application, whose identifiers need not follow.
            if (not delivery.batch_flags[0] and not NODES[delivery.sender].has_udp_channels()
                    and (delivery.node, previous_id) in received
                    and latest_ids.get(flow) != previous_id):
                yield f"payload {latest_ids.get(flow)} came inside the batch of {delivery}"
            received.add((delivery.node, delivery.payload_id))
            latest_ids[flow] = delivery.payload_id


def check_deadline(history: History) -> Iterator[str]:
    for delivery in history.deliveries:
        if result := history.results_by_payload.get(delivery.payload_id):
            age_s = delivery.earliest_time - result.capture_time
            if age_s > CHANNELS[delivery.channel].lifetime_s + CLOCK_TOLERANCE_S:
                yield f"{delivery} was at least {age_s:.4f} s old"


def check_age_bound(history: History) -> Iterator[str]:
    for delivery in history.deliveries:
        if result := history.results_by_payload.get(delivery.payload_id):
            age_s = delivery.earliest_time - result.capture_time
            if age_s > delivery.age_bound_s + CLOCK_TOLERANCE_S:
                yield f"{delivery} was at least {age_s:.4f} s old"


def check_gaps_are_exclusive(history: History) -> Iterator[str]:
    """No sequence number is in two gaps, or both in a gap and delivered."""
    return find_repetitions(
        [(gap.node, get_incoming_stream(gap), gap.sequence) for gap in history.gaps]
        + [(item.node, get_incoming_stream(item), item.sequence) for item in history.deliveries])


def can_have_missed_expiry(history: History, successor: Delivery | Gap | None) -> bool:
    """Return whether the daemon can have exited before `mpdgram exec` reported an earlier drop."""
    if not successor or history.plan.get_application_kind(successor.node) != ApplicationKind.EXEC:
        return False
    exit_time = history.find_exit(successor.node, successor.time).time
    later = [delivery for delivery in history.deliveries
             if delivery.node == successor.node and successor.time <= delivery.time < exit_time]
    return not later or later[-1].time <= later[0].receipt_time


def check_gaps_are_complete(history: History) -> Iterator[str]:
    """A receiver that lived until the reset has accounted for every number up to its last one."""
    positions = history.read_positions | history.gaps_by_position.keys()
    resets = history.get_events("reset")
    for stream, sequence in positions:
        if (stream in resets and not has_takeovers(stream.robot) and sequence > 0
                and (stream, sequence - 1) not in positions):
            record = (history.deliveries_by_position.get((stream, sequence))
                      or history.gaps_by_position.get((stream, sequence)))
            if not can_have_missed_expiry(history, record):
                yield f"{stream}: {sequence - 1} is neither delivered nor in a gap"


def check_client_gaps_are_complete(history: History) -> Iterator[str]:
    """A client reads all channels, so it has a gap for each number between two deliveries."""
    positions = history.read_positions | history.gaps_by_position.keys()
    latest_deliveries: dict[tuple[str, str, int], Delivery] = {}
    for delivery in history.deliveries:
        if NODES[delivery.node].has_client and not has_takeovers(delivery.robot):
            previous = latest_deliveries.get(delivery[:3], delivery)
            latest_deliveries[delivery[:3]] = delivery
            missing = [sequence for sequence in range(previous.sequence, delivery.sequence)
                       if (get_incoming_stream(delivery), sequence) not in positions]
            if missing and not history.has_client_kill(
                    delivery.node, previous.time, delivery.time + MAX_LIFETIME_S):
                yield f"{missing} before {delivery} are neither delivered nor in a gap"


def list_missing_gaps(history: History, end_time: float) -> Iterator[Position]:
    """Yield what the connections that last until `end_time` have not accounted for by then."""
    resets = history.get_events("reset")
    streams = {
        stream for stream, event in history.get_events("connected").items()
        if (resets.get(stream) or history.find_exit(event.node, event.time)).time >= end_time}
    for position in history.transmitted_positions - history.read_positions:
        if position[0] in streams and not has_takeovers(position[0].robot):
            gap = history.gaps_by_position.get(position)
            if not gap or gap.time >= end_time:
                yield position


def check_tail_gaps(history: History) -> Iterator[str]:
    """A connection that outlasts the idle phase has accounted for every transmitted datagram."""
    for position in list_missing_gaps(history, history.shutdown_time):
        yield f"{position} was transmitted, and is neither delivered nor in a gap"


def check_delivered_was_transmitted(history: History) -> Iterator[str]:
    """Also shows that the relays understand the packets, which other checks rely on."""
    streams = set(map(get_incoming_stream, history.connections))
    for position in history.deliveries_by_position.keys() - history.transmitted_positions:
        if position[0] in streams:
            yield f"{position} was delivered, and no relay has seen it"


def find_idle_flows(deliveries: Iterable[Delivery]) -> dict[tuple[str, Role, Role], bool]:
    """Return whether each robot's flow to and from its peers' role lacks a delivery."""
    active_flows = {(delivery.robot, NODES[delivery.sender].role, NODES[delivery.node].role)
                    for delivery in deliveries if not is_observer(delivery.node)}
    flows = []
    for robot in list_nodes(Role.ROBOT):
        peer_role = Role.OPERATOR if robot.is_drivable else Role.GATEWAY
        flows += [(robot.name, Role.ROBOT, peer_role), (robot.name, peer_role, Role.ROBOT)]
    return {flow: flow not in active_flows for flow in flows}


def check_progress(history: History) -> Iterator[str]:
    """A run without deliveries would pass the other checks."""
    for flow, is_idle in find_idle_flows(history.deliveries).items():
        if is_idle:
            yield f"{flow} has no delivery in the whole run"
