"""The shipped alert rules and dashboard, with running daemons and a real Prometheus.

The stages share one fleet, and unrelated faults overlap, so that the test stays short.
"""

import contextlib
import json
import re
import resource
import signal
import socket
import threading
import time

import pytest

from daemons import wait_until
from monitoring import Prometheus

SPEEDUP = 20
ROBOT_NAMES = [f"r{index}" for index in range(6)]
LOST_ROBOTS_PANEL = "Lost robots and their last gateway"
ZONE_LOSS_PANEL = "Load of the others if a zone is lost"
SEPARATELY_TESTED_ALERTS = {"MpdgramZoneCapacityLow", "MpdgramZoneDown", "MpdgramStateNotSaved"}
# SIGSTOP to a carrier's emulator is a total outage, and SIGUSR1 starts its events.
CARRIERS = {
    "lte-a": """
        path = [{name = "lte-a", delay_ms = 5, via = ["tower"]}]
        bottleneck = [{name = "tower", rate_mbps = 10}]
        event = [{at_s = 0, bottleneck = "tower", bulk_flows = 2}]
        """,
    "lte-b": """
        path = [{name = "lte-b", delay_ms = 5}]
        event = [{at_s = 0, path = "lte-b", loss_percent = 25}]
        """,
}


def fill_disk(daemon):
    resource.prlimit(daemon.popen.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))


class MonitoredFleet:
    """Two gateways with echo servers, and robots with telemetry and an unwatched camera each."""

    def __init__(self, fleet, rules_path):
        self.fleet = fleet
        self.operator_key = fleet.authorize_operator("alice")
        keys = [fleet.authorize_robot(name) for name in [*ROBOT_NAMES, "spare"]]
        self.servers = [fleet.open_application() for _ in range(2)]
        self.console = fleet.open_application()
        self.flood_source = fleet.open_application()
        self.stalled_servers = []
        self.tested_alerts = set()
        self.instances = [fleet.allocate_address(socket.SOCK_STREAM) for _ in self.servers]
        self.unused_gateway = f"{fleet.create_key('unused').public_key}@{fleet.allocate_address()}"
        fleet.create_authority()
        self.gateways_only_authority = fleet.create_authority("gateways-only")
        self.gateways = [self.start_gateway(index) for index in range(2)]
        fleet.authorities.remove(self.gateways_only_authority)
        self.publish_gateway_list(2, "".join(
            f"{gateway.key.public_key}@{gateway.address}\n" for gateway in self.gateways))
        self.prometheus = Prometheus(fleet, rules_path, self.instances, SPEEDUP)
        self.carriers, paths = {}, {}
        for name, scenario in CARRIERS.items():
            self.carriers[name], paths[name] = fleet.start_fleet_emulator(
                name, f"gateways = 2\n{scenario}", self.gateways, len(ROBOT_NAMES))
        self.robots, self.streams = [], []
        for key, paths_a, paths_b in zip(keys, *paths.values()):
            addresses = [fleet.allocate_address() for _ in range(2)]
            self.robots.append(fleet.start_robot(
                key, self.gateways, *paths_a, *paths_b,
                *(f"--channel=id={index + 1},listen={address},lifetime_ms=1000"
                  for index, address in enumerate(addresses))))
            self.streams += [(fleet.open_application(), address) for address in addresses]
        # These never confirm a command, like robots whose application is in a container.
        for robot in self.robots[:3]:
            fill_disk(robot)
        self.is_stopped = threading.Event()
        self.traffic_thread = threading.Thread(target=self.run_applications)
        self.traffic_thread.start()

    def start_gateway(self, index):
        return self.fleet.start_gateway(
            "--workers=1", f"--metrics={self.instances[index]}",
            f"--gateways={self.write_gateway_list(index, 1)}",
            f"--channel=id=1,forward={self.servers[index].address},lifetime_ms=1000",
            name=f"gateway-{index}")

    def write_gateway_list(self, index, version, extra_line="", authority=None):
        return self.fleet.write_gateway_list(
            self.fleet.directory / f"gateways-{index}.txt",
            f"version {version}\n{self.unused_gateway}\n{extra_line}", authority)

    def publish_gateway_list(self, version, extra_lines=""):
        for index, gateway in enumerate(self.gateways):
            self.write_gateway_list(index, version, extra_lines)
            gateway.send_signal(signal.SIGHUP)

    def run_applications(self):
        while not self.is_stopped.wait(0.02):
            for application, address in self.streams:
                application.send_datagram(bytes(200), address)
                application.receive_payloads()
            self.console.receive_payloads()
            for server in set(self.servers) - set(self.stalled_servers):
                while datagram := server.receive_datagram():
                    server.send_datagram(*datagram)

    def restart_gateway(self, gateway):
        assert gateway.stop() == 0
        gateway.start()
        gateway.wait_for_log("started with public key")
        instance = self.instances[self.gateways.index(gateway)]
        self.wait_for_query(f'timestamp(up{{job="mpdgram", instance="{instance}"}} == 1)'
                            f" > {time.time()}")
        self.wait_for_query(f"count(mpdgram_robot_health > 0) == {len(ROBOT_NAMES)}")

    def close(self):
        self.is_stopped.set()
        self.traffic_thread.join()

    def wait_for_query(self, query):
        return wait_until(lambda: self.prometheus.run_query(query), query)

    def wait_for_usable_paths(self, path_names=CARRIERS):
        for name in path_names:
            self.wait_for_query(
                f'sum(mpdgram_robot_path_usable{{path="{name}"}}) == {len(ROBOT_NAMES)}')

    @contextlib.contextmanager
    def expect_alerts(self, repeat_action=lambda: None, **selectors):
        """Expects each alert, with its label matchers, to fire after the block but not before."""
        queries = [f'ALERTS{{alertname="Mpdgram{name}", alertstate="firing", {matchers}}}'
                   for name, matchers in selectors.items()]
        wait_until(lambda: not self.prometheus.run_query(" or ".join(queries)), "none is firing")
        yield
        for query in queries:
            wait_until(lambda: repeat_action() or self.prometheus.run_query(query), query)
        self.tested_alerts |= {f"Mpdgram{name}" for name in selectors}


