"""`delivered` needs the receipt of a UDP application, and a gap needs proof that none read it."""

import json
import signal
import socket
import time

import pytest

from channel_checks import (RECEIPT_HEADER, ROBOT_ADDRESS, add_rule, attach_application_host,
                            get_drop_count, open_application, open_receipt_application,
                            reconcile_logs, send_until_dropped, start_uplink)
from daemons import Daemon, Fleet, UdpApplication, send_until_received, wait_until
from namespaces import Network


def wait_for_delivery(sender: UdpApplication, address: str, receiver: UdpApplication,
                      daemon: Daemon) -> str:
    """Send until `daemon` has a `delivered` outcome. Return the source address at `receiver`."""
    def send_once() -> str | None:
        source: str = send_until_received(sender, address, receiver, b"to %s" % address.encode())
        return source if daemon.get_status()["datagrams"]["acknowledged"] else None

    return str(wait_until(send_once, "a datagram is delivered"))


def test_plain_socket_gets_forwarded_datagrams_only(fleet: Fleet, network: Network) -> None:
    server = open_application(fleet, network.gateway)
    uplink = start_uplink(fleet, network.gateway, "forward=127.0.0.1:6000")
    uplink.wait_for_outcome("forwarded", server)
    assert uplink.robot.get_status()["datagrams"]["acknowledged"] == 0


def test_receipts_confirm_both_directions_with_several_workers(fleet: Fleet) -> None:
    keys = [fleet.authorize_robot(f"robot-{index}") for index in range(4)]
    server, fields = open_receipt_application(fleet), "receipts=true,lifetime_ms=2000"
    gateway = fleet.start_gateway("--workers=3",
                                  f"--channel=id=1,forward={server.address},{fields}")
    for key in keys:
        client, address = open_receipt_application(fleet), fleet.allocate_address()
        robot = fleet.start_robot(key, [gateway], f"--channel=id=1,listen={address},{fields}")
        reply_address = wait_for_delivery(client, address, server, robot)

        def has_confirmed_reply() -> bool:
            send_until_received(server, reply_address, client, key.name.encode())
            return bool(robot.get_status()["channels"]["forwarded"])

        wait_until(has_confirmed_reply, "the robot has a receipt")
        assert set(client.history) == {key.name.encode()}, "no receipt became a payload"


def test_receipts_confirm_both_directions_of_a_takeover(fleet: Fleet) -> None:
    robot_key, operator_key = fleet.authorize_robot("r1"), fleet.authorize_operator("alice")
    gateway, fields = fleet.start_gateway(), "receipts=true,lifetime_ms=2000"
    actuator, console = open_receipt_application(fleet), open_receipt_application(fleet)
    robot_address, operator_address = fleet.allocate_address(), fleet.allocate_address()
    robot = fleet.start_robot(
        robot_key, [gateway],
        f"--channel=id=1,listen={robot_address},forward={actuator.address},{fields}")
    operator = fleet.start_operator(
        operator_key, "r1", [gateway],
        f"--channel=id=1,listen={operator_address},forward={console.address},{fields}")

    wait_for_delivery(console, operator_address, actuator, operator)
    wait_for_delivery(actuator, robot_address, console, robot)


def test_deadline_is_on_the_documented_clock(fleet: Fleet) -> None:
    def read_clock_ns() -> int:
        return (time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) - time.monotonic_ns() +
                time.clock_gettime_ns(time.CLOCK_BOOTTIME))

    link = fleet.start_link(gateway_fields=",receipts=true", robot_fields=",lifetime_ms=2000")
    start_ns = read_clock_ns()

    def receive_datagram() -> tuple[bytes, str] | None:
        link.client.send_datagram(b"payload", link.robot_address)
        datagram: tuple[bytes, str] | None = link.server.receive_datagram(0.05)
        return datagram

    data, _ = wait_until(receive_datagram, "a datagram arrives")
    *_, remaining_us, clock_id, deadline_ns, _ = RECEIPT_HEADER.unpack_from(data)
    # A pause between the three clock readings moves a bound outwards, or is within the margin.
    assert start_ns - 60e9 < deadline_ns - 1000 * remaining_us < read_clock_ns() + 1e6
    with open("/proc/sys/kernel/random/boot_id") as file:
        assert clock_id == int(file.read().replace("-", "")[16:], 16)


def test_reported_expiry_is_a_gap(fleet: Fleet, network: Network) -> None:
    server = open_receipt_application(fleet, network.gateway)
    server.receipt_type = 1
    uplink = start_uplink(fleet, network.gateway, "forward=127.0.0.1:6000,receipts=true")
    uplink.wait_for_outcome("unknown", server)
    expired_count = get_drop_count(uplink.gateway, "application_expired")

    summary = reconcile_logs(fleet, uplink.robot, uplink.gateway)
    assert summary["unknown"]["not_delivered"] >= expired_count > 0
    assert summary["acknowledged"]["confirmed"] + summary["unknown"]["delivered"] == 0


@pytest.mark.parametrize("forward, is_published", [("10.5.0.2", False), ("10.5.0.1", True)])
def test_receipts_of_another_host_or_a_container_confirm(fleet: Fleet, network: Network,
                                                         forward: str, is_published: bool) -> None:
    host, application_host = network.gateway, attach_application_host(network)
    if is_published:
        add_rule(host, "nat", "output", "udp dport 6000 dnat ip to 10.5.0.2")
        open_application(fleet, host)  # A container engine reserves the port with an idle socket.
    server = open_receipt_application(fleet, application_host)
    uplink = start_uplink(fleet, host, f"forward={forward}:6000,receipts=true")
    uplink.wait_for_outcome("acknowledged", server)


