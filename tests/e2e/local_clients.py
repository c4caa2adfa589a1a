"""Local clients in the test process.

They use $MPDGRAM_LIBRARY, by default the release build's: Python cannot load a sanitized one.
"""

import contextlib
import os
from pathlib import Path

from daemons import TIMEOUT_S, wait_until

LIBRARY = Path(os.environ.setdefault(
    "MPDGRAM_LIBRARY", str(Path(__file__).resolve().parents[2] / "build" / "libmpdgram.so")))

import mpdgram  # noqa: E402 (the import loads the library)


class RecordingClient:
    """A client that keeps every datagram and event that it has polled."""

    def __init__(self, client):
        self.client = client
        self.datagrams = []
        self.events = []
        self.is_receiving = True

    def poll(self):
        self.client.process()
        if self.is_receiving:
            self.datagrams += iter(self.client.receive, None)
        self.events += iter(self.client.poll_event, None)

    def get_payloads(self):
        return [datagram.payload for datagram in self.datagrams]

    def get_events(self, event_class):
        return [event for event in self.events if isinstance(event, event_class)]

    def get_outcomes(self):
        """Returns (send identifier, outcome) of every reported datagram, sorted."""
        return sorted((report.first_send_id + offset, report.outcome)
                      for report in self.get_events(mpdgram.OutcomeReport)
                      for offset in range(report.count))

    def get_gap_sequences(self):
        return [gap.first_sequence + offset
                for gap in self.get_events(mpdgram.Gap) for offset in range(gap.count)]


class ClientGroup:
    def __init__(self):
        self.members = []

    def attach_client(self, daemon, channels=(), **settings):
        settings = {"socket_path": daemon.state_directory, "reply_timeout": TIMEOUT_S, **settings}
        config = mpdgram.ClientConfig(channels=channels, **settings)
        self.members.append(RecordingClient(mpdgram.open_client(config)))
        return self.members[-1]

    def wait_until(self, get_value, description):
        """Polls every client until `get_value` returns a true value."""

        def poll_clients():
            for member in self.members:
                member.poll()
            return get_value()

        return wait_until(poll_clients, description)

    def send_until_received(self, sender, receivers, payload, **options):
        """Repeats `payload`, since any datagram may be refused or late on a busy machine."""

        def send_once():
            if all(payload in receiver.get_payloads() for receiver in receivers):
                return True
            with contextlib.suppress(mpdgram.RefusedError):
                sender.client.send(payload, lifetime=1, **options)

        self.wait_until(send_once, f"{payload[:40]!r} arrives")

    def close(self):
        for member in self.members:
            member.client.abort()
