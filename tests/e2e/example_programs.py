"""Runs the compiled programs of examples/."""

import re

from daemons import wait_until
from namespaces import GATEWAY_IPV4


def start_examples(fleet, directory, robot_name, network=None):
    """Returns command_gateway and the robot program `robot_name`, in `network` or on loopback."""
    gateway_key, robot_key = fleet.create_key("gateway"), fleet.create_key("robot")
    address = f"{GATEWAY_IPV4}:7000" if network else fleet.allocate_address()
    gateway = fleet.start_process(
        "gateway", *(network.gateway.prefix if network else ()), directory / "command_gateway",
        gateway_key.path, fleet.directory / "gateway", robot_key.public_key, address,
    )
    gateway.wait_for_log("listening")
    robot = fleet.start_process(
        "robot", *(network.robot.prefix if network else ()), directory / robot_name,
        robot_key.path, fleet.directory / "robot", gateway_key.public_key, address,
        "wwan*" if network else "lo",
    )
    return gateway, robot


def wait_for_more_datagrams(gateway, count=200):
    def get_received_count():
        return max(map(int, re.findall(r"received (\d+),", gateway.read_log())), default=0)

    expected_count = get_received_count() + count
    wait_until(lambda: get_received_count() >= expected_count, f"{count} more datagrams arrive")


def check_video_survives_each_modem(fleet, directory, network):
    """Streams from adaptive_encoder while first one modem fails silently and then the other."""
    network.attach_modems()
    gateway, _ = start_examples(fleet, directory, "adaptive_encoder", network)
    for modem in network.modems:
        wait_for_more_datagrams(gateway)
        modem.drop_packets("meta l4proto udp")
        # The next report may still include datagrams from before the failure.
        gateway.wait_for_log("received", gateway.read_log().count("received") + 1)
        wait_for_more_datagrams(gateway)
        modem.run_script("nft flush chain inet modem faults")
    assert "reset" not in gateway.read_log()
