"""GStreamer pipelines with the plugin of the release build, in the test process."""

import contextlib
import zlib
from collections import namedtuple

import gi

from daemons import wait_until
from local_clients import LIBRARY
from real_time import RealTimeChecks

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # noqa: E402

Gst.init(None)
Gst.Plugin.load_file(str(LIBRARY.parent / "gstreamer-1.0" / "libgstmpdgram.so"))

RAW_CAPS = "video/x-raw,format=I420,width=160,height=120,framerate=30/1"
CAMERA = f"videotestsrc is-live=true pattern=snow ! {RAW_CAPS}"
# Without a request, only the first frame is a keyframe.
ENCODER = ("x264enc name=encoder tune=zerolatency speed-preset=ultrafast bitrate=1000 threads=1 "
           "key-int-max=100000")

Frame = namedtuple(
    "Frame", "checksum size is_keyframe is_discontinuous pts dts is_corrupted corner")


class Recording(list):
    """The buffers that enter `element`."""

    def __init__(self, element):
        super().__init__()
        self.pad = element.get_static_pad("sink")
        self.pad.add_probe(Gst.PadProbeType.BUFFER, self.record_buffer)

    def record_buffer(self, pad, info):
        buffer = info.get_buffer()
        self.append(Frame(zlib.crc32(buffer.extract_dup(0, buffer.get_size())), buffer.get_size(),
                          not buffer.has_flags(Gst.BufferFlags.DELTA_UNIT),
                          buffer.has_flags(Gst.BufferFlags.DISCONT), buffer.pts, buffer.dts,
                          buffer.has_flags(Gst.BufferFlags.CORRUPTED), buffer.extract_dup(0, 4)))
        return Gst.PadProbeReturn.OK


class Pipeline:
    """Records the input of the elements "end", in `frames`, and "display", in `pictures`."""

    def __init__(self, description):
        self.pipeline = Gst.parse_launch(description)
        self.frames = Recording(self.get_element("end"))
        if display := self.get_element("display"):
            self.pictures = Recording(display)
        self.messages = []
        self.pipeline.set_state(Gst.State.PLAYING)

    def get_element(self, name):
        return self.pipeline.get_by_name(name)

    def count_keyframes(self):
        return sum(frame.is_keyframe for frame in list(self.frames))

    def wait_for_frames(self, count=10):
        expected_count = len(self.frames) + count
        wait_until(lambda: len(self.frames) >= expected_count, f"{count} more frames")

    def check_no_discontinuity(self, real_time: RealTimeChecks) -> None:
        first_frame, *frames = list(self.frames)
        assert first_frame.is_discontinuous
        real_time.check_count(sum(frame.is_discontinuous for frame in frames), 0, "discontinuities",
                              per_stall=2)

    def read_messages(self):
        """Returns the texts of all warnings and errors so far."""
        bus = self.pipeline.get_bus()
        while message := bus.pop_filtered(Gst.MessageType.WARNING | Gst.MessageType.ERROR):
            is_error = message.type == Gst.MessageType.ERROR
            error = (message.parse_error() if is_error else message.parse_warning())[0]
            self.messages.append(f"{'error' if is_error else 'warning'}: {error.message}")
        return self.messages

    def wait_for_message(self, text):
        return wait_until(lambda: [message for message in self.read_messages() if text in message],
                          f"a message with {text!r}")[0]

    def get_encoder_property(self, name="bitrate"):
        return self.get_element("encoder").get_property(name)

    def close(self):
        self.pipeline.set_state(Gst.State.NULL)


class Pipelines(contextlib.ExitStack):
    def start_pipeline(self, description):
        return self.enter_context(contextlib.closing(Pipeline(description)))

    def start_sender(self, daemon, options="lifetime=1000", encoder=ENCODER, camera=CAMERA):
        sink = f"mpdgramsink name=end socket={daemon.state_directory} {options}"
        return self.start_pipeline(f"{camera} ! {encoder} ! {sink}")

    def start_receiver(self, daemon, options="robot=r1", decoder="identity"):
        return self.start_pipeline(
            f"mpdgramsrc name=source socket={daemon.state_directory} {options} ! identity name=end "
            f"! {decoder} ! fakesink name=display")


def start_emulated_robot(fleet, scenario):
    key, gateway = fleet.authorize_robot("r1"), fleet.start_gateway()
    emulator, paths = fleet.start_emulator(f'[[path]]\nname="a"\ndelay_ms=9\n{scenario}', [gateway])
    return fleet.start_robot(key, [gateway], *paths), gateway, emulator
