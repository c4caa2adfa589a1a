"""Checks that an overloaded machine can fail too. Each returns a measurement and its limit."""

from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from .delivery_checks import find_idle_flows, list_missing_gaps
from .history import History
from .plan import CHANNELS, MESSAGE_CHANNEL, NODES, PATH_DEATH_OFFSETS_S, PATH_PHASE_S, Node, Role
from .receipt_checks import list_unlogged_reads
from .records import Delivery

# Allows for the relays' greatest delay, and for scheduling.
TIMEOUT_MARGIN_S = 1.0
RECOVERY_TIMEOUT_S = 6.0
RECOVERY_WINDOW_S = 6.0
MAX_STALL_DETECTION_DELAY_S = 0.1
# A daemon that starts during a stall has seen no read, and waits 300 ms (docs/guide/channels.md).
STALL_STARTUP_MARGIN_S = 0.2
MAX_BURST_DURATION_S = 0.02
MIN_BURST_MEMORY = 18_000  # Bytes of a socket's buffer.
MAX_DATAGRAM_OVERHEAD = 1280  # The kernel charges at most this and twice a datagram's size.
MIN_BATCH_RATE_FOR_FAST_FEEDBACK = 30


class Measurement(NamedTuple):
    value: float
    limit: float
    sample_count: int

    def is_within_limit(self) -> bool:
        return self.value <= self.limit


def measure_ratio(failures: list[bool], limit: float) -> Measurement:
    return Measurement(sum(failures) / max(len(failures), 1), limit, len(failures))


def has_fast_feedback(node: Node) -> bool:
    return (node.role == Role.ROBOT and node.has_default_policy
            and node.batches_per_second >= MIN_BATCH_RATE_FOR_FAST_FEEDBACK)


def measure_misses(history: History, is_selected: Callable[[float], bool]) -> Measurement:
    """Cover the uplink datagrams with default settings whose offset in the run `is_selected`."""
    delivered_ids = history.deliveries_by_payload.keys()
    misses = []
    for result in history.send_results:
        offer = history.offers_by_payload[result.payload_id]
        if (has_fast_feedback(NODES[offer.node]) and CHANNELS[offer.channel].lifetime_s == 0.15
                and is_selected(result.capture_time - history.plan.start_time)):
            misses.append(result.payload_id not in delivered_ids)
    return measure_ratio(misses, 0.01)


def measure_miss_ratio_with_a_healthy_path(history: History) -> Measurement:
    return measure_misses(history, lambda offset_s: 2 <= offset_s < PATH_PHASE_S - 1)


def measure_miss_ratio_after_path_death(history: History) -> Measurement:
    return measure_misses(history, lambda offset_s: any(
        0 <= offset_s - death_offset_s < 0.5 for death_offset_s in PATH_DEATH_OFFSETS_S))


def measure_late_handover_ratio(history: History) -> Measurement:
    """A receiver can be preempted between its deadline check and the hand-over."""
    return measure_ratio([
        delivery.time - result.capture_time > CHANNELS[delivery.channel].lifetime_s
        for delivery in history.deliveries
        if (result := history.results_by_payload.get(delivery.payload_id))], 0.0001)


def measure_unlogged_read_ratio(history: History) -> Measurement:
    """A deadline rarely passes during a send call, or between a read and its receipt."""
    count = sum(not history.has_pause(delivery.node, delivery.earliest_time, delivery.read_time)
                for delivery in list_unlogged_reads(history))
    return Measurement(count / max(len(history.deliveries), 1), 0.0001, len(history.deliveries))


def get_backlog_duration_s(history: History, backlog: list[Delivery]) -> float:
    """A burst at its start doubles the daemon's timeout, so it then counts half."""
    times = [delivery.time for delivery in backlog if delivery.channel != MESSAGE_CHANNEL]
    burst_memory = sum(
        2 * history.offers_by_payload[delivery.payload_id].size + MAX_DATAGRAM_OVERHEAD
        for delivery in backlog if delivery.time <= backlog[0].time + MAX_BURST_DURATION_S)
    duration_s = max(times, default=0) - min(times, default=0)
    return duration_s / 2 if burst_memory >= MIN_BURST_MEMORY else duration_s


