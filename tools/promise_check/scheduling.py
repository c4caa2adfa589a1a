"""Records for how long the kernel keeps the runnable threads of a process from running."""

import contextlib
import subprocess
import time
from pathlib import Path

from .records import Recorder, SchedulingDelay

SAMPLE_INTERVAL_S = 0.025


def read_run_delays(process_id: int) -> dict[Path, float]:
    """Return the seconds that each thread has spent on a run queue."""
    delays = {}
    with contextlib.suppress(OSError):  # The process or a thread has exited.
        for task in Path(f"/proc/{process_id}/task").iterdir():
            delays[task] = int((task / "schedstat").read_text().split()[1]) / 1e9
    return delays


def record_scheduling_delays(process: "subprocess.Popen[bytes]", node: str, launch_id: int) -> None:
    """Return once another thread has waited for `process`."""
    recorder = Recorder(f"scheduling-{launch_id:06}")
    totals: dict[Path, float] = {}
    previous_time = time.time()
    while process.returncode is None:
        time.sleep(SAMPLE_INTERVAL_S)
        sample_time, delays = time.time(), read_run_delays(process.pid)
        duration_s = max((delay - totals.get(task, 0) for task, delay in delays.items()), default=0)
        if duration_s > 0:
            recorder.write_record(SchedulingDelay(node, previous_time, time.time(), duration_s))
        totals |= delays
        previous_time = sample_time
