#!/usr/bin/python3
"""Measure the picture that a remote driver gets with mpdgram, SRT and RTP.

Each run encodes H.264 streams in real time, and sends them through `mpdgram emulator` beside 50 Hz
telemetry and 20 Hz commands. A frame is shown if it is exact, or is marked as concealed. Needs the
packages of scripts/packages/test.txt.

frozen     The time in gaps of over 120 ms between shown frames, less a frame interval for each
missing    Frames that are not shown
concealed  Frames that are shown with replaced slices, or that depend on such a frame
age        Of the picture on the display, over time, from the encoder's input
PSNR       The mean of the first camera's shown frames, and of its concealed ones, in luma
ramp       From the start of the cameras, or of --takeover, to a lasting 90% of the bit rate
"""

import argparse
import bisect
import contextlib
import dataclasses
import itertools
import json
import math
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
from video_transports import MAX_CAMERA_COUNT, TRANSPORTS, Mpdgram, Transport

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
TICK_RATE = 100
SETUP_DURATION_S = 2
WARMUP_DURATION_S = 5
DRAIN_DURATION_S = 1
MAX_UNFROZEN_GAP_S = 0.12


class Scenario:
    def __init__(self, path: Path) -> None:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        self.path = path.resolve()
        self.duration_s: float = document["duration_s"]
        self.gateway_crash_ticks = [round(event["at_s"] * TICK_RATE)
                                    for event in document.get("event", [])
                                    if event.get("action") == "kill"]


@dataclasses.dataclass
class RunResult:
    case: str
    transport: str
    seed: int
    is_emulator_valid: bool
    frozen_percent: float
    missing_percent: float
    concealed_percent: float
    median_age_ms: float
    p99_age_ms: float
    mbps: float
    psnr_db: float | None
    concealed_psnr_db: float | None
    ramp_s: float | None


COLUMNS = {"frozen_percent": "frozen, %", "missing_percent": "missing, %",
           "concealed_percent": "concealed, %", "median_age_ms": "median age, ms",
           "p99_age_ms": "p99 age, ms", "mbps": "Mbit/s", "psnr_db": "PSNR, dB",
           "concealed_psnr_db": "concealed PSNR, dB", "ramp_s": "ramp, s"}


def compute_mean(values: list[float]) -> float | None:
    return statistics.fmean(values) if values else None


def measure_picture(cameras: list[Camera], duration_s: float) -> dict[str, float | None]:
    """Return the figures of RunResult for the `duration_s` after the warm-up."""
    indices = range(WARMUP_DURATION_S * FRAME_RATE,
                    round((WARMUP_DURATION_S + duration_s) * FRAME_RATE))
    measured_frames, gaps, ages, psnrs = [], [], [], []
    for camera in cameras:
        frames = camera.list_shown_frames()
        measured_frames += [frame for frame in frames if frame.frame_index in indices]
        start, end = (camera.captures[index].time for index in (indices.start, indices.stop))
        arrivals = [frame.time for frame in frames]
        times = [start, *(arrival for arrival in arrivals if start < arrival < end), end]
        gaps += [later - earlier for earlier, later in itertools.pairwise(times)]
        capture_times = [start, *(camera.captures[frame.frame_index].time for frame in frames)]
        for step in range(round(1000 * duration_s)):
            now = start + step / 1000
            ages.append(now - capture_times[bisect.bisect(arrivals, now)])
        if camera is cameras[0] and frames:
            psnrs = [(psnr, frame) for psnr, frame in zip(camera.measure_psnr(frames), frames)
                     if frame.frame_index in indices]
    frame_count = len(indices) * len(cameras)
    percentiles = statistics.quantiles(ages, n=100)
    frozen_frame_count = sum(gap * FRAME_RATE - 1 for gap in gaps if gap > MAX_UNFROZEN_GAP_S)
    concealed_count = sum(frame.is_concealed for frame in measured_frames)
    return {
        "frozen_percent": 100 * frozen_frame_count / frame_count,
        "missing_percent": 100 * (1 - len(measured_frames) / frame_count),
        "concealed_percent": 100 * concealed_count / frame_count,
        "median_age_ms": 1000 * percentiles[49],
        "p99_age_ms": 1000 * percentiles[98],
        "mbps": 8e-6 * sum(len(frame.data) for frame in measured_frames) / duration_s,
        "psnr_db": compute_mean([psnr for psnr, _ in psnrs]),
        "concealed_psnr_db": compute_mean([psnr for psnr, frame in psnrs if frame.is_concealed])}


def find_ramp_duration(bitrate_ratios: list[float]) -> float | None:
    """Return the seconds before the first whole second of ticks with at least 90% of the rate."""
    return next((tick / TICK_RATE for tick in range(len(bitrate_ratios) - TICK_RATE)
                 if min(bitrate_ratios[tick:tick + TICK_RATE]) >= 0.9), None)


