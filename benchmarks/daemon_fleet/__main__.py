"""Play a fleet scenario through the shipped daemons, with an operator for each driven robot.

The exit status is 0, or 1 for a violation, or 2 for bad input or a failed start.
"""

import argparse
import json
import sys
import time
from pathlib import Path

from .check import Run, format_report
from .host import HostOptions, HostRun
from .plan import Plan

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
DEFAULT_START_DELAY_S = 15


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=f"python3 -m {__package__}", description=__doc__)
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("scenario", type=Path)
    common.add_argument("--hosts", type=Path, required=True,
                        help='lines of "HOST ROLE[,ROLE...]": gateway, robot or operator')
    common.add_argument("--output-dir", type=Path, required=True,
                        help="has the records of each host in a directory host-INDEX")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", parents=[common], help="run the share of one host")
    run.add_argument("--host-index", type=int, required=True)
    run.add_argument("--state-dir", type=Path, required=True)
    run.add_argument("--binary", type=Path, default=REPOSITORY_ROOT / "build" / "mpdgram")
    run.add_argument("--base-port", type=int, default=6100)
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--start-at", type=float, default=time.time() + DEFAULT_START_DELAY_S,
                     metavar="UNIX_TIME", help="the start of the traffic; only host 0 uses it. "
                     f"Default: in {DEFAULT_START_DELAY_S} s")
    run.add_argument("--start-timeout", type=float, default=120, metavar="SECONDS",
                     help="how long to wait for host 0, and for a robot's lease")
    check = commands.add_parser("check", parents=[common], help="check the records of all hosts")
    check.add_argument("--report", type=Path, help="write the report to this file as JSON")
    return parser.parse_args()


def main(arguments: argparse.Namespace) -> int:
    plan = Plan(arguments.scenario, arguments.hosts)
    if arguments.command == "check":
        report = Run(plan, arguments.output_dir).make_report()
        print(format_report(report))
        if arguments.report:
            arguments.report.write_text(json.dumps(report, indent=1))
        return int(any(report["violations"].values()))
    if not 0 <= arguments.host_index < len(plan.hosts):
        raise ValueError(f"--host-index {arguments.host_index} is not below the number of hosts, "
                         f"{len(plan.hosts)}")
    options = HostOptions(arguments.host_index, arguments.output_dir, arguments.state_dir,
                          arguments.base_port, arguments.seed, arguments.start_at,
                          arguments.start_timeout)
    with HostRun(arguments.binary, plan, options) as host_run:
        host_run.run_traffic()
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main(parse_arguments()))
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
