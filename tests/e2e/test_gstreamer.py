"""mpdgramsink and mpdgramsrc with a real encoder and real daemons."""

import contextlib
import signal
import statistics
import struct
import threading
import time

import pytest

from daemons import wait_until
from local_clients import ClientGroup
from pipelines import CAMERA, ENCODER, RAW_CAPS, Gst, Pipelines, Recording, start_emulated_robot
from takeover import Takeover


@pytest.fixture
def pipelines():
    with Pipelines() as instance:
        yield instance


def assert_decodable(sender, receiver):
    """Every received frame was sent, and is a keyframe or follows its predecessor."""
    received_frames = list(receiver.frames)
    indices = {frame.checksum: index for index, frame in enumerate(list(sender.frames))}
    for previous, frame in zip([None, *received_frames], received_frames):
        assert frame.is_keyframe or indices[frame.checksum] - 1 == indices[previous.checksum]


def test_late_receiver_and_restarted_daemons_get_a_keyframe(link, pipelines):
    sender = pipelines.start_sender(link.robot)
    sender.wait_for_frames()

    receiver = pipelines.start_receiver(link.gateway)
    receiver.wait_for_frames()
    for daemon in (link.gateway, link.robot):
        daemon.stop(signal.SIGKILL)
        sender.wait_for_frames()
        daemon.start()
        receiver.wait_for_frames()

    assert receiver.frames.pad.get_current_caps().is_equal(sender.frames.pad.get_current_caps())
    assert_decodable(sender, receiver)


def test_pipelines_start_before_their_daemons(link, pipelines):
    link.robot.stop()
    link.gateway.stop()
    sender = pipelines.start_sender(link.robot)
    receiver = pipelines.start_receiver(link.gateway)
    for pipeline in (sender, receiver):
        assert pipeline.wait_for_message("client.sock").startswith("warning: No picture")

    link.gateway.start()
    link.robot.start()

    receiver.wait_for_frames()


def test_takeover_causes_a_keyframe_and_operator_gets_video(fleet, pipelines):
    key, link = fleet.authorize_operator("alice"), fleet.start_link()
    sender = pipelines.start_sender(link.robot)
    sender.wait_for_frames()
    keyframe_count = sender.count_keyframes()

    operator = fleet.start_operator(key, "r1", link.gateways, "--timeout-s=30")

    wait_until(lambda: sender.count_keyframes() > keyframe_count, "a keyframe follows the takeover")
    receiver = pipelines.start_receiver(operator, "")
    receiver.wait_for_frames()
    assert_decodable(sender, receiver)


def test_sink_can_send_only_while_it_is_watched(link, pipelines):
    sender = pipelines.start_sender(link.robot, "lifetime=1000 only-when-watched=true")

    def is_silent():
        sent_count = link.robot.get_status()["datagrams"]["sent"]
        sender.wait_for_frames(15)
        return link.robot.get_status()["datagrams"]["sent"] == sent_count

    for _ in range(2):
        wait_until(is_silent, "the robot sends nothing")
        receiver = pipelines.start_receiver(link.gateway)
        receiver.wait_for_frames()
        assert_decodable(sender, receiver)
        receiver.close()
    assert sender.read_messages() == []


def test_losses_are_repaired_by_rate_limited_keyframes(fleet, pipelines):
    robot, gateway, _ = start_emulated_robot(fleet, "loss_percent=4\n")
    receiver = pipelines.start_receiver(gateway)
    start_time = time.monotonic()
    sender = pipelines.start_sender(robot, "lifetime=1000 min-keyframe-interval=1000")

    wait_until(lambda: receiver.count_keyframes() >= 4, "the picture recovers repeatedly")

    assert sender.count_keyframes() <= time.monotonic() - start_time + 2
    assert_decodable(sender, receiver)


