"""Timing checks of planned moves, failover and balance, in the phases with healthy paths."""

import math
import statistics
from collections import Counter, defaultdict

from .history import History, Request, is_observer
from .plan import CHANNELS, LEASED_ROBOT, NODES, Role, list_nodes
from .records import ConnectionEvent
from .relay_checks import is_relayed
from .timing_checks import Measurement, has_fast_feedback, measure_misses, measure_ratio

MAX_FAILOVER_DELAY_S = 0.3
MAX_LOAD_FACTOR = 1.3
LOAD_WINDOW_S = 10.0
CONNECTION_LOAD = 20  # In datagrams per second.
# A robot moves only if two loads differ by this multiple of its own. Below 2, robots with equal
# loads must reach the best distribution.
MIN_LOAD_DIFFERENCE_FACTOR = 1.5
SETTLING_DURATION_S = 0.5  # From an access call to the reset that it causes.


def measure_miss_ratio_in_rolling_restart(history: History) -> Measurement:
    plan = history.plan
    return measure_misses(history, lambda offset_s: (
        plan.restart_start_time <= plan.start_time + offset_s < plan.crash_start_time - 0.2
    ))._replace(limit=0)


def measure_reorder_ratio_in_rolling_restart(history: History) -> Measurement:
    """One application behind all gateways would get each robot's datagrams in order."""
    plan = history.plan
    deliveries = [delivery for delivery in history.deliveries
                  if NODES[delivery.node].role == Role.GATEWAY
                  and plan.restart_start_time <= delivery.time < plan.crash_start_time]
    earliest_times: dict[str, float] = defaultdict(float)
    failures = []
    for delivery in sorted(deliveries, key=lambda delivery: (delivery.epoch, delivery.sequence)):
        node = NODES[delivery.node]
        failures.append(delivery.time < earliest_times[delivery.robot])
        earliest_time = delivery.time if node.has_udp_channels() else delivery.earliest_time
        earliest_times[delivery.robot] = max(earliest_times[delivery.robot], earliest_time)
    return measure_ratio(failures, 0)


def measure_takeover_misses_in_rolling_restart(history: History) -> Measurement:
    """Cover both directions between the leased robot and the operator that drives it."""
    plan = history.plan
    end_time = plan.crash_start_time - 0.2
    deliveries = [delivery for delivery in history.deliveries
                  if LEASED_ROBOT in (delivery.node, NODES[delivery.node].robot_argument)]
    senders = {delivery.sender for delivery in deliveries
               if plan.restart_start_time <= delivery.time < end_time
               and NODES[delivery.sender].role != Role.GATEWAY}
    delivered_ids = {delivery.payload_id for delivery in deliveries}
    return measure_ratio([
        offer.payload_id not in delivered_ids for offer in history.offers
        if offer.node in senders and CHANNELS[offer.channel].lifetime_s == 0.15
        and plan.restart_start_time <= offer.time < end_time], 0)


def is_subscribed(history: History, reset: ConnectionEvent) -> bool:
    """Return whether no call, competitor, pause or overload explains an operator's `reset`."""
    def list_requests(node: str, action: str) -> list[Request]:
        return [request for request in history.requests[node, action, reset.robot]
                if request.start_time < reset.time - SETTLING_DURATION_S
                and reset.time < request.cancel_time]

    if (history.has_pause(reset.node, reset.time - SETTLING_DURATION_S, reset.time)
            or NODES[reset.node].downlink_bits_per_second < math.inf):
        return False
    if NODES[reset.node].has_client and list_requests(reset.node, "observe"):
        return True
    return not is_observer(reset.node) and any(
        not any(other.start_time < reset.time
                and request.start_time - SETTLING_DURATION_S < other.end_time
                for node in list_nodes(Role.OPERATOR)
                if node.name != reset.node and not is_observer(node.name)
                for other in history.requests[node.name, "acquire", reset.robot])
        for request in list_requests(reset.node, "acquire"))


def measure_unplanned_resets_in_rolling_restart(history: History) -> Measurement:
    """A dead-man handler stops the robot at such a reset."""
    plan = history.plan
    return measure_ratio([
        not event.is_planned_move for event in history.events
        if event.kind == "reset" and NODES[event.node].role != Role.GATEWAY
        and plan.restart_start_time <= event.time < plan.crash_start_time
        and (not NODES[event.node].is_long_lived() or is_subscribed(history, event))], 0)


def measure_failover_delay_s(history: History) -> Measurement:
    """From the crash of a gateway to the first delivery of each of its robots elsewhere."""
    plan = history.plan
    deliveries = sorted(
        (delivery for delivery in history.deliveries
         if NODES[delivery.node].role == Role.GATEWAY and has_fast_feedback(NODES[delivery.robot])
         and plan.crash_start_time - 1 <= delivery.time < plan.fault_start_time),
        key=lambda delivery: (delivery.robot, delivery.time))
    delays = []
    for previous, current in zip(deliveries, deliveries[1:]):
        if previous.robot == current.robot and previous.epoch < current.epoch:
            process_exit = history.find_exit(previous.node, previous.earliest_time)
            if process_exit.signal == "SIGKILL" and process_exit.time < current.time:
                delays.append(current.time - process_exit.time)
    return Measurement(max(delays, default=0), MAX_FAILOVER_DELAY_S, len(delays))


def estimate_robot_loads(history: History, end_time: float) -> dict[str, float]:
    """Return each robot's datagrams per second on its own leg and on those of its operators."""
    start_time = end_time - LOAD_WINDOW_S
    counts = Counter(packet.node for packet in history.packets
                     if packet.ends_datagram and start_time <= packet.time < end_time)
    counts.update(delivery.robot for delivery in history.deliveries
                  if is_relayed(delivery) and start_time <= delivery.time < end_time)
    return {robot.name: counts[robot.name] / LOAD_WINDOW_S + CONNECTION_LOAD
            for robot in list_nodes(Role.ROBOT)}


def measure_load_imbalance(history: History) -> Measurement:
    """After the constant phase, the greatest load over the mean that a move could reduce."""
    end_time = history.plan.recovery_start_time
    robot_loads = estimate_robot_loads(history, end_time)
    gateways = {event.robot: event.peer for event in history.events
                if event.kind == "connected" and event.node == event.robot
                and event.time < end_time}
    loads = {gateway.name: 0.0 for gateway in list_nodes(Role.GATEWAY)}
    for robot, gateway in gateways.items():
        loads[gateway] += robot_loads[robot]
    # Every drivable robot is driven in this phase, and so is not moved.
    max_load = max((
        loads[gateway] for robot, gateway in gateways.items() if not NODES[robot].is_drivable
        and loads[gateway] - min(loads.values()) > MIN_LOAD_DIFFERENCE_FACTOR * robot_loads[robot]),
        default=0)
    return Measurement(max_load / statistics.mean(loads.values()), MAX_LOAD_FACTOR, len(gateways))
