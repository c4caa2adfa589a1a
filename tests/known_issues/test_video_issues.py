"""Known issues of the video elements."""

import contextlib
import itertools
import signal
import time

import test_operator_daemon
from daemons import Fleet, Link, wait_until
from expected_failure import check_promise, known_issue
from local_clients import ClientGroup
from pipelines import Gst, Pipelines


@known_issue("The sink ignores a bit rate that equals its own")
def test_application_can_set_the_current_bit_rate_as_the_maximum(link: Link) -> None:
    with Pipelines() as pipelines:
        receiver = pipelines.start_receiver(link.gateway)
        sender = pipelines.start_sender(link.robot)
        receiver.wait_for_frames()
        link.robot.stop(signal.SIGKILL)
        wait_until(lambda: sender.get_encoder_property() == 100, "the minimum")
        sender.get_element("encoder").set_property("bitrate", 100)
        link.robot.start()

        receiver.wait_for_frames(60)
        bitrate = sender.get_encoder_property()
    check_promise(bitrate == 100, f"the bit rate is {bitrate} kbit/s")


@known_issue("Timestamps from a frame count make a fresh picture look old")
def test_drifting_timestamps_add_no_delay(link: Link) -> None:
    with Pipelines() as pipelines:
        receiver = pipelines.start_receiver(link.gateway)
        sender = pipelines.start_sender(
            link.robot, camera="appsrc name=camera is-live=true format=time "
                               "caps=video/x-raw,format=I420,width=160,height=120,framerate=100/1")

        def push_frame() -> bool:
            buffer = Gst.Buffer.new_wrapped(bytes(160 * 120 * 3 // 2))
            buffer.pts = next(indices) * Gst.SECOND // 100
            sender.get_element("camera").emit("push-buffer", buffer)
            time.sleep(0.05)
            return len(receiver.frames) >= 40

        indices = itertools.count()
        wait_until(push_frame, "40 frames arrive")
        delay_ms = receiver.get_element("source").get_property("pipeline-delay")
    check_promise(delay_ms < 1000, f"the delay is {delay_ms} ms")


@known_issue("A viewer keeps showing a released robot")
def test_source_without_robot_stops_at_the_release(fleet: Fleet) -> None:
    with contextlib.closing(ClientGroup()) as clients, Pipelines() as pipelines:
        site = test_operator_daemon.Site(fleet, clients)
        console = site.start_operator("alice")
        pipelines.start_sender(site.daemons["r1"], "channel=10 lifetime=1000")
        console.client.observe_robot("r1")
        receiver = pipelines.start_receiver(site.daemons["alice"], "channel=10")
        peer = site.acquire_lease(console, "r1")
        receiver.wait_for_frames()

        console.client.release_lease()
        site.wait_for_access(console, peer, lease=test_operator_daemon.NONE)
        time.sleep(0.5)
        initial_count = len(receiver.frames)
        time.sleep(1)
        frame_count = len(receiver.frames) - initial_count
    check_promise(frame_count == 0, f"{frame_count} frames followed the release")


@known_issue("A metered backup or Opus wastes data")
def test_opus_packets_are_about_as_large_as_their_audio(link: Link) -> None:
    with contextlib.closing(ClientGroup()) as clients, Pipelines() as pipelines:
        application = clients.attach_client(link.gateway, [11])
        pipelines.start_sender(link.robot, "channel=11 lifetime=1000",
                               "audioconvert ! audioresample ! opusenc bitrate=32000",
                               "audiotestsrc is-live=true")
        clients.wait_until(lambda: len(application.datagrams) >= 50, "50 packets arrive")
        sizes = sorted(map(len, application.get_payloads()))
    median_size = sizes[len(sizes) // 2]
    check_promise(median_size <= 200, f"80 bytes of audio take {median_size} bytes")
