"""`mpdgram status`, and the metrics. test_alerts.py has the tests with Prometheus."""

import json
import re
import signal
import socket

from commands import run_command
from daemons import wait_until
from deployment import ALL_MODEMS, get_paths
from monitoring import fetch_text, read_metric


def test_status_explains_missing_interface(fleet):
    key = fleet.authorize_robot("r1")
    paths = ["--path", "name=wired", "--path", "name=modem,device=absent0"]
    robot = fleet.start_robot(key, [fleet.start_gateway()], *paths)

    robot.wait_for_peer(lambda peer: peer["health"] == "degraded", "the robot is degraded")
    assert re.search(r"degraded +1/2 .*path modem link_down", robot.run_status())


def test_gateway_status_explains_path_with_dead_uplink(fleet):
    key, gateway = fleet.authorize_robot("r1"), fleet.start_gateway()
    scenario_text = """
        path = [{name = "lte-a", delay_ms = 5}, {name = "lte-b", delay_ms = 5}]
        event = [{at_s = 0, path = "lte-a", direction = "up", state = "blackhole"}]
        """
    emulator, paths = fleet.start_emulator(scenario_text, [gateway])
    fleet.start_robot(key, [gateway], *paths)
    wait_until(lambda: re.search("r1 +ok +2/2", gateway.run_status()), "both paths work")

    emulator.send_signal(signal.SIGUSR1)

    expected_row = r"r1 +degraded +1/2 .*path lte-a failed \(nothing received"
    wait_until(lambda: re.search(expected_row, gateway.run_status()), "the cause is shown")


def test_status_explains_application_that_is_not_listening(link):
    link.server.socket.close()

    def get_table():
        link.client.send_datagram(b"unread", link.robot_address)
        return link.gateway.run_status("--robot=r1")

    wait_until(lambda: re.search(r"r1 +degraded .*port_unreachable", get_table()), "the cause")


def test_status_counts_peer_versions(link):
    version = json.loads(link.gateway.run_status("--json"))["version"]
    expected_line = f"peer versions: {version} on 1"
    wait_until(lambda: expected_line in link.gateway.run_status(), "the robot's version")


def test_status_fails_without_daemon_or_robot(fleet, link):
    result = fleet.run_command("status", "--state-dir", fleet.directory)
    assert (result.returncode, "cannot reach a daemon" in result.stderr) == (1, True)
    result = fleet.run_command("status", link.gateway.state_directory, "--robot=r9")
    assert (result.returncode, '"r9" has had no connection' in result.stderr) == (1, True)


def test_watch_prints_json_lines_across_restart(fleet):
    gateway = fleet.start_gateway(name="longer-than-a-unix-socket-address-" + "x" * 108)
    watch = fleet.start_process(
        "watch", fleet.binary, "status", gateway.state_directory, "--watch", "--json"
    )
    watch.wait_for_log("}\n")
    gateway.stop()
    watch.wait_for_log("cannot reach a daemon")
    line_count = watch.read_log().count("}\n")
    gateway.start()

    watch.wait_for_log("}\n", line_count + 1)
    assert json.loads(watch.read_log().splitlines()[-1])["listen"] == gateway.address


def test_metrics_pass_promtool_and_keep_a_path_name_as_text(fleet):
    key, path_name = fleet.authorize_robot("r1"), 'a"} 7 b\\n<c>'
    addresses = [fleet.allocate_address(socket.SOCK_STREAM) for _ in range(2)]
    gateway = fleet.start_gateway("--metrics", addresses[0])
    fleet.start_robot(key, [gateway], "--metrics", addresses[1], "--path", f"name={path_name}")

    for address, name in zip(addresses, ["robot_uplink_bytes_total", "path_sent_bytes_total"]):
        wait_until(lambda: read_metric(address, name, path=path_name), f"{name} has the path")
        run_command("promtool", "check", "metrics", input=fetch_text(address, "/metrics"))


def test_only_robots_that_were_here_have_series(fleet):
    key, address = fleet.authorize_robot("r1"), fleet.allocate_address(socket.SOCK_STREAM)
    absent_key = fleet.authorize_robot("elsewhere")
    fleet.authorize_operator("alice")
    gateway = fleet.start_gateway("--metrics", address)
    fleet.start_robot(key, [gateway])

    def list_robots(path):
        return set(re.findall(r'robot="([^"]*)"', fetch_text(address, path)))

    wait_until(lambda: read_metric(address, "robot_uplink_bytes_total"), "the robot has sent")
    assert (list_robots("/metrics"), read_metric(address, "enrolled_robots")) == ({"r1"}, 2)
    assert list_robots("/metrics/enrolled") == {"r1", "elsewhere"}
    assert read_metric(address, "robot_revoked") == 0

    fleet.robots_path.write_text(f"renamed {absent_key.public_key}\n")

    wait_until(lambda: read_metric(address, "robot_revoked", robot="r1"), "r1 is revoked")
    assert (list_robots("/metrics"), list_robots("/metrics/enrolled")) == ({"r1"}, {"renamed"})


