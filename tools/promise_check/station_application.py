"""A local client of a long-lived operator daemon, which switches between robots."""

from typing import Any

import mpdgram

from .access_requester import AccessRequester
from .client_application import ClientApplication
from .plan import CHANNELS, COMMAND_CHANNEL_OFFSET, Node, Plan

WRONG_ROBOT_RATIO = 0.15


class StationApplication(ClientApplication):
    def __init__(self, plan: Plan, node: Node, launch_id: int) -> None:
        super().__init__(plan, node, launch_id)
        self._requester = AccessRequester(plan, node, launch_id, self._recorder)
        self._peers: dict[str, int] = {}
        self._default_robot = ""

    def _list_command_channels(self) -> list[int]:
        return [channel + COMMAND_CHANNEL_OFFSET for channel in CHANNELS]

    def _send_due_batches(self) -> None:
        """Keep sending to a robot after its release, and send some batches to any other."""
        self._requester.make_due_call(self._endpoint)
        robots = [self._default_robot]
        if not self._default_robot or self._generator.random() < WRONG_ROBOT_RATIO:
            robots = self._generator.sample(list(self._peers), min(len(self._peers), 1))
        for batch in self._workload.poll_batches(robots):
            self._send_batch(batch)

    def _get_send_options(self, robot: str) -> dict[str, Any]:
        is_default = robot == self._default_robot and self._generator.random() < 0.5
        return {} if is_default else {"peer": self._peers[robot]}

    def _record_event(self, event: mpdgram.Event) -> None:
        if isinstance(event, mpdgram.AccessChange):
            robot, _ = self._get_names(event.peer)
            self._peers[robot] = event.peer
            if event.lease == mpdgram.AccessState.ACTIVE:
                self._default_robot = robot
        super()._record_event(event)
