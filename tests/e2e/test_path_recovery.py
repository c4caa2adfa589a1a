"""Paths recover from stale middlebox state, false or missing DNS answers and changed MTUs."""

import contextlib
import re
import time
from pathlib import Path

import pytest

from daemons import wait_until
from deployment import ALL_MODEMS, PRIMARY, Deployment, get_paths
from name_server import NameServer
from namespaces import GATEWAY_IPV4, GATEWAY_IPV6, GATEWAY_SECOND_IPV4, Network
from real_time import RealTimeChecks

GATEWAY_NAME = "gateway.test"
NAME_SERVER = "192.0.2.53"
PORTAL = "192.168.8.1"
FIXED_PORT = f"{PRIMARY},bind=192.168.8.100:7100"
# The IPv4 and UDP headers, and the overhead of a Data packet.
HEADER_SIZE = 28 + 68


@pytest.fixture
def start_name_server():
    with contextlib.ExitStack() as stack:

        def start(host, listen_address, *addresses):
            with host.enter_network():
                server = NameServer(listen_address, addresses)
            return stack.enter_context(contextlib.closing(server))

        yield start


@pytest.fixture
def name_server(network, start_name_server, tmp_path):
    """The robot's only name server, which both modems reach."""
    network.gateway.run_script(f"ip address add {NAME_SERVER} dev lo")
    network.robot.set_name_servers(tmp_path / "resolv.conf", NAME_SERVER)
    return start_name_server(network.gateway, NAME_SERVER, GATEWAY_IPV4)


def get_source_port(deployment, path_name):
    return get_paths(deployment.gateway)[path_name]["remote_address"].split(":")[1]


@pytest.mark.parametrize("direction", ["iifname lan", "iifname wan"])
def test_only_path_leaves_broken_flow_without_reset(network, deployment, direction, real_time):
    network.modems[0].attach_device()
    deployment.start_daemons(PRIMARY)
    deployment.wait_for_working_paths("primary")
    port = get_source_port(deployment, "primary")
    network.modems[0].drop_packets(f"{direction} meta l4proto udp ct reply proto-dst {port}")
    deployment.exchange_datagrams()
    deployment.check_no_reconnect(real_time)


@pytest.mark.parametrize("direction", ["iifname lan", "iifname wan"])
def test_path_leaves_broken_flow_while_another_path_works(network, deployment, direction):
    deployment.start_on_both_modems()
    port = get_source_port(deployment, "lte/wwan0")
    network.modems[0].drop_packets(f"{direction} meta l4proto udp ct reply proto-dst {port}")
    deployment.stream_until(
        lambda: get_source_port(deployment, "lte/wwan0") != port, "the gateway uses a new flow"
    )
    deployment.wait_for_working_paths("lte/wwan0")


def test_throttled_path_changes_its_port_without_repeating_datagrams(network, deployment):
    modem = network.modems[0]
    modem.attach_device()
    deployment.start_daemons(PRIMARY)
    deployment.wait_for_working_paths("primary")
    port = get_source_port(deployment, "primary")
    # A DCCP Data packet has the value 5 at offset 8 of the UDP payload.
    modem.run_script(
        "nft 'add rule inet modem faults iifname lan udp dport 7000 @th,128,8 == 5 counter'")
    modem.drop_packets(f"iifname lan meta l4proto udp ct reply proto-dst {port} numgen inc mod 8 0")
    deployment.stream_until(
        lambda: get_source_port(deployment, "primary") != port, "the gateway uses a new flow")
    rules = modem.run_script("nft list chain inet modem faults")
    packet_count = int(re.search(r"counter packets (\d+)", rules)[1])
    assert 0 < packet_count <= get_paths(deployment.robot)["primary"]["datagrams_sent"]


def test_path_returns_to_its_port_if_new_flows_are_refused(network, deployment):
    modem = network.modems[0]
    modem.attach_device()
    deployment.start_daemons(PRIMARY)
    deployment.wait_for_working_paths("primary")
    port = get_source_port(deployment, "primary")
    modem.drop_packets("")
    deployment.stream_until(
        lambda: len(network.robot.run_script("ss -Hlun dev wwan0").splitlines()) > 1,
        "the path has a new port")
    modem.run_script("nft 'flush chain inet modem faults; "
                     "add rule inet modem faults ct state new drop'")
    deployment.wait_for_lossless_stream()
    assert get_source_port(deployment, "primary") == port


