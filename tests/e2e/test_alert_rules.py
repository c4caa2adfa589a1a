"""The shipped alert rules in promtool's virtual time. test_alerts.py runs them on real daemons."""

import json
import math
from pathlib import Path

import pytest

from commands import run_command

INTERVAL_S = 15


class RuleTest:
    """The series of the gateways g0 and g1. All times are in minutes."""

    def __init__(self, rules_path: Path, directory: Path) -> None:
        self.rules_path = rules_path
        self.directory = directory
        self.series: list[tuple[str, dict[float, float | None], float]] = []

    def add_series(self, name: str, changes: dict[float, float | None], increase: float = 0,
                   instance: str = "g0", **labels: str) -> None:
        """`changes` has each value by its start time. None ends the series, and `increase` is
        added per second."""
        pairs = ",".join(f'{label}="{value}"' for label, value in
                         {"job": "mpdgram", "instance": instance, **labels}.items())
        self.series.append((f"{name}{{{pairs}}}", changes, increase))

    def add_gateway(self, instance: str, end: float = math.inf, wire_version: str = "4",
                    cpu_load: float = 0, **placement: str) -> None:
        """The gateway has 4 cores. `placement` may have a region and a zone."""
        self.add_series("up", {0: 1, end: 0}, instance=instance)
        for name, value, labels in [
                ("info", 1, {"wire_version": wire_version}), ("zone_info", 1, placement),
                ("load", cpu_load, {"resource": "cpu"}), ("capacity", 4, {"resource": "cpu"})]:
            self.add_series(f"mpdgram_{name}", {0: value, end: None}, 0, instance, **labels)

    def add_connection(self, index: int, instance: str = "g0", start: float = 0,
                       end: float = math.inf, health: int = 2) -> None:
        for name, value, increase in [("online", 1, 0), ("health", health, 0),
                                      ("uplink_bytes_total", 0, 1000)]:
            self.add_series(f"mpdgram_robot_{name}", {start: value, end: None}, increase, instance,
                            robot=f"r{index}")

    def add_path(self, index: int, name: str, changes: dict[float, float | None]) -> None:
        self.add_series("mpdgram_robot_path_usable", changes, robot=f"r{index}", path=name)

    def add_service(self, instance: str, changes: dict[float, float | None], *flags: str) -> None:
        self.add_series("mpdgram_service_working", changes, instance=instance, service="channel_2")
        for flag in flags:
            self.add_series(f"mpdgram_service_{flag}", {0: 1}, instance=instance,
                            service="channel_2")

    def check_alerts(self, time: int, *expected_names: str) -> None:
        """Fails unless exactly the alerts `expected_names` are firing at `time`."""
        self.check_query(time, 'group by (alertname) (ALERTS{alertstate="firing"})',
                         {f'alertname="Mpdgram{name}"': 1 for name in expected_names})

    def check_query(self, time: int, query: str, expected_values: dict[str, float]) -> None:
        """`expected_values` has the value of each series by its labels."""
        expression_test = {"expr": query, "eval_time": f"{time}m", "exp_samples": [
            {"labels": f"{{{labels}}}", "value": value}
            for labels, value in expected_values.items()]}
        input_series = [{"series": name, "values": format_values(changes, increase, time)}
                        for name, changes, increase in self.series]
        path = self.directory / "test.yml"
        path.write_text(json.dumps({
            "rule_files": [str(self.rules_path)], "evaluation_interval": f"{INTERVAL_S}s",
            "tests": [{"interval": f"{INTERVAL_S}s", "input_series": input_series,
                       "promql_expr_test": [expression_test]}]}))
        run_command("promtool", "test", "rules", path)


def format_values(changes: dict[float, float | None], increase: float, end: int) -> str:
    values = []
    for time_s in range(0, 60 * end + 1, INTERVAL_S):
        start = max((start for start in changes if 60 * start <= time_s), default=None)
        if start is None or (value := changes[start]) is None:
            values.append("stale")
        else:
            values.append(str(value + increase * (time_s - 60 * start)))
    return " ".join(values)


@pytest.fixture
def rules(repository_root: Path, tmp_path: Path) -> RuleTest:
    return RuleTest(repository_root / "examples" / "monitoring" / "alerts.yml", tmp_path)


@pytest.fixture
def online_rules(rules: RuleTest) -> RuleTest:
    """Has six robots that are connected to g0."""
    rules.add_gateway("g0")
    for index in range(6):
        rules.add_connection(index)
    return rules


