"""Tells a long-lived operator daemon which robots to drive and to observe."""

import time
from collections.abc import Callable
from typing import Protocol

import mpdgram

from .plan import LEASED_ROBOT, SWITCHED_ROBOTS, Node, Permission, Plan
from .records import AccessCall, Recorder

# These span a round trip, a command's lifetime and the lease's duration.
CALL_INTERVALS_S = (0.02, 0.2, 1, 1, 3)
ACTION_WEIGHTS = {
    Permission.DEFAULT: {"acquire": 12, "release": 2, "observe": 3, "unobserve": 3},
    Permission.SUPERVISOR: {"acquire": 3, "release": 8, "observe": 2, "unobserve": 2},
    Permission.OBSERVER: {"acquire": 2, "release": 1, "observe": 14, "unobserve": 3},
}
# In the constant phase, the other operators drive no robot, and the observations stay as they are.
CONSTANT_PHASE_ROBOTS = dict(zip(("station-0", "station-1", "holder"), SWITCHED_ROBOTS))


class AccessClient(Protocol):
    def acquire_lease(self, robot: str, /) -> object: ...
    def release_lease(self, robot: str, /) -> object: ...
    def observe_robot(self, robot: str, /) -> object: ...
    def unobserve_robot(self, robot: str, /) -> object: ...


class AccessRequester:
    def __init__(self, plan: Plan, node: Node, launch_id: int, recorder: Recorder) -> None:
        self._plan = plan
        self._node = node
        self._recorder = recorder
        self._generator = plan.make_generator("access", launch_id)
        is_supervisor = node.permission == Permission.SUPERVISOR
        self._due_time = plan.restart_start_time if is_supervisor else plan.start_time
        self._robots = list(SWITCHED_ROBOTS)
        if node.permission == Permission.OBSERVER:  # Only the scripted operators may drive it.
            self._robots.append(LEASED_ROBOT)

    def make_due_call(self, client: AccessClient) -> None:
        start_time = time.time()
        if not self._due_time <= start_time < self._plan.traffic_end_time:
            return
        generator, weights = self._generator, ACTION_WEIGHTS[self._node.permission]
        action = generator.choices(list(weights), list(weights.values()))[0]
        robot = "" if action == "release" else generator.choice(self._robots)
        if self._plan.is_constant_phase(start_time):
            robot = CONSTANT_PHASE_ROBOTS.get(self._node.name, "")
            action = "acquire" if robot else "release"
        methods: dict[str, Callable[[str], object]] = {
            "acquire": client.acquire_lease, "release": client.release_lease,
            "observe": client.observe_robot, "unobserve": client.unobserve_robot}
        is_accepted = True
        try:
            methods[action](robot)
        except mpdgram.Error:
            is_accepted = False
        self._recorder.write_record(
            AccessCall(self._node.name, action, robot, is_accepted, start_time, time.time()))
        interval_s = generator.choice(CALL_INTERVALS_S) * generator.uniform(0.5, 1.5)
        self._due_time = time.time() + interval_s