def test_robot_connects_despite_stale_dnat_entry(network, deployment):
    def translate_to(address):
        network.gateway.run_script(
            "nft 'flush ruleset; add table ip front; add chain ip front translation { type nat "
            f"hook prerouting priority -100; udp dport 7000 dnat to {address}; }}'"
        )

    translate_to(f"{GATEWAY_SECOND_IPV4}:7001")
    network.attach_modems()
    deployment.start_daemons(ALL_MODEMS)
    time.sleep(0.5)
    translate_to(f"{GATEWAY_SECOND_IPV4}:7000")
    deployment.wait_for_working_paths("lte/wwan0", "lte/wwan1")


def test_dead_path_does_not_change_port_of_working_path(network, deployment, name_server):
    network.attach_modems()
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    deployment.wait_for_working_paths("lte/wwan0", "lte/wwan1")
    port = get_source_port(deployment, "lte/wwan1")
    network.modems[0].drop_packets("")
    deployment.send_stream(1300)
    assert get_source_port(deployment, "lte/wwan1") == port
    assert len(network.robot.run_script("ss -Hlun dev wwan0").splitlines()) <= 3


def test_first_start_resolves_name_despite_dead_default_route(network, deployment, name_server):
    network.attach_modems()
    network.modems[0].drop_packets("")
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    deployment.exchange_datagrams()


def test_first_start_repeats_truncated_answer_over_tcp(
        network: Network, deployment: Deployment, name_server: NameServer) -> None:
    name_server.truncates_answers = True
    network.attach_modems()
    network.modems[0].drop_packets("")
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    deployment.exchange_datagrams()


def test_lookups_continue_after_refused_tcp_connection(
        network: Network, deployment: Deployment, name_server: NameServer) -> None:
    name_server.truncates_answers = True
    name_server.close_tcp_port()
    network.attach_modems()
    network.modems[0].drop_packets("")
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    wait_until(lambda: len(name_server.clients) > 2, "the robot has repeated its two queries")
    name_server.truncates_answers = False
    deployment.exchange_datagrams()


def test_first_start_accepts_answer_after_next_lookup_has_begun(network, deployment, name_server):
    name_server.delay_s = 3
    network.attach_modems()
    network.modems[0].drop_packets("")
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    deployment.exchange_datagrams()


def test_first_start_asks_link_local_name_server(network, deployment, start_name_server, tmp_path):
    network.attach_modems()
    network.modems[1].run_script("ip address add fe80::53/64 nodad dev lan")
    start_name_server(network.modems[1], "fe80::53%lan", GATEWAY_IPV4)
    network.robot.set_name_servers(tmp_path / "stub.conf", "127.0.0.53")
    network.robot.run_script(
        "mount -t tmpfs tmpfs /run",
        "mkdir -p /run/systemd/resolve",
        "index=$(ip -o link show wwan1 | cut -d: -f1)",
        "echo nameserver fe80::53%$index > /run/systemd/resolve/resolv.conf",
    )
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    deployment.exchange_datagrams()


def test_name_resolves_behind_silent_local_stub(network, deployment, name_server, tmp_path):
    network.attach_modems()
    network.robot.set_name_servers(tmp_path / "stub.conf", "127.0.0.53")
    network.robot.run_script(
        "mount -t tmpfs tmpfs /run",
        "mkdir -p /run/systemd/resolve",
        f"echo nameserver {NAME_SERVER} > /run/systemd/resolve/resolv.conf",
    )
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    deployment.exchange_datagrams()


def test_first_start_ignores_portal_on_default_route(
    network, deployment, name_server, start_name_server
):
    network.attach_modems()
    network.modems[0].drop_packets("")
    network.modems[0].run_script(f"ip address add {NAME_SERVER} dev lo")
    portal = start_name_server(network.modems[0], NAME_SERVER, PORTAL)
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    deployment.exchange_datagrams()
    assert portal.clients


