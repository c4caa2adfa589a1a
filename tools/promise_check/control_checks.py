"""Checks of whom the drivable robots obey, and of the flag that dead-man handlers rely on."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby, pairwise

from .history import History, is_operator, is_supervisor
from .plan import EXEMPT_CHANNEL, LEASE_DURATION_S, NODES, Role, list_nodes
from .records import Delivery

REQUEST_INTERVAL_S = 0.1
REQUEST_LIFETIME_S = 0.5
MIN_REMAINING_LEASE_S = LEASE_DURATION_S - REQUEST_LIFETIME_S
# If commands have arrived in this many request intervals, then so has a request.
MIN_ACTIVE_INTERVAL_COUNT = 10

Run = list[Delivery]  # Consecutive commands of one sender at one robot.


def group_runs(history: History) -> dict[str, list[Run]]:
    """Return the runs by robot. Omit what the gateways' applications may send during a lease."""
    commands = defaultdict(list)
    for delivery in history.deliveries:
        if NODES[delivery.node].is_drivable and (is_operator(delivery.sender)
                                                 or delivery.channel != EXEMPT_CHANNEL):
            commands[delivery.node].append(delivery)
    return {robot: [list(run) for _, run in groupby(deliveries, lambda item: item.sender)]
            for robot, deliveries in commands.items()}


def get_min_handover_time(history: History, command: Delivery) -> float:
    """A UDP application knows when the daemon has sent. A client may have read much later."""
    return history.get_offer_time(command) if NODES[command.node].has_client else command.time


def was_renewed(history: History, run: Run, time: float) -> bool:
    """Return whether the sender of `run` has renewed its lease until after `time`."""
    return len({command.time // REQUEST_INTERVAL_S for command in run if command.time < time
                and time - get_min_handover_time(history, command) < MIN_REMAINING_LEASE_S}
               ) >= MIN_ACTIVE_INTERVAL_COUNT


def can_have_been_released(history: History, run: Run, time: float) -> bool:
    """Return whether the sender of `run`, or a supervisor after it, can have released by `time`."""
    last = run[-1]
    releases = [(fault.node, fault.start_time) for fault in history.faults
                if fault.kind == "TERMINATE" and NODES[fault.node].robot_argument == last.robot]
    releases += [(node.name, request.cancel_time) for node in list_nodes(Role.OPERATOR)
                 for request in history.requests[node.name, "acquire", last.robot]
                 if request.end_time >= history.get_offer_time(last) - LEASE_DURATION_S * (
                     node.name != last.sender)]
    return any((node == last.sender or is_supervisor(node)) and start_time < time
               and (NODES[node].is_long_lived() or last.time - LEASE_DURATION_S < start_time)
               for node, start_time in releases)


def check_lease_is_exclusive(history: History) -> Iterator[str]:
    """Only expiry, release or a supervisor ends a lease. A restart of the robot does not."""
    for runs in group_runs(history).values():
        min_grant_time = 0.0
        for run, (command, *_) in pairwise(runs):
            holder = run[0].sender
            is_preemption = is_supervisor(command.sender) and not is_supervisor(holder)
            if (is_operator(holder) and not is_preemption
                    and not can_have_been_released(history, run, command.time)
                    and (command.time - min_grant_time < MIN_REMAINING_LEASE_S
                         or was_renewed(history, run, command.time))):
                yield f"{command} arrived during the lease of {holder}"
            min_grant_time = get_min_handover_time(history, run[-1])


def can_be_new_takeover(history: History, previous: Delivery, command: Delivery) -> bool:
    """Return whether the sender of two commands can have requested the lease between them."""
    start_time = history.get_offer_time(previous)
    if NODES[command.sender].is_long_lived():
        return any(start_time <= request.call_end_time and request.start_time <= command.time
                   for request in history.requests[command.sender, "acquire", command.robot])
    return history.find_exit(command.sender, start_time).time <= command.time


def can_be_same_takeover(history: History, previous: Delivery, command: Delivery) -> bool:
    start_time, end_time = history.get_send_end_time(previous), history.get_offer_time(command)
    if NODES[command.sender].is_long_lived():
        return previous.sender == command.sender and any(
            request.start_time <= start_time and end_time <= request.end_time
            for request in history.requests[command.sender, "acquire", command.robot])
    return (previous.sender == command.sender
            and end_time <= history.find_exit(command.sender, start_time).time)


def check_preemption_is_final(history: History) -> Iterator[str]:
    """A takeover never continues after another operator has driven."""
    for runs in group_runs(history).values():
        last_commands: dict[str, Delivery] = {}
        commands = (command for run in runs for command in run if is_operator(command.sender))
        for previous, command in pairwise(commands):
            last_commands[previous.sender] = previous
            last = last_commands.get(command.sender, previous)
            if last is not previous and not can_be_new_takeover(history, last, command):
                yield f"{command} continues a takeover after {previous}"


def check_nothing_precedes_grant(history: History) -> Iterator[str]:
    """A UDP application's first command was sent after the last one of the previous sender."""
    # A supervisor's commands follow its request without waiting for the grant.
    for runs in group_runs(history).values():
        last_command = None
        for previous_run, run in pairwise(runs):
            if is_operator(previous_run[0].sender):
                last_command = previous_run[-1]
            operator = run[0].sender
            is_renewal = last_command and can_be_same_takeover(history, last_command, run[-1])
            if (is_operator(operator) and NODES[operator].has_udp_channels()
                    and not is_supervisor(operator) and not is_renewal):
                min_grant_time = history.get_offer_time(previous_run[-1])
                yield from (f"{command} was sent before {previous_run[-1]}" for command in run
                            if history.get_send_end_time(command) < min_grant_time)


def check_commands_match_lease_events(history: History) -> Iterator[str]:
    """A robot's client gets each command after its sender's grant, and before the lease's end."""
    intervals = defaultdict(list)
    holders = {node.name: ("", -math.inf) for node in NODES.values()
               if node.is_drivable and node.has_client}
    for event in history.lease_events:
        if event.node in holders:
            holder, start_time = holders[event.node]
            intervals[event.node, holder].append((start_time, event.time))
            holders[event.node] = (event.holder, event.earliest_time)
    for robot, (holder, start_time) in holders.items():
        intervals[robot, holder].append((start_time, math.inf))
    for robot, runs in group_runs(history).items():
        for command in (command for run in runs for command in run if robot in holders):
            holder = command.sender if is_operator(command.sender) else ""
            if not any(start_time <= command.time <= end_time
                       for start_time, end_time in intervals[robot, holder]):
                yield f"{command} arrived while the holder was not {holder!r}"


def check_exempt_channel_is_open(history: History) -> Iterator[str]:
    """Some datagram of a gateway's application arrives while an operator provably has the lease."""
    runs = group_runs(history)
    if not any(is_operator(run[0].sender) and run[0].time < delivery.time < run[-1].time
               and was_renewed(history, run, delivery.time)
               for delivery in history.deliveries if not is_operator(delivery.sender)
               for run in runs.get(delivery.node, ())):
        yield f"no datagram on channel {EXEMPT_CHANNEL} arrived during a lease"


def check_planned_move_flag(history: History) -> Iterator[str]:
    """A robot's reset is a planned move only if the robot already has a newer connection."""
    epochs: dict[int, int] = defaultdict(int)
    for event in history.events:
        if event.kind == "connected":
            epochs[event.launch_id] = event.epoch
        elif (event.is_planned_move and event.node == event.robot
              and epochs[event.launch_id] <= event.epoch):
            yield f"{event} follows no newer connection"
