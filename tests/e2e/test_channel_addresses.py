"""UDP channels keep working while routes, addresses and applications change."""

import re
import time

from channel_checks import (ROBOT_ADDRESS, attach_application_host, get_drop_count,
                            open_application, send_until_dropped, start_uplink)
from daemons import send_until_received, wait_until

# Covers two selections of a host name's address.
SELECTION_TIME_S = 1.2


def set_hosts(host, directory, text):
    (directory / "hosts").write_text(text)
    host.run_script(f"mount --bind {directory / 'hosts'} /etc/hosts")


def start_downlink(fleet, host, robot_fields):
    """Returns a gateway's application, and the address at which it reaches a robot's channel."""
    key, server = fleet.authorize_robot("r1"), open_application(fleet, host, "127.0.0.1", 0)
    gateway = fleet.start_gateway(f"--channel=id=1,forward={server.address},header=true",
                                  prefix=host.prefix)
    fleet.start_robot(key, [gateway], f"--channel=id=1,{robot_fields}", prefix=host.prefix)
    return server, server.receive_datagram(30)[1]


def test_gateway_keeps_its_sockets_while_the_route_is_missing(fleet, network):
    client, _, gateway = start_uplink(fleet, network.gateway, "forward=10.5.0.2:6000")
    send_until_dropped(client, ROBOT_ADDRESS, gateway, "socket_error")

    server = open_application(fleet, attach_application_host(network))
    send_until_received(client, ROBOT_ADDRESS, server, b"routed")
    assert "cannot open its sockets" not in gateway.read_log()
    assert "Network is unreachable" in gateway.read_log()


def test_robot_starts_without_route_and_follows_new_address(fleet, network):
    host = network.gateway
    server, reply_address = start_downlink(fleet, host, "forward=10.5.0.2:6000")
    actuator = open_application(fleet, attach_application_host(network))
    first_source = send_until_received(server, reply_address, actuator, b"routed")

    host.run_script("ip -4 address flush dev lan", "ip address add 10.5.0.9/24 dev lan")
    second_source = send_until_received(server, reply_address, actuator, b"moved")
    assert second_source == first_source.replace("10.5.0.1", "10.5.0.9")


def test_channel_does_not_move_to_an_address_without_route(fleet, network, tmp_path):
    application_host = attach_application_host(network)
    set_hosts(network.gateway, tmp_path, "10.5.0.2 app.test\n2001:db9::2 app.test\n")
    client, _, gateway = start_uplink(fleet, network.gateway, "forward=app.test:6000")
    send_until_dropped(client, ROBOT_ADDRESS, gateway, "port_unreachable")
    time.sleep(SELECTION_TIME_S)

    send_until_received(client, ROBOT_ADDRESS, open_application(fleet, application_host), b"up")


def test_late_application_on_localhost_can_send_bare_replies(fleet, network, tmp_path):
    host = network.gateway
    set_hosts(host, tmp_path, "::1 localhost\n127.0.0.1 localhost\n")
    client, _, gateway = start_uplink(fleet, host, "forward=localhost:6000")
    client.send_datagram(b"rejected", ROBOT_ADDRESS)
    wait_until(lambda: get_drop_count(gateway, "port_unreachable"), "the ICMP error counts")
    time.sleep(SELECTION_TIME_S)

    server = open_application(fleet, host, "::")
    reply_address = send_until_received(client, ROBOT_ADDRESS, server, b"request")
    assert "127." in reply_address
    send_until_received(server, reply_address, client, b"reply")


def test_gateway_reaches_application_that_has_only_ipv6_loopback(fleet, network, tmp_path):
    set_hosts(network.gateway, tmp_path, "::1 localhost\n127.0.0.1 localhost\n")
    server = open_application(fleet, network.gateway, "::1")
    uplink = start_uplink(fleet, network.gateway, "forward=localhost:6000")

    send_until_received(uplink.client, ROBOT_ADDRESS, server, b"request")


def test_host_name_resolves_to_the_family_of_listen(fleet, network, tmp_path):
    host = network.gateway
    set_hosts(host, tmp_path, "::1 localhost\n127.0.0.1 localhost\n")
    actuator = open_application(fleet, host, "127.0.0.1")
    server, address = start_downlink(fleet, host, f"listen={ROBOT_ADDRESS},forward=localhost:6000")

    send_until_received(server, address, actuator, b"command")


def test_wildcard_listen_replies_from_the_address_that_was_used(fleet, network):
    server, reply_address = start_downlink(fleet, network.gateway, "listen=[::]:5000")
    actuator = open_application(fleet, network.gateway)
    actuator.socket.connect(("127.0.1.1", 5000))
    actuator.socket.send(b"request")

    assert send_until_received(server, reply_address, actuator, b"command") == "127.0.1.1:5000"


def test_channel_that_forwards_to_its_own_socket_returns_nothing(fleet, network):
    server, address = start_downlink(fleet, network.gateway,
                                     "listen=0.0.0.0:5000,forward=127.0.0.1:5000")
    for _ in range(10):
        server.send_datagram(b"command", address)
        assert not any(payload.endswith(b"command") for payload in server.receive_payloads(0.05))


def test_standard_error_has_all_refusals_of_many_channels(fleet):
    key, addresses = fleet.authorize_robot("r1"), [fleet.allocate_address() for _ in range(30)]
    gateway, client = fleet.start_gateway(), fleet.open_application()
    assert gateway.stop() == 0
    channels = [f"--channel=id={index},listen={address}" for index, address in enumerate(addresses)]
    robot = fleet.start_robot(key, [gateway], *channels, is_connection_expected=False)
    for address in addresses * 3:
        client.send_datagram(b"refused", address)

    def count_logged_refusals():
        return sum(map(int, re.findall(r"refused (\d+) datagrams", robot.read_log())))

    wait_until(lambda: count_logged_refusals() == 90, "the messages sum up to all refusals")
