"""One camera of benchmarks/video_damage.py: its two GStreamer pipelines, and their comparison."""

import subprocess
import time
from pathlib import Path
from typing import Any

import gi  # type: ignore[import]

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # type: ignore[import]  # noqa: E402

FRAME_RATE = 30
ENCODER = ("x264enc name=encoder tune=zerolatency speed-preset=veryfast bitrate=1500 "
           "vbv-buf-capacity=100 key-int-max=30 threads=2")
FRAME_CAPS = "video/x-h264,stream-format=byte-stream,alignment=au"
# Payloaders change the start of a frame, so its last bytes identify it.
FRAME_KEY_SIZE = 32


def run_ffmpeg(*arguments: str, input_bytes: bytes = b"") -> str:
    command = ["ffmpeg", "-loglevel", "fatal", *arguments]
    return subprocess.run(command, input=input_bytes, stdout=subprocess.PIPE).stdout.decode()


def create_clip(path: Path, duration_s: float) -> None:
    source = f"testsrc2=size=640x360:rate={FRAME_RATE}:duration={duration_s}"
    run_ffmpeg("-f", "lavfi", "-i", source, "-f", "rawvideo", "-pix_fmt", "yuv420p", str(path))


def decode_checksums(frames: list[bytes]) -> list[str]:
    """Return the checksum of each picture that ffmpeg decodes from `frames`."""
    output = run_ffmpeg("-threads", "1", "-f", "h264", "-i", "-", "-fps_mode", "passthrough",
                        "-f", "framemd5", "-", input_bytes=b"".join(frames))
    return [line.split()[-1] for line in output.splitlines() if not line.startswith("#")]


def record_buffers(pipeline: Any, element_name: str, pad_name: str) -> list[tuple[float, bytes]]:
    """Return a list that receives the time and, unless it is raw video, the data of each buffer."""
    records = []
    is_raw = (element_name, pad_name) == ("encoder", "sink")

    def record_buffer(pad: Any, info: Any) -> Any:
        buffer = info.get_buffer()
        data = b"" if is_raw else buffer.extract_dup(0, buffer.get_size())
        records.append((time.monotonic(), data))
        return Gst.PadProbeReturn.OK

    pad = pipeline.get_by_name(element_name).get_static_pad(pad_name)
    pad.add_probe(Gst.PadProbeType.BUFFER, record_buffer)
    return records


class Camera:
    """Encodes `clip` in real time into the elements `sink`, and receives it from `source`."""

    def __init__(self, clip: Path, sink: str, source: str) -> None:
        Gst.init(None)
        self.sender = Gst.parse_launch(
            f'filesrc location="{clip}" blocksize=345600 ! rawvideoparse width=640 height=360 '
            f"framerate={FRAME_RATE}/1 ! identity sync=true ! {ENCODER} ! {FRAME_CAPS} ! {sink}")
        self.receiver = Gst.parse_launch(
            f"{source} ! {FRAME_CAPS} ! fakesink name=output async=false")
        self.captures = record_buffers(self.sender, "encoder", "sink")
        self.sent_frames = record_buffers(self.sender, "encoder", "src")
        self.received_frames = record_buffers(self.receiver, "output", "sink")
        self.receiver.set_state(Gst.State.PLAYING)
        self.sender.set_state(Gst.State.PAUSED)

    def start_capture(self) -> None:
        self.sender.set_state(Gst.State.PLAYING)

    def close(self) -> None:
        pipelines = (self.sender, self.receiver)
        errors = [pipeline.get_bus().pop_filtered(Gst.MessageType.ERROR) for pipeline in pipelines]
        for pipeline in pipelines:
            pipeline.set_state(Gst.State.NULL)
        if any(errors):
            raise RuntimeError([error.parse_error() for error in errors if error])

    def find_damaged_frames(self) -> list[bool]:
        """Return for each sent frame whether it is missing or decodes differently."""
        received = set(decode_checksums([data for _, data in self.received_frames]))
        expected = decode_checksums([data for _, data in self.sent_frames])
        if not 0 < len(expected) == len(self.sent_frames):
            raise RuntimeError(f"ffmpeg decoded {len(expected)} of {len(self.sent_frames)} frames")
        return [checksum not in received for checksum in expected]

    def get_delays(self) -> list[float]:
        """Return the seconds from the encoder's input to the arrival of each frame's end."""
        capture_times = {data[-FRAME_KEY_SIZE:]: capture_time
                         for (capture_time, _), (_, data) in zip(self.captures, self.sent_frames)}
        return [arrival_time - capture_times[key] for arrival_time, data in self.received_frames
                if (key := data[-FRAME_KEY_SIZE:]) in capture_times]

    def get_bit_rate(self, start_s: float, end_s: float) -> float:
        """Return the encoder's output in bits per second, between two times of the clip."""
        frames = self.sent_frames[round(start_s * FRAME_RATE):round(end_s * FRAME_RATE)]
        return 8 * sum(len(data) for _, data in frames) / (end_s - start_s)
