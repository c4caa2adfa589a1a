"""Local clients look up their unknown outcomes in the output of `mpdgram reconcile`."""

import contextlib
import json
import resource
import signal
import time
from collections.abc import Iterator
from typing import Any

import pytest

from daemons import Fleet, Link
from local_clients import ClientGroup, RecordingClient, mpdgram
from real_time import RealTimeChecks

CHANNEL = 7
LOSSY_PATH = '[[path]]\nname="a"\ndelay_ms=5\nloss_percent=10\n'

Position = tuple[int, int | None]  # An epoch and a sequence number.


def list_used_ids(sender: RecordingClient) -> dict[int, range]:
    """Return the span of the send identifiers that were not refused, for each epoch."""
    spans: dict[int, range] = {}
    for report in sender.get_events(mpdgram.OutcomeReport):
        if report.outcome != mpdgram.Outcome.REFUSED:
            ids = range(report.first_send_id, report.first_send_id + report.count)
            span = spans.get(report.epoch, ids)
            spans[report.epoch] = range(min(span.start, ids.start), max(span.stop, ids.stop))
    return spans


class Stream:
    """Datagrams from the clients of one daemon to a client of another, over a lossy path."""

    def __init__(self, fleet: Fleet, clients: ClientGroup, real_time: RealTimeChecks) -> None:
        self._fleet, self._clients, self._real_time = fleet, clients, real_time
        self._operator_key = fleet.authorize_operator("alice")
        robot_key = fleet.authorize_robot("r1")
        gateway = fleet.start_gateway()
        _, paths = fleet.start_emulator(LOSSY_PATH, [gateway])
        self.daemons = {"gateway": gateway, "r1": fleet.start_robot(robot_key, [gateway], *paths)}
        self._payloads: dict[tuple[RecordingClient, int], bytes] = {}
        self._senders: list[RecordingClient] = []
        self.rows: dict[Position, str] = {}  # Of the latest list_results.
        self._ranges: list[dict[str, Any]] = []

    def list_delivered_positions(self) -> set[Position]:
        return {(report.epoch, report.first_sequence + offset)
                for sender in self._senders for report in sender.get_events(mpdgram.OutcomeReport)
                if report.outcome == mpdgram.Outcome.DELIVERED for offset in range(report.count)}

    def start_operator(self) -> None:
        self.daemons["alice"] = self._fleet.start_operator(
            self._operator_key, "r1", [self.daemons["gateway"]], "--timeout-s=30")
        self.daemons["alice"].wait_for_log("holding the lease")

    def attach_clients(self, sender_name: str, receiver_name: str, sender_count: int = 2) -> None:
        self._senders = [self._clients.attach_client(self.daemons[sender_name])
                         for _ in range(sender_count)]
        # The first client sends more, so that some identifiers are its alone.
        self._active_senders = [*self._senders, *self._senders[:1] * 2]
        self._receiver = self._clients.attach_client(self.daemons[receiver_name], [CHANNEL])

    def replace_senders(self, sender_name: str) -> None:
        self._active_senders = [self._clients.attach_client(self.daemons[sender_name])]
        self._senders += self._active_senders

    def send_datagrams(self) -> None:
        """Send until some datagrams are lost, and others are read but have no outcome yet."""
        initial_count = len(self._list_unknown_outcomes())

        def send_once() -> bool:
            for sender in self._active_senders:
                payload = b"%d" % len(self._payloads)
                peers = [event.peer for event in sender.get_events(mpdgram.Connected)]
                if not peers:
                    continue
                with contextlib.suppress(mpdgram.RefusedError):
                    send_id = sender.client.send(payload, channel=CHANNEL, lifetime=0.5,
                                                 peer=peers[-1])
                    self._payloads[sender, send_id] = payload
            return len(self._list_unknown_outcomes()) >= initial_count + 10

        self._clients.wait_until(send_once, "ten outcomes are unknown")
        end_time = time.monotonic() + 0.1
        self._clients.wait_until(lambda: send_once() and time.monotonic() > end_time, "100 ms")

    def wait_for_outcomes(self) -> None:
        self._clients.wait_until(
            lambda: sum(len(sender.get_outcomes()) for sender in self._senders)
            == len(self._payloads), "each datagram has an outcome")

    def pause_receiver(self) -> None:
        self._receiver.is_receiving = False

    def stop_daemons(self) -> None:
        self.wait_for_outcomes()
        self.pause_receiver()
        for daemon in reversed(self.daemons.values()):
            daemon.stop()

    def list_results(self, robot_name: str, direction: str) -> list[tuple[str | None, bool]]:
        """Return the resolution of each unknown outcome, and whether the datagram was read."""
        result = self._fleet.run_command(
            "reconcile", *(daemon.state_directory for daemon in self.daemons.values()))
        assert result.returncode == 0, result.stderr
        self._ranges = [row for row in json.loads(result.stdout)["ranges"]
                        if robot_name in row["robot"] and row["direction"] == direction]
        rows: list[tuple[Position, str]] = [
            ((row["epoch"], row["first_sequence"] + offset), row["resolution"])
            for row in self._ranges for offset in range(row["count"])]
        rows += [((epoch, sequence), row["resolution"]) for row in self._ranges
                 for _, (epoch, sequence) in self._list_unknown_outcomes()
                 if (row["count"], row["epoch"]) == (0, epoch) and sequence is not None
                 and sequence >= row["first_sequence"]]
        resolutions: dict[Position, str] = dict(rows)
        assert len(resolutions) == len(rows), "a position has several rows"
        self.rows = resolutions
        read_payloads = set(self._receiver.get_payloads())
        return [("not_transmitted" if position[1] is None else resolutions.get(position),
                 payload in read_payloads) for payload, position in self._list_unknown_outcomes()]

    def check_results(self, robot_name: str, direction: str, has_crashed: bool = False) -> None:
        results = self.list_results(robot_name, direction)
        undecided = {("indeterminate", False), ("indeterminate", True)}
        after_crash = ({("not_transmitted", False), ("indeterminate", False)} if has_crashed
                       else set())
        assert len(results) >= 10
        assert set(results) <= {("delivered", True), ("not_delivered", False),
                                *undecided, *after_crash}
        # A stall can outlast the timeout of a release or a claim, and then no log has the answer.
        self._real_time.check_count(sum(result in undecided - after_crash for result in results), 0,
                                    "indeterminate outcomes", per_stall=len(results))
        expected = {("not_delivered", False), *[("delivered", True)] * has_crashed}
        self._real_time.check_count(len(expected - set(results)), 0, "resolutions are absent",
                                    per_stall=len(expected))

    def check_send_ids(self, is_operator: bool) -> None:
        """Require the client's identifier in each row, as `first_send_id` only if it is unique."""
        rows = {(row["epoch"], row["first_sequence"] + offset):
                [row["client"], *(None if row[field] is None else row[field] + offset
                                  for field in ("client_send_id", "first_send_id"))]
                for row in self._ranges for offset in range(row["count"])}
        positions = dict(self._list_unknown_outcomes())
        clients = set()
        for (sender, send_id), payload in self._payloads.items():
            if position := positions.get(payload):
                shared_epochs = {epoch for other in self._senders if other is not sender
                                 for epoch, ids in list_used_ids(other).items() if send_id in ids}
                permitted_ids = ([None] if is_operator or position[0] in shared_epochs
                                 else [None, send_id] if shared_epochs else [send_id])
                client, client_send_id, first_send_id = rows.pop(position)
                assert client_send_id == send_id
                assert first_send_id in permitted_ids
                clients.add((sender, client))
        assert len(clients) == len(dict(clients)) == len({client for _, client in clients})
        assert all(fields == [None] * 3 for fields in rows.values())

    def _list_unknown_outcomes(self) -> list[tuple[bytes, Position]]:
        return [(self._payloads[sender, report.first_send_id + offset],
                 (report.epoch,
                  None if report.first_sequence is None else report.first_sequence + offset))
                for sender in self._senders for report in sender.get_events(mpdgram.OutcomeReport)
                if report.outcome == mpdgram.Outcome.UNKNOWN for offset in range(report.count)]


