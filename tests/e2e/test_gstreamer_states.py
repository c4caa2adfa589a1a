"""The video elements through seeks, flushes, state changes and changes of their settings."""

import collections
import contextlib
import itertools
import multiprocessing
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from daemons import Link, wait_until
from local_clients import LIBRARY, ClientGroup
from pipelines import CAMERA, ENCODER, RAW_CAPS, Gst, Pipelines, Recording


@pytest.fixture
def pipelines():
    with Pipelines() as instance:
        yield instance


def change_state(pipeline, *states):
    for state in states:
        pipeline.pipeline.set_state(state)


def restart_daemon(daemon, sender):
    """Makes the rate of `sender` fall to its minimum, and rise again."""
    daemon.stop(signal.SIGKILL)
    wait_until(lambda: sender.get_element("end").get_property("target-bitrate") == 100, "a dip")
    sender.wait_for_frames(3)
    daemon.start()


def test_seek_in_a_recording_skips_no_reference(link, pipelines, tmp_path):
    path = tmp_path / "recording.mkv"
    writer = pipelines.start_pipeline(
        f"videotestsrc num-buffers=600 pattern=snow ! {RAW_CAPS} ! {ENCODER} key-int-max=60 "
        f"! identity name=end ! matroskamux ! filesink location={path}")
    writer.pipeline.get_bus().timed_pop_filtered(Gst.CLOCK_TIME_NONE, Gst.MessageType.EOS)
    writer.close()
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, "lifetime=2000", "matroskademux", f"filesrc location={path}")
    receiver.wait_for_frames()

    assert sender.pipeline.seek_simple(Gst.Format.TIME, Gst.SeekFlags.FLUSH, 11 * Gst.SECOND)
    receiver.wait_for_frames()

    indices = {frame.checksum: index for index, frame in enumerate(writer.frames)}
    frames = list(receiver.frames)
    for previous, frame in zip(frames, frames[1:]):
        assert frame.is_keyframe or indices[frame.checksum] == indices[previous.checksum] + 1


@pytest.mark.parametrize("element_name", ["encoder", "queue"])
def test_keyframe_request_passes_a_pad_offset(link, pipelines, element_name):
    sender = pipelines.start_sender(link.robot, encoder=f"{ENCODER} ! queue name=queue")
    sender.get_element(element_name).get_static_pad("src").set_offset(600 * Gst.SECOND)
    sender.wait_for_frames()
    pipelines.start_receiver(link.gateway).wait_for_frames()