@pytest.mark.parametrize("ip_address, chain_type, hook, action", [
    ("127.0.0.1", "nat", "output", "redirect to :6001"),
    ("127.0.0.1", "filter", "input", "udp dport set 6001"),
    ("127.0.0.1", "filter", "prerouting", "udp dport set 9"),
    ("[::1]", "filter", "prerouting", "udp dport set 6001"),
    ("127.0.0.1", "filter", "input", "drop"),
    ("[::1]", "filter", "input", "drop"),
])
def test_datagrams_that_a_rule_diverts_or_discards_are_not_delivered(
        fleet: Fleet, network: Network, ip_address: str, chain_type: str, hook: str,
        action: str) -> None:
    host = network.gateway
    add_rule(host, chain_type, hook, f"udp dport 6000 {action}")
    server = open_receipt_application(fleet, host, "::")
    open_application(fleet, host, "::", port=6001)
    uplink = start_uplink(fleet, host, f"forward={ip_address}:6000,receipts=true")
    uplink.wait_for_outcome("unknown", server)
    assert uplink.robot.get_status()["datagrams"]["acknowledged"] == 0

    host.run_script("nft delete table inet test")
    uplink.wait_for_outcome("acknowledged", server)


def test_rare_discards_at_a_high_rate_are_not_delivered(fleet: Fleet, network: Network) -> None:
    host = network.gateway
    add_rule(host, "filter", "input", "udp dport 6000 numgen inc mod 50 49 drop")
    server = open_receipt_application(fleet, host)
    uplink = start_uplink(fleet, host, "forward=127.0.0.1:6000,receipts=true")
    uplink.send_datagrams(2000, server, burst_size=20)
    uplink.wait_for_outcome("acknowledged", server)

    assert uplink.robot.get_status()["datagrams"]["acknowledged"] <= len(server.history)


@pytest.mark.parametrize("ip_address", ["10.5.0.1", "[fd00:5::1]"])
def test_stall_of_a_socket_on_a_device_is_detected(fleet: Fleet, network: Network,
                                                   ip_address: str) -> None:
    host = network.gateway
    attach_application_host(network)
    host.run_script("ip address add fd00:5::1/64 dev lan nodad")
    server = open_application(fleet, host, "::")
    server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lan")
    uplink = start_uplink(fleet, host, f"forward={ip_address}:6000")

    send_until_dropped(uplink.client, ROBOT_ADDRESS, uplink.gateway, "application_stalled")


def test_oversized_message_does_not_affect_other_outcomes(fleet, network):
    server = open_receipt_application(fleet, attach_application_host(network))
    uplink = start_uplink(fleet, network.gateway, "forward=10.5.0.2:6000,receipts=true")
    send_until_dropped(uplink.client, ROBOT_ADDRESS, uplink.gateway, "socket_error", bytes(65490))

    uplink.wait_for_outcome("acknowledged", server)


def test_partly_sent_batch_is_not_sent_again(fleet, network):
    host, application_host = network.gateway, attach_application_host(network)
    # The kernel splits a batch only after NAT has selected the route with the smaller MTU.
    host.run_script("ip link set lan mtu 1280", "ip route add 10.96.0.0/24 dev carrier0",
                    "tc qdisc add dev lan root tbf rate 30mbit burst 3000 limit 6000")
    add_rule(host, "nat", "output", "ip daddr 10.96.0.10 dnat ip to 10.5.0.2")
    server = open_application(fleet, application_host)
    client, robot, gateway = start_uplink(fleet, host, "forward=10.96.0.10:6000")
    send_until_received(client, ROBOT_ADDRESS, server, b"first")
    payloads = (b"%1316d" % index for index in range(1_000_000))

    def overflow_queue():
        with gateway.pause():
            for _ in range(16):
                client.send_datagram(next(payloads), ROBOT_ADDRESS)
            time.sleep(0.02)
        server.receive_payloads(0.05)
        return json.loads(host.run_script("tc -json -stats qdisc show dev lan"))[0]["drops"] >= 60

    wait_until(overflow_queue, "several batches have overflowed the queue")
    indices = [int(payload) for payload in server.history if payload != b"first"]
    assert indices and indices == sorted(set(indices))


def test_exit_behind_nat_logs_no_gap_for_read_datagram(fleet, network):
    host, container = network.gateway, attach_application_host(network)
    add_rule(host, "nat", "output", "udp dport 6000 dnat ip to 10.5.0.2")
    server = open_application(fleet, container)
    client, robot, gateway = start_uplink(fleet, host, "forward=10.5.0.1:6000")
    send_until_received(client, ROBOT_ADDRESS, server, b"read")
    server.receive_payloads()
    server.socket.close()
    send_until_dropped(client, ROBOT_ADDRESS, gateway, "port_unreachable")

    counts = reconcile_logs(fleet, robot, gateway)["unknown"]
    assert sum(counts.values()) - counts["not_delivered"] >= len(server.history)


def test_second_signal_logs_no_gap_for_datagram_in_the_socket(fleet):
    link = fleet.start_link(robot_fields=",lifetime_ms=2000")
    link.client.send_datagram(b"queued", link.robot_address)
    link.server.socket.settimeout(30)
    link.server.socket.recv(1, socket.MSG_PEEK)
    link.gateway.send_signal(signal.SIGINT)
    assert link.gateway.stop() == 0

    assert link.server.receive_payloads() == [b"queued"]
    assert reconcile_logs(fleet, link.robot, link.gateway)["unknown"]["not_delivered"] == 0
