#!/usr/bin/env python3
"""Measures the library gateway's CPU time per datagram with its receive softirq. Needs root.

On loopback, the kernel receives a packet on the sender's CPU time. This runs `mpdgram bench load`
in a private network namespace, and routes each direction through a veth pair. The receiving end of
each pair has a NAPI thread, like a network card, whose CPU time can be read.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

ROBOT_COUNT = 250
DATAGRAMS_PER_SECOND = ROBOT_COUNT * 200
WARMUP_SECONDS = 2
DURATION_SECONDS = 5
RECEIVER_MAC_ADDRESS = "02:00:00:00:00:01"


def run_command(command: str) -> str:
    return subprocess.check_output(command.split(), text=True)


def add_veth_pair(name: str, table: int) -> None:
    """Adds a pair from NAME-tx to NAME-rx, and makes it the only route of `table`."""
    run_command(f"ip link add {name}-tx up type veth peer {name}-rx address {RECEIVER_MAC_ADDRESS}")
    run_command(f"ip link set {name}-rx up")
    # veth uses NAPI only for a receiver with GRO and a sender without segmentation offload.
    run_command(f"ethtool -K {name}-tx tso off")
    run_command(f"ethtool -K {name}-rx gro on")
    Path(f"/sys/class/net/{name}-rx/threaded").write_text("1")
    run_command(f"ip route add default dev {name}-tx src 127.0.0.1 table {table}")
    run_command(f"ip neighbor add 127.0.0.1 lladdr {RECEIVER_MAC_ADDRESS} dev {name}-tx")


def prepare_namespace(uplink_name: str) -> None:
    run_command("mount -t sysfs sysfs /sys")
    run_command("ip link set lo up")
    for setting in ("route_localnet", "accept_local"):
        Path("/proc/sys/net/ipv4/conf/all", setting).write_text("1")
    # The rules of route_through_veth must precede that of the local addresses.
    run_command("ip rule add preference 100 table local")
    run_command("ip rule delete preference 0")
    add_veth_pair(uplink_name, 1)
    add_veth_pair("down", 2)


def moderate_interrupts(uplink_name: str, timeout_us: int) -> None:
    """Applies the settings of mpdgram-moderation@.service to the gateway's end."""
    device = Path(f"/sys/class/net/{uplink_name}-rx")
    (device / "gro_flush_timeout").write_text(str(timeout_us * 1000))
    (device / "napi_defer_hard_irqs").write_text("2")


def route_through_veth(bench: "subprocess.Popen[bytes]") -> None:
    while not (match := re.search(r":(\d+) .*bench-gateway", run_command("ss -Hulpn"))):
        if bench.poll() is not None:
            sys.exit("mpdgram bench ended before its gateway opened a socket")
        time.sleep(0.05)
    run_command(f"ip rule add preference 1 iif lo ipproto udp dport {match[1]} table 1")
    run_command(f"ip rule add preference 2 iif lo ipproto udp sport {match[1]} table 2")


def read_napi_seconds(uplink_name: str) -> float:
    thread_id = run_command(f"pgrep ^napi/{uplink_name}").strip()
    return int(Path("/proc", thread_id, "schedstat").read_text().split()[0]) / 1e9


def read_packet_count(uplink_name: str) -> int:
    return int(Path(f"/sys/class/net/{uplink_name}-rx/statistics/rx_packets").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/mpdgram", help="the mpdgram executable")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("--moderation-us", type=int, help="the gateway's gro_flush_timeout")
    parser.add_argument("--profile", default="resilient", help="the robots' profile")
    arguments = parser.parse_args()
    if not arguments.in_namespace:
        os.execvp("unshare", ["unshare", "-nm", sys.executable, *sys.argv, "--in-namespace"])
    uplink_name = f"u{os.getpid()}"  # The names of NAPI threads are global.
    prepare_namespace(uplink_name)
    if arguments.moderation_us:
        moderate_interrupts(uplink_name, arguments.moderation_us)
    command = [arguments.binary, "bench", "load", f"--robots={ROBOT_COUNT}",
               f"--warmup={WARMUP_SECONDS}", f"--duration={DURATION_SECONDS}",
               f"--profile={arguments.profile}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        route_through_veth(bench)
        while read_packet_count(uplink_name) < DATAGRAMS_PER_SECOND * WARMUP_SECONDS:
            if bench.poll() is not None:
                sys.exit("mpdgram bench ended before its traffic reached the veth pair")
            time.sleep(0.05)
        start_time, start_seconds = time.monotonic(), read_napi_seconds(uplink_name)
        time.sleep(DURATION_SECONDS - 1)
        core_count = ((read_napi_seconds(uplink_name) - start_seconds)
                      / (time.monotonic() - start_time))
        report = json.loads(bench.communicate()[0])
    print(json.dumps({"on_time_ratio": report["on_time_ratio"],
                      "latency_p50_ms": report["latency_p50_ms"],
                      "latency_p99_ms": report["latency_p99_ms"],
                      "worker_us_per_datagram": report["gateway_cpu_us_per_datagram"],
                      "napi_us_per_datagram": round(core_count / DATAGRAMS_PER_SECOND * 1e6, 2)}))


if __name__ == "__main__":
    main()