def test_live_frame_ahead_of_the_clock_does_not_wait(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(link.robot)
    receiver.wait_for_frames()
    # The timestamps of tsdemux are also ahead.
    sender.get_element("encoder").get_static_pad("src").set_offset(600 * Gst.SECOND)
    receiver.wait_for_frames(45)


def test_delayed_live_frame_ahead_of_the_clock_is_dropped(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(link.robot)
    sender.wait_for_frames(1)
    encoder = sender.get_element("encoder")
    encoder.get_static_pad("sink").get_peer().set_offset(600 * Gst.SECOND)
    receiver.wait_for_frames(20)
    delayed_indices = []

    def delay_frame(*_):
        delayed_indices.append(len(sender.frames))
        time.sleep(1.5)
        return Gst.PadProbeReturn.REMOVE

    encoder.get_static_pad("src").add_probe(Gst.PadProbeType.BUFFER, delay_frame)
    wait_until(lambda: delayed_indices, "the delay")
    receiver.wait_for_frames(40)
    checksum = sender.frames[delayed_indices[0]].checksum
    assert checksum not in [frame.checksum for frame in list(receiver.frames)]


def test_keyframe_follows_a_flush_of_the_viewer(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    pipelines.start_sender(link.robot)
    receiver.wait_for_frames(30)

    receiver.get_element("source").send_event(Gst.Event.new_flush_start())
    time.sleep(0.1)
    frame_count = len(receiver.frames)
    receiver.get_element("source").send_event(Gst.Event.new_flush_stop(False))
    receiver.wait_for_frames(1)

    assert receiver.frames[frame_count].is_keyframe


@pytest.mark.parametrize("paused_end", ["sender", "receiver"])
def test_frame_from_before_a_pause_is_not_passed_on(link, pipelines, paused_end):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, "lifetime=500",
        f"{ENCODER} ! queue name=delay min-threshold-buffers=3 ! identity sleep-time=1000")
    encoded_frames = Recording(sender.get_element("delay"))
    receiver.wait_for_frames(20)
    paused = sender if paused_end == "sender" else receiver

    change_state(paused, Gst.State.PAUSED)
    time.sleep(0.4)
    stale_checksums = {frame.checksum for frame in list(encoded_frames)}
    time.sleep(0.8)
    frame_count = len(receiver.frames)
    change_state(paused, Gst.State.PLAYING)
    receiver.wait_for_frames()

    assert stale_checksums.isdisjoint(frame.checksum for frame in receiver.frames[frame_count:])


def test_restarted_viewer_does_not_use_its_previous_base_time(link, pipelines):
    sender = pipelines.start_sender(link.robot)
    receiver = pipelines.start_pipeline(
        f"mpdgramsrc name=source socket={link.gateway.state_directory} robot=r1 "
        "! identity name=end ! fakesink sync=true")
    receiver.wait_for_frames(60)
    change_state(receiver, Gst.State.READY, Gst.State.PAUSED)
    sender.wait_for_frames(15)
    frame_count = len(receiver.frames)

    change_state(receiver, Gst.State.PLAYING)

    wait_until(lambda: len(receiver.frames) > frame_count, "a frame arrives")
    running_time = receiver.get_element("source").get_current_running_time()
    assert receiver.frames[frame_count].pts < running_time + Gst.SECOND


def test_delay_before_a_selector_does_not_hide_a_pause(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, "lifetime=500",
        "jpegenc ! queue name=delay max-size-time=0 min-threshold-buffers=30 ! input-selector")
    encoded_frames = Recording(sender.get_element("delay"))
    receiver.wait_for_frames(20)

    change_state(sender, Gst.State.PAUSED)
    time.sleep(0.4)
    stale_checksums = {frame.checksum for frame in list(encoded_frames)}
    time.sleep(1.6)
    frame_count = len(receiver.frames)
    change_state(sender, Gst.State.PLAYING)
    receiver.wait_for_frames()

    assert stale_checksums.isdisjoint(frame.checksum for frame in receiver.frames[frame_count:])


def test_lagging_frames_from_after_a_pause_are_sent(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, "lifetime=500",
        camera=f"appsrc name=camera is-live=true format=time caps={RAW_CAPS}")
    camera, start_time = sender.get_element("camera"), time.monotonic_ns()

    def push_frame():
        buffer = Gst.Buffer.new_wrapped(bytes(160 * 180))
        buffer.pts = (time.monotonic_ns() - start_time) // 10
        camera.emit("push-buffer", buffer)
        time.sleep(0.03)
        return len(receiver.frames)

    wait_until(lambda: push_frame() and
               sender.get_element("end").get_property("pipeline-delay") > 4000, "a lag of 4 s")
    change_state(sender, Gst.State.PAUSED)
    time.sleep(1)
    change_state(sender, Gst.State.PLAYING)
    frame_count = len(receiver.frames)
    wait_until(lambda: push_frame() >= frame_count + 20, "frames after the pause")


def test_source_without_robot_fails_when_its_gateway_starts(link, pipelines):
    link.gateway.stop(signal.SIGKILL)
    receiver = pipelines.start_receiver(link.gateway, "")
    pipelines.start_sender(link.robot, encoder="jpegenc")
    link.gateway.start()

    wait_until(lambda: receiver.frames or "error: The daemon" in "".join(receiver.read_messages()),
               "an error")
    assert receiver.frames == []


def test_sink_uses_the_channel_that_was_set_in_ready(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway, "robot=r1 channel=11")
    sender = pipelines.start_sender(link.robot)
    change_state(sender, Gst.State.READY)
    sender.get_element("end").set_property("channel", 11)
    change_state(sender, Gst.State.PLAYING)

    receiver.wait_for_frames()


def test_viewer_on_the_gateway_gets_a_keyframe_during_a_takeover(fleet, pipelines):
    key, link = fleet.authorize_operator("alice"), fleet.start_link()
    pipelines.start_sender(link.robot)
    operator = fleet.start_operator(key, "r1", link.gateways, "--timeout-s=30")
    operator.wait_for_log("holding the lease")
    pipelines.start_receiver(operator, "").wait_for_frames(30)

    for _ in range(2):
        pipelines.start_receiver(link.gateway).wait_for_frames()


def test_paused_viewer_on_the_gateway_recovers_during_a_takeover(fleet, pipelines, real_time):
    key, link = fleet.authorize_operator("alice"), fleet.start_link()
    sender = pipelines.start_sender(link.robot)
    operator = fleet.start_operator(key, "r1", link.gateways, "--timeout-s=30")
    operator.wait_for_log("holding the lease")
    receiver = pipelines.start_receiver(link.gateway)
    receiver.wait_for_frames()
    change_state(receiver, Gst.State.PAUSED)
    sender.wait_for_frames(45)
    frame_count = len(receiver.frames)
    change_state(receiver, Gst.State.PLAYING)

    sender.wait_for_frames(30)
    real_time.check_condition(len(receiver.frames) > frame_count, "a frame within 30 frames")
    wait_until(lambda: len(receiver.frames) > frame_count, "a frame arrives")


def test_viewer_survives_a_full_gateway_during_a_takeover(fleet, pipelines):
    key, link = fleet.authorize_operator("alice"), fleet.start_link()
    sender = pipelines.start_sender(link.robot)
    operator = fleet.start_operator(key, "r1", link.gateways, "--timeout-s=30")
    operator.wait_for_log("holding the lease")
    # A link to another daemon makes the refusal certain, which at one daemon is a race.
    full_gateway = fleet.start_gateway("--workers=1", name="full-gateway")
    clients = pipelines.enter_context(contextlib.closing(ClientGroup()))
    for _ in range(128):
        clients.attach_client(full_gateway)
    socket_path = fleet.directory / "viewer.sock"

    def select_daemon(daemon):
        (fleet.directory / "new.sock").symlink_to(daemon.state_directory / "client.sock")
        (fleet.directory / "new.sock").replace(socket_path)

    select_daemon(link.gateway)
    receivers = [pipelines.start_pipeline(f"mpdgramsrc socket={socket_path} robot=r1 "
                                          "! fakesink name=end async=false")
                 for _ in range(2)]
    for receiver in receivers:
        receiver.wait_for_frames()
    select_daemon(full_gateway)
    for receiver in receivers:
        change_state(receiver, Gst.State.PAUSED)
    sender.wait_for_frames(45)
    for receiver in receivers:
        change_state(receiver, Gst.State.PLAYING)

    for receiver in receivers:
        assert receiver.wait_for_message("128 clients").startswith("warning: No picture")
    receivers[0].close()
    select_daemon(link.gateway)
    receivers[1].wait_for_frames()


def test_slow_viewer_on_the_gateway_costs_other_cameras_few_keyframes(fleet, pipelines):
    key, link = fleet.authorize_operator("alice"), fleet.start_link()
    pipelines.start_sender(link.robot, "lifetime=150")
    other_sender = pipelines.start_sender(link.robot, "lifetime=2000 channel=11")
    operator = fleet.start_operator(key, "r1", link.gateways, "--timeout-s=30")
    operator.wait_for_log("holding the lease")
    pipelines.start_receiver(operator, "channel=11").wait_for_frames()
    start_time = time.monotonic()

    pipelines.start_receiver(link.gateway, decoder="identity sleep-time=200000").wait_for_frames(1)
    other_sender.wait_for_frames(180)

    # Each attachment costs every camera a keyframe. So does a stall of the host, which is no fault.
    attachment_count = link.gateway.read_log().count(" attached")
    assert 1 <= attachment_count <= 4 + (time.monotonic() - start_time) / 10


def test_stopped_elements_detach_despite_a_forked_child(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(link.robot)
    receiver.wait_for_frames()
    child = multiprocessing.get_context("fork").Process(target=signal.pause)
    child.start()
    pipelines.callback(child.join)
    pipelines.callback(child.kill)

    receiver.close()
    sender.close()

    link.gateway.wait_for_log("detached")
    link.robot.wait_for_log("detached")


def test_long_pipeline_delay_within_the_lifetime_is_reported(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    pipelines.start_sender(
        link.robot, "lifetime=2000", "x264enc speed-preset=veryfast threads=1 rc-lookahead=20")

    receiver.wait_for_frames()
    assert receiver.get_element("source").get_property("pipeline-delay") > 500


def test_delay_of_live_frames_ahead_of_the_clock_is_reported(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, "lifetime=2000", f"{ENCODER} ! queue name=queue max-size-time=0",
        f"appsrc name=camera is-live=true format=time caps={RAW_CAPS}")
    sender.get_element("queue").set_property("min-threshold-buffers", 10)
    start_time = time.monotonic_ns()

    def push_frame():
        buffer = Gst.Buffer.new_wrapped(bytes(160 * 180))
        buffer.pts = 600 * Gst.SECOND + time.monotonic_ns() - start_time
        sender.get_element("camera").emit("push-buffer", buffer)
        time.sleep(0.04)
        return receiver.get_element("source").get_property("pipeline-delay")

    wait_until(lambda: 300 < push_frame() < 2000, "the delay of the queue")


@pytest.mark.parametrize("chain", ["{queue} ! {rate} ! {encoder}", "{rate} ! {encoder} ! {queue}"])
def test_delay_before_or_after_videorate_is_reported(link: Link, pipelines: Pipelines,
                                                     chain: str) -> None:
    receiver = pipelines.start_receiver(link.gateway)
    elements = chain.format(queue="queue max-size-time=0 min-threshold-buffers=15",
                            rate=f"videorate skip-to-first=true ! {RAW_CAPS}", encoder=ENCODER)
    sender = pipelines.start_sender(link.robot, "lifetime=2000", elements,
                                    f"appsrc name=camera is-live=true format=time caps={RAW_CAPS}")
    start_time = time.monotonic_ns()
    delays_ms = collections.deque([0], maxlen=20)

    def push_frame() -> bool:
        buffer = Gst.Buffer.new_wrapped(bytes(160 * 180))
        buffer.pts = 600 * Gst.SECOND + time.monotonic_ns() - start_time
        sender.get_element("camera").emit("push-buffer", buffer)
        time.sleep(0.03)
        delays_ms.append(receiver.get_element("source").get_property("pipeline-delay"))
        return min(delays_ms) > 300

    wait_until(push_frame, "20 consecutive reports include the delay of the queue")


def test_frames_with_new_timestamps_do_not_get_the_lead_of_their_source(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, camera=f"appsrc name=camera is-live=true format=time caps={RAW_CAPS} "
        f"! imagefreeze is-live=true allow-replace=true ! {RAW_CAPS}")

    def push_frame():
        buffer = Gst.Buffer.new_wrapped(bytes(160 * 180))
        buffer.pts = 600 * Gst.SECOND
        sender.get_element("camera").emit("push-buffer", buffer)
        time.sleep(0.04)
        return len(receiver.frames)

    wait_until(lambda: push_frame() >= 30, "30 frames")


def test_recording_that_the_pipeline_paces_is_not_stale(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    pipelines.start_sender(
        link.robot, encoder=f"{ENCODER} ! queue max-size-time=2000000000 ! identity sync=true",
        camera=f"videotestsrc ! {RAW_CAPS}")
    receiver.wait_for_frames(60)


def test_recording_does_not_wait_for_the_latency_of_a_live_branch(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(link.robot, camera=f"videotestsrc ! {RAW_CAPS}")
    receiver.wait_for_frames()
    sender.pipeline.set_latency(600 * Gst.SECOND)
    receiver.wait_for_frames(45)


def test_sink_controls_the_encoder_that_a_selector_switched_to(link, pipelines):
    other_encoder = ENCODER.replace("name=encoder", "name=other_encoder")
    sender = pipelines.start_pipeline(
        f"input-selector name=selector ! mpdgramsink name=end socket={link.robot.state_directory} "
        f"{CAMERA} ! {other_encoder} ! selector.sink_0 {CAMERA} ! {ENCODER} ! selector.sink_1")
    selector = sender.get_element("selector")
    for pad_name in "sink_0", "sink_1":
        selector.set_property("active-pad", selector.get_static_pad(pad_name))
        sender.wait_for_frames()
    link.robot.stop(signal.SIGKILL)
    wait_until(lambda: sender.get_encoder_property() == 100, "the minimum")
    selector.set_property("active-pad", selector.get_static_pad("sink_0"))
    wait_until(lambda: sender.get_element("other_encoder").get_property("bitrate") == 100,
               "the minimum at the other encoder")

    sender.close()
    assert sender.get_encoder_property() == 1000


def test_frames_that_waited_a_second_in_the_pipeline_are_dropped(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, "lifetime=500",
        f"{ENCODER} ! queue name=queue max-size-time=0 min-threshold-buffers=199")

    def drop_notification(pad, info):
        """A queue releases all frames before an event, as the encoder sends after a request."""
        is_notification = info.get_event().type in (Gst.EventType.TAG,
                                                    Gst.EventType.CUSTOM_DOWNSTREAM)
        return Gst.PadProbeReturn.DROP if is_notification else Gst.PadProbeReturn.OK

    queue = sender.get_element("queue")
    queue.get_static_pad("sink").add_probe(Gst.PadProbeType.EVENT_DOWNSTREAM, drop_notification)
    queue.set_property("min-threshold-buffers", 30)

    assert "tune=zerolatency" in sender.wait_for_message("after their timestamps")
    sender.wait_for_frames(30)
    assert not receiver.frames


def test_frames_whose_timestamps_lag_by_a_second_are_sent(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, "lifetime=500", camera=f"appsrc name=camera format=time caps={RAW_CAPS}")
    frame_indices = itertools.count()

    def push_frame():
        index = next(frame_indices)
        buffer = Gst.Buffer.new_wrapped(bytes(160 * 180))
        buffer.pts = index * Gst.SECOND // 30
        time.sleep(1 if index == 5 else 0.04)
        sender.get_element("camera").emit("push-buffer", buffer)
        return receiver.get_element("source").get_property("pipeline-delay")

    wait_until(lambda: push_frame() > 900, "a frame with a lagging timestamp")


def test_display_with_a_long_latency_loses_no_frames(link, pipelines, real_time):
    receiver = pipelines.start_pipeline(
        f"mpdgramsrc socket={link.gateway.state_directory} robot=r1 "
        f"! fakesink name=end sync=true processing-deadline={Gst.SECOND}")
    pipelines.start_sender(link.robot, "lifetime=600")

    receiver.wait_for_frames(20)
    receiver.check_no_discontinuity(real_time)


def test_recording_of_openh264_survives_changes_of_the_bit_rate(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway, decoder="h264parse ! matroskamux")
    sender = pipelines.start_sender(link.robot, encoder="openh264enc bitrate=1500000",
                                    camera=CAMERA.replace("snow", "ball"))
    receiver.wait_for_frames()
    restart_daemon(link.robot, sender)

    receiver.wait_for_frames()
    assert not any(message.startswith("error") for message in receiver.read_messages())


def test_openh264_starts_again_with_a_higher_bit_rate(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(link.robot, encoder="openh264enc name=encoder bitrate=500000",
                                    camera=CAMERA.replace("snow", "ball"))
    receiver.wait_for_frames()
    change_state(sender, Gst.State.NULL)
    sender.get_element("encoder").set_property("bitrate", 1500000)
    change_state(sender, Gst.State.PLAYING)

    receiver.wait_for_frames(20)


def test_parameter_sets_outlast_a_change_of_the_frame_rate(link, pipelines):
    sender = pipelines.start_sender(link.robot, encoder=(
        f"{ENCODER} ! video/x-h264,stream-format=byte-stream ! identity name=filter "
        "! capssetter name=setter"))
    sender.wait_for_frames(1)
    output_pad = sender.get_element("filter").get_static_pad("src")

    def remove_parameter_sets(pad, info):
        buffer = info.get_buffer()
        frame = buffer.extract_dup(0, buffer.get_size())
        if b"\0\0\1\x67" not in frame:
            return Gst.PadProbeReturn.OK
        slices = Gst.Buffer.new_wrapped(frame[frame.index(b"\0\0\1\x65"):])
        slices.pts, slices.dts = buffer.pts, buffer.dts
        pad.push(slices)
        return Gst.PadProbeReturn.DROP

    output_pad.add_probe(Gst.PadProbeType.BUFFER, remove_parameter_sets)
    caps = Gst.Caps.from_string("video/x-h264,framerate=24/1")
    sender.get_element("setter").set_property("caps", caps)
    sender.wait_for_frames()

    receiver = pipelines.start_receiver(link.gateway, decoder="avdec_h264 max-threads=1")
    wait_until(lambda: receiver.pictures, "a picture")


def test_two_sinks_behind_one_encoder_return_to_its_bit_rate(link, pipelines):
    second_sink = f"mpdgramsink socket={link.robot.state_directory} channel=1 lifetime=1000"
    sender = pipelines.start_sender(
        link.robot, encoder=f"{ENCODER} ! tee name=tee ! queue ! {second_sink} tee. ! queue")
    sender.wait_for_frames()
    restart_daemon(link.robot, sender)

    wait_until(lambda: sender.get_encoder_property() == 1000, "the configured bit rate")


def test_picture_returns_after_new_parameter_sets_were_dropped(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway, decoder="avdec_h265 max-threads=1")
    sender = pipelines.start_sender(
        link.robot, "lifetime=1000 min-bitrate=300",
        "x265enc tune=zerolatency speed-preset=ultrafast bitrate=300 ! valve name=valve",
        f"videotestsrc is-live=true ! capsfilter name=format caps={RAW_CAPS}")
    receiver.wait_for_frames()

    valve = sender.get_element("valve")
    valve.set_property("drop", True)
    dropped_frames = Recording(valve)
    caps = Gst.Caps.from_string(RAW_CAPS.replace("120", "96"))
    sender.get_element("format").set_property("caps", caps)
    wait_until(lambda: len(dropped_frames) >= 10, "frames are dropped")
    valve.set_property("drop", False)

    wait_until(lambda: receiver.pictures[-1].size < receiver.pictures[0].size, "a smaller picture")


def test_bit_rate_that_the_application_sets_is_the_new_maximum(link, pipelines):
    receiver, sender = pipelines.start_receiver(link.gateway), pipelines.start_sender(link.robot)
    sink = sender.get_element("end")
    receiver.wait_for_frames()
    link.robot.stop(signal.SIGKILL)
    wait_until(lambda: sender.get_encoder_property() == 100, "the minimum")
    sender.get_element("encoder").set_property("bitrate", 300)
    link.robot.start()

    wait_until(lambda: sink.get_property("target-bitrate") >= 300, "the rate rises")
    receiver.wait_for_frames(20)
    assert max(sender.get_encoder_property(), sink.get_property("target-bitrate")) <= 300


def test_stop_restores_the_keyframe_interval_of_av1enc(link, pipelines):
    sender = pipelines.start_sender(
        link.robot, camera=f"{CAMERA} ! valve name=valve",
        encoder="av1enc name=encoder usage-profile=realtime cpu-used=8 keyframe-max-dist=120")
    valve = sender.get_element("valve")
    sender.get_element("encoder").connect("notify::keyframe-max-dist", lambda *_: (
        valve.set_property("drop", sender.get_encoder_property("keyframe-max-dist") == 0)))
    sender.wait_for_frames(1)
    link.robot.stop(signal.SIGKILL)
    wait_until(lambda: valve.get_property("drop"), "a keyframe request")

    sender.close()
    assert sender.get_encoder_property("keyframe-max-dist") == 120


def test_av1enc_restarts_with_its_own_keyframe_interval(link, pipelines):
    sender = pipelines.start_sender(
        link.robot, camera=f"{CAMERA} ! valve name=valve",
        encoder="av1enc name=encoder usage-profile=realtime cpu-used=8 keyframe-max-dist=120")
    valve, encoder = sender.get_element("valve"), sender.get_element("encoder")
    handler = encoder.connect("notify::keyframe-max-dist", lambda *_: (
        valve.set_property("drop", sender.get_encoder_property("keyframe-max-dist") == 0)))
    sender.wait_for_frames(1)
    link.robot.stop(signal.SIGKILL)
    wait_until(lambda: valve.get_property("drop"), "a keyframe request")
    encoder.disconnect(handler)

    encoder.get_static_pad("sink").send_event(
        Gst.Event.new_caps(Gst.Caps.from_string(RAW_CAPS.replace("30/1", "15/1"))))

    assert sender.get_encoder_property("keyframe-max-dist") == 120


def test_sink_warns_of_a_camera_that_never_gives_a_frame(link, pipelines):
    sender = pipelines.start_sender(link.robot, camera=f"{CAMERA} ! valve drop=true")

    sender.wait_for_message("no frames from its camera")


def test_images_need_no_keyframe_flag(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    pipelines.start_sender(link.robot, encoder="videoconvert ! pngenc",
                           camera=CAMERA.replace("snow", "ball"))

    receiver.wait_for_frames()


def test_documented_recorder_survives_another_format(link, pipelines, repository_root, tmp_path):
    guide = (repository_root / "docs/guide/video.md").read_text().replace("\\\n", "")
    muxer = re.search(r"robot=robot-17 channel=10 ! (.*)! filesink", guide)[1]
    path = tmp_path / "recording"
    recorder = pipelines.start_pipeline(
        f"mpdgramsrc socket={link.gateway.state_directory} robot=r1 ! identity name=end ! {muxer} "
        f"! filesink buffer-mode=unbuffered location={path}")
    formats = {(1280, 720): 15, (320, 240): 30}
    for (width, height), frame_rate in formats.items():
        sender = pipelines.start_sender(link.robot, camera=(
            "videotestsrc is-live=true pattern=black ! video/x-raw,format=I420,"
            f"width={width},height={height},framerate={frame_rate}/1"))
        recorder.wait_for_frames(20)
        sender.close()
    assert not [text for text in recorder.read_messages() if text.startswith("error")]
    recorder.close()

    player = pipelines.start_pipeline(
        f"filesrc location={path} ! parsebin ! avdec_h264 ! fakesink name=end")
    expected_sizes = {width * height * 3 // 2 for width, height in formats}
    wait_until(lambda: {frame.size for frame in list(player.frames)} == expected_sizes,
               "pictures of both sizes")


def test_x265_starts_again_with_a_higher_bit_rate(link, pipelines):
    sender = pipelines.start_sender(
        link.robot,
        encoder="x265enc name=encoder tune=zerolatency speed-preset=ultrafast bitrate=300")
    sender.wait_for_frames(1)
    change_state(sender, Gst.State.READY)
    sender.get_element("encoder").set_property("bitrate", 1500)
    change_state(sender, Gst.State.PLAYING)
    sender.wait_for_frames(1)
    assert sender.get_encoder_property("option-string").endswith("vbv-bufsize=150")


def test_restarts_of_x265_do_not_grow_the_process(link, pipelines):
    def get_resident_mib():
        page_count = int(Path("/proc/self/statm").read_text().split()[1])
        return page_count * os.sysconf("SC_PAGESIZE") >> 20

    sender = pipelines.start_sender(
        link.robot,
        camera=CAMERA.replace("160,height=120", "640,height=360").replace("snow", "ball"),
        encoder="x265enc name=encoder tune=zerolatency speed-preset=ultrafast bitrate=300 "
                "option-string=pools=32")
    sizes_mib = []
    for index in range(35):
        sender.get_element("encoder").set_property("bitrate", 300 + index)
        sender.wait_for_frames(3)
        sizes_mib.append(get_resident_mib())
    assert min(sizes_mib[-5:]) - max(sizes_mib[:5]) < 40


def test_frames_do_not_wait_for_malloc_trim(fleet, link, pipelines):
    library = fleet.directory / "blocking_trim.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], check=True, text=True,
                   input="""#include <unistd.h>
                       int malloc_trim(size_t n) { write(2, "trimming", 8); for (;;) pause(); }""")
    receiver = pipelines.start_receiver(link.gateway)
    camera = fleet.start_process(
        "camera", "env", f"LD_PRELOAD={library}", "gst-launch-1.0",
        f"--gst-plugin-path={LIBRARY.parent / 'gstreamer-1.0'}",
        *f"{CAMERA} ! x265enc tune=zerolatency speed-preset=ultrafast bitrate=2000 "
         "! mpdgramsink lifetime=1000 max-bitrate=500".split(),
        f"socket={link.robot.state_directory}")
    camera.wait_for_log("trimming")
    receiver.wait_for_frames(30)


def test_x265_follows_a_higher_bit_rate_while_playing(link, pipelines):
    # The encoder's buffer keeps its initial size, which limits 60 frames/s to six times that rate.
    pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, camera=CAMERA.replace("framerate=30/1", "framerate=60/1"),
        encoder="x265enc name=encoder tune=zerolatency speed-preset=ultrafast bitrate=150")
    sender.wait_for_frames(3)
    sender.get_element("encoder").set_property("bitrate", 1500)
    wait_until(lambda: 8 * sum(frame.size for frame in sender.frames[-60:]) > 450_000,
               "60 frames have three times the initial bit rate")