def measure_stall_detection_delay_s(history: History) -> Measurement:
    """From the first to the last datagram that one daemon sent to a paused UDP application."""
    delays = []
    for fault in history.faults:
        if fault.kind == "PAUSE_APPLICATION" and NODES[fault.node].has_udp_channels():
            # The recorded end follows SIGCONT, and the planned one precedes it.
            end_time = max(planned.end_time for planned in history.plan.faults[fault.node]
                           if planned.end_time <= fault.end_time)
            first_launch_id = history.find_exit(fault.node, fault.start_time).launch_id
            backlogs = defaultdict(list)
            for delivery in history.deliveries:
                if delivery.node == fault.node and fault.start_time < delivery.time < end_time:
                    launch_id = history.find_exit(fault.node, delivery.time).launch_id
                    backlogs[launch_id].append(delivery)
            delays.append(max((
                get_backlog_duration_s(history, backlog)
                - (launch_id != first_launch_id) * STALL_STARTUP_MARGIN_S
                for launch_id, backlog in backlogs.items()), default=0))
    return Measurement(max(delays, default=0), MAX_STALL_DETECTION_DELAY_S, len(delays))


def measure_reset_delay_s(history: History) -> Measurement:
    """From the exit of a process to the reset at each peer that was not paused."""
    connections = history.get_events("connected")
    delays = []
    for stream, reset in history.get_events("reset").items():
        if peer_event := connections.get(stream._replace(is_uplink=not stream.is_uplink)):
            exit_time = history.find_exit(peer_event.node, peer_event.time).time
            is_paused = history.has_pause(reset.node, exit_time, reset.time)
            if exit_time < reset.time and not is_paused:
                delays.append(reset.time - exit_time)
    return Measurement(max(delays, default=0), 4.2 + TIMEOUT_MARGIN_S, len(delays))


def measure_outcome_delay_s(history: History) -> Measurement:
    longest_delay_s = 0.0
    for outcome in history.outcomes:
        result = history.find_send_result(outcome)
        if result and outcome.time - result.capture_time > longest_delay_s:
            if not history.has_pause(outcome.node, result.capture_time, outcome.time):
                longest_delay_s = outcome.time - result.capture_time
    return Measurement(longest_delay_s, 4 + TIMEOUT_MARGIN_S, len(history.outcomes))


def measure_missing_writable_ratio(history: History) -> Measurement:
    """A would_block is followed by a Writable event or a reset, unless the process is killed."""
    latest_times: dict[tuple[int, str], float] = defaultdict(float)
    for event in history.events:
        if event.kind != "connected" and event.time < history.plan.idle_end_time:
            latest_times[event.launch_id, event.robot] = event.time
    return measure_ratio([
        result.capture_time > latest_times[result.launch_id, result.robot]
        for result in history.send_results
        if result.refusal == "would_block"
        and result.launch_id not in history.killed_launch_ids], 0)


def measure_unrecovered_flow_ratio(history: History) -> Measurement:
    """After the faults, every robot delivers in both directions, and an operator has the lease."""
    recovery_time = history.plan.fault_end_time + RECOVERY_TIMEOUT_S
    return measure_ratio(list(find_idle_flows(
        delivery for delivery in history.deliveries
        if 0 < delivery.time - recovery_time < RECOVERY_WINDOW_S).values()), 0)


def measure_late_tail_gap_count(history: History) -> Measurement:
    """The idle phase as planned suffices for the last gaps."""
    late_positions = list(list_missing_gaps(history, history.plan.idle_end_time))
    return Measurement(len(late_positions), 0, len(history.gaps))
