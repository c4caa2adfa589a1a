"""Check mpdgram's guarantees on real processes, under seeded network, process and disk faults.

The exit status is 0 if all hold, 1 for a safety violation, 2 if the run itself failed, and 3 if
only a timing limit was missed, which an overloaded machine also causes.
"""

import argparse
import gc
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .builds import ROLE_NAMES, Builds, parse_role_builds
from .daemon_config import create_keys
from .delivery_checks import check_tail_gaps
from .gateway_list import GatewayList
from .grant_issuer import GrantIssuer
from .history import add_resolutions, load_history
from .injector import PROCESS_TIMEOUT_S, Injector
from .plan import CONSTANT_PHASE_S, NODES, Plan
from .records import Recorder, Shutdown
from .report import ExitStatus, check_history

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
STARTUP_DURATION_S = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=f"python3 -m {__package__}", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault-duration-s", type=float, default=60)
    parser.add_argument("--safety-only", action="store_true",
                        help="omit the timing checks and the mutations, which need an idle "
                             "machine, and the provisional checks")
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY_ROOT / "build",
                        help="contains mpdgram and libmpdgram.so")
    parser.add_argument("--role-builds", type=parse_role_builds, action="append", default=[],
                        metavar="ROLE=DIRECTORY[,DIRECTORY...]",
                        help=f"the builds of one role ({', '.join(ROLE_NAMES)}); its nodes start "
                             "with different ones, and each restart takes the next")
    parser.add_argument("--recheck", type=Path, metavar="DIRECTORY",
                        help="check the records that a failed run has kept, without a new run")
    return parser.parse_args()


def enter_namespaces(build_directory: Path) -> None:
    """Restart as process 1 of new namespaces, which no packet leaves and no child outlives."""
    os.environ["PYTHONPATH"] = f"{REPOSITORY_ROOT}:{REPOSITORY_ROOT / 'bindings/python/src'}"
    os.environ["MPDGRAM_LIBRARY"] = str(build_directory / "libmpdgram.so")
    os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc",
                          "--kill-child", sys.executable, *sys.orig_argv[1:]])


def record_run(builds: Builds, seed: int, fault_duration_s: float, is_safety_only: bool) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)  # For the lease.
    create_keys(builds.default_directory / "mpdgram")
    gateway_list = GatewayList(builds.default_directory / "mpdgram")
    issuer = GrantIssuer(builds.default_directory / "mpdgram")
    plan = Plan(seed, time.time() + STARTUP_DURATION_S, fault_duration_s,
                0 if is_safety_only else CONSTANT_PHASE_S)
    Path("plan.pickle").write_bytes(pickle.dumps(plan))
    executor = ThreadPoolExecutor(len(NODES) + len(issuer.holders))
    renewals = executor.map(lambda node: issuer.follow_plan(plan, node), issuer.holders)
    injectors = list(executor.map(
        lambda node: Injector(builds, gateway_list, plan, node), NODES.values()))
    list(executor.map(Injector.apply_faults, injectors))
    list(renewals)
    deadline = time.time() + PROCESS_TIMEOUT_S
    while any(check_tail_gaps(load_history(plan))) and time.time() < deadline:
        time.sleep(1)
    Recorder("main").write_record(Shutdown(time.time()))
    list(executor.map(Injector.stop_processes, injectors))


def main() -> ExitStatus:
    arguments = parse_arguments()
    build_directory = arguments.build_directory.resolve()
    if os.getpid() != 1:
        enter_namespaces(build_directory)
    binary = build_directory / "mpdgram"
    builds = Builds(build_directory, dict(arguments.role_builds))
    os.chdir(arguments.recheck or tempfile.mkdtemp(prefix="promise-check-"))
    gc.disable()  # The history has millions of objects and no reference cycles.
    try:
        if not arguments.recheck:
            record_run(builds, arguments.seed, arguments.fault_duration_s, arguments.safety_only)
        history = load_history(pickle.loads(Path("plan.pickle").read_bytes()))
        status = check_history(add_resolutions(history, binary), arguments.safety_only)
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        status = ExitStatus.INVALID_RUN
    if status == ExitStatus.PASSED and not arguments.recheck:
        shutil.rmtree(Path.cwd())
    else:
        print(f"the records, logs and standard errors are in {Path.cwd()}", flush=True)
    return status


if __name__ == "__main__":
    os._exit(main())  # After a failure, sys.exit would wait for the injector threads.
