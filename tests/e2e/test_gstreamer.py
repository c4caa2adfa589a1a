"""mpdgramsink and mpdgramsrc with a real encoder and real daemons."""

import contextlib
import signal
import statistics
import time

import gi
import pytest

from daemons import wait_until
from local_clients import LIBRARY

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # noqa: E402

Gst.init(None)
Gst.Plugin.load_file(str(LIBRARY.parent / "gstreamer-1.0" / "libgstmpdgram.so"))

CAMERA = ("videotestsrc is-live=true pattern=snow ! "
          "video/x-raw,format=I420,width=160,height=120,framerate=30/1")
# Without a request, only the first frame is a keyframe.
ENCODER = ("x264enc name=encoder tune=zerolatency speed-preset=ultrafast bitrate=1000 threads=1 "
           "vbv-buf-capacity=100 key-int-max=100000")


class Pipeline:
    """Records the buffers that enter the element with the name "end"."""

    def __init__(self, description):
        self.pipeline = Gst.parse_launch(description)
        self.frames = []
        self.keyframe_count = 0
        self.end_pad = self.pipeline.get_by_name("end").get_static_pad("sink")
        self.end_pad.add_probe(Gst.PadProbeType.BUFFER, self.record_buffer)
        self.pipeline.set_state(Gst.State.PLAYING)

    def record_buffer(self, pad, info):
        buffer = info.get_buffer()
        self.keyframe_count += not buffer.has_flags(Gst.BufferFlags.DELTA_UNIT)
        self.frames.append((buffer.extract_dup(0, buffer.get_size()),
                            buffer.has_flags(Gst.BufferFlags.DELTA_UNIT)))
        return Gst.PadProbeReturn.OK

    def wait_for_frames(self, count=10):
        expected_count = len(self.frames) + count
        wait_until(lambda: len(self.frames) >= expected_count, f"{count} more frames")

    def wait_for_message(self, message_type):
        message = wait_until(lambda: self.pipeline.get_bus().pop_filtered(message_type), "message")
        is_error = message_type == Gst.MessageType.ERROR
        return (message.parse_error() if is_error else message.parse_warning())[0].message

    def get_encoder_property(self, name="bitrate"):
        return self.pipeline.get_by_name("encoder").get_property(name)

    def close(self):
        self.pipeline.set_state(Gst.State.NULL)


class Pipelines(contextlib.ExitStack):
    def start_sender(self, daemon, options="channel=7 lifetime=1000", encoder=ENCODER):
        sink = f"mpdgramsink name=end socket={daemon.state_directory} {options}"
        return self.enter_context(contextlib.closing(Pipeline(f"{CAMERA} ! {encoder} ! {sink}")))

    def start_receiver(self, daemon, options="channel=7"):
        source = f"mpdgramsrc socket={daemon.state_directory} {options}"
        return self.enter_context(contextlib.closing(Pipeline(f"{source} ! fakesink name=end")))


@pytest.fixture
def pipelines():
    with Pipelines() as instance:
        yield instance


def assert_decodable(sender, receiver):
    """Every received frame was sent, and is a keyframe or follows its predecessor."""
    received_frames = list(receiver.frames)
    indices = {frame: index for index, frame in enumerate(list(sender.frames))}
    for previous, frame in zip([None, *received_frames], received_frames):
        assert indices[frame] - 1 == indices.get(previous) or not frame[1]


def start_emulated_robot(fleet, scenario):
    key, gateway = fleet.authorize_robot("r1"), fleet.start_gateway()
    emulator, paths = fleet.start_emulator(f'[[path]]\nname="a"\ndelay_ms=9\n{scenario}', [gateway])
    return fleet.start_robot(key, [gateway], *paths), gateway, emulator