def test_gateway_that_no_robot_reaches_is_unreachable(online_rules: RuleTest) -> None:
    online_rules.add_gateway("g1")
    online_rules.check_alerts(4, "GatewayUnreachable")
    # A standby connection proves that the gateway can be reached.
    online_rules.add_series("mpdgram_robot_uplink_bytes_total", {0: 0}, 50, "g1", robot="r0")
    online_rules.check_alerts(4)


@pytest.mark.parametrize("driven_count, expected_alerts", [(0, ["GatewayUnreachable"]), (1, [])])
def test_empty_gateway_is_no_fault_unless_balance_would_fill_it(
        rules: RuleTest, driven_count: int, expected_alerts: list[str]) -> None:
    for index, instance in enumerate(["g0", "g1"]):
        rules.add_gateway(instance)
        rules.add_connection(index)
    for index in range(driven_count):
        rules.add_series("mpdgram_robot_driven", {0: 1}, robot=f"r{index}", operator="alice")
    rules.check_alerts(10, *expected_alerts)


@pytest.mark.parametrize("query_counts, expected_alerts", [
    ({0: 0, 4.5: 6, 9: 12, 13.5: 18}, []), ({0: 0}, ["GatewayUnreachable"])])
def test_list_queries_decide_reachability_if_no_robot_moves_for_balance(
        online_rules: RuleTest, query_counts: dict[float, float | None],
        expected_alerts: list[str]) -> None:
    online_rules.add_gateway("g1")
    online_rules.add_series("mpdgram_list_queries_total", query_counts, instance="g1")
    for index in range(6):
        online_rules.add_series("mpdgram_robot_weight", {0: 2}, robot=f"r{index}")
    online_rules.check_alerts(4)
    online_rules.check_alerts(14, *expected_alerts)


def test_few_robots_need_not_query_each_of_many_gateways(online_rules: RuleTest) -> None:
    for index in range(1, 40):
        online_rules.add_gateway(f"g{index}")
    online_rules.add_series("mpdgram_list_queries_total", {0: 0}, instance="g1")
    for index in range(6):
        online_rules.add_series("mpdgram_robot_weight", {0: 2}, robot=f"r{index}")
    online_rules.check_alerts(14)


def test_empty_gateway_of_another_wire_version_is_no_fault(online_rules: RuleTest) -> None:
    online_rules.add_gateway("g1", wire_version="5")
    online_rules.add_series("mpdgram_list_queries_total", {0: 0}, instance="g1")
    online_rules.check_alerts(20)


def test_empty_gateway_of_another_region_is_a_fault_only_without_list_queries(
        online_rules: RuleTest) -> None:
    online_rules.add_gateway("g1", region="far", zone="a")
    online_rules.add_series("mpdgram_list_queries_total", {0: 0, 9: 6}, instance="g1")
    online_rules.check_alerts(18)
    online_rules.check_query(23, "group by (alertname, region, zone) (ALERTS)",
                             {'alertname="MpdgramGatewayUnreachable", region="far", zone="a"': 1})


def add_zones(rules: RuleTest, *gateways: tuple[str, str, float, float]) -> None:
    """Adds a gateway with one robot for each region, zone, load in cores, and end."""
    for index, (region, zone, cpu_load, end) in enumerate(gateways):
        rules.add_gateway(f"g{index}", end, cpu_load=cpu_load, region=region, zone=zone)
        rules.add_connection(index, f"g{index}", end=end)


@pytest.mark.parametrize("second_end, expected_alerts", [
    (math.inf, ["GatewayDown"]), (5, ["GatewayDown", "ZoneDown"])])
def test_zone_is_down_once_none_of_its_gateways_answers(
        rules: RuleTest, second_end: float, expected_alerts: list[str]) -> None:
    add_zones(rules, ("east", "a", 0, 1), ("east", "a", 0, second_end), ("west", "a", 0, math.inf))
    rules.check_alerts(90, *expected_alerts)
    rules.check_query(90, "group by (region, zone) (ALERTS)", {'region="east", zone="a"': 1})


@pytest.mark.parametrize("cpu_load, expected_alerts", [(2.3, []), (2.5, ["ZoneCapacityLow"])])
def test_capacity_is_low_if_survivors_of_the_region_would_be_nearly_saturated(
        rules: RuleTest, cpu_load: float, expected_alerts: list[str]) -> None:
    add_zones(rules, *[("east", zone, cpu_load, math.inf) for zone in "abc"],
              *[("west", zone, 0, math.inf) for zone in "abc"])
    rules.check_alerts(4)
    rules.check_alerts(6, *expected_alerts)


