"""Shared code of the tests of `mpdgram run` and `mpdgram check`."""

import json
import os
import signal
import time
from pathlib import Path

from daemons import wait_until

ROBOT_COUNT = 6


def write_scenario(directory, duration_s, further_tables=""):
    """Returns the path of a scenario that is light enough for a small, busy machine."""
    path = directory / "scenario.toml"
    path.write_text(f"""
        name = "small"
        duration_s = {duration_s}
        warmup_s = 0
        robots = {ROBOT_COUNT}
        gateways = 2
        clock_offset_ms = 60000
        clock_drift_ppm = 50
        traffic = [
            {{name = "sensor", rate_pps = 40, size_bytes = 200}},
            {{name = "command", direction = "down", rate_pps = 10, size_bytes = 100}},
        ]
        bottleneck = [{{name = "backhaul", rate_mbps = 100}}]
        path = [
            {{name = "a", delay_ms = 10, loss_percent = 1}},
            {{name = "b", delay_ms = 20, via = ["backhaul"]}},
        ]
        {further_tables}
    """)
    return path


def get_safe_report(fleet, real_time, *arguments):
    """Returns the report of `mpdgram ARGUMENTS`, which must deliver and violate nothing."""
    report_path = fleet.directory / "report.json"
    result = fleet.run_command(*arguments, "--report", report_path)
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads(report_path.read_text())
    assert not any(report["violations"].values())
    real_time.check_condition((report["on_time_ratio"] or 0) > 0.3, "over 30% on time",
                              max_stall_s=0.5)
    assert report["crashed_processes"] == []
    return report


def list_child_ids(process):
    """Returns the process identifiers of the children that `process` has not reaped."""
    parent_id = process.popen.pid
    return list(map(int, Path(f"/proc/{parent_id}/task/{parent_id}/children").read_text().split()))


def list_children(process):
    """Returns the process identifier of each child of `process` by name."""
    return {Path(f"/proc/{child}/comm").read_text().strip(): child
            for child in list_child_ids(process)}


def pause_run(process, duration_s):
    """Stops `process` and its children for `duration_s`, as a hypervisor stops a whole host."""
    os.kill(process.popen.pid, signal.SIGSTOP)
    child_ids = list_child_ids(process)
    for child_id in child_ids:
        os.kill(child_id, signal.SIGSTOP)
    time.sleep(duration_s)
    for process_id in [*child_ids, process.popen.pid]:
        os.kill(process_id, signal.SIGCONT)


def has_ended(process_id):
    try:
        return "zombie" in Path(f"/proc/{process_id}/status").read_text()
    except OSError:
        return True


def wait_for_traffic_start(output_directory, host_index=0):
    """Returns the Unix time at which the traffic starts, as soon as the host knows it."""
    path = output_directory / f"host-{host_index}.partial" / "0" / "entries.jsonl"

    def find_entry():
        lines = path.read_text().splitlines() if path.exists() else []
        return next((line for line in lines if "traffic_start" in line), None)

    return json.loads(wait_until(find_entry, "the start of traffic is agreed"))["traffic_start"]
