"""Helpers for the tests of UDP channels."""

import json
import struct
import time
from collections import namedtuple

from daemons import Fleet, UdpApplication, format_address, wait_until
from namespaces import Host

ROBOT_ADDRESS = "127.0.0.1:5000"
RECEIPT_HEADER = struct.Struct(">8sBBHIQQ16s")
RECEIPT_MAGIC = bytes.fromhex("894d5044c71eb45a")


class ReceiptApplication(UdpApplication):
    """The application of a channel with receipts=true. It sends `receipt_type` for each read."""

    receipt_type = 0

    def receive_datagram(self, timeout_s: float = 0) -> tuple[bytes, str] | None:
        self.socket.settimeout(timeout_s)
        try:
            data, source = self.socket.recvfrom(65536)
        except (TimeoutError, BlockingIOError):
            return None
        magic, version, flags, port, _, _, _, token = RECEIPT_HEADER.unpack_from(data)
        assert (magic, version) == (RECEIPT_MAGIC, 2)
        if not flags & 1:
            self.socket.sendto(bytes([2, self.receipt_type]) + token, (source[0], port))
        self.history.append(data[RECEIPT_HEADER.size:])
        return self.history[-1], format_address(source)


def open_receipt_application(fleet: Fleet, host: Host | None = None,
                             ip_address: str = "0.0.0.0") -> ReceiptApplication:
    """Bind port 6000 of `host`, or without one a free loopback port."""
    if host is None:
        application = ReceiptApplication(port=fleet.allocate_port())
    else:
        with host.enter_network():
            application = ReceiptApplication(ip_address, 6000)
    fleet.enter_context(application.socket)
    return application


def get_drop_count(daemon, reason):
    return daemon.get_status()["channels"]["dropped"].get(reason, 0)


def send_until_dropped(sender, address, daemon, reason, payload=b"dropped"):
    expected_count = get_drop_count(daemon, reason) + 3

    def send_once():
        sender.send_datagram(payload, address)
        return get_drop_count(daemon, reason) >= expected_count

    wait_until(send_once, f"datagrams are dropped as {reason}")


def reconcile_logs(fleet, *daemons):
    for daemon in daemons:
        assert daemon.stop() == 0
    result = fleet.run_command("reconcile", *[daemon.state_directory for daemon in daemons])
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)["summary"]


def add_rule(host, chain_type, hook, rule):
    host.run_script(f"nft 'add table inet test; add chain inet test {hook}_rules "
                    f"{{ type {chain_type} hook {hook} priority -100; {rule}; }}'")


def attach_application_host(network):
    """Returns a second host at 10.5.0.2, which reaches `network.gateway` at 10.5.0.1."""
    host, application_host = network.gateway, network.robot
    host.run_script(
        f"ip link add name lan up type veth peer name lan netns {application_host.holder.pid}",
        "ip address add 10.5.0.1/24 dev lan",
    )
    application_host.run_script("ip link set lan up", "ip address add 10.5.0.2/24 dev lan",
                                "ip route add default via 10.5.0.1")
    return application_host


def open_application(fleet, host, ip_address="0.0.0.0", port=6000):
    with host.enter_network():
        return fleet.open_application(ip_address, port)


class Uplink(namedtuple("Uplink", "client robot gateway")):
    """A robot and its gateway on one host, with `client` on the robot's channel 1."""

    def send_datagrams(self, count, receiver=None, burst_size=1):
        """Sends `count` datagrams, which `receiver` reads, and waits for their outcomes.

        The sizes within a burst increase, so that the gateway sends each datagram separately.
        Returns how many were `delivered`.
        """
        def get_final_counters():
            if receiver:
                receiver.receive_payloads()
            counters = self.robot.get_status()["datagrams"]
            outcome_count = counters["acknowledged"] + counters["forwarded"] + counters["unknown"]
            return counters["sent"] == outcome_count and counters

        before = wait_until(get_final_counters, "the earlier datagrams have outcomes")
        for index in range(count):
            self.client.send_datagram(b"%d" % index + bytes(index % burst_size), ROBOT_ADDRESS)
            if (index + 1) % burst_size:
                continue
            time.sleep(0.005)
            if receiver:
                receiver.receive_payloads()
        after = wait_until(get_final_counters, "all datagrams have outcomes")
        return after["acknowledged"] - before["acknowledged"]

    def wait_for_outcome(self, outcome: str, receiver: UdpApplication | None = None) -> None:
        """Send until the robot's counter `outcome` grows."""
        def get_count() -> int:
            return int(self.robot.get_status()["datagrams"][outcome])

        def has_grown() -> bool:
            self.send_datagrams(5, receiver)
            return get_count() > initial_count

        initial_count = get_count()
        wait_until(has_grown, f"a datagram is {outcome}")


def start_uplink(fleet, host, gateway_fields, *gateway_arguments):
    key = fleet.authorize_robot("r1")
    gateway = fleet.start_gateway(f"--channel=id=1,{gateway_fields}", *gateway_arguments,
                                  prefix=host.prefix)
    channel = f"--channel=id=1,listen={ROBOT_ADDRESS},lifetime_ms=2000"
    robot = fleet.start_robot(key, [gateway], channel, prefix=host.prefix)
    return Uplink(open_application(fleet, host, "127.0.0.1", 0), robot, gateway)
