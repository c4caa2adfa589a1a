"""Known issues of the Python package."""

import asyncio
import contextlib
import time
from pathlib import Path
from unittest import mock

import pytest

from daemons import Link
from expected_failure import check_promise, known_issue
from local_clients import mpdgram
from loopback_pair import LIFETIME_S, LoopbackPair, try_send


@known_issue("AsyncDriver can cancel a cleanup that began before the exception")
def test_long_cleanup_can_begin_before_the_exception(link: Link) -> None:
    steps = []

    async def run_block() -> None:
        client = mpdgram.open_client(mpdgram.ClientConfig(socket_path=link.robot.state_directory))
        async with mpdgram.AsyncDriver(client, on_event=lambda event: 1 / 0):
            steps.append("start")
            await asyncio.sleep(3)
            steps.append("end")

    with pytest.raises(ZeroDivisionError):
        asyncio.run(run_block())
    assert "start" in steps
    check_promise("end" in steps, "the cleanup was cancelled")


@known_issue("AsyncDriver cancels a cleanup of over 7 s")
def test_cleanup_can_take_longer_than_the_limit(link: Link) -> None:
    steps = []

    async def run_block() -> None:
        client = mpdgram.open_client(mpdgram.ClientConfig(socket_path=link.robot.state_directory))
        async with mpdgram.AsyncDriver(client, on_event=lambda event: 1 / 0) as driver:
            await asyncio.gather(driver.receive(), return_exceptions=True)
            steps.append("start")
            await asyncio.sleep(10)
            steps.append("end")

    with pytest.raises(ZeroDivisionError):
        asyncio.run(run_block())
    assert "start" in steps
    check_promise("end" in steps, "the cleanup was cancelled")


@known_issue("An unread datagram keeps `AsyncDriver` polling")
def test_expired_datagram_becomes_a_gap_without_receive(tmp_path: Path) -> None:
    with contextlib.closing(LoopbackPair(tmp_path)) as pair:
        pair.open_gateway()
        pair.open_robot()
        pair.wait_for_event(pair.gateway, mpdgram.Connected)
        with mock.patch.object(pair.gateway, "receive", return_value=None):
            pair.drive_until(lambda: try_send(pair.robot.send, b"unread") is not None)
            end_time = time.monotonic() + LIFETIME_S + 1
            pair.drive_until(lambda: time.monotonic() > end_time)
            is_readable = all(pair.gateway.process() or pair.gateway.wait_until_readable(0)
                              for _ in range(100))
    check_promise(not is_readable, "the expired datagram keeps the descriptor readable")