def play_scenario(arguments: argparse.Namespace, scenario: Scenario, transport: Transport,
                  cameras: list[Camera]) -> list[float]:
    """Return the share of the full bit rate that the encoders had at each tick of the ramp."""
    start_time = time.monotonic() + WARMUP_DURATION_S
    for camera in cameras:  # The cameras' phases are evenly spaced.
        camera.start_capture()
        transport.run_until(time.monotonic() + 1 / FRAME_RATE / len(cameras))
    bitrate_ratios: list[float] = []
    for tick in range(-WARMUP_DURATION_S * TICK_RATE,
                      math.ceil((scenario.duration_s + DRAIN_DURATION_S) * TICK_RATE)):
        transport.run_until(start_time + tick / TICK_RATE)
        transport.send_control_traffic(has_telemetry=tick % 2 == 0, has_command=tick % 5 == 0)
        if tick == 0:
            transport.emulator.send_signal(signal.SIGUSR1)
        if isinstance(transport, Mpdgram) and tick == 0 and arguments.takeover:
            transport.operator_process.start()
            bitrate_ratios.clear()
        if isinstance(transport, Mpdgram) and tick in scenario.gateway_crash_ticks:
            transport.kill_gateway()
        bitrate_ratios.append(statistics.fmean(camera.get_bitrate_kbps() for camera in cameras)
                              / arguments.bitrate_kbps)
    return bitrate_ratios


def run_case(arguments: argparse.Namespace, clip: Path, scenario: Scenario, transport_name: str,
             seed: int) -> RunResult:
    with TRANSPORTS[transport_name](arguments.build_dir.resolve() / "mpdgram") as transport:
        if isinstance(transport, Mpdgram):
            transport.operator_delay_ms = arguments.operator_delay_ms
        transport.connect(scenario.path, seed)
        if isinstance(transport, Mpdgram) and arguments.takeover:
            transport.operator_process.stop()
        cameras = [
            transport.enter_context(contextlib.closing(
                Camera(clip, arguments.bitrate_kbps, arguments.camera_delay_ms, *elements)))
            for elements in map(transport.get_elements, range(arguments.camera_count))]
        transport.run_until(time.monotonic() + SETUP_DURATION_S)
        bitrate_ratios = play_scenario(arguments, scenario, transport, cameras)
        is_emulator_valid = transport.emulator.stop() == 0
    if arguments.save_dir:
        path = arguments.save_dir / f"{scenario.path.stem}-{transport_name}-{seed}.h264"
        path.write_bytes(b"".join(frame.data for frame in cameras[0].list_shown_frames()))
    return RunResult(scenario.path.stem, transport_name, seed, is_emulator_valid,
                     ramp_s=find_ramp_duration(bitrate_ratios),
                     **measure_picture(cameras, scenario.duration_s))  # type: ignore[arg-type]


def print_table(results: list[RunResult]) -> None:
    """Print the mean and the range of each figure over the runs of a case and a transport."""
    print(f"| case | transport | {' | '.join(COLUMNS.values())} | overloaded runs |")
    print("| --- " * (len(COLUMNS) + 3) + "|")
    for key in dict.fromkeys((result.case, result.transport) for result in results):
        runs = [result for result in results if (result.case, result.transport) == key]
        cells = list(key)
        for name in COLUMNS:
            values = [value for run in runs if (value := getattr(run, name)) is not None]
            cells.append(f"{statistics.fmean(values):.1f} ({min(values):.1f}-{max(values):.1f})"
                         if values else "")
        cells.append(f"{sum(not run.is_emulator_valid for run in runs)} of {len(runs)}")
        print(f"| {' | '.join(cells)} |")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "scenarios", nargs="*", type=Path, help="default: scenarios/video/*.toml",
        default=sorted(REPOSITORY_ROOT.glob("scenarios/video/*.toml")))
    parser.add_argument("--build-dir", type=Path, default=REPOSITORY_ROOT / "build")
    parser.add_argument("--transport", action="append", choices=TRANSPORTS, help="default: all")
    parser.add_argument("--video", type=Path, help="a file for ffmpeg; default: a synthetic zoom")
    parser.add_argument("--camera-count", type=int, default=4,
                        choices=range(1, MAX_CAMERA_COUNT + 1))
    parser.add_argument("--bitrate-kbps", type=int, default=3000, help="the most of each camera")
    parser.add_argument("--camera-delay-ms", type=int, default=0)
    parser.add_argument("--operator-delay-ms", type=int, default=10,
                        help="one way, between mpdgram's gateways and its operator")
    parser.add_argument("--takeover", action="store_true",
                        help="start mpdgram's operator only after the warm-up")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 6),
                        help="concurrent runs; default: one per six cores")
    parser.add_argument("--save-dir", type=Path, help="gets the first camera's shown frames")
    parser.add_argument("--json", action="store_true", help="print a line for each run")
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
             if issubclass(TRANSPORTS[transport], Mpdgram)
             or not (scenario.gateway_crash_ticks or arguments.takeover)]
    with contextlib.ExitStack() as stack:
        clip = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        create_clip(clip, arguments.video)
        pool = ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1)
        stack.callback(pool.shutdown, cancel_futures=True)
        results = []
        for run in [pool.submit(run_case, arguments, clip, *case) for case in cases]:
            results.append(run.result())
            if arguments.json:
                print(json.dumps(dataclasses.asdict(results[-1])), flush=True)
    if not arguments.json:
        print_table(results)


if __name__ == "__main__":
    main()
