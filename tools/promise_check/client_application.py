"""A local client of a daemon. It outlives the daemon's restarts."""

import signal
import threading
import time
from typing import Any

import mpdgram

from .library_application import LibraryApplication
from .plan import CHANNELS, GATEWAY_NAMES, Node, Plan, Role
from .records import LeaseEvent


class ClientApplication(LibraryApplication):
    _endpoint: mpdgram.Client

    def __init__(self, plan: Plan, node: Node, launch_id: int) -> None:
        super().__init__(plan, node, launch_id)
        self._kill_request = threading.Event()
        signal.signal(signal.SIGUSR1, lambda *_: self._kill_request.set())

    def _open_endpoint(self) -> mpdgram.Client:
        if self._node.is_drivable:  # Until its first event, a client knows of no lease.
            self._recorder.write_record(LeaseEvent(
                self._node.name, self._node.name, self._launch_id, "", time.time(), time.time()))
        return mpdgram.open_client(mpdgram.ClientConfig(
            socket_path=f"state/{self._node.name}/client.sock", allows_absent_daemon=True,
            channels=[*CHANNELS, *self._list_command_channels()]))

    def _list_command_channels(self) -> list[int]:
        return []

    def _get_names(self, peer: int) -> tuple[str, str]:
        name = self._endpoint.get_peer(peer).name
        robot = self._node.name if self._node.role == Role.ROBOT else name
        return robot, GATEWAY_NAMES.get(name, name)

    def _get_send_options(self, robot: str) -> dict[str, Any]:
        return {"peer": self._endpoint.find_peer(robot)} if self._node.role == Role.GATEWAY else {}

    def _read_datagram(self) -> bool:
        # An external SIGKILL could fall between a receive call and its record, or between a
        # datagram and the event with the gap before it.
        if self._kill_request.is_set():
            self._kill_request.clear()
            self._record_events()
            signal.raise_signal(signal.SIGKILL)
        return super()._read_datagram()