def test_false_answer_disturbs_no_path_and_no_restart(network, deployment, name_server, real_time):
    network.attach_modems()
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    deployment.wait_for_working_paths("lte/wwan0", "lte/wwan1")
    name_server.addresses = [PORTAL]
    name_server.clients.clear()
    network.modems[1].drop_packets("")
    deployment.stream_until(lambda: len(name_server.clients) > 2, "the robot has a false answer")
    deployment.wait_for_lossless_stream()
    status = deployment.robot.get_status()
    deployment.check_no_reconnect(real_time)
    # The counters of a replaced subflow would have started again.
    sent_count = sum(path["datagrams_sent"] for path in status["peers"][0]["paths"])
    assert sent_count == status["datagrams"]["sent"]

    deployment.robot.stop()
    deployment.robot.start()
    deployment.exchange_datagrams()


@pytest.mark.parametrize("path", [PRIMARY, FIXED_PORT])
def test_false_addresses_on_the_link_take_no_send_buffer(
        network, deployment, name_server, fleet, path):
    network.modems[0].attach_device()
    name_server.addresses = [f"192.168.8.{number}" for number in range(70, 78)]
    other_gateways = [f"--gateway={fleet.create_key(name).public_key}@{name}.test:7000"
                      for name in "abcd"]
    # A driven robot keeps searching for a standby.
    deployment.start_daemons(path, robot_arguments=["--weight=8", *other_gateways])
    deployment.wait_for_lossless_stream()
    deployment.send_stream(600)
    assert "192.168.8.77" in network.robot.run_script("ip neighbor show nud all")
    assert deployment.robot.get_status()["socket_send_errors"] == 0


@pytest.mark.parametrize("path", [PRIMARY, FIXED_PORT])
def test_robot_reaches_named_gateway_on_its_link(network, deployment, name_server, path, real_time):
    network.modems[0].attach_device()
    if path == FIXED_PORT:
        network.modems[0].drop_packets("iifname lan udp dport 7000 udp sport != 7100")
    network.modems[0].run_script(
        "nft 'add chain inet modem front { type nat hook prerouting priority -100; "
        f"udp dport 7000 dnat ip to {GATEWAY_IPV4}; }}'")
    name_server.addresses = [PORTAL]
    deployment.start_daemons(path, host=GATEWAY_NAME)
    deployment.exchange_datagrams()
    deployment.check_no_reconnect(real_time)


def test_silent_path_keeps_its_verified_address(network, deployment, name_server):
    network.attach_modems()
    name_server.addresses = [GATEWAY_IPV4, GATEWAY_SECOND_IPV4]
    for modem, address in zip(network.modems, name_server.addresses):
        modem.drop_packets(f"ip daddr {address}")
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    cache_path = deployment.robot.state_directory / "gateway-addresses"
    deployment.stream_until(
        lambda: cache_path.exists() and cache_path.read_text().count("192.0.2.") == 2,
        "both addresses are verified")
    name_server.addresses = [PORTAL]
    name_server.clients.clear()
    network.modems[1].drop_packets("udp dport 7000")
    deployment.stream_until(lambda: "100.64.1.2" in name_server.clients, "the path is silent")
    deployment.robot.stop()

    network.modems[1].run_script("nft flush chain inet modem faults")
    network.modems[1].drop_packets(f"ip daddr {GATEWAY_SECOND_IPV4}")
    network.modems[0].detach_device()
    deployment.robot.start()
    deployment.exchange_datagrams()


def test_handshake_tries_advertised_address_that_has_worked(network, deployment):
    network.modems[0].attach_device()
    deployment.start_daemons(PRIMARY, gateway_arguments=["--advertise", GATEWAY_SECOND_IPV4])
    deployment.wait_for_lossless_stream()
    network.modems[0].drop_packets(f"ip daddr {GATEWAY_IPV4}")
    deployment.wait_for_lossless_stream()
    deployment.robot.stop()
    deployment.robot.start()
    deployment.exchange_datagrams()


