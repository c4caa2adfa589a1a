"""Known issues of the video elements."""

import itertools
import signal
import time

from daemons import Link, wait_until
from expected_failure import check_promise, known_issue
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
