import asyncio
import contextlib
import functools
import gc
import threading
import time
from unittest import mock

import pytest

import mpdgram
from mpdgram._library import blocking_library
from loopback_pair import LIFETIME_S, TIMEOUT_S, try_send


def run_in_event_loop(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        asyncio.run(asyncio.wait_for(test(**fixtures), TIMEOUT_S))

    return run_test


@contextlib.asynccontextmanager
async def drive_pair(pair, on_robot_event=None):
    """Drives both endpoints, and yields the gateway's driver."""
    async with mpdgram.AsyncDriver(pair.gateway) as gateway_driver:
        async with mpdgram.AsyncDriver(pair.robot, on_robot_event) as robot_driver:
            await robot_driver.wait_until_connected()
            yield gateway_driver


async def send_until_accepted(robot, payload):
    while try_send(robot.send, payload) is None:
        await asyncio.sleep(0.01)


@run_in_event_loop
async def test_block_reports_connection_outcome_and_reset(unopened_pair):
    unopened_pair.open_gateway()
    unopened_pair.open_robot()
    events = []
    async with drive_pair(unopened_pair, events.append) as driver:
        await send_until_accepted(unopened_pair.robot, b"frame")
        assert (await driver.receive()).payload == b"frame"
    outcomes = [event.outcome for event in events if isinstance(event, mpdgram.OutcomeReport)]
    assert outcomes == [mpdgram.Outcome.DELIVERED]
    assert (type(events[0]), type(events[-1])) == (mpdgram.Connected, mpdgram.Reset)


@run_in_event_loop
async def test_slow_reader_gets_no_late_datagram_and_causes_no_busy_loop(pair):
    async with drive_pair(pair) as driver:
        await send_until_accepted(pair.robot, b"late")
        with mock.patch.object(pair.gateway, "process", wraps=pair.gateway.process) as process:
            await asyncio.sleep(LIFETIME_S + 0.1)
        assert process.call_count <= (LIFETIME_S + 0.2) / mpdgram.endpoint.PROCESS_INTERVAL
        await send_until_accepted(pair.robot, b"fresh")
        assert (await driver.receive()).payload == b"fresh"
        assert pair.gateway.get_statistics().datagrams.missed == 1


@run_in_event_loop
async def test_cancelled_receive_loses_no_datagram(pair):
    async with drive_pair(pair) as driver:
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(driver.receive(), 0.01)
        await send_until_accepted(pair.robot, b"frame")
        assert (await driver.receive()).payload == b"frame"


@run_in_event_loop
async def test_cancelled_receive_leaves_no_future(pair):
    def count_futures() -> int:
        gc.collect()
        return sum(isinstance(item, asyncio.Future) for item in gc.get_objects())

    async with mpdgram.AsyncDriver(pair.gateway) as driver:
        initial_count = count_futures()
        # An idle client's descriptor never becomes readable.
        with mock.patch.object(driver, "_wake_waiters"):
            for _ in range(50):
                with pytest.raises(asyncio.TimeoutError):
                    await asyncio.wait_for(driver.receive(), 0.001)
            assert count_futures() < initial_count + 10


@run_in_event_loop
async def test_wait_for_event_returns_reset_of_aborted_robot(pair):
    async with drive_pair(pair) as driver:
        pair.robot.abort()
        reset = await driver.wait_for_event(mpdgram.Reset, peer=0)
        assert reset.reason == mpdgram.ResetReason.CLOSED_BY_PEER


@pytest.mark.parametrize("method_name", ["start_shutdown", "abort"])
@run_in_event_loop
async def test_iteration_ends_when_endpoint_closes(unopened_pair, method_name):
    unopened_pair.open_gateway()
    async with mpdgram.AsyncDriver(unopened_pair.gateway) as driver:
        asyncio.get_running_loop().call_later(0.01, getattr(unopened_pair.gateway, method_name))
        assert [datagram async for datagram in driver] == []


@run_in_event_loop
async def test_exception_in_event_handler_aborts_endpoint_and_propagates(pair):
    with pytest.raises(ZeroDivisionError):
        async with mpdgram.AsyncDriver(pair.gateway, on_event=lambda event: 1 / 0) as driver:
            pair.robot.abort()
            await driver.receive()
    assert pair.gateway.is_closed


@pytest.mark.parametrize("error_class", [mpdgram.ClosedError, KeyError])
@run_in_event_loop
async def test_exception_in_event_handler_ends_any_wait_of_the_block(pair, error_class):
    with pytest.raises(error_class, match="from the handler"):
        handler = mock.Mock(side_effect=error_class("from the handler"))
        async with mpdgram.AsyncDriver(pair.gateway, on_event=handler):
            pair.robot.abort()
            await asyncio.sleep(10)
            handler.record_end_of_block()
    handler.record_end_of_block.assert_not_called()


@pytest.mark.parametrize("is_in_child_task", [False, True])
@pytest.mark.parametrize("uses_driver", [False, True])
@run_in_event_loop
async def test_exception_in_event_handler_interrupts_no_cleanup(
        pair, uses_driver, is_in_child_task):
    record_end_of_cleanup = mock.Mock()

    async def use_endpoint(driver):
        try:
            while not pair.gateway.is_closed:
                await (asyncio.wait_for(driver.receive(), TIMEOUT_S) if uses_driver
                       else asyncio.sleep(0))
        finally:
            await asyncio.sleep(0.1)
            record_end_of_cleanup()

    with pytest.raises(ZeroDivisionError):
        async with mpdgram.AsyncDriver(pair.gateway, on_event=lambda event: 1 / 0) as driver:
            pair.robot.abort()
            coroutine = use_endpoint(driver)
            await (asyncio.create_task(coroutine) if is_in_child_task else coroutine)
    record_end_of_cleanup.assert_called_once()


@run_in_event_loop
async def test_exception_in_event_handler_that_reached_block_allows_long_cleanup(pair):
    record_end_of_cleanup = mock.Mock()
    with pytest.raises(ZeroDivisionError):
        async with mpdgram.AsyncDriver(pair.gateway, on_event=lambda event: 1 / 0) as driver:
            pair.robot.abort()
            try:
                await asyncio.wait_for(driver.receive(), TIMEOUT_S)
            finally:
                await asyncio.sleep(2.2)
                record_end_of_cleanup()
    record_end_of_cleanup.assert_called_once()


@pytest.mark.parametrize("ending", ["exit", "close", "cancellation"])
@run_in_event_loop
async def test_exception_in_event_handler_reaches_block_before_a_slow_abort_ends(pair, ending):
    is_cleanup_done, results = threading.Event(), []
    destroy = blocking_library.mpdgram_destroy
    gc.collect()  # Endpoints of earlier tests must not be freed through the mock.

    def destroy_after_cleanup(pointer):
        is_done = is_cleanup_done.wait(10)
        time.sleep(0.1)
        destroy(pointer)
        results.append(is_done)

    with mock.patch.object(blocking_library, "mpdgram_destroy", destroy_after_cleanup):
        error_class = asyncio.CancelledError if ending == "cancellation" else ZeroDivisionError
        with pytest.raises(error_class):
            async with mpdgram.AsyncDriver(pair.gateway, on_event=lambda event: 1 / 0) as driver:
                pair.robot.start_shutdown()
                pair.robot.process()
                try:
                    await driver.receive()
                finally:
                    assert pair.gateway.is_closed
                    is_cleanup_done.set()
                    if ending == "close":
                        pair.gateway.close()
                        assert results
                    elif ending == "cancellation":
                        asyncio.current_task().cancel()
    assert results == [True]


async def receive_in_task_group(driver):
    async with asyncio.TaskGroup() as group:
        group.create_task(driver.receive())


async def receive_with_other_exception(driver):
    try:
        await driver.receive()
    except ZeroDivisionError as error:
        raise RuntimeError from error


@pytest.mark.parametrize("receive", [receive_in_task_group, receive_with_other_exception])
@run_in_event_loop
async def test_wrapped_exception_of_event_handler_allows_long_cleanup(pair, receive):
    record_end_of_cleanup = mock.Mock()
    with pytest.raises(ZeroDivisionError):
        async with mpdgram.AsyncDriver(pair.gateway, on_event=lambda event: 1 / 0) as driver:
            pair.robot.abort()
            try:
                await asyncio.create_task(receive(driver))
            finally:
                await asyncio.sleep(2.2)
                record_end_of_cleanup()
    record_end_of_cleanup.assert_called_once()


async def clean_up_after_task_group(driver, pair, clean_up):
    with contextlib.suppress(ExceptionGroup):
        await receive_in_task_group(driver)
    await clean_up()


async def clean_up_after_wait(driver, pair, clean_up):
    receiver = asyncio.create_task(driver.receive())
    await asyncio.wait([receiver])
    await clean_up()
    assert isinstance(receiver.exception(), ZeroDivisionError)


async def clean_up_after_closed_error(driver, pair, clean_up):
    with contextlib.suppress(mpdgram.ClosedError):
        while pair.gateway.get_statistics():
            await asyncio.sleep(0.001)
    await clean_up()


async def clean_up_in_child_task(driver, pair, clean_up):
    await asyncio.create_task(clean_up_after_closed_error(driver, pair, clean_up))


async def clean_up_in_generator(driver, pair, clean_up):
    async def read_commands():
        yield await clean_up_after_wait(driver, pair, clean_up)

    async for _ in read_commands():
        pass


async def call_after_failure(driver, handle_failure):
    with contextlib.suppress(ZeroDivisionError):
        await driver.receive()
    handle_failure()


async def clean_up_in_new_task(driver, pair, clean_up):
    async def start_cleanup():
        await asyncio.gather(driver.receive(), return_exceptions=True)
        group.create_task(clean_up())

    async with asyncio.TaskGroup() as group:
        group.create_task(start_cleanup())


async def clean_up_in_control_loop(driver, pair, clean_up):
    has_failed = asyncio.Event()
    reader = asyncio.create_task(call_after_failure(driver, has_failed.set))
    speed = 40
    while speed > 0:
        await asyncio.sleep(0.01)
        speed -= has_failed.is_set()
    await reader
    await clean_up()


@pytest.mark.parametrize("run_block", [
    clean_up_after_task_group, clean_up_after_wait, clean_up_after_closed_error,
    clean_up_in_child_task, clean_up_in_generator, clean_up_in_new_task,
    clean_up_in_control_loop])
@mock.patch("mpdgram._block_canceller._CLEANUP_TIMEOUT", 0.1)
@run_in_event_loop
async def test_exception_in_event_handler_allows_long_cleanup_outside_a_handler(pair, run_block):
    speeds = []

    async def ramp_down():
        for speed in reversed(range(10)):
            await asyncio.sleep(0.04)
            speeds.append(speed)

    with pytest.raises(ZeroDivisionError):
        async with mpdgram.AsyncDriver(pair.gateway, on_event=lambda event: 1 / 0) as driver:
            asyncio.get_running_loop().call_later(0.02, pair.robot.abort)
            await run_block(driver, pair, ramp_down)
    assert speeds[-1:] == [0]


@run_in_event_loop
async def test_exception_in_event_handler_ends_polling_loop(pair):
    deadline = time.monotonic() + 10
    with pytest.raises(ZeroDivisionError):
        async with mpdgram.AsyncDriver(pair.gateway, on_event=lambda event: 1 / 0) as driver:
            receiver = asyncio.create_task(driver.receive())
            pair.robot.abort()
            while time.monotonic() < deadline:
                await asyncio.sleep(0.001)
    assert time.monotonic() < deadline
    assert isinstance(receiver.exception(), ZeroDivisionError)


@pytest.mark.parametrize("receiver_count", [0, 1])
@run_in_event_loop
async def test_exception_in_event_handler_ends_a_later_wait(pair, receiver_count):
    deadline = time.monotonic() + 10
    with pytest.raises(ZeroDivisionError):
        async with mpdgram.AsyncDriver(pair.gateway, on_event=lambda event: 1 / 0) as driver:
            asyncio.gather(*[driver.receive() for _ in range(receiver_count)],
                           return_exceptions=True)
            pair.robot.abort()
            while not pair.gateway.is_closed:
                await asyncio.sleep(0.001)
            await asyncio.sleep(10)
    assert time.monotonic() < deadline


@run_in_event_loop
async def test_exception_in_event_handler_interrupts_no_cleanup_of_generator(pair):
    record_end_of_cleanup = mock.Mock()

    async def read_commands(driver):
        try:
            yield await asyncio.wait_for(driver.receive(), TIMEOUT_S)
        finally:
            await asyncio.sleep(0.1)
            record_end_of_cleanup()

    with pytest.raises(ZeroDivisionError):
        async with mpdgram.AsyncDriver(pair.gateway, on_event=lambda event: 1 / 0) as driver:
            pair.robot.abort()
            async for _ in read_commands(driver):
                pass
    record_end_of_cleanup.assert_called_once()


@run_in_event_loop
async def test_other_tasks_run_while_a_datagram_is_always_ready(unopened_pair):
    unopened_pair.open_gateway()
    async with mpdgram.AsyncDriver(unopened_pair.gateway) as driver:
        other_task = asyncio.create_task(asyncio.sleep(0.01))
        deadline = time.monotonic() + 5
        with mock.patch.object(unopened_pair.gateway, "receive", lambda: "datagram"):
            while not other_task.done():
                assert time.monotonic() < deadline
                await driver.receive()


@run_in_event_loop
async def test_drives_endpoint_that_reuses_the_descriptor_of_an_aborted_one(tmp_path):
    config = mpdgram.ClientConfig(socket_path=tmp_path, allows_absent_daemon=True)
    aborted_client = mpdgram.open_client(config)
    async with mpdgram.AsyncDriver(aborted_client):
        aborted_client.abort()
        client, is_processed = mpdgram.open_client(config), asyncio.Event()
        async with mpdgram.AsyncDriver(client):
            with mock.patch.object(client, "process", is_processed.set):
                await asyncio.wait_for(is_processed.wait(), 10)


def test_concurrent_aborts_free_the_endpoint_once(pair):
    handle, destroy, pointers = pair.gateway._handle, blocking_library.mpdgram_destroy, []
    barrier, lock = threading.Barrier(2), handle._lock

    class ContendedLock:
        """Lets neither thread in before both have seen the endpoint."""

        def __enter__(self):
            barrier.wait(TIMEOUT_S)
            lock.acquire()

        def __exit__(self, *_):
            lock.release()

    def record_destroy(pointer):
        pointers.append(pointer)
        destroy(pointer)

    gc.collect()
    with mock.patch.object(handle, "_lock", ContendedLock()), mock.patch.object(
            blocking_library, "mpdgram_destroy", record_destroy):
        thread = threading.Thread(target=handle.release)
        thread.start()
        handle.release()
        thread.join()
    assert len(pointers) == 1
