"""The library examples in C++ and C."""

import re
import signal
import statistics

import pytest

from daemons import wait_until
from example_programs import start_examples, wait_for_more_datagrams


@pytest.fixture
def examples_directory(mpdgram_binary):
    return mpdgram_binary.parent / "examples"


def test_robot_stops_while_gateway_is_silent(fleet, examples_directory):
    gateway, robot = start_examples(fleet, examples_directory, "safe_stop")

    def wait_for_state(state):
        wait_until(lambda: robot.read_log().splitlines()[-1].startswith(state), state)

    robot.wait_for_log("moving: forward")
    gateway.send_signal(signal.SIGSTOP)
    wait_for_state("stopped")
    gateway.send_signal(signal.SIGCONT)
    wait_for_state("moving")


def wait_for_bit_rate(encoder, minimum, maximum):
    def is_in_range():
        bit_rates = list(map(int, re.findall(r"(\d+) bit/s", encoder.read_log())))[-50:]
        return len(bit_rates) == 50 and minimum <= statistics.median(bit_rates) <= maximum

    wait_until(is_in_range, f"the median bit rate of 50 frames is {minimum} to {maximum}")


def test_encoder_reaches_its_maximum_on_a_fast_path(fleet, examples_directory):
    gateway, encoder = start_examples(fleet, examples_directory, "adaptive_encoder")
    wait_for_bit_rate(encoder, 4e6, 4e6)
    wait_for_more_datagrams(gateway)


def test_encoder_follows_capacity_down_and_up(fleet, examples_directory, network):
    network.attach_modems()
    _, encoder = start_examples(fleet, examples_directory, "adaptive_encoder", network)
    wait_for_bit_rate(encoder, 3e6, 4e6)
    for modem in network.modems:
        modem.run_script("tc qdisc add dev wan root tbf rate 750kbit burst 1600 latency 300ms")
    wait_for_bit_rate(encoder, 0.5e6, 1.5e6)
    for modem in network.modems:
        modem.run_script("tc qdisc delete dev wan root")
    wait_for_bit_rate(encoder, 3e6, 4e6)
