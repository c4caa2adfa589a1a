"""The daemons on real devices, routes and NAT. Needs root, and is skipped without it."""

import os
import time

import pytest

from daemons import wait_until
from deployment import ALL_MODEMS, METERED_BACKUP, PRIMARY, WORKING, get_paths, wait_for_path
from namespaces import GATEWAY_IPV4, GATEWAY_IPV6, GATEWAY_SECOND_IPV4


def test_connects_although_first_link_drops_every_packet(network, deployment):
    network.attach_modems()
    network.modems[0].drop_packets("")
    deployment.start_daemons(ALL_MODEMS)
    deployment.exchange_datagrams()
    assert get_paths(deployment.robot)["lte/wwan0"]["status"] not in WORKING


def test_modems_with_identical_subnets_each_carry_their_own_path(deployment):
    deployment.start_on_both_modems()
    paths = get_paths(deployment.gateway)
    assert paths["lte/wwan0"]["remote_address"].startswith("100.64.0.2:")
    assert paths["lte/wwan1"]["remote_address"].startswith("100.64.1.2:")


@pytest.mark.parametrize(
    "device, address", [("wwan0", "192.168.8.100/24"), ("wwan7", "192.168.8.77/24")]
)
def test_reenumerated_modem_rejoins_the_connection(network, deployment, device, address, real_time):
    deployment.start_on_both_modems()
    network.modems[0].detach_device()
    wait_until(lambda: "lte/wwan0" not in get_paths(deployment.gateway), "the path is removed")
    network.modems[0].attach_device(device, address)
    deployment.wait_for_working_paths(f"lte/{device}")
    network.modems[1].detach_device()
    deployment.exchange_datagrams()
    deployment.check_no_reconnect(real_time)


def test_unplugged_modem_is_a_cause_at_both_ends_until_it_returns(network, deployment):
    def names_removal(peer):
        return any("path lte/wwan0 removed" in cause for cause in peer["causes"])

    deployment.start_on_both_modems()
    network.modems[0].detach_device()
    for daemon in (deployment.robot, deployment.gateway):
        daemon.wait_for_peer(names_removal, "the status names the removed path")

    network.modems[0].attach_device("wwan7")
    for daemon in (deployment.robot, deployment.gateway):
        daemon.wait_for_peer(lambda peer: not names_removal(peer), "the new path replaces it")


def test_flapping_modem_leaks_no_descriptors(network, deployment):
    def count_descriptors():
        return len(os.listdir(f"/proc/{deployment.robot.popen.pid}/fd"))

    deployment.start_on_both_modems()
    initial_count = count_descriptors()
    for number in range(10, 22):
        network.modems[0].detach_device()
        network.modems[0].attach_device(f"wwan{number}")
        wait_for_path(deployment.robot, f"lte/wwan{number}", *WORKING)
    # The log may have opened its first segment since the initial count.
    wait_until(lambda: count_descriptors() <= initial_count + 2, "the old sockets are closed")


def test_path_survives_change_of_local_address(network, deployment):
    network.modems[0].attach_device()
    deployment.start_daemons(ALL_MODEMS)
    deployment.exchange_datagrams()
    network.robot.run_script("ip address flush wwan0", "ip address add 192.168.8.9/24 dev wwan0")
    network.modems[0].add_route()
    deployment.exchange_datagrams()


def test_status_says_why_a_path_is_unused_at_each_stage(network, deployment):
    deployment.start_daemons(PRIMARY)
    wait_for_path(deployment.robot, "primary", "link_down")
    network.modems[0].attach_device(has_route=False)
    wait_for_path(deployment.robot, "primary", "no_route")
    network.modems[0].add_route()
    deployment.exchange_datagrams()
    network.modems[0].run_script("ip link set lan down")
    wait_for_path(deployment.robot, "primary", "link_down")


def test_bind_address_selects_modem_through_routing_rule(network, deployment):
    network.modems[0].attach_device()
    deployment.start_daemons("name=lte,bind=192.168.8.50")
    wait_for_path(deployment.robot, "lte", "link_down")
    network.modems[1].attach_device(address="192.168.8.50/24", has_route=False)
    network.robot.run_script(
        "ip route add default via 192.168.8.1 dev wwan1 table 7",
        "ip rule add from 192.168.8.50 table 7",
    )
    deployment.wait_for_only_source("100.64.1.2")


@pytest.mark.parametrize("listen", ["0.0.0.0", "[::]"])
def test_multihomed_gateway_replies_from_contacted_address(network, deployment, listen):
    network.attach_modems()
    deployment.start_daemons(ALL_MODEMS, host=GATEWAY_SECOND_IPV4, listen=listen)
    deployment.exchange_datagrams()


