"""The robots' applications and the native operator's. Each runs in a process of its own.

Each takes a connection, runs until that has a message, and returns its records. Times are those
of the wall clock, which the page also reads.
"""

import contextlib
import select
import struct
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

COMMAND_CHANNEL = 2
COMMAND_INTERVAL_S = 0.02
ENCODER = ("x264enc tune=zerolatency speed-preset=veryfast bitrate=1500 threads=1 "
           "! video/x-h264,stream-format=byte-stream,alignment=au")
FRAME_KEY_SIZE = 32


class FrameRecord(NamedTuple):
    channel: int
    time: float
    presentation_ms: int
    key: bytes  # Its last bytes, which identify it at a native viewer.
    size: int


def record_pipelines(stop: Connection, descriptions: dict[int, str]) -> list[FrameRecord]:
    """Runs a pipeline for each channel, and records the buffers of its element "probe"."""
    import gi  # type: ignore[import]

    gi.require_version("Gst", "1.0")
    from gi.repository import Gst  # type: ignore[import]

    records = []

    def record_buffer(pad: Any, info: Any, channel: int) -> Any:
        buffer = info.get_buffer()
        size = buffer.get_size()
        start = pad.get_sticky_event(Gst.EventType.SEGMENT, 0).parse_segment().start
        key = buffer.extract_dup(max(size - FRAME_KEY_SIZE, 0), FRAME_KEY_SIZE)
        records.append(
            FrameRecord(channel, time.time(), round((buffer.pts - start) / 1e6), key, size))
        return Gst.PadProbeReturn.OK

    Gst.init(None)
    pipelines = {channel: Gst.parse_launch(text) for channel, text in descriptions.items()}
    for channel, pipeline in pipelines.items():
        pad = pipeline.get_by_name("probe").get_static_pad("sink")
        pad.add_probe(Gst.PadProbeType.BUFFER, record_buffer, channel)
        pipeline.set_state(Gst.State.PLAYING)
    stop.recv()
    return list(records)


def run_cameras(stop: Connection, robots: list[Path], channels: list[int], size: tuple[int, int],
                sends_slices: bool) -> list[FrameRecord]:
    """All robots share one encoder per channel."""
    def describe_camera(channel: int) -> str:
        sinks = [f'mpdgramsink socket="{robot}" channel={channel} send-slices={sends_slices}'
                 for robot in robots]
        return (f"videotestsrc is-live=true horizontal-speed={channel} "
                f"! video/x-raw,format=I420,width={size[0]},height={size[1]},framerate=30/1 "
                f"! {ENCODER} ! "
                + (f"{sinks[0]} name=probe" if len(sinks) == 1 else
                   "tee name=probe " + " ".join(f"probe. ! queue ! {sink}" for sink in sinks)))

    return record_pipelines(stop, {channel: describe_camera(channel) for channel in channels})


def run_native_viewer(stop: Connection, operator: Path, channels: list[int]) -> list[FrameRecord]:
    """It does not decode, unlike the page."""
    return record_pipelines(stop, {
        channel: f'mpdgramsrc socket="{operator}" channel={channel} '
                 "! fakesink name=probe async=false" for channel in channels})


def send_native_commands(stop: Connection, operator: Path) -> list[float]:
    import mpdgram  # The caller first selects the library.

    send_times = []
    with mpdgram.open_client(mpdgram.ClientConfig(socket_path=operator)) as client:
        while not select.select([stop], [], [], COMMAND_INTERVAL_S)[0]:
            send_times.append(time.time())
            with contextlib.suppress(mpdgram.RefusedError):
                client.send(struct.pack("d", send_times[-1]), channel=COMMAND_CHANNEL,
                            priority=mpdgram.Priority.HIGH)
            client.process()
            list(iter(client.poll_event, None))
    return send_times


def receive_commands(stop: Connection, robots: list[Path]) -> list[tuple[float, float]]:
    """Returns the times of each command's stamp and arrival."""
    import mpdgram

    clients = [mpdgram.open_client(mpdgram.ClientConfig(socket_path=robot,
                                                        channels=[COMMAND_CHANNEL]))
               for robot in robots]
    records: list[tuple[float, float]] = []
    while True:
        for client in select.select([stop, *clients], [], [])[0]:
            if client is stop:
                return records
            client.process()
            while command := client.receive():
                records.append((struct.unpack("d", command.payload)[0], time.time()))
            list(iter(client.poll_event, None))
