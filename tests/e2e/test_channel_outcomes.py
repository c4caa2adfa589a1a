"""`delivered` needs proof that a UDP application read the datagram, and a gap that none did."""

import json
import os
import signal
import socket
import subprocess
import sys
import time

import pytest

from channel_checks import (ROBOT_ADDRESS, add_rule, attach_application_host, get_drop_count,
                            open_application, reconcile_logs, send_until_dropped,
                            start_prompt_reader, start_uplink)
from daemons import Fleet, send_until_received, wait_until
from namespaces import Network


def test_published_container_port_confirms_nothing(fleet, network):
    host, container = network.gateway, attach_application_host(network)
    add_rule(host, "nat", "output", "udp dport 6000 dnat ip to 10.5.0.2")
    open_application(fleet, host)  # A container engine reserves the port with an idle socket.
    server = open_application(fleet, container)

    assert start_uplink(fleet, host, "forward=10.5.0.1:6000").send_datagrams(20) == 0
    assert server.receive_payloads()


def test_port_that_is_redirected_to_another_socket_confirms_nothing(fleet, network):
    host = network.gateway
    add_rule(host, "nat", "output", "udp dport 6000 redirect to :6001")
    open_application(fleet, host)
    server = open_application(fleet, host, port=6001)

    assert start_uplink(fleet, host, "forward=127.0.0.1:6000").send_datagrams(20) == 0
    assert server.receive_payloads()


@pytest.mark.parametrize("burst_size", [1, 20])
@pytest.mark.parametrize("ip_address, hook, action", [
    ("127.0.0.1", "input", "udp dport set 6001"),
    ("127.0.0.1", "prerouting", "udp dport set 9"),
    ("[::1]", "prerouting", "udp dport set 6001"),
])
def test_datagrams_that_a_rule_diverts_behind_loopback_are_not_delivered(
        fleet: Fleet, network: Network, ip_address: str, hook: str, action: str,
        burst_size: int) -> None:
    host = network.gateway
    add_rule(host, "filter", hook, f"udp dport 6000 {action}")
    server = open_application(fleet, host, "::")
    open_application(fleet, host, "::", port=6001)
    uplink = start_uplink(fleet, host, f"forward={ip_address}:6000")
    assert uplink.send_datagrams(20 * burst_size, server, burst_size) == 0

    host.run_script("nft delete table inet test")
    wait_until(lambda: uplink.send_datagrams(20, server) >= 15, "datagrams are delivered again")


def test_datagrams_that_no_member_of_a_group_has_received_are_not_delivered(
        fleet: Fleet, network: Network) -> None:
    host = network.gateway
    add_rule(host, "filter", "input", "udp dport 6000 udp dport set 6001")
    open_application(fleet, host, port=6001)
    with host.enter_network():
        first_member, second_member = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    with first_member, second_member:
        for member in (first_member, second_member):
            member.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            member.bind(("127.0.0.1", 6000))
        assert start_uplink(fleet, host, "forward=127.0.0.1:6000").send_datagrams(20) == 0


@pytest.mark.parametrize("ip_address", ["10.5.0.1", "[fd00:5::1]"])
@pytest.mark.parametrize("device", ["lan", "carrier0"])
def test_socket_on_a_device_confirms_what_it_reads(fleet: Fleet, network: Network, ip_address: str,
                                                   device: str) -> None:
    host = network.gateway
    attach_application_host(network)
    host.run_script("ip address add fd00:5::1/64 dev lan nodad")
    server = open_application(fleet, host, "::")
    server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device.encode())
    uplink = start_uplink(fleet, host, f"forward={ip_address}:6000")

    assert (uplink.send_datagrams(20, server) > 0) == (device == "lan")
    assert bool(server.history) == (device == "lan")


def test_address_of_another_host_that_can_be_bound_confirms_nothing(fleet, network):
    host = network.gateway
    host.run_script("echo 1 > /proc/sys/net/ipv6/ip_nonlocal_bind")
    server = open_application(fleet, host, "::")
    uplink = start_uplink(fleet, host, "forward=[2001:db8:c0::2]:6000")

    assert uplink.send_datagrams(40, server) == 0
    assert server.history == []


def test_multicast_group_without_member_confirms_nothing(fleet, network):
    host = network.gateway
    attach_application_host(network)
    host.run_script("ip route add 224.0.0.0/4 dev lan")
    server = open_application(fleet, host)

    assert start_uplink(fleet, host, "forward=239.1.1.1:6000").send_datagrams(20, server) == 0
    assert server.history == []


