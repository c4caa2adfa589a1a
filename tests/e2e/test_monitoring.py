"""`mpdgram status`, and the metrics as Prometheus itself reads them."""

import json
import re
import signal
import socket
import urllib.parse
import urllib.request

import pytest

from commands import run_command
from daemons import wait_until


@pytest.fixture
def rules_path(repository_root):
    return repository_root / "examples" / "monitoring" / "alerts.yml"


def fetch_text(address, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}{path}", timeout=30) as response:
        return response.read().decode()


def run_promtool(*arguments, input_text=None):
    run_command("promtool", *arguments, input=input_text)


def list_series(metrics_text):
    return {line.rsplit(" ", 1)[0] for line in metrics_text.splitlines() if line[0] != "#"}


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


def test_metrics_pass_promtool_and_cover_alert_rules(fleet, rules_path):
    key = fleet.authorize_robot("r1")
    addresses = [fleet.allocate_address(socket.SOCK_STREAM) for _ in range(2)]
    gateway = fleet.start_gateway("--metrics", addresses[0])
    series_without_robots = list_series(fetch_text(addresses[0], "/metrics"))
    fleet.start_robot(key, [gateway], "--metrics", addresses[1], "--path", 'name=a"b\\c')
    gateway.wait_for_peer(lambda peer: peer["connection"], "r1 is connected")

    texts = [fetch_text(address, "/metrics") for address in addresses]

    for text in texts:
        run_promtool("check", "metrics", input_text=text)
    assert list_series(texts[0]) == series_without_robots
    for name in re.findall(r"mpdgram_\w+", rules_path.read_text()):
        assert f"# TYPE {name} " in texts[0]


def test_alert_rules_fire_on_sample_series(rules_path):
    run_promtool("test", "rules", rules_path.with_name("alerts_test.yml"))


def test_prometheus_scrapes_gateway(fleet, rules_path):
    metrics_address, api_address = [fleet.allocate_address(socket.SOCK_STREAM) for _ in range(2)]
    fleet.start_link(gateway_arguments=["--metrics", metrics_address]).send_uplink(b"counted")
    config_path = fleet.directory / "prometheus.yml"
    job = {"job_name": "mpdgram", "static_configs": [{"targets": [metrics_address]}]}
    config = {"global": {"scrape_interval": "1s"}, "rule_files": [str(rules_path)]}
    config_path.write_text(json.dumps({**config, "scrape_configs": [job]}))
    prometheus = fleet.start_process(
        "prometheus", "prometheus", f"--config.file={config_path}",
        f"--storage.tsdb.path={fleet.directory / 'tsdb'}", f"--web.listen-address={api_address}"
    )
    prometheus.wait_for_log("Server is ready")

    path = "/api/v1/query?query=" + urllib.parse.quote("mpdgram_datagrams_delivered_total > 0")
    wait_until(lambda: json.loads(fetch_text(api_address, path))["data"]["result"], "a sample")
