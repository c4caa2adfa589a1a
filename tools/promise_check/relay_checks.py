"""Safety checks of what passes between the drivable robots and their operators."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .history import History, Stream, get_outgoing_stream, is_operator
from .plan import CHANNELS, LEASE_DURATION_S, LEASED_ROBOT, NODES
from .receipt_checks import was_forwarded_in_time, was_read_in_time
from .records import ConnectionEvent, Delivery, Gap, Offer, Outcome

ACTIVITY_INTERVAL_S = 0.1
# A stalled host delivers in no interval, so it extends the time that a notice may take.
NOTICE_ACTIVITY_INTERVAL_COUNT = 15


def is_relayed(delivery: Delivery) -> bool:
    return is_operator(delivery.node) or is_operator(delivery.sender)


def group_transmitted_offers(history: History) -> dict[tuple[str, int], list[Offer]]:
    """Return the offers that a delivery or an outcome shows to have left, by node and channel."""
    payload_ids = {delivery.payload_id for delivery in history.deliveries}
    for outcome in history.outcomes:
        result = history.find_send_result(outcome)
        if result and outcome.outcome != "refused" and outcome.sequence:
            payload_ids.add(result.payload_id)
    offers = defaultdict(list)
    for offer in history.offers:
        if offer.payload_id in payload_ids:
            offers[offer.node, offer.channel].append(offer)
    return offers


def list_notice_times(history: History, receiver: str, sender: str) -> list[float]:
    """Return the times of the gaps and the unplanned resets, and of the takeover's restarts."""
    first_events = {event.launch_id: event for event in reversed(history.events)}
    notices: list[Gap | ConnectionEvent] = [*history.gaps, *first_events.values(), *(
        event for event in history.events if event.kind == "reset" and not event.is_planned_move)]
    return sorted([notice.time for notice in notices if notice.node == receiver]
                  + [record.time for record in history.exits if record.node in (receiver, sender)])


def check_relayed_losses_have_gaps(history: History) -> Iterator[str]:
    """Each loss between two deliveries of a channel has a gap or an unplanned reset."""
    flows = defaultdict(list)
    for delivery in filter(is_relayed, history.deliveries):
        flows[delivery.node, delivery.sender, delivery.channel].append(delivery)
    offers_by_flow = group_transmitted_offers(history)
    for (node, sender, channel), deliveries in flows.items():
        times = list_notice_times(history, node, sender)
        offers = offers_by_flow[sender, channel]
        active_times = sorted({delivery.time // ACTIVITY_INTERVAL_S * ACTIVITY_INTERVAL_S
                               for delivery in history.deliveries if delivery.node == node})
        for previous, delivery in pairwise(deliveries):
            index = bisect.bisect(offers, previous.payload_id, key=lambda offer: offer.payload_id)
            end_index = bisect.bisect(active_times, delivery.time) + NOTICE_ACTIVITY_INTERVAL_COUNT
            end_time = max(delivery.time + LEASE_DURATION_S,
                           active_times[end_index] if end_index < len(active_times) else math.inf)
            if (0 < index < len(offers) and offers[index].payload_id < delivery.payload_id
                    and end_time < deliveries[-1].time
                    and not any(offers[index - 1].time <= time <= end_time for time in times)):
                yield f"{offers[index]} was lost before {delivery}, without a gap or a reset"


def check_relayed_batch_flags(history: History) -> Iterator[str]:
    for delivery in filter(is_relayed, history.deliveries):
        result = history.results_by_payload.get(delivery.payload_id)
        if (result and result.batch_flags is not None
                and delivery.batch_flags not in (None, result.batch_flags)):
            yield f"{delivery} has other batch flags than {result}"


def is_resolution_true(history: History, payload_id: int, resolution: str | None) -> bool:
    if resolution == "delivered":
        return was_read_in_time(history, payload_id)
    if resolution == "forwarded":
        return was_forwarded_in_time(history, payload_id)
    return resolution != "not_delivered" or payload_id not in history.deliveries_by_payload