@pytest.fixture
def monitoring_directory(repository_root):
    return repository_root / "examples" / "monitoring"


@pytest.fixture
def site(fleet, monitoring_directory):
    with contextlib.closing(MonitoredFleet(fleet, monitoring_directory / "alerts.yml")) as instance:
        instance.wait_for_usable_paths()
        yield instance


def check_rolling_restart(site):
    for gateway in site.gateways:
        site.restart_gateway(gateway)
        site.wait_for_usable_paths()
    time.sleep(195 / SPEEDUP)  # A rate window, a `for` and an evaluation interval.
    assert site.prometheus.list_fired_alerts() == []
    # The states that are no fault were present, and standby connections counted as no robots.
    for counter in ["mpdgram_datagrams_unknown_total",
                    'mpdgram_channel_dropped_total{reason="unconfigured_channel"}']:
        site.wait_for_query(f"sum(rate({counter}[3s])) > 10")
    site.wait_for_query(f"count(mpdgram_robot_health) == {len(ROBOT_NAMES)}")


def run_dashboard(site, dashboard_path):
    """Returns the series of all queries of each panel, by its title."""
    variables = {"$robot": ".+", "$__rate_interval": "1m", "$__range": "1h"}

    def run_target(target):
        query = re.sub(r"\$\w+", lambda match: variables[match[0]], target["expr"])
        return site.prometheus.run_query(site.prometheus.scale_durations(query))

    return {panel["title"]: [series for target in panel["targets"] for series in run_target(target)]
            for panel in json.loads(dashboard_path.read_text())["panels"]}


