"""The reserved channel, the ranges of settings, unknown peers and the last events."""

import multiprocessing
import os
import select
import socket
import threading
import time
from pathlib import Path
from unittest import mock

import pytest

import mpdgram
from loopback_pair import TIMEOUT_S, LoopbackPair


@pytest.mark.parametrize("settings", [
    {"log_retention": -1},
    {"log_retention": 0},
    {"log_retention": 1e18},
    {"policy": mpdgram.TransportPolicy(stated_clock_error=-0.001)},
    {"policy": mpdgram.TransportPolicy(stated_clock_error=1e9)},
])
def test_duration_out_of_range_is_rejected(unopened_pair, settings):
    with pytest.raises(mpdgram.Error, match="invalid (log_retention|stated_clock_error)"):
        unopened_pair.open_gateway(**settings)
    unopened_pair.open_gateway()
    with pytest.raises(mpdgram.Error, match="invalid (log_retention|stated_clock_error)"):
        unopened_pair.open_robot(**settings)


def test_rate_of_unknown_peer_is_not_found(unopened_pair):
    unopened_pair.open_gateway()
    with pytest.raises(mpdgram.NotFoundError):
        unopened_pair.gateway.get_send_rate(99)


def test_daemon_that_exits_before_its_response_counts_as_absent(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with socket.create_server("client.sock", family=socket.AF_UNIX) as listener:
        threading.Thread(target=lambda: listener.accept()[0].close()).start()
        config = mpdgram.ClientConfig(socket_path=tmp_path, allows_absent_daemon=True)
        with mpdgram.open_client(config) as client, pytest.raises(mpdgram.Error) as failure:
            client.check_attachment()
    assert failure.value.code == mpdgram.ErrorCode.NOT_CONNECTED


def test_forked_child_that_closed_its_copies_holds_no_lock_or_port(pair):
    def close_copies():
        pair.close()
        is_closed.set()
        time.sleep(600)

    context, address = multiprocessing.get_context("fork"), pair.gateway.get_listen_address()
    is_closed, child = context.Event(), context.Process(target=close_copies)
    child.start()
    try:
        assert is_closed.wait(TIMEOUT_S)
        pair.send_until_accepted(pair.robot.send, b"the parent is not affected")
        pair.wait_for_datagrams(pair.gateway, 1)
        pair.gateway.abort()
        pair.open_gateway(listen=address)
    finally:
        child.kill()


def test_forked_child_that_keeps_its_copies_holds_no_lock_or_port(pair: LoopbackPair) -> None:
    address = pair.gateway.get_listen_address()
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(600,))
    child.start()
    try:
        pair.gateway.abort()
        pair.open_gateway(listen=address)
    finally:
        child.kill()


def test_forked_child_keeps_files_with_reused_descriptors(
        pair: LoopbackPair, tmp_path: Path) -> None:
    def close_copies() -> None:
        descriptors = [int(name) for name in os.listdir("/proc/self/fd") if int(name) > 2]
        with open(tmp_path / "file", "wb") as file:
            for descriptor in descriptors:
                os.dup2(file.fileno(), descriptor)
            pair.close()
            os._exit(any(os.fstat(descriptor).st_size for descriptor in descriptors))

    child = multiprocessing.get_context("fork").Process(target=close_copies)
    child.start()
    assert pair.drive_until(lambda: child.exitcode) == 0


def test_is_closed_waits_for_application_that_polls_less_often(pair: LoopbackPair) -> None:
    pair.robot.poll_event()
    pair.gateway.abort()
    pair.robot.start_shutdown()
    deadline = time.monotonic() + 0.2
    while not pair.robot.is_closed:
        pair.robot.process(0.01)
        assert time.monotonic() < deadline + TIMEOUT_S
    assert time.monotonic() > deadline


def test_close_does_not_wait_for_the_polls_of_its_own_thread(pair: LoopbackPair) -> None:
    pair.robot.poll_event()
    pair.gateway.abort()
    with mock.patch.object(pair.robot, "process", wraps=pair.robot.process) as process:
        pair.robot.close()
    assert process.call_count < 50


def test_is_closed_only_after_the_last_event(pair):
    pair.send_until_accepted(pair.robot.send, b"never taken")
    pair.robot.start_shutdown()
    pair.gateway.abort()
    events, deadline = [], time.monotonic() + TIMEOUT_S
    while not pair.robot.is_closed:
        assert time.monotonic() < deadline
        events.append(pair.robot.poll_event())
        pair.robot.process(0.01)
    assert isinstance(events[-1], mpdgram.Reset)


@pytest.mark.parametrize("kind", ["client", "gateway", "robot"])
def test_descriptor_is_readable_once_after_immediate_shutdown(
        unopened_pair: LoopbackPair, tmp_path: Path, kind: str) -> None:
    unopened_pair.open_gateway()
    if kind == "robot":
        unopened_pair.open_robot()
    elif kind == "client":
        config = mpdgram.ClientConfig(socket_path=tmp_path, allows_absent_daemon=True)
        unopened_pair.endpoints.append(mpdgram.open_client(config))
    endpoint = unopened_pair.endpoints[-1]
    endpoint.process()

    endpoint.start_shutdown()
    assert endpoint.is_closed
    assert select.select([endpoint], [], [], 0)[0]

    deadline = time.monotonic() + TIMEOUT_S
    while select.select([endpoint], [], [], 0)[0]:
        assert time.monotonic() < deadline
        endpoint.process()


def test_datagram_on_reserved_channel_is_a_gap_and_not_delivered(pair: LoopbackPair) -> None:
    pair.send_until_accepted(pair.robot.send, b"reserved", channel=255)
    report = pair.wait_for_event(pair.robot, mpdgram.OutcomeReport)
    gap = pair.wait_for_event(pair.gateway, mpdgram.Gap)

    assert report.outcome == mpdgram.Outcome.UNKNOWN
    assert (gap.first_sequence, gap.count) == (report.first_sequence, 1)
    assert pair.datagrams[pair.gateway] == []