def test_move_does_not_depend_on_system_resolver(
    network, deployment, name_server, start_name_server, fleet, tmp_path
):
    network.attach_modems()
    network.modems[0].drop_packets("")
    network.modems[0].run_script(f"ip address add {NAME_SERVER} dev lo")
    start_name_server(network.modems[0], NAME_SERVER, PORTAL)
    list_path = tmp_path / "gateways"
    fleet.create_authority()
    fleet.write_gateway_list(
        list_path, f"version 1\n{fleet.create_key('unused').public_key}@{PORTAL}:1")
    deployment.start_daemons(ALL_MODEMS, gateway_arguments=[f"--gateways={list_path}"])
    second = fleet.start_gateway(name="second", listen="0.0.0.0:7001",
                                 prefix=network.gateway.prefix)
    fleet.write_gateway_list(list_path, f"version 2\n{deployment.gateway.contact}\n"
                                        f"{second.key.public_key}@{GATEWAY_NAME}:7001")
    deployment.robot.wait_for_log("learned version 2")
    assert deployment.gateway.stop() == 0
    deployment.robot.wait_for_log(f"{GATEWAY_NAME}:7001: connected")
    deployment.robot.wait_for_log("reset (drained)")
    log = deployment.robot.read_log()
    assert log.index(f"{GATEWAY_NAME}:7001: connected") < log.index("reset (drained)")


def test_damaged_address_cache_is_replaced(network, deployment, name_server, tmp_path):
    cache_path = tmp_path / "robot.state" / "gateway-addresses"
    cache_path.parent.mkdir()
    cache_path.write_bytes(bytes(4096))
    network.attach_modems()
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    wait_until(lambda: GATEWAY_IPV4 in cache_path.read_text(), "the cache has the address")


def test_robot_follows_moved_gateway_despite_dead_default_route(
    network, deployment, name_server, real_time
):
    network.attach_modems()
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_NAME)
    deployment.wait_for_working_paths("lte/wwan0", "lte/wwan1")
    network.modems[0].drop_packets("")
    name_server.addresses = [GATEWAY_SECOND_IPV4]
    network.gateway.run_script(f"ip address delete {GATEWAY_IPV4}/32 dev lo")
    deployment.exchange_datagrams()
    deployment.check_no_reconnect(real_time)


@pytest.mark.parametrize(
    "family, source, host",
    [("-4", "192.168.8.50/24", GATEWAY_NAME), ("-6", "fd00:8::50/64", f"[{GATEWAY_IPV6}]")],
)
def test_path_uses_route_in_source_selected_table(
    network, deployment, name_server, family, source, host
):
    modem = network.modems[0]
    modem.attach_device(address=source, has_route=False)
    network.robot.run_script(
        f"ip {family} route add default via {modem.router} dev wwan0 table 7",
        f"ip {family} rule add from {source} table 7",
    )
    deployment.start_daemons(ALL_MODEMS, host=host, listen="[::]")
    deployment.exchange_datagrams()


def test_path_uses_labelled_address(network, deployment):
    network.modems[0].attach_device(address="192.168.8.100/24 label wwan0lte")
    deployment.start_daemons(PRIMARY)
    deployment.exchange_datagrams()


def test_path_uses_route_in_port_selected_table(network, deployment):
    network.modems[0].attach_device(has_route=False)
    network.robot.run_script(
        "for device in all wwan0; do echo 0 > /proc/sys/net/ipv4/conf/$device/rp_filter; done",
        f"ip route add default via {network.modems[0].router} dev wwan0 table 7",
        "ip rule add ipproto 17 dport 7000 table 7",
    )
    deployment.start_daemons(PRIMARY)
    deployment.exchange_datagrams()


