"""A local client of a daemon. It outlives the daemon's restarts."""

import signal
import threading
import time

import mpdgram

from .library_application import POLL_INTERVAL_S, LibraryApplication
from .plan import CHANNELS, GATEWAY_NAMES, Node, Plan, Role

ATTACH_TIMEOUT_S = 20


class ClientApplication(LibraryApplication):
    def __init__(self, plan: Plan, node: Node, launch_id: int) -> None:
        super().__init__(plan, node, launch_id)
        self._kill_request = threading.Event()
        signal.signal(signal.SIGUSR1, lambda *_: self._kill_request.set())

    def _open_endpoint(self) -> mpdgram.Client:
        config = mpdgram.ClientConfig(socket_path=f"state/{self._node.name}",
                                      channels=list(CHANNELS))
        deadline = time.time() + ATTACH_TIMEOUT_S
        while True:
            self._handle_kill_request()
            try:
                return mpdgram.open_client(config)
            except mpdgram.Error:
                if time.time() > deadline:
                    raise
                time.sleep(POLL_INTERVAL_S)

    def _get_names(self, peer: int) -> tuple[str, str]:
        name = self._endpoint.get_peer(peer).name
        robot = name if self._node.role == Role.GATEWAY else self._node.get_robot_name()
        return robot, GATEWAY_NAMES.get(name, name)

    def _read_datagram(self) -> bool:
        self._handle_kill_request()
        return super()._read_datagram()

    def _handle_kill_request(self) -> None:
        """An external SIGKILL could fall between a receive call and its record."""
        if self._kill_request.is_set():
            signal.raise_signal(signal.SIGKILL)
