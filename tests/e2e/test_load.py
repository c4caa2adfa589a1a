"""`mpdgram load`: generated robots and operators against gateway daemons."""

import json
import os
import signal
import time
from pathlib import Path

from commands import run_command
from daemons import wait_until
from runs import get_safe_report, has_ended, list_children, wait_for_traffic_start

# The lifetimes and the lease are long, so that a busy machine still delivers something.
SCENARIO = """
    duration_s = 8
    warmup_s = 0
    robots = 12
    gateways = 3
    deadline_ms = 1000
    lease_ms = 20000
    clock_offset_ms = 60000
    clock_drift_ppm = 50
    zone = [{name = "a", gateways = [0, 1]}, {name = "b", gateways = [1, 2]},
            {name = "c", gateways = [2, 3], delay_ms = 1}]
    traffic = [
        {name = "sensor", rate_pps = 20, size_bytes = 200},
        {name = "route", robots = [2, 12], direction = "down", rate_pps = 5, size_bytes = 100},
        {name = "video", robots = [0, 2], peer = "operator", rate_pps = 60, burst = 3},
        {name = "command", robots = [0, 2], peer = "operator", direction = "down", rate_pps = 20},
    ]
    path = [{name = "a", delay_ms = 10, loss_percent = 1}, {name = "b", delay_ms = 20}]
    operator = [
        {name = "driver", robots = [0, 2], delay_ms = 5, timeout_s = 60},
        {name = "watcher", robots = [0, 2], delay_ms = 8, observer = true, robots_per_process = 1},
    ]
"""


def write_scenario(fleet, further_tables=""):
    path = fleet.directory / "scenario.toml"
    path.write_text(SCENARIO + further_tables)
    return path


def check_deliveries(report):
    assert report["delivered"] > 0
    for stream in ("commands", "uplink", "observed"):
        assert report["takeovers"][stream]["delivered"] > 0


def test_faults_of_daemons_robots_and_operators_violate_nothing(fleet, real_time):
    scenario = write_scenario(fleet, """event = [
        {at_s = 1, until_s = 3, gateway = 0, action = "kill"},
        {at_s = 2, until_s = 3, gateway = 1, action = "pause"},
        {at_s = 4, gateway = 2, action = "drain"},
        {at_s = 6, until_s = 7, gateway = 1, loss_percent = 100},
        {at_s = 2, until_s = 3, robots = [1, 3], action = "kill"}]""")
    state = fleet.directory / "state"

    report = get_safe_report(fleet, real_time, "load", scenario, "--generators=2",
                             f"--state-dir={state}")

    check_deliveries(report)
    assert report["bottleneck_slices"] == 2
    assert (state / "gateway-0.log").read_text().count("gateway started with") >= 1
    assert (state / "operators").read_text().count(" observer\n") == 2
    assert "zone=c" in (state / "gateways").read_text()
    assert "robot-5" in run_command(fleet.binary, "events", "--all-robots", state)


def test_hosts_combine_into_one_report(fleet, real_time):
    scenario, output = write_scenario(fleet), fleet.directory / "output"
    subnet = f"127.{os.getpid() // 256 % 60 + 1}.{os.getpid() % 256}"
    roles = ["robot", "gateway", "robot,gateway"]
    host_list = fleet.directory / "hosts.txt"
    host_list.write_text("".join(f"{subnet}.{index + 1} {role}\n"
                                 for index, role in enumerate(roles)))

    hosts = [fleet.start_process(
        f"host-{index}", fleet.binary, "load", scenario, "--generators=2", f"--hosts={host_list}",
        f"--host-index={index}", f"--output-dir={output}",
        f"--state-dir={fleet.directory}/state-{index}") for index in range(len(roles))]

    assert [host.wait_for_exit() for host in hosts] == [0] * len(roles)
    report = get_safe_report(fleet, real_time, "check", scenario, output)
    check_deliveries(report)
    assert (report["hosts"], report["bottleneck_slices"]) == (3, 4)
    assert "an emulator was interrupted" not in report["invalid_reasons"]


def test_crash_of_a_daemon_fails_the_run_and_leaves_no_process(fleet):
    output = fleet.directory / "output"
    run = fleet.start_process("load", fleet.binary, "load", write_scenario(fleet),
                              f"--output-dir={output}")
    wait_for_traffic_start(output)
    daemon_ids = [int(Path(f"/proc/{child}/task/{child}/children").read_text())
                  for name, child in sorted(list_children(run).items()) if "gateway" in name]

    os.kill(daemon_ids[0], signal.SIGKILL)

    assert run.wait_for_exit() == 1
    assert "gateway-0: the daemon was killed by signal 9; see" in run.read_log()
    wait_until(lambda: all(map(has_ended, daemon_ids)), "every daemon has ended")


def test_generator_that_falls_far_behind_fails_the_run(fleet):
    output = fleet.directory / "output"
    report_path = fleet.directory / "report.json"
    run = fleet.start_process("load", fleet.binary, "load", write_scenario(fleet),
                              "--generators=1", f"--output-dir={output}", f"--report={report_path}")
    wait_for_traffic_start(output)
    generator_id = list_children(run)["robot-0"]

    os.kill(generator_id, signal.SIGSTOP)
    time.sleep(15.5)
    os.kill(generator_id, signal.SIGCONT)

    assert run.wait_for_exit() == 1
    assert "s behind; raise --generators" in run.read_log()
    report = json.loads(report_path.read_text())
    assert not any(report["violations"].values()), report["violation_examples"]


def test_changing_gateway_list_is_refused(fleet):
    scenario = write_scenario(fleet, "gateway_list = [{version = 1, members = [0], at_s = 1}]")
    result = fleet.run_command("load", scenario)
    assert (result.returncode, "only `mpdgram sim` changes" in result.stderr) == (2, True)