def test_path_joins_through_advertised_gateway_address(network, deployment):
    network.attach_modems()
    network.modems[1].drop_packets(f"ip daddr {GATEWAY_IPV4}")
    deployment.start_daemons(ALL_MODEMS, gateway_arguments=["--advertise", GATEWAY_SECOND_IPV4])
    deployment.wait_for_working_paths("lte/wwan1")
    remote_address = get_paths(deployment.robot)["lte/wwan1"]["remote_address"]
    assert remote_address == f"{GATEWAY_SECOND_IPV4}:7000"


def test_1200_bytes_fit_cellular_mtu_over_ipv6(network, deployment):
    network.modems[0].attach_device(address="fd00:8::100/64")
    network.robot.run_script("ip link set wwan0 mtu 1358")
    deployment.start_daemons(ALL_MODEMS, host=f"[{GATEWAY_IPV6}]", listen="[::]")
    deployment.wait_for_working_paths("lte/wwan0")
    wait_until(lambda: deployment.get_payload_limit("lte/wwan0") < 1358 - 48, "the MTU is probed")
    deployment.exchange_datagrams()
    assert network.robot.run_script("grep Ip6FragCreates /proc/net/snmp6").split()[1] == "0"


@pytest.mark.parametrize(
    "family, address, host",
    [("ip", "192.168.8.100/24", GATEWAY_IPV4), ("ip6", "fd00:8::100/64", f"[{GATEWAY_IPV6}]")],
)
def test_packets_of_both_ends_have_the_configured_dscp(network, deployment, family, address, host):
    network.modems[0].attach_device(address=address)
    network.modems[0].drop_packets(f"{family} dscp != 34")
    deployment.start_daemons(
        PRIMARY, host=host, listen="[::]",
        gateway_arguments=["--dscp=34", "--workers=4"], robot_arguments=["--dscp=34"],
    )
    deployment.exchange_datagrams()


def test_stalled_modem_affects_only_its_own_path(network, deployment, real_time):
    deployment.start_on_both_modems()
    network.robot.run_script("tc qdisc add dev wwan0 root tbf rate 8bit burst 1600 limit 100mb")
    deployment.wait_for_lossless_stream()
    assert get_paths(deployment.robot)["lte/wwan0"]["status"] != "active"
    deployment.check_no_reconnect(real_time)


def test_connection_follows_replaced_nat_mapping(network, deployment, real_time):
    network.modems[0].attach_device()
    deployment.start_daemons(ALL_MODEMS)
    deployment.exchange_datagrams()
    for host_number in (3, 4, 5):
        public_address = network.modems[0].set_public_address(host_number)
        deployment.exchange_datagrams()
        deployment.wait_for_only_source(public_address)
    deployment.check_no_reconnect(real_time)


def test_idle_backup_keeps_its_nat_mapping(network, deployment):
    nat_timeout_s = 7
    network.modems[1].run_script(
        f"echo {nat_timeout_s} | tee /proc/sys/net/netfilter/nf_conntrack_udp_timeout*"
    )
    network.attach_modems()
    deployment.start_daemons(PRIMARY, METERED_BACKUP)
    deployment.wait_for_working_paths("primary", "backup")
    initial_address = get_paths(deployment.gateway)["backup"]["remote_address"]
    time.sleep(nat_timeout_s + 1)
    idle_count = get_paths(deployment.gateway)["backup"]["packets_received"]
    deployment.stream_until(
        lambda: get_paths(deployment.gateway)["backup"]["packets_received"] > idle_count,
        "another packet arrives on the backup",
    )
    assert get_paths(deployment.gateway)["backup"]["remote_address"] == initial_address


def test_metered_backup_is_nearly_silent_until_primary_fails(network, deployment, real_time):
    def read_backup_counters() -> tuple[int, int]:
        backup = get_paths(deployment.robot)["backup"]
        return backup["bytes_sent"] + backup["bytes_received"], backup["datagrams_sent"]

    def is_backup_nearly_silent():
        initial_byte_count, initial_datagram_count = read_backup_counters()
        deployment.send_stream(200)
        byte_count, datagram_count = read_backup_counters()
        # Each stall of over 10 ms causes probes.
        return datagram_count == initial_datagram_count and (
            not real_time.is_enabled or byte_count - initial_byte_count < 1000)

    network.attach_modems()
    deployment.start_daemons(PRIMARY, METERED_BACKUP)
    deployment.wait_for_working_paths("primary", "backup")
    wait_until(is_backup_nearly_silent, "the backup carries only a few probes in a second")
    network.modems[0].drop_packets("")
    deployment.wait_for_lossless_stream()
    assert read_backup_counters()[0] > 50 * 1200


