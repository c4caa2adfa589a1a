"""One robot and one gateway in the namespaces of namespaces.py."""

import itertools
import time

from daemons import send_until_received, wait_until
from namespaces import GATEWAY_IPV4
from real_time import RealTimeChecks

CHANNEL_ADDRESS = "127.0.0.1:5000"
ALL_MODEMS = "name=lte,device=wwan*"
PRIMARY = "name=primary,device=wwan0"
METERED_BACKUP = "name=backup,device=wwan1,priority=1,metered=true"
WORKING = ("active", "standby")


def get_paths(daemon):
    return {path["name"]: path for peer in daemon.get_status()["peers"] for path in peer["paths"]}


def wait_for_path(daemon, name, *statuses):
    wait_until(
        lambda: get_paths(daemon).get(name, {}).get("status") in statuses,
        f"path {name} is one of {statuses}",
    )


class Deployment:
    """One robot and one gateway in `network`, each with a UDP application on channel 1."""

    def __init__(self, fleet, network):
        self.fleet = fleet
        self.network = network
        self.payload_numbers = itertools.count()
        with network.robot.enter_network():
            self.sender = fleet.open_application()
        with network.gateway.enter_network():
            self.receiver = fleet.open_application()

    def start_daemons(
        self, *paths, host=GATEWAY_IPV4, listen="0.0.0.0", gateway_arguments=(), robot_arguments=()
    ):
        key = self.fleet.authorize_robot("robot")
        self.gateway = self.fleet.start_gateway(
            "--channel", f"id=1,forward={self.receiver.address}", *gateway_arguments,
            listen=f"{listen}:7000", prefix=self.network.gateway.prefix,
        )
        self.gateway.contact = f"{self.gateway.key.public_key}@{host}:7000"
        self.robot = self.fleet.start_robot(
            key, [self.gateway], "--channel", f"id=1,listen={CHANNEL_ADDRESS},lifetime_ms=1000",
            *(argument for path in paths for argument in ("--path", path)), *robot_arguments,
            is_connection_expected=False, prefix=self.network.robot.prefix,
        )

    def start_on_both_modems(self):
        self.network.attach_modems()
        self.start_daemons(ALL_MODEMS)
        self.wait_for_working_paths("lte/wwan0", "lte/wwan1")

    def wait_for_working_paths(self, *names):
        for name, daemon in itertools.product(names, (self.robot, self.gateway)):
            wait_for_path(daemon, name, *WORKING)

    def wait_for_only_source(self, host):
        def has_only_source(peer):
            return [path["remote_address"].split(":")[0] for path in peer["paths"]] == [host]

        self.gateway.wait_for_peer(has_only_source, f"the robot's only path comes from {host}")

    def check_no_reconnect(self, real_time: RealTimeChecks) -> None:
        real_time.check_count(self.robot.get_status()["connections_established"], 1, "connections")

    def make_payload(self, size=1200):
        return str(next(self.payload_numbers)).encode().ljust(size)

    def exchange_datagrams(self):
        """Waits until a datagram arrives at the gateway, and then a reply at the robot."""
        payload = self.make_payload()
        source = send_until_received(self.sender, CHANNEL_ADDRESS, self.receiver, payload)
        send_until_received(self.receiver, source, self.sender, payload)

    def send_stream(self, count=50):
        """Sends `count` datagrams at 200 per second, and returns whether all of them arrived."""
        payloads = [self.make_payload() for _ in range(count)]
        for payload in payloads:
            self.sender.send_datagram(payload, CHANNEL_ADDRESS)
            time.sleep(0.005)
        return set(payloads) <= set(self.receiver.receive_payloads(0.1))

    def wait_for_lossless_stream(self):
        wait_until(self.send_stream, "50 consecutive datagrams arrive")

    def stream_until(self, condition, description):
        def check_after_stream():
            self.send_stream()
            return condition()

        wait_until(check_after_stream, description)

    def get_payload_limit(self, path_name):
        return get_paths(self.robot)[path_name]["max_payload_size"]