@pytest.mark.parametrize(
    "family, source, host",
    [("-4", "192.168.8.50/24", GATEWAY_IPV4), ("-6", "fd00:8::50/64", f"[{GATEWAY_IPV6}]")],
)
def test_path_uses_route_in_dscp_selected_table(
        network: Network, deployment: Deployment, family: str, source: str, host: str) -> None:
    modem = network.modems[0]
    modem.attach_device(address=source, has_route=False)
    network.robot.run_script(
        "for device in all wwan0; do echo 0 > /proc/sys/net/ipv4/conf/$device/rp_filter; done",
        f"ip {family} route add default via {modem.router} dev wwan0 table 7",
        f"ip {family} rule add tos 0x10 table 7",
    )
    deployment.start_daemons(PRIMARY, host=host, listen="[::]", robot_arguments=["--dscp=4"])
    deployment.exchange_datagrams()


def test_duplicate_address_is_no_source_despite_nonlocal_bind(network: Network,
                                                              deployment: Deployment) -> None:
    modem = network.modems[0]
    modem.attach_device(address="fd00:8::50/64 nodad")
    modem.run_script("ip address add fd00:8::51/64 nodad dev lan")
    network.robot.run_script(
        "echo 1 > /proc/sys/net/ipv6/ip_nonlocal_bind",
        "echo 1 > /proc/sys/net/ipv6/conf/wwan0/accept_dad",
        "ip address add fd00:8::51/64 dev wwan0",
        "nft 'add table inet audit; add chain inet audit output { type filter hook output "
        "priority 0; }; add rule inet audit output ip6 saddr fd00:8::51 udp dport 7000 counter'",
    )
    wait_until(lambda: "dadfailed" in network.robot.run_script("ip address"), "DAD has failed")
    deployment.start_daemons(PRIMARY, "name=bound,bind=fd00:8::51", host=f"[{GATEWAY_IPV6}]",
                             listen="[::]")
    deployment.exchange_datagrams()
    assert get_paths(deployment.robot)["bound"]["status"] == "link_down"
    assert "counter packets 0 " in network.robot.run_script("nft list table inet audit")


def test_ipv6_path_uses_deprecated_address_of_its_own_device(network, deployment):
    network.modems[0].attach_device(address="fd00:8::50/64 preferred_lft 0")
    network.modems[1].attach_device(address="2001:db8:9::51/64", has_route=False)
    deployment.start_daemons(PRIMARY, host=f"[{GATEWAY_IPV6}]", listen="[::]")
    deployment.exchange_datagrams()


@pytest.mark.parametrize("path", [PRIMARY, f"{PRIMARY},bind=[::]:7100"])
def test_ipv6_path_leaves_source_address_that_carrier_rejects(network, deployment, path):
    network.modems[0].attach_device(address="fd00:8::50/64")
    network.robot.run_script("ip address add 2001:db8:9::50/64 dev wwan0")
    deployment.start_daemons(path, host=f"[{GATEWAY_IPV6}]", listen="[::]")
    deployment.exchange_datagrams()


def test_ipv6_path_uses_source_address_of_its_route(network: Network,
                                                    deployment: Deployment) -> None:
    modem = network.modems[0]
    modem.attach_device(address="fd00:8::50/64 nodad", has_route=False)
    network.robot.run_script("ip address add fd00:8::51/64 nodad dev wwan0",
                             f"ip route add default via {modem.router} src fd00:8::50")
    modem.drop_packets("ip6 saddr fd00:8::51 counter")
    deployment.start_daemons(PRIMARY, host=f"[{GATEWAY_IPV6}]", listen="[::]")
    deployment.exchange_datagrams()
    assert "counter packets 0 " in modem.run_script("nft list chain inet modem faults")


@pytest.mark.parametrize("is_rejected", [False, True])
def test_ipv6_path_moves_to_new_address_only_if_that_works(
        network: Network, deployment: Deployment, is_rejected: bool,
        real_time: RealTimeChecks) -> None:
    def get_flow() -> str:
        return str(get_paths(deployment.gateway)["primary"]["remote_address"])

    modem = network.modems[0]
    modem.attach_device(address="fd00:8::50/64 nodad")
    deployment.start_daemons(PRIMARY, host=f"[{GATEWAY_IPV6}]", listen="[::]")
    deployment.wait_for_lossless_stream()
    first_flow = get_flow()
    if is_rejected:
        modem.drop_packets("ip6 saddr fd00:8::51 counter")
    network.robot.run_script("ip address add fd00:8::51/64 nodad dev wwan0")
    if is_rejected:
        deployment.stream_until(
            lambda: "counter packets 0 " not in modem.run_script("nft list ruleset"),
            "the path tries the new address")
    else:
        deployment.stream_until(lambda: get_flow() != first_flow, "the gateway uses a new flow")
        modem.drop_packets("ip6 saddr fd00:8::50")
    deployment.wait_for_lossless_stream()
    assert (get_flow() == first_flow) == is_rejected
    deployment.check_no_reconnect(real_time)


