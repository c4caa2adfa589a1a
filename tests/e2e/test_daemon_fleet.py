"""benchmarks/daemon_fleet, with a loopback address for each host."""

import json
import os
import signal
import subprocess
import sys
import time

import pytest

from daemon_fleet.traffic import DELIVERY_RECORD

ROLES = ["robot,operator", "gateway", "gateway"]
SCENARIO = """
duration_s = 7
robots = 4
gateways = 2
group = [{ robots = [0, 1], driven = true }]
traffic = [{ rate_pps = 50, burst = 2 }, { direction = "down", rate_pps = 20, robots = [0, 1] }]
path = [{ name = "lte", delay_ms = 5 }]
event = [{ at_s = 3, gateway = 0, action = "kill" }, { at_s = 3, gateway = 1, loss_percent = 0 }]
"""


@pytest.fixture
def make_command(tmp_path, repository_root):
    subnet = f"127.{os.getpid() // 256 % 60 + 1}.{os.getpid() % 256}"
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    (tmp_path / "hosts.txt").write_text(
        "".join(f"{subnet}.{index + 1} {roles}\n" for index, roles in enumerate(ROLES)))
    return lambda command, *options: [
        "env", f"PYTHONPATH={repository_root / 'benchmarks'}", sys.executable, "-m", "daemon_fleet",
        command, tmp_path / "scenario.toml", f"--hosts={tmp_path / 'hosts.txt'}",
        f"--output-dir={tmp_path}", *options]


def test_run_with_killed_gateway_host_passes_and_faulty_records_fail(fleet, make_command, tmp_path):
    def check_records():
        subprocess.run(make_command("check", f"--report={tmp_path / 'report.json'}"))
        return json.loads((tmp_path / "report.json").read_text())

    start_time = time.time() + 4
    hosts = [fleet.start_process(f"host-{index}", "setsid", *make_command(
        "run", f"--host-index={index}", f"--binary={fleet.binary}", f"--start-at={start_time}",
        f"--state-dir={tmp_path / 'state'}")) for index in range(len(ROLES))]
    time.sleep(max(start_time + 3 - time.time(), 0))
    os.killpg(hosts[1].popen.pid, signal.SIGKILL)
    hosts[1].wait_for_exit()
    time.sleep(1)
    hosts[1].start()
    assert [host.wait_for_exit() for host in hosts] == [0] * len(ROLES)

    report = check_records()
    assert not any(report["violations"].values())
    assert all(misses["on_time_ratio"] > 0 for misses in report["traffic"].values())
    assert report["traffic"]["commands"]["robots"] == 1

    path = tmp_path / "host-0" / "deliveries"
    records = list(DELIVERY_RECORD.iter_unpack(path.read_bytes()))
    commands = [record for record in records if record[2] == 2]
    first, second, third, fourth = commands[:4]
    faulty_records = [second, first, first, (third[0] + 1, *third[1:]), (*fourth[:-1], 3),
                      (*fourth[:2], 0, *fourth[3:])]
    path.write_bytes(b"".join(DELIVERY_RECORD.pack(*record) for record in faulty_records))
    assert set(check_records()["violations"].values()) == {1}


def test_unknown_role_is_refused(make_command, tmp_path):
    (tmp_path / "hosts.txt").write_text("127.0.0.1 emulator\n")
    result = subprocess.run(make_command("check"), capture_output=True, text=True)
    assert result.returncode == 2
    assert "but found '127.0.0.1 emulator'" in result.stderr