def test_frames_dropped_after_the_encoder_freeze_the_picture(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(link.robot, encoder=f"{ENCODER} ! valve name=valve")
    valve = sender.get_element("valve")
    receiver.wait_for_frames()

    valve.set_property("drop", True)
    dropped_frames = Recording(valve)
    wait_until(lambda: len(dropped_frames) >= 3, "frames are dropped")
    sent_count = len(sender.frames)
    valve.set_property("drop", False)
    sender.wait_for_frames()
    receiver.wait_for_frames()

    later_checksums = {frame.checksum for frame in sender.frames[sent_count:]}
    assert next(frame for frame in receiver.frames if frame.checksum in later_checksums).is_keyframe


def test_frames_dropped_before_the_encoder_cause_no_keyframes(link, pipelines, real_time):
    sender = pipelines.start_sender(link.robot, camera=f"{CAMERA} ! identity drop-probability=0.3")

    sender.wait_for_frames(40)

    sender.check_no_discontinuity(real_time)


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


def test_sink_replaces_only_default_settings_and_uses_the_encoders_unit(link, pipelines):
    encoder = "vp8enc name=encoder deadline=1 buffer-size=200 ! queue"
    sender = pipelines.start_sender(link.robot, "max-bitrate=200", encoder)

    wait_until(lambda: sender.get_encoder_property("target-bitrate") == 200_000, "200,000 bit/s")
    assert sender.get_encoder_property("buffer-size") == 200
    assert sender.get_encoder_property("buffer-optimal-size") == 100


def test_bit_rate_changes_on_the_thread_that_feeds_the_encoder(fleet, pipelines):
    robot, _, _ = start_emulated_robot(fleet, "rate_mbps=0.5\n")
    sender = pipelines.start_sender(robot)
    encoder, input_threads, change_threads = sender.get_element("encoder"), set(), set()

    def record_input(*_):
        input_threads.add(threading.get_ident())
        return Gst.PadProbeReturn.OK

    encoder.get_static_pad("sink").add_probe(Gst.PadProbeType.BUFFER, record_input)
    encoder.connect("notify::bitrate", lambda *_: change_threads.add(threading.get_ident()))

    wait_until(lambda: change_threads and input_threads, "the bit rate changes")
    assert change_threads == input_threads


def test_steady_pipeline_delay_is_reported_and_not_charged_to_the_lifetime(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    pipelines.start_sender(link.robot, "", f"{ENCODER} ! queue min-threshold-buffers=8")

    receiver.wait_for_frames()

    assert receiver.get_element("source").get_property("pipeline-delay") > 150


def test_counted_timestamps_survive_a_pause(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, "", camera=f"appsrc name=camera format=time caps={RAW_CAPS}")
    frame_indices = iter(range(10**6))

    def push_frame():
        buffer = Gst.Buffer.new_wrapped(bytes(160 * 180))
        buffer.pts = next(frame_indices) * Gst.SECOND // 30
        sender.get_element("camera").emit("push-buffer", buffer)
        time.sleep(0.04)
        return len(receiver.frames)

    for _ in range(2):
        expected_count = len(receiver.frames) + 10
        wait_until(lambda: push_frame() >= expected_count, "10 more frames")
        time.sleep(0.5)


def test_recording_with_b_frames_keeps_the_timestamps(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    encoder = "x264enc speed-preset=veryfast threads=1 rc-lookahead=3 bframes=2 b-adapt=false"
    sender = pipelines.start_sender(link.robot, "lifetime=2000", f"{encoder} bitrate=300",
                                    CAMERA.replace("snow", "ball"))
    receiver.wait_for_frames(30)

    received_frames = list(receiver.frames)
    sent_frames = {frame.checksum: frame for frame in list(sender.frames)}
    # The offset may change at a keyframe.
    for previous, frame in zip(received_frames, received_frames[1:]):
        sent_previous, sent_frame = sent_frames[previous.checksum], sent_frames[frame.checksum]
        assert frame.pts - frame.dts == sent_frame.pts - sent_frame.dts and frame.dts > previous.dts
        assert frame.is_keyframe or frame.pts - previous.pts == sent_frame.pts - sent_previous.pts
    assert received_frames != sorted(received_frames, key=lambda frame: frame.pts)


def test_display_that_waits_for_timestamps_loses_no_frames(link, pipelines, real_time):
    receiver = pipelines.start_pipeline(
        f"mpdgramsrc socket={link.gateway.state_directory} robot=r1 ! fakesink name=end sync=true")
    pipelines.start_sender(link.robot, "lifetime=600")

    def get_frame_count():
        receiver.pipeline.recalculate_latency()  # An application does so on a latency message.
        return len(receiver.frames)

    wait_until(lambda: get_frame_count() >= 45, "45 frames")
    receiver.check_no_discontinuity(real_time)


def test_both_ends_warn_of_keyframes_that_cannot_arrive(fleet, pipelines):
    robot, gateway, _ = start_emulated_robot(fleet, "rate_mbps=1\n")
    receiver = pipelines.start_receiver(gateway)
    camera = CAMERA.replace("160", "640").replace("30/1", "5/1")
    sender = pipelines.start_sender(robot, "", "jpegenc quality=90", camera)

    for pipeline in (sender, receiver):
        assert "the sink's `lifetime`" in pipeline.wait_for_message("size of keyframes")
    assert receiver.frames == []


def test_both_ends_warn_of_an_encoder_without_keyframes_and_a_stopped_camera(link, pipelines):
    sender = pipelines.start_sender(link.robot, camera=f"{CAMERA} ! valve name=valve")
    sender.wait_for_frames()
    sender.get_element("encoder").get_static_pad("src").add_probe(
        Gst.PadProbeType.EVENT_UPSTREAM, lambda *_: Gst.PadProbeReturn.DROP)
    sender.wait_for_frames()
    receiver = pipelines.start_receiver(link.gateway)

    for pipeline in (sender, receiver):
        pipeline.wait_for_message("does not answer requests for a keyframe")
    sender.get_element("valve").set_property("drop", True)
    for pipeline in (sender, receiver):
        pipeline.wait_for_message("no frames from its camera")


def test_viewer_survives_nested_caps_and_reads_a_plain_client(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    clients = pipelines.enter_context(contextlib.closing(ClientGroup()))
    client = clients.attach_client(link.robot).client

    def send_keyframe(caps):
        client.send(b"MPV\x01" + struct.pack(">IQ", len(caps), 0) + caps + b"frame", lifetime=2)
        time.sleep(0.1)
        return receiver.read_messages()

    nested_caps = b"video/x-h264,field=" + b"{" * 16_000
    assert "caps are malformed" in wait_until(lambda: send_keyframe(nested_caps), "a warning")[0]
    wait_until(lambda: send_keyframe(b"image/jpeg") and receiver.frames, "a frame")
    assert receiver.frames[0].size == len(b"frame")


def test_wrong_settings_are_named(link, pipelines):
    expected_messages = {
        "": "error: The daemon is a gateway, so the property `robot` must name a robot",
        "robot=r2": "The robot r2 is not connected",
        "robot=r1 channel=2": "runs with the same `channel`",
        "robot=r1 channel=1": "that mpdgramsink did not send",
    }
    receivers = {expected: pipelines.start_receiver(link.gateway, options)
                 for options, expected in expected_messages.items()}
    for expected, receiver in receivers.items():
        wait_until(lambda: link.client.send_datagram(b"UDP", link.robot_address)
                   or receiver.read_messages(), "a message")
        assert expected in receiver.messages[0]


def test_opus_audio_passes_in_both_directions_of_a_takeover(fleet, pipelines):
    takeover = Takeover(fleet, 1)
    ends = (takeover.link.robot, takeover.start_operator("alice"))
    for channel, (speaker, listener) in enumerate((ends, ends[::-1]), start=20):
        receiver = pipelines.start_receiver(listener, f"channel={channel}", "opusdec")
        sender = pipelines.start_sender(
            speaker, f"channel={channel} priority=normal lifetime=1000",
            "audioconvert ! audioresample ! opusenc bitrate=32000", "audiotestsrc is-live=true")
        wait_until(lambda: len(receiver.pictures) >= 25, "25 frames are decoded")
        assert ({frame.checksum for frame in list(receiver.frames)}
                <= {frame.checksum for frame in list(sender.frames)})
