"""Planned moves keep the order and the operator of real daemons."""

import contextlib
import itertools
import signal
import threading
import time
from collections.abc import Iterator
from typing import NamedTuple

import pytest

from daemons import Daemon, Fleet, Link, UdpApplication, wait_until
from local_clients import ClientGroup, mpdgram
from real_time import RealTimeChecks
from takeover import Takeover, send_command

DEFAULT_LIFETIME_MS = 150
# The numbers that expire if a daemon stalls for 350 ms.
MAX_STALL_LOSS_COUNT = 50
STALLED_CHANNEL = 9
READ_CHANNEL = 10


class Stream(NamedTuple):
    numbers: list[int]  # In the order of arrival.
    send_times: list[float]  # By number.

    def list_loss_times(self) -> list[float]:
        """Returns the send times of the numbers that are missing between the first and the last."""
        missing_numbers = set(range(self.numbers[0], self.numbers[-1])) - set(self.numbers)
        return [self.send_times[number] for number in sorted(missing_numbers)]


@contextlib.contextmanager
def record_stream(sender: UdpApplication, address: str,
                  receiver: UdpApplication) -> Iterator[Stream]:
    """Sends consecutive numbers during the block, and until 300 later ones have arrived."""
    stream = Stream([], [])
    is_stopped = threading.Event()

    def send_numbers() -> None:
        for number in itertools.takewhile(lambda _: not is_stopped.wait(0.004), itertools.count()):
            stream.send_times.append(time.monotonic())
            sender.send_datagram(b"%d" % number, address)
            stream.numbers.extend(map(int, filter(bytes.isdigit, receiver.receive_payloads())))

    thread = threading.Thread(target=send_numbers)
    thread.start()
    try:
        yield stream
        sent_count = len(stream.send_times)
        wait_until(lambda: sum(number >= sent_count for number in list(stream.numbers)) >= 300,
                   "the stream continues")
    finally:
        is_stopped.set()
        thread.join()


def check_stream(stream: Stream, lifetime_ms: int, real_time: RealTimeChecks) -> None:
    """With the default lifetime, a distant robot refuses numbers."""
    assert stream.numbers == sorted(set(stream.numbers))
    if lifetime_ms > DEFAULT_LIFETIME_MS:
        real_time.check_losses(stream.list_loss_times(), 0, lifetime_ms / 1000)


def start_again(gateway: Daemon) -> None:
    gateway.start()
    gateway.wait_for_log("started with public key")


@pytest.mark.parametrize("lifetime_ms", [DEFAULT_LIFETIME_MS, 2000])
def test_move_keeps_order_on_long_and_unequal_paths(
    fleet: Fleet, lifetime_ms: int, real_time: RealTimeChecks
) -> None:
    key, server = fleet.authorize_robot("r1"), fleet.open_application()
    gateways = [fleet.start_gateway(f"--channel=id=1,forward={server.address}", name=f"g{index}")
                for index in range(2)]
    _, paths = fleet.start_emulator(
        'gateways = 2\npath = [{name = "a", delay_ms = 60}, {name = "b", delay_ms = 70}]', gateways)
    address = fleet.allocate_address()
    robot = fleet.start_robot(key, gateways, *paths,
                              f"--channel=id=1,listen={address},lifetime_ms={lifetime_ms}")
    link = Link(fleet.open_application(), address, robot, gateways, server)
    link.send_uplink(b"first")
    time.sleep(1)
    with record_stream(link.client, address, server) as stream:
        for _ in range(5):
            time.sleep(2)
            gateway = link.gateway
            gateway.stop()
            start_again(gateway)
    check_stream(stream, lifetime_ms, real_time)


@pytest.mark.parametrize("lifetime_ms", [DEFAULT_LIFETIME_MS, 2000])
def test_rolling_restart_loses_nothing_of_a_driven_robot(
    fleet: Fleet, lifetime_ms: int, real_time: RealTimeChecks
) -> None:
    takeover = Takeover(fleet, 2, robot_fields=f",lifetime_ms={lifetime_ms}")
    link, operator = takeover.link, takeover.start_operator("alice")
    send_command(operator, link, b"drive")
    first_gateway = link.gateway
    first_gateway.stop()
    time.sleep(11)  # The operator now retries only every 0.5 to 1 s.
    with record_stream(link.client, link.robot_address, operator.console) as stream:
        time.sleep(1)
        second_gateway = link.gateway
        start_again(first_gateway)
        second_gateway.stop()
    check_stream(stream, lifetime_ms, real_time)
    real_time.check_losses(stream.list_loss_times(), MAX_STALL_LOSS_COUNT, 2)


@pytest.mark.parametrize(("gateway_count", "lease_ms"), [(2, 1000), (3, 3000)])
def test_robot_leaves_gateway_that_only_its_operator_has_lost(
    fleet: Fleet, gateway_count: int, lease_ms: int
) -> None:
    """The operator loses all gateways but one, which need not have the robot's standby."""
    takeover = Takeover(fleet, gateway_count, robot_arguments=[f"--lease-ms={lease_ms}"])
    link = takeover.link
    emulator, (option, path) = takeover.start_operator_link("delay_ms = 1\n")
    name, _, *relays = path.split(",")
    direct_index = link.gateways.index(link.gateway) - 1
    relays[direct_index] = f"via={link.gateways[direct_index].address}"
    operator = takeover.start_operator("alice", "--timeout-s=30", option, ",".join([name, *relays]))
    send_command(operator, link, b"before")

    emulator.stop(signal.SIGKILL)

    send_command(operator, link, b"after")
    assert link.gateway is link.gateways[direct_index]


def test_stopped_client_of_operator_keeps_outcomes_of_other_channels(
    fleet: Fleet, real_time: RealTimeChecks
) -> None:
    takeover = Takeover(fleet, 2)
    operator = takeover.start_operator("alice")
    operator.wait_for_log("holding the lease")
    with contextlib.closing(ClientGroup()) as clients:
        sender = clients.attach_client(takeover.link.robot)
        stalled = clients.attach_client(operator, [STALLED_CHANNEL])
        reader = clients.attach_client(operator, [READ_CHANNEL])
        clients.send_until_received(sender, [stalled], b"first", channel=STALLED_CHANNEL)
        clients.send_until_received(sender, [reader], b"first", channel=READ_CHANNEL)
        stalled.is_receiving = False

        def send_unread_datagram() -> bool:
            with contextlib.suppress(mpdgram.RefusedError):
                sender.client.send(b"unread", channel=STALLED_CHANNEL, lifetime=2)
                return True
            return False

        def is_delivered_across_move(token: int) -> bool:
            clients.wait_until(send_unread_datagram, "the unread datagram is accepted")
            clients.send_until_received(sender, [reader], b"%d" % token, channel=READ_CHANNEL,
                                        token=token)
            gateway = takeover.link.gateway
            gateway.stop()
            start_again(gateway)
            outcomes = clients.wait_until(
                lambda: [report.outcome for report in sender.get_events(mpdgram.OutcomeReport)
                         if report.first_token == token], "the outcome of the read datagram")
            return set(outcomes) == {mpdgram.Outcome.DELIVERED}

        real_time.check_condition(is_delivered_across_move(1000), "the outcome `delivered`")