def test_pause_does_not_end_the_trial_of_a_new_ipv6_address(network: Network,
                                                            deployment: Deployment) -> None:
    def get_source() -> str:
        return str(get_paths(deployment.gateway)["primary"]["remote_address"])

    network.modems[0].attach_device(address="fd00:8::50/64 nodad")
    deployment.start_daemons(PRIMARY, host=f"[{GATEWAY_IPV6}]", listen="[::]")
    deployment.exchange_datagrams()
    first_source = get_source()
    descriptor_directory = Path(f"/proc/{deployment.robot.popen.pid}/fd")
    descriptor_count = len(list(descriptor_directory.iterdir()))
    network.robot.run_script("ip address add fd00:8::51/64 nodad dev wwan0")
    wait_until(lambda: len(list(descriptor_directory.iterdir())) > descriptor_count
               or get_source() != first_source, "the path has a socket for the new address")
    with deployment.robot.pause():
        time.sleep(1.2)
    deployment.stream_until(lambda: get_source() != first_source, "the gateway uses a new flow")


@pytest.mark.parametrize("is_rejected", [False, True])
def test_ipv6_path_with_fixed_port_tries_new_address(
        network: Network, deployment: Deployment, is_rejected: bool,
        real_time: RealTimeChecks) -> None:
    modem = network.modems[0]
    modem.attach_device(address="fd00:8::50/64 nodad")
    deployment.start_daemons(f"{PRIMARY},bind=[::]:7100", host=f"[{GATEWAY_IPV6}]", listen="[::]")
    deployment.wait_for_lossless_stream()
    verdict = "drop" if is_rejected else "accept"
    modem.run_script(f"nft add rule inet modem faults ip6 saddr fd00:8::51 counter {verdict}")
    network.robot.run_script("ip address add fd00:8::51/64 nodad dev wwan0")

    deployment.stream_until(
        lambda: "counter packets 0 " not in modem.run_script("nft list ruleset"),
        "the path tries the new address")
    deployment.wait_for_lossless_stream()
    deployment.check_no_reconnect(real_time)


def test_silent_ipv6_path_keeps_trying_new_address(network: Network, deployment: Deployment,
                                                   real_time: RealTimeChecks) -> None:
    def count_ports(address: str) -> int:
        return str(modem.run_script("nft list set inet modem flows")).count(address)

    modem = network.modems[0]
    modem.attach_device(address="fd00:8::50/64 nodad")
    deployment.start_daemons(PRIMARY, host=f"[{GATEWAY_IPV6}]", listen="[::]")
    deployment.wait_for_lossless_stream()
    modem.run_script(
        "nft 'add set inet modem flows { type ipv6_addr . inet_service; flags dynamic; }'")
    modem.drop_packets("udp dport 7000 add @flows { ip6 saddr . udp sport }")
    network.robot.run_script("ip address add fd00:8::51/64 nodad dev wwan0")
    wait_until(lambda: count_ports("fd00:8::51") > 0, "the path tries the new address")
    port_count = count_ports("fd00:8::50")

    wait_until(lambda: count_ports("fd00:8::51") > 1, "a second port tries the new address")
    real_time.check_count(count_ports("fd00:8::50"), max(port_count, 1), "ports of the old address")