def check_answers_in_carrier_outage(site, panels):
    def list_values(title, *labels):
        return sorted(tuple(series[label] for label in labels) for series in panels[title])

    assert [title for title, series in panels.items() if not series] == [
        LOST_ROBOTS_PANEL, ZONE_LOSS_PANEL]
    assert list_values("Where is each robot?", "robot", "instance") == sorted(
        (peer["name"], instance) for gateway, instance in zip(site.gateways, site.instances)
        for peer in gateway.get_status()["peers"]
        if peer["connection"] and peer["name"] in ROBOT_NAMES)
    assert list_values("Who drives it?", "robot", "operator") == [("r0", "alice")]
    assert list_values("Unhealthy robots", "robot") == [(name,) for name in ROBOT_NAMES]
    assert list_values("Enrolled but absent", "robot") == [("spare",)]
    assert ("lte-b", 1) in list_values("Which carrier is failing?", "path", "value")
    assert list_values("Bytes per robot and link", "robot", "path") == [
        (name, path) for name in ROBOT_NAMES for path in CARRIERS]


def overflow_receive_buffer(site, gateway):
    """Sends a gateway more than its socket holds while it gets no CPU time."""
    with gateway.pause():
        for _ in range(1500):
            site.flood_source.send_datagram(bytes(60_000), gateway.address)
    time.sleep(0.3)


def check_returned_robots_are_not_lost(site, last_gateway, next_gateway):
    """Lost robots connect to `next_gateway`, and later close their connections there."""
    last_gateway.stop(signal.SIGKILL)
    site.fleet.operators_path.write_text("")
    next_gateway.start()
    for carrier in site.carriers.values():
        carrier.send_signal(signal.SIGCONT)
    site.wait_for_query(f"count(robot:mpdgram_online) == {len(ROBOT_NAMES)}")
    for robot in site.robots:
        robot.stop()
    site.wait_for_query("absent(robot:mpdgram_online)")
    # The rules are evaluated in order, so this alert has seen the same samples as the lost robots.
    site.wait_for_query('ALERTS{alertname="MpdgramFleetOffline"}')
    assert site.prometheus.run_query("robot:mpdgram_lost") == []


def test_each_alert_fires_for_its_fault_and_none_in_a_rolling_restart(site, monitoring_directory):
    fleet, dashboard_path = site.fleet, monitoring_directory / "dashboard.json"
    selectors = [f'instance="{instance}"' for instance in site.instances]
    # An operator is a peer of every gateway.
    fleet.start_operator(site.operator_key, "r0", site.gateways, "--timeout-s=30",
                         f"--channel=id=1,listen={fleet.allocate_address()},"
                         f"forward={site.console.address}")
    site.wait_for_query("mpdgram_robot_driven")
    check_rolling_restart(site)
    # No robot moves for balance to a gateway that the list omits, so each fault keeps its robots.
    site.publish_gateway_list(3)
    for robot in site.robots:
        wait_until(lambda: robot.get_status()["gateway_list_version"] == 3, "the list is learned")

    with site.carriers["lte-b"].pause():
        with site.expect_alerts(CarrierOutage='path="lte-b"', CommandsUnconfirmed=""):
            for robot in site.robots[3:]:
                fill_disk(robot)
        check_answers_in_carrier_outage(site, run_dashboard(site, dashboard_path))

        with site.expect_alerts(GatewayListBehind=selectors[0], GatewayListConflict=selectors[1],
                                SharedBottleneck="", ReloadFailed=""):
            site.write_gateway_list(0, 1)
            site.write_gateway_list(1, 3, authority=site.gateways_only_authority)
            for gateway in site.gateways:
                site.restart_gateway(gateway)
            # A connection that starts in a standing queue is flagged only once that queue changes.
            site.carriers["lte-a"].send_signal(signal.SIGUSR1)
            fleet.operators_path.write_text("alice has no key\n")
            site.wait_for_query('mpdgram_service_working{service="channel_1"} == 1')
            busiest = site.wait_for_query("topk(1, count by (instance) (mpdgram_robot_health))")
            index = site.instances.index(busiest[0]["instance"])
            selector = f'{selectors[index]}, service="channel_1"'
            with site.expect_alerts(GatewayCannotDeliver=selector):
                site.stalled_servers = [site.servers[index]]
        # No gateway has seen the failed path since the restart, but the robots name it.
        site.wait_for_query(
            f'count(mpdgram_robot_path_usable{{path="lte-b"}} == 0) == {len(ROBOT_NAMES)}')
        site.wait_for_query(
            'ALERTS{alertname="MpdgramCarrierOutage", alertstate="firing", path="lte-b"}')
    site.wait_for_usable_paths(["lte-b"])  # The bursts on lte-a continue, and can make it lossy.

    other_gateway, selector = site.gateways[1 - index], selectors[1 - index]
    with site.carriers["lte-a"].pause():
        with site.expect_alerts(GatewayDown=selectors[index], UplinkMisses=selector,
                                CommandMisses=selector, DiskFailing=selector):
            site.gateways[index].stop(signal.SIGKILL)
            site.carriers["lte-b"].send_signal(signal.SIGUSR1)
            fill_disk(other_gateway)
        with site.expect_alerts(ChannelDrops=selector, Overloaded=selector,
                                repeat_action=lambda: overflow_receive_buffer(site, other_gateway)):
            site.stalled_servers = site.servers

        with site.expect_alerts(FleetOffline="", RobotsLost=""):
            site.carriers["lte-b"].send_signal(signal.SIGSTOP)
        lost_robots = run_dashboard(site, dashboard_path)[LOST_ROBOTS_PANEL]
        assert {series["robot"] for series in lost_robots} == set(ROBOT_NAMES)

    check_returned_robots_are_not_lost(site, other_gateway, site.gateways[index])
    for robot in site.robots:
        robot.start()
    with site.expect_alerts(GatewayUnreachable=selector):
        # No robot knows the new address, so the gateway is as unreachable as behind a firewall.
        other_gateway.command[other_gateway.command.index(other_gateway.address)] = (
            fleet.allocate_address())
        other_gateway.start()
    assert site.tested_alerts | SEPARATELY_TESTED_ALERTS == site.prometheus.list_alert_names()