def test_load_after_loss_follows_the_sizes_of_zones_and_regions(rules: RuleTest) -> None:
    add_zones(rules, *[(region, zone, 1, math.inf) for region, zone in
                       [("east", "a"), ("east", "a"), ("east", "b"), ("west", "a"), ("", "")]])
    rules.check_query(1, "max by (region, zone) (zone:mpdgram_load_after_loss:ratio)", {
        'region="east", zone="a"': 3 / 4, 'region="east", zone="b"': 3 / 8,
        'region="west", zone="a"': 5 / 16})


@pytest.mark.parametrize("zone", ["", "only"])
def test_fleet_with_one_zone_has_no_capacity_alert(rules: RuleTest, zone: str) -> None:
    add_zones(rules, ("", zone, 3.9, math.inf), ("", zone, 3.9, math.inf))
    rules.check_alerts(10)


def test_gateway_without_zone_metrics_has_its_alerts(rules: RuleTest) -> None:
    """Release 0.4.0 has none."""
    rules.add_series("up", {0: 1, 5: 0})
    rules.add_series("mpdgram_info", {0: 1, 5: None}, wire_version="4")
    rules.add_connection(0, end=5)
    rules.check_alerts(4)
    rules.check_alerts(8, "GatewayDown")


@pytest.mark.parametrize("is_log_failing, expected_alert",
                         [(0, "StateNotSaved"), (1, "DiskFailing")])
def test_unsaved_state_is_no_failure_of_the_log(
        online_rules: RuleTest, is_log_failing: int, expected_alert: str) -> None:
    online_rules.add_series("mpdgram_state_failing", {0: 1})
    online_rules.add_series("mpdgram_log_failing", {0: is_log_failing})
    online_rules.check_alerts(3, expected_alert)


def test_robots_of_crashed_gateway_are_lost(online_rules: RuleTest) -> None:
    online_rules.add_gateway("g1", end=5)
    for index in range(6, 9):
        online_rules.add_connection(index, "g1", end=5)
    online_rules.check_alerts(8, "GatewayDown", "RobotsLost")
    online_rules.check_alerts(66, "GatewayDown")


def test_revoked_robots_are_not_lost(online_rules: RuleTest) -> None:
    for index in range(6, 9):
        online_rules.add_connection(index, end=5)
    online_rules.check_alerts(10, "RobotsLost")
    # A restart of the gateway ends the series.
    online_rules.add_series("mpdgram_robot_revoked", {5: 1, 6: None}, robot="r6")
    online_rules.check_alerts(10)


def test_revocation_at_another_gateway_hides_no_later_outage(online_rules: RuleTest) -> None:
    online_rules.add_gateway("g1")
    online_rules.add_connection(9, "g1")
    for index in range(6, 9):
        online_rules.add_connection(index, end=2)
        online_rules.add_series("mpdgram_robot_revoked", {2: 1}, robot=f"r{index}")
        online_rules.add_connection(index, "g1", start=2, end=5)
    online_rules.check_alerts(10, "RobotsLost")


@pytest.mark.parametrize("enrolled_count, expected_alerts", [(9, ["RobotsLost"]), (8, [])])
def test_only_enrolled_robots_are_lost_if_their_names_are_scraped(
        online_rules: RuleTest, enrolled_count: int, expected_alerts: list[str]) -> None:
    for index in range(6, 9):
        online_rules.add_connection(index, end=5)
    for index in range(enrolled_count):
        online_rules.add_series("mpdgram_robot_enrolled", {0: 1}, job="mpdgram-enrolled",
                                robot=f"r{index}")
    online_rules.check_alerts(10, *expected_alerts)


@pytest.mark.parametrize("close_time, expected_alerts", [(5.5, []), (5, ["RobotsLost"])])
def test_robot_is_lost_unless_it_has_closed_its_latest_connection(
        rules: RuleTest, close_time: float, expected_alerts: list[str]) -> None:
    for instance in ("g0", "g1"):
        rules.add_gateway(instance)
    rules.add_connection(3)
    for index in range(3):
        rules.add_connection(index, "g1", start=5, end=5.5)
        rules.add_series("mpdgram_robot_health", {0: 2, 5: 0, 7: None}, robot=f"r{index}")
        rules.add_series("mpdgram_robot_close_age_seconds", {close_time: 5, close_time + 1: None},
                         1, robot=f"r{index}")
    rules.check_alerts(10, *expected_alerts)