@pytest.fixture
def stream(fleet: Fleet, real_time: RealTimeChecks) -> Iterator[Stream]:
    with contextlib.closing(ClientGroup()) as clients:
        yield Stream(fleet, clients, real_time)


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "crash"])
@pytest.mark.parametrize(("sender_name", "receiver_name", "direction"), [
    ("r1", "gateway", "up"), ("gateway", "r1", "down"), ("alice", "r1", "up")])
def test_row_of_each_unknown_outcome_agrees_with_the_receiver(
        stream: Stream, sender_name: str, receiver_name: str, direction: str,
        stop_signal: signal.Signals) -> None:
    if sender_name == "alice":
        stream.start_operator()
    stream.attach_clients(sender_name, receiver_name)
    stream.send_datagrams()
    stream.daemons[sender_name].stop(stop_signal)
    stream.stop_daemons()

    stream.check_results("alice" if sender_name == "alice" else "r1", direction,
                         has_crashed=stop_signal == signal.SIGKILL)


def test_confirmed_commands_have_no_rows_after_release(stream: Stream) -> None:
    stream.start_operator()
    stream.attach_clients("alice", "r1")
    stream.send_datagrams()
    assert stream.daemons["alice"].stop() == 0
    stream.stop_daemons()

    stream.list_results("alice", "up")
    assert not stream.list_delivered_positions() & stream.rows.keys()