def test_robot_that_invents_path_names_has_bounded_series(fleet):
    key, address = fleet.authorize_robot("r1"), fleet.allocate_address(socket.SOCK_STREAM)
    gateway, robot = fleet.start_gateway("--metrics", address), None
    for names in ("abcdef", "ghijkl"):
        paths = [argument for name in names for argument in ("--path", f"name={name}")]
        if robot:
            assert robot.stop() == 0
        robot = fleet.start_robot(key, [gateway], *paths)
        wait_until(lambda: set(names) <= set(get_paths(gateway)), "every path has joined")

    wait_until(lambda: read_metric(address, "robot_path_usable", path="other"), "the last paths")
    path_names = set(re.findall(r'path="(\w+)"', fetch_text(address, "/metrics")))
    assert len(path_names) == 9 and set("abcdef") < path_names


def test_byte_counters_match_the_kernel_after_modem_flap_and_restart(deployment, fleet, network):
    robot_address, gateway_address = "127.0.0.1:9470", "127.0.0.1:9464"
    network.attach_modems()
    modem = network.modems[0]
    modem.run_script("nft add rule inet modem faults iifname lan udp dport 7000 counter")
    deployment.start_daemons(ALL_MODEMS, gateway_arguments=["--metrics", gateway_address],
                             robot_arguments=["--metrics", robot_address])

    def send_on_first_modem():
        # The kernel counts one header for a batch of packets that it has not split.
        network.robot.run_script("ip link set wwan0 gso_max_segs 1")
        deployment.wait_for_working_paths("lte/wwan0")
        for _ in range(3):
            deployment.wait_for_lossless_stream()

    def has_kernel_count(host, address, name, earlier_count=0):
        rules = modem.run_script("nft list chain inet modem faults")
        kernel_count = int(re.search(r"bytes (\d+)", rules)[1])
        with host.enter_network():
            count = earlier_count + read_metric(address, name, path="lte/wwan0")
        print(f"{name}: {count} of the kernel's {kernel_count}")
        return 0.97 * kernel_count < count <= kernel_count and count

    network.modems[1].detach_device()
    send_on_first_modem()
    modem.detach_device()
    wait_until(lambda: "lte/wwan0" not in get_paths(deployment.robot), "the subflow is removed")
    modem.attach_device()
    send_on_first_modem()
    gateway_metric = (network.gateway, gateway_address, "robot_uplink_bytes_total")
    earlier_count = wait_until(lambda: has_kernel_count(*gateway_metric), "the gateway's count")
    deployment.gateway.stop(signal.SIGKILL)
    deployment.gateway.start()
    deployment.gateway.wait_for_log("robot: connected")
    send_on_first_modem()

    wait_until(lambda: has_kernel_count(*gateway_metric, earlier_count), "the gateways' sum")
    wait_until(lambda: has_kernel_count(network.robot, robot_address, "path_sent_bytes_total"),
               "the robot's count")
    assert "path  " not in deployment.robot.read_log()  # A removed path keeps its name.


def test_command_counters_exclude_datagrams_for_operators(fleet):
    address, key = fleet.allocate_address(socket.SOCK_STREAM), fleet.authorize_operator("alice")
    link = fleet.start_link(gateway_arguments=[f"--metrics={address}"])
    reply_address = link.send_uplink(b"request")
    link.send_downlink(reply_address, b"command")
    wait_until(lambda: read_metric(address, "commands_sent_total") > 0, "a command is counted")
    _, paths = fleet.start_emulator(
        '[[path]]\nname="home"\ndelay_ms=5\nrate_mbps=0.5\n', link.gateways)
    console = fleet.open_application()
    operator = fleet.start_operator(key, "r1", link.gateways, *paths, "--timeout-s=30",
                                    f"--channel=id=1,forward={console.address}")

    def has_refused_video():
        for _ in range(10):
            link.client.send_datagram(bytes(1000), link.robot_address)
        return read_metric(address, "datagrams_refused_total", reason="would_block") > 100

    wait_until(has_refused_video, "the operator's link is overloaded")

    assert read_metric(address, "commands_refused_total", reason="would_block") == 0
    command_count = read_metric(address, "commands_sent_total")
    assert command_count < read_metric(address, "datagrams_sent_total")

    def has_refused_commands():
        link.server.send_datagram(b"command", reply_address)
        return read_metric(address, "commands_refused_total", reason="no_usable_path") > 0

    assert operator.stop() == 0
    link.send_downlink(reply_address, b"after the lease")
    with link.robot.pause():
        wait_until(has_refused_commands, "commands for a silent robot are refused")