def test_connected_robots_with_down_takeovers_are_online(rules: RuleTest) -> None:
    rules.add_gateway("g0")
    for index in range(3):
        rules.add_connection(index, health=0)
    rules.check_alerts(5)


def test_fleet_is_offline_if_robots_file_is_empty(rules: RuleTest) -> None:
    rules.add_gateway("g0")
    rules.check_alerts(3, "FleetOffline")


def test_carrier_outage_fires_for_unique_interface_names(online_rules: RuleTest) -> None:
    for index in range(6):
        online_rules.add_path(index, f"lte/wwx{index}a", {0: 1, 5: 0})
        online_rules.add_path(index, f"lte/wwx{index}b", {0: 1})
    online_rules.check_alerts(4)
    online_rules.check_alerts(7, "CarrierOutage")


def test_missing_modem_is_faulty_until_it_returns_with_another_name(online_rules: RuleTest) -> None:
    for index in range(6):
        online_rules.add_path(index, "lte/wwan0", {0: 1})
        online_rules.add_path(index, "lte/wwan1", {0: 1, 5: None})
        online_rules.add_path(index, "lte/wwan2", {10: 1})
    online_rules.check_alerts(9, "CarrierOutage")
    online_rules.check_alerts(11)


@pytest.mark.parametrize("old_name, new_name", [("lte", "verizon"), ("lte/wwan0", "verizon/wwan0")])
def test_renamed_path_is_no_outage(online_rules: RuleTest, old_name: str, new_name: str) -> None:
    for index in range(6):
        online_rules.add_path(index, old_name, {0: 1, 5: None})
        online_rules.add_path(index, new_name, {5: 1})
    online_rules.check_alerts(10)


def test_discarding_gateway_is_overloaded(online_rules: RuleTest) -> None:
    online_rules.add_series("mpdgram_overload_discards_total", {0: 0}, 50)
    online_rules.check_alerts(4, "Overloaded")


def test_disk_is_failing_without_new_commits(online_rules: RuleTest) -> None:
    online_rules.add_series("mpdgram_log_failed_commits_total", {0: 0, 1: 7})
    online_rules.add_series("mpdgram_log_failing", {0: 0, 1: 1})
    online_rules.check_alerts(10, "DiskFailing")


@pytest.mark.parametrize("flags, expected_alerts", [
    ([], []), (["used"], ["GatewayCannotDeliver"]), (["expected"], ["GatewayCannotDeliver"])])
def test_failing_service_is_a_fault_only_if_it_is_needed(
        online_rules: RuleTest, flags: list[str], expected_alerts: list[str]) -> None:
    online_rules.add_service("g0", {0: 1}, *flags)
    online_rules.add_service("g1", {0: 0})
    online_rules.check_alerts(5, *expected_alerts)


def test_service_that_fails_on_every_gateway_keeps_firing(online_rules: RuleTest) -> None:
    for instance in ("g0", "g1"):
        online_rules.add_service(instance, {0: 1, 10: 0, 90: 1}, "used", "expected")
    online_rules.check_alerts(89, "GatewayCannotDeliver")
    online_rules.check_alerts(91)


def test_failing_service_keeps_firing_after_restart_of_gateways(online_rules: RuleTest) -> None:
    for instance in ("g0", "g1"):
        online_rules.add_service(instance, {0: 1, 10: 0, 15: None, 16: 0, 150: 1}, "used")
        online_rules.add_series("mpdgram_service_expected", {0: 1, 15: None}, instance=instance,
                                service="channel_2")
    online_rules.check_alerts(149, "GatewayCannotDeliver")
    online_rules.check_alerts(151)


@pytest.mark.parametrize("reason, expected_alerts",
                         [("paths_too_slow", ["UplinkMisses"]), ("would_block", [])])
def test_datagrams_that_would_be_late_are_uplink_misses(
        online_rules: RuleTest, reason: str, expected_alerts: list[str]) -> None:
    for name in ("missed", "arrived", "delivered"):
        online_rules.add_series(f"mpdgram_datagrams_{name}_total", {0: 100})
    for name in ("paths_too_slow", "would_block"):
        online_rules.add_series("mpdgram_uplink_refused_total", {0: 0}, 50 * (name == reason),
                                reason=name)
    online_rules.check_alerts(4, *expected_alerts)
