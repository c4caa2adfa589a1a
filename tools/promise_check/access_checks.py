"""Checks of switches between robots, and of observers."""

from collections.abc import Iterator

from .history import History, is_observer, is_operator
from .plan import (CHANNELS, NODES, PATH_COUNT, PATH_DEATH_DURATION_S, PATH_DEATH_OFFSETS_S,
                   PATH_PHASE_S, Role, list_nodes)
from .timing_checks import Measurement, measure_ratio

MAX_DEAD_PATH_REPORT_DELAY_S = 1.0


def check_command_reaches_requested_robot(history: History) -> Iterator[str]:
    """It was sent after the call that asked for its robot, and before the next one returned."""
    for delivery in history.deliveries:
        if is_operator(delivery.sender) and NODES[delivery.sender].is_long_lived():
            if not any(request.start_time <= history.get_send_end_time(delivery)
                       and history.get_offer_time(delivery) <= request.end_time
                       for request in history.requests[delivery.sender, "acquire", delivery.robot]):
                yield f"{delivery} was not sent during a request for its robot's lease"


def check_observer_never_commands(history: History) -> Iterator[str]:
    """Observers send on every channel, and ask for leases."""
    for delivery in history.deliveries:
        offer = history.offers_by_payload.get(delivery.payload_id)
        if offer and is_observer(offer.node):
            yield f"{offer} arrived as {delivery}"
    yield from (str(event) for event in history.lease_events
                if event.holder and is_observer(event.holder))


def check_observer_reads_requested_robots(history: History) -> Iterator[str]:
    for delivery in history.deliveries:
        if is_observer(delivery.node) and not history.can_be_observed(delivery):
            yield f"{delivery} is outside every observation"


def check_observer_confirms_nothing(history: History) -> Iterator[str]:
    """No sender is told `delivered` or `forwarded` of what only observers have read."""
    observed_ids = {delivery.payload_id for delivery in history.deliveries
                    if history.is_observed(delivery)} - history.deliveries_by_payload.keys()
    for outcome in history.outcomes:
        result = history.find_send_result(outcome)
        if (outcome.outcome in ("delivered", "forwarded") and result
                and result.payload_id in observed_ids):
            yield f"{outcome} rests on an observer's read"


def check_access_progress(history: History) -> Iterator[str]:
    """A run without observations and switches would pass the other checks."""
    receivers = {delivery.node for delivery in history.deliveries}
    senders = {delivery.sender for delivery in history.deliveries
               if delivery.node == delivery.robot}
    for node in list_nodes(Role.OPERATOR):
        if node.is_long_lived() and node.name not in (
                receivers if is_observer(node.name) else senders):
            yield f"{node.name} has {'read' if is_observer(node.name) else 'driven'} no robot"


def measure_command_misses_in_switches(history: History) -> Measurement:
    """On healthy paths, a release or a switch loses no accepted command that a grant permits."""
    misses = []
    for outcome in history.outcomes:
        result = history.find_send_result(outcome)
        if result and NODES[outcome.node].is_long_lived() and outcome.outcome != "refused":
            offset_s = result.capture_time - history.plan.start_time
            lifetime_s = CHANNELS[history.offers_by_payload[result.payload_id].channel].lifetime_s
            if (offset_s < PATH_PHASE_S - 1 and lifetime_s == 0.15
                    and result.capture_time + lifetime_s < history.find_grant_end(
                        outcome.node, "acquire", outcome.robot, result.capture_time)
                    and all(abs(offset_s - death_s) > 0.5 for death_s in PATH_DEATH_OFFSETS_S)):
                misses.append(result.payload_id not in history.deliveries_by_payload)
    return measure_ratio(misses, 0)


def measure_dead_path_report_delay_s(history: History) -> Measurement:
    """From a path's death to the last LinkQuality event that calls it usable."""
    delays = []
    for report in history.link_reports:
        for offset_s in PATH_DEATH_OFFSETS_S:
            delay_s = report.time - history.plan.start_time - offset_s
            if 0 < delay_s < PATH_DEATH_DURATION_S:
                delays.append(delay_s * (f"path-{PATH_COUNT - 1}" in report.usable_paths))
    return Measurement(max(delays, default=0), MAX_DEAD_PATH_REPORT_DELAY_S, len(delays))