def test_status_and_alerts_show_zones_and_unsaved_epochs(fleet, monitoring_directory):
    keys = [fleet.authorize_robot(name) for name in ROBOT_NAMES[:2]]
    instances = [fleet.allocate_address(socket.SOCK_STREAM) for _ in "ab"]
    list_path = fleet.directory / "gateways.txt"
    fleet.create_authority()
    fleet.write_gateway_list(list_path, f"version 1\n{fleet.create_key('unused').public_key}@a:1\n")
    gateways = []
    for zone, instance in zip("ab", instances):
        (fleet.directory / f"{zone}.state" / "robot-epochs").mkdir(parents=True)
        gateways.append(fleet.start_gateway("--workers=1", "--max-connections=2",
                                            f"--metrics={instance}", f"--gateways={list_path}",
                                            name=zone))
    prometheus = Prometheus(fleet, monitoring_directory / "alerts.yml", instances, SPEEDUP)
    fleet.write_gateway_list(list_path, "version 2\n" + "".join(
        f"{gateway.key.public_key}@{gateway.address} region=east zone={zone}\n"
        for zone, gateway in zip("ab", gateways)))
    for key in keys:
        fleet.start_robot(key, gateways[:1])

    def wait_for_alert(name, matchers):
        query = f'ALERTS{{alertname="Mpdgram{name}", alertstate="firing", {matchers}}}'
        wait_until(lambda: prometheus.run_query(query), query)

    for text in ["gateways by zone: east/a (1, with this one), east/b (1)\n",
                 "PROBLEM: capacity: if zone east/b is lost, this gateway needs about",
                 "PROBLEM: disk: cannot write a file other than the log: cannot replace"]:
        wait_until(lambda: text in gateways[0].run_status(), text)
    assert "outcomes are unknown" not in gateways[0].run_status()
    wait_for_alert("ZoneCapacityLow", 'region="east", zone="b", resource="connections"')
    wait_for_alert("StateNotSaved", f'instance="{instances[0]}"')
    gateways[1].stop(signal.SIGKILL)
    wait_for_alert("ZoneDown", 'region="east", zone="b"')