def check_reconciled_commands(history: History) -> Iterator[str]:
    """The row of an unknown command agrees with what the robot's application has read."""
    for outcome in history.outcomes:
        result = history.find_send_result(outcome)
        if result and outcome.outcome in ("unknown", "forwarded") and is_operator(outcome.node):
            resolution = history.command_resolutions.get((outcome.node, outcome.sequence))
            if resolution is None and outcome.sequence and history.has_complete_log(
                    outcome.node, result.capture_time, outcome.time):
                yield f"{outcome} has no row"
            if not is_resolution_true(history, result.payload_id, resolution):
                yield f"{outcome} is falsely resolved as {resolution}"


def check_reconciled_relayed_datagrams(history: History) -> Iterator[str]:
    """The row of an unconfirmed relayed datagram agrees with what the applications have read."""
    for outcome in history.outcomes:
        result = history.find_send_result(outcome)
        if result and outcome.sequence is not None and NODES[outcome.node].is_drivable:
            resolution = history.resolutions.get((get_outgoing_stream(outcome), outcome.sequence))
            if not is_resolution_true(history, result.payload_id, resolution):
                yield f"{outcome} is falsely resolved as {resolution}"
    # A UDP application gets no outcomes, so a packet's size and time identify its payload.
    # It passed the gateway's deadline check after each earlier datagram of its stream was offered.
    offers_by_size = defaultdict(list)
    for offer in history.offers:
        if offer.node == LEASED_ROBOT:
            result = history.results_by_payload[offer.payload_id]
            offers_by_size[offer.size].append(
                (offer, result.capture_time + CHANNELS[offer.channel].lifetime_s))
    epochs = {entry.connection.connection_id: entry.connection.epoch
              for entry in history.log_entries if entry.connection.robot == LEASED_ROBOT}
    offer_times = defaultdict(list)
    for (stream, sequence), delivery in history.deliveries_by_position.items():
        if stream.robot == LEASED_ROBOT and delivery.payload_id in history.offers_by_payload:
            offer_times[stream].append(
                (sequence, history.offers_by_payload[delivery.payload_id].time))
    for packet in history.packets:
        stream = Stream(LEASED_ROBOT, epochs.get(packet.connection_id, 0), packet.is_uplink)
        if packet.ends_datagram and (stream, packet.sequence) in history.relayed_positions:
            resolution = history.resolutions.get((stream, packet.sequence), "indeterminate")
            min_send_time = max((time for sequence, time in offer_times[stream]
                                 if sequence < packet.sequence), default=0.0)
            if resolution != "indeterminate" and not any(
                    offer.time <= packet.time and min_send_time <= deadline
                    and is_resolution_true(history, offer.payload_id, resolution)
                    for offer, deadline in offers_by_size[packet.end]):
                yield f"{stream}: {packet.sequence} is falsely resolved as {resolution}"


def check_operator_event_order(history: History) -> Iterator[str]:
    """An operator's client gets each event between the start and the reset of its connection."""
    records: list[ConnectionEvent | Gap | Outcome] = [
        *history.events, *history.gaps, *history.outcomes]
    open_epochs: dict[str, set[int]] = defaultdict(set)
    latest_epochs: dict[str, int] = {}
    for record in sorted((record for record in records if record.epoch != 0
                          and is_operator(record.node) and NODES[record.node].has_client),
                         key=lambda record: record.time):
        epochs = open_epochs[record.node]
        if isinstance(record, ConnectionEvent) and record.kind == "connected":
            epochs.add(record.epoch)
            latest_epochs[record.node] = record.epoch
        elif record.epoch not in epochs:
            yield f"{record} is outside its connection"
        elif isinstance(record, ConnectionEvent) and record.kind == "reset":
            if record.is_planned_move and record.epoch >= latest_epochs[record.node]:
                yield f"{record} follows no newer connection"
            epochs.remove(record.epoch)
