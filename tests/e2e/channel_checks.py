"""Helpers for the tests of UDP channels."""

import json
import sys
import time
from collections import namedtuple
from pathlib import Path

from daemons import Fleet, wait_until
from namespaces import Host

ROBOT_ADDRESS = "127.0.0.1:5000"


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


def start_prompt_reader(fleet: Fleet, host: Host) -> Path:
    """Start an application that has often read a datagram before the daemon sees it queued.

    Returns a file that grows by one byte with each read.
    """
    output_path: Path = fleet.directory / "reads"
    program = ("import socket\nserver = socket.socket(type=socket.SOCK_DGRAM)\n"
               f"output = open({str(output_path)!r}, 'wb', 0)\n"
               "server.bind(('127.0.0.1', 6000)); print('bound', flush=True)\n"
               "while True: server.recv(100); output.write(b'.')")
    fleet.start_process("reader", *host.prefix, sys.executable, "-c", program).wait_for_log("bound")
    return output_path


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
        assert after["sent"] > before["sent"]
        return after["acknowledged"] - before["acknowledged"]


def start_uplink(fleet, host, gateway_fields, *gateway_arguments):
    key = fleet.authorize_robot("r1")
    gateway = fleet.start_gateway(f"--channel=id=1,{gateway_fields}", *gateway_arguments,
                                  prefix=host.prefix)
    channel = f"--channel=id=1,listen={ROBOT_ADDRESS},lifetime_ms=2000"
    robot = fleet.start_robot(key, [gateway], channel, prefix=host.prefix)
    return Uplink(open_application(fleet, host, "127.0.0.1", 0), robot, gateway)
