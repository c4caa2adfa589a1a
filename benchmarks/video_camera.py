"""One camera of benchmarks/video_damage.py: its two GStreamer pipelines, and their comparison."""

import subprocess
import time
from pathlib import Path
from typing import Any, NamedTuple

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


class Record(NamedTuple):
    time: float
    frame_index: int  # Only in the sending pipeline.
    data: bytes  # Empty for raw video.


def record_buffers(pipeline: Any, element_name: str, pad_name: str) -> list[Record]:
    """Return a list that receives a record of each buffer."""
    records = []

    def record_buffer(pad: Any, info: Any) -> Any:
        buffer = info.get_buffer()
        data = b"" if element_name == "camera" else buffer.extract_dup(0, buffer.get_size())
        segment = pad.get_sticky_event(Gst.EventType.SEGMENT, 0).parse_segment()
        frame_index = round((buffer.pts - segment.start) * FRAME_RATE / Gst.SECOND)
        records.append(Record(time.monotonic(), frame_index, data))
        return Gst.PadProbeReturn.OK

    pad = pipeline.get_by_name(element_name).get_static_pad(pad_name)
    pad.add_probe(Gst.PadProbeType.BUFFER, record_buffer)
    return records


class Camera:
    """Encodes `clip` in real time into the elements `sink`, and receives it from `source`.

    A frame reaches the encoder `delay_ms` after its timestamp.
    """

    def __init__(self, clip: Path, delay_ms: int, sink: str, source: str) -> None:
        Gst.init(None)
        self.sender = Gst.parse_launch(
            f'filesrc location="{clip}" blocksize=345600 ! rawvideoparse width=640 height=360 '
            f"framerate={FRAME_RATE}/1 ! identity name=camera sync=true "
            f"ts-offset={delay_ms * Gst.MSECOND} ! {ENCODER} ! {FRAME_CAPS} ! {sink}")
        self.receiver = Gst.parse_launch(
            f"{source} ! {FRAME_CAPS} ! fakesink name=output async=false")
        self.captures = record_buffers(self.sender, "camera", "src")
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

    def find_intact_frames(self) -> set[int]:
        """Return the indices of the frames that arrived, and decode as they do at the sender."""
        received = set(decode_checksums([frame.data for frame in self.received_frames]))
        expected = decode_checksums([frame.data for frame in self.sent_frames])
        if not 0 < len(expected) == len(self.sent_frames):
            raise RuntimeError(f"ffmpeg decoded {len(expected)} of {len(self.sent_frames)} frames")
        return {frame.frame_index for frame, checksum in zip(self.sent_frames, expected)
                if checksum in received}

    def get_delays(self) -> list[float]:
        """Return the seconds from the encoder's input to the arrival of each frame's end."""
        input_times = {frame.data[-FRAME_KEY_SIZE:]: self.captures[frame.frame_index].time
                       for frame in self.sent_frames}
        return [frame.time - input_times[key] for frame in self.received_frames
                if (key := frame.data[-FRAME_KEY_SIZE:]) in input_times]

    def get_bit_rate(self, start_s: float, end_s: float) -> float:
        """Return the encoder's output in bits per second, between two times of the clip."""
        sizes = [len(frame.data) for frame in self.sent_frames
                 if start_s <= frame.frame_index / FRAME_RATE < end_s]
        return 8 * sum(sizes) / (end_s - start_s)