def test_silent_fixed_port_returns_from_a_rejected_ipv6_address(network: Network,
                                                                deployment: Deployment,
                                                                real_time: RealTimeChecks) -> None:
    modem = network.modems[0]
    modem.attach_device(address="fd00:8::50/64 nodad")
    deployment.start_daemons(f"{PRIMARY},bind=[::]:7100", host=f"[{GATEWAY_IPV6}]", listen="[::]")
    deployment.wait_for_lossless_stream()
    silence_count = deployment.robot.read_log().count("silent on every path")
    modem.drop_packets("udp dport 7000")
    deployment.stream_until(
        lambda: deployment.robot.read_log().count("silent on every path") > silence_count,
        "the path is silent")
    time.sleep(0.2)

    network.robot.run_script("ip address add fd00:8::51/64 nodad dev wwan0")
    time.sleep(0.3)
    modem.run_script("nft insert rule inet modem faults ip6 saddr fd00:8::50 accept")

    deployment.wait_for_lossless_stream()
    deployment.check_no_reconnect(real_time)


def test_ipv6_route_of_another_device_is_no_route(network, deployment):
    network.modems[0].attach_device(address="fd00:8::50/64")
    network.modems[1].attach_device(address="fd00:8::51/64", has_route=False)
    deployment.start_daemons(ALL_MODEMS, host=f"[{GATEWAY_IPV6}]", listen="[::]")
    deployment.wait_for_working_paths("lte/wwan0")
    assert get_paths(deployment.robot)["lte/wwan1"]["status"] == "no_route"


def test_payload_limit_follows_interface_mtu(network, deployment):
    def wait_for_mtu(mtu):
        wait_until(
            lambda: deployment.get_payload_limit("primary") == mtu - HEADER_SIZE,
            f"the payload limit is that of MTU {mtu}",
        )

    network.modems[0].attach_device()
    network.robot.run_script("ip link set wwan0 mtu 1400")
    deployment.start_daemons(PRIMARY)
    deployment.wait_for_working_paths("primary")
    wait_for_mtu(1400)
    assert deployment.robot.get_status()["socket_send_errors"] == 0
    for mtu in (1280, 1450):
        network.robot.run_script(f"ip link set wwan0 mtu {mtu}")
        wait_for_mtu(mtu)


@pytest.mark.parametrize(
    "address, host, expected_limit",
    [
        ("192.168.8.100/24", GATEWAY_IPV4, 1400 - HEADER_SIZE),
        ("fd00:8::100/64", f"[{GATEWAY_IPV6}]", 1380 - HEADER_SIZE),
    ],
)
def test_icmp_and_emsgsize_shorten_mtu_search(network, deployment, address, host, expected_limit):
    modem = network.modems[0]
    modem.attach_device(address=address)
    modem.run_script("ip link set wan mtu 1400")
    network.gateway.run_script("ip link set carrier0 mtu 1400")
    deployment.start_daemons(PRIMARY, host=host, listen="[::]")
    deployment.wait_for_working_paths("primary")
    for daemon in (deployment.robot, deployment.gateway):
        wait_until(
            lambda: get_paths(daemon)["primary"]["max_payload_size"] == expected_limit,
            f"the payload limit is {expected_limit}",
        )
    # A search needs more than 20 oversized probes.
    counters = modem.run_script("nstat -asz IpFragFails Icmp6OutPktTooBigs").splitlines()[1:]
    assert sum(int(line.split()[1]) for line in counters) < 10
    assert deployment.gateway.get_status()["socket_send_errors"] == 1


def test_path_with_small_mtu_carries_datagrams_and_recovers_its_limit(network, deployment):
    def get_limit():
        return get_paths(deployment.robot)["lte/wwan0"]["max_payload_size"]

    deployment.start_on_both_modems()
    network.modems[0].drop_packets("ip length > 1200")
    deployment.stream_until(lambda: get_limit() == 1200 - HEADER_SIZE, "the status has the limit")
    assert (f"path lte/wwan0 has a small MTU (payloads over {1200 - HEADER_SIZE} bytes are split)"
            in deployment.robot.get_status()["peers"][0]["causes"])
    network.modems[1].detach_device()
    deployment.exchange_datagrams()
    network.modems[0].run_script("nft flush chain inet modem faults")
    deployment.stream_until(lambda: get_limit() > 1200, "the limit has risen")