@pytest.mark.parametrize("ip_address", ["127.0.0.1", "[::1]", "192.0.2.1"])
def test_datagrams_that_the_firewall_discards_are_not_delivered(fleet, network, ip_address):
    host = network.gateway
    server = open_application(fleet, host, "::")
    uplink = start_uplink(fleet, host, f"forward={ip_address}:6000")
    assert uplink.send_datagrams(20, server) >= 15

    add_rule(host, "filter", "input", "udp dport 6000 drop")
    assert uplink.send_datagrams(20, server) == 0

    host.run_script("nft delete table inet test")
    assert uplink.send_datagrams(40, server) >= 15


def test_firewall_that_discards_some_datagrams_confirms_only_the_others(fleet, network):
    host = network.gateway
    add_rule(host, "filter", "input", "udp dport 6000 numgen inc mod 4 3 drop")
    server = open_application(fleet, host)

    delivered_count = start_uplink(fleet, host, "forward=127.0.0.1:6000").send_datagrams(6, server)
    assert 0 < delivered_count <= len(server.history) < 6


@pytest.mark.parametrize("action", ["drop", "udp dport set 6001"])
def test_rare_losses_at_a_high_rate_are_not_delivered(fleet: Fleet, network: Network,
                                                      action: str) -> None:
    host = network.gateway
    add_rule(host, "filter", "input" if action == "drop" else "output",
             f"udp dport 6000 numgen inc mod 50 49 {action}")
    open_application(fleet, host, port=6001)
    server = open_application(fleet, host)
    uplink = start_uplink(fleet, host, "forward=127.0.0.1:6000")

    delivered_count = uplink.send_datagrams(2000, server, burst_size=20)
    assert 0 < delivered_count <= len(server.history) < 2000


def test_other_discarded_packets_do_not_count_as_missed(fleet: Fleet, network: Network) -> None:
    host = network.gateway
    add_rule(host, "filter", "input", "udp dport 9 drop")
    start_prompt_reader(fleet, host)
    uplink = start_uplink(fleet, host, "forward=127.0.0.1:6000")
    program = ("import socket, time\nsender = socket.socket(type=socket.SOCK_DGRAM)\n"
               "while True: sender.sendto(b'', ('127.0.0.1', 9)); time.sleep(0.0002)")
    fleet.start_process("scanner", *host.prefix, sys.executable, "-c", program)

    assert uplink.send_datagrams(1000, burst_size=5) > 0
    assert get_drop_count(uplink.gateway, "unconfirmed") == 0


def test_datagrams_that_loopback_steers_to_another_core_are_delivered(fleet: Fleet,
                                                                      network: Network) -> None:
    host, cores = network.gateway, sorted(os.sched_getaffinity(0))
    mask = ",".join(f"{(1 << cores[0]) >> shift & 0xffffffff:x}"
                    for shift in range(cores[0] // 32 * 32, -1, -32))
    script = f"mount -t sysfs sysfs /sys && echo {mask} > /sys/class/net/lo/queues/rx-0/rps_cpus"
    if subprocess.run([*host.prefix, "sh", "-c", script]).returncode:
        pytest.skip("enabling RPS needs CAP_NET_ADMIN in the initial user namespace")
    start_prompt_reader(fleet, host)
    uplink = start_uplink(fleet, host, "forward=127.0.0.1:6000")

    assert uplink.send_datagrams(1000, burst_size=5) > 0
    assert get_drop_count(uplink.gateway, "unconfirmed") == 0


def test_oversized_message_does_not_affect_other_outcomes(fleet, network):
    server = open_application(fleet, attach_application_host(network))
    uplink = start_uplink(fleet, network.gateway,
                          "forward=10.5.0.2:6000,trust_network=true,header=true")
    send_until_dropped(uplink.client, ROBOT_ADDRESS, uplink.gateway, "socket_error", bytes(65490))

    assert uplink.send_datagrams(10, server) == 10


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
    client.send_datagram(b"read", ROBOT_ADDRESS)
    assert server.receive_datagram(30)
    server.socket.close()
    client.send_datagram(b"rejected", ROBOT_ADDRESS)
    wait_until(lambda: get_drop_count(gateway, "port_unreachable"), "the ICMP error counts")

    assert reconcile_logs(fleet, robot, gateway)["unknown"]["not_delivered"] <= 1


def test_second_signal_logs_no_gap_for_datagram_in_the_socket(fleet):
    link = fleet.start_link(robot_fields=",lifetime_ms=2000")
    link.client.send_datagram(b"queued", link.robot_address)
    link.server.socket.settimeout(30)
    link.server.socket.recv(1, socket.MSG_PEEK)
    link.gateway.send_signal(signal.SIGINT)
    assert link.gateway.stop() == 0

    assert link.server.receive_payloads() == [b"queued"]
    assert reconcile_logs(fleet, link.robot, link.gateway)["unknown"]["not_delivered"] == 0
