"""`mpdgram run`, `check` and `reconcile` on one host."""

import json
import os
import signal

import pytest

from daemons import wait_until
from runs import (
    ROBOT_COUNT,
    get_safe_report,
    has_ended,
    list_child_ids,
    list_children,
    pause_run,
    wait_for_traffic_start,
    write_scenario,
)

PROCESS_FAULTS = """
event = [
    {at_s = 0.5, until_s = 1.5, gateway = 0, action = "kill"},
    {at_s = 2, until_s = 3, gateway = 1, action = "pause"},
    {at_s = 3.5, until_s = 4, robots = [0, 1], action = "kill"},
    {at_s = 3.5, until_s = 4, robots = [1, 3], action = "pause"},
    {at_s = 4.5, gateway = 0, action = "drain"},
    {at_s = 5.5, robots = [3, 4], action = "pause"},
]
"""


@pytest.mark.parametrize("options", [[], ["--robots-per-process=4", "--gateway-workers=2"]])
def test_guarantees_hold_through_process_faults(fleet, tmp_path, options, real_time):
    scenario = write_scenario(tmp_path, 6, PROCESS_FAULTS)
    output = tmp_path / "output"
    report = get_safe_report(fleet, real_time, "run", scenario, "--output-dir", output, *options)
    real_time.check_condition(bool(report["reset_notice_max_ms"]), "a reset after a kill")
    assert get_safe_report(fleet, real_time, "check", scenario, output) == report

    result = fleet.run_command("reconcile", output / "state")
    assert result.returncode == 0, result.stderr
    summary = json.loads(result.stdout)["summary"]
    assert 0 < summary["acknowledged"]["confirmed"] <= report["delivered"]
    real_time.check_condition(summary["unknown"]["not_delivered"] > 0, "a resolved loss")


ZONES = """
zone = [
    {name = "near-a", region = "near", gateways = [0, 1]},
    {name = "far-a", region = "far", gateways = [1, 2], delay_ms = 30},
]
"""


def test_robots_learn_the_zones_and_use_the_near_one(fleet, tmp_path, real_time):
    output = tmp_path / "output"
    scenario = write_scenario(tmp_path, 4, ZONES)
    report = get_safe_report(fleet, real_time, "run", scenario, "--output-dir", output)
    real_time.check_condition(report["gateway_imbalance"] == 2, "all robots at the near gateway")
    state_files = [path for path in output.glob("state/robot-0/*") if path.is_file()]
    real_time.check_condition(
        any(b"signed-list" in path.read_bytes() for path in state_files), "a list with the zones"
    )


def test_bad_input_is_reported(fleet, tmp_path, real_time):
    def assert_failure(exit_status, message, *arguments):
        result = fleet.run_command(*arguments)
        assert (result.returncode, message in result.stderr) == (exit_status, True), result.stderr

    scenario = write_scenario(tmp_path, 10)
    output = tmp_path / "output"
    get_safe_report(fleet, real_time, "run", scenario, "--output-dir", output)
    assert_failure(2, "another run", "run", scenario, "--output-dir", output)
    assert_failure(2, "not the scenario", "check", write_scenario(tmp_path, 2), output)
    os.truncate(output / "host-0.mpdrun", 100)
    assert_failure(2, "not an intact host archive", "check", scenario, output)
    os.truncate(next(output.glob("state/robot-0/log/*")), 180)
    # A truncated log states less, and contradicts nothing.
    result = fleet.run_command("reconcile", output)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["summary"]["acknowledged"]["unverified"] > 0


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_the_run(fleet, tmp_path, signal_number):
    scenario = write_scenario(tmp_path, 600)
    # Under nohup, the run would inherit an ignored SIGHUP and honour that.
    launcher = ["env", "--default-signal=HUP", fleet.binary]
    run = fleet.start_process("run", *launcher, "run", scenario, "--output-dir", tmp_path)
    wait_for_traffic_start(tmp_path)
    children = list_children(run)
    assert len(children) == ROBOT_COUNT + 3
    os.kill(children["robot-0"], signal.SIGSTOP)
    assert run.stop(signal_number) in (128 + signal_number, -signal.SIGKILL)
    wait_until(lambda: all(map(has_ended, children.values())), "every child has ended")


def test_crash_and_stalled_emulator_invalidate_the_run(fleet, tmp_path):
    scenario = write_scenario(tmp_path, 7)
    run = fleet.start_process("run", fleet.binary, "run", scenario, "--output-dir", tmp_path)
    wait_for_traffic_start(tmp_path)
    children = list_children(run)
    os.kill(children["robot-1"], signal.SIGKILL)
    os.kill(children["emulator"], signal.SIGSTOP)
    run.wait_for_log("robots connected", run.read_log().count("robots connected") + 1)
    os.kill(children["emulator"], signal.SIGCONT)
    assert run.wait_for_exit() == 1
    assert "robot-1 was killed by signal 9" in run.read_log()
    assert "INVALID RUN   the emulator was overloaded" in run.read_log()


def test_reset_delay_starts_at_last_packet_of_killed_peer(fleet, tmp_path, real_time):
    # The gateways time out 4.2 s after that packet, which is over the limit of 5 s after the kill.
    scenario = write_scenario(tmp_path, 4, """
        event = [
            {at_s = 1, path = "a", direction = "up", delay_ms = 2300},
            {at_s = 1, path = "b", direction = "up", delay_ms = 2300},
            {at_s = 1.5, robots = [0, 6], action = "kill"},
        ]
    """)
    report = get_safe_report(fleet, real_time, "run", scenario)
    real_time.check_condition(report["resets"]["gateway"]["timeout"] >= ROBOT_COUNT,
                              "a timeout for each robot")


def test_reset_delay_excludes_a_pause_of_the_host(fleet, tmp_path):
    # The gateways' timeouts expire in the pause, which ends over the limit of 5 s after the kill.
    scenario = write_scenario(tmp_path, 3, 'event = [{at_s = 1, robots = [0, 6], action = "kill"}]')
    report_path = tmp_path / "report.json"
    run = fleet.start_process("run", fleet.binary, "run", scenario, "--output-dir", tmp_path,
                              "--report", report_path)
    wait_for_traffic_start(tmp_path)
    wait_until(lambda: len(list_child_ids(run)) <= 3, "the gateways and the emulator are left")
    pause_run(run, 5.2)
    assert run.wait_for_exit() == 0, run.read_log()
    report = json.loads(report_path.read_text())
    assert any("host 0 was paused" in fault for fault in report["external_faults"])
