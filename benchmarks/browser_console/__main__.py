"""Usage, as root: PYTHONPATH=benchmarks python3 -m browser_console [CASE...]

Each robot has modems of 40 and 60 ms RTT and x264 cameras of 1.5 Mbit/s, and gets 50 commands per
second. The last hop has 30 ms RTT. A frame's age runs from the robot's sink to the end of the
page's drawImage, or to the native mpdgramsrc, which decodes nothing. A command's age runs from the
call that sends it to the robot's application. Needs the packages of scripts/packages/test.txt.
"""

import argparse
import itertools
import os
import statistics
import sys
from pathlib import Path

from .last_hop import Conditions, create_namespace
from .run import Case, Recording, Run

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
LIFETIME_MS = 150
CASES = {
    "clean": Case(),
    "loss": Case(Conditions(loss_ratio=0.01)),
    "stall": Case(Conditions(stall_s=0.4)),
    "slow": Case(Conditions(bits_per_second=2e6)),
    "modem-loss": Case(modem_loss_percent=1),
    "modem-loss-slices": Case(modem_loss_percent=1, sends_slices=True),
    "50-pages": Case(robot_count=50, channels=(10,), picture_size=(320, 180)),
}
COLUMNS = ["case", "route", "frames shown", "concealed", "longest freeze", "frame age p50 / p99",
           "late", "Mbit/s", "commands arrived", "command age p50 / p99", "late", "daemon"]


def format_ages(ages_ms: list[float]) -> list[str]:
    percentiles = statistics.quantiles(ages_ms, n=100) if len(ages_ms) > 1 else [float("nan")] * 99
    return [f"{percentiles[49]:.1f} / {percentiles[98]:.1f} ms",
            f"{sum(age > LIFETIME_MS for age in ages_ms)}"]


def summarize_recording(recording: Recording, duration_s: float) -> list[str]:
    def is_measured(time: float) -> bool:
        return 0 <= time - recording.start_time < duration_s

    sent = [frame for frame in recording.sent_frames if is_measured(frame.time)]
    viewers = [[entry for entry in viewer if is_measured(entry[0].time)]
               for viewer in recording.shown_frames]
    shown = list(itertools.chain(*viewers))
    freeze_s = max(
        later - earlier for viewer in viewers for channel in {frame.channel for frame in sent}
        for earlier, later in itertools.pairwise([
            recording.start_time, *(time for frame, time, _ in viewer if frame.channel == channel),
            recording.start_time + duration_s]))
    command_ages = [1000 * (time - stamp) for stamp, time in recording.received_commands
                    if is_measured(stamp)]
    return [f"{len(shown) / len(sent) / len(viewers):.1%}",
            f"{sum(is_concealed for _, _, is_concealed in shown) / max(len(shown), 1):.1%}",
            f"{1000 * freeze_s:.0f} ms",
            *format_ages([1000 * (time - frame.time) for frame, time, _ in shown]),
            f"{8e-6 * sum(frame.size for frame in sent) / duration_s:.1f}",
            f"{len(command_ages) / sum(map(is_measured, recording.command_times)):.1%}",
            *format_ages(command_ages),
            f"{recording.daemon_cores:.2f} cores, {recording.daemon_threads} threads, "
            f"{recording.daemon_megabytes:.0f} MB"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", default=list(CASES),
                        help=f"default: {' '.join(CASES)}")
    parser.add_argument("--build-dir", type=Path, default=REPOSITORY_ROOT / "build")
    parser.add_argument("--duration-s", type=float, default=20)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--route", action="append", choices=["native", "page"])
    parser.add_argument("--logs", action="store_true", help="print the logs after each run")
    arguments = parser.parse_args()
    build_directory = arguments.build_dir.resolve()
    os.environ["MPDGRAM_LIBRARY"] = str(build_directory / "libmpdgram.so")
    os.environ["GST_PLUGIN_PATH"] = str(build_directory / "gstreamer-1.0")
    sys.path.insert(0, str(REPOSITORY_ROOT / "bindings/python/src"))
    print(f"| {' | '.join(COLUMNS)} |\n{'| --- ' * len(COLUMNS)}|")
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    for name, seed, route in itertools.product(arguments.cases, seeds,
                                               arguments.route or ["native", "page"]):
        # A frame's last bytes identify it at a native viewer, and concealment may replace those.
        if route == "native" and (CASES[name].robot_count > 1 or CASES[name].sends_slices):
            continue
        create_namespace()
        with Run(build_directory / "mpdgram", CASES[name], arguments.duration_s, seed) as run:
            try:
                recording = run.record_route(uses_pages=route == "page")
            finally:
                for file_name, text in run.read_logs().items() if arguments.logs else ():
                    print(f"--- {file_name}\n{text[-3000:]}", file=sys.stderr)
        cells = [name, route, *summarize_recording(recording, arguments.duration_s)]
        print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
