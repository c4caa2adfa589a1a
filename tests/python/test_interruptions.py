"""Calls that overlap with signal handlers, other threads and the end of the program."""

import contextlib
import math
import os
import subprocess
import sys
import threading
import time

import pytest

import mpdgram
from loopback_pair import LIFETIME_S, TIMEOUT_S, try_send

PROGRAM = """
import atexit, sys, threading, time
import mpdgram

class Node:
    def __del__(self):
        self.endpoint.close()

def drive_endpoint():
    while True:
        endpoint.process()
        endpoint.get_statistics()

if sys.argv[1] == "atexit":
    atexit.register(lambda: (endpoint.get_statistics(), endpoint.close()))
endpoint = mpdgram.open_gateway(mpdgram.GatewayConfig(
    private_key=mpdgram.PrivateKey.generate(), state_directory=sys.argv[2], listen="127.0.0.1:0",
    robots=[]))
if sys.argv[1] == "thread":
    threading.Thread(target=drive_endpoint, daemon=True).start()
    time.sleep(0.1)
elif sys.argv[1] == "destructor":
    node = Node()
    node.endpoint = endpoint
"""


@contextlib.contextmanager
def interrupt_lines(handle_interrupt):
    """Calls `handle_interrupt` before each line of the package, as a signal handler might run."""

    def trace_frame(frame, event, argument):
        if event == "line":
            handle_interrupt()
        return trace_frame if frame.f_globals["__name__"].startswith("mpdgram") else None

    sys.settrace(trace_frame)
    try:
        yield
    finally:
        sys.settrace(None)


def queue_datagrams(pair, payloads):
    """Returns when the gateway has had time to read `payloads`, which it has not returned yet."""
    pair.send_until_accepted(pair.robot.send_batch, payloads)
    for _ in range(5):
        pair.robot.process(0.001)
        pair.gateway.process(0.001)


@pytest.mark.parametrize("style", ["thread", "atexit", "destructor"])
def test_program_exits_cleanly_with_an_open_endpoint(style, tmp_path):
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path), "MALLOC_PERTURB_": "165"}
    result = subprocess.run([sys.executable, "-c", PROGRAM, style, tmp_path], env=environment,
                            capture_output=True, text=True, timeout=TIMEOUT_S)
    assert (result.returncode, result.stderr) == (0, "")


def test_abort_inside_receive_does_not_corrupt_the_datagram(pair):
    def abort_after_delivery():
        if not pair.gateway.is_closed and pair.gateway.get_statistics().datagrams.delivered:
            pair.gateway.abort()

    payload, datagram = os.urandom(5000), None
    while datagram is None:
        queue_datagrams(pair, [payload])
        with interrupt_lines(abort_after_delivery):
            datagram = pair.gateway.receive()
    assert datagram.payload == payload
    pair.open_gateway()  # The aborted one has released the state directory.


def test_interrupted_send_returns_its_own_identifier(pair):
    def send_datagram():
        try:
            send_ids.append(pair.robot.send(b"", lifetime=LIFETIME_S))
        except mpdgram.RefusedError as refusal:
            send_ids.append(refusal.first_send_id)

    send_ids = []
    with interrupt_lines(send_datagram):
        send_datagram()
    assert sorted(send_ids) == list(range(len(send_ids)))


def test_age_includes_the_wait_for_another_thread(pair, monkeypatch):
    is_in_call = threading.Event()

    def block_call(pointer):
        is_in_call.set()
        time.sleep(0.5)
        release_times.append(time.monotonic())
        return 0

    release_times = []
    monkeypatch.setattr(mpdgram.endpoint.library, "mpdgram_get_next_timeout", block_call)
    threading.Thread(target=pair.robot.get_next_timeout).start()
    is_in_call.wait()
    call_time = time.monotonic()
    assert try_send(pair.robot.send, b"command") is not None
    (datagram,) = pair.wait_for_datagrams(pair.gateway, 1)
    assert datagram.age_bound > (release_times[0] - call_time) / 2


@pytest.mark.parametrize("timeout", [None, math.inf])
@pytest.mark.parametrize("method_name", ["start_shutdown", "close", "abort"])
def test_shutdown_ends_the_wait_of_another_thread(tmp_path, method_name, timeout):
    config = mpdgram.ClientConfig(socket_path=tmp_path, allows_absent_daemon=True)
    client, has_returned = mpdgram.open_client(config), threading.Event()

    def drive_client():
        with contextlib.suppress(mpdgram.ClosedError):
            while not client.is_closed:
                client.process(timeout)
        has_returned.set()

    threading.Thread(target=drive_client, daemon=True).start()
    time.sleep(0.03)
    getattr(client, method_name)()
    assert has_returned.wait(10)