def test_commands_are_resolved_after_their_gateway_has_crashed(stream: Stream) -> None:
    stream.start_operator()
    stream.attach_clients("alice", "r1")
    stream.send_datagrams()
    stream.daemons["gateway"].stop(signal.SIGKILL)
    stream.stop_daemons()

    stream.check_results("alice", "up", has_crashed=True)


def test_commands_have_rows_after_write_errors_of_the_operator(stream: Stream) -> None:
    stream.start_operator()
    stream.attach_clients("alice", "r1")
    stream.send_datagrams()
    for size_limit in (0, resource.RLIM_INFINITY):
        resource.prlimit(stream.daemons["alice"].popen.pid, resource.RLIMIT_FSIZE,
                         (size_limit, resource.RLIM_INFINITY))
        stream.send_datagrams()
        stream.send_datagrams()
    stream.stop_daemons()

    stream.check_results("alice", "up")


def test_commands_of_two_takeovers_have_different_rows(stream: Stream) -> None:
    stream.start_operator()
    stream.attach_clients("alice", "r1")
    stream.send_datagrams()
    assert stream.daemons["alice"].stop() == 0
    stream.wait_for_outcomes()
    stream.start_operator()
    stream.send_datagrams()
    stream.stop_daemons()

    stream.check_results("alice", "up")


@pytest.mark.parametrize("senders", ["one", "concurrent", "successive"])
@pytest.mark.parametrize(("sender_name", "receiver_name", "direction"), [
    ("r1", "gateway", "up"), ("gateway", "r1", "down"), ("alice", "r1", "up")])
def test_rows_have_the_unambiguous_send_ids_of_clients(
        stream: Stream, sender_name: str, receiver_name: str, direction: str, senders: str) -> None:
    if sender_name != "gateway":
        stream.start_operator()  # The daemon's lease messages come between the clients' datagrams.
    stream.attach_clients(sender_name, receiver_name, 2 if senders == "concurrent" else 1)
    stream.send_datagrams()
    if senders == "successive":
        stream.replace_senders(sender_name)
        stream.send_datagrams()
    stream.stop_daemons()

    stream.check_results("alice" if sender_name == "alice" else "r1", direction)
    stream.check_send_ids(is_operator=sender_name == "alice")


def test_last_datagram_of_a_crashed_daemon_has_a_row(fleet: Fleet, link: Link) -> None:
    with contextlib.closing(ClientGroup()) as clients:
        sender = clients.attach_client(link.robot)
        clients.wait_until(
            lambda: "connected" in fleet.run_command("events", link.robot.state_directory).stdout,
            "the robot has logged the connection")
        link.gateway.stop(signal.SIGKILL)
        with contextlib.suppress(mpdgram.RefusedError):
            sender.client.send(b"", lifetime=2)
        link.robot.stop(signal.SIGKILL)
    rows = json.loads(fleet.run_command("reconcile", fleet.directory).stdout)["ranges"]
    # The second case is that of a commit between the send and the crash.
    assert [(row["first_sequence"], row["count"], row["resolution"]) for row in rows
            if row["direction"] == "up"] in (
        [(0, 0, "indeterminate")], [(0, 1, "indeterminate"), (1, 0, "indeterminate")])


def test_datagrams_that_the_operator_has_not_read_are_resolved(stream: Stream) -> None:
    stream.start_operator()
    stream.attach_clients("r1", "alice")
    stream.send_datagrams()
    stream.pause_receiver()
    stream.send_datagrams()
    stream.stop_daemons()

    stream.check_results("r1", "up")
