"""Checks of whom the leased robot obeys, and of the flag that dead-man handlers rely on."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby, pairwise

from .history import History, is_operator
from .plan import EXEMPT_CHANNEL, LEASE_DURATION_S, LEASED_ROBOT, SUPERVISOR
from .records import Delivery

REQUEST_INTERVAL_S = 0.1
REQUEST_LIFETIME_S = 0.5
MIN_REMAINING_LEASE_S = LEASE_DURATION_S - REQUEST_LIFETIME_S
# If commands have arrived in this many request intervals, then so has a request.
MIN_ACTIVE_INTERVAL_COUNT = 10


def list_commands(history: History) -> list[Delivery]:
    """Omit what the gateways' applications may send during a lease."""
    return [delivery for delivery in history.deliveries if delivery.node == LEASED_ROBOT
            and (is_operator(delivery.sender) or delivery.channel != EXEMPT_CHANNEL)]


def was_renewed(commands: list[Delivery], time: float) -> bool:
    """Return whether the sender of `commands` has renewed its lease until after `time`."""
    return len({command.time // REQUEST_INTERVAL_S for command in commands
                if 0 < time - command.time < MIN_REMAINING_LEASE_S}) >= MIN_ACTIVE_INTERVAL_COUNT


def check_lease_is_exclusive(history: History) -> Iterator[str]:
    """Only expiry, release or a supervisor ends a lease. A restart of the robot does not."""
    runs = [list(run) for _, run in groupby(list_commands(history), lambda item: item.sender)]
    previous_end_time = 0.0
    for run, (command, *_) in pairwise(runs):
        holder = run[0].sender
        is_new = command.time - previous_end_time < MIN_REMAINING_LEASE_S
        is_released = any(
            fault.kind == "TERMINATE" and fault.node in (holder, SUPERVISOR)
            and run[-1].time - LEASE_DURATION_S < fault.start_time < command.time
            for fault in history.faults)
        if (is_operator(holder) and command.sender != SUPERVISOR and not is_released
                and (is_new or was_renewed(run, command.time))):
            yield f"{command} arrived during the lease of {holder}"
        previous_end_time = run[-1].time


def check_preemption_is_final(history: History) -> Iterator[str]:
    """An operator's process never drives again after another one has driven."""
    launch_ids: list[int] = []
    for command in list_commands(history):
        offer = history.offers_by_payload.get(command.payload_id)
        if not offer or not is_operator(command.sender):
            continue
        # Either of two processes may have sent a command that was offered around an exit.
        launch_id = history.find_exit(command.sender, offer.time).launch_id
        if (launch_id == history.find_exit(command.sender, command.time).launch_id
                and launch_ids[-1:] != [launch_id]):
            if launch_id in launch_ids:
                yield f"{command} follows the commands of launch {launch_ids[-1]}"
            launch_ids.append(launch_id)


def check_exempt_channel_is_open(history: History) -> Iterator[str]:
    """Some datagram of a gateway's application arrives while an operator provably has the lease."""
    runs = [list(run) for _, run in groupby(list_commands(history), lambda item: item.sender)]
    if not any(is_operator(run[0].sender) and run[0].time < delivery.time < run[-1].time
               and was_renewed(run, delivery.time)
               for delivery in history.deliveries
               if delivery.node == LEASED_ROBOT and not is_operator(delivery.sender)
               for run in runs):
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
