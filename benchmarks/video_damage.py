#!/usr/bin/python3
"""Measure how much of the video of two cameras is damaged with mpdgram, SRT and RTP.

Each run encodes two 1.5 Mbit/s H.264 streams in real time, and sends them through
`mpdgram emulator` beside 50 Hz telemetry and 20 Hz commands. A frame is damaged if it is missing or
decodes differently from the sent stream. Needs the packages of scripts/packages/test.txt.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import os
import signal
import statistics
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from video_camera import FRAME_RATE, Camera, create_clip
from video_transports import TRANSPORTS, Mpdgram

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
CAMERA_COUNT = 2
TICK_RATE = 100
SETUP_DURATION_S = 2
DRAIN_DURATION_S = 1


class Scenario:
    def __init__(self, path: Path) -> None:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        first_event = document.get("event", [{}])[0]
        self.path = path.resolve()
        self.duration_s: float = document["duration_s"]
        self.fault_start_s: float = first_event.get("at_s", 0)
        self.fault_end_s: float = first_event.get("until_s", self.duration_s)
        self.has_gateway_crash = first_event.get("action") == "kill"


@dataclasses.dataclass
class CameraResult:
    case: str
    transport: str
    seed: int
    damaged_percent: float
    damaged_s: float
    damage_intervals: list[tuple[int, int]]  # The index of the first frame, and the frame count.
    median_delay_ms: float
    mbps_during_fault: float
    is_emulator_valid: bool


def find_intervals(flags: list[bool]) -> list[tuple[int, int]]:
    groups = itertools.groupby(range(len(flags)), flags.__getitem__)
    return [(run[0], len(run)) for is_set, indices in groups if is_set and (run := list(indices))]


def run_case(
    arguments: argparse.Namespace, clip: Path, scenario: Scenario, transport_name: str, seed: int
) -> list[CameraResult]:
    with TRANSPORTS[transport_name](arguments.build_dir.resolve() / "mpdgram") as transport:
        if isinstance(transport, Mpdgram):
            transport.operator_delay_ms = arguments.operator_delay_ms
        transport.connect(scenario.path, seed)
        cameras = [
            transport.enter_context(
                contextlib.closing(Camera(clip, arguments.camera_delay_ms, *elements)))
            for elements in map(transport.get_elements, range(CAMERA_COUNT))]
        transport.run_until(time.monotonic() + SETUP_DURATION_S)
        transport.emulator.send_signal(signal.SIGUSR1)
        start_time = time.monotonic()
        for camera in cameras:
            camera.start_capture()
        for tick in range(round((scenario.duration_s + DRAIN_DURATION_S) * TICK_RATE)):
            transport.run_until(start_time + tick / TICK_RATE)
            transport.send_control_traffic(has_telemetry=tick % 2 == 0, has_command=tick % 5 == 0)
            if scenario.has_gateway_crash and tick == round(scenario.fault_start_s * TICK_RATE):
                assert isinstance(transport, Mpdgram)
                transport.kill_gateway()
        is_emulator_valid = transport.emulator.stop() == 0
    results = []
    for camera in cameras:
        frame_count = round(scenario.duration_s * FRAME_RATE)
        intact_indices = camera.find_intact_frames()
        flags = [index not in intact_indices for index in range(frame_count)]
        bit_rate = camera.get_bit_rate(scenario.fault_start_s, scenario.fault_end_s)
        results.append(CameraResult(
            case=scenario.path.stem,
            transport=transport_name,
            seed=seed,
            damaged_percent=100 * statistics.fmean(flags),
            damaged_s=sum(flags) / FRAME_RATE,
            damage_intervals=find_intervals(flags),
            median_delay_ms=1000 * statistics.median(camera.get_delays() or [float("nan")]),
            mbps_during_fault=bit_rate / 1e6,
            is_emulator_valid=is_emulator_valid))
    return results


def print_table(results: list[CameraResult]) -> None:
    print("| case | transport | damaged frames | mean damage | worst camera | median delay "
          "| bit rate during the fault | overloaded runs |")
    print("| --- " * 8 + "|")
    for key in dict.fromkeys((result.case, result.transport) for result in results):
        runs = [result for result in results if (result.case, result.transport) == key]
        invalid_seeds = {run.seed for run in runs if not run.is_emulator_valid}
        print(f"| {' | '.join(key)}"
              f" | {statistics.fmean(run.damaged_percent for run in runs):.1f}%"
              f" | {statistics.fmean(run.damaged_s for run in runs):.2f} s"
              f" | {max(run.damaged_s for run in runs):.2f} s"
              f" | {statistics.fmean(run.median_delay_ms for run in runs):.0f} ms"
              f" | {statistics.fmean(run.mbps_during_fault for run in runs):.2f} Mbit/s"
              f" | {len(invalid_seeds)} of {len(runs) // CAMERA_COUNT} |")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "scenarios", nargs="*", type=Path, help="default: scenarios/video/*.toml",
        default=sorted(REPOSITORY_ROOT.glob("scenarios/video/*.toml")))
    parser.add_argument("--build-dir", type=Path, default=REPOSITORY_ROOT / "build")
    parser.add_argument("--transport", action="append", choices=TRANSPORTS, help="default: all")
    parser.add_argument("--camera-delay-ms", type=int, default=0)
    parser.add_argument("--operator-delay-ms", type=int, default=0,
                        help="one way, between mpdgram's gateways and its operator")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=5)
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4),
                        help="concurrent runs; default: one per four cores")
    parser.add_argument("--json", action="store_true", help="print a line for each camera and run")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    build_directory = arguments.build_dir.resolve()
    os.environ["GST_PLUGIN_PATH"] = str(build_directory / "gstreamer-1.0")
    os.environ["MPDGRAM_LIBRARY"] = str(build_directory / "libmpdgram.so")
    sys.path.insert(0, str(REPOSITORY_ROOT / "bindings" / "python" / "src"))
    scenarios = [Scenario(path) for path in arguments.scenarios]
    cases = [(scenario, transport, arguments.first_seed + index)
             for index in range(arguments.seed_count) for scenario in scenarios
             for transport in arguments.transport or TRANSPORTS
             if transport == "mpdgram" or not scenario.has_gateway_crash]
    with contextlib.ExitStack() as stack:
        clip = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "clip.yuv"
        create_clip(clip, max(scenario.duration_s for scenario in scenarios))
        pool = ProcessPoolExecutor(arguments.jobs)
        stack.callback(pool.shutdown, cancel_futures=True)
        runs = [pool.submit(run_case, arguments, clip, *case) for case in cases]
        results = [result for run in runs for result in run.result()]
    if arguments.json:
        print(*(json.dumps(dataclasses.asdict(result)) for result in results), sep="\n")
    else:
        print_table(results)


if __name__ == "__main__":
    main()
