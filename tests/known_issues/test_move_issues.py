"""Known issues of planned moves."""

import contextlib
import itertools
import threading
import time

from daemons import Link
from expected_failure import check_promise, known_issue
from takeover import Takeover, send_command


@contextlib.contextmanager
def check_stream(sender, address, receiver):
    """Sends numbers during the block. The promise is that they arrive consecutively."""
    numbers, is_stopped = [], threading.Event()

    def send_numbers():
        for number in itertools.takewhile(lambda _: not is_stopped.wait(0.004), itertools.count()):
            sender.send_datagram(b"%d" % number, address)
            numbers.extend(map(int, filter(bytes.isdigit, receiver.receive_payloads())))

    thread = threading.Thread(target=send_numbers)
    thread.start()
    try:
        yield
        time.sleep(1.5)
    finally:
        is_stopped.set()
        thread.join()
    assert len(numbers) > 100
    steps = [pair for pair in zip(numbers, numbers[1:]) if pair[1] != pair[0] + 1]
    check_promise(not steps, f"consecutive arrivals: {steps}")


def start_again(gateway):
    gateway.start()
    gateway.wait_for_log("started with public key")


@known_issue("A planned move can lose or reorder accepted data")
def test_move_keeps_order_on_long_and_unequal_paths(fleet):
    key, server = fleet.authorize_robot("r1"), fleet.open_application()
    gateways = [fleet.start_gateway(f"--channel=id=1,forward={server.address}", name=f"g{index}")
                for index in range(2)]
    _, paths = fleet.start_emulator(
        'gateways = 2\npath = [{name = "a", delay_ms = 60}, {name = "b", delay_ms = 70}]', gateways)
    address = fleet.allocate_address()
    robot = fleet.start_robot(key, gateways, *paths, f"--channel=id=1,listen={address}")
    link = Link(fleet.open_application(), address, robot, gateways, server)
    link.send_uplink(b"first")
    time.sleep(1)
    with check_stream(link.client, address, server):
        for _ in range(5):
            time.sleep(2)
            gateway = link.gateway
            gateway.stop()
            start_again(gateway)


@known_issue("A driven robot moves before its operator has reached the new gateway")
def test_rolling_restart_loses_nothing_of_a_driven_robot(fleet):
    takeover = Takeover(fleet, 2)
    link, operator = takeover.link, takeover.start_operator("alice")
    send_command(operator, link, b"drive")
    first_gateway = link.gateway
    first_gateway.stop()
    time.sleep(11)  # The operator now retries only every 0.5 to 1 s.
    with check_stream(link.client, link.robot_address, operator.console):
        time.sleep(1)
        second_gateway = link.gateway
        start_again(first_gateway)
        second_gateway.stop()
