"""One camera of benchmarks/video_damage.py: its two GStreamer pipelines, and their comparison."""

import collections
import re
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

import gi  # type: ignore[import]

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # type: ignore[import]  # noqa: E402

FRAME_RATE = 30
WIDTH, HEIGHT = 640, 360
CLIP_DURATION_S = 10
RAW_FORMAT = ("-pix_fmt", "yuv420p", "-s", f"{WIDTH}x{HEIGHT}", "-r", str(FRAME_RATE))
# A zoom moves the whole picture, as driving does.
SYNTHETIC_SOURCE = (f"mandelbrot=size={WIDTH}x{HEIGHT}:rate={FRAME_RATE}:maxiter=400:"
                    "start_scale=0.05:end_scale=0.002,noise=alls=4:allf=t")
ENCODER = ("x264enc name=encoder tune=zerolatency speed-preset=veryfast vbv-buf-capacity=100 "
           "key-int-max=30 threads=1")
FRAME_CAPS = "video/x-h264,stream-format=byte-stream,alignment=au"
FFMPEG = ("ffmpeg", "-loglevel", "error")


def create_clip(directory: Path, video_path: Path | None) -> None:
    """Write the start of `video_path`, or of a synthetic video, as one raw file per picture."""
    source = ("-i", str(video_path)) if video_path else ("-f", "lavfi", "-i", SYNTHETIC_SOURCE)
    subprocess.run([*FFMPEG, *source, "-t", str(CLIP_DURATION_S), *RAW_FORMAT, "-f", "image2",
                    "-c:v", "rawvideo", "-start_number", "0", directory / "%03d.raw"], check=True)


def split_slices(frame: bytes) -> list[bytes]:
    """Return the slices of an H.264 frame. Payloaders change the other NAL units."""
    return [unit.rstrip(b"\0") for unit in frame.split(b"\0\0\1")
            if unit and unit[0] & 31 in (1, 5)]


class Record(NamedTuple):
    time: float
    frame_index: int  # Only in the sending pipeline.
    data: bytes  # Empty for raw video.
    is_keyframe: bool
    is_concealed: bool


def record_buffers(pipeline: Any, element_name: str, pad_name: str) -> list[Record]:
    """Return a list that receives a record of each buffer."""
    records = []

    def record_buffer(pad: Any, info: Any) -> Any:
        buffer = info.get_buffer()
        if event := pad.get_sticky_event(Gst.EventType.SEGMENT, 0):  # None while it stops.
            records.append(Record(
                time.monotonic(),
                round((buffer.pts - event.parse_segment().start) * FRAME_RATE / Gst.SECOND),
                b"" if element_name == "camera" else buffer.extract_dup(0, buffer.get_size()),
                not buffer.has_flags(Gst.BufferFlags.DELTA_UNIT),
                buffer.has_flags(Gst.BufferFlags.CORRUPTED)))
        return Gst.PadProbeReturn.OK

    pad = pipeline.get_by_name(element_name).get_static_pad(pad_name)
    pad.add_probe(Gst.PadProbeType.BUFFER, record_buffer)
    return records


class Camera:
    """Encodes `clip` in a loop and in real time into the elements `sink`, and receives it from
    `source`. A frame reaches the encoder `delay_ms` after its timestamp.
    """

    def __init__(self, clip: Path, bitrate_kbps: int, delay_ms: int, sink: str,
                 source: str) -> None:
        Gst.init(None)
        self.clip = clip
        self.sender = Gst.parse_launch(
            f'multifilesrc location="{clip}/%03d.raw" loop=true ! rawvideoparse width={WIDTH} '
            f"height={HEIGHT} framerate={FRAME_RATE}/1 ! identity name=camera sync=true "
            f"ts-offset={delay_ms * Gst.MSECOND} ! {ENCODER} bitrate={bitrate_kbps} "
            f"! {FRAME_CAPS} ! {sink}")
        self.receiver = Gst.parse_launch(
            f"{source} ! {FRAME_CAPS} ! fakesink name=output async=false")
        self.captures = record_buffers(self.sender, "camera", "src")
        self.sent_frames = record_buffers(self.sender, "encoder", "src")
        self.received_frames = record_buffers(self.receiver, "output", "sink")
        self.receiver.set_state(Gst.State.PLAYING)
        if rtp_bin := self.receiver.get_by_name("rtp"):  # Feedback must not wait for a report.
            rtp_bin.emit("get-session", 0).set_property("rtcp-min-interval", 0)
        self.sender.set_state(Gst.State.PAUSED)

    def start_capture(self) -> None:
        self.sender.set_state(Gst.State.PLAYING)

    def get_bitrate_kbps(self) -> int:
        return int(self.sender.get_by_name("encoder").get_property("bitrate"))

    def close(self) -> None:
        pipelines = (self.sender, self.receiver)
        errors = [pipeline.get_bus().pop_filtered(Gst.MessageType.ERROR) for pipeline in pipelines]
        for pipeline in pipelines:
            pipeline.set_state(Gst.State.NULL)
        if any(errors):
            raise RuntimeError([error.parse_error() for error in errors if error])

    def list_shown_frames(self) -> list[Record]:
        """Return the received frames that are exact or are marked as concealed, with their indices.

        A frame is exact if it and its predecessors since a keyframe have all of their slices.
        """
        origins = collections.defaultdict(list)
        for sent in self.sent_frames:
            for unit in split_slices(sent.data):
                origins[unit].append(sent)
        arrivals: dict[int, Record] = {}
        for frame in self.received_frames:
            # A loop of the clip may repeat a slice, and a source may have written one.
            if matches := [sent for unit in split_slices(frame.data) for sent in origins[unit]
                           if sent.time < frame.time]:
                index = max(matches).frame_index
                arrivals.setdefault(index, frame._replace(frame_index=index))
        shown_frames, is_exact = [], False
        for sent in self.sent_frames:
            arrival = arrivals.get(sent.frame_index)
            is_exact = (arrival is not None and (sent.is_keyframe or is_exact)
                        and split_slices(arrival.data) == split_slices(sent.data))
            if arrival is not None and (is_exact or arrival.is_concealed):
                shown_frames.append(arrival)
        return shown_frames

    def measure_psnr(self, frames: list[Record]) -> list[float]:
        """Return the luma PSNR in dB of each of the shown `frames`, against the clip."""
        pictures = [path.read_bytes() for path in sorted(self.clip.iterdir())]
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "shown.h264").write_bytes(b"".join(frame.data for frame in frames))
            with subprocess.Popen(
                    [*FFMPEG, "-i", "shown.h264", "-f", "rawvideo", *RAW_FORMAT, "-i", "-",
                     "-lavfi", "[0]settb=1,setpts=N[a];[1]settb=1,setpts=N[b];[a][b]psnr=psnr.txt",
                     "-f", "null", "-"], stdin=subprocess.PIPE, cwd=directory) as ffmpeg:
                assert ffmpeg.stdin is not None
                ffmpeg.stdin.writelines(pictures[frame.frame_index % len(pictures)]
                                        for frame in frames)
            values = re.findall(r"psnr_y:(\S+)", Path(directory, "psnr.txt").read_text())
        if len(values) != len(frames):
            raise RuntimeError(f"ffmpeg compared {len(values)} of {len(frames)} frames")
        return [float(value) for value in values]
