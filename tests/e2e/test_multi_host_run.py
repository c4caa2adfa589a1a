"""`mpdgram run --hosts`, with a loopback address or a network namespace for each host."""

import contextlib
import os
import signal
import time

import pytest

from namespaces import Host, find_missing_support
from runs import get_safe_report, list_children, wait_for_traffic_start, write_scenario

ROLES = ["emulator", "gateway", "gateway", "robot,emulator", "robot"]


class MultiHostRun:
    """Host i runs its command behind `prefixes[i]`."""

    def __init__(self, fleet, duration_s, addresses=None, prefixes=None):
        self.fleet = fleet
        self.scenario = write_scenario(fleet.directory, duration_s)
        self.output = fleet.directory / "output"
        self.prefixes = prefixes or [[]] * len(ROLES)
        subnet = f"127.{os.getpid() // 256 % 60 + 1}.{os.getpid() % 256}"
        addresses = addresses or [f"{subnet}.{index + 1}" for index in range(len(ROLES))]
        self.host_list = fleet.directory / "hosts.txt"
        self.host_list.write_text("".join(map("{} {}\n".format, addresses, ROLES)))

    def start_host(self, index, *options):
        return self.fleet.start_process(
            f"host-{index}", *self.prefixes[index], self.fleet.binary, "run", self.scenario,
            "--hosts", self.host_list, "--host-index", index, "--output-dir", self.output,
            "--state-dir", self.fleet.directory / "state", *options,
        )

    def start_traffic(self):
        """Starts every host, and returns after one second of traffic."""
        self.hosts = [self.start_host(index) for index in range(len(ROLES))]
        self.start_time = max(wait_for_traffic_start(self.output, index)
                              for index in range(len(ROLES)))
        time.sleep(max(self.start_time + 1 - time.time(), 0))

    def get_report(self, real_time):
        assert [host.wait_for_exit() for host in self.hosts] == [0] * len(ROLES)
        return get_safe_report(self.fleet, real_time, "check", self.scenario, self.output)


def test_killed_gateway_host_rejoins(fleet, real_time):
    run = MultiHostRun(fleet, 16)
    run.start_traffic()
    run.hosts[1].stop(signal.SIGKILL)
    time.sleep(1)
    run.hosts[1].start()
    time.sleep(1)
    run.hosts[2].stop(signal.SIGKILL)
    kill_time_s = time.time() - run.start_time
    assert [run.hosts[index].wait_for_exit() for index in (0, 1, 3, 4)] == [0] * 4

    result = fleet.run_command("check", run.scenario, run.output)
    assert result.returncode == 2
    assert "the first from host 2" in result.stderr
    run.hosts[2].start()
    report = run.get_report(real_time)
    assert {"host 1 was killed", "host 2 was killed"} <= set(report["external_faults"])
    delivery_times_s = [entry["time_s"] for entry in report["timeline"] if entry["delivered"]]
    assert max(delivery_times_s) > kill_time_s + 0.5
    real_time.check_condition(max(delivery_times_s) >= 15, "a delivery in the last second")
    assert (report["hosts"], report["bottleneck_slices"]) == (5, 2)
    assert len(list(run.output.iterdir())) == len(ROLES)


def test_report_names_a_starved_emulator_host_and_attributes_its_misses(fleet, real_time):
    run = MultiHostRun(fleet, 4)
    run.start_traffic()
    # Like a hypervisor, this stops the whole host, each time for longer than the deadline.
    process_ids = [run.hosts[0].popen.pid, *list_children(run.hosts[0]).values()]
    for _ in range(10):
        for signal_number, duration_s in (signal.SIGSTOP, 0.2), (signal.SIGCONT, 0.05):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
            time.sleep(duration_s)
    report = run.get_report(real_time)

    hosts = report["host_details"]
    assert hosts[0]["starved"] and hosts[0]["stall_ratio"] > 0.2
    assert hosts[0]["stall_ratio"] == max(host["stall_ratio"] for host in hosts)
    assert any(f"host 0 ({hosts[0]['name']}) was starved" in reason
               for reason in report["invalid_reasons"])
    assert [set(host["roles"]) for host in hosts] == [set(roles.split(",")) for roles in ROLES]
    assert hosts[0]["roles"]["emulator"]["missed"] > hosts[3]["roles"]["emulator"]["missed"]
    for role in "robot", "emulator":
        counts = [host["roles"][role] for host in hosts if role in host["roles"]]
        assert sum(count["offered"] for count in counts) == report["offered"]
        assert sum(count["missed"] for count in counts) == report["offered"] - report["delivered"]
    assert sum(host["roles"]["gateway"]["missed"] for host in hosts[1:3]) > 0


