"""Play a fleet scenario through the shipped daemons, with an operator for each driven robot.

The exit status is 0, or 1 for a violation, or 2 for bad input or a failed start.
"""

import argparse
import json
import sys
import time
import tomllib
from pathlib import Path

from .check import Run, format_report
from .host import HostOptions, HostRun
from .local import compute_cpu_costs, run_hosts, write_hosts
from .plan import Plan, Table

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
DEFAULT_BINARY = REPOSITORY_ROOT / "build" / "mpdgram"
DEFAULT_START_DELAY_S = 15


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=f"python3 -m {__package__}", description=__doc__)
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("scenario", type=Path)
    common.add_argument("--output-dir", type=Path, required=True,
                        help="has the records of each host in a directory host-INDEX")
    hosts = argparse.ArgumentParser(add_help=False)
    hosts.add_argument("--hosts", type=Path, required=True,
                       help='lines of "HOST ROLE[,ROLE...]": gateway, robot or operator')
    traffic = argparse.ArgumentParser(add_help=False)
    traffic.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    traffic.add_argument("--base-port", type=int, default=6100)
    traffic.add_argument("--seed", type=int, default=1)
    traffic.add_argument("--start-at", type=float, default=time.time() + DEFAULT_START_DELAY_S,
                         metavar="UNIX_TIME", help="the start of the traffic; only host 0 uses it. "
                         f"Default: in {DEFAULT_START_DELAY_S} s")
    traffic.add_argument("--start-timeout", type=float, default=120, metavar="SECONDS",
                         help="how long to wait for host 0, and for a robot's lease")
    report = argparse.ArgumentParser(add_help=False)
    report.add_argument("--report", type=Path, help="write the report to this file as JSON")

    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", parents=[common, hosts, traffic],
                              help="run the share of one host")
    run.add_argument("--host-index", type=int, required=True)
    run.add_argument("--state-dir", type=Path, required=True)
    commands.add_parser("check", parents=[common, hosts, report],
                        help="check the records of all hosts")
    local = commands.add_parser("local", parents=[common, traffic, report],
                                help="run and check all hosts on this machine")
    local.add_argument("--emulator-binary", type=Path, default=DEFAULT_BINARY)
    return parser.parse_args()


def make_options(arguments: argparse.Namespace, host_index: int,
                 state_directory: Path) -> HostOptions:
    return HostOptions(host_index, arguments.output_dir, state_directory, arguments.base_port,
                       arguments.seed, arguments.start_at, arguments.start_timeout)


def write_report(report: Table, path: Path | None) -> int:
    """Return the exit status."""
    print(format_report(report))
    if path:
        path.write_text(json.dumps(report, indent=1))
    return int(any(report["violations"].values()))


def run_locally(arguments: argparse.Namespace) -> int:
    scenario = tomllib.loads(arguments.scenario.read_text(encoding="utf-8-sig"))
    directory = arguments.output_dir
    directory.mkdir(parents=True, exist_ok=True)
    write_hosts(directory / "hosts.txt", scenario.get("robots", 1), scenario.get("gateways", 1))
    plan = Plan(arguments.scenario, directory / "hosts.txt")
    run_hosts(arguments.binary, arguments.emulator_binary, plan,
              make_options(arguments, 0, directory / "state"))
    run = Run(plan, directory)
    costs = compute_cpu_costs(run, directory)
    print("CPU time per datagram, in µs:", json.dumps(costs))
    return write_report(run.make_report() | {"cpu_us_per_datagram": costs}, arguments.report)


def main(arguments: argparse.Namespace) -> int:
    if arguments.command == "local":
        return run_locally(arguments)
    plan = Plan(arguments.scenario, arguments.hosts)
    if arguments.command == "check":
        return write_report(Run(plan, arguments.output_dir).make_report(), arguments.report)
    if not 0 <= arguments.host_index < len(plan.hosts):
        raise ValueError(f"--host-index {arguments.host_index} is not below the number of hosts, "
                         f"{len(plan.hosts)}")
    options = make_options(arguments, arguments.host_index, arguments.state_dir)
    with HostRun(arguments.binary, plan, options) as host_run:
        host_run.run_traffic()
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main(parse_arguments()))
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