def test_late_receiver_and_restarted_daemons_get_a_keyframe(link, pipelines):
    sender = pipelines.start_sender(link.robot)
    sender.wait_for_frames()

    receiver = pipelines.start_receiver(link.gateway, "channel=7 robot=r1")
    receiver.wait_for_frames()
    for daemon in (link.gateway, link.robot):
        daemon.stop(signal.SIGKILL)
        sender.wait_for_frames()
        daemon.start()
        receiver.wait_for_frames()

    assert receiver.end_pad.get_current_caps().is_equal(sender.end_pad.get_current_caps())
    assert_decodable(sender, receiver)


def test_takeover_causes_a_keyframe_and_operator_gets_video(fleet, pipelines):
    key, link = fleet.authorize_operator("alice"), fleet.start_link()
    sender = pipelines.start_sender(link.robot)
    sender.wait_for_frames()
    keyframe_count = sender.keyframe_count

    operator = fleet.start_operator(key, "r1", link.gateways, "--timeout-s=30")

    wait_until(lambda: sender.keyframe_count > keyframe_count, "a keyframe follows the takeover")
    receiver = pipelines.start_receiver(operator)
    receiver.wait_for_frames()
    assert_decodable(sender, receiver)


def test_losses_are_repaired_by_rate_limited_keyframes(fleet, pipelines):
    robot, gateway, _ = start_emulated_robot(fleet, "loss_percent=4\n")
    receiver = pipelines.start_receiver(gateway, "robot=r1")
    start_time = time.monotonic()
    sender = pipelines.start_sender(robot, "lifetime=1000 min-keyframe-interval=1000")

    wait_until(lambda: receiver.keyframe_count >= 4, "the picture recovers repeatedly")

    assert sender.keyframe_count <= time.monotonic() - start_time + 2
    assert_decodable(sender, receiver)


def test_two_cameras_share_a_slow_link_and_recover(fleet, pipelines):
    robot, _, emulator = start_emulated_robot(
        fleet, 'rate_mbps=1\n[[event]]\nat_s=0.1\npath="a"\nrate_mbps=20\n')
    senders = [pipelines.start_sender(robot, f"channel={channel}") for channel in (7, 8)]

    def get_mean_bitrates():
        samples = []
        for _ in range(50):
            samples.append([sender.get_encoder_property() for sender in senders])
            time.sleep(0.02)
        return list(map(statistics.fmean, zip(*samples)))

    wait_until(lambda: all(200 < rate < 500 for rate in get_mean_bitrates()), "equal shares")
    emulator.send_signal(signal.SIGUSR1)
    wait_until(lambda: all(sender.get_encoder_property() == 1000 for sender in senders),
               "both encoders return to their own setting")


def test_bit_rate_is_set_in_the_unit_of_the_encoder(link, pipelines):
    encoder = "vp8enc name=encoder deadline=1 ! queue"
    sender = pipelines.start_sender(link.robot, "max-bitrate=200", encoder)
    wait_until(lambda: sender.get_encoder_property("target-bitrate") == 200_000, "200,000 bit/s")


def test_time_in_the_pipeline_counts_against_the_lifetime(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway, "robot=r1")
    sender = pipelines.start_sender(link.robot, "", "x264enc speed-preset=veryfast rc-lookahead=10")
    warning = sender.wait_for_message(Gst.MessageType.WARNING)
    assert "expired" in warning and "tune=zerolatency" in warning
    assert receiver.frames == []


def test_wrong_settings_are_named(link, pipelines):
    for options, message_type, expected in [
        ("", Gst.MessageType.ERROR, "`robot` must name a robot"),
        ("robot=r1 channel=1", Gst.MessageType.WARNING, "that mpdgramsink did not send"),
    ]:
        receiver = pipelines.start_receiver(link.gateway, options)
        link.send_uplink(f"from a UDP application {options}".encode())
        assert expected in receiver.wait_for_message(message_type)
    link.robot.stop()
    error = pipelines.start_sender(link.robot).wait_for_message(Gst.MessageType.ERROR)
    assert "client.sock: Connection refused" in error