def test_host_finishes_after_host_0_has_started_the_next_run(fleet):
    run = MultiHostRun(fleet, 2)
    run.start_traffic()
    # The stopped process keeps its host in the first run.
    robot_process_id = list_children(run.hosts[4])["robot-5"]
    os.kill(robot_process_id, signal.SIGSTOP)
    assert run.hosts[0].wait_for_exit() == 0
    next_run = MultiHostRun(fleet, 2)
    next_run.output = fleet.directory / "next-output"
    next_run.start_host(0, "--seed=2", "--start-timeout=2").wait_for_exit()
    assert run.hosts[4].popen.poll() is None
    os.kill(robot_process_id, signal.SIGCONT)
    assert run.hosts[4].wait_for_exit() == 0
    assert (run.output / "host-4.mpdrun").exists()


def test_next_run_waits_until_host_0_has_finished_the_previous_one(fleet):
    run = MultiHostRun(fleet, 1)
    run.start_traffic()
    # The stopped process keeps host 0 in the first run.
    emulator_process_id = list_children(run.hosts[0])["emulator"]
    os.kill(emulator_process_id, signal.SIGSTOP)
    assert run.hosts[4].wait_for_exit() == 0
    run.output = fleet.directory / "next-output"
    next_host = run.start_host(4, "--seed=2", "--start-timeout=6")
    assert next_host.wait_for_exit() == 1
    assert "timeout while starting" in next_host.read_log()
    assert "runs another scenario" in next_host.read_log()


def test_host_with_other_settings_is_refused(fleet):
    run = MultiHostRun(fleet, 1)
    coordinator = run.start_host(0, "--start-timeout=10")
    other_host = run.start_host(1, "--seed=2")
    assert (other_host.wait_for_exit(), coordinator.wait_for_exit()) == (1, 1)
    assert "host 0 has another scenario" in other_host.read_log()
    assert "4 of 5 hosts are not ready; the first is host 1" in coordinator.read_log()


@pytest.fixture
def bridged_hosts():
    """Network namespaces with the addresses from 10.0.0.1, on a bridge in the first one."""
    if reason := find_missing_support():
        pytest.skip(f"cannot create network namespaces: {reason}")
    with contextlib.ExitStack() as stack:
        hosts = [stack.enter_context(contextlib.closing(Host())) for _ in ROLES]
        hosts[0].run_script("ip link add name lan type bridge")
        for index, host in enumerate(hosts):
            if index > 0:
                hosts[0].run_script(
                    f"ip link add name port{index} up master lan type veth "
                    f"peer name lan netns {host.holder.pid}"
                )
            host.run_script(f"ip address add 10.0.0.{index + 1}/24 dev lan", "ip link set lan up")
        yield hosts


def test_guarantees_hold_through_partition_of_gateway_host(bridged_hosts, fleet, real_time):
    addresses = [f"10.0.0.{index + 1}" for index in range(len(ROLES))]
    run = MultiHostRun(fleet, 5, addresses, [host.prefix for host in bridged_hosts])
    run.start_traffic()
    bridged_hosts[0].run_script("ip link set port1 nomaster")
    time.sleep(2)
    bridged_hosts[0].run_script("ip link set port1 master lan")
    report = run.get_report(real_time)
    real_time.check_condition(report["resets"]["robot"]["gateway_failed"] > 0, "a failover")
    assert report["clock_error_ms"] > 0
