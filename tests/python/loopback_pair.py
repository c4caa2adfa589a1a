"""A robot and a gateway on loopback, driven by the calling thread."""

import collections
import select
import time

import mpdgram

TIMEOUT_S = 30
# The longest lifetime, so that no datagram expires on a busy machine.
LIFETIME_S = 2


def try_send(send, *arguments, **options):
    """Returns the send identifier, or None after a refusal."""
    try:
        return send(*arguments, lifetime=LIFETIME_S, **options)
    except mpdgram.RefusedError:
        return None


class LoopbackPair:
    """Records the output of each endpoint in `datagrams` and `events`."""

    def __init__(self, directory):
        self.directory = directory
        self.robot_key = mpdgram.PrivateKey.generate()
        self.gateway_key = mpdgram.PrivateKey.generate()
        self.endpoints = []
        self.datagrams = collections.defaultdict(list)
        self.events = collections.defaultdict(list)

    def make_gateway_config(self, **settings):
        defaults = dict(
            private_key=self.gateway_key,
            state_directory=self.directory / "gateway",
            listen="127.0.0.1:0",
            robots=[mpdgram.Peer("robot-1", self.robot_key.derive_public_key())],
        )
        return mpdgram.GatewayConfig(**defaults | settings)

    def open_gateway(self, **settings):
        self.gateway = mpdgram.open_gateway(self.make_gateway_config(**settings))
        self.endpoints.append(self.gateway)

    def open_robot(self, **settings):
        contact = f"{self.gateway_key.derive_public_key()}@{self.endpoints[0].get_listen_address()}"
        defaults = dict(
            private_key=self.robot_key,
            state_directory=self.directory / "robot",
            gateways=[mpdgram.GatewayAddress.parse(contact)],
            paths=[mpdgram.PathConfig("lte-a"), mpdgram.PathConfig("lte-b")],
        )
        self.robot = mpdgram.open_robot(mpdgram.RobotConfig(**defaults | settings))
        self.endpoints.append(self.robot)

    def drive_until(self, get_value):
        """Returns the first result of `get_value` that is neither None nor False."""
        deadline = time.monotonic() + TIMEOUT_S
        while (value := get_value()) is None or value is False:
            assert time.monotonic() < deadline, f"timeout; events: {list(self.events.values())}"
            open_endpoints = [endpoint for endpoint in self.endpoints if not endpoint.is_closed]
            for endpoint in select.select(open_endpoints, [], [], 0.01)[0]:
                endpoint.process()
                self.datagrams[endpoint] += iter(endpoint.receive, None)
                self.events[endpoint] += iter(endpoint.poll_event, None)
        return value

    def wait_for_event(self, endpoint, event_class, predicate=lambda event: True):
        def find_event():
            events = [event for event in self.events[endpoint] if isinstance(event, event_class)]
            return next(filter(predicate, events), None)

        return self.drive_until(find_event)

    def wait_until_connected(self):
        for endpoint in (self.robot, self.gateway):
            self.wait_for_event(endpoint, mpdgram.PathTable, lambda table: len(table.subflows) == 2)

    def wait_for_datagrams(self, endpoint, count):
        self.drive_until(lambda: len(self.datagrams[endpoint]) >= count)
        return self.datagrams[endpoint]

    def send_until_accepted(self, send, *arguments, **options):
        return self.drive_until(lambda: try_send(send, *arguments, **options))

    def close(self):
        for endpoint in self.endpoints:
            endpoint.abort()
