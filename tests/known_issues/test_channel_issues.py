"""Known issues of the UDP channels and of their clients' outcomes."""

import subprocess
import sys

import pytest

from channel_checks import (ROBOT_ADDRESS, Uplink, add_rule, attach_application_host,
                            open_application, start_prompt_reader, start_uplink)
from daemons import Fleet, wait_until
from expected_failure import check_promise, known_issue
from namespaces import Network


@known_issue("A rule behind the loopback device diverts datagrams unnoticed")
def test_rare_discards_of_an_ingress_filter_are_not_delivered(fleet: Fleet,
                                                              network: Network) -> None:
    host = network.gateway
    reads_path = start_prompt_reader(fleet, host)
    uplink = start_uplink(fleet, host, "forward=127.0.0.1:6000")
    try:
        host.run_script("nft 'add table netdev test; add chain netdev test rules "
                        "{ type filter hook ingress device lo priority 0; "
                        "udp dport 6000 numgen inc mod 1000 15 drop; }'")
    except subprocess.CalledProcessError:
        pytest.skip("the kernel has no ingress hook")
    delivered_count = uplink.send_datagrams(400, burst_size=20)
    check_promise(delivered_count <= reads_path.stat().st_size, f"{delivered_count} are delivered")


@known_issue("A rule behind the loopback device diverts datagrams unnoticed")
def test_diverted_datagrams_beside_another_reader_are_not_delivered(fleet: Fleet,
                                                                    network: Network) -> None:
    host = network.gateway
    server = open_application(fleet, host)
    open_application(fleet, host, port=6001)
    uplink = start_uplink(fleet, host, "forward=127.0.0.1:6000")
    wait_until(lambda: uplink.send_datagrams(20, server), "datagrams are delivered")
    program = ("import socket\nother = socket.socket(type=socket.SOCK_DGRAM)\n"
               "other.bind(('127.0.0.1', 9)); print('bound', flush=True)\n"
               "while True: other.sendto(b'', ('127.0.0.1', 9)); other.recv(1)")
    fleet.start_process("other", *host.prefix, sys.executable, "-c", program).wait_for_log("bound")
    add_rule(host, "filter", "input", "udp dport 6000 udp dport set 6001")
    delivered_count = uplink.send_datagrams(100, server)
    check_promise(delivered_count == 0, f"{delivered_count} are delivered")


@known_issue("Some read datagrams of a UDP channel stay unknown")
def test_datagrams_beside_a_discarded_flood_are_delivered(fleet: Fleet, network: Network) -> None:
    host = network.gateway
    add_rule(host, "filter", "input", "udp dport 9 drop")
    reads_path = start_prompt_reader(fleet, host)
    uplink = start_uplink(fleet, host, "forward=127.0.0.1:6000")
    program = ("import socket\nsender = socket.socket(type=socket.SOCK_DGRAM)\n"
               "while True: sender.sendto(b'', ('127.0.0.1', 9))")
    fleet.start_process("flood", *host.prefix, sys.executable, "-c", program)
    delivered_count = uplink.send_datagrams(1000, burst_size=20)
    check_promise(delivered_count == reads_path.stat().st_size, f"{delivered_count} are delivered")


@known_issue("Some read datagrams of a UDP channel stay unknown")
def test_datagrams_beside_unjoined_multicast_are_delivered(fleet: Fleet, network: Network) -> None:
    host, neighbor = network.gateway, attach_application_host(network)
    reads_path = start_prompt_reader(fleet, host)
    uplink = start_uplink(fleet, host, "forward=127.0.0.1:6000")
    program = ("import socket, time\nsender = socket.socket(type=socket.SOCK_DGRAM)\n"
               "while True: sender.sendto(b'', ('239.1.1.1', 9)); time.sleep(0.001)")
    fleet.start_process("multicast", *neighbor.prefix, sys.executable, "-c", program)
    delivered_count = uplink.send_datagrams(2000, burst_size=20)
    check_promise(delivered_count == reads_path.stat().st_size, f"{delivered_count} are delivered")


@known_issue("Some read datagrams of a UDP channel stay unknown")
def test_datagrams_that_a_loopback_qdisc_delays_are_delivered(fleet: Fleet,
                                                              network: Network) -> None:
    host, robot_host = network.gateway, attach_application_host(network)
    host.run_script("tc qdisc add dev lo root tbf rate 500kbit burst 1600 latency 1s")
    server = open_application(fleet, host)
    key = fleet.authorize_robot("r1")
    gateway = fleet.start_gateway("--channel=id=1,forward=127.0.0.1:6000", listen="10.5.0.1:7000",
                                  prefix=host.prefix)
    robot = fleet.start_robot(key, [gateway],
                              f"--channel=id=1,listen={ROBOT_ADDRESS},lifetime_ms=2000",
                              prefix=robot_host.prefix)
    uplink = Uplink(open_application(fleet, robot_host, "127.0.0.1", 0), robot, gateway)
    delivered_count = uplink.send_datagrams(100, server, burst_size=20)
    check_promise(delivered_count == len(server.history), f"{delivered_count} are delivered")