@pytest.mark.parametrize("is_present_at_start", [True, False])
def test_large_datagrams_avoid_mtu_black_hole(network, deployment, is_present_at_start):
    if is_present_at_start:
        network.modems[0].drop_packets("ip length > 1280")
    deployment.start_on_both_modems()
    if not is_present_at_start:
        wait_until(lambda: deployment.get_payload_limit("lte/wwan0") >= 1316, "the MTU is probed")
        network.modems[0].drop_packets("ip length > 1280")
    deployment.stream_until(
        lambda: deployment.get_payload_limit("lte/wwan0") < 1200, "the payload limit is lowered"
    )
    deployment.wait_for_lossless_stream()


def test_random_loss_does_not_lower_payload_limit(network, deployment):
    network.modems[0].attach_device()
    deployment.start_daemons(PRIMARY)
    deployment.wait_for_working_paths("primary")
    wait_until(lambda: deployment.get_payload_limit("primary") >= 1316, "the MTU is probed")
    network.modems[0].drop_packets("numgen random mod 10 == 0")
    for _ in range(8):
        deployment.send_stream()
        assert deployment.get_payload_limit("primary") >= 1316
    assert get_paths(deployment.robot)["primary"]["packets_lost"] > 0


@pytest.fixture
def hosts_path(network, tmp_path):
    """The robot's /etc/hosts. Its only name server is on its own loopback interface."""
    resolver_text = "nameserver 127.0.0.1\noptions timeout:30\n"
    for name, text in (("hosts", ""), ("resolv.conf", resolver_text)):
        (tmp_path / name).write_text(text)
        network.robot.run_script(f"mount --bind {tmp_path / name} /etc/{name}")
    return tmp_path / "hosts"


def test_robot_starts_before_gateway_name_resolves(network, deployment, hosts_path):
    network.attach_modems()
    deployment.start_daemons(PRIMARY, host="gateway.test")
    wait_for_path(deployment.robot, "primary", "no_route")
    hosts_path.write_text(f"{GATEWAY_IPV4} gateway.test\n")
    deployment.exchange_datagrams()


def test_silent_name_server_delays_neither_datagrams_nor_exit(network, deployment, hosts_path):
    network.attach_modems()
    with network.robot.enter_network():
        name_server = deployment.fleet.open_application(port=53)
    deployment.start_daemons(PRIMARY, "name=relayed,via=relay.test:7000")
    wait_until(name_server.receive_datagram, "the robot queries its name server")
    deployment.exchange_datagrams()
    assert deployment.robot.stop() == 0


@pytest.fixture
def dual_stack_modem(network, hosts_path):
    """Modem 0, on which gateway.test has an IPv4 and an IPv6 address."""
    hosts_path.write_text(f"{GATEWAY_IPV6} gateway.test\n{GATEWAY_IPV4} gateway.test\n")
    network.modems[0].attach_device()
    network.robot.run_script(
        "ip address add fd00:8::100/64 dev wwan0", "ip route add default via fd00:8::1"
    )
    return network.modems[0]


def test_idle_path_keeps_its_address_of_gateway_name(network, deployment, dual_stack_modem):
    network.modems[1].attach_device()
    deployment.start_daemons(
        "name=idle,device=wwan0,priority=1,metered=true", ALL_MODEMS,
        host="gateway.test", listen="[::]",
    )
    deployment.wait_for_working_paths("idle")
    initial_address = get_paths(deployment.robot)["idle"]["remote_address"]
    for _ in range(4):
        time.sleep(1)
        assert get_paths(deployment.robot)["idle"]["remote_address"] == initial_address


@pytest.mark.parametrize("filtered_family", ["ipv4", "ipv6"])
def test_robot_tries_each_address_of_gateway_name(deployment, dual_stack_modem, filtered_family):
    dual_stack_modem.drop_packets(f"meta nfproto {filtered_family}")
    deployment.start_daemons(PRIMARY, host="gateway.test", listen="[::]")
    deployment.exchange_datagrams()


@pytest.mark.parametrize("direction", ["", "iifname lan", "iifname wan"])
def test_joined_path_leaves_failed_address_family(
    deployment, dual_stack_modem, direction, real_time
):
    def get_family():
        return "ipv6" if "[" in get_paths(deployment.robot)["primary"]["remote_address"] else "ipv4"

    deployment.start_daemons(PRIMARY, host="gateway.test", listen="[::]")
    deployment.exchange_datagrams()
    failed_family = get_family()
    dual_stack_modem.drop_packets(f"{direction} meta nfproto {failed_family}")
    deployment.exchange_datagrams()
    assert get_family() != failed_family
    deployment.check_no_reconnect(real_time)


def test_one_connection_spans_ipv4_and_ipv6_modems(network, deployment, hosts_path):
    hosts_path.write_text(f"{GATEWAY_IPV6} gateway.test\n{GATEWAY_IPV4} gateway.test\n")
    network.modems[0].attach_device()
    network.modems[1].attach_device(address="fd00:8::100/64")
    deployment.start_daemons(ALL_MODEMS, host="gateway.test", listen="[::]")
    deployment.wait_for_working_paths("lte/wwan0", "lte/wwan1")
