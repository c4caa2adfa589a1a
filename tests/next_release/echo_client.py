"""Usage: echo_client.py robot|operator STATE_DIRECTORY. A local client of that daemon.

The robot's returns each command. The operator's sends commands, and prints each returned one.
"""

import contextlib
import itertools
import os
import sys
import time

import mpdgram

CHANNEL = 1


def send_payload(client: mpdgram.Client, payload: bytes) -> None:
    with contextlib.suppress(mpdgram.RefusedError):
        client.send(payload, channel=CHANNEL, lifetime=2)


def main(role: str, state_directory: str) -> None:
    config = mpdgram.ClientConfig(socket_path=state_directory, channels=[CHANNEL],
                                  allows_absent_daemon=True)
    client = mpdgram.open_client(config)
    prefix = b"%d " % os.getpid()
    for number in itertools.count():
        client.process()
        for datagram in iter(client.receive, None):
            if role == "robot":
                send_payload(client, datagram.payload)
            elif datagram.payload.startswith(prefix):
                print("returned", datagram.payload.removeprefix(prefix).decode(), flush=True)
        for event in iter(client.poll_event, None):
            if isinstance(event, mpdgram.Reset):
                print(event, flush=True)
        if role == "operator":
            print("sending", number, time.monotonic(), flush=True)
            send_payload(client, prefix + b"%d" % number)
        time.sleep(0.01)


if __name__ == "__main__":
    main(*sys.argv[1:])
