"""Known issues of the video elements."""

import signal
import time

from daemons import Link, wait_until
from expected_failure import check_promise, known_issue
from pipelines import ENCODER, RAW_CAPS, Gst, Pipelines


@known_issue("x265enc cannot exceed its initial bit rate", is_deterministic=True)
def test_x265_follows_a_higher_bit_rate_while_playing(link: Link) -> None:
    with Pipelines() as pipelines:
        sender = pipelines.start_sender(
            link.robot,
            encoder="x265enc name=encoder tune=zerolatency speed-preset=ultrafast bitrate=300")
        sender.wait_for_frames(3)
        sender.get_element("encoder").set_property("bitrate", 1500)
        sender.wait_for_frames(3)
        options = sender.get_encoder_property("option-string")
    check_promise("vbv-maxrate=300:" not in options, options)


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


@known_issue("New timestamps hide the delay of a camera that is ahead of the clock")
def test_delay_behind_videorate_is_reported(link: Link) -> None:
    with Pipelines() as pipelines:
        receiver = pipelines.start_receiver(link.gateway)
        sender = pipelines.start_sender(
            link.robot, "lifetime=2000",
            f"videorate skip-to-first=true ! {RAW_CAPS} ! {ENCODER} "
            "! queue max-size-time=0 min-threshold-buffers=15",
            f"appsrc name=camera is-live=true format=time caps={RAW_CAPS}")
        start_time = time.monotonic_ns()

        def push_frame() -> int:
            buffer = Gst.Buffer.new_wrapped(bytes(160 * 180))
            buffer.pts = 600 * Gst.SECOND + time.monotonic_ns() - start_time
            sender.get_element("camera").emit("push-buffer", buffer)
            time.sleep(0.03)
            return len(receiver.frames)

        wait_until(lambda: push_frame() >= 20, "20 frames")
        delay_ms = receiver.get_element("source").get_property("pipeline-delay")
    check_promise(delay_ms > 300, f"the reported delay is {delay_ms} ms")
